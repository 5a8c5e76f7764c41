package blocks

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cache"
)

const roundTrip = 30 * time.Millisecond

// slow gives the server's bucket a round trip, on the fake clock.
func (s *server) slow() *server {
	s.before = func(ctx context.Context) error {
		clock.Sleep(ctx, roundTrip)
		return nil
	}
	return s
}

// blocksRead waits for all that is read ahead.
func (s *server) blocksRead() int {
	time.Sleep(time.Second)
	return int(s.readBytes.Load() / blockBytes)
}

func (s *server) pathOf(f stored) string { return cache.Find(s.dir, f.link.Key)[0] }

func (s *server) damage(f stored, block int) {
	disk := must(os.OpenFile(s.pathOf(f), os.O_WRONLY, 0))
	must(disk.WriteAt([]byte("damage"), int64(block)*blockBytes))
	must(0, disk.Close())
}

func TestScanWaitsSeldomAndReadsLittleMoreThanItUses(t *testing.T) {
	for _, used := range []int{1, 2, 10, 300} {
		inWorld(t, 1, func(t *testing.T, w *world, s *server) {
			f, begun := s.slow().open(w.put(min(8*used, 450)*blockBytes, blockBytes)), time.Now()
			for i := range used {
				must(0, f.read(t.Context(), i, i+1))
			}
			if waits := time.Since(begun) / roundTrip; waits > 12 {
				t.Errorf("a scan of %d blocks waited %d times", used, waits)
			}
			if read := s.blocksRead(); read > min(4*used, used+2*maxAheadBytes/blockBytes) {
				t.Errorf("a scan of %d blocks read %d", used, read)
			}
		})
	}
}

// A large blob begins in the block in which the one before it has ended.
func TestScanOfHeldBlobsIsReadAhead(t *testing.T) {
	const blobs, blobBytes = 50, 8*blockBytes + 100
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f, begun := s.slow().open(w.put(blobs*blobBytes, blockBytes)), time.Now()
		for i := range int64(blobs) {
			must(f.Hold(t.Context(), i*blobBytes, (i+1)*blobBytes))()
			synctest.Wait() // Sending a blob takes longer than storing what has come meanwhile.
		}
		if waits := time.Since(begun) / roundTrip; waits > 12 {
			t.Errorf("a scan of %d blobs waited %d times", blobs, waits)
		}
	})
}

func TestReadsAtRandomAreNotTakenForAScan(t *testing.T) {
	const blocks, reads = 300, 1200
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s = w.start(0, s.dir, blocks/10*blockBytes, 0)
		f, random := s.open(w.put(blocks*blockBytes, blockBytes)), rand.New(rand.NewPCG(1, 1))
		for range reads {
			must(0, f.ReadAt(t.Context(), make([]byte, 1), random.Int64N(f.size())))
			synctest.Wait()
		}
		if read := s.blocksRead(); read > 3*reads/2 {
			t.Errorf("%d reads cost %d blocks", reads, read)
		}
	})
}

// stream reads the file from its first entry on, as a large blob is read.
func (r reader) stream(ctx context.Context) {
	for i := range r.stored.link.Sums {
		must(0, r.Prepare(ctx, max(12, int64(i)*blockBytes), r.size()))
		must(0, r.read(ctx, i, i+1))
	}
}

func TestMissBesideABlockThatWasReadLongAgoIsNotTakenForAScan(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f := s.open(w.put(16*blockBytes, blockBytes))
		for i := range 3 {
			must(0, f.read(t.Context(), i, i+1))
			s.Tick()
			s.Tick()
		}
		if read := s.blocksRead(); read != 3 {
			t.Errorf("3 blocks cost %d", read)
		}
	})
}

func TestStreamGetsOnHoweverLittleIsKept(t *testing.T) {
	const blocks = 128
	for kept, most := range map[int64]struct{ waits, blocks int }{
		blocks: {2, blocks},
		0:      {3 * blocks, 3 * blocks},
		16:     {blocks / 2, 7 * blocks},
	} {
		inWorld(t, 1, func(t *testing.T, w *world, s *server) {
			s = w.start(0, s.dir, max(1, kept*blockBytes), 0)
			begun := time.Now()
			s.slow().open(w.put(blocks*blockBytes, blockBytes)).stream(t.Context())
			if waits, read := int(time.Since(begun)/roundTrip), s.blocksRead(); waits > most.waits || read > most.blocks {
				t.Errorf("with room for %d blocks, it waited %d times and read %d; want at most %+v", kept, waits, read, most)
			}
		})
	}
}

