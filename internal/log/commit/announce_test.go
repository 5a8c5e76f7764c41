package commit

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// Every record is read by every server that has no peer, so their number matters
// as much as the waits. Both are by the world's fake clock.
func TestManyServersWithoutPeersFindOneCommitterAndWriteFewRecords(t *testing.T) {
	const servers, perSecond, seconds, maxWait = 300, 250, 12, 2 * time.Second
	inWorld(t, servers, func(w *world) {
		var (
			log     = watchLog(w)
			random  = rand.New(rand.NewPCG(1, 1))
			clients sync.WaitGroup
			waits   = make([]time.Duration, perSecond*seconds)
		)
		for i := range waits {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second/perSecond)))
			s := w.servers[random.IntN(servers)]
			clients.Go(func() { waits[i] = log.submit(s) })
		}
		clients.Wait()
		log.mu.Lock() // Swaps go on after the last client has left.
		defer log.mu.Unlock()
		slices.Sort(waits)
		p99 := waits[len(waits)*99/100]
		w.Logf("p50 %v, p99 %v, worst %v, %d records", waits[len(waits)/2], p99, waits[len(waits)-1], log.records)
		if p99 > maxWait || log.records > 50*seconds {
			w.Fail()
		}
	})
}

// Each server that takes over adopts every marker again, and writes records that all must read.
func TestServersWithoutPeersDoNotTakeASlowCommitterForNone(t *testing.T) {
	const servers, perSecond, seconds = 100, 100, 10
	inWorld(t, servers, func(w *world) {
		log, random := watchLog(w), rand.New(rand.NewPCG(1, 1))
		var (
			clients sync.WaitGroup
			swaps   int64
		)
		countSwaps := func() (all int64) {
			for _, s := range w.servers {
				all += s.swaps.Load()
			}
			return all
		}
		const delay = 300 * time.Millisecond
		log.writeDelay.Store(int64(delay))
		for i := range 2 * perSecond * seconds {
			if i == perSecond*seconds {
				swaps = countSwaps()
			}
			time.Sleep(time.Second / perSecond)
			s := w.servers[random.IntN(servers)]
			clients.Go(func() { log.submit(s) })
		}
		swaps = countSwaps() - swaps
		clients.Wait()
		if alone := int64(seconds * time.Second / delay); swaps > 3*alone {
			w.Errorf("%d swaps were tried, where one committer makes %d", swaps, alone)
		}
	})
}

// A newcomer can win only while a swap of the crowd's committer is late. Each of the two then adopts every marker, and they fight.
func TestNewcomerLeavesACrowdToACommitterThatIsLate(t *testing.T) {
	inWorld(t, 3*minCrowd, func(w *world) {
		log, newcomer := watchLog(w), w.servers[0]
		ctx, cancel := context.WithCancel(w.Context())
		var crowd sync.WaitGroup
		for _, s := range w.servers[1:] {
			crowd.Go(func() {
				for ctx.Err() == nil {
					log.wantCommitted(s)
				}
			})
		}
		time.Sleep(2 * time.Second)
		// The delay takes the next swap of the committer, and ends before the newcomer's record is written.
		log.writeDelay.Store(int64(4 * writeTime))
		time.Sleep(writeTime + time.Millisecond)
		log.writeDelay.Store(0)
		log.wantCommitted(newcomer)
		if swaps := newcomer.swaps.Load(); swaps > 0 {
			w.Errorf("the newcomer made %d swaps", swaps)
		}
		cancel()
		crowd.Wait()
	})
}

func TestNewcomerCommitsForItselfOnceACrowdHasGone(t *testing.T) {
	for name, c := range map[string]struct {
		after, delay     time.Duration
		peerless, yields bool
	}{
		"just now":             {0, 0, true, true},
		"a while ago":          {maxYield, 0, true, false},
		"and it reaches peers": {0, 0, false, false},
		"on a slow store":      {0, time.Second, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				newcomer, gone := w.servers[0], w.servers[1]
				must(gone.commit(w.Context(), testRepo, Head{}, &request{proposal: newProposal()}))
				last := w.head()
				index := last.Index.Next()
				index.ForCrowd = true
				must(w.bucket.Swap(w.Context(), testRepo.IndexKey(), last.Version, index.Encode()))
				gone.Close()
				time.Sleep(c.after)
				newcomer.peerless.Store(c.peerless)
				var announced, yielded atomic.Bool
				begun := time.Now()
				newcomer.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.Put && wal.IsMarkerKey(call.Key) {
						announced.Store(true)
					}
					if call.Op == buckettest.Swap && newcomer.swaps.Load() == 1 {
						yielded.Store(time.Since(begun) > c.delay+4*writeTime)
					}
					if call.Op == buckettest.Put || call.Op == buckettest.Swap {
						time.Sleep(c.delay)
					}
					return apply()
				}
				newcomer.submit(newProposal())
				if announced.Load() != c.peerless || yielded.Load() != c.yields {
					w.Errorf("announced: %v, want %v; yielded: %v, want %v", announced.Load(), c.peerless, yielded.Load(), c.yields)
				}
				clear(gone.committers) // Closing leaves them.
			})
		})
	}
}

// Such a committer moves the log enough to keep an announcer from racing, and is never busy.
func TestCommitterOfShortBurstsAdopts(t *testing.T) {
	const delay = 150 * time.Millisecond
	inWorld(t, 2, func(w *world) {
		log, random := watchLog(w), rand.New(rand.NewPCG(1, 1))
		log.writeDelay.Store(int64(delay))
		w.servers[0].peerless.Store(false)
		ctx, cancel := context.WithCancel(w.Context())
		var bursts sync.WaitGroup
		bursts.Go(func() {
			for clock.Sleep(ctx, busyGap-2*delay) {
				w.servers[0].submit(newProposal())
				w.servers[0].submit(newProposal())
			}
		})
		for range 40 {
			time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
			log.wantCommitted(w.servers[1])
		}
		cancel()
		bursts.Wait()
	})
}

