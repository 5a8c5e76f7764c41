package land

import (
	"context"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

// No stack is made, as when a server with no peers loses every race for a branch.
func TestLandingWhoseLifetimeEndsUnansweredIsRefused(t *testing.T) {
	onOneServer(t, func(t *testing.T, l *Lander, r *propose.Proposer) {
		newOrder := func(id byte) *order {
			o := l.newOrder(r.Repo(), Request{Change: Change{Branch: "refs/heads/absent", Strategy: Merge}, Arrived: time.Now()})
			o.Landing.Since, o.Landing.ID[0] = stateOf(t, r).Position, id
			return o
		}
		answered := newOrder(1)
		must(l.send(t.Context(), answered))
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() {
			for range 90 {
				time.Sleep(time.Second)
				state := stateOf(t, r)
				if state.Lapsed(&answered.Landing) {
					t.Error("a landing that was answered is taken for one that has lapsed")
				}
				must(r.Propose(t.Context(), state, wal.Entry{Touch: new(wal.Touch)}))
			}
		})
		time.Sleep(5 * time.Second)
		l.TakeTurns = func(ctx context.Context, _, _ string) (context.Context, func()) {
			<-ctx.Done()
			return ctx, func() {}
		}
		if receipt, err := l.send(t.Context(), newOrder(2)); err != nil || receipt.Verdict.Code != wal.Withdrawn {
			t.Errorf("got %v and %v, want it withdrawn", receipt, err)
		}
	})
}
