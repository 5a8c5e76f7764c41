package maintain

import (
	"context"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// recordSubmodules completes [wal.Submodules]. That of an older repository is due at once. Any writer
// can make one uncertain again, and the scan reads every branch, so that is mended only with a collection.
func (j *job) recordSubmodules(ctx context.Context, collecting bool) error {
	isDue := func(s *wal.State) bool {
		wasNeverMade := !s.Submodules.Complete && s.Submodules.Lapsed == 0
		return s.Life == wal.Alive && (wasNeverMade || (collecting && !s.Submodules.IsCertain()))
	}
	if _, s := j.Replica.Latest(); s == nil || !isDue(s) || j.Replica.Format() < wal.Format9 {
		return nil
	}
	return j.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if !isDue(snap.State) {
			return nil
		}
		scan, err := snap.ScanSubmodules(ctx)
		if err != nil {
			return err
		}
		return j.UntilNotStale(ctx, snap.State, func(ctx context.Context, s *wal.State) (wal.Code, error) {
			return j.Submit(ctx, s, wal.Entry{Touch: &wal.Touch{Submodules: scan}})
		})
	})
}