func TestWhatTheDiskRefusesIsViewedInMemoryButNotMapped(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s = w.start(0, s.dir, 3*blockBytes, 2*blockBytes)
		table := w.put(3*blockBytes, blockBytes)
		held := must(s.Open(table.link, nil, func() bool { return false }))
		must(held.Map(t.Context()))

		f := s.open(w.put(3*blockBytes, blockBytes))
		if view := must(f.View(t.Context(), blockBytes-5, blockBytes+5)); !bytes.Equal(view, f.data[blockBytes-5:][:10]) {
			t.Error("the view has wrong bytes")
		}
		if _, err := f.View(t.Context(), 0, f.size()); !errors.Is(err, cache.ErrFull) {
			t.Errorf("with the memory full too: %v", err)
		}
		if _, err := f.Map(t.Context()); !errors.Is(err, ErrNoDisk) {
			t.Errorf("Map gave %v", err)
		}
		s.config.MakeRoom = func() bool {
			held.Release()
			return true
		}
		if !bytes.Equal(must(f.Map(t.Context())), f.data) {
			t.Error("the mapping has wrong bytes")
		}
		reads := s.reads.Load()
		if _, err := s.open(w.put(4*blockBytes, blockBytes)).Map(t.Context()); !errors.Is(err, ErrNoDisk) || s.reads.Load() > reads {
			t.Errorf("a file larger than the disk cost %d reads: %v", s.reads.Load()-reads, err)
		}
	})
}

func TestRepairReadsOnlyWhatIsDamaged(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f := s.open(w.put(8*blockBytes, blockBytes))
		must(0, f.read(t.Context(), 0, 8))
		view := must(f.View(t.Context(), 0, 4*blockBytes))
		s.damage(f.stored, 1)
		s.damage(f.stored, 5)
		must(0, f.Repair(t.Context()))
		if !bytes.Equal(view, f.data[:len(view)]) || s.blocksRead() != 9 {
			t.Errorf("after %d blocks, want 9, the view is right: %v", s.blocksRead(), bytes.Equal(view, f.data[:len(view)]))
		}
		s.damage(f.stored, 6)
		f.stream(t.Context())
		must(0, os.Truncate(s.pathOf(f.stored), 0))
		must(0, f.read(t.Context(), 0, 1))
	})
}

func TestFileWithAllItsBlocksIsACopyOfTheStoredOne(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		for _, bring := range []func(reader){func(f reader) { f.Fill(bytes.NewReader(f.data)) }, func(f reader) { f.stream(t.Context()) }} {
			file := w.put(2*blockBytes+10, blockBytes)
			f := must(s.Open(file.link, &cache.Trailer{Offset: file.link.Size, Bytes: []byte("trailer")}, func() bool { return false }))
			defer f.Release()
			bring(reader{f, file})
			if !bytes.Equal(must(os.ReadFile(s.pathOf(file))), append(file.data, "trailer"...)) {
				t.Error("the local file is not a copy")
			}
		}
	})
}

func TestAnyRangeOfAnyFileIsRight(t *testing.T) {
	for _, chunkBytes := range []int64{blockBytes, bucket.StripeBytes, bucket.ChunkBytes} {
		inWorld(t, 3, func(t *testing.T, w *world, s *server) {
			file, random := w.put(int(5*max(chunkBytes, stripeBytes)/2+7), chunkBytes), rand.New(rand.NewPCG(1, 1))
			if !bytes.Equal(must(s.Read(t.Context(), file.link, Route{Shared: true})), file.data) {
				t.Error("Read gave wrong bytes")
			}
			for i := range w.members {
				f := w.start(i, t.TempDir(), int64(i)*chunkBytes+1, 0).open(file)
				for range 5 {
					start := random.Int64N(f.size())
					got := make([]byte, 1+random.Int64N(f.size()-start))
					must(0, f.ReadAt(t.Context(), got, start))
					if !bytes.Equal(got, f.data[start:][:len(got)]) {
						t.Errorf("%d bytes from %d are wrong, with chunks of %d", len(got), start, chunkBytes)
					}
				}
				synctest.Wait()
			}
		})
	}
}

func TestReaderThatMayNotWaitHasNothingReadAhead(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f := s.open(w.put(8*blockBytes, blockBytes))
		must(0, f.read(t.Context(), 0, 1))
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		must(0, f.read(ended, 0, 1))
		if err := f.read(ended, 1, 2); !errors.Is(err, context.Canceled) || s.blocksRead() != 1 {
			t.Errorf("after %d blocks: %v", s.blocksRead(), err)
		}
	})
}

func TestRestartChecksOnlyTheBlocksThatAreRead(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		file := w.put(8*blockBytes, blockBytes)
		must(0, s.open(file).read(t.Context(), 0, 8))
		s.damage(file, 3)
		s.damage(file, 6)
		s = w.start(0, s.dir, 0, 0)
		f := s.open(file)
		must(0, f.read(t.Context(), 0, 2))
		must(0, f.Keep(t.Context(), 4*blockBytes, f.size()))
		if read, pinned := s.blocksRead(), s.disk.PinnedUsage(); read != 0 || pinned != 4*blockBytes {
			t.Errorf("%d blocks were read and %d bytes pinned; want the damage unseen, and four blocks kept", read, pinned)
		}
		view := must(f.View(t.Context(), 4*blockBytes, f.size()))
		if !bytes.Equal(view, f.data[4*blockBytes:]) || s.blocksRead() != 1 || s.disk.PinnedUsage() != 4*blockBytes {
			t.Errorf("after %d blocks, want 1, the view is right: %v", s.blocksRead(), bytes.Equal(view, f.data[4*blockBytes:]))
		}
	})
}

