package flow

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

func TestOverloadShedsStartsAndFinishesWhatHasBegun(t *testing.T) {
	onRig(t, func(r *rig) {
		var finished atomic.Int64
		var begun []func() error
		for range 2 * maxStartWait / slice {
			next := r.request("a")
			begun = append(begun, r.start(func() error {
				defer end(next)
				return errors.Join(next.begin(Continues, 0), compute(next, slice, &finished))
			}))
		}
		r.pass(1)
		fresh := r.request("a")
		start := r.start(func() error { return fresh.begin(Starts, 0) })
		r.pass(maxStartWait)
		r.expectResult("a new operation", start(), cost.ErrBusy)
		r.pass(2 * maxStartWait)
		for _, result := range begun {
			r.expectResult("an operation that had begun", result(), nil)
		}
	})
}

func TestStartQueuesBehindWorkThatHasBegun(t *testing.T) {
	onRig(t, func(r *rig) {
		holder, fresh, continuing := r.request("a"), r.request("a"), r.request("a")
		holder.Work(0)
		start := r.start(func() error { return fresh.begin(Starts, 0) })
		next := r.start(func() error { return continuing.begin(Continues, 0) })
		holder.Pause()
		r.pass(0)
		r.expectResult("the earlier start", start(), errWaiting)
		r.expectResult("the later continuation", next(), nil)
	})
}

func TestPushIsStartedAfterTheFetchesOfEarlierOnes(t *testing.T) {
	onRig(t, func(r *rig) {
		holder, pusher, fetcher := r.request("a"), r.request("a"), r.request("a")
		holder.Work(0)
		push := r.start(func() error { return pusher.begin(StartsPush, 0) })
		fetch := r.start(func() error { return fetcher.begin(Starts, 0) })
		holder.Pause()
		r.pass(0)
		r.expectResult("the earlier push", push(), errWaiting)
		r.expectResult("the later fetch", fetch(), nil)
	})
}

func TestQueueThatNeverEmptiesRefusesSooner(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].lease = forever
		r.request("a").Work(0)
		begin := func(account string) func() error {
			fresh := r.request(account)
			return r.start(func() error { return fresh.begin(Starts, 0) })
		}
		first := begin("a")
		r.pass(overloadTime + 1)
		late, other := begin("a"), begin("b")
		r.pass(overloadedWait + 1)
		r.expectResult("a start from what may have been a burst", first(), errWaiting)
		r.expectResult("a start in the overload", late(), cost.ErrBusy)
		r.expectResult("another account's start", other(), errWaiting)
	})
}

// Each start is followed, some round trips later, by work that is far longer.
func TestOverloadedServerStartsNoMoreThanItCanFinish(t *testing.T) {
	t.Run("fetches", func(t *testing.T) { overload(t, Starts, Continues) })
	t.Run("pushes", func(t *testing.T) { overload(t, StartsPush, ContinuesPush) })
}

func overload(t *testing.T, starts, continues Stage) {
	onRig(t, func(r *rig) {
		const each, later, period = 4 * slice, 50 * slice, 10 * time.Second
		var had, longest atomic.Int64
		operate := func() {
			first := r.request("a")
			err := first.begin(starts, 0)
			end(first)
			if err != nil {
				return
			}
			time.Sleep(later)
			second, due := r.request("a"), now()
			defer end(second)
			if second.begin(continues, 0) == nil && compute(second, each, &had) == nil {
				longest.Store(max(longest.Load(), int64(now()-due)))
			}
		}
		r.running.Go(func() {
			for ; r.ctx.Err() == nil; time.Sleep(each / 3) {
				r.running.Go(operate)
			}
		})
		r.pass(period)
		had.Store(0)
		longest.Store(0)
		r.pass(period)
		r.expectShare("work that had begun", &had, period, 1)
		if took := time.Duration(longest.Load()); took > overloadedWait {
			t.Errorf("work that had begun waited for %v", took)
		}
	})
}

func TestBacklogOfCheapStartsDrains(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].lease = forever
		holder := r.request("a")
		holder.Work(0)
		var begun atomic.Int64
		const count = 2000
		for range count {
			fresh := r.request("a")
			r.running.Go(func() {
				defer end(fresh)
				if fresh.begin(Starts, 0) == nil {
					begun.Add(1)
				}
			})
		}
		r.pass(2 * backlogWait)
		holder.Pause()
		r.pass(count * slice / 4)
		if got := begun.Load(); got != count {
			t.Errorf("%d of %d have begun on an idle server", got, count)
		}
	})
}

func TestBacklogOfPushesDoesNotShortenAFetchsWait(t *testing.T) {
	onRig(t, func(r *rig) {
		r.queues[processors].lease = forever
		r.request("a").Work(0)
		r.start(func() error { return r.request("a").begin(StartsPush, 0) })
		r.pass(overloadTime + 1)
		fetch := r.start(func() error { return r.request("a").begin(Starts, 0) })
		r.pass(2 * overloadedWait)
		r.expectResult("a fetch", fetch(), errWaiting)
	})
}
