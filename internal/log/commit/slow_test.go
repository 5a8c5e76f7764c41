package commit

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

// A push has 12 s for its verdict, however slow the store is. The waits are by the world's fake
// clock. Who wins a race is left to chance, and about one run in a hundred is over the limit. So three in four
// of many runs must keep it. Chance alone fails that less than once in 100,000 times.
func TestSplitServersCommitInAFewWritesOnASlowStore(t *testing.T) {
	long.Test(t)
	const servers, runs, maxWrites = 8, 32, 8
	for _, groups := range []int{servers, 3} {
		for _, write := range []time.Duration{300 * time.Millisecond, 600 * time.Millisecond, time.Second} {
			slowest := make([]time.Duration, runs)
			for i := range slowest {
				inWorld(t, servers, func(w *world) {
					log := watchLog(w)
					w.split(groups)
					w.slowDown(write)
					slowest[i] = log.slowestOfAStream()
				})
			}
			slices.Sort(slowest)
			t.Logf("%d groups, %v a write: the slowest pushes took %v", groups, write, slowest)
			if slowest[runs*3/4-1] > maxWrites*write {
				t.Errorf("want no push to take over %d writes", maxWrites)
			}
		}
	}
}

// The winner has peers, and one push. The marker comes after its first listing, as that of a server that it has beaten does.
func TestWinnerOnASlowStoreAdoptsALateMarkerWithoutAPauseInItsSwaps(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		a, p := w.servers[0], newProposal()
		var swapsAtRecord atomic.Int64
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put || call.Op == buckettest.Swap {
				time.Sleep(time.Second)
			}
			if call.Op == buckettest.Put {
				swapsAtRecord.Store(a.swaps.Load())
			}
			return apply()
		}
		a.submit(newProposal())
		swaps := a.swaps.Load()
		time.Sleep(time.Second)
		must(bucket.Write(w.Context(), w.bucket, markerKey(testRepo, 0)+wal.NewNonce().String()+"-"+wal.NewNonce().String(), p.Bytes))
		time.Sleep(time.Minute)
		if !w.logged(p) {
			w.Fatal("the marker was not adopted")
		}
		if swapsAtRecord.Load() == swaps {
			w.Error("no swap was made while the record was written, so any rival would have won")
		}
		if made := a.swaps.Load() - swaps; made > 2*gapWrites {
			w.Errorf("%d swaps were made for one marker", made)
		}
	})
}

// A push that is announced takes up to three writes, where one that is forwarded takes one or two.
func TestServerWithoutPeersCommitsInTimeWhereOthersDo(t *testing.T) {
	for _, write := range []time.Duration{2500 * time.Millisecond, 3500 * time.Millisecond} {
		if err := commitWithoutPeers(t, write); err != nil {
			t.Errorf("at %v a write: %v", write, err)
		}
	}
}

// The committer is paused for half a second, just as a push is sent to it.
func TestBriefPauseOnASlowStoreCostsNoVerdict(t *testing.T) {
	const write = 3500 * time.Millisecond
	loggedInTime := func(pause time.Duration) (logged bool) {
		inWorld(t, 2, func(w *world) {
			log, a, b := watchLog(w), w.servers[0], w.servers[1]
			a.peerless.Store(false)
			b.peerless.Store(false)
			log.writeDelay.Store(int64(write))
			var others sync.WaitGroup
			defer others.Wait()
			for i := range 70 {
				others.Go(func() {
					time.Sleep(time.Duration(i) * write / 4)
					log.submit(a)
				})
			}
			time.Sleep(10 * write)
			a.silent.Store(pause > 0)
			time.AfterFunc(pause, func() {
				a.silent.Store(false)
				b.suspected.Clear() // As a probe would.
			})
			ctx, cancel := context.WithTimeout(w.Context(), 12*time.Second)
			defer cancel()
			p := newProposal()
			_, _, _ = b.Submit(ctx, testRepo, p, w.head()) // Only a replica would see that it was adopted.
			logged = w.logged(p)
		})
		return logged
	}
	if !loggedInTime(0) {
		t.Fatal("the push is not in the log after 12 s, even with no pause")
	}
	late := false
	for race := 0; race < 10 && !late; race++ { // The rival is lucky in about one race of 150.
		late = !loggedInTime(time.Second / 2)
	}
	knownbug.ShowsIf(t, "slow-store-makes-rivals", late, "the push is not in the log after 12 s")
}

