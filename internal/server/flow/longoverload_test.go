package flow

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
)

const checkouts = 400

// overloadWithCheckouts sends twice as many as the processor can finish, and each client gives up after 3 s.
func overloadWithCheckouts(t *testing.T, account func(int) string) int64 {
	const each, patience = 100 * time.Millisecond, 3 * time.Second
	var finished atomic.Int64
	onRig(t, func(r *rig) {
		for i := range checkouts {
			checkout := r.request(account(i))
			time.AfterFunc(patience, func() { end(checkout) })
			r.running.Go(func() {
				defer end(checkout)
				if checkout.begin(Starts, 0) == nil && compute(checkout, each, new(atomic.Int64)) == nil {
					finished.Add(1)
				}
			})
			time.Sleep(each / 2)
		}
		r.pass(patience)
	})
	return finished.Load()
}

func TestOverloadOfLongRequestsFinishesWhatItCan(t *testing.T) {
	finished := overloadWithCheckouts(t, func(int) string { return "acme/ci" })
	if finished < checkouts/3 {
		t.Errorf("of %d, %d were finished, with time for half", checkouts, finished)
	}
}

func TestSmallAndPatientRequestsGoOnWhileOthersGiveUp(t *testing.T) {
	const each, patience, count = 100 * time.Millisecond, 2 * time.Second, 600
	onRig(t, func(r *rig) {
		clone := r.request("acme/ci")
		cloned := r.start(func() error { return compute(clone, 5*time.Second, new(atomic.Int64)) })
		for i := range count {
			checkout := r.request("acme/ci")
			time.AfterFunc(patience, func() { end(checkout) })
			r.running.Go(func() {
				defer end(checkout)
				_ = compute(checkout, each, new(atomic.Int64))
			})
			if i%20 == 0 {
				r.running.Go(func() {
					fetch, began := r.request("acme/ci"), now()
					defer end(fetch)
					if err := compute(fetch, 2*slice, new(atomic.Int64)); err != nil || now()-began > each {
						t.Errorf("a small fetch got %v after %v", err, now()-began)
					}
				})
			}
			time.Sleep(each / 2)
		}
		r.expectResult("a clone with no time limit, which needs a sixth of the time", cloned(), nil)
	})
}

// Tokens get equal shares, whatever their requests have used.
func TestOverloadOfLongRequestsOfManyTokensFinishesWhatItCan(t *testing.T) {
	finished := overloadWithCheckouts(t, func(i int) string { return fmt.Sprint("acme/ci/", i) })
	knownbug.ShowsIf(t, "overload-of-long-requests-finishes-few", finished < checkouts/3, fmt.Sprintf("of %d, %d were finished, with time for half", checkouts, finished))
}

// The clock moves only if both goroutines wait in a way that it knows of.
func TestGoroutinesOfOneRequestShareItsWaitForATurn(t *testing.T) {
	onRig(t, func(r *rig) {
		first, wide := r.request("a"), r.request("b")
		r.expectResult("the first turn", first.Work(0), nil)
		one, other := r.start(func() error { return wide.Work(0) }), r.start(func() error { return wide.Work(0) })
		r.expectResult("while the processor is taken", other(), errWaiting)
		first.Pause()
		r.pass(slice / 2)
		r.expectResult("one goroutine", one(), nil)
		r.expectResult("the other", other(), nil)
	})
}
