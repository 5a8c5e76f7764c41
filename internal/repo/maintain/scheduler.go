package maintain

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/wal"
)

// A scheduler starts what [Next] says for one repository, and abandons what is obsolete. It lasts only as long as there is
// something to do or to wait for. It is guarded by Service.mu, which a committer takes while it has its own lock.
type scheduler struct {
	*Service
	repo wal.Repo
	state
	// The timer is set for tickAt, unless that is zero.
	timer  *time.Timer
	tickAt time.Time
	// isListening says that a goroutine is on its way to [state.heard].
	isListening bool

	// deputy is the primary, unless that is this server. Shunned has when others failed at it.
	deputy  cluster.Member
	shunned map[cluster.Member]time.Time
}

// A run is a job under way.
type run struct {
	job Job
	// started is zero while it has only been asked for.
	started stamp
	since   time.Time
	hasSlot bool
	// order is what a round is to give, or the last that the primary had when the run got its slot.
	order    order
	isUrgent bool
	plan     *sweepPlan

	// The rest is of no concern to a state. A run that was asked for has a channel, which is closed when it is started.
	scheduler *scheduler
	cancel    context.CancelFunc
	mayStart  chan struct{}
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// wake changes a repository's state, and acts on it. It does not block, and fails only if the service is closed.
func (s *Service) wake(repo wal.Repo, change func(*scheduler)) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.wakeLocked(repo, change)
	return err
}

func (s *Service) wakeLocked(repo wal.Repo, change func(*scheduler)) (*scheduler, error) {
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	u := s.schedulers[repo]
	if u == nil {
		u = &scheduler{Service: s, repo: repo, state: newState(), shunned: map[cluster.Member]time.Time{}}
		u.timer = time.AfterFunc(urgentGap, u.tick)
		s.schedulers[repo] = u
	}
	u.now = time.Now()
	change(u)
	u.actLocked()
	return u, nil
}

func (u *scheduler) actLocked() {
	u.advance(u.launchLocked, func(r *run) { r.cancel() })
	switch {
	case u.commits.isUnjudged:
		u.listenLocked()
	case u.awaited != nil:
		u.tickWithinLocked(busyGap)
	case u.isTimed():
		u.tickWithinLocked(urgentGap)
	case u.isIdle():
		u.timer.Stop()
		delete(u.schedulers, u.repo)
	}
}

func (u *scheduler) launchLocked(r *run) {
	if r.mayStart != nil {
		close(r.mayStart)
		return
	}
	if r.job == jobRound {
		u.tickAt = time.Time{} // So that a tick falls at the end of its gap.
	}
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(u.ctx)
	r.scheduler, r.done = u, make(chan struct{})
	u.work.Go(func() {
		defer close(r.done)
		r.err = guard.Run(func() error { return r.do(ctx) })
		r.end(r.err)
	})
}

func (u *scheduler) tickWithinLocked(d time.Duration) {
	if at := u.now.Add(d); u.tickAt.IsZero() || at.Before(u.tickAt) {
		u.tickAt = at
		u.timer.Reset(d)
	}
}

func (u *scheduler) tick() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.tickAt = time.Time{}
	if u.ctx.Err() == nil && u.isTimed() {
		u.listenLocked()
	}
}

// listenLocked renews what takes other locks than the service's, and then wakes the scheduler.
func (u *scheduler) listenLocked() {
	if u.isListening {
		return
	}
	u.isListening = true
	asOf := u.lastStamp
	u.work.Go(func() {
		var at wal.Position
		r := u.config.Replicas.Open(u.repo)
		if head, _ := r.Latest(); head.Index != nil {
			at = head.Index.Position
		}
		r.Close()
		isLeading := u.config.Replicas.Leading(u.repo)
		u.mu.Lock()
		defer u.mu.Unlock()
		if u.isListening = false; u.schedulers[u.repo] == u {
			_, _ = u.wakeLocked(u.repo, func(u *scheduler) { u.heard(asOf, at, isLeading) })
		}
	})
}

// note changes the state, unless the run has been abandoned.
func (r *run) note(change func(*state)) {
	u := r.scheduler
	u.mu.Lock()
	defer u.mu.Unlock()
	if slices.Contains(u.runs, r) {
		_, _ = u.wakeLocked(u.repo, func(u *scheduler) { change(&u.state) })
	}
}

// begin is called when the run has its slot.
func (r *run) begin() { r.note(func(s *state) { s.begin(r) }) }

func (r *run) end(err error) {
	r.cancel()
	r.note(func(s *state) { s.end(r, err) })
}

// askFor does a job on its caller's goroutine, once [Next] has chosen it. Work calls begin when it has a slot. Its context ends if it is obsolete.
func (s *Service) askFor(ctx context.Context, repo wal.Repo, job Job, work func(_ context.Context, begin func()) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{job: job, cancel: cancel, mayStart: make(chan struct{})}
	if err := s.wake(repo, func(u *scheduler) { r.scheduler, u.runs = u, append(u.runs, r) }); err != nil {
		return err
	}
	defer func() { r.end(err) }()
	select {
	case <-r.mayStart:
		return work(ctx, r.begin)
	case <-ctx.Done():
		return ctx.Err()
	}
}
