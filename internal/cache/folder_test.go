package cache

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

// reopenWith returns a cache that has the sources as unused files.
func reopenWith(t *testing.T, limitBytes int64, sources ...*source) *Cache {
	c := open(t, t.TempDir(), 0)
	for _, s := range sources {
		defer s.get(t, c, 0).Release()
	}
	must(t, c.Close())
	return open(t, c.folder.dir, limitBytes)
}

func TestLimitEvictsOnlyUnusedFiles(t *testing.T) {
	c := reopenWith(t, 200, newSource("a", 100), newSource("b", 100), newSource("c", 100))
	expect(t, c, 2, 200)
	defer newSource("d", 100).get(t, c, 0).Release()
	expect(t, c, 2, 200)
	held, extra := newSource("e", 100).get(t, c, 0), newSource("f", 1)
	if _, _, err := extra.pin(c); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v, want ErrFull", err)
	}
	held.Release()
	extra.get(t, c, 0).Release()
	expect(t, c, 1, 100)
}

func TestPruneTakesOnlyTheCachesOwnFiles(t *testing.T) {
	c := reopenWith(t, 0, newSource("a", 100))
	dir := c.folder.dir
	for _, path := range []string{filepath.Join(dir, "thesis.tex"), filepath.Join(c.folder.filesDir, "notes.txt")} {
		must(t, os.WriteFile(path, []byte("precious"), 0o600))
	}
	for range 2 {
		must(t, os.WriteFile(c.folder.newPath(nameOf("killed early", 0)), nil, 0o600))
		must(t, os.WriteFile(c.folder.newPath(nameOf("killed early", 0)), nil, 0o600))
		must(t, c.Close())
		c = open(t, dir, 0)
		c.Prune()
		expect(t, c, 2, 0)
	}
}

func expectLocked(t *testing.T, dir string) {
	t.Helper()
	if _, err := Open(dir, 0); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Fatalf("a second Open gave %v", err)
	}
}

func TestWipedFolder(t *testing.T) {
	dir, a, b := t.TempDir(), newSource("a", 100), newSource("b", 100)
	c := open(t, dir, 0)
	expectLocked(t, dir)
	held := a.get(t, c, 0)

	must(t, os.RemoveAll(dir))
	b.get(t, c, 0).Release()
	expectLocked(t, dir)
	held.Discard()
	a.get(t, c, 0).Release()
	if !bytes.Equal(all(held), a.data) {
		t.Fatal("the wipe changed a mapped file")
	}
	held.Release()
	expect(t, c, 0, 0)

	must(t, os.RemoveAll(dir))
	must(t, os.WriteFile(filepath.Join(c.TempDir(), "scratch"), nil, 0o600))
}

// Root ignores permissions, so a plain file stands in the folder's way instead.
func TestUnwritableFolder(t *testing.T) {
	c, a, b := open(t, t.TempDir(), 0), newSource("a", 100), newSource("b", 100)
	held := a.get(t, c, 0)
	dir := c.folder.filesDir
	must(t, os.Rename(dir, dir+".aside"))
	must(t, os.WriteFile(dir, nil, 0o600))
	if _, _, err := b.pin(c); err == nil {
		t.Fatal("a block was put on the disk with no folder")
	}
	held.Release()

	must(t, os.Remove(dir))
	must(t, os.Rename(dir+".aside", dir))
	b.get(t, c, 0).Release()
	c.Prune()
	expect(t, c, 0, 0)
}

// A limit on file size makes writes fail part of the way, as a full disk does.
func TestFullDisk(t *testing.T) {
	c, s := reopenWith(t, 0, newSource("unused", 100)), newSource("pack", bucket.ChunkBytes)
	cached := newSource("cached", 100)
	cachedFile := cached.open(t, c)
	cached.read(t, cachedFile, 0)
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: bucket.ChunkBytes/2 + 1000, Max: usual.Max}))
	_, _, err := s.pin(c)
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
	if !errors.Is(err, ErrFull) {
		t.Fatalf("got %v, want ErrFull", err)
	}
	expect(t, c, 1, 0) // Only the empty file of the evicted block is left.
	f, _, err := s.pin(c)
	must(t, err)
	f.Release()
}

func TestFileThatOnlyLooksLikeTheCachesIsLeft(t *testing.T) {
	c := open(t, t.TempDir(), 0)
	path := filepath.Join(c.folder.filesDir, string(nameOf("named after its hash", 0))+".jpg")
	must(t, errors.Join(os.WriteFile(path, []byte("precious"), 0o600), c.Close()))
	open(t, c.folder.dir, 1).Prune()
	_, err := os.Stat(path)
	must(t, err)
}
