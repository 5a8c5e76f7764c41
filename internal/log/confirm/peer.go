package confirm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	readCall = "read-index"

	// The servers, from the last-ranked up, form groups of groupSize. Each asks the first of
	// its group, who asks the first of all: the root. So one server reads for 400, and none
	// is called by more than 40. The last-ranked have least else to do for the repository.
	// But one that is only just beyond its share asks the root itself. All of those together call it no more often than they read.
	groupSize = 20
	maxHops   = 2
	// outsideShare, in place of a number of hops, is for a read that no peer may make, and that so takes nothing from those that one may.
	outsideShare = -1

	// A peer has patience, and twice the time of the caller's latest read up to a second, for
	// each hop to the root. So when the root stalls, only those who ask it turn to the bucket.
	patience = 50 * time.Millisecond
	// A peer that has failed is passed over for shunTime.
	shunTime = time.Second
	// A server that has a share reads for itself after maxTrust, which finds out a peer that has come to read a copy.
	maxTrust = 2 * time.Second
	// One of the first leaders in the ranking is nearly always the committer. Each has leaderPatience to read.
	leaders        = 2
	leaderPatience = time.Second
	// A share is spent in so many parts of a second. Otherwise a fleet that wakes at once would queue for half a second.
	shareParts = 5
	// But a server of a large fleet gets its few requests in clumps, and may make the loopReads of two pushes and a fetch together.
	loopReads = 8
	// A read through the root takes up to detourTime longer than one's own, unless that has stalled.
	detourTime = 10 * time.Millisecond
	// Reads are steady at steadyReads a second.
	steadyReads = 16
)

var errOtherBucket = errors.New("this server reads another bucket")

// A router chooses who makes each read of one index. It belongs to its Reader's lock.
type router struct {
	config *Config
	repo   wal.Repo
	// all is the reads of the last second, and direct those that came out of this server's share.
	all, direct window
	lastDirect  time.Time
	// readTime is how long this server's latest read took, by a peer or not.
	readTime time.Duration
	// shunned has the time at which each peer failed to answer.
	shunned map[cluster.Member]time.Time
}

// A route is a peer to ask, which may pass the read on hops more times.
type route struct {
	peer    cluster.Member
	hops    int
	timeout time.Duration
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

// withinShare reports whether the next read may come out of this server's share. One that
// needs twice its share hardly uses it: most of its reads go to a peer in any case.
func (r *router) withinShare() bool {
	share := r.share()
	isLeft := r.direct.count() < share && r.direct.inLastPart() < partOf(share)
	return isLeft && (r.isLight() || time.Since(r.lastDirect) >= maxTrust)
}

// isLight is true of a server that needs less than twice its share.
func (r *router) isLight() bool { return r.all.count()/2 < r.share() }

// gap returns the least time between the last read and one that may pass through so many peers.
func (r *router) gap(hops, inFlight int) time.Duration {
	if hops == maxHops && inFlight < eagerReads && r.withinShare() && r.direct.inLastPart() < partOf(r.share())*3/4 { // A server of a small fleet then lasts through a burst.
		return shortGap
	}
	rank := r.config.Peers.Rank(string(r.repo))
	asksRoot := hops > 0 && !r.withinShare() && len(r.shunned) == 0 && rank[len(rank)-1] != r.config.Peers.Self()
	if asksRoot && len(rank) <= groupSize {
		return shortGap
	}
	return readGap
}

// ownGap is the least time between two reads that are outside the share.
func (r *router) ownGap() time.Duration {
	return time.Second / time.Duration(max(ownReads/len(r.config.Peers.Rank(string(r.repo))), 1))
}

// share gives the remainder to the first in rank. Among 400 servers that is 200 reads of 3,000.
func (r *router) share() int {
	rank := r.config.Peers.Rank(string(r.repo))
	share := r.config.DirectReads / len(rank)
	if share > 0 && slices.Contains(rank[:r.config.DirectReads%len(rank)], r.config.Peers.Self()) {
		share++
	}
	return share
}

// mayHedge is true of an index that is read steadily, or whose log is busy, with room in the share for the twins.
// On a busier server the next read soon answers for a slow one.
func (r *router) mayHedge(isBusy bool) bool {
	count := r.all.count()
	return (count >= steadyReads || isBusy) && count < r.share()*7/8
}

// choose returns the route for a read that may pass through so many peers. It reports false
// if this server should read the bucket.
func (r *router) choose(hops int) (route, bool) {
	if hops == outsideShare {
		return route{}, false
	}
	defer r.all.add()
	if r.withinShare() {
		r.direct.add()
		r.lastDirect = time.Now()
		return route{}, false
	}
	rank := r.config.Peers.Rank(string(r.repo))
	maps.DeleteFunc(r.shunned, func(_ cluster.Member, at time.Time) bool { return time.Since(at) >= shunTime })
	if len(r.shunned) > 0 {
		rank = slices.DeleteFunc(slices.Clone(rank), func(m cluster.Member) bool { return !r.shunned[m].IsZero() })
	}
	if hops == 0 || len(rank) == 0 {
		return route{}, false
	}
	// A server that has left its own ranking takes the place after the last.
	self, root := r.config.Peers.Self(), len(rank)-1
	place := root - slices.Index(rank, self)
	via := route{peer: rank[root], timeout: r.config.Watchdog.Stretch(patience) + min(2*r.readTime, time.Second)}
	if hops == maxHops && place > groupSize && place%groupSize != 0 && !r.isLight() {
		via.peer = rank[root-(place-place%groupSize)]
		via.hops = 1
		via.timeout *= maxHops
	}
	return via, via.peer != self
}

// A request asks a peer for the present head.
type request struct {
	Bucket string   `cbor:"1,keyasint"`
	Repo   wal.Repo `cbor:"2,keyasint"`
	// Hops falls with each call, so servers that disagree on the ranking cannot call in a circle.
	Hops int `cbor:"3,keyasint"`
	// Known is the version that the caller has.
	Known bucket.Version `cbor:"4,keyasint"`
	// FirstBytes is how much of the index it wants, or zero for all.
	FirstBytes int `cbor:"5,keyasint"`
}

type reply struct {
	// Head is empty if it is the one that the caller knows.
	Head []byte `cbor:"1,keyasint"`
	// Modified is in seconds, or zero if the peer does not know it.
	Modified int64 `cbor:"2,keyasint"`
}

// overtakeLocked sends a read of this server's own if one through peers is overdue, so that a peer's stall is not its too.
// A server that needs twice its share only waits: many would turn to the bucket together.
func (r *Reader) overtakeLocked(read *Read) (stop func() bool) {
	if r.lastAnswer.took == 0 || !r.router.isLight() {
		return func() bool { return false }
	}
	return time.AfterFunc(r.lastAnswer.took+detourTime, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !read.Done() && r.lastToBucket.Before(read.sentAt) && time.Since(r.lastOwn) >= r.router.ownGap() {
			r.nextWithinLocked(outsideShare)
		}
	}).Stop
}

