package replica

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/random"
)

// A copy that keeps a request waiting turns from its parent to the bucket. But when
// the tree is behind, every copy keeps one waiting. Together they would fill the
// bucket's lines, in which commits and the top of the tree wait too, and so stay
// behind. Impatience is therefore shared out among a repository's copies.
const (
	// All copies together hurry foregroundBytesPerSecond, and each may be foregroundBurst
	// ahead of its share.
	foregroundBytesPerSecond = 96 << 20
	foregroundBurst          = 10 * time.Second
	// In a crowd, copies give up a slow parent at different times within
	// giveUpSpread. Each then feeds those below it.
	giveUpSpread = 2 * time.Second
)

func (c *Replica) otherReplicas() int64 {
	return int64(max(0, len(c.set.config.Peers.WarmPeers(string(c.repo)))-1))
}

// promoteDownloadsLocked has pending packs read from the bucket, the newest first, as far
// as this copy's share goes.
func (c *Replica) promoteDownloadsLocked() {
	for _, p := range slices.Backward(c.pending) {
		if p.promote != nil && p.promoted.Err() == nil && c.foreground.spend(p.link.Size*c.otherReplicas()) {
			p.promote()
		}
	}
}

// An foregroundBudget is the time by which what has been hurried will be paid for.
type foregroundBudget struct{ paid time.Time }

func (a *foregroundBudget) spend(bytes int64) bool {
	owed := max(0, time.Until(a.paid))
	if owed > foregroundBurst {
		return false
	}
	a.paid = time.Now().Add(owed + timeAt(bytes, foregroundBytesPerSecond))
	return true
}

// parentTimeout returns how long a parent may keep a request waiting.
func (c *Replica) parentTimeout() time.Duration {
	if c.otherReplicas() > manyReplicas {
		return waitedTimeout + random.Below(giveUpSpread)
	}
	return waitedTimeout
}
