package cluster

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
)

// A server that has just started is filling its cache, and so may be all the others on its machine or in its zone. News of
// it also takes seconds to reach a large fleet, which would have two committers meanwhile. So it takes no role at first,
// and tells its peers from when it will. They then all turn to it at once, as nearly as their clocks agree.
const (
	newcomerTime = 30 * time.Second
	// That time is rounded up to a multiple of settleStep, so that servers which start together change a ranking once.
	settleStep = 10 * time.Second
)

func settleTime() time.Time { return time.Now().Add(newcomerTime + settleStep).Truncate(settleStep) }

// settle ends this server's time as a newcomer, for the sake of peers whose clocks are behind.
func (r *roster) settle(ctx context.Context) {
	if clock.Sleep(ctx, time.Until(time.Unix(r.ownStatus().NewUntil, 0))) {
		r.updateSelf(func(self *status) bool {
			self.NewUntil = 0
			return true
		})
	}
}

// spared returns whom to spare among some servers: the newcomers, unless the others are few, or fewer than they.
func spared(among []status, now time.Time) func(status) bool {
	isNew := func(s status) bool { return s.NewUntil > now.Unix() }
	settled := len(slices.DeleteFunc(slices.Clone(among), isNew))
	canSpare := settled > smallCluster && 2*settled >= len(among)
	return func(s status) bool { return canSpare && isNew(s) }
}

// nextSettling returns when the first of some servers will cease to be a newcomer, or zero.
func nextSettling(among []status, now time.Time) (first int64) {
	for _, s := range among {
		if s.NewUntil > now.Unix() && (first == 0 || s.NewUntil < first) {
			first = s.NewUntil
		}
	}
	return first
}
