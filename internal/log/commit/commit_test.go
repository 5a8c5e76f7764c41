package commit

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestProposalsOfAllServersShareTheSwapsOfOne(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		var clients sync.WaitGroup
		for i := range 300 {
			time.Sleep(time.Millisecond)
			clients.Go(func() { w.servers[i%3].submit(newProposal()) })
		}
		clients.Wait()
		a, b, c := w.servers[0], w.servers[1], w.servers[2]
		if n := len(w.logOf(w.head())); n != 300 || a.swaps.Load() > 15 || b.swaps.Load()+c.swaps.Load() > 0 {
			w.Fatalf("%d entries took %d, %d and %d swaps", n, a.swaps.Load(), b.swaps.Load(), c.swaps.Load())
		}
		if !a.Leading(testRepo) || b.Leading(testRepo) {
			w.Fatal("the committer is not the primary")
		}
	})
}

func TestProposalIsCommittedWhateverBecameOfItsSwap(t *testing.T) {
	for name, mishap := range map[string]buckettest.Hook{
		"never sent": fail,
		"409":        func(context.Context, buckettest.Call, func() error) error { return bucket.ErrConflict },
		"reply lost": func(_ context.Context, _ buckettest.Call, apply func() error) error {
			return errors.Join(apply(), errStore)
		},
		"no answer": func(ctx context.Context, _ buckettest.Call, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		},
		"lands before the retry": landsAfter(writeTime),
		"lands after the retry":  landsAfter(time.Second),
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				w.servers[0].once(is(buckettest.Swap), mishap)
				w.servers[0].submit(newProposal())
				time.Sleep(time.Minute)
				if w.head().Index.Position != 1 {
					w.Fatalf("the log is at %d", w.head().Index.Position)
				}
			})
		})
	}
}

func landsAfter(d time.Duration) buckettest.Hook {
	return func(_ context.Context, _ buckettest.Call, apply func() error) error {
		time.AfterFunc(d, func() { apply() })
		return errStore
	}
}

func TestFailedReadOrWriteIsTriedAgain(t *testing.T) {
	for _, op := range []buckettest.Op{buckettest.Get, buckettest.Put} {
		inWorld(t, 1, func(w *world) {
			w.servers[0].once(is(op), fail)
			w.servers[0].submit(newProposal())
		})
	}
}

func TestRecordIsWrittenAnewIfItsGenerationCloses(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.peerless.Store(true)
		// Between b's record and its swap, a closes the generation and sweeps.
		b.once(is(buckettest.Put), func(ctx context.Context, call buckettest.Call, apply func() error) error {
			apply()
			a.submit(proposalOf(wal.Entry{Condemn: &wal.Condemn{}}))
			return w.bucket.Delete(ctx, call.Key)
		})
		b.submit(newApart())
	})
}

func TestRecordOfALostSwapIsWrittenAnewIfItsGenerationCloses(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.peerless.Store(true)
		b.once(is(buckettest.Swap), func(ctx context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(writeTime)
			record := must(w.bucket.List(ctx, "", "", 1))[0]
			a.submit(proposalOf(wal.Entry{Condemn: &wal.Condemn{}}))
			must(0, w.bucket.Delete(ctx, record.Key))
			return apply()
		})
		b.submit(newProposal())
	})
}

func TestSilentCommitterIsPassedOverAndASlowOneIsNot(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		a, c := w.servers[0], w.servers[2]
		a.once(is(buckettest.Put), func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(forwardTimeout / 2)
			return apply()
		})
		if committer := c.submit(newProposal()); committer != "a" {
			w.Fatalf("slow storage moved the committing to %s", committer)
		}
		a.silent.Store(true)
		if committer := c.submit(newProposal()); committer != "b" || len(c.Rank("")) != 2 {
			w.Fatalf("%s committed, and the ranking is %v", committer, c.Rank(""))
		}
	})
}

func TestTailIsSpilledWithoutACheckpoint(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.once(func(call buckettest.Call) bool { return strings.HasSuffix(call.Key, string(wal.KindPage)) }, fail)
		defer a.keepBusy()()
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			if w.head().Size() >= wal.MaxIndexBytes {
				w.Fatalf("the index has %d bytes", w.head().Size())
			}
		}
		a.submit(newProposal())
		if n := len(w.logOf(w.head())); n < 1000 {
			w.Fatalf("the log has stopped at %d", n)
		}
	})
}

func TestPeerlessServerIsAdoptedByABusyCommitter(t *testing.T) {
	isMarker := func(op buckettest.Op) func(buckettest.Call) bool {
		return func(call buckettest.Call) bool { return call.Op == op && strings.HasPrefix(call.Key, wal.MarkerPrefix) }
	}
	for name, arrange := range map[string]func(a, b *server){
		"at once":                   func(_, _ *server) {},
		"though a listing fails":    func(a, _ *server) { a.once(isMarker(buckettest.List), fail) },
		"though the marker is lost": func(_, b *server) { b.once(isMarker(buckettest.Put), fail) },
		"though its read fails":     func(a, _ *server) { a.once(isMarker(buckettest.Get), fail) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				a, b := w.servers[0], w.servers[1]
				arrange(a, b)
				b.peerless.Store(true)
				defer a.keepBusy()()
				ctx, cancel := context.WithTimeout(w.Context(), 3*time.Second)
				defer cancel()
				p := newProposal()
				b.Submit(ctx, testRepo, p, Head{})
				if !w.logged(p) || len(w.markers()) > 0 {
					w.Fatalf("logged: %v; markers: %v", w.logged(p), w.markers())
				}
			})
		})
	}
}

func TestAbandonedMarkerIsDeletedAndNotAdopted(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		p := newProposal()
		must(bucket.Write(w.Context(), w.bucket, markerKey(testRepo, 0)+wal.NewNonce().String()+"-"+wal.NewNonce().String(), p.Bytes))
		time.Sleep(2 * abandonedAge)
		defer w.servers[0].keepBusy()()
		if w.logged(p) || len(w.markers()) > 0 {
			w.Fatalf("logged: %v; markers: %v", w.logged(p), w.markers())
		}
	})
}

func TestRivalCheckpointsAreAnsweredAndOneIsInstalled(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.servers[0].submit(newProposal())
		w.servers[0].submit(newProposal())
		var rivals sync.WaitGroup
		var installed atomic.Int64
		for i, s := range w.servers {
			c := wal.Checkpoint{Position: wal.Position(i + 1)}
			rivals.Go(func() {
				if must(s.Install(w.Context(), testRepo, c, w.head())).Index.Checkpoint.Position == c.Position {
					installed.Add(1)
				}
			})
		}
		rivals.Wait()
		if installed.Load() != 1 {
			w.Fatalf("%d were installed", installed.Load())
		}
	})
}

func TestWaitingProposalsAreBoundedAndLetGoOf(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.once(is(buckettest.Get), func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(time.Second)
			return apply()
		})
		ctx, cancel := context.WithTimeout(w.Context(), time.Second/2)
		defer cancel()
		huge := wal.Proposal{Bytes: make([]byte, maxWaitingBytes)}
		go a.commit(ctx, testRepo, Head{}, &request{proposal: huge})
		time.Sleep(readTime)
		if _, err := a.commit(ctx, testRepo, Head{}, &request{proposal: newProposal()}); !errors.Is(err, ErrBusy) {
			w.Fatalf("got %v", err)
		}
		a.submit(newProposal())
		if w.head().Index.Position != 1 {
			w.Fatal("an abandoned proposal was committed")
		}
	})
}
