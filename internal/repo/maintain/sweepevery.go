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
	"kedge.dev/kedge/internal/repo/jobs"
)

// DefaultSweepRate visits three million repositories in under an hour.
const DefaultSweepRate = 1000

const (
	// periodKey says when the last period began whose sweep was begun, and whether that has ended.
	periodKey    = "maintain/period"
	periodFormat = "%d %t\n"
	// Until a period's sweep has ended, it is looked at sweepLooks times in the period, or once in maxSweepLookGap.
	sweepLooks      = 10
	maxSweepLookGap = 5 * time.Minute
	// It is spread over one of periodParts, but makes minSweepRate visits a second at least. That is three million in half a week.
	periodParts  = 2
	minSweepRate = 10
)

var errNotOurs = errors.New("it is another server's turn")

// SweepEvery runs [Service.SweepAll] in the background once a period, if ours says that it is this server's turn. One that
// was missed or interrupted is made up for. Once it has ended, no storage request is made until the next period.
//
// It goes no faster than its period needs, nor than perSecond.
//
// Periods are aligned to the clock and not to the start of the process, so that
// frequent restarts cannot postpone a sweep for ever.
func (s *Service) SweepEvery(period time.Duration, perSecond float64, ours func() bool) {
	s.work.Go(func() {
		first := time.Now().Truncate(period)
		var ended time.Time
		relisted := false
		for clock.Sleep(s.ctx, min(period/sweepLooks, maxSweepLookGap, time.Until(time.Now().Truncate(period).Add(period)))) {
			now := time.Now().Truncate(period)
			if (now.Equal(ended) && relisted) || !ours() {
				continue
			}
			var errRelist error
			if !relisted { // With the lists complete, a purge need not read every log first.
				errRelist = s.Forks.Relist(s.ctx, func(string) {})
				relisted = errRelist == nil
			}
			sweep := func(ctx context.Context) error { return s.sweepSlowly(ctx, period, perSecond, ours) }
			switch err := errors.Join(errRelist, s.sweepPeriod(s.ctx, first, now, sweep)); {
			case err == nil:
				ended = now
			case s.ctx.Err() == nil && !errors.Is(err, errNotOurs):
				s.jobs.Metrics.Failures.WithLabelValues(string(jobs.TaskSweep)).Inc()
				s.config.Log.Warn("the sweep of idle repositories was interrupted; will carry on", "error", err)
			}
		}
	})
}

// sweepPeriod returns once every name has been visited in the period that began at now. If the bucket has no record, that of first has been.
func (s *Service) sweepPeriod(ctx context.Context, first, now time.Time, sweep func(context.Context) error) error {
	note := func(ended bool) error {
		_, err := bucket.Write(ctx, s.config.Bucket, periodKey, fmt.Appendf(nil, periodFormat, now.UnixMilli(), ended))
		return err
	}
	var (
		last  int64
		ended bool
	)
	data, _, err := s.config.Bucket.Get(ctx, periodKey, bucket.Absent)
	if errors.Is(err, bucket.ErrNotFound) && now.Equal(first) {
		return note(true)
	} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if _, err := fmt.Sscanf(string(data), periodFormat, &last, &ended); err != nil || last != now.UnixMilli() {
		// The rest of an earlier sweep comes first, or the last names might never get their turn.
		cursor, _, err := s.config.Bucket.Get(ctx, periodCursorKey, bucket.Absent)
		if len(cursor) > 0 {
			err = sweep(ctx)
		}
		if err == nil || errors.Is(err, bucket.ErrNotFound) {
			err = note(false)
		}
		if err != nil {
			return err
		}
	} else if ended {
		return nil
	}
	if err := sweep(ctx); err != nil {
		return err
	}
	return note(true)
}

// sweepSlowly stops when the turn passes to another server, which carries on from the cursor.
func (s *Service) sweepSlowly(ctx context.Context, period time.Duration, most float64, ours func() bool) error {
	repos := 0
	for page, err := range bucket.Pages(ctx, s.config.Bucket, wal.IndexPrefix, "") {
		if err != nil {
			return err
		}
		repos += len(page)
	}
	perSecond := min(most, max(minSweepRate, float64(periodParts*repos)/period.Seconds()))

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	log := s.config.Log
	report, err := s.sweepRepos(ctx, perSecond, false, func(line string) {
		log.Debug("sweeping", "progress", line)
		if !ours() {
			stop(errNotOurs)
		}
	})
	result := []any{"visited", report.Visited, "collected", report.Collected, "failed", report.Failed, "deleted_bytes", report.DeletedBytes}
	switch {
	case err != nil:
		return cmp.Or(context.Cause(ctx), err)
	case report.Failed > 0:
		s.jobs.Metrics.Failures.WithLabelValues(string(jobs.TaskSweep)).Inc()
		log.Warn("the sweep of idle repositories was incomplete", result...)
	default:
		log.Info("swept idle repositories", result...)
	}
	return nil
}
