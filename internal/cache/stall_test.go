package cache

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git/scratch"
)

// stall has the probe report one.
func stall(c *Cache) (thaw func()) {
	c.probe.mu.Lock()
	defer c.probe.mu.Unlock()
	c.probe.begun, c.probe.running = time.Now().Add(-stallTime), make(chan struct{})
	return func() {
		c.probe.run(func() error { return nil })
		for c.temp.IsStalled() {
			runtime.Gosched()
		}
	}
}

// The folder's lock stands for the disk, since a file is opened only after that has been taken.
func TestBlockThatMeetsAStallGoesToMemory(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("key", threeBlocksBytes)
	f, err := c.File(s.link, blockBytes)
	must(t, err)
	defer f.Release()
	c.folder.mu.Lock()
	ended := make(chan error)
	go func() { ended <- f.PutOnDisk(0, s.block(0), false) }()
	for c.openFiles.Load() == 0 {
		runtime.Gosched()
	}
	thaw := stall(c)
	if first, later := <-ended, f.PutOnDisk(1, s.block(1), false); !errors.Is(first, scratch.ErrStalled) || !errors.Is(later, scratch.ErrStalled) {
		t.Errorf("the block that met the stall gets %v, and a later one %v", first, later)
	}
	c.TempDir()
	must(t, f.PutInMemory(0, s.block(0), false))
	c.folder.mu.Unlock()
	thaw()
	must(t, f.PutOnDisk(1, s.block(1), false))
	if files := Find(c.folder.dir, "key"); !f.Intact(0) || !f.Intact(1) || len(files) != 1 || c.Usage() != blockBytes {
		t.Errorf("after the stall there are %d bytes in %v; want one sound block in one file, and one in memory", c.Usage(), files)
	}
}

func TestFileThatIsReleasedInAStallIsRemovedByItsEnd(t *testing.T) {
	c := open(t, t.TempDir(), 0)
	f := newSource("key", threeBlocksBytes).get(t, c, 0, 1, 2)
	thaw := stall(c)
	f.Release()
	thaw()
	if files := Find(c.folder.dir, "key"); len(files) > 0 {
		t.Errorf("%v is left", files)
	}
}

// A named pipe stands for a file whose pages are not in memory.
func TestReadThatMeetsAStallEnds(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("key", 100)
	must(t, syscall.Mkfifo(c.checksums.path, 0o600))
	defer stall(c)()
	ended, hangs := make(chan bool, 1), false
	go func() { ended <- c.checksums.has(s.link.Sums[0], 0) }()
	select {
	case <-ended:
	case <-time.After(time.Second):
		hangs = true
		pipe, err := os.OpenFile(c.checksums.path, os.O_WRONLY, 0)
		must(t, err)
		<-ended
		must(t, pipe.Close())
	}
	knownbug.ShowsIf(t, "read-hangs-on-a-stalled-disk", hangs, "the read has not ended")
}
