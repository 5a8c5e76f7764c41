package maintain

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// orderCall has an order for its body. The other server answers within urgentGap.
	orderCall   = "upkeep"
	callTimeout = 3 * urgentGap

	// In a fleet of over smallFleet, every server waits for the committer's link and cache, so the primary is another server.
	smallFleet = 8
	// A fold that searches may take coldRounds before its server is replaced. The next one's cache would be colder still.
	coldRounds = 3
)

// An order is what one server tells another, or itself, about a repository's upkeep. With no flag but Fast, it asks the primary for a round.
type order struct {
	Repo wal.Repo
	// Fast says that the log takes fastEntries a second.
	Fast bool
	// Quiet says that the pushes have stopped.
	Quiet bool
	// Stop says that the sender no longer commits, or has chosen another primary.
	Stop bool
	// Hurry asks the committer for an early round.
	Hurry bool
	// Unprepared says that reads lack derived files.
	Unprepared bool
}

// Primary returns the server to which this one has given a repository's upkeep, if there is one.
func (s *Service) Primary(repo wal.Repo) (deputy cluster.Member, elsewhere bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u := s.schedulers[repo]; u != nil {
		deputy = u.deputy
	}
	return deputy, deputy != cluster.Member{}
}

// orderPrimary tells the primary. If that is another server, and it fails, the next is tried.
func (u *scheduler) orderPrimary(ctx context.Context, o order, patience time.Duration) {
	o.Repo = u.repo
	peers, _ := u.config.Replicas.Peers()
	for {
		deputy, elsewhere := u.choosePrimary(peers.Self(), peers.Rank(string(u.repo)), o.Fast)
		if !elsewhere {
			_ = u.obey(ctx, cluster.Member{}, o, patience) // It has logged any failure, and others stand in for it.
			return
		}
		_ = u.wake(u.repo, func(u *scheduler) { u.state.stop() })
		err := u.call(ctx, deputy, o)
		if err == nil || ctx.Err() != nil {
			return
		}
		u.config.Log.Warn("the primary is not folding, so another server is chosen", "repo", u.repo, "primary", deputy.Name, "error", err)
		u.mu.Lock()
		u.shunned[deputy] = time.Now()
		u.mu.Unlock()
		u.work.Go(func() { _ = u.call(u.ctx, deputy, order{Repo: u.repo, Stop: true}) }) // Otherwise it stops a little later.
	}
}

// choosePrimary keeps a deputy for as long as it does well, since a change abandons its merges.
func (u *scheduler) choosePrimary(self cluster.Member, ranked []cluster.Member, fast bool) (deputy cluster.Member, elsewhere bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	isFit := func(m cluster.Member) bool { return m != self && time.Since(u.shunned[m]) > time.Minute }
	hadDeputy := u.deputy != cluster.Member{}
	// A committer's successor is most often its deputy, whose collection could otherwise begin again with each failover.
	if !hadDeputy && !fast && u.queue.IsRunning(u.repo, jobs.TaskCollect) {
		return cluster.Member{}, false
	}
	if hadDeputy && isFit(u.deputy) {
		return u.deputy, true
	}
	u.deputy = cluster.Member{}
	if i := slices.IndexFunc(ranked, isFit); i >= 0 && (fast || len(ranked) > smallFleet) {
		u.deputy = ranked[i]
	}
	return u.deputy, u.deputy != cluster.Member{}
}

func (u *scheduler) releaseDeputy() (deputy cluster.Member) {
	u.mu.Lock()
	defer u.mu.Unlock()
	deputy, u.deputy = u.deputy, cluster.Member{}
	return deputy
}

// orderFirst tells the first-ranked server, which is normally the committer, or this one if that does not answer. It does not block.
func (s *Service) orderFirst(o order) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	s.work.Go(func() {
		peers, _ := s.config.Replicas.Peers()
		if first := peers.Rank(string(o.Repo))[0]; first == peers.Self() || s.call(s.ctx, first, o) != nil {
			_, _ = s.begin(cluster.Member{}, o)
		}
	})
}

func (s *Service) call(ctx context.Context, to cluster.Member, o order) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, _ := json.Marshal(o) // It has only a string and flags.
	peers, _ := s.config.Replicas.Peers()
	_, err := peers.Call(ctx, to, orderCall, body)
	return err
}

// answerOrder is the handler of an orderCall.
func (s *Service) answerOrder(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
	var o order
	if err := json.Unmarshal(body, &o); err != nil {
		return nil, err
	}
	return nil, s.obey(ctx, from, o, urgentGap)
}

// obey notes an order, and waits a while for its fold. It fails if this server is no good as a primary.
func (s *Service) obey(ctx context.Context, from cluster.Member, o order, patience time.Duration) error {
	fold, err := s.begin(from, o)
	if fold == nil || err != nil {
		return err
	}
	select {
	case <-fold.done:
		if !errors.Is(fold.err, errOvertaken) && !errors.Is(replica.CauseOf(fold.err), context.Canceled) {
			return fold.err
		}
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return nil
}

// begin notes an order, and returns the fold that it has brought about, if any. From is zero if it is this server's own.
func (s *Service) begin(from cluster.Member, o order) (fold *run, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o.Unprepared && s.config.OwnMachine { // A command's bucket may be a copy, which any change would claim.
		return nil, nil
	}
	u, err := s.wakeLocked(o.Repo, func(u *scheduler) { u.ordered(from, o) })
	if err != nil || o.Stop || o.Hurry || o.Unprepared {
		return nil, err
	}
	patience := roundGap
	if !o.Fast {
		patience *= coldRounds
	}
	isFold := func(r *run) bool { return r.job == jobFold || r.job == jobLeftovers }
	if u.find(func(r *run) bool { return isFold(r) && u.now.Sub(r.since) > patience }) != nil {
		err = errors.New("its folds are far behind")
	}
	return u.find(func(r *run) bool { return isFold(r) && !r.hasSlot }), err
}
