package commit

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

func newPush(packBytes int, key *wal.Key) wal.Proposal {
	push := &wal.Push{Updates: []wal.Update{{Name: "refs/heads/x", New: git.ID{1}}}}
	return proposalOf(wal.Entry{Request: wal.Request{Key: key}, Push: push, Inline: make([]byte, packBytes)})
}

func isRecordWrite(call buckettest.Call) bool {
	return call.Op == buckettest.Put && strings.HasSuffix(call.Key, string(wal.KindRecord))
}

// warmUp makes the server a busy committer that has nothing in flight.
func (s *server) warmUp() {
	for range busyWins {
		s.submit(newProposal())
	}
	time.Sleep(writeTime) // It has begun to list markers.
	synctest.Wait()
}

// writesTaken returns how long a proposal waits, in writes.
func (s *server) writesTaken(p wal.Proposal) float64 {
	begun := time.Now()
	s.submit(p)
	return float64(time.Since(begun)) / float64(writeTime)
}

func TestOnlyASmallPushToABusyLogTakesOneWrite(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.warmUp()
		// Each also looks for what the index keeps of those before it.
		for _, c := range []struct {
			name          string
			proposal      wal.Proposal
			pause         time.Duration
			writes, looks float64
		}{
			{"a small push", newPush(100, nil), 0, 1, 0},
			{"the largest that fits", newPush(wal.MaxCarryingBytes-wal.MaxIndexBytes, nil), 0, 1, 0},
			{"a larger push", newPush(wal.MaxCarryingBytes, nil), 0, 3, 2},
			{"a push with a key", newPush(100, new(wal.Key)), 0, 2, 0},
			{"another entry", newProposal(), 0, 3, 2},
			{"a small push to a quiet log", newPush(100, nil), 2 * busyGap, 3, 1},
		} {
			time.Sleep(c.pause)
			if got, want := a.writesTaken(c.proposal), (c.writes*float64(writeTime)+c.looks*float64(readTime))/float64(writeTime); got != want {
				w.Errorf("%s took %v writes, want %v", c.name, got, want)
			}
		}
	})
}

func TestIndexStaysSmallHoweverManyPushesWait(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.warmUp()
		defer a.keepBusy()()
		largest := 0
		for size := range 2000 {
			go a.Submit(w.Context(), testRepo, newPush(2*size, nil), Head{})
			time.Sleep(time.Millisecond)
			largest = max(largest, w.head().Size())
		}
		if largest >= wal.MaxCarryingBytes || largest < wal.MaxCarryingBytes*9/10 {
			w.Errorf("the index reached %d bytes, want nearly %d", largest, wal.MaxCarryingBytes)
		}
	})
}

// waitsOf submits proposals in order during one swap, and returns how many writes each took.
func (s *server) waitsOf(proposals ...wal.Proposal) []float64 {
	var all sync.WaitGroup
	all.Go(func() { s.submit(newPush(100, nil)) })
	waits := make([]float64, len(proposals))
	for i, p := range proposals {
		synctest.Wait()
		all.Go(func() { waits[i] = s.writesTaken(p) })
	}
	all.Wait()
	return waits
}

func TestSmallestPushesAreCarriedFirst(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.warmUp()
		const size = wal.MaxCarryingBytes / 4
		if waits := a.waitsOf(newPush(3*size, nil), newPush(size, nil), newPush(size, nil)); waits[1] != 2 || waits[2] != 2 {
			w.Errorf("the pushes took %v writes, want 2 for the smaller ones", waits)
		}
	})
}

// quickLooks reads parts of files in no time.
type quickLooks struct {
	bucket.Bucket
	direct bucket.Bucket
}

func (q quickLooks) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...bucket.Option) error {
	return q.direct.ReadAt(ctx, key, dst, offset, opts...)
}

func TestSwapWaitsForARecordThatIsAMomentLate(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.config.Bucket = quickLooks{a.config.Bucket, w.bucket} // Or the look between two swaps would do the waiting.
		a.warmUp()
		var records atomic.Int64
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isRecordWrite(call) && records.Add(1) > 1 && !w.head().Index.Carries(testRepo, call.Key) {
				time.Sleep(writeTime / 30)
			}
			return apply()
		}
		defer a.keepCarrying()()
		if writes := a.writesTaken(newPush(wal.MaxCarryingBytes, nil)); writes > 4.2 {
			w.Errorf("a push that goes record first took %v writes, want its three and the swap in flight", writes)
		}
	})
}

