package checked

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func sample(t *testing.T, size int) (file, content []byte) {
	content = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var out bytes.Buffer
	w := NewWriter(&out)
	w.EndSection([]byte("first"))
	w.EndSection(content)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return out.Bytes(), content
}

func TestSectionsOfAnyLengthAreReadBack(t *testing.T) {
	for size := blockBytes - 40; size < blockBytes+10; size++ {
		file, content := sample(t, size)
		if r := Open(file, 2, nil, nil); r.Len(1) != size || !bytes.Equal(r.Bytes(1, 0, size), content) || r.Err != nil {
			t.Fatalf("a section of %d bytes came back otherwise, with the error %v", size, r.Err)
		}
		for _, other := range []*Reader{Open(file, 3, nil, nil), Open(file[:len(file)-1], 2, nil, nil), Open(file[:size%9], 2, nil, nil)} {
			if other.Err == nil || other.Number(1, 0) != 0 {
				t.Fatalf("with %d bytes, another file was opened", size)
			}
		}
	}
}

func TestDamageIsFoundWhereItIsReadAndRepaired(t *testing.T) {
	file, content := sample(t, 3*blockBytes)
	r := Open(file, 2, nil, nil)
	if !r.AllIntact() {
		t.Fatal("a new file is damaged")
	}
	file[blockBytes] ^= 1
	if !r.Intact(1, 0, 100) || r.Bytes(1, 0, len(content)) != nil || r.Err == nil {
		t.Errorf("want the first block read and the second refused, and got the error %v", r.Err)
	}
	r = Open(file, 2, func() bool { file[blockBytes] ^= 1; return true }, nil)
	if !bytes.Equal(r.Bytes(1, 0, len(content)), content) {
		t.Error("the repaired file was not read")
	}
}

func TestWhatWasReadOutlastsDamage(t *testing.T) {
	file, content := sample(t, 3*blockBytes)
	r := Open(file, 2, nil, nil)
	read := r.Bytes(1, 0, 100)
	clear(file)
	if !bytes.Equal(read, content[:100]) || !bytes.Equal(r.Bytes(1, 100, 200), content[100:200]) {
		t.Error("damage to a block that had been checked reached the reader")
	}
}

// The sums of a file of the same length come with its blocks.
func TestAnotherFileIsNotRead(t *testing.T) {
	own, content := sample(t, 3*blockBytes)
	var other bytes.Buffer
	w := NewWriter(&other)
	w.EndSection([]byte("first"))
	w.EndSection(make([]byte, len(content)))
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	file := bytes.Clone(own)
	r := Open(file, 2, func() bool { return copy(file, own) > 0 }, func(part []byte, offset int64) bool { return bytes.HasPrefix(own[offset:], part) })
	copy(file, other.Bytes())
	if !bytes.Equal(r.Bytes(1, 0, len(content)), content) {
		t.Errorf("another file's bytes were read, with the error %v", r.Err)
	}
}

func TestAScanChecksEachByteOnce(t *testing.T) {
	file, content := sample(t, 20*blockBytes)
	checkedBytes := 0
	r := Open(file, 2, nil, func(part []byte, _ int64) bool { checkedBytes += len(part); return true })
	r.Shrink()
	checkedBytes = 0
	for from := 0; from < len(content); from += RangeBytes - 100 {
		to := min(from+RangeBytes-100, len(content))
		if got, _ := r.Try(1, from, to); !bytes.Equal(got, content[from:to]) || len(r.windows[1].bytes) > CopyBytes {
			t.Fatalf("the range at %d came back otherwise, in a copy of %d bytes", from, len(r.windows[1].bytes))
		}
	}
	if checkedBytes > len(file) {
		t.Errorf("%d bytes were checked in a file of %d", checkedBytes, len(file))
	}
}