// ask is [commit.ReadHead] by way of a peer.
func (r *Reader) ask(via route, known commit.Head, header commit.HeaderOnly) (commit.Head, error) {
	head, err := r.call(via, known, header)
	if errors.Is(err, commit.ErrIncomplete) {
		head, err = r.call(via, known, commit.HeaderOnly{})
	}
	if err == nil {
		r.service.fromPeer.Inc()
		return head, nil
	}
	r.service.unanswered.Inc()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.router.shunned == nil {
		r.router.shunned = map[cluster.Member]time.Time{}
	}
	r.router.shunned[via.peer] = time.Now()
	if r.ctx.Err() == nil {
		// A peer that is paused or cut off leaves the ranking, for every repository.
		r.service.config.Work.Go(func() { r.service.config.Watchdog.Alive(via.peer) })
	}
	return commit.Head{}, err
}

// haveLeadersRead is for a server whose bucket lacks a version that it has only heard of. That proves no rollback, since the news may
// be of another store. Whoever has made that version can prove one, and holds the repository as soon as it reads the index.
func (r *Reader) haveLeadersRead() {
	peers := r.service.config.Peers
	rank := peers.Rank(string(r.repo))
	for _, leader := range rank[:min(len(rank), leaders)] {
		if leader != peers.Self() {
			_, _ = r.call(route{peer: leader, timeout: leaderPatience}, commit.Head{}, commit.HeaderOnly{}) // The bucket has the outcome.
		}
	}
}

func (r *Reader) call(via route, known commit.Head, header commit.HeaderOnly) (commit.Head, error) {
	ctx, cancel := context.WithTimeout(r.ctx, via.timeout)
	defer cancel()
	config := &r.service.config
	body, err := cbor.Marshal(request{Bucket: config.BucketAddress, Repo: r.repo, Hops: via.hops, Known: known.Version, FirstBytes: header.Bytes})
	if err != nil {
		return commit.Head{}, err
	}
	if body, err = config.Peers.Call(ctx, via.peer, readCall, body); err != nil {
		return commit.Head{}, err
	}
	var answer reply
	if err := cbor.Unmarshal(body, &answer); err != nil {
		return commit.Head{}, err
	}
	head := known
	if len(answer.Head) > 0 || known.Version == bucket.Absent {
		head, err = header.Parse(answer.Head)
	}
	if err == nil && !head.Known() {
		err = errors.New("the answer has no head")
	}
	if answer.Modified != 0 {
		head.Modified = time.Unix(answer.Modified, 0)
	}
	return head, err
}

func (s *Service) serve(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	var call request
	if err := cbor.Unmarshal(body, &call); err != nil {
		return nil, fmt.Errorf("malformed call: %w", err)
	}
	if call.Bucket != s.config.BucketAddress {
		return nil, errOtherBucket
	}
	repo, err := wal.ParseRepo(string(call.Repo))
	if err != nil {
		return nil, err
	}
	reader, release := s.config.Open(repo)
	defer release()
	head, err := reader.nextWithin(max(call.Hops, 0)).Head(ctx)
	if err != nil {
		return nil, err
	}
	var answer reply
	if head.Version != call.Known || head.Version == bucket.Absent {
		answer.Head = commit.HeaderOnly{Bytes: call.FirstBytes}.Append(nil, head)
	}
	if dated := reader.Dated(); dated.Known() && dated.Version == head.Version {
		answer.Modified = dated.Modified.Unix()
	}
	return cbor.Marshal(answer)
}
