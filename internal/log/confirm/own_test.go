package confirm

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/fence"
	"kedge.dev/kedge/internal/log/wal"
)

func never(commit.Head) bool { return false }

func TestOwnReadThatOverlapsASwapServesOnlyIfItShowsItAndIsRecent(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		const readTime = 10 * time.Millisecond
		s := w.servers[0]
		s.readTime.Store(int64(readTime))
		waits := func(swaps uint64, want time.Duration) {
			w.t.Helper()
			begun := time.Now()
			head, err := s.OwnHead(w.t.Context(), time.Time{}, func(h commit.Head) bool { return h.Index.Swaps == swaps })
			if took := time.Since(begun); err != nil || head.Index.Swaps != swaps || took < want || took > want+readGap {
				w.t.Errorf("got %+v, %v after %v; want swap %d after %v", head.Index, err, took, swaps, want)
			}
		}
		w.swap()
		s.Next()
		time.Sleep(readTime / 2)
		waits(1, readTime/2)
		waits(1, 0)
		w.swap()
		waits(2, readTime)
		time.Sleep(maxOwnAge - readTime)
		waits(2, readTime)
	})
}

// The bucket may have been rolled back between that read and the request.
func TestOwnReadFromBeforeARequestDoesNotServeIt(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		s.readTime.Store(int64(time.Millisecond))
		w.swap()
		s.sees(1)
		s.reads.Store(0)
		if _, err := s.OwnHead(w.t.Context(), time.Now(), func(commit.Head) bool { return true }); err != nil || s.reads.Load() != 1 {
			t.Errorf("got %v after %d reads, want one read", err, s.reads.Load())
		}
	})
}

func TestReadThatIsTimedForASwapLeavesNoWaitUnlessItMisses(t *testing.T) {
	const readTime, swapTime = 10 * time.Millisecond, 30 * time.Millisecond
	for lands, want := range map[time.Duration]struct {
		wait  time.Duration
		reads int64
	}{swapTime / 2: {time.Millisecond, 1}, swapTime - readTime: {time.Millisecond + readTime, 2}} {
		inWorld(t, 1, func(w *world) {
			s := w.servers[0]
			s.readTime.Store(int64(readTime))
			w.swap()
			s.sees(1)
			time.Sleep(time.Second)
			s.reads.Store(0)
			s.ExpectSwap(swapTime)
			time.AfterFunc(lands, func() { w.swap() })
			time.Sleep(swapTime - readTime/4 - time.Millisecond)
			begun := time.Now()
			head, err := s.OwnHead(w.t.Context(), time.Time{}, func(h commit.Head) bool { return h.Index.Swaps == 2 })
			if took := time.Since(begun); err != nil || head.Index.Swaps != 2 || took != want.wait || s.reads.Load() != want.reads {
				t.Errorf("the swap lands after %v: got %v after %v and %d reads, want %+v", lands, err, took, s.reads.Load(), want)
			}
		})
	}
}

func TestPeersOlderIndexIsNotBelieved(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s, peer := w.servers[0], w.servers[1]
		w.swap()
		backup := w.store.Copy()
		w.swap()
		s.sees(2)
		peer.service.config.Bucket = backup
		s.sees(2)
	})
}

func TestOwnHeadIsNotAnsweredByAPeersLaterRead(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s, peer := w.servers[0], w.servers[1]
		w.swap()
		ours := w.store.Copy()
		w.swap()
		peer.service.config.Bucket = w.store.Copy()
		slow := ours.Client()
		slow.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		s.service.config.Bucket = slow
		time.AfterFunc(time.Second/2, func() { s.Next() })
		if head, err := s.OwnHead(w.t.Context(), time.Time{}, never); err != nil || head.Index.Swaps != 1 {
			t.Errorf("got %+v, %v", head.Index, err)
		}
	})
}

// On a busy server that is further from the store than its peer is, each own read is overtaken.
func TestOwnHeadIsNotStarvedByAFasterPeer(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		s := w.servers[0]
		s.readTime.Store(int64(10 * readGap))
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Second)
		defer cancel()
		var clients sync.WaitGroup
		defer clients.Wait()
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(readGap) {
				s.Next()
			}
		})
		if _, err := s.OwnHead(ctx, time.Time{}, never); err != nil || s.reads.Load() != 1 {
			t.Errorf("%v, after %d reads", err, s.reads.Load())
		}
	})
}

