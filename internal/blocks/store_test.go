package blocks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
)

var errBroken = errors.New("broken")

func TestReadersShareARead(t *testing.T) {
	for _, outcome := range []error{nil, errBroken} {
		inWorld(t, 1, func(t *testing.T, w *world, s *server) {
			f, finish := s.open(w.put(3*blockBytes, blockBytes)), s.hold()
			tasks := []*task{f.begin(t, 0, 3), f.begin(t, 0, 1), f.begin(t, 1, 3)}
			finish(outcome)
			for i, k := range tasks {
				if !k.done || !errors.Is(k.err, outcome) || s.reads.Load() != 1 {
					t.Errorf("after %d reads, reader %d has %v, want %v after one", s.reads.Load(), i, k.err, outcome)
				}
			}
		})
	}
}

func TestReaderDoesNotInheritAnAbandonment(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f, finish := s.open(w.put(3*blockBytes, blockBytes)), s.hold()
		first, second, third := f.begin(t, 0, 3), f.begin(t, 0, 3), f.begin(t, 1, 2)
		first.cancel()
		third.cancel()
		synctest.Wait()
		if !errors.Is(first.err, context.Canceled) || !errors.Is(third.err, context.Canceled) {
			t.Fatalf("those who left have %v and %v", first.err, third.err)
		}
		finish(nil)
		if !second.done || second.err != nil {
			t.Errorf("the one who stayed has %v", second.err)
		}
	})
}

func TestReadingResumes(t *testing.T) {
	for after, want := range map[string]error{"failure": errBroken, "cancellation": context.Canceled, "restart": context.Canceled} {
		t.Run(after, func(t *testing.T) {
			inWorld(t, 1, func(t *testing.T, w *world, s *server) {
				file := w.put(3*blockBytes, blockBytes)
				f := s.open(file)
				must(0, errors.Join(f.read(t.Context(), 2, 3), f.read(t.Context(), 0, 1)))
				finish, first := s.hold(), f.begin(t, 0, 3)
				switch after {
				case "failure":
					finish(errBroken)
				case "cancellation":
					first.cancel()
				case "restart":
					s = w.start(0, s.dir, 0, memoryBytes)
				}
				synctest.Wait()
				if !errors.Is(first.err, want) {
					t.Fatalf("got %v, want %v", first.err, want)
				}
				s.before = nil
				s.readBytes.Store(0)
				must(0, s.open(file).read(t.Context(), 0, 3))
				if s.readBytes.Load() != blockBytes {
					t.Errorf("%d bytes were read, want one block", s.readBytes.Load())
				}
			})
		})
	}
}

func TestFillDoesNotWaitForARead(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f := s.open(w.put(3*blockBytes, blockBytes))
		s.hold()
		f.begin(t, 0, 3)
		f.Fill(bytes.NewReader(f.data))
		must(0, f.read(t.Context(), 0, 3))
	})
}

func TestStalledHugeFilesAreBoundedAndDelayNoSmallerOne(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s.hold()
		for i := range 50 {
			f := s.open(huge(fmt.Sprint(i)))
			f.Prefetch(0, f.size())
		}
		synctest.Wait()
		if s.readBytes.Load() > s.laneBytes || s.readBytes.Load() < s.laneBytes-stripeBytes {
			t.Fatalf("%d bytes are on their way, want %d", s.readBytes.Load(), s.laneBytes)
		}
		s.before = nil
		begun := time.Now()
		must(s.open(w.put(2*bucket.ChunkBytes+1000, blockBytes)).Map(t.Context()))
		must(s.Read(t.Context(), w.put(100, blockBytes).link, Route{}))
		if time.Since(begun) > 0 {
			t.Error("a table or a record waited")
		}
	})
}

