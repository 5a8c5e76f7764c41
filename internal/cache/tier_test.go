package cache

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

// read is what a reader does for block i. It reports whether the block was here.
func (s *source) read(t *testing.T, f *File, i int) (hit bool) {
	got := make([]byte, len(s.block(i)))
	s.adopt(f, i)
	hit = f.Copy(got, i, 0)
	if hit && !bytes.Equal(got, s.block(i)) {
		t.Errorf("block %d of %s has wrong bytes", i, s.link.Key)
	}
	if !hit && f.PutOnDisk(i, s.block(i), false) != nil {
		_ = f.PutInMemory(i, s.block(i), false) // A reader gets on without.
	}
	return hit
}

func (s *source) open(t *testing.T, c *Cache) *File {
	f, err := c.File(s.link, blockBytes)
	must(t, err)
	t.Cleanup(f.Release)
	return f
}

func TestTrailerFindsRoomInAFullCacheAndOutlastsTheBlocks(t *testing.T) {
	const cacheBlocks = 32
	c := open(t, t.TempDir(), cacheBlocks*blockBytes)
	fill := func(key string) {
		s := newSource(key, 2*cacheBlocks*blockBytes)
		f := s.open(t, c)
		for i := range s.link.Sums {
			s.read(t, f, i)
		}
	}
	fill("before")
	s := newSource("pack", blockBytes)
	f := s.open(t, c)
	s.read(t, f, 0)
	trailer := Trailer{Offset: blockBytes / 2, Bytes: append(s.data[blockBytes/2:], "end"...)}
	f.PutTrailer(&trailer)
	fill("after")
	tail := bucket.NewLink("pack", trailer.Bytes)
	tail.Offset = trailer.Offset
	if _, ok := c.Salvage(s.link, tail); !ok || f.Has(0) {
		t.Errorf("the trailer is there: %v, and the block: %v; want only the trailer", ok, f.Has(0))
	}
}

func TestTrailersLeaveRoomForBlocks(t *testing.T) {
	const cacheBlocks = 32
	c := open(t, t.TempDir(), cacheBlocks*blockBytes)
	tails := map[*source]bucket.Link{}
	for i := range 2 * cacheBlocks {
		s := newSource(fmt.Sprint(i), blockBytes)
		f := s.open(t, c)
		if err := f.PutOnDisk(0, s.data, false); err != nil {
			t.Fatalf("after %d trailers: %v", i, err)
		}
		trailer := Trailer{Offset: blockBytes / 2, Bytes: append(s.data[blockBytes/2:], "end"...)}
		f.PutTrailer(&trailer)
		f.Drop(0)
		tail := bucket.NewLink(s.link.Key, trailer.Bytes)
		tail.Offset = trailer.Offset
		tails[s] = tail
	}
	// Together the tails are larger than the cache. But whichever file is lost gets its own.
	for s, tail := range tails {
		if len(c.keeps) < cacheBlocks {
			c.Keep(s.link.Key, 0, 0, nil)
			c.Tick()
			if _, ok := c.Salvage(s.link, tail); !ok {
				t.Errorf("%s is lost, and its tail is not on the disk", s.link.Key)
			}
		}
	}
}

func TestScanDoesNotFlushBlocksInUse(t *testing.T) {
	const cacheBlocks = 32
	// Blocks that were once in use must leave the new ones time to prove themselves.
	for idleBlocks, hotBlocks := range map[int]int{0: cacheBlocks / 2, cacheBlocks: cacheBlocks / 8} {
		c := open(t, t.TempDir(), cacheBlocks*blockBytes)
		idle, hot, scanned := newSource("idle", cacheBlocks*blockBytes), newSource("hot", hotBlocks*blockBytes), newSource("scanned", 3*cacheBlocks*blockBytes)
		idleFile, hotFile, scannedFile := idle.open(t, c), hot.open(t, c), scanned.open(t, c)
		use := func(s *source, f *File, blocks int) (misses int) {
			c.Tick()
			for i := range blocks {
				if !s.read(t, f, i) {
					misses++
				}
			}
			return misses
		}
		for range 2 {
			use(idle, idleFile, idleBlocks)
		}
		for range 2 {
			use(hot, hotFile, hotBlocks)
		}
		for i := range scanned.link.Sums {
			for range 3 {
				scanned.read(t, scannedFile, i)
			}
		}
		if misses := use(hot, hotFile, hotBlocks); misses > 0 {
			t.Errorf("beside %d idle blocks, a scan flushed %d of the %d in use", idleBlocks, misses, hotBlocks)
		}
	}
}

