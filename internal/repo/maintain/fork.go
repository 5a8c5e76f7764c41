package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// forkAttempts bounds the repacks and checkpoints that may overtake one fork.
	forkAttempts = 12
	// A parent that changes at least once per busyGap is busy enough for its primary to be
	// writing checkpoints.
	busyGap = roundGap / dueEntries
)

// ErrTooManyForks means that a fork would exceed one of the log's limits.
var ErrTooManyForks = errors.New("the repository has too many forks, or too long a line of ancestors")

// A ForkRequest asks for a new repository with the refs and objects of another.
type ForkRequest struct {
	Parent, Child wal.Repo
	Actor         string
	// Born identifies the incarnation of the parent that the caller was given access to.
	Born wal.Position
}

// A Forked is the result of a fork.
type Forked struct {
	// Verdict is that of the child's log.
	Verdict wal.Verdict
	// From is the position of the parent whose refs the child has.
	From wal.Position
}

// Fork makes a repository that shares the packs and ref tables of its parent, as
// they were at some moment during the call. It reads and writes only what the
// parent has gained since its last checkpoint.
//
// The fork first logs a hold on the files with their owners, and then checks that the
// parent still uses them. A file that falls out of use is never used again, so no
// sweep planned before the holds can delete them, and every later sweep sees the holds.
//
// An error that wraps [replica.ErrUnknown] means that the child may have been created.
func (s *Service) Fork(ctx context.Context, r ForkRequest) (Forked, error) {
	f := &forker{ForkRequest: r, parent: s.newJob(r.Parent, forkAttempts, func(string) {})}
	defer f.parent.close()
	child := s.config.Replicas.Open(r.Child)
	defer child.Close()
	var first *wal.State
	for range forkAttempts {
		snap, err := child.Confirm(ctx)
		if err != nil {
			return Forked{}, err
		}
		snap.Release() // Only its facts are used.
		first = cmp.Or(first, snap.State)
		if snap.Life == wal.Alive || snap.Deleted > first.Position {
			return Forked{Verdict: wal.Verdict{Code: wal.Exists, Position: snap.Position}}, nil
		}
		result, err := f.attempt(ctx, child, snap.State)
		if !errors.Is(err, errOvertaken) && result.Verdict.Code != wal.Stale {
			return result, err
		}
	}
	return Forked{}, errOvertaken
}

type forker struct {
	ForkRequest
	parent *job
	// began is the parent's position when the fork began, and goal its last change.
	began, goal wal.Position
}

func (f *forker) attempt(ctx context.Context, child *replica.Replica, base *wal.State) (result Forked, err error) {
	holder := wal.Holder{Repo: f.Child, Generation: base.Generation, Nonce: wal.NewNonce()}
	fork, from, err := f.prepare(ctx)
	if err != nil {
		return result, definite(err)
	}
	keys := sharedKeys(fork.Packs, fork.Tables, fork.Ancestors)
	if err = f.hold(ctx, holder, keys, fork.Ancestors); err == nil {
		err = f.checkInUse(ctx, keys)
	}
	err = definite(err)
	if err == nil {
		result.From = from
		result.Verdict, err = child.Propose(ctx, base, wal.Entry{Actor: f.Actor, Fork: fork})
	}
	if !errors.Is(err, replica.ErrUnknown) && (err != nil || result.Verdict.Code != wal.Accepted) {
		// If this fails, the owners' collections will release the unused holds.
		_ = f.tellOwners(ctx, keys, func([]string) wal.Entry { return wal.Entry{Release: &wal.Release{Holder: holder}} })
	}
	return result, err
}

// definite strips replica.ErrUnknown from the failure of a preparatory entry. That
// entry's outcome is unknown, but the fork has definitely not been made.
func definite(err error) error {
	if errors.Is(err, replica.ErrUnknown) {
		return errors.New(err.Error())
	}
	return err
}

