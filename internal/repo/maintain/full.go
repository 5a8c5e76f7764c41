package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A collection and a sweep both write before they delete. On a store that is full, they first delete what needs no write.

// objectKinds are the files that are no evidence of what the log was.
var objectKinds = []wal.Kind{wal.KindPack, wal.KindSnapshot, wal.KindGraph, wal.KindPaths, wal.KindTrunk}

// keepEvidence writes what must outlast the log's own files.
func (p *sweepPlan) keepEvidence(ctx context.Context) error {
	if err := p.noteErasure(ctx); err != nil || p.report.DryRun {
		return err
	}
	if err := history.KeepFingerprints(ctx, p.Bucket, p.Repo, p.index); err != nil {
		return fmt.Errorf("keep the log's fingerprints: %w", err)
	}
	return nil
}

// keepEvidenceMakingRoom takes any write that gets nowhere for a sign of a full store, since some only hold it.
func (p *sweepPlan) keepEvidenceMakingRoom(ctx context.Context) error {
	err, before := p.keepEvidence(ctx), p.report.DeletedKeys
	if !errors.Is(err, bucket.ErrUnavailable) {
		return err
	}
	hasObjects := func(o bucket.Info) bool {
		_, isLFS := p.Repo.ParseLFSKey(o.Key)
		return (isLFS || slices.Contains(objectKinds, wal.KindOf(o.Key))) && p.mayDelete(o.Key) && !p.inUse[o.Key]
	}
	errDelete := deleteWhere(ctx, p.env, p.pagesUnder(ctx), hasObjects, &p.report)
	if errDelete != nil || p.report.DeletedKeys == before {
		return errors.Join(err, errDelete)
	}
	return p.keepEvidence(ctx)
}

// A Prober is a wrapper of a bucket that makes no swap while Probe fails.
type Prober interface{ Probe() error }

// planGCIfWritable spares the wait for a change that cannot be logged.
func planGCIfWritable(ctx context.Context, j *job) (*sweepPlan, error) {
	if b, ok := bucket.As[Prober](j.Bucket); ok {
		if err := b.Probe(); err != nil {
			return nil, err
		}
	}
	return planGC(ctx, j)
}

// planGCMakingRoom is planGC. If the store refuses its writes, it sweeps what the log has already given up, and tries again.
func planGCMakingRoom(ctx context.Context, j *job) (*sweepPlan, error) {
	plan, refusal := planGCIfWritable(ctx, j)
	if !errors.Is(replica.CauseOf(refusal), bucket.ErrNoWrites) {
		return plan, refusal
	}
	j.Progressf("The store takes no writes, so what has already been replaced is deleted first")
	plan, err := planSweep(ctx, j)
	if err == nil {
		err = plan.sweep(ctx)
	}
	j.Progressf("Deleted %d files of %d bytes, and %d unfinished uploads", j.report.DeletedKeys, j.report.DeletedBytes, j.report.AbortedUploads)
	if err != nil || j.report.DeletedKeys+j.report.AbortedUploads == 0 {
		return nil, errors.Join(refusal, err)
	}
	// A store may take a while to count what has been deleted.
	for begun := time.Now(); ; clock.Sleep(ctx, time.Second) {
		plan, err = planGCIfWritable(ctx, j)
		if !errors.Is(replica.CauseOf(err), bucket.ErrNoWrites) || ctx.Err() != nil || time.Since(begun) > bucket.GiveUpAfter {
			return plan, err
		}
	}
}
