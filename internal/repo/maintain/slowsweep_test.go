package maintain

import (
	"context"
	"fmt"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// The wait is by the world's fake clock. The sweep collects one repository after another.
func TestSweepOfManyIdleRepositoriesEndsInTime(t *testing.T) {
	const repos, call, limit = 40, 30 * time.Millisecond, 15 * time.Second
	var err error
	inWorld(t, func(w *world) {
		s := w.start()
		for i := range repos {
			r := s.on(wal.Repo(fmt.Sprint("small/", i)))
			first := r.push("main", git.ID{}, adding(blob(i, 10)))
			r.push("main", first, adding(blob(repos+i, 10)))
		}
		w.outliveRetention()
		sweeper := w.start()
		sweeper.client.Intercept(func(_ context.Context, _ buckettest.Call, apply func() error) error {
			time.Sleep(call)
			return apply()
		})
		begun := time.Now()
		report := must(sweeper.SweepAll(w.Context(), 1000, func(string) {}))
		if report.Visited != repos || report.Failed > 0 {
			w.Fatalf("the sweep did %+v", report)
		}
		if took := time.Since(begun); took > limit {
			err = fmt.Errorf("the sweep took %v for %+v, at %v a call", took, report, call)
		}
	})
	knownbug.Shows(t, "slow-sweep", err)
}
