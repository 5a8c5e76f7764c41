package maintain

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// ErrNoRepository means that nothing was ever logged under a name.
var ErrNoRepository = errors.New("repository not found")

// Options adjust [Service.GC].
type Options struct {
	// DryRun reports what there is to collect, and writes nothing.
	DryRun bool
}

// A Report says what [Service.GC] did, or would do.
type Report struct {
	Repo   wal.Repo `json:"repo"`
	DryRun bool     `json:"dry_run"`
	// Position, Oldest, Packs and PackBytes describe the repository afterwards.
	Position  wal.Position `json:"position"`
	Oldest    wal.Position `json:"oldest_position"`
	Packs     int          `json:"packs"`
	PackBytes int64        `json:"pack_bytes"`
	// Purged says that a deleted repository was removed for good.
	Purged bool `json:"purged"`
	// Garbage is the stored objects that no retained ref reached.
	GarbageObjects int   `json:"garbage_objects"`
	GarbageBytes   int64 `json:"garbage_bytes"`
	WrittenBytes   int64 `json:"written_bytes"`
	// In a dry run these count only what is superseded or abandoned already.
	DeletedKeys    int   `json:"deleted_keys"`
	DeletedBytes   int64 `json:"deleted_bytes"`
	AbortedUploads int   `json:"aborted_uploads"`
}

func (r *Report) addGarbage(v *survey, start, end int) {
	for i := start; i < end; i++ {
		r.GarbageObjects += v.files[v.first+i].Len() - v.live.Slice(i, i+1).Len()
		r.GarbageBytes += v.garbageBytes(i)
	}
}

// GC repacks and collects a repository now, and returns once all that may be
// deleted is. It tells progress of each step, in a line for a person.
//
// It is safe on any server, but belongs on the primary: elsewhere the primary's
// merges can overtake a long collection, which then starts again.
func (s *Service) GC(ctx context.Context, repo wal.Repo, o Options, progress func(string)) (Report, error) {
	j := s.newJob(repo, requestedAttempts, progress)
	defer j.close()
	j.report.DryRun = o.DryRun
	if head, err := j.replica.ConfirmHead(ctx); err != nil || head.Index.Position == 0 {
		return j.report, cmp.Or(err, ErrNoRepository)
	}
	err := s.inHeavyLane(ctx, repo, func() error {
		if o.DryRun {
			return j.dryRun(ctx)
		}
		return j.gc(ctx)
	})
	if err == nil {
		err = j.confirmed(ctx, j.describe)
	}
	return j.report, err
}

func (j *job) gc(ctx context.Context) error {
	now, err := j.readClock(ctx)
	if err != nil {
		return err
	}
	if err := errors.Join(j.expireBranches(ctx, now), j.releaseHolds(ctx, math.MaxInt)); err != nil {
		return err
	}
	err = j.step(ctx, taskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		return j.revokeAbandoned(ctx, snap.State, now)
	})
	if err != nil {
		return err
	}
	purged, err := j.purge(ctx, now)
	if err == nil && !purged {
		err = j.collectAll(ctx, now)
	}
	if err != nil {
		return err
	}
	j.progressf("Writing a checkpoint")
	if err := j.checkpoint(ctx); err != nil {
		return err
	}
	plan, err := j.planSweep(ctx)
	if err != nil {
		return err
	}
	plan.now = now
	return j.sweep(ctx, plan)
}

// readClock returns the bucket's time, which only a write reveals. The entry
// that it writes also gives a time to all earlier ones, which in an idle repository
// may have none yet.
func (j *job) readClock(ctx context.Context) (now time.Time, err error) {
	err = j.step(ctx, taskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		if err := j.propose(ctx, snap.State, wal.Entry{Revoke: &wal.Revoke{}}); err != nil {
			return err
		}
		head, err := commit.ReadHead(ctx, j.config.Bucket, j.repo, commit.Head{})
		if err != nil {
			return err
		}
		now = head.Modified
		return nil
	})
	return now, err
}

func (j *job) purgeable(s *wal.State, now time.Time) bool {
	return s.Life != wal.Alive && s.Changed <= j.horizon(s, now)
}

// purge removes a repository that has been deleted for the retention window, or
// whose creation never completed.
func (j *job) purge(ctx context.Context, now time.Time) (purged bool, err error) {
	var proposedAt wal.Position
	err = j.step(ctx, taskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		// An accepted purge forgets its own verdict, so only the state can tell.
		purged = proposedAt > 0 && snap.Purged > proposedAt
		if purged || !j.purgeable(snap.State, now) {
			return nil
		}
		proposedAt = snap.Position
		purge := &wal.Purge{Deleted: snap.Changed, ExpiredKeys: snap.Timeline.Reached(now.Add(-wal.KeyLifetime))}
		_, err := j.submit(ctx, snap.State, wal.Entry{Purge: purge})
		return cmp.Or(err, errOvertaken)
	})
	j.report.Purged = purged
	return purged, err
}

// collectAll leaves no garbage in the log, and closes the generation of all
// that it has replaced.
func (j *job) collectAll(ctx context.Context, now time.Time) error {
	if err := j.step(ctx, taskFold, j.fold); err != nil {
		return err
	}
	err := j.step(ctx, taskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if collecting(snap.State) {
			return cmp.Or(j.drop(ctx, snap), errOvertaken)
		}
		v, err := j.survey(ctx, snap, 0, len(mergeable(snap.State)), j.horizon(snap.State, now))
		if err != nil {
			return err
		}
		start, end := v.anyGarbage()
		return j.condemn(ctx, v, start, end)
	})
	if err != nil {
		return err
	}
	if err := j.step(ctx, taskRescue, j.drop); err != nil {
		return err
	}
	if err := j.mergeAll(ctx); err != nil {
		return err
	}
	return j.step(ctx, taskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		return j.propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
	})
}

// dryRun fills in the report of a dry run. It cannot read the bucket's clock
// without writing, and so uses this server's.
func (j *job) dryRun(ctx context.Context) error {
	now := time.Now()
	err := j.step(ctx, taskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		head, err := commit.ReadHead(ctx, j.config.Bucket, j.repo, commit.Head{})
		if err != nil {
			return err
		}
		horizon := j.horizon(snap.State, now)
		if head.Modified.Unix() < now.Add(-j.config.Retain).Unix() {
			horizon = snap.Position
		}
		if snap.Life != wal.Alive && snap.Changed <= horizon {
			j.report.Purged, j.report.GarbageBytes = true, sum(sizes(snap.Packs))
			return nil
		}
		v, err := j.survey(ctx, snap, 0, len(snap.Packs), horizon)
		if err == nil {
			j.report.addGarbage(v, 0, len(v.packs))
		}
		return err
	})
	if err != nil {
		return err
	}
	plan, err := j.planSweep(ctx)
	if err != nil {
		return err
	}
	plan.open++
	return j.sweep(ctx, plan)
}

func (j *job) describe(_ context.Context, snap *replica.Snapshot) error {
	j.report.Position, j.report.Oldest = snap.Position, history.OldestReadable(snap.State)
	j.report.Packs, j.report.PackBytes = len(snap.Packs), sum(sizes(snap.Packs))
	return nil
}
