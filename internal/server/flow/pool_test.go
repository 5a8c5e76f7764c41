package flow

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// claim has a new request reserve some of the large pool.
func (r *rig) claim(account string, bytes int64) (t *Ticket, result func() error) {
	t = r.request(account)
	return t, r.start(func() error { return t.Reserve("test", smallBytes+bytes) })
}

// hold is claim for requests that must get it at once.
func (r *rig) hold(account string, count int, bytes int64) (tickets []*Ticket) {
	r.Helper()
	for range count {
		t, result := r.claim(account, bytes)
		r.expectResult("a reservation of "+account, result(), nil)
		tickets = append(tickets, t)
	}
	return tickets
}

// stall makes a request wait for its client.
func stall(t *Ticket) { t.awaitClient(&t.traffic.reading, func(time.Time) error { return nil }) }

func TestWhoGivesWayInAFullPool(t *testing.T) {
	type holding struct {
		account  string
		tens     int
		wantsCut int
	}
	// The pool has 100 MiB, and each holding is some requests of 10 MiB.
	for name, c := range map[string]struct {
		holdings []holding
		claimant string
		mib      int64
		want     error
	}{
		"the heaviest tenant":            {[]holding{{"a", 3, 0}, {"b", 4, 1}, {"c", 3, 0}}, "d", 10, nil},
		"no more than is needed":         {[]holding{{"a", 10, 2}}, "b", 15, nil},
		"nobody with under twice":        {[]holding{{"a", 4, 0}, {"b", 4, 0}, {"c", 2, 0}}, "c", 10, errWaiting},
		"not the claimant's own":         {[]holding{{"a", 10, 0}}, "a", 10, errWaiting},
		"a sibling token":                {[]holding{{"a/s/greedy", 10, 1}}, "a/s/modest", 10, nil},
		"only the tenant's heaviest":     {[]holding{{"a/modest", 1, 0}, {"a/greedy", 9, 4}}, "b", 40, nil},
		"strangers before a token":       {[]holding{{"a", 7, 0}, {anonymous + "/x", 3, 1}}, "b", 10, nil},
		"a token not for a stranger":     {[]holding{{"a", 5, 0}, {"b", 5, 0}}, anonymous + "/x", 20, errWaiting},
		"minted tokens count together":   {[]holding{{"a/1", 2, 0}, {"a/2", 2, 0}, {"a/3", 3, 1}, {"b", 3, 0}}, "c", 10, nil},
		"over half, for a large request": {[]holding{{"a", 7, 2}}, "b", 45, nil},
	} {
		t.Run(name, func(t *testing.T) {
			onRig(t, func(r *rig) {
				r.pools[largeMemory].capacity = 100 * mib
				var held [][]*Ticket
				for _, h := range c.holdings {
					held = append(held, r.hold(h.account, h.tens, 10*mib))
				}
				r.pass(time.Second)
				_, result := r.claim(c.claimant, c.mib*mib)
				r.pass(2 * r.pools[largeMemory].patience)
				r.expectResult("the claim", result(), c.want)
				for i, h := range c.holdings {
					if cut := countCut(held[i]...); cut != h.wantsCut {
						t.Errorf("%q lost %d requests, want %d", h.account, cut, h.wantsCut)
					}
				}
			})
		})
	}
}

func TestTheMostWastefulRequestIsCutAndStops(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[largeMemory].capacity = sampledTickets * mib
		held := r.hold("a", sampledTickets, mib)
		r.pass(time.Second)
		for _, t := range held[1:] {
			compute(t, slice, new(atomic.Int64))
		}
		r.hold("b", 1, mib)
		_, errBucket := held[0].UseBucket(held[0].ctx)
		for _, err := range []error{held[0].Work(0), held[0].Reserve("more", 1), held[0].AddDisk(1), errBucket} {
			r.expectResult("the request that has waited longest", err, cost.ErrBusy)
		}
	})
}

