package flow

import (
	"math"
	"time"

	"kedge.dev/kedge/internal/base/credit"
)

// A stage shows a backlog only once pushes have reached it. So in a lasting overload each moment of full credit would let in
// all the clients that are repeating, and those would wait for longer than a verdict may take. Once refusals have gone on
// for overloadTime, and until surgeMemory after the last, the pushes in progress therefore have a credit too.
const (
	surgeMemory = 10 * time.Second
	// It is full while they will take under allowedSurge, at the rate at which they have ended in about surgeRateTime.
	allowedSurge  = 1500 * time.Millisecond
	surgeStep     = 50 * time.Millisecond
	surgeRateTime = 2 * time.Second
)

// A surge is guarded by Controller.mu.
type surge struct {
	// The other credits' refusals began at since, and count until some time. Its own do not, or a slow store would keep it on.
	since, until time.Duration
	// ended is the pushes that have, as of endedAt. It fades.
	ended   float64
	endedAt time.Duration
}

func (s *surge) noteRefusal() {
	if now() >= s.until {
		s.since = now()
	}
	s.until = now() + surgeMemory
}

func (s *surge) lately() float64 {
	return s.ended * math.Exp(float64(s.endedAt-now())/float64(surgeRateTime))
}

func (s *surge) noteEnd() { s.ended, s.endedAt = s.lately()+1, now() }

// surgeCreditLocked makes no exception for an outage, since an overloaded store stalls too.
func (c *Controller) surgeCreditLocked() credit.Credit {
	s := &c.ledger.surge
	if now() >= s.until || s.until-surgeMemory < s.since+overloadTime {
		return credit.Full
	}
	backlog := float64(surgeRateTime) * float64(c.root.pushing.requests) / max(1, s.lately())
	return credit.Of(time.Duration(backlog), allowedSurge, surgeStep)
}
