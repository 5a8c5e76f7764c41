package commit

import (
	"time"

	"kedge.dev/kedge/internal/base/random"
)

const (
	// A committer with busyWins swaps to its name, each within busyGap of the
	// last, is one against which others can starve.
	busyWins = 4
	busyGap  = time.Second
	// boldLosses is how many swaps in a row a rightful committer may lose
	// before it yields.
	boldLosses = 2
	// A committer yields for yieldWrites writes' time, about twice what adoption
	// takes, and longer for each further loss.
	yieldWrites = 12
	maxYield    = 2 * time.Second
	// One that has announced goes on yielding, for up to adoptionPatience, while
	// the index moves by steadySwaps during each yield.
	adoptionPatience = time.Second
	steadySwaps      = 2
)

// race is how a committer's swaps have been going. It decides who presses on
// after a lost swap and who steps back. If everyone pressed on, most swaps would
// be lost, and nobody would win long enough to adopt the others' entries.
type race struct {
	// wins, losses and unanswered each count swaps in a row.
	wins, losses, unanswered int
	lastWin, lastLoss        time.Time
	// lastForward is when a peer last chose this server as its committer.
	lastForward time.Time
	yieldUntil  time.Time
}

func (r *race) busy() bool { return r.wins >= busyWins && time.Since(r.lastWin) < busyGap }

func (r *race) leading() bool {
	return r.wins > 0 && r.losses == 0 && (r.wins >= busyWins || time.Since(r.lastLoss) > linger)
}

func (c *committer) won() {
	if time.Since(c.lastWin) > busyGap {
		c.wins = 0
	}
	c.wins++
	c.losses, c.unanswered, c.lastWin, c.yieldUntil = 0, 0, time.Now(), time.Time{}
}

func (c *committer) lost() {
	c.losses++
	c.lastLoss = time.Now()
	rightful := c.busy() || time.Since(c.lastForward) < busyGap || time.Since(c.lastFound) < busyGap
	if !rightful || c.losses > boldLosses {
		c.yield()
	}
}

// noAnswer spaces out the attempts on a store that is failing or throttling.
func (c *committer) noAnswer() {
	c.unanswered++
	if c.unanswered > 1 {
		c.yieldUntil = time.Now().Add(jitter(c.writeTime << min(c.unanswered, 5)))
	}
}

// arrive notes a new proposal.
func (c *committer) arrive(r *request) {
	switch {
	case r.origin == prewritten:
		c.prewritten++
	case r.origin == forwarded:
		c.lastForward = time.Now()
		if time.Since(c.lastLoss) > busyGap {
			c.losses = 0
		}
	case r.origin == local && c.losses > 0 && c.wins == 0 && !c.hasWork() && !c.swapping:
		// Someone else was winning a moment ago, and probably still is.
		c.losses = 1
		c.yield()
	}
}

// awaitAdoption yields again if someone is committing steadily, and so is about to
// adopt what this server has announced. To win a swap in one of its pauses would
// only unsettle it, and give every copy another record to read.
func (c *committer) awaitAdoption(before, now Head) {
	if c.losses == 0 || len(c.queue) == 0 || !before.Known() || now.Index.Swaps < before.Index.Swaps+steadySwaps {
		return
	}
	if m := c.queue[0].marker; m != nil && time.Since(m.since) < adoptionPatience {
		c.losses = 1
		c.yield()
	}
}

func (c *committer) yield() {
	c.wins, c.stale = 0, true
	c.yieldUntil = time.Now().Add(jitter(min(maxYield, c.writeTime*yieldWrites*time.Duration(c.losses))))
}

func (c *committer) yielding() bool { return !c.due(c.yieldUntil) }

// jitter returns between three and five quarters of d.
func jitter(d time.Duration) time.Duration { return d*3/4 + random.Below(d/2+1) }