func TestOnlyARequestThatStalledOnItsClientGivesWayToItsOwnAccount(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[largeMemory].capacity = 30 * mib
		other, own := r.hold("b", 1, 10*mib)[0], r.hold("a", 2, 10*mib)
		stall(other)
		r.pass(time.Minute)
		stall(own[1])
		_, result := r.claim("a", 10*mib)
		r.pass(r.pools[largeMemory].patience)
		r.expectResult("the claim, at first", result(), errWaiting)
		r.pass(2 * tickGap)
		if result() != nil || !wasCut(own[1]) || countCut(other, own[0]) > 0 {
			t.Errorf("want only the account's own stalled request to be cut; the claim got %v", result())
		}
	})
}

func TestWhatWaitsLongGivesWayToItsOwnTenantWhenSocketsRunOut(t *testing.T) {
	for name, c := range map[string]struct {
		account       string
		idle, wantCut bool
	}{
		"the token's own quiet stream":    {"a/token", false, true},
		"another token's idle connection": {"a/other", true, true},
		"another token's quiet stream":    {"a/other", false, false},
		"another tenant's connection":     {"b", true, false},
	} {
		onRig(t, func(r *rig) {
			r.pools[sockets].capacity = 1
			waiting := r.request(c.account)
			waiting.idle = c.idle
			if early := r.request("a/token"); !wasCut(early) || wasCut(waiting) {
				t.Errorf("%s gave way at once", name)
			}
			r.pass(r.pools[sockets].patience + 1)
			if late := r.request("a/token"); wasCut(late) == c.wantCut || wasCut(waiting) != c.wantCut {
				t.Errorf("%s gave way: %v", name, wasCut(waiting))
			}
		})
	}
}

func TestRequestThatGrowsPassesThoseThatWaitForWhatItHolds(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[largeMemory].capacity = 100 * mib
		held := append(r.hold("a", 3, 30*mib), r.hold("a", 1, 5*mib)...)
		r.expectResult("the first to grow", held[0].Reserve("test", smallBytes+50*mib), nil)
		r.claim("a", 50*mib)
		result := r.start(func() error { return held[3].Reserve("test", smallBytes+6*mib) })
		r.expectResult("the next, in a pool that is over its size", result(), errWaiting)
		end(held[0])
		r.pass(tickGap)
		r.expectResult("the next, once the first has ended", result(), nil)
	})
}

func TestLargeRequestsLeaveRoomForSmallOnes(t *testing.T) {
	onRig(t, func(r *rig) {
		r.hold("a", 2, r.config.MemoryBytes) // Each counts as half of the pool, or it could never run.
		_, large := r.claim("a", 1)
		r.hold("a", 10, 0)
		r.pass(r.pools[largeMemory].maxWait)
		r.expectResult("a third large request", large(), cost.ErrBusy)
	})
}

func TestClaimsOfAnAccountAreServedInOrder(t *testing.T) {
	onRig(t, func(r *rig) {
		r.pools[largeMemory].capacity = 100 * mib
		held := r.hold("a", 3, 30*mib)
		_, first := r.claim("a", 30*mib)
		_, second := r.claim("a", mib)
		r.pass(time.Second)
		r.expectResult("a later claim that would fit", second(), errWaiting)
		r.hold("b", 1, mib)
		held[0].Release("test")
		r.pass(tickGap)
		r.expectResult("both, after a release", errors.Join(first(), second()), nil)
	})
}

func TestGrowingRequestsDoNotWaitForEachOtherForEver(t *testing.T) {
	onRig(t, func(r *rig) {
		const capacity, most = 16 * mib, 8 * mib
		r.pools[largeMemory].capacity = capacity
		var results []func() error
		for range 12 {
			grower := r.request("a")
			results = append(results, r.start(func() (err error) {
				defer end(grower)
				for bytes := int64(0); bytes <= most && err == nil; bytes += mib / 4 {
					err = grower.Reserve("test", bytes)
					time.Sleep(10 * time.Millisecond)
					r.mu.Lock()
					if held := r.root.held[largeMemory]; held > capacity+most {
						t.Errorf("%d bytes are reserved", held)
					}
					r.mu.Unlock()
				}
				return err
			}))
		}
		r.pass(r.pools[largeMemory].maxWait / 2)
		for _, result := range results {
			r.expectResult("a growing request", result(), nil)
		}
	})
}

