package maintain

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// cursorKey holds the key after which SweepAll resumes, or nothing.
	cursorKey = "maintain/cursor"
	// periodCursorKey is that of the periodic sweep. It takes days, and one that is asked for meanwhile must visit every name.
	periodCursorKey = "maintain/period-cursor"
	// cursorGap is how often the cursor is saved.
	cursorGap = time.Second
	// A sweep that is held up may make up for 1/burstsPerSecond of a second.
	burstsPerSecond = 10
)

// A SweepReport says what [Service.SweepAll] did.
type SweepReport struct {
	Visited      int   `json:"visited"`
	Collected    int   `json:"collected"`
	Failed       int   `json:"failed"`
	DeletedBytes int64 `json:"deleted_bytes"`
}

// SweepAll does for idle repositories what activity does for the others. It
// visits at most perSecond of them a second, in order, and keeps its place in
// the bucket, so the next call carries on where an interrupted one stopped.
//
// This server lists the bucket, and each repository is visited by its primary. A server collects many small ones at once, and two others.
//
// A repository with nothing to collect costs one read, and its records if it is too small for a
// checkpoint. A tombstone costs none.
//
// If it has only waited behind other work for maxQueueWait, it names the repositories that were waiting, and counts them as failed.
func (s *Service) SweepAll(ctx context.Context, perSecond float64, progress func(string)) (SweepReport, error) {
	// In a long outage it ends, or it would go on to fail at one repository after another.
	ctx, done := bucket.Wait(ctx, s.config.Bucket)
	defer done()
	report, err := s.sweepRepos(ctx, perSecond, true, progress)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, bucket.ErrUnavailable) {
		err = cause
	}
	return report, err
}

// sweepRepos waits for every turn unless it was asked for.
func (s *Service) sweepRepos(ctx context.Context, perSecond float64, asked bool, progress func(string)) (report SweepReport, err error) {
	cost.Of(ctx).Pause()
	ctx = cost.With(ctx, cost.Free{}) // Many goroutines use it, and each visit has its own meter.
	key := periodCursorKey
	if asked {
		key = cursorKey
	}
	after, _, err := s.config.Bucket.Get(ctx, key, bucket.Absent)
	if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return report, fmt.Errorf("read cursor: %w", err)
	}
	now, err := s.saveCursor(ctx, key, string(after))
	if err != nil {
		return report, err
	}
	limiter := rate.NewLimiter(rate.Limit(perSecond), max(1, int(perSecond/burstsPerSecond)))
	began := time.Now()
	limiter.AllowN(began, limiter.Burst()) // The first visit does not wait, but takes its token.
	peers, _ := s.config.Replicas.Peers()
	v := newVisits(ctx, &report, len(peers.Rank("")), string(after), progress)
	defer v.abandon()
	var savedAt time.Time
	all := lister{s.config.Bucket, s.config.Log}
	for inv, err := range all.inventories(ctx, string(after)) {
		if err != nil {
			return report, err
		}
		next := visit{Inventory: inv, Now: now, Asked: asked}
		v.run(inv.Repo, func(ctx context.Context) (*Report, error) {
			next.Elapsed = time.Since(began)
			collected, err := s.visitAnywhere(ctx, next)
			if err != nil && !asked && ctx.Err() == nil { // Nobody sees its progress.
				s.config.Log.Warn("the sweep has skipped a repository", "repo", inv.Repo, "error", err)
			}
			return collected, err
		})
		report.Visited++
		if err := limiter.Wait(ctx); err != nil {
			return report, err
		}
		if time.Since(savedAt) >= cursorGap {
			if now, err = s.saveCursor(ctx, key, v.cursor()); err != nil {
				return report, err
			}
			savedAt = time.Now()
			progress(fmt.Sprintf("Visited %d repositories, up to %s", report.Visited, inv.Repo))
		}
		if err := ctx.Err(); err != nil {
			return report, err
		}
	}
	v.awaitAll()
	if err := sweepMarkers(ctx, s.env, wal.MarkerPrefix, now, new(Report)); err != nil {
		return report, err
	}
	if err := s.resweepAll(ctx); err != nil {
		return report, err
	}
	if err := s.Forks.SweepStrays(ctx); err != nil {
		return report, err
	}
	// A fault of the trail's must not keep the next sweep from beginning at the first name.
	freed, errAudit := s.trail().Sweep(ctx, now)
	report.DeletedBytes += freed
	_, err = s.saveCursor(ctx, key, "")
	return report, errors.Join(errAudit, err)
}

// saveCursor also returns the bucket's time.
func (s *Service) saveCursor(ctx context.Context, key, after string) (time.Time, error) {
	if err := s.config.Bucket.Put(ctx, key, strings.NewReader(after), int64(len(after))); err != nil {
		return time.Time{}, fmt.Errorf("save cursor: %w", err)
	}
	_, info, err := s.config.Bucket.Get(ctx, key, bucket.Absent)
	return info.Modified, err
}
