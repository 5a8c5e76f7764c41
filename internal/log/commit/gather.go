package commit

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A call costs the committer far more than the small proposal in it, and adding servers does
// not help with that. So once a log's records have crowdedEntries, which is about 1,500 a second,
// a server holds its small proposals for gatherTime, and sends them in one call.
const (
	crowdedEntries   = 48
	gatherTime       = 10 * time.Millisecond
	maxGatheredBytes = 1 << 20
)

// A route is the way of one repository's proposals to one committer.
type route struct {
	repo wal.Repo
	to   cluster.Member
}

// A sharedCall forwards several proposals. Its result is set when done is closed.
type sharedCall struct {
	proposals []byte
	done      chan struct{}
	result
}

func (h Head) crowded() bool {
	return h.Known() && len(h.Index.Tail) > 0 && h.Index.Tail[len(h.Index.Tail)-1].Entries >= crowdedEntries
}

func (s *Service) forwardOrGather(ctx context.Context, r route, p wal.Proposal, known Head) (Head, error) {
	var call *sharedCall
	if known.crowded() && len(p.Bytes) <= wal.MaxInlinePackBytes {
		call = s.gather(r, p)
	}
	if call == nil {
		return s.forward(ctx, r.to, r.repo, p.Bytes, known)
	}
	select {
	case <-call.done:
		return call.head, call.err
	case <-ctx.Done():
		return Head{}, ctx.Err()
	}
}

// gather adds a proposal to the call that leaves next, or returns nil if that is full.
func (s *Service) gather(r route, p wal.Proposal) *sharedCall {
	s.mu.Lock()
	defer s.mu.Unlock()
	call := s.gathering[r]
	if call == nil {
		call = &sharedCall{done: make(chan struct{})}
		s.gathering[r] = call
		time.AfterFunc(gatherTime, func() {
			defer close(call.done)
			s.mu.Lock()
			delete(s.gathering, r)
			s.mu.Unlock()
			call.head, call.err = s.forward(s.ctx, r.to, r.repo, call.proposals, Head{})
		})
	}
	if len(call.proposals) >= maxGatheredBytes {
		return nil
	}
	call.proposals = append(call.proposals, p.Bytes...)
	return call
}
