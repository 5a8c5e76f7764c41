package cache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// A call is a Get running in the background of a synctest bubble.
type call struct {
	file   *File
	err    error
	cancel context.CancelFunc
}

func start(t *testing.T, c *Cache, link bucket.Link, fetch Fetch) *call {
	ctx, cancel := context.WithCancel(t.Context())
	r := &call{cancel: cancel}
	go func() { r.file, r.err = c.Get(ctx, link, fetch) }()
	synctest.Wait()
	return r
}

func (r *call) giveUp(t *testing.T) {
	t.Helper()
	r.cancel()
	synctest.Wait()
	if !errors.Is(r.err, context.Canceled) {
		t.Fatalf("a cancelled Get gave %v", r.err)
	}
}

// hold blocks the fetches of one chunk until finish, which gives their outcome.
func (s *source) hold(held int) (finish func(error)) {
	var outcome error
	finished := make(chan struct{})
	s.before = func(ctx context.Context, chunk int) error {
		if chunk != held {
			return nil
		}
		select {
		case <-finished:
			return outcome
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return func(err error) {
		outcome = err
		close(finished)
		synctest.Wait()
	}
}

func TestDownloadOutlivesTheCallerWhoStartedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := open(t, t.TempDir(), 0), newSource("pack", threeChunksBytes)
		finish := s.hold(1)
		first, second := start(t, c, s.link, s.fetch), start(t, c, s.link, nil)
		first.giveUp(t)
		finish(nil)
		must(t, second.err)
		s.get(t, c, 0, 1, 2).Release()
		second.file.Release()
		expect(t, c, 0, 0)
	})
}

func TestDownloadResumes(t *testing.T) {
	broken := errors.New("broken")
	for _, after := range []string{"failure", "cancellation", "restart"} {
		t.Run(after, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, s := open(t, t.TempDir(), threeChunksBytes), newSource("pack", threeChunksBytes)
				finish := s.hold(1)
				first := start(t, c, s.link, s.fetch)
				want := context.Canceled
				switch after {
				case "failure":
					want = broken
					finish(broken)
				case "cancellation":
					first.cancel()
				case "restart":
					want = ErrClosed
					must(t, c.Close())
					c = open(t, c.folder.dir, threeChunksBytes)
				}
				synctest.Wait()
				if !errors.Is(first.err, want) {
					t.Fatalf("got %v, want %v", first.err, want)
				}
				s.before, s.fetched = nil, nil
				s.get(t, c, 1).Release()
				expect(t, c, 0, 0)
			})
		})
	}
}

func TestGetDoesNotInheritAnAbandonment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := open(t, t.TempDir(), 0), newSource("pack", 100)
		start(t, c, s.link, func(ctx context.Context, _ bucket.Link, _ int, _ Sink) error {
			<-ctx.Done()
			time.Sleep(time.Second)
			return ctx.Err()
		}).giveUp(t)
		s.get(t, c, 0).Release()
	})
}

func TestPutDoesNotWaitForADownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := open(t, t.TempDir(), 0), newSource("pack", threeChunksBytes)
		s.hold(1)
		stalled := start(t, c, s.link, s.fetch)
		f, err := c.Put(s.link, s.data)
		must(t, err)
		stalled.giveUp(t)
		s.get(t, c, 0, 2).Release()
		f.Release()
		expect(t, c, 0, 0)
	})
}

