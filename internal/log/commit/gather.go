package commit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A call costs the committer far more than the small proposal in it, and all their bytes would cross its one link.
// Adding servers helps with neither. So a server that has many proposals under way gathers the next, and sends them
// in one call. If they are many bytes it writes their record itself, and sends only the link.
//
// In a large fleet no server has many, however fast the log is. There a few are its gatherers, and the others send
// their pushes through those. So the committer's work depends neither on the fleet's size nor on the rate.
const (
	// manyUnderWay is about 600 a second on one server.
	manyUnderWay = 32
	// Proposals are gathered for gatherTime for each gatherer, so that an index gets up to 333 records a second.
	gatherTime    = 3 * time.Millisecond
	minGatherTime = 10 * time.Millisecond
	// A record of maxGatheredBytes is one piece, so that replicas can read it ahead.
	maxGatheredBytes = 2 << 20
	// In a smallFleet all are gatherers. A larger one has fleetGatherers, which rank after the committer and the primary.
	smallFleet     = 16
	fleetGatherers = 8
	firstGatherer  = 2
	// A push has fastLead if its log has lately taken 2,000 entries a second.
	fastLead   = 2 * wal.Window
	heavyBytes = 8 << 10

	gatherCall = "commit-gathered"
)

func isSmallPush(p wal.Proposal) bool {
	return p.IsPush && len(p.Packs) == 0 && len(p.Bytes) <= wal.MaxInlinePackBytes
}

// isHeavy reports whether a push is too large for the index of its log to carry. The committer would send each byte about six
// times, and every server that reads the index would get it as often. A push has a lead from 700 entries a second.
func isHeavy(p wal.Proposal) bool { return p.Lead > 0 && len(p.Bytes) >= heavyBytes }

func isAlwaysGathered(p wal.Proposal) bool { return p.Lead >= fastLead || isHeavy(p) }

func gatherersOf(rank []cluster.Member) []cluster.Member {
	if len(rank) <= smallFleet {
		return rank
	}
	return rank[firstGatherer:][:fleetGatherers]
}

// submitToGatherer returns no head if the proposal is to go straight to the committer, as it does if the gatherer has failed.
// Each push draws its own gatherer, since one server may receive a third of them.
func (s *Service) submitToGatherer(ctx context.Context, repo wal.Repo, p wal.Proposal) Head {
	if !isSmallPush(p) || !isAlwaysGathered(p) {
		return Head{}
	}
	gatherers := gatherersOf(s.config.Peers.Rank(string(repo)))
	to := gatherers[rand.N(len(gatherers))]
	if slices.Contains(gatherers, s.config.Peers.Self()) || s.config.Watchdog.Late(to) {
		return Head{}
	}
	head, _ := s.forward(ctx, gatherCall, route{repo, to}, parcel{proposals: []wal.Proposal{p}}, Head{}) // With an error it is unknown.
	return head
}

// serveGather never passes a push to another gatherer, since servers may disagree about who those are.
func (s *Service) serveGather(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, _, p, err := parseCommitCall(body)
	if err != nil || len(p.proposals) != 1 {
		return nil, errors.Join(errors.New("malformed call to a gatherer"), err)
	}
	head, _, err := s.submitToCommitter(ctx, repo, p.proposals[0], Head{})
	return answerOf(head), err
}

// A route is the way of one repository's proposals to one committer.
type route struct {
	repo wal.Repo
	to   cluster.Member
}

// An outbox has the small proposals that are under way on a route.
type outbox struct {
	underWay int
	// answered is when the route's peer last answered a call.
	answered time.Time
	// next, unless nil, is the call that leaves next.
	next *sharedCall
}

// A sharedCall delivers several proposals. Its result is set when done is closed.
type sharedCall struct {
	proposals []wal.Proposal
	bytes     int
	// generation is the latest of theirs.
	generation wal.Generation
	known      Head
	done       chan struct{}
	// waiting counts the proposers, and the gathering until it has ended. The last to go ends ctx.
	waiting atomic.Int64
	ctx     context.Context
	cancel  context.CancelFunc
	result
}

func (c *sharedCall) release() {
	if c.waiting.Add(-1) == 0 {
		c.cancel()
	}
}

// A parcel is what one call brings to a committer: proposals, or else a record.
type parcel struct {
	proposals []wal.Proposal
	stored    *wal.StoredRecord
}

