package cache

import (
	"errors"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git/scratch"
)

func TestCacheLeavesRoomOnItsDiskForOthersAndForScratchFiles(t *testing.T) {
	const diskBytes = 32 * blockBytes
	c, s := open(t, t.TempDir(), 0), newSource("pack", 2*diskBytes)
	var strangersBytes int64
	c.freeBytes = func() int64 { return diskBytes - strangersBytes - c.Usage() - c.TempUsage() }
	c.Share(0, c.TempUsage)
	f := s.open(t, c)
	for i := range s.link.Sums {
		s.read(t, f, i)
	}
	expect(t, c, 1, diskBytes*7/8)

	space := scratch.NewSpace(c.TempDir(), diskBytes)
	spool := space.Spool()
	for range 16 {
		_, err := spool.Write(make([]byte, blockBytes))
		must(t, err)
		if free := c.freeBytes(); free < diskBytes/8 {
			t.Fatalf("beside %d bytes of scratch files, only %d are free", spool.Len(), free)
		}
	}
	expect(t, c, 1, diskBytes*3/8)
	space.Close()

	strangersBytes = diskBytes * 3 / 4
	c.Tick()
	expect(t, c, 1, diskBytes/4*7/8)
	strangersBytes = 0
	c.Tick()
	if room := c.Room(); room != diskBytes*7/8 {
		t.Errorf("once the others have gone, blocks have %d bytes of %d", room, diskBytes)
	}
}

func TestCacheOpensNoMoreFilesThanItMay(t *testing.T) {
	c := open(t, t.TempDir(), 0)
	c.LimitFiles(4)
	var files []*File
	for i := range 4 {
		files = append(files, newSource(fmt.Sprint(i), 100).get(t, c, 0))
	}
	last := newSource("last", 100)
	if _, _, err := last.pin(c); !errors.Is(err, ErrFull) || !c.IsCrowded() {
		t.Errorf("one more file: got %v, want ErrFull", err)
	}
	expect(t, c, 4, 400)
	if f := last.open(t, c); last.read(t, f, 0) || !last.read(t, f, 0) {
		t.Error("its block was not kept in memory")
	}
	for _, f := range files {
		f.Release()
	}
	if c.IsCrowded() {
		t.Error("released files still count")
	}
	newSource("next", 100).get(t, c, 0).Release()
}