func TestBadLinksAreRefused(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		good := w.put(100, blockBytes)
		must(s.Read(t.Context(), good.link, Route{Shared: true}))
		for _, link := range []bucket.Link{{}, {Key: "b", Size: 5}, bucket.NewLink(good.link.Key, make([]byte, 100))} {
			if _, err := s.Read(t.Context(), link, Route{}); err == nil {
				t.Errorf("Read accepted %v", link)
			}
			if f, err := s.Open(link, nil, func() bool { return false }); err == nil {
				if _, err := f.Map(t.Context()); err == nil {
					t.Errorf("Map accepted %v", link)
				}
				f.Release()
			}
		}
	})
}

func TestRequestDoesNotWaitForWhatIsQueuedToBeReadAhead(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		must(0, s.limits[forLater].Acquire(t.Context(), s.laneBytes))
		f := s.open(w.put(blockBytes, blockBytes))
		f.Prefetch(0, blockBytes)
		synctest.Wait()
		must(0, f.read(t.Context(), 0, 1))
		s.limits[forLater].Release(s.laneBytes)
		if s.blocksRead() != 1 {
			t.Errorf("the block was read %d times", s.blocksRead())
		}
	})
}

// oneAtATime is a tenant that may make one call.
type oneAtATime struct {
	cost.Free
	turn chan struct{}
}

func (m oneAtATime) UseBucket(context.Context) (func(), error) {
	m.turn <- struct{}{}
	return func() { <-m.turn }, nil
}

func TestTenantCannotFillALane(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		f, finish := s.open(w.put(4*stripeBytes, blockBytes)), s.hold()
		greedy := begin(t, func(ctx context.Context) error {
			return f.read(cost.With(ctx, oneAtATime{turn: make(chan struct{}, 1)}), 0, 16)
		})
		if rest := s.laneBytes - stripeBytes; s.limits[forRequest].TryAcquire(rest) {
			s.limits[forRequest].Release(rest)
		} else {
			t.Error("it has room for more than one read")
		}
		finish(nil)
		if !greedy.done || greedy.err != nil {
			t.Errorf("its read has not ended well: %v", greedy.err)
		}
	})
}

func TestRecentFilesAreCheckedBoundedAndForgotten(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		forged, kept := w.put(100, blockBytes), w.put(MaxRecentFileBytes, bucket.ChunkBytes)
		s.Remember(forged.link.Key, make([]byte, 100))
		if !bytes.Equal(must(s.Read(t.Context(), forged.link, Route{})), forged.data) {
			t.Error("what a peer sent ahead was not checked")
		}
		s.Remember("other", kept.data)
		s.Remember(kept.link.Key, kept.data)
		must(s.Read(t.Context(), kept.link, Route{}))
		if s.reads.Load() != 1 || s.recent.bytes > s.recent.limitBytes {
			t.Errorf("after %d reads, want 1, %d bytes are kept", s.reads.Load(), s.recent.bytes)
		}
		time.Sleep(keepTime + time.Second)
		s.Tick()
		if s.recent.bytes > 0 {
			t.Errorf("%d bytes are still kept", s.recent.bytes)
		}
	})
}

func TestTinyReadsAreBoundedToo(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w *world, s *server) {
		s.hold()
		for range 200 {
			f := w.put(10, blockBytes)
			begin(t, func(ctx context.Context) error {
				_, err := s.Read(ctx, f.link, Route{})
				return err
			})
		}
		if s.reads.Load() != s.laneBytes/blockBytes {
			t.Errorf("%d reads are on their way, want %d", s.reads.Load(), s.laneBytes/blockBytes)
		}
	})
}

func TestHugeReadLeavesRoomForAnotherRequest(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, _ *world, s *server) {
		s.hold()
		f := s.open(huge("table"))
		begin(t, func(ctx context.Context) error {
			_, err := f.Map(ctx)
			return err
		})
		if s.reads.Load() != maxStripes {
			t.Errorf("%d reads are on their way, want %d", s.reads.Load(), maxStripes)
		}
	})
}

// huge returns a file that the bucket lacks.
func huge(key string) stored {
	return stored{link: bucket.Link{Key: key, Size: 1 << 30, Sums: make([]bucket.Sum, 1<<30/blockBytes)}}
}
