package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/access/accesstest"
	forks "kedge.dev/kedge/internal/repo/fork"
)

const maxForks = 6

// A fork is an attempt at one. Nobody pushes to it, and the referee does not
// follow its log: it must simply keep its refs, and all that they reach,
// whatever its ancestors collect.
type fork struct {
	repo wal.Repo
	born wal.Position
	// refs is nil unless the fork was acknowledged.
	refs map[string]git.ID
	// denied says that its maker was told that it will never exist.
	denied bool
}

// forkAround makes forks, and forks of those, and reads and collects them.
func (c *client) forkAround(ctx context.Context) (forks []*fork) {
	for sleep(ctx, c.think(c.d, c.storm/10, burstTime/2)) == nil {
		s := c.anyServer(c.d)
		var old *fork
		if len(forks) > 0 && c.d.percent(60) {
			old = pick(c.d, forks...)
		}
		switch {
		case old != nil && c.d.percent(30):
			c.gc(s, old.repo)
		case old != nil && c.d.percent(50):
			c.readFork(s, old)
		case len(forks) < maxForks && (old == nil || old.refs != nil):
			f := &fork{repo: wal.Repo(fmt.Sprint("acme/fork-", len(forks)))}
			c.fork(s, old, f)
			forks = append(forks, f)
		}
	}
	return forks
}

// fork makes f from parent, or if that is nil from the busy repository.
func (c *client) fork(s *server, parent, f *fork) {
	r, before := c.referee, c.referee.present().state
	from, born := repo, before.Born
	if parent != nil {
		from, born = parent.repo, parent.born
	}
	c.logf("%s forks %s as %s on %s", c.name, from, f.repo, s.Name)
	var result forks.Result
	err := c.request(s, func(ctx context.Context, _ *propose.Proposer) (err error) {
		original, copied := accesstest.Admin(s.replicas, from, ""), accesstest.Admin(s.replicas, f.repo, "")
		defer original.Close()
		defer copied.Close()
		original.Begin(access.NamedAt(born))
		result, err = s.upkeep.Forks.Fork(ctx, original, copied, forks.Options{})
		return err
	})
	if err != nil || result.Verdict.Code != wal.Accepted {
		f.denied = !errors.Is(err, replica.ErrUnknown)
		return
	}
	c.count("fork", 1)
	f.born = result.Verdict.Position
	if parent != nil {
		f.refs = parent.refs
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	f.refs = r.moments[result.From].refs
	if result.From < before.Position {
		c.violation("%s is a fork of position %d, but was asked for at %d", f.repo, result.From, before.Position)
	}
}

func (c *client) readFork(s *server, f *fork) error {
	return c.request(s, func(ctx context.Context, _ *propose.Proposer) error {
		repository := s.replicas.Open(f.repo)
		defer repository.Close()
		for {
			snap, err := repository.Confirm(ctx)
			if err != nil {
				return err
			}
			err = c.checkFork(ctx, snap, f)
			snap.Release()
			if !repository.Repair(err) {
				return err
			}
		}
	})
}

func (c *client) checkFork(ctx context.Context, snap *replica.Snapshot, f *fork) error {
	if f.denied && snap.Life == wal.Alive {
		c.violation("%s exists, but its client was told that it had failed", f.repo)
	}
	refs, err := refsOf(snap)
	if err == nil && f.refs != nil && !maps.Equal(refs, f.refs) {
		c.violation("%s has the refs %v, and was made from %v", f.repo, refs, f.refs)
	}
	if err == nil {
		err = c.newClone(snap.Objects(ctx)).readAll(refs)
	}
	if errors.Is(err, pack.ErrMissing) {
		c.violation("%s cannot be fetched: %v", f.repo, err)
	}
	return err
}
