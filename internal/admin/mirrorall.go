package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/api"
)

const (
	// mirrorsAtOnce is how many repositories are copied side by side. Most of a small one's time is waits for storage.
	mirrorsAtOnce = 64
	// A repository of less than minCachedBytes is fetched whole when it changes, so that millions of them need no disk.
	minCachedBytes = 1 << 20
)

// Mirrors copies every repository of another Kedge whose name has a prefix. It copies no deletion of one, but makes that one private.
type Mirrors struct {
	// moved has the names of suspended owners whose mirrors have been found ended.
	moved sync.Map

	remote *Remote
	// options has all but the name.
	options MirrorOptions
	prefix  string
	// report is called for one outcome at a time. It is told whether this was the repository's first.
	report   func(done Mirrored, first bool, err error)
	watchdog *watchdog
	passes   errgroup.Group
	bans     sourceBans
	// listed is when the last whole listing began. A repository that it lacked is younger.
	listed time.Time
	// knowsOrphans says that seen has every repository here that the source may have deleted.
	knowsOrphans bool

	mutex sync.Mutex
	seen  map[wal.Repo]*oneOfMany
}

type oneOfMany struct {
	memory
	// copied is the source's position when the two were last found equal, or the mirror ended.
	copied          wal.Position
	running, passed bool
	// listed is when the last listing began that had it. IsSettled says that it has been dealt with as an orphan since.
	listed    time.Time
	isSettled bool
	// caughtUp is as in a [Mirror], which lasts for one pass.
	caughtUp time.Time
}

// Mirrors returns mirrors that have done nothing yet.
func (r *Remote) Mirrors(prefix string, o MirrorOptions, report func(done Mirrored, first bool, err error)) *Mirrors {
	a := &Mirrors{remote: r, options: o, prefix: prefix, report: report, watchdog: &watchdog{first: o.Silence}, seen: make(map[wal.Repo]*oneOfMany)}
	a.listed = time.Now()
	a.passes.SetLimit(mirrorsAtOnce)
	return a
}

// Start begins a pass for each repository that has changed, and is not in one. It does not wait for them, so a slow one holds up no other.
// It returns how many the source has.
func (a *Mirrors) Start(ctx context.Context, force bool) (int, error) {
	listed, err := a.start(ctx, force, func(m *Mirror) (Mirrored, error) { return m.Pass(ctx, force) })
	if err != nil {
		return listed, err
	}
	return listed, a.settleOrphans(ctx, false)
}

// settleOrphans follows a whole listing of the source. Only a process's first lists the repositories here too.
func (a *Mirrors) settleOrphans(ctx context.Context, finishing bool) error {
	if !a.knowsOrphans || finishing {
		err := a.each(ctx, a.remote, func(here browse.Listed) error {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			if a.seen[here.Name] == nil {
				a.seen[here.Name] = &oneOfMany{caughtUp: a.listed}
			}
			return nil
		})
		if err != nil {
			return err
		}
		a.knowsOrphans = true
	}
	var banned []string
	if finishing { // No pass is running, which could add to them.
		banned = a.bans.objects
	}
	for repo, one := range a.claimOrphans(finishing) {
		m, err := a.mirror(repo)
		if err != nil {
			return err
		}
		m.finishing = finishing
		a.passes.Go(func() error {
			found, err := m.settleOrphan(ctx, banned)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			one.running = false
			one.isSettled = err == nil
			one.copied = 0 // If it is listed again, it may have to be made public.
			if err != nil || (found && finishing) {
				a.report(Mirrored{Repo: repo}, true, err)
			}
			return nil
		})
	}
	return nil
}

// claimOrphans returns the repositories that the last listing lacked, and marks them as running.
func (a *Mirrors) claimOrphans(evenSettled bool) map[wal.Repo]*oneOfMany {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	orphans := make(map[wal.Repo]*oneOfMany)
	for repo, one := range a.seen {
		if one.listed.Before(a.listed) && !one.running && (evenSettled || !one.isSettled) {
			one.running = true
			orphans[repo] = one
		}
	}
	return orphans
}

// Wait waits for the passes that have begun.
func (a *Mirrors) Wait() { _ = a.passes.Wait() } // Their errors have been reported.

// Finish finishes the mirror of each repository, and fails for those whose sources have been deleted. It returns how many the source has.
func (a *Mirrors) Finish(ctx context.Context, force bool) (int, error) {
	// To a narrower token, the repositories that it may not read would seem absent.
	other := a.watchdog.guard(a.options.Other)
	grant, err := other.grant(ctx)
	if err != nil {
		return 0, fmt.Errorf("ask %s about the token: %w", a.options.Other.Server, err)
	} else if !grant.Allows(a.prefix+"*", auth.Read) {
		return 0, fmt.Errorf("--other-token covers only %s, and not all of %s*; finish those by name, or use another token", joinSome(grant.Repos), a.prefix)
	}
	listed, err := a.start(ctx, force, func(m *Mirror) (Mirrored, error) { return m.Finish(ctx, force) })
	a.Wait()
	if err != nil {
		return listed, err
	}
	defer a.Wait()
	err = retry(ctx, a.options.Progress, func() int { return 0 }, func(ctx context.Context) error { return a.bans.gather(ctx, other, grant) })
	if err != nil {
		return listed, fmt.Errorf("list the bans of %s: %w", other.Server, err)
	}
	return listed, a.settleOrphans(ctx, true)
}