func TestOwnReadsOfAFleetAreBoundedAndFresh(t *testing.T) {
	for _, servers := range []int{8, 40, 400} {
		inWorld(t, servers, func(w *world) {
			w.swap()
			var clients sync.WaitGroup
			end := time.Now().Add(time.Second)
			var (
				mu    sync.Mutex
				swaps = uint64(1)
			)
			for _, s := range w.servers {
				s.readTime.Store(int64(readGap))
				for range 2 {
					clients.Go(func() {
						for ; time.Now().Before(end); time.Sleep(readGap / 2) {
							mu.Lock()
							want := swaps
							mu.Unlock()
							if head, err := s.OwnHead(w.t.Context(), time.Time{}, never); err != nil || head.Index.Swaps < want {
								t.Errorf("after swap %d: %+v, %v", want, head.Index, err)
							}
						}
					})
				}
			}
			for ; time.Until(end) > 10*readGap; time.Sleep(10 * readGap) {
				mu.Lock()
				w.swap()
				swaps++
				mu.Unlock()
			}
			time.Sleep(time.Until(end) - time.Millisecond)
			var reads int64
			for _, s := range w.servers {
				reads += s.reads.Load()
			}
			if reads > ownReads {
				t.Errorf("%d servers read %d times in a second, want at most %d", servers, reads, ownReads)
			}
			clients.Wait()
		})
	}
}

// staleReads keeps a server so busy that it asks its peer. The peer's address for the bucket then comes to lead
// to a copy, and the index changes. It returns for how long the server goes on confirming the old one.
func staleReads(t *testing.T) (stale time.Duration) {
	inWorld(t, 2, func(w *world) {
		s, peer := w.servers[0], w.servers[1]
		s.service.config.DirectReads = 4
		w.swap()
		for begun := time.Now(); time.Since(begun) < 5*time.Second/2; time.Sleep(readGap) {
			s.sees(1)
		}
		peer.service.config.Bucket = w.store.Copy()
		w.swap()
		for begun := time.Now(); stale < 10*time.Second; time.Sleep(readGap) {
			head, err := s.Next().Head(w.t.Context())
			if err != nil {
				t.Fatal(err)
			}
			if head.Index.Swaps == 2 {
				break
			}
			stale = time.Since(begun) + readGap
		}
		for range 100 {
			s.sees(2)
		}
	})
	return stale
}

func TestPeerOnACopyIsSoonFoundOut(t *testing.T) {
	if stale := staleReads(t); stale > maxTrust {
		t.Errorf("an old index was confirmed for %v", stale)
	}
}

// The server has only heard of the lost version. The committer has made it, and so can prove the rollback.
func TestHearsayOfALostVersionIsPutToTheCommitter(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		committer, s := w.servers[0], w.servers[2]
		committer.service.config.Bucket = fence.New(fence.Config{Bucket: w.store})
		committer.service.config.DirectReads = DefaultDirectReads
		w.swap()
		backup := w.store.Copy()
		w.swap()
		committer.sees(2)
		s.head.Store(committer.head.Load())
		w.store.Become(backup)
		if _, err := s.Next().Head(w.t.Context()); !errors.Is(err, wal.ErrHeld) {
			t.Errorf("got %v, want %v", err, wal.ErrHeld)
		}
	})
}

// The first record was on its way down the feed when the entry left, and each is so late that a read which allowed for no lag would be too.
func TestReadIsTimedForTheSwapThatHasTheEntry(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		const readTime, swapTime, lag = 10 * time.Millisecond, 40 * time.Millisecond, 8 * time.Millisecond
		s := w.servers[0]
		s.readTime.Store(int64(readTime))
		s.sees(0)
		var waited time.Duration
		for swaps := uint64(1); swaps <= 3*lagSamples; swaps++ {
			time.Sleep(time.Second)
			s.reads.Store(0)
			entry, sent := wal.NewNonce(), time.Now()
			ended := s.ExpectSwapOf(entry, swapTime)
			s.NoteRecord("earlier", []byte("others' entries"))
			time.Sleep(swapTime)
			s.NoteRecord("ours", entry[:])
			time.AfterFunc(swapTime/2-lag, func() { w.swap() })
			time.Sleep(swapTime - lag)
			ended()
			answered := time.Now()
			if _, err := s.OwnHead(w.t.Context(), sent, func(h commit.Head) bool { return h.Index.Swaps == swaps }); err != nil {
				t.Fatal(err)
			}
			waited = time.Since(answered)
		}
		if waited > 0 || s.reads.Load() != 1 {
			t.Errorf("it waited for %v after the answer, and read %d times; want no wait, and one read", waited, s.reads.Load())
		}
	})
}
