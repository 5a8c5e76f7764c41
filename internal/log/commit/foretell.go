package commit

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A receiver may submit a push only once the bucket has answered it, and has the
// push's pack if that is large. A record takes longer to write than either. So the
// receiver foretells the push first, and the committer writes it into a record on
// trust. If the push has been submitted by the time that record is linked, it has
// saved the wait. If not, the index says to skip it.
//
// Only a submitted proposal ever enters the log. So a push that was merely
// foretold can still be refused, and foretelling may fail in any way.
const (
	foretellCall = "commit-foretell"

	// A server has at most maxForetellCalls under way. They take longer when it or
	// the committer is overloaded, and then most pushes go without.
	maxForetellCalls = 4
	// A committer holds at most maxForetold, which bounds a record's place in the
	// index, and writes each into at most foretoldWrites records.
	maxForetold    = 256
	foretoldWrites = 3
)

// Foretell tells the committer of a push that is about to be submitted.
func (s *Service) Foretell(repo wal.Repo, p wal.Proposal) {
	to := s.nextCommitter(repo, nil)
	if to == s.config.Peers.Self() {
		s.foresee(repo, p)
		return
	}
	defer s.foretelling.Add(-1)
	if s.foretelling.Add(1) > maxForetellCalls {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, pingTimeout)
	defer cancel()
	_, _ = s.config.Peers.Call(ctx, to, foretellCall, commitCallOf(repo, Head{}, p))
}

func (s *Service) serveForetell(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, _, p, err := parseCommitCall(body)
	if err != nil {
		return nil, fmt.Errorf("malformed foretelling: %w", err)
	}
	s.foresee(repo, p)
	return nil, nil
}

// foresee takes a push on trust if records are being written anyway.
func (s *Service) foresee(repo wal.Repo, p wal.Proposal) {
	c := s.peek(repo)
	if c == nil || !p.IsPush() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	underWay := c.busy() && (c.swapping || c.writing > 0)
	if !underWay || c.retired.Load() || c.foretold >= maxForetold || c.open[p.ID] != nil {
		return
	}
	c.enqueue(&request{ctx: c.ctx, proposal: p, origin: foretold, finish: func(result) {}})
	c.pump()
}

// fulfil reports whether r was foretold, and has taken the place that was kept
// for it. Servers that share a push's id may differ in its bytes.
func (c *committer) fulfil(r *request) bool {
	kept := c.open[r.proposal.ID]
	if kept == nil || kept.origin != foretold || !bytes.Equal(kept.proposal.Bytes, r.proposal.Bytes) {
		return false
	}
	c.foretold--
	c.metrics.fulfilled.Inc()
	c.arrive(r)
	*kept = *r
	return true
}

// skipUnfulfilled readies durable records for a swap, by taking out the pushes that
// have not been submitted. Those may try for the next record.
func (c *committer) skipUnfulfilled() {
	c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
		submitted := b.requests[:0]
		for n, r := range b.requests {
			if r.origin != foretold {
				submitted = append(submitted, r)
				continue
			}
			b.record.Skip(n)
			if r.skips++; r.skips < foretoldWrites {
				c.queue = append(c.queue, r)
			} else {
				c.answer([]*request{r}, result{err: context.Canceled})
			}
		}
		b.requests = submitted
		return len(submitted) == 0
	})
}
