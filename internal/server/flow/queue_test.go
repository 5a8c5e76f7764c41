package flow

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

const forever = 1000 * time.Hour

// compute works for a time, and adds that to total as it goes.
func compute(t cost.Meter, d time.Duration, total *atomic.Int64) error {
	defer t.Pause()
	for ; d > 0; d -= slice / 2 {
		if err := t.Work(0); err != nil {
			return err
		}
		time.Sleep(slice / 2)
		total.Add(int64(slice / 2))
	}
	return nil
}

// load has clients make one request after another, each of which computes for a time. In the
// account, # stands for the request's number. It returns the time that they have had.
func (r *rig) load(account string, clients int, each time.Duration) *atomic.Int64 {
	var total, count atomic.Int64
	for range clients {
		r.running.Go(func() {
			for r.ctx.Err() == nil {
				t := r.request(strings.ReplaceAll(account, "#", fmt.Sprint(count.Add(1))))
				compute(t, each, &total)
				end(t)
			}
		})
	}
	return &total
}

func (r *rig) expectShare(what string, had *atomic.Int64, of time.Duration, want float64) {
	r.Helper()
	if got := float64(had.Load()) / float64(of); math.Abs(got-want) > want/5 {
		r.Errorf("%s had %.3f of the time, want %.3f", what, got, want)
	}
}

func (r *rig) expectWithin(what string, most time.Duration, call func() error) {
	r.Helper()
	result := r.start(call)
	r.pass(most)
	r.expectResult(fmt.Sprint(what, ", after ", most), result(), nil)
}

func TestSharesNestAndMintingGainsNothing(t *testing.T) {
	onRig(t, func(r *rig) {
		few, many := r.load("a/few", 2, forever), r.load("a/many", 50, forever)
		minting, strangers := r.load("b/token/#", 100, slice), r.load(anonymous+"/#", 50, forever)
		const period, share = 4 * time.Second, 1 / (2 + 1.0/anonymousWeight)
		r.pass(period)
		r.expectShare("a subject with few requests", few, period, share/2)
		r.expectShare("its sibling with many", many, period, share/2)
		r.expectShare("an owner that mints a token for each request", minting, period, share)
		r.expectShare("clients with no token", strangers, period, share/anonymousWeight)
	})
}

func TestQuietAccountSavesLittleCredit(t *testing.T) {
	onRig(t, func(r *rig) {
		r.request("quiet")
		busy := r.load("busy", 2, forever)
		r.pass(100 * creditTime)
		busy.Store(0)
		r.load("quiet", 2, forever)
		r.pass(creditTime / 2)
		if had := time.Duration(busy.Load()); had > slice {
			t.Errorf("the busy account had %v during the quiet one's credit", had)
		}
		r.pass(20 * creditTime)
		r.expectShare("the busy account, afterwards", busy, 20*creditTime, 0.5)
	})
}

func TestAccountRemembersItsUseBetweenRequests(t *testing.T) {
	onRig(t, func(r *rig) {
		first := r.request("a")
		compute(first, 10*slice, new(atomic.Int64))
		second := first.conn.renew(r.ctx, []string{"a"}, false)
		defer end(second)
		if used := second.account.at(1).shares[processors].used; used != 10*slice {
			t.Errorf("the account has used %v, want %v", used, 10*slice)
		}
	})
}

func TestSmallRequestPassesTheLargeOnesOfItsAccount(t *testing.T) {
	onRig(t, func(r *rig) {
		r.load("a", 50, forever)
		r.pass(200 * startRank)
		for range 10 {
			small := r.request("a")
			r.expectWithin("a small request", 5*slice, func() error {
				return errors.Join(small.begin(Starts, 0), compute(small, slice, new(atomic.Int64)))
			})
		}
	})
}

func TestOldestRequestIsNotStarvedBySmallOnes(t *testing.T) {
	onRig(t, func(r *rig) {
		oldest := r.load("a", 1, forever)
		r.pass(slice)
		r.load("a", 8, slice)
		r.pass(2 * time.Second)
		r.expectShare("the oldest request", oldest, 2*time.Second, 1.0/oldestShare)
	})
}

