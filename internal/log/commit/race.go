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
)

// race is a committer's recent wins and losses. They decide who tries again after a lost
// swap, and who yields. If everyone tried again, most swaps would be lost, and nobody
// would win for long enough to adopt the others' entries.
type race struct {
	// wins, losses and unanswered each count swaps in a row.
	wins, losses, unanswered int
	lastWin, lastLoss        time.Time
	// wonEmpty says that the last swap that was won linked nothing.
	wonEmpty bool
	// mayDate allows one read of the index during a yield.
	mayDate bool
	// failed says that the last swap ended in an error that was no timeout, until the read that follows it.
	failed bool
	// tried is the nonce of the index that it would have written.
	tried wal.Nonce
	// lastForward is when a peer last chose this server as its committer.
	lastForward time.Time
	yieldUntil  time.Time
	// yieldedAt is the head with which the last yield began, until the read that follows it.
	yieldedAt Head
}

func (c *committer) justWonLocked() bool {
	return c.wins > 0 && time.Since(c.lastWin) < c.stretchLocked(busyGap)
}

func (c *committer) busyLocked() bool { return c.wins >= busyWins && c.justWonLocked() }

func (r *race) leadingLocked() bool {
	return r.wins > 0 && r.losses == 0 && (r.wins >= busyWins || time.Since(r.lastLoss) > linger)
}

// wonLocked counts a swap that links nothing, and the one for which it made way, as one win.
func (c *committer) wonLocked(empty bool) {
	if !c.justWonLocked() {
		c.wins = 0
	}
	if c.wins == 0 || empty || !c.wonEmpty {
		c.wins++
		c.unlisted = true
	}
	c.wonEmpty = empty
	c.losses, c.unanswered, c.lastWin, c.yieldUntil = 0, 0, time.Now(), time.Time{}
}

func (c *committer) lostLocked() {
	c.losses++
	c.lastLoss = time.Now()
	needed := time.Since(c.lastForward) < busyGap || time.Since(c.lastFound) < busyGap
	// Several servers may be needed at once, and a slow store leaves them no time to fight it out.
	preferred := c.busyLocked() || (needed && !c.slowLocked())
	if !preferred || c.losses > maxPreferredLosses || (c.losses > maxCrowdLosses && c.pacingLocked()) {
		c.yieldLocked()
	} else if c.losses == announceLosses {
		c.announceLocked()
	}
}

// noAnswerLocked spaces out the attempts on a store that is failing or throttling.
func (c *committer) noAnswerLocked() {
	c.unanswered++
	if c.unanswered > 1 {
		c.yieldUntil = time.Now().Add(jitter(min(maxYield, c.writeTime<<min(c.unanswered, 5))))
	}
}

// noteUntoldLossLocked counts a swap that failed as lost, if a read shows that another was made in
// its place. Ceph answers the loser of a close race with a plain error. A swap that timed out
// does not count: on a slow store, rivals must go on waiting longer until one hears that it has won.
func (c *committer) noteUntoldLossLocked(before, now Head) {
	if c.failed && now.Index.Nonce != c.tried && len(c.ready) > 0 && before.Known() && now.Index.Swaps > before.Index.Swaps && !now.Index.Has(c.ready[0].record) {
		c.unanswered = max(0, c.unanswered-1)
		c.lostLocked()
	}
	c.failed = false
}

// arriveLocked notes a new proposal.
func (c *committer) arriveLocked(r *request) {
	switch {
	case r.origin == forwarded:
		c.lastForward = time.Now()
		if c.losses > 0 && time.Since(c.lastLoss) > busyGap && !c.slowLocked() {
			// The yield ends too. Only a loser announces, so nobody would commit during the rest of it.
			c.losses, c.yieldUntil = 0, time.Time{}
		}
	case r.origin == local && c.losses > 0 && c.wins == 0 && !c.hasWorkLocked() && !c.swapping:
		// Someone else was winning a moment ago, and probably still is.
		c.losses = 1
		c.yieldLocked()
	}
}

// awaitAdoptionLocked yields again if another server is committing steadily, and so is adopting
// what this one has announced. No wait is long enough to justify racing it. Whatever makes one
// server late makes them all late, and then nobody would lead for long enough to adopt the rest.
func (c *committer) awaitAdoptionLocked() {
	before := c.yieldedAt
	c.yieldedAt = Head{}
	if c.losses == 0 || !before.Known() || c.head.Index.Swaps < before.Index.Swaps+steadySwaps {
		return
	}
	var markers []*marker
	note := func(requests []*request) {
		for _, r := range requests {
			if r.marker != nil && r.ctx.Err() == nil {
				markers = append(markers, r.marker)
			}
		}
	}
	for _, b := range c.ready {
		note(b.requests)
	}
	note(c.queue)
	if len(markers) > 0 {
		c.remindLocked(markers)
		c.losses = 1
		c.yieldLocked()
	}
}

func (c *committer) yieldLocked() {
	c.wins = 0
	c.stale, c.mayDate = true, true
	c.yieldedAt = c.head
	c.disownLocked()
	c.yieldUntil = time.Now().Add(jitter(min(c.stretchLocked(maxYield), c.writeTime*yieldWrites*time.Duration(c.losses))))
}

func (c *committer) yieldingLocked() bool { return !c.dueLocked(c.yieldUntil) }

// jitter returns between three and five quarters of d.
func jitter(d time.Duration) time.Duration { return d*3/4 + random.Below(d/2+1) }
