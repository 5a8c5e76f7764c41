package commit

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A call costs the committer far more than the small proposal in it, and all their bytes would cross its one link.
// Adding servers helps with neither. So the unit of commit is a [parcel], which its sender seals once: a single proposal
// at once, or those that it has gathered if many are under way. Forward.go then takes that to whichever server commits.
//
// In a large fleet no server has many, however fast the log is. There a few are its gatherers, and send
// the others' pushes as their own. So the committer's work depends neither on the fleet's size nor on the rate.
const (
	// manyUnderWay is about 600 a second on one server.
	manyUnderWay = 32
	// Proposals are gathered for gatherTime for each gatherer, so that an index gets up to 333 records a second.
	gatherTime    = 3 * time.Millisecond
	minGatherTime = 10 * time.Millisecond
	// A record of maxGatheredBytes is one piece.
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

// The committer's answers set a sender's credit. The proposals under way are a [credit.Line], whose news is a new head
// in an answer. So a committer that falls behind costs credit, and one that waits for its store costs none.
const (
	// The rate is over about timedHeads.
	timedHeads = 8
	// The credit is full while fewer than standingProposals are under way, and up to allowedBacklog.
	standingProposals = 256
	allowedBacklog    = 600 * time.Millisecond
)

// A parcel is what one call brings to a committer: proposals, or else the link of their record.
type parcel struct {
	proposals []wal.Proposal
	// stored, unless nil, is sent in their place.
	stored *wal.StoredRecord
	// timed asks for [Head.Held] in the answer. A server that cannot read format 9 would refuse the call.
	timed bool
	// parents goes only with a timed call.
	parents parents
}

func alone(ctx context.Context, p wal.Proposal) parcel {
	return parcel{proposals: []wal.Proposal{p}, parents: parents(nil).with(ctx)}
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

// An outbox has one repository's proposals that are under way from this server. It is guarded by Service.mu.
type outbox struct {
	line credit.Line
	// smallUnderWay counts those that could be gathered.
	smallUnderWay int
	// swaps is that of the latest head in an answer.
	swaps uint64
	// answerer has made the last answer, at answered.
	answerer cluster.Member
	answered time.Time
	// next, unless nil, becomes the parcel that leaves next.
	next *gathering
}

// A gathering is proposals that will share a parcel. Its delivery is set when done is closed.
type gathering struct {
	proposals []wal.Proposal
	parents   parents
	bytes     int
	// generation is the latest of theirs.
	generation wal.Generation
	known      Head
	done       chan struct{}
	// waiting counts the proposers, and the gathering until it has ended. The last to go ends ctx.
	waiting atomic.Int64
	ctx     context.Context
	cancel  context.CancelFunc
	delivery
}

func (g *gathering) release() {
	if g.waiting.Add(-1) == 0 {
		g.cancel()
	}
}

// Submit has a proposal committed, by whichever server can. It returns a head
// that includes the proposal, and the server that has its record at hand. Known
// is the latest head that the caller has seen, if any.
//
// Submit keeps trying until ctx ends. The proposal may be committed in a way
// that Submit never hears of, even after it has failed, so the caller should
// watch the log and cancel ctx when it sees its verdict.
func (s *Service) Submit(ctx context.Context, repo wal.Repo, p wal.Proposal, known Head) (Head, cluster.Member, error) {
	box, leave := s.enter(repo, p)
	defer leave()
	if to, ok := s.gathererFor(repo, p); ok {
		if head := s.sendToGatherer(ctx, route{repo, to}, p); head.Known() {
			return head, s.nextCommitter(repo, nil), nil
		}
	}
	d := s.send(ctx, repo, box, p, known)
	return d.head, d.by, d.err
}

// send returns once the proposal's parcel has been delivered.
func (s *Service) send(ctx context.Context, repo wal.Repo, box *outbox, p wal.Proposal, known Head) delivery {
	g := s.gather(ctx, repo, box, p, known)
	if g == nil {
		return s.deliver(ctx, repo, alone(ctx, p), known)
	}
	defer g.release()
	select {
	case <-g.done:
		return g.delivery
	case <-ctx.Done():
		return delivery{err: ctx.Err()}
	}
}

func isSmallPush(p wal.Proposal) bool {
	return p.IsPush && len(p.Uploads) == 0 && len(p.Bytes) <= wal.MaxInlinePackBytes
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

// gathererFor draws one for each push, since one server may receive a third of them. It reports false if this server is the sender.
func (s *Service) gathererFor(repo wal.Repo, p wal.Proposal) (cluster.Member, bool) {
	if !isSmallPush(p) || !isAlwaysGathered(p) {
		return cluster.Member{}, false
	}
	gatherers := gatherersOf(s.config.Peers.Rank(string(repo)))
	to := gatherers[rand.N(len(gatherers))]
	return to, !slices.Contains(gatherers, s.config.Peers.Self()) && !s.config.Watchdog.Late(to)
}

// sendToGatherer returns no head if that has failed.
func (s *Service) sendToGatherer(ctx context.Context, r route, p wal.Proposal) Head {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	head, _ := s.forward(ctx, gatherCall, r, alone(ctx, p), Head{}, func(error) { leave() }) // With an error it is unknown.
	return head
}

// serveGather never passes a push to another gatherer, since servers may disagree about who those are.
func (s *Service) serveGather(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, _, p, err := parseCommitCall(body)
	if err != nil || len(p.proposals) != 1 {
		return nil, errors.Join(errors.New("malformed call to a gatherer"), err)
	}
	if traced := p.parents.under(ctx); len(traced) > 0 {
		ctx = traced[0]
	}
	box, leave := s.enter(repo, p.proposals[0])
	defer leave()
	d := s.send(ctx, repo, box, p.proposals[0], Head{})
	return answerOf(d.head, p), d.err
}

// enter counts a proposal as under way, until leave is called.
func (s *Service) enter(repo wal.Repo, p wal.Proposal) (_ *outbox, leave func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	box := s.outboxes[repo]
	if box == nil {
		box = new(outbox)
		s.outboxes[repo] = box
	}
	entered, small := box.line.Enter(), 0
	if isSmallPush(p) {
		small = 1
	}
	box.smallUnderWay += small
	return box, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		box.line.Leave(entered)
		box.smallUnderWay -= small
		if box.line.Len() == 0 {
			delete(s.outboxes, repo)
		}
	}
}

// gather adds a proposal to the parcel that leaves next, and returns that, unless it is to go alone.
func (s *Service) gather(ctx context.Context, repo wal.Repo, box *outbox, p wal.Proposal, known Head) *gathering {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Pushes end in waves, after which few are under way. In a fast log those that follow would fill the index.
	isFew := box.smallUnderWay <= manyUnderWay && box.next == nil && !isAlwaysGathered(p)
	if isFew || !isSmallPush(p) {
		return nil
	}
	if box.next == nil || box.next.bytes+len(p.Bytes) > maxGatheredBytes {
		g := &gathering{done: make(chan struct{})}
		g.ctx, g.cancel = context.WithCancel(s.ctx)
		g.waiting.Add(1)
		box.next = g
		wait := time.Duration(len(gatherersOf(s.config.Peers.Rank(string(repo))))) * gatherTime
		time.AfterFunc(max(wait, minGatherTime), func() { s.dispatch(repo, box, g) })
	}
	g := box.next
	g.waiting.Add(1)
	g.proposals = append(g.proposals, p)
	g.parents = g.parents.with(ctx)
	g.bytes += len(p.Bytes)
	g.generation = max(g.generation, p.Generation)
	if known.Known() {
		g.known = known
	}
	return g
}

func (s *Service) dispatch(repo wal.Repo, box *outbox, g *gathering) {
	defer close(g.done)
	s.mu.Lock()
	if box.next == g {
		box.next = nil
	}
	s.mu.Unlock()
	g.release()
	g.err = guard.Run(func() error {
		p, written := s.seal(repo, g)
		g.delivery = s.deliver(g.ctx, repo, p, g.known)
		if p.stored != nil {
			s.lookForStored(repo, written)
		}
		return g.err
	})
}

// seal writes the record of proposals that are many or large. If that fails, they go as they are.
func (s *Service) seal(repo wal.Repo, g *gathering) (parcel, file) {
	p := parcel{proposals: g.proposals, parents: g.parents}
	isCrowd := len(g.proposals) >= wal.MinStoredEntries && g.proposals[0].Lead >= fastLead
	if g.bytes < wal.MinStoredBytes && !isCrowd && !slices.ContainsFunc(g.proposals, isHeavy) {
		return p, file{}
	}
	// Each of hundreds of servers with no peers would read it, so their committer keeps the records few.
	if g.known.Known() && g.known.Index.ForCrowd && s.config.Peers.Isolated() {
		return p, file{}
	}
	stored, data := wal.NewStoredRecord(g.generation, g.proposals, s.config.Peers.Self().Name)
	s.config.OnStored(stored.Record.Link(repo).Key, data)
	if _, err := s.storeOf(repo, bucket.HedgeIf(true)).putRecord(g.ctx, stored.Record, data); err == nil {
		p.stored = stored
	}
	return p, file{stored.Record.Link(repo).Key, data}
}

func (s *Service) noteAnswer(r route, head Head) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastSwap = cmp.Or(head.took, s.lastSwap)
	if head.took > 0 && r.to != s.config.Peers.Self() {
		s.peersSwaps.average(head.took)
	}
	box := s.outboxes[r.repo]
	if box == nil {
		return
	}
	box.answerer, box.answered = r.to, time.Now()
	if head.Known() && head.Index.Swaps > box.swaps {
		box.line.Move(timedHeads)
		box.swaps = head.Index.Swaps
	}
}

// sinceAnswer is very long unless proposals have been under way ever since the route's peer made the last answer.
func (s *Service) sinceAnswer(r route) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	var answered time.Time
	if box := s.outboxes[r.repo]; box != nil && box.answerer == r.to {
		answered = box.answered
	}
	return time.Since(answered)
}

// Credit falls if this server's proposals to a repository are piling up while its log moves.
func (s *Service) Credit(repo wal.Repo) credit.Credit {
	s.mu.Lock()
	defer s.mu.Unlock()
	box := s.outboxes[repo]
	if box == nil {
		return credit.Full
	}
	return credit.Of(box.line.Backlog(standingProposals), allowedBacklog, credit.MaxClockStep)
}
