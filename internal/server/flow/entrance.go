package flow

import (
	"errors"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// A request that begins something new queues as if it had used startRank, behind the small
	// work that has begun. It alone is turned away, after maxStartWait. So an overloaded
	// server finishes what it starts.
	startRank    = 4 * slice
	maxStartWait = 3 * time.Second
	// Starts that have been queueing for overloadTime are not a burst. Then they wait only
	// for overloadedWait, since a long queue that never empties serves no more of them.
	overloadTime   = 2 * time.Second
	overloadedWait = 500 * time.Millisecond
	// An outage of storage leaves a backlog, which is not an overload, though a server that is 98% busy takes four minutes
	// to clear that of 5 s. So for catchUpTime after one, and then until their queue is empty or turns one away,
	// starts go in order of arrival and wait for up to catchUpWait. Any gap between them leaves processors idle, so
	// theirs is at most catchUpGap, and those that have waited for maxStartWait have none.
	catchUpTime = time.Minute
	catchUpWait = 20 * time.Second
	catchUpGap  = slice / 4
	// No brief outage explains a wait of catchUpPatience. Only then is a start paced again, or small memory taken from a request that the server keeps waiting.
	catchUpPatience = catchUpWait / 2
	// An operation's first turn is short, and its work comes round trips later. So those that have
	// waited for backlogWait are let in one by one, and not all in the first quiet moment.
	backlogWait = overloadedWait / 2
)

// An entrance is where an account's operations of one kind wait to begin. It is guarded by Controller.mu.
type entrance struct {
	// waiting counts them, and since is when there were last none.
	waiting int
	since   time.Duration
	// next is when another may begin, and gap is the time between two from a backlog.
	next, gap time.Duration
	// catchingUp says that the queue is what an outage left.
	catchingUp bool
	// paced is off for pushes, which begin on credit.
	paced bool
}

func (e *entrance) isCatchingUp() bool { return e.catchingUp && e.waiting > 0 }

func (c *Controller) wasLatelyOut() bool {
	return c.config.SinceOutage != nil && c.config.SinceOutage() < catchUpTime
}

// enter waits for the first turn of an operation.
func (t *Ticket) enter(stage Stage) error {
	maxWait, handicap := maxStartWait, startRank+time.Duration(stage)
	latelyOut := t.c.wasLatelyOut()
	t.c.mu.Lock()
	e := new(entrance)
	if t.account != nil {
		e = &t.account.entrances[stage]
	}
	if e.waiting == 0 {
		e.since = now()
	} else if now()-e.since > overloadTime {
		maxWait = overloadedWait
	}
	catchingUp := latelyOut || e.isCatchingUp()
	e.catchingUp = catchingUp
	e.waiting++
	t.entrance = e
	e.paced = stage == Starts || catchingUp
	t.c.mu.Unlock()
	ctx := t.ctx
	if catchingUp {
		// The outage may not be over. If it turns out to be a long one, the refusal must not wait.
		var done func()
		ctx, done = t.c.config.Wait(ctx)
		defer done()
		maxWait, handicap = catchUpWait, startRank
	}

	err := t.workUnless(ctx, handicap, maxWait, 0)

	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	e.waiting--
	if errors.Is(err, cost.ErrBusy) && now()-t.arrived >= catchUpWait {
		e.catchingUp = false
	}
	if errors.Is(err, cost.ErrBusy) && stage == StartsPush && !catchingUp {
		t.c.ledger.noteRefusal()
	}
	t.entrance = nil
	return err
}

// pace follows a first turn. The gap widens if other work kept that one waiting well past
// its time, and otherwise narrows, so it settles where the processors are just busy.
func (e *entrance) pace(t *turn, places time.Duration) {
	switch {
	case !e.paced, t.began-t.ticket.arrived <= backlogWait:
		return
	case t.began > e.next+4*tickGap:
		e.gap = min(max(e.gap*5/4, slice/places), 2*startRank/places)
	default:
		e.gap -= e.gap / 256
	}
	if e.catchingUp {
		if waited := t.began - t.ticket.arrived; waited > maxStartWait && waited < catchUpPatience {
			return
		}
		e.gap = min(e.gap, catchUpGap/places)
	}
	e.next = max(e.next, t.began-tickGap) + e.gap
}
