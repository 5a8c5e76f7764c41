package replica

import (
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/random"
)

// A replica that keeps a request waiting moves its downloads to the foreground: it
// bypasses its parent and reads from the bucket. When the tree lags, every replica has a
// request waiting. So replicas share one budget for this, and a lagging tree cannot
// overload the bucket, which commits need too.
const (
	// All replicas together may read foregroundBytesPerSecond, and each may be
	// foregroundBurst ahead of its share.
	foregroundBytesPerSecond = 96 << 20
	foregroundBurst          = 10 * time.Second
	// When there are many replicas, they give up a slow parent at different times within
	// giveUpSpread. Each then feeds those below it.
	giveUpSpread = 2 * time.Second
)

func (r *Replica) otherReplicas() int64 {
	return int64(max(0, len(r.set.config.Peers.WarmPeers(string(r.repo)))-1))
}

// promoteDownloadsLocked has pending packs read from the bucket, the newest first, as far
// as this replica's share goes.
func (r *Replica) promoteDownloadsLocked() {
	for _, p := range slices.Backward(r.pending) {
		if p.promote != nil && p.promoted.Err() == nil && r.foreground.spend(p.link.Size*r.otherReplicas()) {
			p.promote()
		}
	}
}

// A foregroundBudget is the time by which the reads so far will be within the rate.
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
func (r *Replica) parentTimeout() time.Duration {
	if r.otherReplicas() > manyReplicas {
		return waitedTimeout + random.Below(giveUpSpread)
	}
	return waitedTimeout
}
