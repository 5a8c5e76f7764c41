package maintain

import (
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

// DefaultSweepRate visits three million repositories in under a day.
const DefaultSweepRate = 50

// SweepEvery runs [Service.SweepAll] in the background once a period, if ours
// says that it is this server's turn. In between it makes no storage request.
//
// Periods are counted on the calendar and not from the start of the process, so
// that frequent restarts cannot put a sweep off for ever.
func (s *Service) SweepEvery(period time.Duration, perSecond float64, ours func() bool) {
	s.work.Go(func() {
		for clock.Sleep(s.ctx, time.Until(time.Now().Truncate(period).Add(period))) {
			if !ours() {
				continue
			}
			log := s.config.Log
			tour, err := s.SweepAll(s.ctx, perSecond, func(line string) { log.Debug("sweeping", "progress", line) })
			result := []any{"visited", tour.Visited, "collected", tour.Collected, "failed", tour.Failed, "deleted_bytes", tour.DeletedBytes}
			switch {
			case s.ctx.Err() != nil:
			case err != nil || tour.Failed > 0:
				s.metrics.failures.WithLabelValues(string(taskSweep)).Inc()
				log.Warn("the sweep of idle repositories was incomplete", append(result, "error", err)...)
			default:
				log.Info("swept idle repositories", result...)
			}
		}
	})
}
