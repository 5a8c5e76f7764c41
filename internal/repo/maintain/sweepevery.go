package maintain

import (
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/repo/jobs"
)

// DefaultSweepRate visits three million repositories in under an hour.
const DefaultSweepRate = 1000

// SweepEvery runs [Service.SweepAll] in the background once a period, if ours
// says that it is this server's turn. In between it makes no storage request.
//
// Periods are aligned to the clock and not to the start of the process, so that
// frequent restarts cannot postpone a sweep for ever.
func (s *Service) SweepEvery(period time.Duration, perSecond float64, ours func() bool) {
	s.work.Go(func() {
		for clock.Sleep(s.ctx, time.Until(time.Now().Truncate(period).Add(period))) {
			if !ours() {
				continue
			}
			log := s.config.Log
			report, err := s.sweepRepos(s.ctx, perSecond, false, func(line string) { log.Debug("sweeping", "progress", line) })
			result := []any{"visited", report.Visited, "collected", report.Collected, "failed", report.Failed, "deleted_bytes", report.DeletedBytes}
			switch {
			case s.ctx.Err() != nil:
			case err != nil || report.Failed > 0:
				s.jobs.Metrics.Failures.WithLabelValues(string(jobs.TaskSweep)).Inc()
				log.Warn("the sweep of idle repositories was incomplete", append(result, "error", err)...)
			default:
				log.Info("swept idle repositories", result...)
			}
		}
	})
}
