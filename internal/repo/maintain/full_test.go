package maintain

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
)

func TestCollectionThatHasFilledTheStoreIsSwept(t *testing.T) {
	for _, sameRun := range []bool{true, false} {
		inWorld(t, func(w *world) {
			s := w.start()
			l := s.litter()
			for i := range 200 { // So many that the log has pages.
				s.push(fmt.Sprint("b", i), git.ID{}, adding(blob(10+i, 10), l.main))
			}
			var refused atomic.Int64
			s.runJob(func(ctx context.Context, j *job) error {
				plan := must(planRequested(ctx, j, Options{}))
				_, quota := w.usage(testRepo.DataPrefix())
				s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					writes := call.Op == buckettest.Put || call.Op == buckettest.Swap
					if _, used := w.usage(testRepo.DataPrefix()); writes && used > quota-litterBytes {
						refused.Add(1)
						return bucket.ErrNoWrites
					}
					return apply()
				})
				if !sameRun {
					return nil
				}
				return plan.sweep(ctx)
			})
			if !sameRun {
				s.gc()
			}
			if runs := w.keysUnder(testRepo.FingerprintPrefix()); refused.Load() == 0 || len(runs) == 0 {
				t.Errorf("%d writes were refused, and the fingerprints are in %v; want some of each", refused.Load(), runs)
			}
			w.check(s.push("main", l.main, adding(blob(4, 100), l.main)))
		})
	}
}
