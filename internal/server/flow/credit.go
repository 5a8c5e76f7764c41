package flow

import (
	"runtime"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
)

const (
	// The processors' credit is full up to a backlog of usualBacklog, which keeps them busy between the log's steps, and halves with each more.
	usualBacklog = 50 * time.Millisecond
	// A push's goroutines wait to run about wakings times.
	wakings = 8
	// A burst should cost nobody a push. So the first is refused only at burstBacklog, and only once there has been a backlog
	// for overloadTime, or burstPerPlace are waiting for each processor. A burst has at most one part in burstShare of the sockets.
	burstBacklog  = 500 * time.Millisecond
	burstPerPlace = 128
	burstShare    = 4
	// Whatever the credit, standingPerPlace requests may be in progress for each processor.
	standingPerPlace = 8
	// A push that has had its listing has listedFactor times the credit. It is refused only if refusing listings does not help.
	listedFactor = 32
	// The processors' backlog swings by more than that. So their credit gets the factor twice if the listing was on the same connection.
	// The memory's credit is full until a request has waited for allowedMemoryWait, and halves with each memoryWaitStep more.
	allowedMemoryWait = time.Second
	memoryWaitStep    = 100 * time.Millisecond
	// The averages are over so many requests, and so many ticks.
	timedRequests = 128
	timedTicks    = 16
)

// A ledger admits small pushes by their [credit.Credit], and works out that of the processors.
// A push with no credit is turned away at once, since a wait would take memory and serve no more of them. It is guarded by Controller.mu.
type ledger struct {
	// balance is what the pushes that were turned away have earned.
	balance credit.Credit
	// queued counts the requests that are waiting for a turn at a processor, as of queuedAt.
	queued   int
	queuedAt time.Duration
	// busy is for how long any has been queued since the last one ended. Gap is its average, and so the time that one takes of a full server.
	busy, gap time.Duration
	// lateness is the average time that a tick has waited to run. That is the wait of all that takes no turns, such as the log's work.
	lateness time.Duration
	// stalled counts those that were in progress when none was last queued, and there had been no backlog for a while.
	// After an outage they all want a processor at once.
	stalled int
	// lastCalm is when a push last found the credit full, and lastBusy when one did not.
	lastCalm, lastBusy time.Duration
	// overloadedUntil is burstBacklog after one was turned away for lack of processors.
	overloadedUntil time.Duration
	surge           surge
}

func (l *ledger) queue(change int) {
	at := now()
	if l.queued > 0 {
		l.busy += at - l.queuedAt
	}
	l.queued += change
	l.queuedAt = at
}

func (l *ledger) noteEnd() {
	l.queue(0)
	l.gap = average(l.gap, l.busy, timedRequests)
	l.busy = 0
}

func (l *ledger) noteRefusal() { l.overloadedUntil = now() + burstBacklog }

func (l *ledger) isOverloaded() bool { return now() < l.overloadedUntil }

func (l *ledger) backlog(queued int) time.Duration {
	return max(time.Duration(queued)*l.gap, wakings*l.lateness)
}

// pushing is an account's part of the requests in progress.
type pushing struct {
	// requests includes those of the accounts below, and children counts the ones that have any.
	requests, children int
}

// average is over about so many samples. One that a pause of the process has made long counts for little.
func average(mean, sample, samples time.Duration) time.Duration {
	return mean + (min(sample, 4*mean+calmTickGap)-mean)/samples
}

// creditLocked returns that of the processors.
func (c *Controller) creditLocked() credit.Credit {
	l := &c.ledger
	own := credit.Of(l.backlog(l.queued), usualBacklog, usualBacklog)
	if own == credit.Full {
		l.lastCalm = now()
	} else {
		l.lastBusy = now()
	}
	if l.queued == 0 && now()-l.lastBusy > burstBacklog {
		l.stalled = c.root.pushing.requests
	}
	if l.isOverloaded() {
		return own
	}
	excess := l.queued - l.stalled
	isBrief := now()-l.lastCalm < overloadTime && excess < burstPerPlace*c.queues[processors].places
	isBurst := isBrief || l.backlog(excess) <= burstBacklog
	if isBurst && int64(excess) <= c.pools[sockets].capacity/burstShare {
		return credit.Full
	}
	return own
}

