package commit

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

	// maxForwards is how many peers are tried before a server commits by itself.
	maxForwards = 3
	// retryPause follows a round in which everyone failed.
	retryPause = 200 * time.Millisecond
	// maxHintBytes is the largest index that is sent along with a proposal. It
	// saves the committer of a small, quiet repository a read.
	maxHintBytes = 1 << 10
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
			head, err = s.commit(ctx, repo, &request{proposal: p}, known)
		} else {
			head, err = s.forward(ctx, to, repo, p, known)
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

func (s *Service) forward(ctx context.Context, to cluster.Member, repo wal.Repo, p wal.Proposal, known Head) (Head, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout+time.Duration(len(p.Bytes))*time.Second/slowBytesPerSecond)
	defer cancel()
	defer s.config.Watchdog.Watch(to, cancel)()

	if len(known.encoded) > maxHintBytes {
		known = Head{}
	}
	reply, err := s.config.Peers.Call(ctx, to, commitCall, commitCallOf(repo, known, p))
	if err != nil {
		return Head{}, err
	}
	s.config.Watchdog.Heard(to)
	return ParseHead(reply)
}

func (s *Service) serveCommit(ctx context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, known, p, err := parseCommitCall(body)
	if err != nil {
		return nil, fmt.Errorf("malformed commit call: %w", err)
	}
	head, err := s.commit(ctx, repo, &request{proposal: p, origin: forwarded}, known)
	return head.AppendTo(nil), err
}

func commitCallOf(repo wal.Repo, known Head, p wal.Proposal) []byte {
	return append(wal.AppendField(wal.AppendField(nil, []byte(repo)), known.AppendTo(nil)), p.Bytes...)
}

func parseCommitCall(body []byte) (repo wal.Repo, known Head, p wal.Proposal, err error) {
	name, rest, err := wal.CutField(body)
	if err != nil {
		return repo, known, p, err
	}
	hint, rest, err := wal.CutField(rest)
	if err != nil {
		return repo, known, p, err
	}
	repo, errRepo := wal.ParseRepo(string(name))
	known, errHead := ParseHead(hint)
	proposals, err := wal.ParseProposals(rest)
	if err = errors.Join(errRepo, errHead, err); err != nil {
		return repo, known, p, err
	}
	if len(proposals) != 1 {
		return repo, known, p, fmt.Errorf("%d proposals", len(proposals))
	}
	return repo, known, proposals[0], nil
}