func TestOverdueTurnsDelayOnlyTheirOwnAccount(t *testing.T) {
	onRig(t, func(r *rig) {
		q := r.queues[processors]
		var begun atomic.Int64
		for range 100 {
			stuck := r.request("hog/subject/token")
			r.start(func() error {
				defer begun.Add(1)
				return stuck.Work(0) // It never gives the turn back.
			})
		}
		innocent := r.request("innocent")
		r.expectWithin("another account, when the first lease ends", q.lease+2*tickGap, func() error {
			defer innocent.Pause()
			return innocent.Work(0)
		})
		r.pass(q.forgetAfter - q.lease - 2*tickGap)
		if begun.Load() > int64(q.places) {
			t.Errorf("%d of one token's turns are running, in %d places", begun.Load(), q.places)
		}
		r.pass(q.lease + 2*tickGap)
		if begun.Load() <= int64(q.places) {
			t.Error("a turn that was never given back still keeps its account waiting")
		}
	})
}

func TestLongWorkKeepsItsPlace(t *testing.T) {
	onRig(t, func(r *rig) {
		long, other := r.request("long"), r.request("other")
		long.Work(workBytesPerSecond / 10)
		result := r.start(func() error { return other.Work(0) })
		r.pass(time.Second / 10)
		r.expectResult("another request, during the work", result(), errWaiting)
		r.pass(r.queues[processors].lease + 2*tickGap)
		r.expectResult("another request, when the work is overdue", result(), nil)
	})
}

func TestLongStepsLeaveProcessorsToShortOnes(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].places = 2
		r.queues[longSteps].places = 1
		first, second, short := r.request("long"), r.request("long"), r.request("short")
		first.Work(workBytesPerSecond / 10)
		result := r.start(func() error { return second.Work(workBytesPerSecond / 10) })
		r.expectResult("a second long step", result(), errWaiting)
		r.expectResult("a short step", r.start(func() error { return short.Work(0) })(), nil)
		first.Pause()
		r.pass(0)
		r.expectResult("the second long step, after the first", result(), nil)
	})
}

func TestWideRequestPaysForEachGoroutine(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].places = 4
		wide, other := r.request("wide"), r.request("other")
		wide.Widen(4)
		wide.Work(0)
		result := r.start(func() error { return other.Work(0) })
		r.pass(slice)
		r.expectResult("another request", result(), errWaiting)
		wide.Pause()
		if wide.used[processors] != 4*slice {
			t.Errorf("it was charged %v, want %v", wide.used[processors], 4*slice)
		}
	})
}

func TestWaiterWhoLeavesGetsNoPlace(t *testing.T) {
	onRig(t, func(r *rig) {
		holder, leaver, last := r.request("a"), r.request("b"), r.request("c")
		holder.Work(0)
		left, waiting := r.start(func() error { return leaver.Work(0) }), r.start(func() error { return last.Work(0) })
		end(leaver)
		r.pass(0)
		r.expectResult("the one who left", left(), context.Canceled)
		holder.Pause()
		r.pass(0)
		r.expectResult("the next", waiting(), nil)
	})
}

func TestStuckCallsToTheBucketLeavePlacesAtEveryLevel(t *testing.T) {
	onRig(t, func(r *rig) {
		q := r.queues[bucketCalls]
		var calls atomic.Int64
		call := func(account string) error {
			caller := r.request(account)
			done, err := caller.UseBucket(caller.ctx)
			context.AfterFunc(r.ctx, done)
			calls.Add(1)
			return err
		}
		for n := range 4 * q.places {
			r.start(func() error { return call(fmt.Sprint("owner/subject/root/agent/", n)) })
		}
		r.pass(time.Minute)
		if calls.Load() != int64(q.places) {
			t.Errorf("one token and its children have %d calls, want %d", calls.Load(), q.places)
		}
		for _, account := range []string{"owner/subject/root/sibling", "owner/subject/other", "owner/other", "other"} {
			r.expectWithin(account, 0, func() error { return call(account) })
		}
	})
}