// memoryCreditLocked goes by the line for small memory. The one that an outage leaves is no backlog.
func (c *Controller) memoryCreditLocked() credit.Credit {
	waiters := c.pools[smallMemory].waiters
	if len(waiters) == 0 || c.wasLatelyOut() {
		return credit.Full
	}
	return credit.Of(now()-waiters[0].made, allowedMemoryWait, memoryWaitStep)
}

// timeTick finds out how long a goroutine that was due at some time has to wait behind all others.
func (c *Controller) timeTick(due time.Duration) {
	runtime.Gosched()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ledger.lateness = average(c.ledger.lateness, now()-due, timedTicks)
}

func (c *Controller) standingCredit() int { return standingPerPlace * c.queues[processors].places }

// isBelowShare reports whether an account has less than an equal share of the requests in progress, at any level of the tree.
func (a *account) isBelowShare(least int) bool {
	share := max(a.at(0).pushing.requests, least)
	for depth := 1; depth <= a.depth; depth++ {
		own := a.at(depth)
		sharers := own.parent.pushing.children
		if own.pushing.requests == 0 {
			sharers++
		}
		share /= sharers
		if own.pushing.requests < share {
			return true
		}
	}
	return false
}

// admitPush counts a push's request until it ends. A knock has no token, so nothing says whose share it is, and it is never turned away here.
func (t *Ticket) admitPush(stage Stage, ofLog credit.Credit) error {
	if !stage.isOfPush() && stage != ContinuesLargePush {
		return nil
	}
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if t.account == nil {
		return nil
	}
	if stage.isOfPush() && t.c.refusesLocked(t, stage, ofLog, true) {
		return cost.ErrBusy
	}
	t.isPush, t.isLargePush = stage.isOfPush(), stage == ContinuesLargePush
	t.countPushingLocked(1)
	return nil
}

// refusesLocked reports whether a push cannot begin, with what it earns and what earlier ones have left. If it can, it pays only if it begins now.
func (c *Controller) refusesLocked(t *Ticket, stage Stage, ofLog credit.Credit, begins bool) bool {
	l := &c.ledger
	own := c.creditLocked()
	ofLog = min(ofLog, c.memoryCreditLocked())
	earned := min(own, ofLog)
	if stage == ContinuesPush && t.followsListing {
		earned = min(own*listedFactor, ofLog)
	}
	if stage == ContinuesPush {
		earned *= listedFactor
	}
	isShort := earned < credit.Full
	if !t.followsListing {
		earned = min(earned, c.surgeCreditLocked())
	}
	if earned >= credit.Full || t.account.isBelowShare(c.standingCredit()) {
		return false
	}
	if l.balance+earned >= credit.Full {
		if begins {
			l.balance += earned - credit.Full
		}
		return false
	}
	l.balance += earned
	if own < credit.Full {
		l.noteRefusal()
	}
	if isShort {
		l.surge.noteRefusal()
	}
	c.refusingUntil.Store(int64(now() + burstBacklog))
	c.refusedPushes.Inc()
	return true
}

// endPushLocked may be repeated.
func (t *Ticket) endPushLocked() {
	if t.isPush {
		t.c.ledger.noteEnd()
	}
	if t.isPush || t.isLargePush {
		t.c.ledger.surge.noteEnd()
		t.countPushingLocked(-1)
	}
	t.isPush, t.isLargePush = false, false
}

func (t *Ticket) countPushingLocked(change int) {
	for a := t.account; a != nil; a = a.parent {
		wasIdle := a.pushing.requests == 0
		a.pushing.requests += change
		if a.parent != nil && (wasIdle || a.pushing.requests == 0) {
			a.parent.pushing.children += change
		}
	}
}
