package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/adler32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func content(n int) []byte { return fmt.Appendf(nil, "this is the content of blob number %d\n", n) }
func blobID(n int) git.ID  { return hashtest.Sum(git.TypeBlob, content(n)) }

// A form stores blob n: whole if depth is 0, else as a delta on blob base.
type form struct{ n, base, depth int }

func wholes(from, to int) (forms []form) {
	for n := from; n < to; n++ {
		forms = append(forms, form{n: n})
	}
	return forms
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// uncompressed returns a zlib stream of one stored block, which is quick to make.
func uncompressed(data []byte) []byte {
	stream := le.AppendUint16(le.AppendUint16([]byte{0x78, 1, 1}, uint16(len(data))), ^uint16(len(data)))
	return binary.BigEndian.AppendUint32(append(stream, data...), adler32.Checksum(data))
}

func store(t testing.TB, forms ...form) *File {
	t.Helper()
	var out bytes.Buffer
	w := must(NewWriter(&out, len(forms), nil))
	var errs []error
	for _, f := range forms {
		o := Object{ID: blobID(f.n), Type: git.TypeBlob, Size: int64(len(content(f.n)))}
		if f.depth == 0 {
			errs = append(errs, w.AddCompressed(o, o.Size, uncompressed(content(f.n))))
			continue
		}
		delta := Delta(content(f.base), content(f.n))
		errs = append(errs, w.AddDelta(o, Object{ID: blobID(f.base), Depth: f.depth - 1}, int64(len(delta)), uncompressed(delta)))
	}
	if err := errors.Join(append(errs, w.Close())...); err != nil {
		t.Fatal(err)
	}
	return must(Open(out.Bytes()))
}

func checkRead(t *testing.T, s *Set, n int) {
	t.Helper()
	if _, body, err := s.Read(blobID(n)); err != nil || !bytes.Equal(body, content(n)) {
		t.Fatalf("Read(blob %d) = %q, %v", n, body, err)
	}
}

func TestFindInFilesOfManySizes(t *testing.T) {
	for _, count := range []int{0, 1, maxScannedRows, maxScannedRows + 1, 31, 32, 255, 256, 20_000} {
		f := store(t, wholes(0, count)...)
		for n := range count + 100 {
			o, ok, err := f.Find(blobID(n))
			if err != nil || ok != (n < count) || (ok && (int(o.Row) != n || o.Size != int64(len(content(n))))) {
				t.Fatalf("among %d: Find(blob %d) = %+v, %v, %v", count, n, o, ok, err)
			}
		}
		if index := len(f.Bytes()) - len(f.GitPack()); index > (30+hashtest.Hash.Size())*count+230 {
			t.Errorf("the index of %d objects takes %d bytes", count, index)
		}
	}
}

func TestWriterRefusesMisuse(t *testing.T) {
	o := Object{ID: blobID(0), Type: git.TypeBlob}
	w := must(NewWriter(io.Discard, 2, nil))
	if w.Add(o, content(0)) != nil || w.Add(o, content(0)) == nil {
		t.Error("added an object twice")
	}
	if w.AddDelta(Object{ID: blobID(1)}, Object{ID: blobID(2), Depth: MaxDepth}, 0, nil) == nil {
		t.Error("added too deep a delta")
	}
	if w.Close() == nil {
		t.Error("closed a pack that lacks an object")
	}
}

// TestCorruptionNeverGivesAWrongAnswer damages each byte in turn, before and after opening.
func TestCorruptionNeverGivesAWrongAnswer(t *testing.T) {
	outside := store(t, form{n: 1000})
	for _, count := range []int{5, 24} {
		forms := append(wholes(0, count-3), form{count - 3, 0, 1}, form{count - 2, count - 3, 2}, form{count - 1, 1000, 1})
		good := store(t, forms...)
		data := slices.Clone(good.Bytes())
		file := must(Open(data))
		grouped, single := NewSet(nil, outside, file), NewSet(nil, outside)
		single.finder.shelf.members = []member{{file, 1}}
		noticed := 0
		for at := range data {
			data[at] ^= 1 << (at % 8)
			sets := []*Set{grouped, single}
			if f, err := Open(data); err == nil {
				sets = append(sets, NewSet(nil, outside, f))
			} else if !errors.Is(err, ErrCorrupt) {
				t.Fatalf("byte %d: Open: %v", at, err)
			}
			for _, s := range sets {
				noticed += readDamaged(t, s, good, at)
			}
			data[at] ^= 1 << (at % 8)
		}
		if noticed < len(data) {
			t.Errorf("noticed damage %d times in %d bytes", noticed, len(data))
		}
	}
}

func readDamaged(t *testing.T, s *Set, good *File, at int) (noticed int) {
	for want := range good.All() {
		o, err := s.Get(want.ID)
		var body []byte
		if err == nil {
			body, err = s.Body(o)
		}
		want.File = o.File
		if corrupt, ok := errors.AsType[*CorruptError](err); ok && corrupt.File.Len() == good.Len() {
			noticed++
		} else if err != nil || o != want || hashtest.Sum(o.Type, body) != want.ID {
			t.Fatalf("byte %d: got %+v, %q, %v; want %+v", at, o, body, err, want)
		}
	}
	return noticed
}

func TestUnknownVersion(t *testing.T) {
	data := store(t).Bytes()
	footer := data[len(data)-footerBytes:]
	copy(footer[footerVersion:], "KIX9")
	le.PutUint32(footer[footerCRC:], checksum(0, footer[:footerCRC]))
	if _, err := Open(data); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("Open = %v", err)
	}
}

