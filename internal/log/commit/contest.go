package commit

import (
	"time"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A committer is busy once it has won busyWins swaps in a row, each within busyGap of
	// the last. Other servers can starve against a busy committer.
	busyWins = 4
	busyGap  = time.Second
	// maxPreferredLosses is how many swaps in a row a committer may lose before it yields,
	// if it has reason to think itself the preferred one. The one that stood in for it needs two swaps for each of its last records.
	maxPreferredLosses = 4
	// After announceLosses it announces what is waiting, and races on. The winner is then looking for markers by the time of a yield.
	announceLosses = 2
	// Two that commit for one crowd each write all its entries, which everyone then reads twice. So one of them yields sooner.
	maxCrowdLosses = 2
	// To yield is to make no swap for a while. That lasts as long as yieldWrites writes,
	// about twice what adoption takes, and longer for each further loss.
	yieldWrites = 12
	maxYield    = 2 * time.Second
	// A committer that has announced goes on yielding as long as others make steadySwaps swaps during each yield.
	steadySwaps = 2
	// In a split fleet it races only once in splitRaceGap, in case the winner's other proposers are announcers too.
	splitRaceGap = 30 * time.Second
)

// A swap that takes swapTimeoutWrites times the usual write, within these bounds, is
// given up and tried again. Either attempt may land; entries apply once.
const (
	swapTimeoutWrites = 8
	minSwapTimeout    = 400 * time.Millisecond
	// It doubles with each swap that gets no answer, but must leave a push time for another.
	maxSwapTimeout = 16 * minSwapTimeout
)

// A contest is a committer's recent wins and losses. They decide who tries again after a lost
// swap, and who yields. If everyone tried again, most swaps would be lost, and nobody
// would win for long enough to adopt the others' entries.
type contest struct {
	*step
	writes *estimate
	// wins, losses and unanswered each count swaps in a row.
	wins, losses, unanswered int
	// setbacks counts the losses since the log last gained by a win, or since a streak of busyWins with no loss. Rivals
	// could otherwise each win a few swaps that link nothing, in turn, and neither would yield.
	setbacks, streak  int
	lastWin, lastLoss time.Time
	// failed is the nonce of an index whose swap ended in an error that was no timeout, until the read that follows it.
	failed wal.Nonce
	// givenUp, unless zero, is the number of the last swap that got no answer.
	givenUp uint64
	// lastForward is when a peer last chose this server as its committer.
	lastForward time.Time
	// lastShared is when a rival was last seen to log this server's proposals together with others.
	lastShared time.Time
	yieldUntil time.Time
	// yieldedAt is the head with which the last yield began, until the read that follows it.
	yieldedAt Head
}

// A reaction is what a committer does about its rivals.
type reaction uint8

const (
	raceOn reaction = iota
	announceAndRace
	yield
)

func (c *contest) newcomer() bool { return c.wins+c.losses+c.unanswered == 0 }

func (c *contest) winning() bool { return c.wins > 0 && c.losses+c.unanswered == 0 }

func (c *contest) justWon() bool { return c.wins > 0 && c.since(c.lastWin) < c.writes.stretch(busyGap) }

func (c *contest) busy() bool { return c.wins >= busyWins && c.justWon() }

// smooth is true of a busy committer whose swaps are answered. It knows how long a call should take.
func (c *contest) smooth() bool { return c.busy() && c.unanswered == 0 }

func (c *contest) leading(now time.Time) bool {
	return c.wins > 0 && c.losses == 0 && (c.wins >= busyWins || now.Sub(c.lastLoss) > linger)
}

// split reports whether the winner has proposers of its own, and adopts this server's. A race would then only delay both.
func (c *contest) split() bool { return c.since(c.lastShared) < busyGap }

func (c *contest) yielding() bool { return !c.due(c.yieldUntil) }

func (c *contest) swapTimeout() time.Duration {
	first := max(minSwapTimeout, min(swapTimeoutWrites*c.writes.time, c.writes.stretch(maxYield)))
	return min(first<<min(c.unanswered, 4), max(first, maxSwapTimeout))
}