// A reader of a swept pack has a context that has ended. One row of an index can lie in two stripes.
func TestWhatARestartHasKeptIsViewedWithoutTheBucket(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		file := w.put(2*stripeBytes, blockBytes)
		must(0, s.open(file).read(t.Context(), 0, len(file.link.Sums)))
		f := w.start(0, s.dir, 0, 0).open(file)
		must(0, f.Keep(t.Context(), 0, f.size()))
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		if view, err := f.View(ended, stripeBytes-10, stripeBytes+10); err != nil || !bytes.Equal(view, f.data[stripeBytes-10:][:20]) {
			t.Errorf("got %x, %v", view, err)
		}
	})
}

func TestBlocksThatCameWhileAReadWaitedAreNotReadAgain(t *testing.T) {
	const blocks = 8
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f := s.open(w.put(blocks*blockBytes, blockBytes))
		must(0, s.limits[forRequest].Acquire(t.Context(), s.laneBytes))
		waiting := f.begin(t, 0, blocks)
		f.Prefetch(2*blockBytes, (blocks-1)*blockBytes)
		synctest.Wait()
		s.limits[forRequest].Release(s.laneBytes)
		synctest.Wait()
		if read := s.blocksRead(); read != blocks || !waiting.done || waiting.err != nil {
			t.Errorf("%d blocks cost %d: %+v", blocks, read, waiting)
		}
	})
}

func TestWholeFileIsPrefetchedAStripeAtATimeWhileWanted(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f := s.open(w.put(5*stripeBytes, blockBytes))
		f.PrefetchAll(time.Minute, func() bool { return s.readBytes.Load() < 3*stripeBytes })
		time.Sleep(time.Minute / 2)
		for minute, want := range []int64{0, 1, 2, 3, 3, 3} {
			if read := s.readBytes.Load(); read != want*stripeBytes {
				t.Errorf("in minute %d, %d bytes have been read, want %d stripes", minute, read, want)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestWarmingGoesOnAfterOthersTookTheLastRoom(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, _ *server) {
		const roomBytes = 8 * blockBytes
		var othersBytes atomic.Int64
		s := w.start(0, t.TempDir(), roomBytes, memoryBytes)
		s.disk.Share(memoryBytes, othersBytes.Load)
		f := s.open(w.put(4*blockBytes, blockBytes))
		s.before = func(context.Context) error {
			othersBytes.Store(roomBytes - blockBytes)
			return nil
		}
		if err := s.Warm(t.Context(), f.File, 0, 2*blockBytes); !errors.Is(err, ErrNoDisk) {
			t.Fatalf("got %v with no room", err)
		}
		s.before = nil
		othersBytes.Store(0)
		if err := s.Warm(t.Context(), f.File, 2*blockBytes, 4*blockBytes); err != nil {
			t.Errorf("got %v with room again", err)
		}
	})
}

func TestReaderGoingToAndFroOverflowsIntoMemoryForAMoment(t *testing.T) {
	const blocks, rounds = 8, 20
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s = w.start(0, s.dir, 2*blockBytes, blocks*blockBytes)
		f := s.open(w.put(blocks*blockBytes, blockBytes))
		for i := range rounds * blocks {
			must(0, f.read(t.Context(), 3*i%blocks, 3*i%blocks+1))
			synctest.Wait()
		}
		if read := s.blocksRead(); read > 2*blocks {
			t.Errorf("%d blocks were read %d times in all, want each twice at most", blocks, read)
		}
		s.Tick()
		s.Tick()
		if missing := f.MissingBytes() / blockBytes; missing != blocks-2 {
			t.Errorf("after two ticks %d blocks are gone, want all but the disk's two", missing)
		}
	})
}

func TestSlowReaderGoingToAndFroOverflowsForAsLongAsItReads(t *testing.T) {
	const blocks, rounds = 8, 10
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s = w.start(0, s.dir, 2*blockBytes, blocks*blockBytes)
		f := s.open(w.put(blocks*blockBytes, blockBytes))
		for i := range rounds * blocks {
			must(0, f.read(t.Context(), 3*i%blocks, 3*i%blocks+1))
			synctest.Wait()
			if i%4 == 3 {
				s.Tick()
			}
		}
		if read := s.blocksRead(); read > 2*blocks {
			t.Errorf("%d blocks were read %d times in all, want each twice at most", blocks, read)
		}
		s.Tick()
		if missing := f.MissingBytes() / blockBytes; missing != blocks-2 {
			t.Errorf("once it has stopped %d blocks are gone, want all but the disk's two", missing)
		}
	})
}