// prepare returns the refs of a checkpoint that has reached the goal, which it
// writes if there is none, and the packs that the parent has now.
func (f *forker) prepare(ctx context.Context) (fork *wal.Fork, from wal.Position, err error) {
	j := f.parent
	err = j.step(ctx, taskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive || snap.Born != f.Born {
			return ErrNoRepository
		}
		if len(snap.Ancestors) >= wal.MaxAncestors {
			return ErrTooManyForks
		}
		if f.goal == 0 {
			f.began, f.goal = snap.Position, snap.Changed
		}
		checkpoint := snap.Head.Index.Checkpoint
		// Once later changes have expired, the checkpoint's objects may be gone.
		if checkpoint.Position < max(f.goal, min(snap.Changed, history.Oldest(snap.State))) {
			return cmp.Or(j.roundForForks(ctx, j.repo, checkpoint.Position), errOvertaken)
		}
		m, err := checkpoint.Manifest(ctx, j.replica.ReadFile)
		if err != nil {
			return err
		}
		// Between the goal and where the fork began, every position has the same refs.
		from, fork = max(m.Position, f.began), &wal.Fork{
			Ancestors: slices.Concat([]wal.Ancestor{{Incarnation: snap.Incarnation(), Through: snap.Position}}, snap.Ancestors),
			Tables:    m.Tables, RefCount: m.Facts.RefCount, DefaultBranch: m.Facts.DefaultBranch, Version: m.Facts.Version(m.Position),
			BranchesAndTags: m.Facts.BranchesAndTags,
		}
		for _, p := range snap.Packs {
			fork.Packs = append(fork.Packs, &wal.Pack{Link: p.Link, Repacked: p.Repacked, LargeBlobs: p.LargeBlobs, Partial: p.Partial})
		}
		return nil
	})
	return fork, from, err
}

// roundForForks returns once the checkpoint at a position has been replaced. The
// forks on one server share the work.
func (s *Service) roundForForks(ctx context.Context, repo wal.Repo, after wal.Position) error {
	done := s.forkRounds.DoChan(string(repo), func() (any, error) {
		j := s.newJob(repo, backgroundAttempts, func(string) {})
		defer j.close()
		if replaced, err := j.yieldToPrimary(s.ctx, after); replaced || err != nil {
			return nil, err
		}
		return nil, s.light.run(s.ctx, func() error { return j.round(s.ctx) })
	})
	select {
	case result := <-done:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// yieldToPrimary waits for the next checkpoint of a repository that is taking
// pushes, and reports whether one came. Its primary writes one in any case. Extra
// ones would cost every replica a download, and keep replacing the files on which
// other forks have just taken holds.
func (j *job) yieldToPrimary(ctx context.Context, after wal.Position) (replaced bool, err error) {
	var seen wal.Position
	for begun := time.Now(); time.Since(begun) < 2*roundGap; {
		snap, err := j.replica.Confirm(ctx)
		if err != nil {
			return false, err
		}
		snap.Release() // Only its facts are used.
		replaced = snap.Head.Index.Checkpoint.Position > after
		if replaced || snap.Changed == seen {
			return replaced, nil
		}
		seen = snap.Changed
		if !clock.Sleep(ctx, busyGap) {
			return false, ctx.Err()
		}
	}
	return false, nil
}

func (f *forker) hold(ctx context.Context, holder wal.Holder, keys []string, ancestors []wal.Ancestor) error {
	return f.tellOwners(ctx, keys, func(owned []string) wal.Entry {
		hold := &wal.Hold{Holder: holder, Keys: owned}
		for _, a := range ancestors {
			if a.Repo == ownerOf(owned[0]) {
				hold.Through = max(hold.Through, a.Through)
			}
		}
		return wal.Entry{Hold: hold}
	})
}

// tellOwners logs an entry with each repository that owns some of the keys.
func (f *forker) tellOwners(ctx context.Context, keys []string, entry func(owned []string) wal.Entry) error {
	byOwner := make(map[wal.Repo][]string)
	for _, key := range keys {
		byOwner[ownerOf(key)] = append(byOwner[ownerOf(key)], key)
	}
	var group errgroup.Group
	for owner, owned := range byOwner {
		group.Go(func() error {
			j := f.parent.newJob(owner, 1, func(string) {})
			defer j.close()
			return j.confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
				e := entry(owned)
				code, err := j.submit(ctx, snap.State, e)
				switch {
				case err != nil:
					return err
				case code == wal.Accepted:
					return j.copyHold(ctx, e.Hold)
				case code == wal.Full:
					return ErrTooManyForks
				}
				return fmt.Errorf("%w (%v)", errOvertaken, code)
			})
		})
	}
	return group.Wait()
}

// checkInUse fails unless the parent still uses all the keys. That covers those that
// the parent has borrowed too, since its own holds last while it uses them.
func (f *forker) checkInUse(ctx context.Context, keys []string) error {
	var used []string
	err := f.parent.step(ctx, taskFork, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if snap.Life != wal.Alive || snap.Born != f.Born {
			return ErrNoRepository
		}
		used, err = f.parent.usedKeys(ctx, snap)
		used = append(used, snap.Incarnation().LFSPrefix())
		return err
	})
	if err == nil && len(within(keys, used)) < len(keys) {
		return errOvertaken
	}
	return err
}