func commitWithoutPeers(t *testing.T, write time.Duration) (err error) {
	const pushTime = 12 * time.Second
	inWorld(t, 2, func(w *world) {
		log, a, b := watchLog(w), w.servers[0], w.servers[1]
		a.peerless.Store(false)
		log.writeDelay.Store(int64(write))
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		var others sync.WaitGroup
		defer others.Wait()
		defer cancel()
		others.Go(func() {
			for ctx.Err() == nil {
				others.Go(func() { log.wantCommitted(a) })
				time.Sleep(write / 4)
			}
		})
		time.Sleep(10 * write)
		own, stop := context.WithTimeout(ctx, pushTime)
		defer stop()
		p := newProposal()
		_, _, _ = b.Submit(own, testRepo, p, w.head()) // Only a replica would see that it was adopted.
		if !w.logged(p) {
			err = fmt.Errorf("the push is not in the log after %v", pushTime)
		}
	})
	return err
}

func TestCommitterIsWaitedForOnlyIfItsStoreIsSlow(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put || call.Op == buckettest.Swap {
				time.Sleep(forwardTimeout * 3 / 4)
			}
			return apply()
		}
		if committer := b.submit(newProposal()); committer != "a" {
			w.Errorf("slow storage moved the committing to %s", committer)
		}
		time.Sleep(2 * linger)
		a.once(is(buckettest.Put), func(context.Context, buckettest.Call, func() error) error {
			time.Sleep(2 * forwardTimeout)
			return errStore
		})
		begun := time.Now()
		b.submit(newProposal())
		if time.Since(begun) > forwardTimeout+5*writeTime {
			w.Errorf("want a stuck committer left after %v, got %v", forwardTimeout, time.Since(begun))
		}
	})
}

func (s *server) readAsReplicasDo() {
	for range 3 {
		must(ReadHead(s.w.Context(), s.storage, testRepo, Head{}))
	}
}

// The first two in rank have a slow link to the store. Given 6 s each, they would use up a push's time.
func TestCommittersWhoseOwnReadsAreSlowAreLeftInTime(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		healthy := w.servers[2]
		for _, s := range w.servers[:2] {
			s.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op != buckettest.Put && call.Op != buckettest.Swap {
					time.Sleep(4 * forwardTimeout)
				}
				return apply()
			}
			s.readAsReplicasDo()
		}
		healthy.readAsReplicasDo()
		begun := time.Now()
		healthy.submit(newProposal())
		if took := time.Since(begun); took > 3*forwardTimeout {
			w.Errorf("want each slow committer left after %v, but the commit took %v", forwardTimeout, took)
		}
	})
}

// The receiver's own slow reads must not buy two much slower committers all of a push's time.
func TestReceiverWithSlowReadsLeavesTwoSlowerCommittersInTime(t *testing.T) {
	var took time.Duration
	inWorld(t, 3, func(w *world) {
		for i, delay := range []time.Duration{4 * forwardTimeout, 4 * forwardTimeout, time.Second} {
			w.servers[i].fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
				if call.Op != buckettest.Put && call.Op != buckettest.Swap {
					time.Sleep(delay)
				}
				return apply()
			}
			w.servers[i].readAsReplicasDo()
		}
		begun := time.Now()
		w.servers[2].submit(newProposal())
		took = time.Since(begun)
	})
	if took > 12*time.Second {
		t.Errorf("the commit took %v", took)
	}
}

func TestCommitterIsWaitedForIfEveryonesReadsAreSlow(t *testing.T) {
	for _, busyBefore := range []bool{false, true} {
		inWorld(t, 2, func(w *world) {
			a, b := w.servers[0], w.servers[1]
			var slow atomic.Bool
			a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
				if slow.Load() && call.Op != buckettest.Put && call.Op != buckettest.Swap {
					time.Sleep(forwardTimeout + writeTime)
				}
				return apply()
			}
			b.fault = a.fault
			if busyBefore { // It then knows how long a swap takes, and would find a read's silence odd.
				stop := a.keepBusy()
				time.Sleep(5 * time.Second)
				stop()
			}
			time.Sleep(2 * linger)
			slow.Store(true)
			a.readAsReplicasDo()
			b.readAsReplicasDo()
			if committer := b.submit(newProposal()); committer != "a" {
				w.Errorf("slow reads moved the committing to %s", committer)
			}
		})
	}
}