// Each search goes through all the siblings, under the lock that every request needs.
func TestThousandsOfWaitersDoNotAllSearchInOneTick(t *testing.T) {
	onRig(t, func(r *rig) {
		const tokens = 40 * searchesPerTick
		r.pools[largeMemory].capacity = tokens * mib
		var held []*Ticket
		for n := range tokens {
			held = append(held, r.hold(fmt.Sprint("a/", n), 1, mib)...)
			stall(held[n])
		}
		for n := range tokens {
			r.claim(fmt.Sprint("a/", n), mib)
		}
		r.pass(r.pools[largeMemory].patience + tickGap)
		if cut := countCut(held...); cut == 0 || cut > searchesPerTick {
			t.Errorf("%d searches succeeded in the first tick, want 1 to %d", cut, searchesPerTick)
		}
		r.pass(time.Second)
		if cut := countCut(held...); cut != tokens {
			t.Errorf("in the end %d of %d waiters have found room", cut, tokens)
		}
	})
}

func TestALongLineOfOneAccountMovesAsSoonAsThereIsRoom(t *testing.T) {
	onRig(t, func(r *rig) {
		const requests = 40 * searchesPerTick
		r.pools[largeMemory].capacity = requests * mib
		held := r.hold("a", requests, mib)
		for _, ticket := range held {
			stall(ticket)
			r.claim("a", mib)
		}
		r.pass(r.pools[largeMemory].patience + 2*tickGap)
		if cut := countCut(held...); cut < requests/2 {
			t.Errorf("%d of %d waiters have found room", cut, requests)
		}
	})
}

func TestRequestThatWaitsForMemoryHearsOfAnOutage(t *testing.T) {
	for outage, want := range map[time.Duration]error{5 * time.Second: cost.ErrBusy, time.Hour: bucket.ErrUnavailable} {
		onRig(t, func(r *rig) {
			store, begun := buckettest.NewMemory(), time.Now()
			store.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
				if time.Since(begun) <= outage {
					return errors.New("down")
				}
				return apply()
			})
			r.config.Wait = bucket.Monitored(store).Wait
			r.hold("a", 2, r.config.MemoryBytes)
			_, result := r.claim("a", 1)
			r.pass(r.pools[largeMemory].maxWait)
			r.expectResult(fmt.Sprint("in an outage of ", outage), result(), want)
		})
	}
}

func TestDiskIsSharedAndGivenBack(t *testing.T) {
	onRig(t, func(r *rig) {
		r.diskBytes.Store(12 * mib)
		fill := func(account string, want int) *Ticket {
			t.Helper()
			ticket, got := r.request(account), 0
			for got < want+1 && ticket.AddDisk(mib) == nil {
				got++
			}
			if got != want {
				t.Errorf("%s stored %d MiB, want %d", account, got, want)
			}
			return ticket
		}
		greedy := fill("greedy", 12)
		r.expectResult("more of the same account", r.request("greedy").AddDisk(1), cost.ErrDiskFull)
		r.expectResult("another account", r.request("other").AddDisk(2*mib), nil)
		if !wasCut(greedy) {
			t.Error("the greedy upload did not give way")
		}
		r.diskBytes.Store(7 * mib) // The cache has grown.
		fill("greedy", 5).AddDisk(-5 * mib)
		if left := r.SpooledBytes(); left != 2*mib {
			t.Errorf("%d bytes are charged, want 2 MiB", left)
		}
	})
}

