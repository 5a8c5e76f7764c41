package flow

import (
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/phase"
)

// Long answers that fill the link build a queue at its narrowest point, in which small answers and
// the log's traffic must wait too. Nobody tells a server how fast its link is. But that queue
// shows in the round trips of all the long answers at once, while one client's slow line shows only
// in its own. So when most of them are delayed, they are together held to a little less than what
// has been getting through. That rate then rises again, until it no longer binds.
const (
	// An answer takes a turn at the link for each linkStepBytes after its first StepBytes.
	linkStepBytes = 128 << 10
	// maxQueueDelay is the longest that packets should wait in the network.
	maxQueueDelay = 3 * time.Millisecond
	// The rate changes at most once in linkWindow, and in windowSteps.
	linkWindow  = 25 * time.Millisecond
	windowSteps = 16
	// Fewer than minSenders connections cannot tell the server's link from their own lines.
	minSenders = 4
	// A delay that outlasts a cut to under half for trialWindows has some other cause, such as a busy host or late
	// acknowledgements. The limit then helps nobody, so there is none for restTime.
	trialWindows = 32
	restTime     = 20 * time.Second
)

// A link paces the long answers. It is guarded by Controller.mu.
type link struct {
	// rate is in bytes a second, or zero while there is no limit. It began at first, and stays above a third of that.
	rate, first float64
	delayed     bool
	// inVain counts the windows that have been delayed since the rate fell to half of first. There is no limit before restUntil.
	inVain    int
	restUntil time.Duration
	// free is when the bytes so far will have left.
	free time.Duration

	// The present window began at began. Delays has the latest of each connection that has sent in it.
	began  time.Duration
	bytes  int64
	delays map[sender]time.Duration
}

type sender struct {
	conn    *Conn
	account *account
	address string
}

// isDisputed reports whether over a quarter of the clients' addresses, or of the accounts at some level of
// the tree, see no delay on any connection. Then the delay is feigned, or is at the far end.
func (l *link) isDisputed() bool {
	for depth := 0; depth <= sharedDepth; depth++ {
		seesDelay := map[any]bool{}
		for from, delay := range l.delays {
			var voter any = from.address
			if depth > 0 && from.account != nil {
				voter = from.account.at(depth)
			}
			if delay >= 0 {
				seesDelay[voter] = seesDelay[voter] || delay > maxQueueDelay
			}
		}
		voters := len(seesDelay)
		maps.DeleteFunc(seesDelay, func(_ any, sees bool) bool { return sees })
		if 4*len(seesDelay) > voters {
			return true
		}
	}
	return false
}

// note takes in some bytes, and the delay on their connection, which is negative if it is not known.
func (l *link) note(at time.Duration, from sender, bytes int64, delay time.Duration) {
	if l.delays == nil {
		l.delays = map[sender]time.Duration{}
	}
	l.bytes += bytes
	l.delays[from] = delay
	if at-l.began < linkWindow || l.bytes < windowSteps*linkStepBytes {
		return
	}
	sent := float64(l.bytes) / (at - l.began).Seconds()
	known := slices.DeleteFunc(slices.Sorted(maps.Values(l.delays)), func(d time.Duration) bool { return d < 0 })
	wasDelayed := l.delayed
	l.delayed = len(known) >= minSenders && known[len(known)/4] > maxQueueDelay
	if l.rate == 0 || l.rate > l.first/2 {
		l.inVain = 0
	} else if l.delayed {
		l.inVain++
	}
	if l.inVain == trialWindows {
		l.restUntil = at + restTime
	}
	switch {
	case at < l.restUntil:
		l.rate = 0
	case len(l.delays) < minSenders || l.rate > 2*sent || at-l.began > time.Second:
		l.rate = 0
	case l.delayed && l.isDisputed():
		l.rate = 0
	case l.delayed && l.rate == 0 && !wasDelayed:
		// What filled the queue was sent faster than the link goes. The next window will show that speed.
	case l.delayed:
		if l.rate == 0 {
			l.rate = sent
			l.first = sent
		}
		// It gives up as much as would empty the queue in four windows.
		cut := min(0.25, 0.02+float64(known[len(known)/4]-maxQueueDelay)/float64(4*linkWindow))
		l.rate = max(l.first/3, min(sent, l.rate)*(1-cut))
	default:
		l.rate *= 1.04
	}
	l.began = at
	l.bytes = 0
	clear(l.delays)
}

// awaitLink comes before a long answer sends more.
func (t *Ticket) awaitLink(bytes int64) error {
	delay := t.conn.queueDelay()
	t.c.mu.Lock()
	l := &t.c.link
	l.note(now(), sender{t.conn, t.account, t.conn.address}, bytes, delay)
	if l.rate == 0 {
		t.c.mu.Unlock()
		return nil
	}
	defer t.timeline.Begin(phase.Sending | phase.OnLink).End()
	done, err := t.useLocked(t.ctx, linkTime, t.used[linkTime], 0)
	// Time that a sleep overshot is made up for, up to one slice.
	begin := max(l.free, now()-slice)
	if err == nil && l.rate > 0 {
		l.free = begin + time.Duration(float64(bytes)/l.rate*float64(time.Second))
	}
	t.c.mu.Unlock()
	time.Sleep(begin - now())
	done()
	return err
}
