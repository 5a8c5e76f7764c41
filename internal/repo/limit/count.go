package limit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
)

const (
	// After a count, the owner rests for restFactor times as long as that took, and at least minRest.
	restFactor = 20
	minRest    = 10 * time.Second
	// A count keeps others from beginning for countLease at a time, so one whose server has gone is soon taken up.
	countLease = 15 * time.Second
)

// recount follows a change of an owner's limits. The table lacks its use if it was far from them.
func (k *Keeper) recount(ctx context.Context, a Account) error {
	err := k.sync(ctx, func(t Table) {
		row := t[a]
		row.Uncounted = true
		row.NextCount = time.Now().Add(countLease)
		t[a] = row
	})
	if err != nil {
		return err
	}
	k.mu.Lock()
	c := k.beginCountLocked(a, true)
	k.mu.Unlock()
	if !k.config.Fleeting {
		awaitBriefly(ctx, c.ended)
		return nil
	}
	cost.Of(ctx).Pause()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-c.ended:
	}
	if c.err != nil {
		return fmt.Errorf("the limit is set, but binds only once the owner is counted: %w", c.err)
	}
	return nil
}

// takeUpCountLocked begins a count that a change of limits is waiting for, and that nobody is making.
func (k *Keeper) takeUpCountLocked(now time.Time) {
	for a, row := range k.table {
		if row.Uncounted && k.counts == 0 && !k.config.Fleeting && !now.Before(row.NextCount) {
			k.beginCountLocked(a, false)
		}
	}
}

// countSoonLocked lets a server count one owner at a time. Only a lender's count can show that
// an owner has stopped borrowing, so its lenders take turns with it.
func (k *Keeper) countSoonLocked(a Account, now time.Time) {
	for lender := range k.table[a].Borrowed {
		if k.table[lender].NextCount.Before(k.table[a].NextCount) {
			a = lender
		}
	}
	if k.counts == 0 && !now.Before(k.table[a].NextCount) {
		k.beginCountLocked(a, false)
	}
}

// A counting has its err once it has ended.
type counting struct {
	ended chan struct{}
	err   error
}

func (k *Keeper) beginCountLocked(a Account, evenResting bool) *counting {
	c := &counting{ended: make(chan struct{}), err: k.ctx.Err()}
	if c.err != nil {
		close(c.ended)
		return c
	}
	k.counts++
	k.work.Go(func() {
		c.err = guard.Run(func() error { return k.count(a, evenResting) })
		k.warn("cannot count what an owner has", c.err)
		k.mu.Lock()
		defer k.mu.Unlock()
		k.counts--
		close(c.ended)
	})
	return c
}

// count replaces an owner's use by what the bucket has. What is added meanwhile may be
// counted twice. That is the safer error, since a refusal brings another count.
func (k *Keeper) count(a Account, evenResting bool) error {
	var (
		began, since time.Time
		before       Amounts
		ours         bool
	)
	err := k.sync(k.ctx, func(t Table) {
		row := t[a]
		began = time.Now()
		since = row.Since
		before = row.Used.plus(-1, row.borrowed())
		ours = evenResting || !began.Before(row.NextCount)
		if ours {
			row.NextCount = began.Add(countLease)
		}
		t[a] = row
	})
	if err != nil || !ours {
		return err
	}
	owner, _ := a.owner()
	stopRenewing := k.renewLease(a)
	counted, errCount := k.config.Count(k.ctx, owner)
	stopRenewing()
	return errors.Join(errCount, k.sync(k.ctx, func(t Table) {
		row := t[a]
		row.NextCount = time.Now().Add(max(minRest, restFactor*time.Since(began)))
		if errCount == nil && began.After(row.Since) {
			if row.Since.Equal(since) {
				row.Used = counted.Own.plus(1, row.Used).plus(-1, before)
			} else { // Another count has ended meanwhile, and what it found is no addition.
				row.Used = counted.Own.plus(1, row.borrowed())
			}
			row.Since = began
			row.Uncounted = false
			t.lend(a, counted.Lent)
		}
		t[a] = row
	}))
}

// renewLease keeps other servers from counting an owner, until it is stopped.
func (k *Keeper) renewLease(a Account) (stop func()) {
	counting, end := context.WithCancel(k.ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for clock.Sleep(counting, countLease/3) {
			k.warn("cannot say that a count goes on", k.sync(k.ctx, func(t Table) {
				row := t[a]
				row.NextCount = time.Now().Add(countLease)
				t[a] = row
			}))
		}
	}()
	return func() {
		end()
		<-ended
	}
}