// flood revokes from more clients than can be served, and returns how many were taken and how many refused.
func (r *rig) flood(account func(n int) string, ownToken bool) (taken, refused *atomic.Int64) {
	taken, refused = new(atomic.Int64), new(atomic.Int64)
	const clients = int(2 * maxStartWait / revocationGap)
	for n := range clients {
		r.running.Go(func() {
			for r.ctx.Err() == nil {
				t := r.request(account(n))
				err := t.AwaitTurnToRevoke(ownToken)
				end(t)
				if err == nil {
					taken.Add(1)
				} else if errors.Is(err, cost.ErrBusy) {
					refused.Add(1)
				}
			}
		})
	}
	return taken, refused
}

func (r *rig) expectRevokes(account string, ownToken bool) {
	r.Helper()
	r.expectWithin(account, 3*revocationGap, func() error {
		t := r.request(account)
		defer end(t)
		return t.AwaitTurnToRevoke(ownToken)
	})
}

func TestFloodOfRevocationsHarmsOnlyItsSender(t *testing.T) {
	const evil = "owner/subject/root/team/evil"
	for name, account := range map[string]func(n int) string{
		"by id":            func(int) string { return evil },
		"of children":      func(n int) string { return fmt.Sprint(evil, "/", n) },
		"of grandchildren": func(n int) string { return fmt.Sprint(evil, "/", n, "/", n) },
		"in pairs":         func(n int) string { return fmt.Sprint(evil, "/", n/2, "/", n) },
	} {
		t.Run(name, func(t *testing.T) {
			onRig(t, func(r *rig) {
				begun := time.Now()
				taken, refused := r.flood(account, name != "by id")
				r.pass(maxStartWait + time.Second)
				for _, caller := range []string{"root", "root/team", "root/team/sibling", "root/uncle", "other root"} {
					r.expectRevokes("owner/subject/"+caller, false)
				}
				r.expectRevokes("owner/other/root", false)
				if most := int64(1 + time.Since(begun)/revocationGap); taken.Load() > most || refused.Load() == 0 {
					t.Errorf("%d were taken of at most %d, and %d refused", taken.Load(), most, refused.Load())
				}
			})
		})
	}
}

func TestThiefsFloodDoesNotKeepATokenFromRevokingItself(t *testing.T) {
	onRig(t, func(r *rig) {
		r.flood(func(int) string { return "owner/subject/token" }, false)
		for range 10 {
			r.pass(maxStartWait / 7)
			r.expectRevokes("owner/subject/token", true)
		}
	})
}

func TestRateBindsRevocationsThatComeOneAtATime(t *testing.T) {
	onRig(t, func(r *rig) {
		begun := time.Now()
		for range 101 {
			r.expectResult("a revocation", r.request("a").AwaitTurnToRevoke(false), nil)
		}
		if took := time.Since(begun); took != 100*revocationGap {
			t.Errorf("they took %v, want %v", took, 100*revocationGap)
		}
	})
}

func TestHandshakesAndTenantsEachHaveHalf(t *testing.T) {
	for _, tenants := range []int{1, 12} {
		onRig(t, func(r *rig) {
			handshakes, others := r.load(newcomers+"/#", 10, forever), r.load("tenant #", tenants, forever)
			r.pass(2 * time.Second)
			r.expectShare(fmt.Sprint("handshakes beside ", tenants), handshakes, 2*time.Second, 0.5)
			r.expectShare(fmt.Sprint(tenants, " tenants"), others, 2*time.Second, 0.5)
		})
	}
}

func TestLongStepsLeaveProcessorsToShortWork(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].places = 3
		r.queues[longSteps].places = 1
		first, longer, shorter := r.request("a"), r.request("a"), r.request("a")
		first.Work(workBytesPerSecond / 10)
		earlier := r.start(func() error { return longer.Work(workBytesPerSecond) })
		later := r.start(func() error { return shorter.Work(workBytesPerSecond / 10) })
		r.expectWithin("short work", 0, func() error { return r.request("a").Work(0) })
		r.expectResult("another long step", later(), errWaiting)
		first.Pause()
		r.pass(0)
		r.expectResult("the later and shorter step, after the first", later(), nil)
		r.expectResult("the earlier and longer one", earlier(), errWaiting)
	})
}

