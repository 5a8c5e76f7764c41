package commit

import (
	"context"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A server whose pings have lately been slow waits for seconds before it gives a committer up, lest it make a rival. In a
// large fleet many are like that, and each would find out for itself. But to follow the first who did makes no rival.
// So while a ping is overdue, a sender asks the next in rank whether that is already winning the swaps.
const (
	leadingCall = "commit-leading"
	// It asks once in successorGap, after a wait that is longer than most commits.
	successorGap  = 50 * time.Millisecond
	successorWait = 100 * time.Millisecond
	// For replacedTime after a yes, an overdue ping is enough.
	replacedTime = 5 * time.Second
)

// watchForSuccessor calls replaced if the route's peer is quiet and the next one leads. It ends with ctx.
func (s *Service) watchForSuccessor(ctx context.Context, r route, replaced func()) (stop func() bool) {
	wait := successorWait
	if s.config.Watchdog.Overdue(r.to) {
		wait = time.Nanosecond
	}
	return time.AfterFunc(wait, func() {
		for !s.config.Watchdog.Overdue(r.to) || !s.successorLeads(r) {
			if !clock.Sleep(ctx, successorGap) {
				return
			}
		}
		if _, already := s.replaced.LoadOrStore(r, nil); !already {
			time.AfterFunc(replacedTime, func() { s.replaced.Delete(r) })
		}
		replaced()
	}).Stop
}

func (s *Service) isReplaced(r route) bool {
	_, replaced := s.replaced.Load(r)
	return replaced && s.config.Watchdog.Overdue(r.to)
}

// successorLeads shares one call among all that wait on a route, and has them wait if the answer is no.
func (s *Service) successorLeads(r route) bool {
	next := s.nextCommitter(r.repo, []cluster.Member{r.to})
	if next == s.config.Peers.Self() {
		return s.isWinning(r.repo)
	}
	leads, _, _ := s.questions.Do(leadingCall+" "+next.Name+" "+string(r.repo), func() (any, error) {
		ctx, cancel := context.WithTimeout(s.ctx, askTimeout)
		defer cancel()
		if reply, err := s.config.Peers.Call(ctx, next, leadingCall, []byte(r.repo)); err == nil && len(reply) > 0 {
			return true, nil
		}
		clock.Sleep(s.ctx, successorGap/2)
		return false, nil
	})
	return leads.(bool)
}

// serveLeading answers with nothing for no.
func (s *Service) serveLeading(_ context.Context, _ cluster.Member, repo []byte) ([]byte, error) {
	if s.isWinning(wal.Repo(repo)) {
		return []byte{1}, nil
	}
	return nil, nil
}

// isWinning reports whether this server has just won busyWins swaps, with no loss. A rival of a working committer wins one now and then.
func (s *Service) isWinning(repo wal.Repo) bool {
	c := s.peek(repo)
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	contest := c.machine.contest
	return contest.winning() && contest.wins >= busyWins && time.Since(contest.lastWin) < busyGap
}