// collect ends a collection that finds some eighths of the budget live.
func (r *rig) collect(eighths int64) {
	r.liveBytes.Store(r.config.MemoryBytes * eighths / 8)
	r.collections.Add(1)
	r.mu.Lock()
	r.wakeLocked()
	r.mu.Unlock()
	r.pass(4 * tickGap)
}

// worked opens requests that have each computed for a time, and reserved nothing.
func (r *rig) worked(account string, count int, each time.Duration) (tickets []*Ticket) {
	for range count {
		tickets = append(tickets, r.request(account))
		compute(tickets[len(tickets)-1], each, new(atomic.Int64))
	}
	return tickets
}

func TestHeapWatchCutsHalfOfTheCulpritsAfterEachCollection(t *testing.T) {
	onRig(t, func(r *rig) {
		lesser, greater := r.worked("o/s/greedy", 4, 10*slice), r.worked("o/s/greedy", 4, 20*slice)
		// An honest reservation is no reason to be blamed for one that was far too small.
		innocent := r.hold("other", 1, 20*mib)
		innocent = append(innocent, r.worked("o/s/sibling", 1, 20*slice)...)
		innocent = append(innocent, r.worked("o/s/greedy", 20, slice)...)
		r.collect(5)
		if countCut(greater...) > 0 || r.shrinks.Load() > 0 {
			t.Error("it acted within the budget")
		}
		r.collect(6)
		if countCut(greater...) != 4 || countCut(lesser...) != 0 || r.shrinks.Load() != 1 {
			t.Errorf("it cut %d costlier and %d cheaper ones, and shrank %d times", countCut(greater...), countCut(lesser...), r.shrinks.Load())
		}
		r.collect(6)
		if countCut(lesser...) != 2 || countCut(innocent...) != 0 {
			t.Errorf("then it cut %d cheaper ones, want 2, and %d innocents", countCut(lesser...), countCut(innocent...))
		}
	})
}

func TestHeapWatchBlamesATenantThatSpreadsOverTokensAndStalledClients(t *testing.T) {
	onRig(t, func(r *rig) {
		var spread []*Ticket
		for n := range 200 {
			spread = append(spread, r.request(fmt.Sprint("greedy/", n)))
			stall(spread[n])
		}
		innocent := r.worked("innocent", 1, 2*slice)
		r.pass(2 * time.Second)
		r.collect(6)
		if countCut(spread...) != 100 || countCut(innocent...) != 0 {
			t.Errorf("it cut %d of the tenant's 200, and %d of the innocent's", countCut(spread...), countCut(innocent...))
		}
	})
}

func TestHeapWatchAlsoCutsRequestsThatOnlyReserved(t *testing.T) {
	onRig(t, func(r *rig) {
		held := r.hold("a", 2, mib)
		r.collect(6)
		if countCut(held...) != 1 {
			t.Errorf("it cut %d of 2", countCut(held...))
		}
	})
}

func TestServerIsNotExhaustedByOneTenant(t *testing.T) {
	onRig(t, func(r *rig) {
		expect := func(when string, want bool) {
			t.Helper()
			if r.Exhausted() != want {
				t.Errorf("%s, Exhausted is %v", when, !want)
			}
		}
		r.worked("greedy", 1, 10*slice)
		r.liveBytes.Store(2 * r.config.MemoryBytes)
		expect("before its request is cut", false)
		r.collect(16)
		expect("before its request has let go", false)
		r.pass(unwindTime)
		expect("when nothing has been freed", true)
		r.collect(7)
		expect("within the budget", false)
	})
}

