package webhook

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
)

// A server that cannot write at all leaves the ranks. One that cannot write only some repositories' keys stays there, or a few
// such tenants would empty them. So it passes those repositories' landings down the ranks.
const (
	passCall = "landings-pass"
	// maxPasses bounds the servers that try after the first, since the store may fail those keys for all.
	maxPasses = 8
)

// startLandings wakes waiting landings as hooks are woken. It leaves a failure to another server, or to the next commit
// or patrol, so that one landing's pauses hold up no other.
func (s *Service) startLandings(state *wal.State) {
	if !state.HasReadyLandings() {
		return
	}
	repo := state.Repo
	s.start(task{repo: repo, lands: true}, func() error {
		if err := s.config.LandReady(s.ctx, repo); err != nil && s.ctx.Err() == nil {
			s.config.Log.Warn("a waiting landing failed, and will be retried", "repo", repo, "error", err)
			if errors.Is(s.config.Replicas.CheckWritable(s.ctx, repo), bucket.ErrUnavailable) {
				s.passOn(repo)
			}
		}
		return nil
	})
}

func (s *Service) passOn(repo wal.Repo) {
	ranks := s.config.Peers.Rank(string(repo))
	ranks = ranks[:min(len(ranks), 1+maxPasses)]
	own := slices.Index(ranks, s.config.Peers.Self())
	for i := own + 1; own >= 0 && i < len(ranks); i++ {
		ctx, cancel := context.WithTimeout(s.ctx, checkTimeout)
		_, err := s.config.Peers.Call(ctx, ranks[i], passCall, []byte(repo))
		cancel()
		if err == nil {
			return
		}
	}
}

func (s *Service) landForPeer(_ context.Context, _ cluster.Member, body []byte) ([]byte, error) {
	repo, err := wal.ParseRepo(string(body))
	if err != nil {
		return nil, err
	}
	return nil, s.confirmed(repo, func(_ *propose.Proposer, state *wal.State) error {
		s.startLandings(state)
		return nil
	})
}
