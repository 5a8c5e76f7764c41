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
	// All copies together hurry hurryBytesPerSecond, and each may be hurryCredit
	// ahead of its share.
	hurryBytesPerSecond = 96 << 20
	hurryCredit         = 10 * time.Second
	// In a crowd, copies give up a slow parent at different times within
	// giveUpSpread. Each then feeds those below it.
	giveUpSpread = 2 * time.Second
)

func (c *Replica) otherCopies() int64 {
	return int64(max(0, len(c.set.config.Peers.WarmPeers(string(c.repo)))-1))
}

// hurryDownloads has pending packs read from the bucket, the newest first, as far
// as this copy's share goes. The lock is held.
func (c *Replica) hurryDownloads() {
	for _, p := range slices.Backward(c.pending) {
		if p.hurry != nil && p.hurried.Err() == nil && c.hurrying.spend(p.link.Size*c.otherCopies()) {
			p.hurry()
		}
	}
}

// An allowance is the time by which what has been hurried will be paid for.
type allowance struct{ paid time.Time }

func (a *allowance) spend(bytes int64) bool {
	owed := max(0, time.Until(a.paid))
	if owed > hurryCredit {
		return false
	}
	a.paid = time.Now().Add(owed + timeAt(bytes, hurryBytesPerSecond))
	return true
}

// patience returns how long a parent may keep a request waiting.
func (c *Replica) patience() time.Duration {
	if c.otherCopies() > manyReplicas {
		return waitedTimeout + random.Below(giveUpSpread)
	}
	return waitedTimeout
}