func TestChunkFollowsADownload(t *testing.T) {
	for _, outcome := range []error{nil, errors.New("broken")} {
		synctest.Test(t, func(t *testing.T) {
			c, s := open(t, t.TempDir(), 0), newSource("pack", threeChunksBytes)
			s.link.Offset = 7
			serves := func(offset int64, i int) bool {
				data, release, ok := c.Chunk(t.Context(), "pack", offset, i)
				if !ok {
					return false
				}
				defer release()
				if start, end := s.link.Chunk(i); !bytes.Equal(data, s.data[start:end]) {
					t.Errorf("chunk %d is wrong", i)
				}
				return true
			}
			finish := s.hold(1)
			start(t, c, s.link, s.fetch)
			if !serves(7, 0) || !serves(7, 2) || serves(7, 3) || serves(7, -1) || serves(0, 0) {
				t.Fatal("exactly the finished chunks must be served at once")
			}
			served := make(chan bool)
			go func() { served <- serves(7, 1) }()
			synctest.Wait()
			finish(outcome)
			if <-served != (outcome == nil) {
				t.Fatalf("wrong answer for a chunk whose fetch gave %v", outcome)
			}
		})
	}
}

func TestStalledHugeFilesAreBoundedAndDelayNoSmallerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := open(t, t.TempDir(), 0)
		var inFlight atomic.Int64
		for i := range 50 {
			link := bucket.Link{Key: fmt.Sprint(i), Size: 1 << 30, Sums: make([]bucket.Sum, 1<<30/bucket.ChunkBytes)}
			start(t, c, link, func(ctx context.Context, _ bucket.Link, _ int, _ Sink) error {
				inFlight.Add(1)
				<-ctx.Done()
				return ctx.Err()
			})
		}
		if got, want := inFlight.Load(), int64(largeCeilingBytes/bucket.ChunkBytes); got != want {
			t.Fatalf("%d chunks are in flight, want %d", got, want)
		}
		newSource("table", threeChunksBytes).get(t, c, 0, 1, 2).Release()
		newSource("record", 100).get(t, c, 0).Release()
		must(t, c.Close())
		if c.budget.takenBytes != 0 || len(c.budget.queue) != 0 {
			t.Fatal("buffers leaked")
		}
	})
}

func TestBudgetServesSmallerFilesFirstAndLargeOnesInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := budget{takenBytes: smallCeilingBytes}
		served := make(chan int64)
		for _, mib := range []int64{900, 20, 500, 10} {
			go func() {
				_, _ = b.take(t.Context(), mib<<20)
				served <- mib
			}()
			synctest.Wait()
		}
		var order []int64
		for len(order) < 4 {
			finished := newClaim(bucket.ChunkBytes)
			close(finished.granted)
			b.withdraw(finished)
			synctest.Wait()
			select {
			case mib := <-served:
				order = append(order, mib)
			default:
			}
		}
		if !slices.Equal(order, []int64{10, 20, 900, 500}) {
			t.Fatalf("served in the order %v", order)
		}
	})
}

func TestEverythingAtOnceLeavesNothing(t *testing.T) {
	c := open(t, t.TempDir(), 5000)
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for range 1000 {
				useAtRandom(t, c, newSource(fmt.Sprint(rand.N(6)), 1000))
			}
		})
	}
	workers.Wait()
	c.filling.Wait()
	c.Prune()
	expect(t, c, 0, 0)
}

func useAtRandom(t *testing.T, c *Cache, s *source) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if data, release, ok := c.Chunk(ctx, s.link.Key, 0, 0); ok {
		if !bytes.Equal(data, s.data) {
			t.Error("wrong chunk")
		}
		release()
	}
	get := func() (*File, error) { return c.Get(ctx, s.link, s.fetch) }
	switch rand.N(6) {
	case 0:
		get = func() (*File, error) { return c.Put(s.link, s.data) }
	case 1:
		s.before = func(context.Context, int) error { cancel(); return nil }
	case 2:
		c.Prune()
	}
	f, err := get()
	if err != nil {
		if !errors.Is(err, ErrFull) && ctx.Err() == nil {
			t.Error(err)
		}
		return
	}
	if rand.N(4) == 0 {
		f.Discard()
	}
	if !bytes.Equal(f.Bytes(), s.data) || c.Usage() > c.limitBytes {
		t.Error("wrong bytes, or over the limit")
	}
	f.Release()
}
