package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A purge erases the files that it finds, and no late write brings those back. But a write can also land on a key that the purge
// never saw, if its server was paused or killed. No call to the store can forbid that, so each purged name is swept again, for good.

const (
	// The server that has purged a name sweeps it again after firstResweepGap, and then after twice as long each time, up to lastResweepGap.
	// That outlasts the retries of a write, and soon leaves an idle repository alone. From then on, one server does so for all names.
	firstResweepGap = time.Second
	lastResweepGap  = 16 * time.Second
	resweepGap      = time.Hour
)

// SweepPurged sweeps every purged name again once in resweepGap, if ours says that it is this server's turn.
func (s *Service) SweepPurged(ours func() bool) {
	s.work.Go(func() {
		for clock.Sleep(s.ctx, time.Until(time.Now().Truncate(resweepGap).Add(resweepGap))) {
			if !ours() {
				continue
			}
			s.resweepOrWarn(wal.PurgedPrefix)
		}
	})
}

// ResweepNow is for a writer that a purge of the name has overtaken. If that purge has left no note yet, its own sweeps will follow.
func (s *Service) ResweepNow(name wal.Repo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() == nil {
		s.work.Go(func() { s.resweepOrWarn(wal.PurgedPrefix + string(name) + "/") })
	}
}

func (s *Service) resweepOrWarn(notePrefix string) {
	if err := s.resweepUnder(s.ctx, notePrefix); err != nil && s.ctx.Err() == nil {
		s.config.Log.Warn("cannot look for late writes of what has been purged", "error", err)
	}
}

// resweepSoon is for the names of a purge that has just ended.
func (s *Service) resweepSoon(notes map[wal.Repo]wal.PurgeNote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil || s.config.OwnMachine {
		return
	}
	s.work.Go(func() {
		for gap := firstResweepGap; gap <= lastResweepGap && clock.Sleep(s.ctx, gap); gap *= 2 {
			for name, note := range notes {
				notes[name] = s.resweep(s.ctx, name, note)
			}
		}
	})
}

func (s *Service) resweepAll(ctx context.Context) error { return s.resweepUnder(ctx, wal.PurgedPrefix) }

func (s *Service) resweepUnder(ctx context.Context, notePrefix string) error {
	notes := map[wal.Repo]wal.PurgeNote{}
	for o, err := range bucket.Objects(ctx, s.config.Bucket, notePrefix, "") {
		name, isNote := wal.ParsePurgeNote(o.Key)
		var data []byte
		if isNote {
			data, _, err = s.config.Bucket.Get(ctx, o.Key, bucket.Absent)
		}
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return fmt.Errorf("read the notes of purges: %w", err)
		}
		if note := wal.DecodePurgeNote(data); note.Open > 0 {
			notes[name] = notes[name].Join(note)
		}
	}
	for name, note := range notes {
		s.resweep(ctx, name, note)
	}
	return ctx.Err()
}

// resweep returns the name's latest note. It logs its failure, since another will follow.
func (s *Service) resweep(ctx context.Context, name wal.Repo, note wal.PurgeNote) wal.PurgeNote {
	_ = s.unasked(ctx, name, false, func(ctx context.Context, r routine) (err error) {
		isOutdated := false
		err = r.Step(ctx, jobs.TaskSweep, func(_ context.Context, snap *replica.Snapshot) error {
			isOutdated = snap.Log.Banned.Generation > note.Open
			return nil
		})
		if err == nil && isOutdated {
			// It may be another purge that has moved the ban on. That one has the queue until it has collected.
			err = s.queue.Run(ctx, s.entry(name, jobs.TaskCollect), func() (err error) {
				note, err = remover{collector: collector{job: r.job, now: s.clock.Now()}}.dropLatePushes(ctx, note)
				return err
			})
		} else if err == nil {
			_, err = r.sweepPurged(ctx, note.Open)
		}
		if err == nil {
			_, _, err = r.eraseLFS(ctx, note)
		}
		return err
	})
	return note
}

// dropLatePushes is for a push from before the ban that was logged after the purge. It was refused, but its record has its pack.
func (r remover) dropLatePushes(ctx context.Context, note wal.PurgeNote) (wal.PurgeNote, error) {
	if err := r.Step(ctx, jobs.TaskFold, r.foldIfAlive); err != nil {
		return note, err
	}
	if err := r.closeGeneration(ctx); err != nil {
		return note, err
	}
	next := note
	var err error
	if next.Open, err = r.sweepPurged(ctx, everyGeneration); err != nil {
		return note, err
	}
	if _, err := bucket.Write(ctx, r.Bucket, r.Repo.NewPurgeNote(), next.Encode()); err != nil {
		return note, err
	}
	return next, nil
}

// sweepPurged is a sweep that erases the files of the generations before one, and takes every announcement. It returns the first open generation.
func (j *job) sweepPurged(ctx context.Context, eraseBefore wal.Generation) (wal.Generation, error) {
	plan, err := planSweep(ctx, j)
	if err != nil {
		return 0, err
	}
	plan.eraseBefore = max(plan.eraseBefore, eraseBefore)
	isMarker := func(o bucket.Info) bool { return wal.IsMarkerKey(o.Key) }
	plan.skipsMarkers = true
	errMarkers := deleteWhere(ctx, j.env, bucket.Pages(ctx, j.Bucket, j.Repo.MarkerPrefix(), ""), isMarker, &j.report)
	return plan.open, cmp.Or(errMarkers, plan.sweep(ctx))
}
