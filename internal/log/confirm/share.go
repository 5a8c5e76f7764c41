package confirm

import (
	"slices"
	"sort"
	"time"
)

const (
	// A share is spent in so many parts of a second. Otherwise a fleet that wakes at once would queue for half a second.
	shareParts = 5
	// But a server of a large fleet gets its few requests in clumps, and may make the loopReads of two pushes and a fetch together.
	loopReads = 8
	// A server that has a share reads for itself after maxTrust, which finds out a peer that has come to read a copy.
	maxTrust = 2 * time.Second
	// Reads are steady at steadyReads a second.
	steadyReads = 16
)

// An account is what one server has made of its share of the reads of an index.
type account struct {
	// all is the reads of the last second, and direct those that came out of the share.
	all, direct window
	lastDirect  time.Time
}

// A window is the times of the events of the last second, oldest first.
type window []time.Time

func (w *window) add() {
	w.count()
	*w = append(*w, time.Now())
}

func (w *window) count() int {
	for len(*w) > 0 && time.Since((*w)[0]) >= time.Second {
		*w = (*w)[1:]
	}
	return len(*w)
}

// inLastPart counts the events of the last of shareParts.
func (w *window) inLastPart() int {
	return len(*w) - sort.Search(len(*w), func(i int) bool { return time.Since((*w)[i]) < time.Second/shareParts })
}

// partOf returns how much of a share may be spent in one of shareParts.
func partOf(share int) int { return max((share+shareParts-1)/shareParts, loopReads) }

// share gives the remainder to the first in rank. Among 400 servers that is 200 reads of 3,000.
func (r *router) share() int {
	rank := r.rank()
	share := r.config.DirectReads / len(rank)
	if share > 0 && slices.Contains(rank[:r.config.DirectReads%len(rank)], r.config.Peers.Self()) {
		share++
	}
	return share
}

// withinShare reports whether the next read may come out of this server's share. One that
// needs twice its share hardly uses it: most of its reads go to a peer in any case.
func (r *router) withinShare() bool {
	share := r.share()
	isLeft := r.direct.count() < share && r.direct.inLastPart() < partOf(share)
	return isLeft && (r.isLight() || time.Since(r.lastDirect) >= maxTrust)
}

// spend takes a read out of the share, if that has one.
func (r *router) spend() bool {
	if !r.withinShare() {
		return false
	}
	r.direct.add()
	r.lastDirect = time.Now()
	return true
}

// isLight is true of a server that needs less than twice its share.
func (r *router) isLight() bool { return r.all.count()/2 < r.share() }

// ownGap is the least time between two reads that are outside the share.
func (r *router) ownGap() time.Duration {
	return time.Second / time.Duration(max(ownReads/len(r.rank()), 1))
}

// mayHedge is true of an index that is read steadily, or whose log is busy, with room in the share for the twins.
// On a busier server the next read soon answers for a slow one.
func (r *router) mayHedge(isBusy bool) bool {
	count := r.all.count()
	return (count >= steadyReads || isBusy) && count < r.share()*7/8
}
