package pack

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

// storeNoise stores whole blobs of the given sizes, which do not compress.
func storeNoise(sizes ...int) *File {
	var out bytes.Buffer
	w := must(NewWriter(&out, len(sizes), nil))
	for i, size := range sizes {
		body := make([]byte, size)
		rand.NewChaCha8([32]byte{byte(i)}).Read(body)
		must(0, w.Add(Object{ID: hashtest.Sum(git.TypeBlob, body), Type: git.TypeBlob, Size: int64(size)}, body))
	}
	must(0, w.Close())
	return must(Open(out.Bytes()))
}

// A memorySource hands out copies of a pack's parts, and counts the bytes.
type memorySource struct {
	data      []byte
	tailBytes int64
	// err, unless nil, fails every read.
	err error
	// isFull refuses to hold anything.
	isFull bool
	// hasOnlyFirstBlock is a swept pack of which that much was here.
	hasOnlyFirstBlock bool
	viewed, copied    atomic.Int64
}

// onDemand returns a pack of which nothing has been read. A tail of zero is all of it.
func onDemand(whole *File, tailBytes int64) (*File, *memorySource) {
	s := &memorySource{data: slices.Clone(whole.Bytes()), tailBytes: cmp.Or(tailBytes, whole.Size())}
	return OnDemand(whole.Size(), nil, s), s
}

func (s *memorySource) Tail(context.Context) ([]byte, error) {
	return slices.Clone(s.data[int64(len(s.data))-s.tailBytes:]), s.err
}

func (s *memorySource) Keep(ctx context.Context, start, end int64) error {
	_, err := s.View(ctx, start, end)
	return err
}

func (s *memorySource) View(_ context.Context, start, end int64) ([]byte, error) {
	if s.err != nil {
		return nil, s.err
	}
	s.viewed.Add(end - start)
	return s.data[start:end:end], nil
}

func (s *memorySource) ReadAt(_ context.Context, dst []byte, offset int64) error {
	if s.hasOnlyFirstBlock && offset >= BlockBytes {
		return ErrGone
	}
	if s.err == nil {
		s.copied.Add(int64(copy(dst, s.data[offset:])))
	}
	return s.err
}

func (s *memorySource) Hold(context.Context, int64, int64) (func(), error) {
	if s.hasOnlyFirstBlock {
		return nil, ErrGone
	}
	if s.err != nil || s.isFull {
		return nil, s.err
	}
	return func() {}, nil
}

func (s *memorySource) Prepare(context.Context, int64, int64) error { return s.err }
func (s *memorySource) Found()                                      {}
func (s *memorySource) Repair(context.Context) bool                 { return false }

func TestPackWithItsTailFetchesOnlyLargeBlobs(t *testing.T) {
	for _, small := range []int{0, 3, 2 * maxScannedRows} {
		whole := storeNoise(append([]int{MinLargeBlobBytes, 2 * MinLargeBlobBytes}, slices.Repeat([]int{50}, small)...)...)
		file, source := onDemand(whole, whole.TailBytes(8<<10))
		for o := range whole.All() {
			_, want, _ := NewSet(nil, whole).Read(o.ID)
			if _, got, err := NewSet(nil, file).Read(o.ID); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("row %d of %d: %v", o.Row, whole.Len(), err)
			}
		}
		if want := must(whole.At(0)).Length + must(whole.At(1)).Length; source.copied.Load() != want || source.viewed.Load() > 0 {
			t.Errorf("%d bytes of entries and %d of the index were fetched, want %d and none", source.copied.Load(), source.viewed.Load(), want)
		}
	}
}

func TestTailsThatHoldNoEntry(t *testing.T) {
	if tail := storeNoise(50, 50).TailBytes(8 << 10); tail != 0 {
		t.Errorf("a pack of one block has a tail of %d bytes", tail)
	}
	for name, sizes := range map[string][]int{
		"large blob is not first": {50, MinLargeBlobBytes},
		"too much follows":        {MinLargeBlobBytes, 9 << 10},
	} {
		if f := storeNoise(sizes...); f.TailBytes(8<<10) != f.IndexBytes() {
			t.Errorf("%s: the tail has %d bytes, want the index's %d", name, f.TailBytes(8<<10), f.IndexBytes())
		}
	}
}

func TestWholeEntryNeedsNoBase(t *testing.T) {
	set := NewSet(nil, store(t, form{n: 0}, form{n: 1, base: 0, depth: 1}))
	for n := range 2 {
		e := must(set.Whole(must(set.Get(blobID(n)))))
		h, size, _ := ParseHeader(hashtest.Hash, e.Raw)
		body := make([]byte, h.Size)
		if _, err := Inflate(body, e.Raw[size:]); err != nil || h != e.Header || !bytes.Equal(body, content(n)) || !bytes.Equal(e.Data, e.Raw[size:]) {
			t.Errorf("blob %d: %+v, %q, %v", n, h, body, err)
		}
	}
}

