package commit

import (
	"context"
	"errors"
	"slices"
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
	push := &wal.Push{Updates: []wal.Update{{Name: "refs/heads/x", New: git.SHA1.Sum(git.TypeBlob, nil)}}}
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

func TestEveryEntryThatFitsTakesOneWrite(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		pack := proposalOf(wal.Entry{Push: &wal.Push{Pack: &wal.Pack{Link: bucket.NewLink(testRepo.NewKey(0, wal.KindPack), []byte("pack"))}}})
		for _, c := range []struct {
			name        string
			proposal    wal.Proposal
			pause, want time.Duration
		}{
			{"a first push", newPush(100, nil), 0, writeTime},
			{"a push with a key", newPush(100, new(wal.Key)), 0, writeTime},
			{"another entry", newProposal(), 0, writeTime},
			{"the largest inline pack", newPush(wal.MaxInlinePackBytes, nil), 0, writeTime},
			{"a push to a busy log", newPush(100, nil), writeTime, writeTime},
			{"one right after it", newPush(100, nil), 0, writeTime},
			{"a push after a pause", newPush(100, nil), 2 * busyGap, writeTime},
			{"a push to a quiet log", newPush(100, nil), 2 * linger, readTime + writeTime},
			{"a push with a file", pack, 2 * linger, readTime + writeTime},
			{"a barrier", newApart(), 2 * linger, readTime + 2*writeTime},
		} {
			time.Sleep(c.pause)
			begun := time.Now()
			if _, _, err := a.Submit(w.Context(), testRepo, c.proposal, w.head().stored()); err != nil || time.Since(begun) != c.want {
				w.Errorf("%s took %v (%v), want %v", c.name, time.Since(begun), err, c.want)
			}
		}
	})
}

// Each push finds a new committer, which knows only what the index and the receiver tell it.
func TestQuietLogLetsGoOfItsRecordsAndSpillsItsTail(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		for i := range 300 {
			known, begun := w.head(), time.Now()
			if i%2 == 0 {
				known = known.stored()
			}
			_, _, err := w.servers[1].Submit(w.Context(), testRepo, newPush(5000, nil), known)
			index := w.head().Index
			if err != nil || time.Since(begun) > readTime+writeTime || len(index.Unsettled) > 1 || len(index.Tail) > 100 {
				w.Fatalf("push %d took %v (%v), and left %d of %d records unsettled", i, time.Since(begun), err, len(index.Unsettled), len(index.Tail))
			}
			time.Sleep(2 * linger)
		}
	})
}

func TestOldHeadDoesNotBringBackARecordThatWasSwept(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.submit(newProposal())
		old := w.head()
		a.submit(newApart())
		key := old.Index.Tail[0].Link(testRepo).Key
		must(0, w.bucket.Delete(w.Context(), key))
		time.Sleep(2 * linger)
		if _, _, err := a.Submit(w.Context(), testRepo, newProposal(), old); err != nil || bucket.Look(w.Context(), w.bucket, key) == nil {
			w.Errorf("want a commit that leaves %s deleted, got %v", key, err)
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
			go a.commit(w.Context(), testRepo, Head{}, &request{proposal: newPush(12*size, nil)}) // No receiver gathers them.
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
		const size = wal.MaxInlinePackBytes / 2
		const most = 2 + float64(readTime)/float64(writeTime) + 0.01
		proposals := []wal.Proposal{newPush(2*size, nil)}
		for range wal.MaxCarryingBytes/size - 2 {
			proposals = append(proposals, newPush(size, nil))
		}
		if waits := a.waitsOf(proposals...); waits[0] <= most || slices.Max(waits[1:]) > most {
			w.Errorf("the pushes took %v writes, want 2 and a read for only the smaller ones", waits)
		}
	})
}

func TestRecordThatIsAMomentLateCostsABusyLogNoFurtherSwap(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if isRecordWrite(call) && !w.head().Index.Carries(testRepo, call.Key) {
				time.Sleep(writeTime / 30)
			}
			return apply()
		}
		defer a.keepCarrying()()
		if writes := a.writesTaken(newPush(64<<10, nil)); writes > 2.5 {
			w.Errorf("the push took %v writes, want its own and the swap in flight", writes)
		}
	})
}

func TestCommitterReadsBackEachFileThatItHasWritten(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		var mu sync.Mutex
		reads := map[string]int{}
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			mu.Lock()
			defer mu.Unlock()
			if call.Op == buckettest.ReadAt {
				reads[call.Key]++
			}
			return apply()
		}
		for range 100 { // They fill a page.
			a.submit(newPush(100, nil))
			a.submit(newApart())
		}
		time.Sleep(time.Second)
		mu.Lock()
		defer mu.Unlock()
		total := 0
		for _, o := range must(w.bucket.List(w.Context(), testRepo.DataPrefix(), "", 1000)) {
			total += reads[o.Key]
			if reads[o.Key] == 0 {
				w.Errorf("%s is not read", o.Key)
			}
		}
		if want := 2*100 + 100 + 2; total > want {
			w.Errorf("%d reads, want at most %d: two for a carried record that a later swap lets go of, and one for any other file", total, want)
		}
	})
}

// Servers of format 8 keep the bytes of several records, all of which are durable but perhaps the last.
func TestIndexThatKeepsRecordsIsBuiltOn(t *testing.T) {
	for _, lastKept := range []bool{false, true} {
		inWorld(t, 1, func(w *world) {
			index := emptyLog.Index.Next()
			for i := range 3 {
				record, data := wal.NewRecord(0, []wal.Proposal{newProposal()})
				index.Carry(record, data)
				if i < 2 || lastKept {
					must(bucket.Write(w.Context(), w.bucket, record.Link(testRepo).Key, append(slices.Clip(data), "\x00a nonce."...)))
				}
			}
			index.LastKept = lastKept
			must(bucket.Write(w.Context(), w.bucket, testRepo.IndexKey(), index.Encode()))
			w.servers[0].submit(newApart())
			if head := w.head(); head.Index.CarriedBytes() > 0 || len(w.logOf(head)) != 4 {
				w.Errorf("the index has %d bytes of records, and leads to %d entries", head.Index.CarriedBytes(), len(w.logOf(head)))
			}
		})
	}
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
		if _, err := bucket.Read(w.Context(), w.bucket, record.Link(testRepo)); err != nil || !w.logged(p) {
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
