package pack

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
)

// storeNoise stores whole blobs of the given sizes, which do not compress.
func storeNoise(sizes ...int) *File {
	var out bytes.Buffer
	w := must(NewWriter(&out, len(sizes), nil))
	for i, size := range sizes {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{byte(i)}).Read(body)
		must(0, w.Add(Object{ID: git.Hash(git.TypeBlob, body), Type: git.TypeBlob, Size: int64(size)}, body))
	}
	must(0, w.Close())
	return must(Open(out.Bytes()))
}

func TestPartialPackReadsLikeTheWholeAndFetchesOnlyLargeBlobs(t *testing.T) {
	for _, small := range []int{0, 3, 2 * maxScannedRows} {
		whole := storeNoise(append([]int{MinLargeBlobBytes, 2 * MinLargeBlobBytes}, slices.Repeat([]int{50}, small)...)...)
		rangeReads := 0
		partial := must(OpenPartial(must(whole.Partial(8<<10)), whole.Size(), func(o Object) (Entry, error) {
			rangeReads++
			return o.Parse(whole.Bytes()[o.Offset:][:o.Length])
		}))
		for o := range whole.All() {
			_, want, _ := NewSet(nil, whole).Read(o.ID)
			if _, got, err := NewSet(nil, partial).Read(o.ID); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("row %d of %d: %v", o.Row, whole.Len(), err)
			}
		}
		if absent := slices.Collect(partial.Absent()); rangeReads != 2 || len(absent) != 2 || partial.Size() != whole.Size() {
			t.Errorf("%d range reads for %d absent entries, in a pack of %d bytes", rangeReads, len(absent), partial.Size())
		}
	}
}

func TestPacksThatHaveNoPartialPack(t *testing.T) {
	for name, sizes := range map[string][]int{
		"no large blob":            {50, 50},
		"large blob is not first":  {50, MinLargeBlobBytes},
		"too much follows":         {MinLargeBlobBytes, 9 << 10},
		"too large for the memory": {maxAbsentBytes},
	} {
		if partial, err := storeNoise(sizes...).Partial(8 << 10); partial != nil || err != nil {
			t.Errorf("%s: %d bytes, %v", name, len(partial), err)
		}
	}
}

func TestWholeEntryNeedsNoBase(t *testing.T) {
	set := NewSet(nil, store(t, form{n: 0}, form{n: 1, base: 0, depth: 1}))
	for n := range 2 {
		e := must(set.Whole(must(set.Get(blobID(n)))))
		h, size, _ := ParseHeader(e.Raw)
		body := make([]byte, h.Size)
		if _, err := Inflate(body, e.Raw[size:]); err != nil || h != e.Header || !bytes.Equal(body, content(n)) || !bytes.Equal(e.Data, e.Raw[size:]) {
			t.Errorf("blob %d: %+v, %q, %v", n, h, body, err)
		}
	}
}

func FuzzPartialPack(f *testing.F) {
	whole := storeNoise(MinLargeBlobBytes, 50, 50)
	f.Add(must(whole.Partial(8<<10)), whole.Size())
	f.Fuzz(func(t *testing.T, data []byte, size int64) {
		file, err := OpenPartial(data, size, func(Object) (Entry, error) { return Entry{}, errors.ErrUnsupported })
		if err != nil {
			return
		}
		for o, err := range file.All() {
			if err == nil {
				_, _ = o.Entry()
			}
		}
	})
}
