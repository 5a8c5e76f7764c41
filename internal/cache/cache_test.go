package cache

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

// A source is some linked bytes, and a record of the chunks fetched from it.
type source struct {
	link bucket.Link
	data []byte
	// before, if set, runs ahead of each fetch, and may block or fail it.
	before func(ctx context.Context, chunk int) error

	mu      sync.Mutex
	fetched []int
}

const threeChunksBytes = 2*bucket.ChunkBytes + 1000

func newSource(key string, sizeBytes int) *source {
	data := make([]byte, sizeBytes)
	var seed [32]byte
	copy(seed[:], key)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return &source{link: bucket.NewLink(key, data), data: data}
}

func (s *source) fetch(ctx context.Context, link bucket.Link, chunk int, dst Sink) error {
	if s.before != nil {
		if err := s.before(ctx, chunk); err != nil {
			return err
		}
	}
	start, end := link.Chunk(chunk)
	data := s.data[start:end]
	// Sources that are wrong, too short or too long must leave no trace.
	for _, bad := range [][]byte{make([]byte, len(data)), data[1:], make([]byte, len(data)+1)} {
		if dst.Stream(bytes.NewReader(bad)) == nil {
			panic("wrong bytes were taken")
		}
	}
	s.mu.Lock()
	s.fetched = append(s.fetched, chunk)
	s.mu.Unlock()
	if chunk%2 == 0 {
		return dst.Stream(bytes.NewReader(data))
	}
	return dst.Fill(func(buf []byte) error { copy(buf, data); return nil })
}

// get checks the file's bytes, and that just these chunks were fetched since
// the last call.
func (s *source) get(t *testing.T, c *Cache, chunks ...int) *File {
	t.Helper()
	f, err := c.Get(t.Context(), s.link, s.fetch)
	must(t, err)
	if !bytes.Equal(f.Bytes(), s.data) {
		t.Fatal("wrong bytes")
	}
	slices.Sort(s.fetched)
	if !slices.Equal(s.fetched, chunks) {
		t.Fatalf("fetched chunks %v, want %v", s.fetched, chunks)
	}
	s.fetched = nil
	return f
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string, limitBytes int64) *Cache {
	t.Helper()
	c, err := Open(dir, limitBytes)
	must(t, err)
	t.Cleanup(func() { must(t, c.Close()) })
	return c
}

// expect checks how many files are on the disk, and what the cache counts.
func expect(t *testing.T, c *Cache, files int, usedBytes int64) {
	t.Helper()
	var found []string
	must(t, filepath.WalkDir(c.folder.dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			found = append(found, path)
		}
		return err
	}))
	if len(found) != files || c.Usage() != usedBytes {
		t.Fatalf("%d bytes in %q, want %d in %d files", c.Usage(), found, usedBytes, files)
	}
}

func flipByte(t *testing.T, f *File, offset int64) {
	t.Helper()
	disk, err := os.OpenFile(f.space.path, os.O_WRONLY, 0)
	must(t, err)
	_, err = disk.WriteAt([]byte{^f.Bytes()[offset]}, offset)
	must(t, errors.Join(err, disk.Close()))
}

func TestFileLastsAsLongAsItsReferences(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("../../"+strings.Repeat("\x00/", 500), threeChunksBytes)
	f := s.get(t, c, 0, 1, 2)
	f.Retain()
	f.Release()
	s.get(t, c).Release()
	expect(t, c, 1, threeChunksBytes)
	f.Release()
	expect(t, c, 0, 0)
}

func TestNextRunFetchesOnlyWhatIsDamaged(t *testing.T) {
	dir, s := t.TempDir(), newSource("pack", threeChunksBytes)
	c := open(t, dir, 0)
	f := s.get(t, c, 0, 1, 2)
	flipByte(t, f, 7)
	must(t, os.Truncate(f.space.path, threeChunksBytes-1))
	must(t, os.WriteFile(filepath.Join(c.TempDir(), "scratch"), nil, 0o600))
	must(t, c.Close())
	f.Release()
	if _, err := c.Get(t.Context(), s.link, s.fetch); !errors.Is(err, ErrClosed) {
		t.Fatalf("Get after Close: %v", err)
	}

	c = open(t, dir, 0)
	s.get(t, c, 0, 2).Release()
	expect(t, c, 0, 0)
}

func TestDiscardRepairsTheBadChunk(t *testing.T) {
	c, s := open(t, t.TempDir(), threeChunksBytes), newSource("pack", threeChunksBytes)
	old := s.get(t, c, 0, 1, 2)
	flipByte(t, old, bucket.ChunkBytes)
	old.Discard()
	c.Prune()
	repaired := s.get(t, c, 1)
	old.Discard()
	s.get(t, c).Release()
	if repaired == old || !bytes.Equal(old.Bytes()[:100], s.data[:100]) {
		t.Fatal("the old file must stay mapped beside a new one")
	}
	old.Release()
	expect(t, c, 1, threeChunksBytes)
	repaired.Discard()
	repaired.Release()
	expect(t, c, 0, 0)
}

func TestPut(t *testing.T) {
	c, a, b := open(t, t.TempDir(), 0), newSource("a", 100), newSource("b", 200)
	for range 2 {
		put, err := c.Put(a.link, a.data)
		must(t, err)
		defer put.Release()
		other, err := c.Put(b.link, b.data)
		must(t, err)
		defer other.Release()

		a.get(t, c).Release()
		b.get(t, c).Release()
		expect(t, c, 2, 300)
	}
}

func TestBadLinksAreRefused(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("a", 100)
	defer s.get(t, c, 0).Release()
	for _, link := range []bucket.Link{{}, {Key: "b", Size: 5}, bucket.NewLink("a", make([]byte, 100))} {
		if _, err := c.Get(t.Context(), link, s.fetch); err == nil {
			t.Errorf("Get accepted %v", link)
		}
	}
	if _, err := c.Put(bucket.NewLink("c", s.data), s.data[1:]); err == nil {
		t.Error("Put accepted too few bytes")
	}
}
