package commit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A receiver may submit a push only once the bucket has confirmed its snapshot, and has
// stored the push's pack if that is large. Writing a record takes longer than either. So
// the receiver first sends the push as a prewrite, and the committer writes it into a
// record optimistically. If the push has been submitted by the time that record is linked,
// it has saved the wait. If not, the index says to skip it.
//
// Only a submitted proposal ever enters the log. So a push that was only prewritten can
// still be refused, and a prewrite may fail in any way.
const (
	prewriteCall    = "commit-prewrite"
	prewriteTimeout = 250 * time.Millisecond

	// A server has at most maxPrewriteCalls under way. They take longer when it or
	// the committer is overloaded, and then most pushes go without.
	maxPrewriteCalls = 4
	// A committer holds at most maxPrewritten, which bounds a record's place in the
	// index, and writes each into at most maxPrewriteRecords records.
	maxPrewritten      = 256
	maxPrewriteRecords = 3
)

// Prewrite tells the committer of a push that is about to be submitted.
func (s *Service) Prewrite(repo wal.Repo, p wal.Proposal) {
	to := s.nextCommitter(repo, nil)
	if to == s.config.Peers.Self() {
		s.acceptPrewrite(repo, p)
		return
	}
	defer s.prewriteCalls.Add(-1)
	if s.prewriteCalls.Add(1) > maxPrewriteCalls {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, prewriteTimeout)
	defer cancel()
	_, _ = s.config.Peers.Call(ctx, to, prewriteCall, commitCallOf(repo, Head{}, p))
}

func (s *Service) servePrewrite(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, _, p, err := parseCommitCall(body)
	if err != nil {
		return nil, fmt.Errorf("malformed prewrite: %w", err)
	}
	s.acceptPrewrite(repo, p)
	return nil, nil
}

// acceptPrewrite queues a push that has not been submitted, if records are being written anyway.
func (s *Service) acceptPrewrite(repo wal.Repo, p wal.Proposal) {
	c := s.peek(repo)
	if c == nil || !p.IsPush() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	underWay := c.busyLocked() && (c.swapping || c.writing > 0)
	if !underWay || c.retired.Load() || c.prewritten >= maxPrewritten || c.open[p.ID] != nil {
		return
	}
	c.enqueueLocked(&request{ctx: c.ctx, proposal: p, origin: prewritten, finish: func(result) {}})
	c.pumpLocked()
}

// submitPrewrittenLocked reports whether r was prewritten, and if so puts r in the place
// of its prewrite. The bytes are compared because two servers can send different entries
// under one id, as when Git posts a push again.
func (c *committer) submitPrewrittenLocked(r *request) bool {
	kept := c.open[r.proposal.ID]
	if kept == nil || kept.origin != prewritten || !bytes.Equal(kept.proposal.Bytes, r.proposal.Bytes) {
		return false
	}
	c.prewritten--
	c.metrics.prewritten.Inc()
	c.arriveLocked(r)
	*kept = *r
	return true
}

// skipUnsubmittedLocked readies durable records for a swap, by taking out the pushes that
// have not been submitted. Those may try for the next record.
func (c *committer) skipUnsubmittedLocked() {
	c.ready = slices.DeleteFunc(c.ready, func(b *batch) bool {
		submitted := b.requests[:0]
		for n, r := range b.requests {
			if r.origin != prewritten {
				submitted = append(submitted, r)
				continue
			}
			b.record.Skip(n)
			r.skips++
			if r.skips < maxPrewriteRecords {
				c.queue = append(c.queue, r)
			} else {
				c.answerLocked([]*request{r}, result{err: context.Canceled})
			}
		}
		b.requests = submitted
		return len(submitted) == 0
	})
}
