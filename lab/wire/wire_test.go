package wire

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

var (
	first  = []byte(strings.Repeat("a line of the first version\n", 20))
	second = slices.Concat(first[:100], []byte("an edit"), first[120:])
	third  = slices.Concat(second, []byte("and one more"))
)

func makePack(count int, add func(*PackWriter)) []byte {
	var pack bytes.Buffer
	w := NewPackWriter(&pack, count)
	add(w)
	_ = w.Close()
	return pack.Bytes()
}

// chain has a delta before its base, and one after.
func chain() []byte {
	return makePack(3, func(w *PackWriter) {
		offset := w.Offset()
		w.RefDelta(Hash(Blob, first), AppendDelta(nil, first, second))
		w.Whole(Blob, first)
		w.OfsDelta(offset, AppendDelta(nil, second, third))
	})
}

func withTrailer(data []byte) []byte {
	sum := newSum()
	sum.Write(data)
	return sum.Sum(slices.Clip(data))
}

func TestHashOfTheEmptyTree(t *testing.T) {
	if got := Hash(Tree, nil).String(); got != emptyTrees[ObjectFormat] {
		t.Fatal(got)
	}
}

func TestIndexPackResolvesDeltasWithAndWithoutTheMemo(t *testing.T) {
	want, memo := []ID{Hash(Blob, second), Hash(Blob, first), Hash(Blob, third)}, new(Memo)
	for _, memo := range []*Memo{nil, memo, memo} {
		if ids, err := IndexPack(chain(), nil, memo); err != nil || !slices.Equal(ids, want) {
			t.Fatalf("got %v, %v; want %v", ids, err, want)
		}
	}
}

// A server that sent damaged bytes under a correct trailer must not get past a
// memo that has seen the sound ones.
func TestMemoHidesNoFlippedBit(t *testing.T) {
	pack, memo := chain(), new(Memo)
	if _, err := IndexPack(pack, nil, memo); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * (len(pack) - idBytes) {
		data := slices.Clone(pack[:len(pack)-idBytes])
		data[bit/8] ^= 1 << (bit % 8)
		slow, slowErr := IndexPack(withTrailer(data), nil, nil)
		fast, fastErr := IndexPack(withTrailer(data), nil, memo)
		if !slices.Equal(slow, fast) || (slowErr == nil) != (fastErr == nil) {
			t.Fatalf("bit %d: %v, %v with the memo, but %v, %v without", bit, fast, fastErr, slow, slowErr)
		}
	}
}

func TestMemoTellsBasesApart(t *testing.T) {
	memo, delta := new(Memo), AppendDelta(nil, first, second)
	for _, base := range [][]byte{first, bytes.ToUpper(first)} {
		want, _ := ApplyDelta(base, delta)
		ids, err := IndexPack(makePack(2, func(w *PackWriter) {
			offset := w.Offset()
			w.Whole(Blob, base)
			w.OfsDelta(offset, delta)
		}), nil, memo)
		if err != nil || ids[1] != Hash(Blob, want) {
			t.Fatalf("got %v, %v", ids, err)
		}
	}
}

func TestIndexPackRejects(t *testing.T) {
	wrongSum := chain()
	wrongSum[len(wrongSum)-1]++
	for name, pack := range map[string][]byte{
		"a wrong trailer":  wrongSum,
		"too few entries":  makePack(2, func(w *PackWriter) { w.Whole(Blob, first) }),
		"too many entries": makePack(0, func(w *PackWriter) { w.Whole(Blob, first) }),
		"a missing base":   makePack(1, func(w *PackWriter) { w.RefDelta(Hash(Blob, first), AppendDelta(nil, first, second)) }),
		"a cycle": makePack(2, func(w *PackWriter) {
			w.RefDelta(Hash(Blob, first), AppendDelta(nil, first, second))
			w.RefDelta(Hash(Blob, second), AppendDelta(nil, second, first))
		}),
	} {
		if _, err := IndexPack(pack, nil, nil); err == nil {
			t.Errorf("accepted %s", name)
		}
		if _, err := indexByteByByte(pack); err == nil {
			t.Errorf("accepted a stream with %s", name)
		}
	}
}

func indexByteByByte(pack []byte) ([]ID, error) {
	known := func(id ID) (Type, []byte, bool) {
		body, ok := map[ID][]byte{Hash(Blob, first): first, Hash(Blob, second): second}[id]
		return Blob, body, ok
	}
	return IndexStream(iotest.OneByteReader(bytes.NewReader(pack)), known, func(ID) bool { return false })
}

func TestStreamIsJudgedAsTheWholePackIs(t *testing.T) {
	pack := chain()
	for bit := -1; bit < 8*(len(pack)-idBytes); bit++ {
		data := slices.Clone(pack[:len(pack)-idBytes])
		if bit >= 0 {
			data[bit/8] ^= 1 << (bit % 8)
		}
		whole, wholeErr := IndexPack(withTrailer(data), nil, nil)
		streamed, err := indexByteByByte(withTrailer(data))
		if !slices.Equal(whole, streamed) || (err == nil) != (wholeErr == nil) {
			t.Fatalf("bit %d: %v, %v as a stream, but %v, %v whole", bit, streamed, err, whole, wholeErr)
		}
	}
}

func TestSearchDeltaFindsWhatMoved(t *testing.T) {
	base := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base)
	delta := SearchDelta(nil, base, slices.Concat(base[2001:], []byte("new"), base[7:1000], base[1203:1900]))
	if inserts := slices.Collect(Inserts(base, delta)); len(inserts) != 1 || string(inserts[0]) != "new" {
		t.Fatalf("inserts %q", inserts)
	}
}

func FuzzIndexPack(f *testing.F) {
	f.Add(chain()[:len(chain())-idBytes])
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = IndexPack(withTrailer(data), func(ID) (Type, []byte, bool) { return Blob, first, true }, nil)
	})
}

func FuzzDelta(f *testing.F) {
	f.Add(first, second)
	f.Add(first, AppendDelta(nil, first, second))
	f.Fuzz(func(t *testing.T, base, target []byte) {
		for _, delta := range [][]byte{AppendDelta(nil, base, target), SearchDelta(nil, base, target)} {
			if got, err := ApplyDelta(base, delta); err != nil || !bytes.Equal(got, target) {
				t.Fatalf("got %q, %v", got, err)
			}
		}
		_, _ = ApplyDelta(base, target)
	})
}

func FuzzReadPacket(f *testing.F) {
	f.Add(append(AppendPacket(nil, "want\n"), Delim...))
	f.Fuzz(func(t *testing.T, data []byte) {
		payload, err := ReadPacket(bufio.NewReaderSize(bytes.NewReader(data), MaxPacketBytes))
		if err == nil && !bytes.HasPrefix(data, AppendPacket(nil, string(payload))) {
			t.Fatalf("read %q from %q", payload, data)
		}
	})
}

var emptyTrees = map[string]string{
	"sha1":   "4b825dc642cb6eb9a060e54bf8d69288fbee4904",
	"sha256": "6ef19b41225c5369f1c104d45d8d85efa9b057b53b14b4b9b939dd74decc5321",
}
