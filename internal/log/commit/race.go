package commit

import (
	"time"

	"kedge.dev/kedge/internal/base/random"
)

const (
	// A committer is busy once it has won busyWins swaps in a row, each within busyGap of
	// the last. Other servers can starve against a busy committer.
	busyWins = 4
	busyGap  = time.Second
	// maxPreferredLosses is how many swaps in a row a committer may lose before it yields,
	// if it has reason to think itself the preferred one.
	maxPreferredLosses = 2
	// To yield is to make no swap for a while. That lasts as long as yieldWrites writes,
	// about twice what adoption takes, and longer for each further loss.
	yieldWrites = 12
	maxYield    = 2 * time.Second
	// A committer that has announced goes on yielding, for up to maxAdoptionWait, as long
	// as others make steadySwaps swaps during each yield.
	maxAdoptionWait = time.Second
	steadySwaps     = 2
)

// race is a committer's recent wins and losses. They decide who tries again after a lost
// swap, and who yields. If everyone tried again, most swaps would be lost, and nobody
// would win for long enough to adopt the others' entries.
type race struct {
	// wins, losses and unanswered each count swaps in a row.
	wins, losses, unanswered int
	lastWin, lastLoss        time.Time
	// lastForward is when a peer last chose this server as its committer.
	lastForward time.Time
	yieldUntil  time.Time
}

func (r *race) busyLocked() bool { return r.wins >= busyWins && time.Since(r.lastWin) < busyGap }

func (r *race) leadingLocked() bool {
	return r.wins > 0 && r.losses == 0 && (r.wins >= busyWins || time.Since(r.lastLoss) > linger)
}

func (c *committer) wonLocked() {
	if time.Since(c.lastWin) > busyGap {
		c.wins = 0
	}
	c.wins++
	c.losses, c.unanswered, c.lastWin, c.yieldUntil = 0, 0, time.Now(), time.Time{}
}

func (c *committer) lostLocked() {
	c.losses++
	c.lastLoss = time.Now()
	preferred := c.busyLocked() || time.Since(c.lastForward) < busyGap || time.Since(c.lastFound) < busyGap
	if !preferred || c.losses > maxPreferredLosses {
		c.yieldLocked()
	}
}

// noAnswerLocked spaces out the attempts on a store that is failing or throttling.
func (c *committer) noAnswerLocked() {
	c.unanswered++
	if c.unanswered > 1 {
		c.yieldUntil = time.Now().Add(jitter(c.writeTime << min(c.unanswered, 5)))
	}
}

// arriveLocked notes a new proposal.
func (c *committer) arriveLocked(r *request) {
	switch {
	case r.origin == prewritten:
		c.prewritten++
	case r.origin == forwarded:
		c.lastForward = time.Now()
		if time.Since(c.lastLoss) > busyGap {
			c.losses = 0
		}
	case r.origin == local && c.losses > 0 && c.wins == 0 && !c.hasWorkLocked() && !c.swapping:
		// Someone else was winning a moment ago, and probably still is.
		c.losses = 1
		c.yieldLocked()
	}
}

// awaitAdoptionLocked yields again if another server is committing steadily, and so is
// about to adopt what this one has announced. Winning a swap in one of its pauses would
// only make it lose one, and give every replica another record to read.
func (c *committer) awaitAdoptionLocked(before, now Head) {
	if c.losses == 0 || len(c.queue) == 0 || !before.Known() || now.Index.Swaps < before.Index.Swaps+steadySwaps {
		return
	}
	if m := c.queue[0].marker; m != nil && time.Since(m.since) < maxAdoptionWait {
		c.losses = 1
		c.yieldLocked()
	}
}

func (c *committer) yieldLocked() {
	c.wins, c.stale = 0, true
	c.yieldUntil = time.Now().Add(jitter(min(maxYield, c.writeTime*yieldWrites*time.Duration(c.losses))))
}

func (c *committer) yieldingLocked() bool { return !c.dueLocked(c.yieldUntil) }

// jitter returns between three and five quarters of d.
func jitter(d time.Duration) time.Duration { return d*3/4 + random.Below(d/2+1) }
