package confirm

import (
	"slices"
	"sort"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A share is spent in so many parts of a second. Otherwise a fleet that wakes at once would queue for half a second.
	shareParts = 5
	// But a server of a large fleet gets its few requests in clumps, and may make the loopReads of two pushes and a fetch together.
	loopReads = 8
	// So small a share would run out by chance, while the other servers' lay unused. While the log is busy, a server may
	// spend what it has saved of its share in savedSeconds, up to maxSavedReads. See journal/decisions/bursts-read-directly.md.
	savedSeconds  = 2
	maxSavedReads = 2 * loopReads
	// A push makes pushReads that a share pays for, and its fetch two more. A log is racing if its pushes alone would use up all shares.
	pushReads = 3
	// That is judged over the last two spans of racingTime, so that one late swap does not decide it.
	racingTime = 150 * time.Millisecond
	// A server of a large fleet leaves its share alone for yieldTime after the store has throttled it.
	yieldTime = time.Second
	// A server that has a share reads for itself after maxTrust, which finds out a peer that has come to read a copy.
	maxTrust = 2 * time.Second
	// Reads are steady at steadyReads a second, and a log is busy with as many entries.
	steadyReads = 16
)

// An account is what one server has made of its share of the reads of an index.
type account struct {
	// all is the reads of the last second, and direct those that came out of the share.
	all, direct window
	lastDirect  time.Time
	// spent is how many of those the share had yet to make up for at lastDirect.
	spent      float64
	logPace    pace
	lastPutOff time.Time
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
	switch {
	case r.direct.inLastPart() >= partOf(share):
		return false
	case share > 0 && time.Since(r.lastDirect) >= maxTrust:
		return true
	case r.yields():
		return false
	case r.isRacing() && share < maxSavedReads: // It makes up for what others spent before that was known.
		return false
	}
	return (r.direct.count() < share && r.isLight()) || r.hasSavings(share)
}

// hasSavings allows a part of them that grows with the log's pace. That is all that a server sees of the others' load, so it
// cannot tell a flood of fetches from a clump of its own. One that wants more than the part covers gets none: all may want as much.
func (r *router) hasSavings(share int) bool {
	saved := min(savedSeconds*share, maxSavedReads)
	most := float64(share) + float64(saved)*max(r.logPace.perSecond, r.logPace.before)/r.racingPace()
	return r.logPace.perSecond >= steadyReads && !r.isRacing() && float64(r.all.count()) < most && r.spentNow(share) < most
}

func (r *router) spentNow(share int) float64 {
	return max(0, r.spent-float64(share)*time.Since(r.lastDirect).Seconds())
}

// spend takes a read out of the share, if that has one.
func (r *router) spend() bool {
	if !r.withinShare() {
		return false
	}
	r.direct.add()
	r.spent, r.lastDirect = r.spentNow(r.share())+1, time.Now()
	return true
}

func (r *router) racingPace() float64 { return float64(r.config.DirectReads) / pushReads }

func (r *router) isRacing() bool { return r.logPace.perSecond+r.logPace.before > 2*r.racingPace() }

// NotePosition is told of each head that this server hears of. Its own reads may be too few to show how fast the log grows.
func (r *Reader) NotePosition(position wal.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.router.logPace.note(position, racingTime)
}

// yields reports whether the store's reads are left to those that no peer can make. A few servers would gain nothing by that.
func (r *router) yields() bool {
	return time.Since(r.lastPutOff) < yieldTime && len(r.rank()) > groupSize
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