// Whatever requests do, in whatever order, the rig is empty afterwards.
func TestRandomUseLeavesNothingBehind(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].places = 3
		r.queues[bucketCalls].places = 2
		r.pools[smallMemory].capacity = 8 * mib
		r.pools[largeMemory].capacity = 8 * mib
		r.diskBytes.Store(8 * mib)
		for client := range uint64(64) {
			random := rand.New(rand.NewPCG(client, 0))
			r.running.Go(func() {
				for r.ctx.Err() == nil {
					ticket := r.request(fmt.Sprint(random.IntN(3), "/", random.IntN(1+int(client))))
					time.AfterFunc(time.Duration(random.Int64N(int64(time.Second))), func() { end(ticket) })
					for time.Sleep(slice); ticket.ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(10 * slice)))) {
						bytes := random.Int64N(2 * mib)
						switch random.IntN(6) {
						case 0:
							ticket.Widen(1 + random.IntN(4))
							ticket.Work(8 * bytes)
						case 1:
							ticket.Reserve("test", bytes)
						case 2:
							ticket.Release("test")
						case 3:
							ticket.AddDisk(bytes)
						case 4:
							done, _ := ticket.UseBucket(ticket.ctx)
							time.AfterFunc(slice, done)
						default:
							ticket.Pause()
						}
					}
				}
			})
		}
		for range 100 {
			r.collect(6)
			r.pass(100 * time.Millisecond)
		}
	})
}

func TestSearchAmongManyRequestsLooksAtAFew(t *testing.T) {
	onRig(t, func(r *rig) {
		held := r.hold("a", 3*sampledTickets, 0)
		r.mu.Lock()
		defer r.mu.Unlock()
		seen := 0
		held[0].account.mostWasteful(smallMemory, func(*Ticket) bool { seen++; return false })
		if seen > sampledTickets {
			t.Errorf("it looked at %d, under the lock that every request needs", seen)
		}
	})
}

func TestRequestThatHasWaitedForMemoryHasNotStalled(t *testing.T) {
	onRig(t, func(r *rig) {
		held := r.hold("a", 2, r.config.MemoryBytes)
		waiter, _ := r.claim("a", 1)
		r.pass(time.Second)
		end(held[0])
		r.pass(tickGap)
		r.mu.Lock()
		defer r.mu.Unlock()
		if waited := waiter.waited(); waited > tickGap {
			t.Errorf("it counts as stalled for %v", waited)
		}
	})
}

func TestStacksReserveMemoryAndGiveWayToAnotherOwners(t *testing.T) {
	onRig(t, func(r *rig) {
		r.config.Wait = bucket.Monitored(buckettest.NewMemory()).Wait
		r.pools[stackMemory].capacity = 4 * mib
		call := r.hold("a", 2, r.config.MemoryBytes)[0] // The requests that wait for the stacks have filled their own pool.
		var ends []func()
		defer func() {
			for _, done := range ends {
				done()
			}
		}()
		stack := func(owner string) (context.Context, func() error) {
			ctx, done := r.Stacking(cost.With(call.ctx, call), owner, "stacks")
			ends = append(ends, done)
			return ctx, r.start(func() error { return cost.Of(ctx).Reserve("draft", smallBytes+mib) })
		}
		var held []context.Context
		for range 4 {
			ctx, result := stack("a")
			r.expectResult("a stack that fits", result(), nil)
			held = append(held, ctx)
		}
		_, result := stack("a")
		r.pass(r.pools[stackMemory].maxWait)
		r.expectResult("one stack too many", result(), cost.ErrBusy)

		_, result = stack("b")
		r.expectResult("another owner's stack", result(), nil)
		if !slices.ContainsFunc(held, func(ctx context.Context) bool { return errors.Is(cost.Check(ctx), cost.ErrBusy) }) {
			r.Error("want one of the first owner's stacks to be cut off")
		}
	})
}

func TestRequestsThatOutgrowThePoolStayWithinTheMemoryInSum(t *testing.T) {
	granted := 0
	onRig(t, func(r *rig) {
		for _, tenant := range []string{"a", "b"} {
			if _, result := r.claim(tenant, r.config.MemoryBytes*2/3); result() == nil {
				granted++
			}
		}
	})
	knownbug.ShowsIf(t, "memory-is-not-bounded-in-sum", granted == 2, "two requests have two thirds of the memory each")
}