func TestLongStepDoesNotHoldItsPlaceBehindItsOwnAccount(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[longSteps].places = 1
		r.load("greedy", 100, 10*slice)
		r.pass(slice)
		step := func(t *Ticket) error {
			defer t.Pause()
			return t.Work(workBytesPerSecond / 10)
		}
		r.start(func() error { return step(r.request("greedy")) })
		r.expectWithin("another account's step", 5*slice, func() error { return step(r.request("innocent")) })
	})
}

func TestHeavyWorkLeavesAPlaceToLightTurns(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].places = 3
		r.queues[processors].kept = 1
		heavy := r.load("a", 5, forever)
		r.pass(10*startRank + slice/3)
		light := r.request("a")
		r.expectWithin("a light turn", 0, func() error { return light.begin(Starts, 0) })
		light.Pause()
		heavy.Store(0)
		r.pass(time.Second)
		r.expectShare("the heavy work", heavy, time.Second, 2)
	})
}

func TestLightTurnsDoNotStarveAnotherAccountsHeavyWork(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].places = 3
		r.queues[processors].kept = 1
		heavy, light := r.load("a", 5, forever), r.load("b", 50, slice)
		r.pass(time.Second)
		r.expectShare("the heavy work", heavy, time.Duration(heavy.Load()+light.Load()), 0.5)
	})
}

func TestUpkeepTakesTurnsAndIsNeverCutOff(t *testing.T) {
	for urgent, share := range map[bool]float64{true: 0.5, false: 1.0 / (1 + anonymousWeight)} {
		onRig(t, func(r *rig) {
			var had atomic.Int64
			meter := cost.Of(r.Upkeep(r.ctx, urgent))
			result := r.start(func() error { return compute(meter, forever, &had) })
			r.pass(time.Second)
			r.expectShare("upkeep, alone", &had, time.Second, 1)
			had.Store(0)
			r.load("a", 10, forever)
			r.pass(time.Second)
			r.expectShare("upkeep, beside a busy owner", &had, time.Second, share)
			r.liveBytes.Store(r.config.MemoryBytes)
			for range 10 {
				r.collections.Add(1)
				r.pass(unwindTime / 5)
			}
			r.expectResult("upkeep, once the heap has filled", result(), errWaiting)
		})
	}
}

func TestNoLongJobOfUpkeepStarvesDuringASweep(t *testing.T) {
	onRig(t, func(r *rig) {
		var (
			long   [3]atomic.Int64
			visits atomic.Int64
		)
		for i := range long {
			meter := cost.Of(r.Upkeep(r.ctx, false))
			r.start(func() error { return compute(meter, forever, &long[i]) })
			r.pass(time.Second)
		}
		for range 8 {
			r.running.Go(func() {
				for r.ctx.Err() == nil {
					compute(cost.Of(r.Upkeep(r.ctx, false)), 5*slice, &visits)
				}
			})
		}
		r.pass(time.Second)
		for i := range long {
			long[i].Store(0)
		}
		visits.Store(0)
		const span = 4 * time.Second
		r.pass(span)
		for i := range long {
			if had, even := time.Duration(long[i].Load()), span/oldestShare/(8+time.Duration(len(long))); had < even {
				r.Errorf("long job %d had %v of %v, want at least %v", i, had, span, even)
			}
		}
		if had := time.Duration(visits.Load()); had < span*7/10 {
			r.Errorf("the sweep had %v of %v, want about three quarters", had, span)
		}
	})
}

func TestOldestRequestPaysForTheWholeOfItsTurns(t *testing.T) {
	onRig(t, func(r *rig) {
		var had atomic.Int64
		oldest := r.request("a")
		r.start(func() error {
			for oldest.Work(0) == nil {
				time.Sleep(4 * slice)
				had.Add(int64(4 * slice))
			}
			return nil
		})
		r.pass(slice)
		r.load("a", 8, slice)
		r.pass(2 * time.Second)
		r.expectShare("the oldest request", &had, 2*time.Second, 1.0/oldestShare)
	})
}