// A watchedLog ends each submission when its entry is logged, as a replica would.
type watchedLog struct {
	w       *world
	waiting sync.Map // of context.CancelFunc, by wal.EntryID
	// writeDelay is added to each write.
	writeDelay atomic.Int64

	mu      sync.Mutex
	read    wal.Fingerprint
	records int
}

func watchLog(w *world) *watchedLog {
	l := &watchedLog{w: w}
	for _, s := range w.servers {
		s.peerless.Store(true)
		s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put || call.Op == buckettest.Swap {
				time.Sleep(time.Duration(l.writeDelay.Load()))
			}
			err := apply()
			if err == nil && call.Op == buckettest.Swap {
				l.catchUp()
			}
			return err
		}
	}
	return l
}

func (l *watchedLog) catchUp() {
	l.mu.Lock()
	defer l.mu.Unlock()
	fetch := func(ctx context.Context, link bucket.Link) ([]byte, error) { return bucket.Read(ctx, l.w.bucket, link) }
	index := l.w.head().Index
	records, _, err := index.RecordsAfter(l.w.Context(), l.read, fetch)
	l.read, l.records = index.Fingerprint(), l.records+len(records)
	for _, record := range must(records, err) {
		for _, e := range must(record.Read(l.w.Context(), testRepo, fetch)) {
			if logged, ok := l.waiting.Load(e.ID); ok {
				time.AfterFunc(100*time.Millisecond, logged.(context.CancelFunc))
			}
		}
	}
}

// patience is how long a watchedLog's clients wait.
const patience = 10 * time.Second

func (l *watchedLog) wantCommitted(s *server) {
	if l.submit(s) >= patience {
		l.w.Errorf("a proposal of %s was never committed", s.self.Name)
	}
}

func (l *watchedLog) submit(s *server) time.Duration {
	ctx, cancel := context.WithTimeout(l.w.Context(), patience)
	defer cancel()
	known, begun := l.w.head(), time.Now()
	p := proposalOf(wal.Entry{ID: wal.EntryID{Stamp: known.Index.Position}, Revoke: &wal.Revoke{}})
	l.waiting.Store(p.ID, cancel)
	s.Submit(ctx, testRepo, p, known)
	return time.Since(begun)
}

// The others take turns, so each wins once, never loses and is never busy. They are not isolated, since each may have a peer or two.
func TestDistantServerIsAdoptedByWinnersThatTakeTurns(t *testing.T) {
	const turns = 24
	inWorld(t, 1+turns, func(w *world) {
		log, distant := watchLog(w), w.servers[0]
		w.splitWithoutIsolating()
		near := distant.fault
		distant.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			time.Sleep(500 * time.Millisecond)
			return near(ctx, call, apply)
		}
		ctx, cancel := context.WithCancel(w.Context())
		var others sync.WaitGroup
		others.Go(func() {
			for i := 0; clock.Sleep(ctx, 300*time.Millisecond); i++ {
				others.Go(func() { log.wantCommitted(w.servers[1+i%turns]) })
			}
		})
		for range 5 {
			time.Sleep(time.Second)
			log.wantCommitted(distant)
		}
		cancel()
		others.Wait()
	})
}

func TestEveryPushLandsInAClusterOfManyParts(t *testing.T) {
	const servers, perSecond, seconds = 150, 20, 20
	inWorld(t, servers, func(w *world) {
		log, random := watchLog(w), rand.New(rand.NewPCG(1, 1))
		w.splitWithoutIsolating()
		var clients sync.WaitGroup
		for range perSecond * seconds {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second/perSecond)))
			s := w.servers[random.IntN(servers)]
			clients.Go(func() { log.wantCommitted(s) })
		}
		clients.Wait()
	})
}

// splitWithoutIsolating has each server commit for itself, without knowing that it has no peer.
func (w *world) splitWithoutIsolating() {
	w.split(len(w.servers))
	for _, s := range w.servers {
		s.peerless.Store(false)
	}
}

func TestWinnerThatCannotListStillAdopts(t *testing.T) {
	for name, list := range map[string]buckettest.Hook{
		"refused": fail,
		"unanswered": func(ctx context.Context, _ buckettest.Call, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				log, winner := watchLog(w), w.servers[0]
				winner.peerless.Store(false)
				next := winner.fault
				winner.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.List {
						return list(ctx, call, apply)
					}
					return next(ctx, call, apply)
				}
				defer winner.keepBusy()()
				var clients sync.WaitGroup
				for i := range 20 {
					time.Sleep(300 * time.Millisecond)
					clients.Go(func() { log.wantCommitted(w.servers[1+i%2]) })
				}
				clients.Wait()
			})
		})
	}
}

func TestMarkerThatLandsAfterItsOwnSwapIsDeleted(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		a.submit(newProposal())
		time.Sleep(2 * linger)
		a.peerless.Store(true)
		var markers atomic.Int64
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && wal.IsMarkerKey(call.Key) {
				markers.Add(1)
				time.Sleep(5 * writeTime)
			}
			return apply()
		}
		a.submit(newProposal())
		a.submit(newProposal()) // It leads by now.
		time.Sleep(time.Second)
		if left := must(bucket.ListAll(w.Context(), w.bucket, wal.MarkerPrefix)); markers.Load() != 1 || len(left) > 0 {
			w.Errorf("%d markers were written and %d are left, want one and none", markers.Load(), len(left))
		}
	})
}
