package commit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A committer drives one repository's [machine]. It has the lock, the clock and the goroutines, and decides nothing.
type committer struct {
	service *Service
	repo    wal.Repo
	retired atomic.Bool
	// failed is closed if it has retired because of a panic. Its requests then get no answer from it.
	failed chan struct{}

	mu      sync.Mutex
	machine *machine
	alarm   *time.Timer
}

// A call is some I/O. The machine sets its arguments, run sets its results, and it then goes back to the machine as an event.
// Run has no lock, so it must not touch what the machine may change.
type call interface {
	event
	run(ctx context.Context, s store)
}

func newCommitter(s *Service, repo wal.Repo) *committer {
	m := newMachine(repo, s.nonce, s.config.Level.Format, s.config.Peers.Isolated)
	m.hasPeers = func() bool { return len(s.config.Peers.Rank(string(repo))) > 1 }
	m.announcer.mayGuess = s.guesses.Allow
	return &committer{service: s, repo: repo, machine: m, failed: make(chan struct{})}
}

// handle gives the machine an event and does what it asks, unless the committer has retired.
func (c *committer) handle(e event) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retired.Load() {
		return false
	}
	if guard.Run(func() error { c.stepLocked(e); return nil }) != nil {
		c.failLocked()
	}
	return true
}

func (c *committer) stepLocked(e event) {
	actions, wake := c.machine.Step(e, time.Now())
	switch {
	case wake.IsZero():
	case c.alarm == nil:
		c.alarm = time.AfterFunc(time.Until(wake), func() { c.handle(alarm{}) })
	default:
		c.alarm.Reset(time.Until(wake))
	}
	s := c.service
	for _, a := range actions {
		switch a := a.(type) {
		case *start:
			s.work.Go(func() { c.run(a) })
		case answer:
			a.to <- a.result
		case publish:
			s.config.OnCommit(c.repo, a.head, a.added)
		case passOn:
			s.config.OnRival(c.repo, a.head)
		case retire:
			c.retireLocked()
			go s.forget(c)
		}
	}
}

func (c *committer) run(a *start) {
	s := c.service
	if guard.Run(func() error { a.call.run(s.ctx, s.storeOf(c.repo, bucket.HedgeIf(a.hedge))); return nil }) == nil {
		c.handle(a.call)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked()
}

// failLocked throws away a machine that has stopped half-way, and all that it knew. For the
// repository that is as if the server had died: its swaps may yet land, and only the log can tell.
func (c *committer) failLocked() {
	if !c.retired.Load() {
		c.retireLocked()
		close(c.failed)
		go c.service.forget(c)
	}
}

func (c *committer) retireLocked() {
	c.retired.Store(true)
	if c.alarm != nil {
		c.alarm.Stop()
	}
}
