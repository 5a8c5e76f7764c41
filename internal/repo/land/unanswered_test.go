package land

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// No stack is made, as when a server with no peers loses every race for a branch.
func TestLandingIsUnknownAfter12SecondsThoughTheLogMoves(t *testing.T) {
	onOneServer(t, func(t *testing.T, l *Lander, r *propose.Proposer) {
		l.TakeTurns = func(ctx context.Context, _, _ string) (context.Context, func()) {
			<-ctx.Done()
			return ctx, func() {}
		}
		o := l.newOrder(r.Repo(), Request{Change: Change{Branch: "refs/heads/absent", Strategy: Merge}, Arrived: time.Now()})
		o.Landing.Since, o.Landing.ID[0] = stateOf(t, r).Position, 1
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() {
			for range 60 {
				time.Sleep(time.Second)
				must(r.Propose(t.Context(), stateOf(t, r), wal.Entry{Touch: new(wal.Touch)}))
			}
		})
		begun := time.Now()
		_, err := l.send(t.Context(), o)
		if took := time.Since(begun); !errors.Is(err, replica.ErrUnknown) || took.Truncate(time.Second) != 12*time.Second {
			t.Errorf("got %v after %v, want an unknown outcome after 12 s", err, took)
		}
		err = l.Replicas.CheckWritable(t.Context(), r.Repo())
		if trials := must(bucket.ListAll(t.Context(), l.Replicas.Config().Bucket, "cluster/probe/")); err != nil || len(trials) > 0 {
			t.Errorf("the next change got %v after the trial writes %v, want no doubt of a store whose log moves", err, trials)
		}
	})
}
