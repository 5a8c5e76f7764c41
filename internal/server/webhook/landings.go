package webhook

import "kedge.dev/kedge/internal/log/wal"

// startLandings wakes waiting landings as hooks are woken. It leaves a failure to the next commit or patrol, so that
// one landing's pauses hold up no other.
func (s *Service) startLandings(state *wal.State) {
	if !state.HasReadyLandings() {
		return
	}
	repo := state.Repo
	s.start(task{repo: repo, lands: true}, func() error {
		if err := s.config.LandReady(s.ctx, repo); err != nil && s.ctx.Err() == nil {
			s.config.Log.Warn("a waiting landing failed, and will be retried", "repo", repo, "error", err)
		}
		return nil
	})
}