func TestCommitterIsWaitedForIfEveryWriteIsVerySlow(t *testing.T) {
	var err error
	inWorld(t, 2, func(w *world) {
		log, b := watchLog(w), w.servers[1]
		for _, s := range w.servers {
			s.peerless.Store(false)
		}
		log.writeDelay.Store(int64(forwardTimeout))
		log.submit(b)
		if b.peek(testRepo) != nil {
			err = errors.New("a second server has become the rival of a committer that was working")
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// The record is held up, so its server takes the store for slow when it loses the swap. Nobody adopts its marker.
func TestOneSlowWriteDoesNotMakeALoserYieldForLong(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		const stall = 5 * time.Second
		a, b := w.servers[0], w.servers[1]
		b.peerless.Store(true)
		b.once(is(buckettest.Put), func(_ context.Context, _ buckettest.Call, apply func() error) error {
			a.submit(newProposal())
			time.Sleep(stall)
			return apply()
		})
		begun := time.Now()
		b.submit(newProposal())
		if time.Since(begun) > stall+time.Second {
			w.Errorf("want the push done within a second of the stall, got %v", time.Since(begun)-stall)
		}
	})
}

// slowestOfAStream submits 25 pushes a second through any servers, and returns the longest wait.
func (l *watchedLog) slowestOfAStream() time.Duration {
	const perSecond, seconds = 25, 12
	var (
		clients sync.WaitGroup
		waits   = make([]time.Duration, perSecond*seconds)
	)
	for i := range waits {
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second/perSecond)))
		s := l.w.servers[rand.IntN(len(l.w.servers))]
		clients.Go(func() { waits[i] = l.submit(s) })
	}
	clients.Wait()
	return slices.Max(waits)
}

// split deals the servers into groups that know nothing of each other.
func (w *world) split(groups int) {
	for i, s := range w.servers {
		s.peerless.Store(groups == len(w.servers))
		for j, peer := range w.servers {
			if i%groups != j%groups {
				s.Suspect(peer.self)
			}
		}
	}
}

// slowDown makes a write take about that long, and a read a quarter of it. A write that
// is given up returns at once, and still has its effect.
func (w *world) slowDown(write time.Duration) {
	for _, s := range w.servers {
		next := s.fault
		s.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			delay := write/4 - readTime
			switch call.Op {
			case buckettest.Put, buckettest.Swap:
				delay = write - writeTime
			case buckettest.Delete:
				delay = 0
			}
			delay = jitter(delay)
			done := make(chan error, 1)
			go func() {
				time.Sleep(delay / 2)
				err := next(ctx, call, apply)
				time.Sleep(delay / 2)
				done <- err
			}()
			if call.Op != buckettest.Put && call.Op != buckettest.Swap {
				return <-done
			}
			select {
			case err := <-done:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func TestSlowWritesAndThenUnansweredSwapsDoNotPauseACommitterForLong(t *testing.T) {
	const pushTime = 12 * time.Second
	inWorld(t, 1, func(w *world) {
		a := w.servers[0]
		var (
			unanswered atomic.Bool
			last       time.Time
			longest    time.Duration
		)
		a.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap && unanswered.Load() {
				if !last.IsZero() {
					longest = max(longest, time.Since(last))
				}
				last = time.Now()
				<-ctx.Done()
				return ctx.Err()
			}
			if call.Op == buckettest.Put || call.Op == buckettest.Swap {
				time.Sleep(time.Second)
			}
			return apply()
		}
		a.submit(newProposal())
		unanswered.Store(true)
		time.AfterFunc(2*time.Minute, func() { unanswered.Store(false) })
		must(a.commit(w.Context(), testRepo, Head{}, &request{proposal: newProposal()}))
		if longest == 0 || longest > pushTime-2*time.Second {
			w.Errorf("the committer tried no swap for %v, and a push has %v", longest, pushTime)
		}
	})
}

func TestManyQuietLogsWithSlowWritesListLittle(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		const repos = 500
		var lists atomic.Int64
		a := w.servers[0]
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap {
				time.Sleep(slowWrite)
			}
			if call.Op == buckettest.List {
				lists.Add(1)
			}
			return apply()
		}
		var pushes sync.WaitGroup
		for i := range repos {
			pushes.Go(func() {
				if _, _, err := a.Submit(w.Context(), wal.Repo(fmt.Sprint("acme/", i)), newProposal(), Head{}); err != nil {
					w.Error(err)
				}
			})
		}
		pushes.Wait()
		time.Sleep(2 * linger)
		if n := lists.Load(); n == 0 || n > 2*maxGuesses {
			w.Errorf("%d pushes made %d listings, want some, and at most %d", repos, n, 2*maxGuesses)
		}
	})
}