// keepCarrying submits small pushes so often that the server's swaps never pause.
func (s *server) keepCarrying() (stop func()) {
	return s.keepSubmitting(func() wal.Proposal { return newPush(100, nil) })
}

func TestBusyCommitterIsLeftSoon(t *testing.T) {
	for name, strike := range map[string]func(*server, *atomic.Bool){
		"paused":          func(s *server, _ *atomic.Bool) { s.silent.Store(true) },
		"without storage": func(_ *server, cut *atomic.Bool) { cut.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				a, b := w.servers[0], w.servers[1]
				var cut atomic.Bool
				a.fault = func(ctx context.Context, _ buckettest.Call, apply func() error) error {
					if cut.Load() {
						<-ctx.Done()
						return ctx.Err()
					}
					return apply()
				}
				for range 100 {
					b.submit(newPush(100, nil))
				}
				strike(a, &cut)
				if writes := b.writesTaken(newPush(100, nil)); writes > 10 {
					w.Errorf("the push took as long as %v writes, want 10 at most", writes)
				}
			})
		})
	}
}

func TestCarriedRecordIsWrittenByWhoeverSwapsNext(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.peerless.Store(true)
		a.warmUp()
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isRecordWrite(call) {
				return errStore
			}
			return apply()
		}
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		p := newPush(100, nil)
		if _, _, err := a.Submit(ctx, testRepo, p, Head{}); err == nil {
			w.Fatal("a push was answered though its record could not be written")
		}
		record, carried := w.head().Index.Carried()
		if _, err := bucket.Read(w.Context(), w.bucket, record.Link(testRepo)); !carried || !errors.Is(err, bucket.ErrNotFound) {
			w.Fatalf("want a record that only the index has, got %v, %v", carried, err)
		}
		time.Sleep(time.Second)
		b.submit(newProposal())
		if w.head().carries() || !w.logged(p) {
			w.Fatal("want the push in a record of its own")
		}
	})
}

func TestOverdueWriteIsSentAgain(t *testing.T) {
	late := func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	neverLands := func(ctx context.Context, _ buckettest.Call, _ func() error) error { return late(ctx) }
	landsUnanswered := func(ctx context.Context, _ buckettest.Call, apply func() error) error {
		return errors.Join(apply(), late(ctx))
	}
	for name, arrange := range map[string]func(*server){
		"record":            func(s *server) { s.once(isRecordWrite, neverLands) },
		"swap":              func(s *server) { s.once(is(buckettest.Swap), neverLands) },
		"swap that is made": func(s *server) { s.once(is(buckettest.Swap), landsUnanswered) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				a := w.servers[0]
				a.warmUp()
				arrange(a)
				if writes := a.writesTaken(newPush(100, nil)); writes > 4 || w.head().Index.Position != busyWins+1 {
					w.Errorf("it took %v writes, and the log is at %d", writes, w.head().Index.Position)
				}
			})
		})
	}
}

func TestTwinDoesNotTakeARivalsSwapForItsOwn(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.warmUp()
		var first atomic.Bool
		a.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap && first.CompareAndSwap(false, true) {
				head := w.head()
				must(w.bucket.Swap(ctx, call.Key, head.Version, head.Index.Next().Encode()))
				time.Sleep(5 * writeTime)
			}
			return apply()
		}
		p := newPush(100, nil)
		a.submit(p)
		if !w.logged(p) {
			w.Fatal("the push was answered, and is not in the log")
		}
	})
}

// Each of its pushes brings a newer head, whose record it would have to write before it could even lose a swap.
func TestPeerlessServerAnnouncesThoughEveryHeadCarries(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		b.peerless.Store(true)
		a.warmUp()
		ctx, cancel := context.WithCancel(w.Context())
		defer cancel()
		p := newPush(100, nil)
		for i := range 400 {
			go a.Submit(ctx, testRepo, newPush(100, nil), Head{})
			if i == 20 {
				go b.Submit(ctx, testRepo, p, w.head())
			} else if i > 20 {
				go b.Submit(ctx, testRepo, newPush(100, nil), w.head())
			}
			time.Sleep(writeTime / 6)
		}
		if !w.logged(p) {
			w.Fatal("the peerless server's push is not in the log after 60 swaps")
		}
	})
}