func (p parcel) requests(from origin) (requests []*request) {
	if p.stored != nil {
		return []*request{{stored: p.stored, origin: from}}
	}
	for _, proposal := range p.proposals {
		requests = append(requests, &request{proposal: proposal, origin: from})
	}
	return requests
}

// deliver returns a head that includes the parcel. For a stored record it is unknown if the committer has declined that.
func (s *Service) deliver(ctx context.Context, r route, p parcel, known Head) (Head, error) {
	if r.to == s.config.Peers.Self() {
		return s.commit(ctx, r.repo, known, p.requests(local)...)
	}
	return s.forward(ctx, commitCall, r, p, known)
}

func (s *Service) deliverOrGather(ctx context.Context, r route, p wal.Proposal, known Head) (Head, error) {
	var call *sharedCall
	if isSmallPush(p) {
		call = s.join(r, p, known)
		defer s.leave(r)
	}
	if call == nil {
		return s.deliver(ctx, r, parcel{proposals: []wal.Proposal{p}}, known)
	}
	defer call.release()
	select {
	case <-call.done:
		return call.head, call.err
	case <-ctx.Done():
		return Head{}, ctx.Err()
	}
}

// join counts a proposal as under way. If many are, it adds it to the call that leaves next, and returns that.
func (s *Service) join(r route, p wal.Proposal, known Head) *sharedCall {
	s.mu.Lock()
	defer s.mu.Unlock()
	box := s.outboxes[r]
	if box == nil {
		box = new(outbox)
		s.outboxes[r] = box
	}
	box.underWay++
	// Pushes end in waves, after which few are under way. In a fast log those that follow would fill the index.
	if box.underWay <= manyUnderWay && box.next == nil && !isAlwaysGathered(p) {
		return nil
	}
	if box.next == nil || box.next.bytes+len(p.Bytes) > maxGatheredBytes {
		call := &sharedCall{done: make(chan struct{})}
		call.ctx, call.cancel = context.WithCancel(s.ctx)
		call.waiting.Add(1)
		box.next = call
		wait := time.Duration(len(gatherersOf(s.config.Peers.Rank(string(r.repo))))) * gatherTime
		time.AfterFunc(max(wait, minGatherTime), func() {
			defer close(call.done)
			s.mu.Lock()
			if box.next == call {
				box.next = nil
			}
			s.mu.Unlock()
			call.release()
			call.err = guard.Run(func() (err error) {
				call.head, err = s.deliverShared(r, call)
				return err
			})
		})
	}
	call := box.next
	call.waiting.Add(1)
	call.proposals = append(call.proposals, p)
	call.bytes += len(p.Bytes)
	call.generation = max(call.generation, p.Generation)
	if known.Known() {
		call.known = known
	}
	return call
}

func (s *Service) leave(r route) {
	s.mu.Lock()
	defer s.mu.Unlock()
	box := s.outboxes[r]
	box.underWay--
	if box.underWay == 0 {
		delete(s.outboxes, r)
	}
}

func (s *Service) noteAnswer(r route) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if box := s.outboxes[r]; box != nil {
		box.answered = time.Now()
	}
}

// sinceAnswer is very long unless small proposals have been under way on the route ever since its last answer.
func (s *Service) sinceAnswer(r route) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	var answered time.Time
	if box := s.outboxes[r]; box != nil {
		answered = box.answered
	}
	return time.Since(answered)
}

// deliverShared falls back on the proposals themselves, which a committer can announce, or put in a record of a later generation.
func (s *Service) deliverShared(r route, call *sharedCall) (Head, error) {
	ctx := call.ctx
	isCrowd := len(call.proposals) >= wal.MinStoredEntries && call.proposals[0].Lead >= fastLead
	if call.bytes >= wal.MinStoredBytes || isCrowd || slices.ContainsFunc(call.proposals, isHeavy) {
		stored, file := wal.NewStoredRecord(call.generation, call.proposals, s.config.Peers.Self().Name)
		s.config.OnStored(stored.Record.Link(r.repo).Key, file)
		if _, err := s.storeOf(r.repo, bucket.HedgeIf(true)).putRecord(ctx, stored.Record, file); err == nil {
			head, err := s.deliver(ctx, r, parcel{stored: stored}, call.known)
			if head.Known() {
				s.metrics.stored.Inc()
			}
			if err != nil || head.Known() {
				return head, err
			}
		}
	}
	return s.deliver(ctx, r, parcel{proposals: call.proposals}, call.known)
}