// reseal recomputes the checksums, so that fuzzing reaches what lies behind them.
func reseal(f *File) {
	for n := range f.count {
		row := f.tail[f.rowsStart:][n*rowBytes(f.hash):]
		if start, end := getOffset(row), getOffset(row[rowBytes(f.hash):]); start < end && end <= f.rowsStart {
			le.PutUint32(afterID(f.hash, row)[rowEntryCRC:], checksum(0, f.tail[start:end]))
		}
		le.PutUint32(row[rowCRC:], rowChecksum(f.hash, n, row))
	}
	f.table.seal(f.tail[f.bucketsStart:f.filterStart])
}

func FuzzStoredPack(f *testing.F) {
	f.Add(store(f, form{n: 0}, form{1, 0, 1}, form{2, 9, 1}).Bytes())
	f.Add(store(f, append(wholes(0, 17), form{17, 3, 1})...).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if data = slices.Clone(data); len(data) >= footerBytes {
			le.PutUint32(data[len(data)-4:], checksum(0, data[len(data)-footerBytes:len(data)-4]))
		}
		file, err := Open(data)
		if err != nil {
			return
		}
		reseal(file)
		s := NewSet(nil, file)
		for o, err := range file.All() {
			if err == nil {
				_, _, _ = file.Find(o.ID)
				_ = s.Stream(io.Discard, o)
			}
		}
		_ = s.Verify(t.Context(), nil, file, nil)
	})
}

func FuzzHeader(f *testing.F) {
	f.Add(Header{Kind: KindOffsetDelta, Size: 1 << 33, BaseDistance: 16512}.Append(nil))
	f.Add(Header{Kind: KindRefDelta, Size: 15, BaseID: hashtest.ID(1)}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, _, err := ParseHeader(hashtest.Hash, data); err == nil {
			if again, _, err := ParseHeader(hashtest.Hash, h.Append(nil)); again != h || err != nil || h.Size < 0 || h.BaseDistance < 0 {
				t.Errorf("%+v became %+v, %v", h, again, err)
			}
		}
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestDamageDuringACopyGetsNoNewChecksum(t *testing.T) {
	var stored bytes.Buffer
	body := make([]byte, 16*chunkBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	w := must(NewWriter(&stored, 1, nil))
	must(0, w.Add(Object{ID: hashtest.Sum(git.TypeBlob, body), Type: git.TypeBlob}, body))
	must(0, w.Close())
	input := must(Open(stored.Bytes()))
	damaging := writerFunc(func(p []byte) (int, error) {
		clear(input.Bytes()[len(body)-100 : len(body)])
		return len(p), nil
	})
	if err := must(NewWriter(damaging, 1, nil)).Copy(must(input.At(0)), NewSet(nil, input), nil); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the copy gave %v", err)
	}
}