// won is told whether the swap linked nothing.
func (c *contest) won(empty bool) {
	if !c.justWon() {
		c.wins = 0
	}
	c.wins++
	c.streak++
	if !empty || c.streak >= busyWins {
		c.setbacks = 0
	}
	c.losses, c.unanswered = 0, 0
	c.lastWin = c.now
	c.yieldUntil = time.Time{}
}

// lost is told whether this server has just been adopting markers, and whether those were a crowd's.
func (c *contest) lost(adopting, forCrowd bool) reaction {
	c.losses++
	c.setbacks++
	c.streak = 0
	c.lastLoss = c.now
	needed := adopting || c.since(c.lastForward) < busyGap
	// Several servers may be needed at once, and a slow store leaves them no time to fight it out.
	preferred := c.busy() || (needed && !c.writes.slow())
	switch {
	case !preferred || c.setbacks > maxPreferredLosses || (c.setbacks > maxCrowdLosses && forCrowd):
		return yield
	case c.losses == announceLosses:
		return announceAndRace
	}
	return raceOn
}

// noAnswer spaces out the attempts on a store that is failing or throttling.
func (c *contest) noAnswer(index wal.Nonce, timedOut bool) {
	if !timedOut {
		c.failed = index
	}
	c.unanswered++
	if c.unanswered > 1 {
		c.yieldUntil = c.now.Add(jitter(min(maxYield, c.writes.time<<min(c.unanswered, 5))))
	}
}

// lostUntold reports whether a read shows that another swap was made in place of one that failed.
// Ceph answers the loser of a close race with a plain error. A swap that timed out does not
// count: on a slow store, rivals must go on waiting longer until one hears that it has won.
func (c *contest) lostUntold(before, read Head, landed bool) bool {
	failed := c.failed
	c.failed = wal.Nonce{}
	if failed == (wal.Nonce{}) || landed || read.Index.Nonce == failed || read.Index.Swaps <= before.Index.Swaps {
		return false
	}
	c.unanswered = max(0, c.unanswered-1)
	return true
}

// arrived notes a new request. Idle says that the committer had no other.
func (c *contest) arrived(from origin, idle bool) reaction {
	switch {
	case from == forwarded:
		c.lastForward = c.now
		gap := busyGap
		if c.split() {
			gap = splitRaceGap
		}
		if c.losses > 0 && c.since(c.lastLoss) > gap && !c.writes.slow() {
			// The yield ends too. Only a loser announces, so nobody would commit during the rest of it.
			c.losses, c.setbacks = 0, 0
			c.yieldUntil = time.Time{}
		}
	case from == local && c.losses > 0 && c.wins == 0 && idle:
		// Someone else was winning a moment ago, and probably still is.
		c.losses, c.setbacks = 1, 1
		return yield
	}
	return raceOn
}

// awaitsAdoption reports, after a yield, whether another server is committing steadily, and so is adopting
// what this one has announced. No wait is long enough to justify racing it. Whatever makes one
// server late makes them all late, and then nobody would lead for long enough to adopt the rest.
func (c *contest) awaitsAdoption(read Head, announced bool) bool {
	before := c.yieldedAt
	c.yieldedAt = Head{}
	if !announced || c.losses == 0 || !before.Known() || read.Index.Swaps < before.Index.Swaps+steadySwaps {
		return false
	}
	c.losses, c.setbacks = 1, 1
	return true
}

func (c *contest) yield(at Head) {
	c.wins = 0
	c.yieldedAt = at
	c.yieldUntil = c.now.Add(jitter(min(c.writes.stretch(maxYield), c.writes.time*yieldWrites*time.Duration(c.losses))))
}

// timed takes a write's time and size. A yield is cut short if the store is no longer slow.
func (c *contest) timed(took time.Duration, size int) {
	recovered := c.writes.leap(took, size)
	if end := c.now.Add(yieldWrites * c.writes.time); recovered && end.Before(c.yieldUntil) {
		c.yieldUntil = end
	}
}

// jitter returns between three and five quarters of d.
func jitter(d time.Duration) time.Duration { return d*3/4 + random.Below(d/2+1) }