func FuzzTail(f *testing.F) {
	whole := storeNoise(MinLargeBlobBytes, 50, 50)
	f.Add(whole.Bytes()[whole.Size()-whole.TailBytes(8<<10):], whole.Size())
	f.Fuzz(func(t *testing.T, tail []byte, size int64) {
		_, _, _ = BlockSums(size, tail)
		file := OnDemand(size, tail, &memorySource{data: whole.Bytes(), err: errors.ErrUnsupported})
		for o, err := range file.All() {
			if err == nil {
				_, _ = o.Entry()
			}
		}
	})
}

func TestPackOnDemandEqualsTheWholeForAnyTail(t *testing.T) {
	deltas := store(t, append(wholes(0, 40), form{40, 3, 1}, form{41, 40, 2})...)
	for _, whole := range []*File{deltas, store(t, form{n: 0}, form{1, 0, 1}), storeNoise(MinLargeBlobBytes+5, 50, 5*MinLargeBlobBytes, 50)} {
		for start := whole.filterStart; start >= 0; start -= 1 + whole.Size()/97 {
			file, _ := onDemand(whole, whole.Size()-start)
			set := NewSet(nil, file)
			for want := range whole.All() {
				o := must(set.Get(want.ID))
				var entry, body bytes.Buffer
				must(0, errors.Join(set.WriteEntry(&entry, must(set.Entry(o))), set.Stream(&body, o)))
				want.File = file
				if o != want || !bytes.Equal(entry.Bytes(), whole.Bytes()[o.Offset:][:o.Length]) || hashtest.Sum(o.Type, body.Bytes()) != o.ID {
					t.Fatalf("with the tail from %d, row %d is wrong", start, want.Row)
				}
			}
			if _, found, err := set.Find(blobID(99)); found || err != nil {
				t.Fatalf("with the tail from %d, an absent object is found: %v, %v", start, found, err)
			}
		}
	}
}

// The sizes cross those at which a pack gets its first sum, and another.
func TestBlockSumsCoverAllButThemselves(t *testing.T) {
	for _, blocks := range []int{1, 2} {
		for short := range 200 {
			f := storeNoise(blocks*BlockBytes - short)
			tailBytes := f.TailBytes(0)
			if (tailBytes == 0) != (f.Size() <= BlockBytes) {
				t.Fatalf("a pack of %d bytes has a tail of %d", f.Size(), tailBytes)
			}
			if tailBytes == 0 {
				continue
			}
			covered, sums, err := BlockSums(f.Size(), f.Bytes()[f.Size()-tailBytes:])
			var want []byte
			for block := range slices.Chunk(f.Bytes()[:covered], BlockBytes) {
				want = append(want, new(sha256.Sum256(block))[:]...)
			}
			if err != nil || !bytes.Equal(sums, want) || covered+int64(len(sums))+footerBytes != f.Size() {
				t.Fatalf("a pack of %d bytes has the wrong sums for %d: %v", f.Size(), covered, err)
			}
		}
	}
}

// A mendedSource is repaired by another reader just before each check.
type mendedSource struct {
	*memorySource
	sound []byte
}

func (s mendedSource) Repair(context.Context) bool { return copy(s.data, s.sound) > 0 }

func (s mendedSource) IsAsPut(part []byte, offset int64) bool {
	copy(s.data, s.sound)
	return bytes.HasPrefix(s.sound[offset:], part)
}

// What a lookup checks must be what it has read, and not what lies there by then.
func TestRepairDuringALookupHidesNoObject(t *testing.T) {
	own, other := store(t, wholes(100, 200)...), store(t, wholes(200, 300)...)
	for name, part := range map[string][2]int64{"rows": {own.rowsStart, own.bucketsStart}, "buckets": {own.bucketsStart, own.filterStart}} {
		_, memory := onDemand(own, own.size-own.filterStart)
		f := OnDemand(own.size, nil, mendedSource{memory, own.Bytes()})
		for n := 100; n < 200; n++ {
			copy(memory.data[part[0]:part[1]], other.Bytes()[part[0]:])
			if _, found, err := f.Find(blobID(n)); !found || own.size != other.size {
				t.Fatalf("with another pack's %s, blob %d is not found: %v", name, n, err)
			}
		}
	}
}

// Another pack's bucket may lead to another pack's row of the very id that is wanted. The filter lets few such ids through, so here it is full.
func TestIndexOfAnotherPackInventsNoObject(t *testing.T) {
	own, other := store(t, wholes(100, 200)...), store(t, wholes(200, 300)...)
	for n := 200; n < 300; n++ {
		own.table.filter.insert(blobID(n))
	}
	own.table.seal(nil)
	_, memory := onDemand(own, own.size-own.filterStart)
	f := OnDemand(own.size, nil, mendedSource{memory, own.Bytes()})
	for n := 200; n < 300; n++ {
		copy(memory.data[own.rowsStart:own.filterStart], other.Bytes()[own.rowsStart:])
		if _, found, err := f.Find(blobID(n)); found || err != nil || own.size != other.size {
			t.Fatalf("blob %d, of another pack, is found: %t, %v", n, found, err)
		}
	}
}
