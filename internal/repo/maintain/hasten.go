package maintain

import (
	"context"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// hastenCall has a repository's name for its body.
const hastenCall = "hasten"

// hastenRound is [fork.Upkeep.HastenRound]. The first-ranked server is normally the committer.
func (s *Service) hastenRound(repo wal.Repo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	s.hastenLocked(repo)
	s.work.Go(func() {
		peers, _ := s.config.Replicas.Peers()
		if first := peers.Rank(string(repo))[0]; first != peers.Self() {
			ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
			defer cancel()
			_, _ = peers.Call(ctx, first, hastenCall, []byte(repo)) // Later forks will ask again.
		}
	})
}

func (s *Service) hastenForPeer(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hastenLocked(wal.Repo(body))
	return nil, nil
}

func (s *Service) hastenLocked(repo wal.Repo) {
	if p := s.pacers[repo]; p != nil {
		p.crowded = true
	}
}