func (a *Mirrors) each(ctx context.Context, r *Remote, visit func(browse.Listed) error) error {
	return a.eachUnder(ctx, r, a.prefix, visit)
}

func (a *Mirrors) eachUnder(ctx context.Context, r *Remote, prefix string, visit func(browse.Listed) error) error {
	r = a.watchdog.guard(r)
	for page := (api.Repos{}); ; {
		after := page.Next
		err := retry(ctx, a.options.Progress, func() int { return 0 }, func(ctx context.Context) (err error) {
			page, err = r.Repos(ctx, prefix, after)
			return err
		})
		if err != nil {
			return fmt.Errorf("list the repositories of %s: %w", r.Server, err)
		}
		a.watchdog.relax()
		for _, listed := range page.Repos {
			if err := errors.Join(ctx.Err(), visit(listed)); err != nil {
				return err
			}
		}
		if page.Next == "" {
			return nil
		}
	}
}

func (a *Mirrors) mirror(repo wal.Repo) (*Mirror, error) {
	o := a.options
	o.Repo = repo
	m, err := a.remote.Mirror(o)
	if err == nil {
		m.ofMany = true
		m.bans = &a.bans
	}
	return m, err
}

func (a *Mirrors) start(ctx context.Context, force bool, pass func(*Mirror) (Mirrored, error)) (count int, err error) {
	began := time.Now()
	var (
		owner   string
		carried func() error
	)
	err = a.each(ctx, a.options.Other, func(listed browse.Listed) error {
		count++
		one := a.begin(listed, began)
		if listed.Name.Owner() != owner { // A suspension moves no repository's log, so each listing asks.
			owner, carried = listed.Name.Owner(), a.carrySuspension(ctx, listed.Name, force)
		}
		carried := carried
		if one == nil {
			return nil
		}
		m, err := a.mirror(listed.Name)
		if err != nil {
			return err
		}
		m.memory = &one.memory
		m.caughtUp = one.caughtUp
		a.passes.Go(func() error {
			done, err := Mirrored{Repo: listed.Name}, carried()
			if err == nil {
				done, err = pass(m)
			}
			if !m.finishing && m.from.described.Name != "" && m.from.described.Bytes < minCachedBytes && !errors.Is(err, ErrMirrorEnded) {
				_ = m.dropCache(ctx) // It only takes room.
			}
			one.caughtUp = m.caughtUp
			a.end(one, listed.Position, done, err)
			return nil
		})
		return nil
	})
	if err == nil {
		a.listed = began
	}
	return count, err
}

// carrySuspension begins that for a repository's owner, and returns what waits for it.
func (a *Mirrors) carrySuspension(ctx context.Context, repo wal.Repo, force bool) func() error {
	carried := sync.OnceValue(func() error {
		hasMoved := func(ctx context.Context) (bool, error) { return a.hasMoved(ctx, repo.Owner(), force) }
		return a.watchdog.guard(a.remote).carrySuspension(ctx, a.watchdog.guard(a.options.Other), repo, hasMoved, a.options.Progress)
	})
	a.passes.Go(func() error {
		if err := carried(); err != nil {
			a.mutex.Lock()
			defer a.mutex.Unlock()
			a.seen[repo].copied = 0 // Its next pass takes the report back.
			a.report(Mirrored{Repo: repo}, false, err)
		}
		return nil
	})
	return carried
}

// hasMoved reports whether the mirror of each of an owner's repositories has ended. One that has been seen to is not asked about again.
func (a *Mirrors) hasMoved(ctx context.Context, owner string, force bool) (bool, error) {
	errMoving := errors.New("it is still being copied")
	err := a.eachUnder(ctx, a.options.Other, max(a.prefix, owner+"/"), func(listed browse.Listed) error {
		if _, known := a.moved.Load(listed.Name); known {
			return nil
		}
		hasEnded, err := a.watchdog.guard(a.remote).hasEndedMirror(ctx, listed.Name, force)
		if err != nil || !hasEnded {
			return cmp.Or(err, errMoving)
		}
		a.moved.Store(listed.Name, nil)
		return nil
	})
	if errors.Is(err, errMoving) {
		return false, nil
	}
	return err == nil, err
}

// begin returns nil if the repository needs no pass now.
func (a *Mirrors) begin(listed browse.Listed, began time.Time) *oneOfMany {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	one := a.seen[listed.Name]
	if one == nil {
		one = &oneOfMany{caughtUp: a.listed}
		a.seen[listed.Name] = one
	}
	one.listed = began
	one.isSettled = false
	if one.running {
		return nil
	}
	if one.copied != 0 && one.copied == listed.Position {
		one.caughtUp = began
		return nil
	}
	one.running = true
	return one
}

func (a *Mirrors) end(one *oneOfMany, at wal.Position, done Mirrored, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if errors.Is(err, ErrMirrorEnded) || (err == nil && done.Difference() == nil && len(done.LFSMissing) == 0) {
		one.copied = at
	}
	a.report(done, !one.passed, err)
	one.running = false
	one.passed = true
}

// isOf reports whether a mirror's source is a repository of a Kedge.
func isOf(m *api.Mirror, other *Remote) bool {
	return strings.HasPrefix(m.Of, strings.TrimSuffix(other.Server, "/")+"/")
}
