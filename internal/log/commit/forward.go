package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	commitCall = "commit"

	// A committer that does not answer pings is given up by the [cluster.Watchdog]. One
	// that answers them but commits nothing is given up after forwardTimeout, plus the
	// time that the proposal needs at slowBytesPerSecond. Failing over sooner, as when
	// storage is merely slow, would only add a rival.
	forwardTimeout     = 2 * time.Second
	slowBytesPerSecond = 4 << 20
	// Slow peers stretch that to at most maxForwardTimeout, which leaves a proposer time for the next committer.
	maxForwardTimeout = 8 * time.Second

	// maxForwards is how many peers are tried before a server commits by itself.
	maxForwards = 3
	// retryPause follows a round in which everyone failed.
	retryPause = 200 * time.Millisecond
)

// Submit has a proposal committed, by whichever server can. It returns a head
// that includes the proposal, and the server that has its record at hand. Known
// is the latest head that the caller has seen, if any.
//
// Submit keeps trying until ctx ends. The proposal may be committed in a way
// that Submit never hears of, even after it has failed, so the caller should
// watch the log and cancel ctx when it sees its verdict.
func (s *Service) Submit(ctx context.Context, repo wal.Repo, p wal.Proposal, known Head) (Head, cluster.Member, error) {
	self := s.config.Peers.Self()
	var tried []cluster.Member
	for {
		var (
			head Head
			err  error
		)
		to := s.nextCommitter(repo, tried)
		if to == self {
			head, err = s.commit(ctx, repo, known, &request{proposal: p})
		} else {
			head, err = s.forwardOrGather(ctx, route{repo, to}, p, known)
		}
		if err == nil || ctx.Err() != nil || s.ctx.Err() != nil {
			return head, to, err
		}
		s.metrics.failovers.Inc()
		s.config.Log.Debug("committer failed", "repo", repo, "committer", to.Name, "error", err)
		tried = append(tried, to)
		if to == self {
			tried = nil
			if !clock.Sleep(ctx, jitter(retryPause)) {
				return Head{}, to, err
			}
		}
	}
}

func (s *Service) nextCommitter(repo wal.Repo, tried []cluster.Member) cluster.Member {
	if len(tried) < maxForwards {
		for _, m := range s.config.Peers.Rank(string(repo)) {
			if !slices.Contains(tried, m) {
				return m
			}
		}
	}
	return s.config.Peers.Self()
}

// forward sends a run of proposals, and returns a head that includes them all.
func (s *Service) forward(ctx context.Context, to cluster.Member, repo wal.Repo, proposals []byte, known Head) (Head, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := min(s.config.Watchdog.Stretch(forwardTimeout), maxForwardTimeout) + time.Duration(len(proposals))*time.Second/slowBytesPerSecond
	defer s.giveUpAfter(ctx, timeout, route{repo, to}, cancel)()
	watch := s.config.Watchdog.Watch
	if s.answers.steady() {
		watch = s.config.Watchdog.WatchClosely
	}
	defer watch(to, cancel)()

	reply, err := s.config.Peers.Call(ctx, to, commitCall, commitCallOf(repo, s.hint(route{repo, to}, known), proposals))
	if err != nil {
		return Head{}, err
	}
	s.config.Watchdog.Heard(to)
	s.answers.add()
	return ParseHead(reply)
}

// hint returns the head to send along with proposals. Its header saves a new committer a read.
// One that was sent a hint a moment ago is still there, and knows better.
func (s *Service) hint(r route, known Head) Head {
	if !known.Known() {
		return known
	}
	if _, recent := s.hinted.LoadOrStore(r, nil); recent {
		return Head{}
	}
	time.AfterFunc(linger, func() { s.hinted.Delete(r) })
	return known.stored() // A committer takes nobody's word that a record is durable.
}

// A streak counts the answers of committers that each came within busyGap of the last. A server
// with a long one has its connections open, so a ping that is late means that the peer has stopped.
type streak struct {
	mu    sync.Mutex
	count int
	last  time.Time
}

func (s *streak) add() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.last) > busyGap {
		s.count = 0
	}
	s.count++
	s.last = time.Now()
}

func (s *streak) steady() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count >= 4*busyWins && time.Since(s.last) <= busyGap
}

func (s *Service) serveCommit(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, known, proposals, err := parseCommitCall(body)
	if err != nil {
		return nil, fmt.Errorf("malformed commit call: %w", err)
	}
	// A busy committer that has lost its way to the bucket gives up at once, and the caller turns to the next.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.storage.AfterSilence(cancel)()
	var requests []*request
	for _, p := range proposals {
		requests = append(requests, &request{proposal: p, origin: forwarded})
	}
	head, err := s.commit(ctx, repo, known, requests...)
	return head.AppendTo(nil), err
}

func commitCallOf(repo wal.Repo, known Head, proposals []byte) []byte {
	return append(wal.AppendField(wal.AppendField(nil, []byte(repo)), known.AppendTo(nil)), proposals...)
}

func parseCommitCall(body []byte) (repo wal.Repo, known Head, proposals []wal.Proposal, err error) {
	name, rest, err := wal.CutField(body)
	if err != nil {
		return repo, known, nil, err
	}
	hint, rest, err := wal.CutField(rest)
	if err != nil {
		return repo, known, nil, err
	}
	repo, errRepo := wal.ParseRepo(string(name))
	known, errHead := ParseHead(hint)
	proposals, err = wal.ParseProposals(rest)
	if err == nil && len(proposals) == 0 {
		err = errors.New("no proposal")
	}
	return repo, known, proposals, errors.Join(errRepo, errHead, err)
}
