package cache

import (
	"bytes"
	"errors"
	"fmt"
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

// A source is some linked bytes.
type source struct {
	link bucket.Link
	data []byte
}

const (
	blockBytes       = bucket.BlockBytes
	threeBlocksBytes = 2*blockBytes + 1000
)

func newSource(key string, sizeBytes int) *source {
	data := make([]byte, sizeBytes)
	var seed [32]byte
	copy(seed[:], key)
	_, _ = rand.NewChaCha8(seed).Read(data)
	link, _ := bucket.LinkOf(key, bytes.NewReader(data), int64(sizeBytes), blockBytes)
	return &source{link: link, data: data}
}

func (s *source) block(i int) []byte {
	start, end := s.link.Chunk(i)
	return s.data[start:end]
}

func (s *source) adopt(f *File, i int) bool {
	return f.Adopt(i, s.link.Sums[i])
}

// pin brings all blocks to the disk to stay, and returns those that it had to put there.
func (s *source) pin(c *Cache) (f *File, put []int, err error) {
	if f, err = c.File(s.link, blockBytes); err != nil {
		return nil, nil, err
	}
	for i := range s.link.Sums {
		s.adopt(f, i)
		if f.Pin(i, true) {
			continue
		}
		if err := f.PutOnDisk(i, s.block(i), true); err != nil {
			f.Release()
			return nil, nil, err
		}
		put = append(put, i)
	}
	return f, put, nil
}

// get is pin that checks the file's bytes, and that just these blocks were missing.
func (s *source) get(t *testing.T, c *Cache, missing ...int) *File {
	t.Helper()
	f, put, err := s.pin(c)
	must(t, err)
	if !bytes.Equal(all(f), s.data) {
		t.Fatal("wrong bytes")
	}
	if !slices.Equal(put, missing) {
		t.Fatalf("the blocks %v were missing, want %v", put, missing)
	}
	return f
}

func all(f *File) []byte { return f.View(0, f.size) }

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
	disk, err := os.OpenFile(f.disk.Name(), os.O_WRONLY, 0)
	must(t, err)
	_, err = disk.WriteAt([]byte{^all(f)[offset]}, offset)
	must(t, errors.Join(err, disk.Close()))
}

func TestFileLastsAsLongAsItsReferences(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("../../"+strings.Repeat("\x00/", 500), threeBlocksBytes)
	f := s.get(t, c, 0, 1, 2)
	f.Retain()
	f.Release()
	s.get(t, c).Release()
	expect(t, c, 1, threeBlocksBytes)
	f.Release()
	expect(t, c, 0, 0)
}

func TestNextRunFetchesOnlyWhatIsDamaged(t *testing.T) {
	dir, s := t.TempDir(), newSource("pack", threeBlocksBytes)
	c := open(t, dir, 0)
	f := s.get(t, c, 0, 1, 2)
	flipByte(t, f, 7)
	must(t, os.Truncate(f.disk.Name(), threeBlocksBytes-1))
	must(t, os.WriteFile(filepath.Join(c.TempDir(), "scratch"), nil, 0o600))
	must(t, c.Close())
	f.Release()
	if _, _, err := s.pin(c); !errors.Is(err, ErrClosed) {
		t.Fatalf("after Close: %v", err)
	}

	c = open(t, dir, 0)
	s.get(t, c, 0, 2).Release()
	expect(t, c, 0, 0)
}

func TestDamagedBlockIsMendedUnderItsReader(t *testing.T) {
	c, s := open(t, t.TempDir(), threeBlocksBytes), newSource("pack", threeBlocksBytes)
	f := s.get(t, c, 0, 1, 2)
	defer f.Release()
	view := all(f)
	flipByte(t, f, blockBytes)
	if !f.Intact(0) || f.Intact(1) || !f.Intact(2) {
		t.Fatal("want just the second block to be damaged")
	}
	must(t, f.PutOnDisk(1, s.block(1), true))
	if !f.Intact(1) || !bytes.Equal(view, s.data) {
		t.Fatal("the reader still sees the damage")
	}
	expect(t, c, 1, threeBlocksBytes)
}

func TestDiscardedFileStaysMappedBesideANewOne(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("pack", threeBlocksBytes)
	old := s.get(t, c, 0, 1, 2)
	flipByte(t, old, blockBytes)
	old.Linger(10)
	old.Discard()
	c.Prune()
	fresh := s.get(t, c, 0, 1, 2)
	old.Discard()
	s.get(t, c).Release()
	if fresh == old || !bytes.Equal(all(old)[:100], s.data[:100]) {
		t.Fatal("the old file must stay mapped beside a new one")
	}
	old.Release()
	expect(t, c, 1, threeBlocksBytes)
	fresh.Discard()
	fresh.Release()
	expect(t, c, 0, 0)
}

func TestBlockThatIsPutTwiceIsCountedOnce(t *testing.T) {
	c := open(t, t.TempDir(), 0)
	for range 2 {
		for _, s := range []*source{newSource("a", 100), newSource("b", 200)} {
			f, err := c.File(s.link, blockBytes)
			must(t, err)
			defer f.Release()
			must(t, f.PutOnDisk(0, s.data, false))
			s.get(t, c).Release()
		}
		expect(t, c, 2, 300)
	}
}

func TestSecondLinkToAFileMustAgree(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("a", 100)
	defer s.get(t, c, 0).Release()
	_, errSize := c.File(bucket.NewLink("a", make([]byte, 101)), blockBytes)
	_, errBlocks := c.File(s.link, bucket.ChunkBytes)
	if !errors.Is(errSize, bucket.ErrMismatch) || !errors.Is(errBlocks, bucket.ErrMismatch) {
		t.Errorf("got %v and %v, want a mismatch", errSize, errBlocks)
	}
}

func TestOtherFilesTakeFromTheLimit(t *testing.T) {
	c, others := open(t, t.TempDir(), 1000), int64(950)
	c.Share(defaultMemoryBytes, func() int64 { return others })
	s := newSource("pack", 100)
	if _, _, err := s.pin(c); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v; want no room", err)
	}
	others = 900
	s.get(t, c, 0).Release()
}

func TestEverythingAtOnceLeavesNothing(t *testing.T) {
	c := open(t, t.TempDir(), 5000)
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for range 1000 {
				s := newSource(fmt.Sprint(rand.N(6)), 1000)
				f, _, err := s.pin(c)
				if err != nil {
					if !errors.Is(err, ErrFull) {
						t.Error(err)
					}
					continue
				}
				if rand.N(4) == 0 {
					f.Discard()
				}
				if !bytes.Equal(all(f), s.data) || c.Usage() > 5000 {
					t.Error("wrong bytes, or over the limit")
				}
				f.Release()
			}
		})
	}
	workers.Wait()
	expect(t, c, 0, 0)
}