func TestBlocksOfAnEarlierRunGiveWayThoughTheirFileIsOpenAndUnread(t *testing.T) {
	dir, old := t.TempDir(), newSource("old", 4*blockBytes)
	c := open(t, dir, 0)
	held := old.get(t, c, 0, 1, 2, 3)
	must(t, c.Close())
	held.Release()

	c = open(t, dir, 4*blockBytes)
	f := old.open(t, c)
	defer newSource("new", blockBytes).get(t, c, 0).Release()
	if !old.adopt(f, 3) {
		t.Error("more than one block went")
	}
}

func TestBlocksGiveWayToOtherFiles(t *testing.T) {
	c, s, others := open(t, t.TempDir(), 4*blockBytes), newSource("pack", 4*blockBytes), int64(0)
	c.Share(0, func() int64 { return others })
	f := s.open(t, c)
	for i := range 4 {
		s.read(t, f, i)
	}
	f.Pin(0, true)
	others = 4 * blockBytes
	c.Tick()
	if c.Usage() != blockBytes || !f.Has(0) {
		t.Errorf("%d bytes are left, want the pinned block", c.Usage())
	}
}

func TestViewOfBlocksInMemoryCopiesThemOnce(t *testing.T) {
	c, s := open(t, t.TempDir(), 32*blockBytes), newSource("index", 64*blockBytes)
	f := s.open(t, c)
	for i := range s.link.Sums {
		if f.PutOnDisk(i, s.block(i), true) != nil {
			must(t, f.PutInMemory(i, s.block(i), true))
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	view := f.View(10, f.size-10)
	runtime.ReadMemStats(&after)
	if allocated := int64(after.TotalAlloc - before.TotalAlloc); !bytes.Equal(view, s.data[10:f.size-10]) || allocated > 2*f.size {
		t.Errorf("a view of %d bytes is wrong, or allocated too many: %d", len(view), allocated)
	}
	must(t, os.Truncate(f.disk.Name(), 0))
	f.View(0, f.size) // It must not end the process.
}

func TestLingeringFileGoesAfterItsTicks(t *testing.T) {
	c := open(t, t.TempDir(), 0)
	f := newSource("a", 100).get(t, c, 0)
	f.Linger(1)
	f.Linger(2)
	f.Release()
	c.Tick()
	expect(t, c, 1, 100)
	c.Tick()
	expect(t, c, 0, 0)
}

// Each run inherits the folder of the one before, and ends with a Close under its users.
func TestAccountsAndDiskAgreeWhateverRaces(t *testing.T) {
	const limitBlocks, users = 12, 8
	var sources []*source
	for i := range 6 {
		sources = append(sources, newSource(fmt.Sprint(i), 5*blockBytes+8192))
	}
	dir := t.TempDir()
	for run := range uint64(4) {
		c := open(t, dir, limitBlocks*blockBytes)
		c.Share(4*blockBytes, func() int64 { return 0 })
		for _, s := range sources[:3] {
			s.open(t, c)
		}
		for round := range uint64(6) {
			var group sync.WaitGroup
			for user := range uint64(users) {
				random := rand.New(rand.NewPCG(run, round*users+user))
				group.Go(func() {
					for range 10 {
						useAtRandom(t, c, sources[random.IntN(len(sources))], random)
					}
				})
			}
			if round == 5 {
				must(t, c.Close())
			}
			group.Wait()
			if round < 5 {
				audit(t, c)
			}
		}
	}
}

func useAtRandom(t *testing.T, c *Cache, s *source, random *rand.Rand) {
	f, err := c.File(s.link, blockBytes)
	if errors.Is(err, ErrClosed) {
		return
	}
	defer f.Release()
	for range 10 {
		i := random.IntN(len(s.link.Sums))
		switch random.IntN(40) {
		case 0:
			f.Discard()
		case 1:
			f.Linger(2)
		case 2:
			c.Tick()
		case 3:
			f.Drop(i)
		case 4:
			f.Pin(i, random.IntN(2) == 0)
		case 5, 6:
			_ = f.PutInMemory(i, s.block(i), false) // The disk refused it a moment ago.
		case 7:
			_ = f.PutOnDisk(i, s.block(i), false)
		default:
			s.read(t, f, i)
		}
		if view := f.View(s.link.Chunk(i)); view != nil && !bytes.Equal(view, s.block(i)) {
			t.Error("a pinned block has changed")
		}
		if c.Usage() > c.Room() {
			t.Errorf("%d bytes are used of %d", c.Usage(), c.Room())
		}
	}
}

// audit compares the accounts of a cache at rest with its queues, and with what the disk really holds.
func audit(t *testing.T, c *Cache) {
	t.Helper()
	for _, tier := range []*tier{&c.disk, &c.memory} {
		counted := tier.pinnedBytes + tier.onTrial.bytes + tier.proven.bytes
		if tier == &c.disk {
			for _, l := range c.leftovers {
				counted += l.usedBytes
			}
			for _, f := range c.files {
				counted += f.leftover.usedBytes
			}
		}
		if counted != tier.usedBytes || tier.pinnedBytes < 0 {
			t.Errorf("%d bytes are said to be used, %d of them pinned, but %d are found", tier.usedBytes, tier.pinnedBytes, counted)
		}
	}
	entries, err := os.ReadDir(c.folder.filesDir)
	must(t, err)
	var realBytes int64
	for _, entry := range entries {
		info, err := entry.Info()
		must(t, err)
		realBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	// A file system has some bytes of its own for each file. Only Linux is asked to take blocks back.
	if runtime.GOOS == "linux" && realBytes > c.Usage()+int64(len(entries))*bucket.BlockBytes/16 {
		t.Errorf("the disk holds %d bytes, and the cache counts %d", realBytes, c.Usage())
	}
}

func TestPinnedBlockKeepsItsRoomOnTheDisk(t *testing.T) {
	c, s := open(t, t.TempDir(), 0), newSource("table", 100)
	f := s.get(t, c, 0)
	defer f.Release()
	must(t, f.PutInMemory(0, s.data, false))
	expect(t, c, 1, 100)
}

func TestHeldBlocksStayUntilTheirLastReaderHasDone(t *testing.T) {
	c, held, scanned := open(t, t.TempDir(), 8*blockBytes), newSource("held", 8*blockBytes), newSource("scanned", 32*blockBytes)
	c.Share(0, func() int64 { return 0 })
	f, scannedFile := held.open(t, c), scanned.open(t, c)
	outlastsScan := func(blocks int) (left int) {
		for i := range blocks {
			held.read(t, f, i)
		}
		for i := range scanned.link.Sums {
			scanned.read(t, scannedFile, i)
		}
		for i := range blocks {
			if f.Has(i) {
				left++
			}
		}
		return left
	}
	// Half of the disk may be held, and two readers of a block count once.
	first, second, tooMany := f.Hold(0, 4), f.Hold(0, 4), f.Hold(4, 8)
	if tooMany != nil {
		t.Error("more than half of the disk is held")
	}
	for _, release := range []func(){first, second} {
		if left := outlastsScan(8); left != 4 {
			t.Errorf("%d blocks outlasted a scan, want the 4 that are held", left)
		}
		release()
	}
	if left := outlastsScan(8); left != 0 || c.heldBytes.Load() != 0 {
		t.Errorf("%d blocks are left and %d bytes held, want none", left, c.heldBytes.Load())
	}
	audit(t, c)
}

// The disk's limit says that there is room to hold much, but the disk is full or broken.
func TestHeldBlocksLeaveRoomInMemory(t *testing.T) {
	c, held, index := open(t, t.TempDir(), 64*blockBytes), newSource("held", 8*blockBytes), newSource("index", 4*blockBytes)
	c.Share(8*blockBytes, func() int64 { return 0 })
	f, indexFile := held.open(t, c), index.open(t, c)
	defer f.Hold(0, 8)()
	for i := range held.link.Sums {
		must(t, f.PutInMemory(i, held.block(i), false))
	}
	if f.AllOnDisk(0, 8) {
		t.Error("blocks in memory pass for ones that will stay")
	}
	for i := range index.link.Sums {
		must(t, indexFile.PutInMemory(i, index.block(i), true))
	}
}
