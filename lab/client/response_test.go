package client

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"kedge.dev/kedge/lab/wire"
)

func packets(lines ...string) string {
	var data []byte
	for _, line := range lines {
		data = wire.AppendPacket(data, line)
	}
	return string(data) + wire.Flush
}

func reader(answer string) *bufio.Reader {
	return bufio.NewReaderSize(strings.NewReader(answer), wire.MaxPacketBytes)
}

func TestOnlyAnOKForEveryRefAcknowledges(t *testing.T) {
	for report, acknowledged := range map[string]bool{
		packets("unpack ok\n", "ok a\n", "ok b\n"):          true,
		packets("unpack ok\n", "ok a\n"):                    false,
		packets("unpack ok\n", "ok a\n", "ng b stale\n"):    false,
		packets("unpack failed\n", "ok a\n", "ok b\n"):      false,
		packets("unpack ok\n", "ok a\n", "ok b\n")[:14+9+9]: false,
	} {
		if err := checkReport(reader(report), []Update{{Ref: "a"}, {Ref: "b"}}); (err == nil) != acknowledged {
			t.Errorf("%q: %v", report, err)
		}
	}
}

func FuzzAnswers(f *testing.F) {
	f.Add(packets("# service=git-receive-pack\n") + packets(wire.ID{}.String()+" refs/heads/main\x00quiet\n"))
	f.Add(packets("packfile\n", "\x01PACK", "\x02progress", "\x03failed"))
	f.Fuzz(func(_ *testing.T, answer string) {
		_ = readAdvertisement(reader(answer), func(line []byte) error { return visitRef(line, 0, Find("refs/heads/main", new(wire.ID))) })
		_ = checkReport(reader(answer), nil)
		if r := reader(answer); new(Answer).readBoundary(r) == nil {
			_, _ = readBands(r, nil, nil, nil)
		}
	})
}

// Read a byte at a time, a listing never has a whole packet for the short cut.
func FuzzListingShortCut(f *testing.F) {
	id := wire.ID{}.String()
	f.Add(packets("unborn HEAD\n", id+" refs/heads/a\n", id+" refs/tags/b peeled:"+id+"\n", id+" c", id+" \n"))
	f.Add(packets(id+" refs/heads/a\n", "unborn "+id[7:]+" b\n", "ERR "+id[4:]+" c\n"))
	f.Add(packets(id+" refs/heads/a\n", id+"0 refs/heads/b\n"))
	f.Fuzz(func(t *testing.T, answer string) {
		read := func(source io.Reader) (seen string) {
			r := bufio.NewReaderSize(source, 2*wire.MaxPacketBytes)
			err := readListing(r, func(name, hexID []byte) { seen += fmt.Sprintf("%q %q\n", name, hexID) })
			return fmt.Sprint(seen, err)
		}
		if got, want := read(strings.NewReader(answer)), read(iotest.OneByteReader(strings.NewReader(answer))); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	})
}

func TestAnswerThatIsKeptIsBounded(t *testing.T) {
	buffer, release, err := Reserve()
	if err != nil {
		t.Skip(err)
	}
	defer release()
	if _, err := readBands(reader(packets("\x01more")), buffer[:MaxAnswerBytes-len("more")], nil, nil); err == nil {
		t.Errorf("an answer of %d bytes was kept", MaxAnswerBytes)
	}
}
