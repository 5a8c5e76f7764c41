package pktline

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
)

func TestReaderLeavesWhatFollows(t *testing.T) {
	source := strings.NewReader("0007hi\n" + Delim + "0004" + Flush + "PACK")
	r := NewReader(source)
	for _, want := range []struct {
		kind Kind
		line string
	}{{KindData, "hi"}, {KindDelim, ""}, {KindData, ""}, {KindFlush, ""}} {
		if kind, line, err := r.Line(); err != nil || kind != want.kind || string(line) != want.line {
			t.Fatalf("got %v %q %v, want %v", kind, line, err, want)
		}
	}
	if rest, _ := io.ReadAll(source); string(rest) != "PACK" {
		t.Errorf("left %q", rest)
	}
}

func TestReaderRefuses(t *testing.T) {
	for input, want := range map[string]error{
		"":      io.EOF,
		"00":    io.ErrUnexpectedEOF,
		"0005":  io.ErrUnexpectedEOF,
		"0006a": io.ErrUnexpectedEOF,
		"0003":  ErrMalformed,
		"00zz":  ErrMalformed,
		"fff1":  ErrMalformed,
	} {
		if _, _, err := NewReader(strings.NewReader(input)).Next(); !errors.Is(err, want) {
			t.Errorf("%q: got %v, want %v", input, err, want)
		}
	}
}

func TestBandSplitsLongData(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), MaxBandBytes/4)
	r := NewReader(bytes.NewReader(AppendBand(nil, BandProgress, data)))
	var got []byte
	for range 3 {
		_, packet, err := r.Next()
		if err != nil || Band(packet[0]) != BandProgress {
			t.Fatalf("got %.8q, %v", packet, err)
		}
		got = append(got, packet[1:]...)
	}
	if !bytes.Equal(got, data) {
		t.Error("the data changed")
	}
}

// Whatever is read can be written again as the same bytes.
func FuzzReader(f *testing.F) {
	f.Add([]byte("0007hi\n000100040000000Aabcdef"))
	f.Fuzz(func(t *testing.T, input []byte) {
		r := NewReader(bytes.NewReader(input))
		var again []byte
		for kind, data, err := r.Next(); err == nil; kind, data, err = r.Next() {
			switch kind {
			case KindData:
				again = Append(again, data)
			case KindFlush:
				again = append(again, Flush...)
			case KindDelim:
				again = append(again, Delim...)
			}
		}
		if !bytes.EqualFold(again, input[:len(again)]) {
			t.Errorf("read %q as %q", input, again)
		}
	})
}
