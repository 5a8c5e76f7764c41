package flow

import (
	"runtime/metrics"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// The window holds the requests that the server ends in windowTime, and at least minWindowPerPlace for each processor.
	windowTime        = 500 * time.Millisecond
	minWindowPerPlace = 128
	// The best rate that has been seen loses one part in rateDecay for each windowTime.
	rateDecay = 8
	// For overloadTime after a refusal, only one part in queuedShare of what the window holds may be waiting for a processor.
	// That keeps the processors busy while the others wait for storage.
	queuedShare = 6
	// Each step of the log wakes a wave of requests, which may pass that for waveTime. Otherwise the refusals after one stall would never end.
	waveTime = 60 * time.Millisecond
	// However busy the server is, leastOpenPerPlace may be in progress for each processor.
	leastOpenPerPlace = 8
	// A push that has had its listing is turned away only by hopelessWindows times what the window holds. A client may list
	// early or not at all, and what is let in beyond that would not end before it gave up.
	hopelessWindows = 2
	// While the processors are idle, that takes a mean wait of briefOutage.
	briefOutage = 5 * time.Second
	// An outage may still last if it did within outageLag. After it, backlogSlack times the pushes that it left may be in progress.
	outageLag    = time.Second
	backlogSlack = 2
)

// A window bounds the requests of small pushes that are in progress, by the rate at which they end. So it holds whatever
// is short: processors, the log or the bucket. A push that finds it full is turned away at once, since a wait would
// take memory and serve no more of them. It is also full for a repository whose replica or primary is behind with
// the pushes that have ended. It is guarded by Controller.mu.
type window struct {
	// arrivals is the sum of the times at which those in progress arrived. It may wrap around.
	arrivals time.Duration
	// ended counts those that have ended in the present period, which began at since. Best is the most of a recent one.
	ended, best int
	since       time.Duration
	// queued counts those that are waiting for a turn at a processor. Runnable is the goroutines that were waiting for
	// one at the last tick, by countRunnable: the log and the calls to the bucket take no turns.
	queued, runnable int
	countRunnable    func() int
	// overloadedUntil is overloadTime after the last refusal. LastPrompt is when those in progress were last seen to be young.
	overloadedUntil, lastPrompt time.Duration
	// lastCalm is when few were last seen to be waiting for a processor.
	lastCalm time.Duration
	// lastUnqueued is when a push's later request last found hardly any waiting for one.
	lastUnqueued time.Duration
	// backlog is the most that were in progress during a recent outage.
	backlog int
}

// pushing is an account's part of the window.
type pushing struct {
	// requests includes those of the accounts below, and children counts the ones that have any.
	requests, children int
}

func (w *window) advance() {
	for ; now()-w.since >= windowTime; w.since += windowTime {
		w.best = max(w.ended, w.best-w.best/rateDecay-1, 0)
		w.ended = 0
		if w.best == 0 {
			w.since = now() - windowTime
		}
	}
}

// isWindowFullLocked is slow to say so the first time, since a burst or a stall should cost nobody a push.
func (c *Controller) isWindowFullLocked() bool {
	w, open, places := &c.window, c.root.pushing.requests, c.queues[processors].places
	w.advance()
	holds := max(w.best, w.ended)
	crowded := open >= max(holds, minWindowPerPlace*places)
	busy := w.queued+w.runnable > max(holds/queuedShare, places)
	if !busy {
		w.lastCalm = now()
	}
	if now() < w.overloadedUntil {
		return crowded || now()-w.lastCalm > waveTime
	}
	// Requests that have only just come say nothing of the server's rate.
	if open == 0 || w.meanAge(open) < windowTime/2 {
		w.lastPrompt = now()
		return false
	}
	return crowded || (busy && open >= holds && now()-w.lastPrompt > overloadTime)
}

// isHopelessLocked reports whether far more is in progress than the server ends, and that is no burst.
func (c *Controller) isHopelessLocked() bool {
	w, open := &c.window, c.root.pushing.requests
	w.advance()
	holds := max(w.best, w.ended, minWindowPerPlace*c.queues[processors].places)
	if w.queued <= c.queues[processors].places {
		w.lastUnqueued = now()
	}
	tooOld := briefOutage
	if now()-w.lastUnqueued > windowTime {
		tooOld = windowTime
	}
	return open >= hopelessWindows*holds && (now() < w.overloadedUntil || w.meanAge(open) >= tooOld)
}

func (w *window) meanAge(open int) time.Duration {
	return (time.Duration(open)*now() - w.arrivals) / time.Duration(open)
}

func (t *Ticket) findsNoRoomLocked(stage Stage) bool {
	if stage == ContinuesPush {
		return t.c.isHopelessLocked()
	}
	return t.logIsBehind || t.c.isWindowFullLocked()
}

func countRunnable() int {
	sample := [1]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample[:])
	return int(sample[0].Value.Uint64())
}

// isBelowShare reports whether an account has less than an equal share of the window's requests, at any level of the tree.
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

// joinsBacklogLocked measures what an outage leaves, and reports whether that explains all that is in progress.
func (t *Ticket) joinsBacklogLocked(sinceOutage time.Duration) bool {
	w, open := &t.c.window, t.c.root.pushing.requests
	// An outage leaves the processors idle. A server that is short of them only hears late from its store.
	if sinceOutage < outageLag && w.queued <= leastOpenPerPlace*t.c.queues[processors].places {
		w.backlog = max(w.backlog, open+1)
	} else if sinceOutage >= catchUpTime && open <= w.backlog/(2*backlogSlack) {
		w.backlog = open
	}
	catchingUp := sinceOutage < catchUpTime || t.account.entrances[StartsPush].isCatchingUp()
	return catchingUp && open < backlogSlack*w.backlog
}

// admitPush counts a push's request until it ends. What an outage has left is no overload, and has [Ticket.enter] alone.
// A knock has no token, so nothing says whose share it is, and it is never turned away here.
func (t *Ticket) admitPush(stage Stage) error {
	if !stage.isOfPush() {
		return nil
	}
	sinceOutage := catchUpTime
	if t.c.config.SinceOutage != nil {
		sinceOutage = t.c.config.SinceOutage()
	}
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	explained := t.account != nil && t.joinsBacklogLocked(sinceOutage)
	switch {
	case t.account == nil:
	case !explained && t.findsNoRoomLocked(stage) && !t.account.isBelowShare(leastOpenPerPlace*t.c.queues[processors].places):
		t.c.window.overloadedUntil = now() + overloadTime
		t.c.cuts.WithLabelValues("time").Inc()
		return cost.ErrBusy
	default:
		t.inWindow = true
		t.countPushingLocked(1)
	}
	return nil
}

// turnedAway keeps a request out of the rate.
func (t *Ticket) turnedAway() {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	t.leaveWindowLocked(false)
}

// leaveWindowLocked may be repeated.
func (t *Ticket) leaveWindowLocked(served bool) {
	if !t.inWindow {
		return
	}
	t.inWindow = false
	t.countPushingLocked(-1)
	if served {
		t.c.window.advance()
		t.c.window.ended++
	}
}

func (t *Ticket) countPushingLocked(change int) {
	t.c.window.arrivals += time.Duration(change) * t.arrived
	for a := t.account; a != nil; a = a.parent {
		wasIdle := a.pushing.requests == 0
		a.pushing.requests += change
		if a.parent != nil && (wasIdle || a.pushing.requests == 0) {
			a.parent.pushing.children += change
		}
	}
}
