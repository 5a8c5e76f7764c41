package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/limit"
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
// parent still uses them, or has not closed their generation. A file that falls out of use is never used again, so no
// sweep planned before the holds can delete them, and every later sweep sees the holds.
//
// An error that wraps [replica.ErrUnknown] means that the child may have been created.
func (s *Service) Fork(ctx context.Context, parent, child *access.Caller) (Forked, error) {
	return s.fork(ctx, parent.Repo(), parent.Read, &forker{child: child})
}

// fork takes every snapshot of the parent from take, so that it gets only what its caller may read.
func (s *Service) fork(ctx context.Context, parent wal.Repo, take replica.Source, f *forker) (result Forked, err error) {
	f.parent = s.newJob(parent, forkAttempts, nil)
	defer f.parent.Close()
	f.service = s
	f.parent.Take = take
	child, attempts := f.child, 0
	err = child.WithSnapshot(ctx, child.ReadToWrite, func() bool { return attempts == forkAttempts }, func(snap *replica.Snapshot) (err error) {
		attempts++
		if snap.Life == wal.Alive {
			result = Forked{Verdict: wal.Verdict{Code: wal.Exists, Position: snap.Position}}
			return nil
		}
		if f.deleted == 0 { // An undelete may pass the limit.
			if err := child.CheckRoom(ctx, limit.Amounts{limit.Repositories: 1}); err != nil {
				return err
			}
		}
		if err := f.makeRoomForPast(ctx, snap); err != nil {
			return err
		}
		result, err = f.attempt(ctx, snap.State)
		if err == nil && result.Verdict.Code == wal.Stale {
			return errOvertaken
		}
		return err
	})
	return result, err
}

type forker struct {
	service *Service
	child   *access.Caller
	parent  *job
	// deleted and markHook are as in [Service.Undelete], or zero in any other fork.
	deleted  wal.Position
	markHook HookMarker
	// began is the parent's position when the fork began, and goal its last change.
	began, goal wal.Position
	// source is the parent's state whose files the attempt shares, or nil in an undelete.
	source *wal.State
}

func (f *forker) attempt(ctx context.Context, base *wal.State) (result Forked, err error) {
	holder := wal.Holder{Repo: f.child.Repo(), Generation: base.Generation, Nonce: wal.NewNonce()}
	fork, from, err := f.prepare(ctx, base)
	if err != nil {
		return result, definite(err)
	}
	needed, copies, err := f.copyUnheld(ctx, fork, base)
	if err != nil {
		return result, err
	}
	keys := slices.Concat(needed, wal.DerivedKeys(fork.Derived))
	var needs []string
	if err = hold(ctx, f.parent.env, holder, keys, fork.Ancestors); err == nil {
		needs, err = f.checkInUse(ctx, needed, fork)
	}
	err = definite(err)
	if err == nil {
		result.From = from
		// Each copy was written after its hold was logged, so a backup that has it has the hold, and the files.
		for _, owner := range slices.Sorted(maps.Keys(byOwner(keys))) {
			needs = append(needs, owner.HoldKey(holder))
		}
		for _, hook := range fork.Hooks {
			needs = append(needs, holder.Repo.HookKey(hook.ID))
		}
		result.Verdict, err = f.child.Propose(ctx, base, wal.Entry{Fork: fork, Needs: append(needs, copies...)})
	}
	if !errors.Is(err, replica.ErrUnknown) && (err != nil || result.Verdict.Code != wal.Accepted) {
		// If this fails, the owners' collections will release the unused holds.
		_ = tellOwners(ctx, f.parent.env, keys, func([]string) wal.Entry { return wal.Entry{Release: &wal.Release{Holder: holder}} })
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
func (f *forker) prepare(ctx context.Context, child *wal.State) (fork *wal.Fork, from wal.Position, err error) {
	if f.deleted != 0 {
		fork, err = f.prepareUndelete(ctx, child)
		return fork, f.deleted, err
	}
	j := f.parent
	err = j.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		if len(snap.Ancestors) >= wal.MaxAncestors {
			return ErrTooManyForks
		}
		if f.goal == 0 {
			f.began, f.goal = snap.Position, snap.Changed
		}
		checkpoint := snap.Head.Index.Checkpoint
		// Once later changes have expired, the checkpoint's objects may be gone.
		if checkpoint.Position < max(f.goal, min(snap.Changed, history.Oldest(snap.State))) {
			return cmp.Or(f.service.roundForForks(ctx, j.Repo, checkpoint.Position), errOvertaken)
		}
		m, err := checkpoint.Manifest(ctx, j.Replica.ReadFile)
		if err != nil {
			return err
		}
		f.source = snap.State
		// Between the goal and where the fork began, every position has the same refs.
		from, fork = max(m.Position, f.began), &wal.Fork{
			Ancestors: snap.Lineage(),
			Tables:    m.Tables, RefCount: m.Facts.RefCount, DefaultBranch: m.Facts.DefaultBranch, Version: m.Facts.Version(m.Position),
			BranchesAndTags: m.Facts.BranchesAndTags, Packs: snap.PacksToFork(), Settings: wal.Settings{DefaultBranch: m.Facts.DefaultBranch},
			Derived: snap.Derived,
		}
		fork.Settings.ExternalLFS = snap.Settings.ExternalLFS
		return nil
	})
	return fork, from, err
}

// roundForForks returns once the checkpoint at a position has been replaced. The
// forks on one server share the work. A caller gives up if it is still waiting for a place after maxQueueWait.
// The work keeps its place, so a later try gains from it.
func (s *Service) roundForForks(ctx context.Context, repo wal.Repo, after wal.Position) error {
	done := s.forkRounds.DoChan(string(repo), func() (any, error) {
		j := s.newJob(repo, jobs.BackgroundAttempts, nil)
		defer j.Close()
		if replaced, err := yieldToPrimary(s.ctx, j, after); replaced || err != nil {
			return nil, err
		}
		s.queuedRounds.Store(repo, true)
		begin := func() { s.queuedRounds.Delete(repo) }
		defer begin()
		return nil, routine{j}.roundOnceBegun(s.ctx, begin)
	})
	cost.Of(ctx).Pause()
	ctx, stop := bucket.Wait(ctx, s.config.Bucket) // In an outage, each round that is ahead takes seconds to fail.
	defer stop()
	for {
		select {
		case result := <-done:
			return result.Err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(maxQueueWait):
		}
		if _, queued := s.queuedRounds.Load(repo); queued {
			return fmt.Errorf("other folds and sweeps are ahead of its checkpoint: %w", cost.ErrBusy)
		}
	}
}

// yieldToPrimary waits for the next checkpoint of a repository that is taking
// pushes, and reports whether one came. Its primary writes one in any case. Extra
// ones would cost every replica a download, and keep replacing the files on which
// other forks have just taken holds.
//
// A primary has its rounds sooner once it knows of a hold. So a first fork logs one, of nothing.
func yieldToPrimary(ctx context.Context, j *job, after wal.Position) (replaced bool, err error) {
	var (
		seen    wal.Position
		changed time.Time
		told    bool
	)
	for begun := time.Now(); time.Since(begun) < 2*roundGap; {
		snap, err := j.Replica.Confirm(ctx)
		if err != nil {
			return false, err
		}
		snap.Release() // Only its facts are used.
		replaced = snap.Head.Index.Checkpoint.Position > after
		if replaced || (snap.Changed == seen && time.Since(changed) >= quietAfter(snap.State)) {
			return replaced, nil
		}
		if snap.Changed != seen {
			if seen > 0 && !told && len(snap.Holds) == 0 {
				told = true
				_, _ = j.Submit(ctx, snap.State, wal.Entry{Hold: &wal.Hold{}}) // Without it, the wait is only longer.
			}
			seen = snap.Changed
			changed = time.Now()
		}
		if !clock.Sleep(ctx, busyGap) {
			return false, ctx.Err()
		}
	}
	return false, nil
}

// quietAfter is how long a log must stand still to show that it is not busy. On a slow store a busy one
// moves only once for each swap, and a fork's own checkpoint would wait behind those.
func quietAfter(s *wal.State) time.Duration {
	if s.Position-s.Timeline.Ago(forkedRoundGap/2) >= dueEntries/2 {
		return urgentGap
	}
	return busyGap
}

func hold(ctx context.Context, in *env, holder wal.Holder, keys []string, ancestors []wal.Ancestor) error {
	return tellOwners(ctx, in, keys, func(owned []string) wal.Entry {
		hold, owner := &wal.Hold{Holder: holder, Keys: owned}, wal.OwnerOf(owned[0])
		for _, a := range ancestors {
			if a.Repo == owner {
				hold.Through = max(hold.Through, a.Through)
			}
		}
		switch first := ancestors[0]; {
		case first.Undeleted && first.Repo == owner:
			hold.Reserve = wal.ReserveForItself
		case first.Undeleted:
			hold.Reserve = wal.ReserveForForks
		}
		return wal.Entry{Hold: hold}
	})
}

// tellOwners logs an entry with each repository that owns some of the keys.
func tellOwners(ctx context.Context, in *env, keys []string, entry func(owned []string) wal.Entry) error {
	var group errgroup.Group
	for owner, owned := range byOwner(keys) {
		group.Go(func() error {
			j := in.newJob(owner, 1, nil)
			defer j.Close()
			return j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
				e := entry(owned)
				code, err := j.Submit(ctx, snap.State, e)
				switch {
				case errors.Is(err, propose.ErrForgotten):
					// A deleted owner is purged again and again. The next attempt has another holder, so this one's verdict does not matter.
					return fmt.Errorf("%w (%s)", errOvertaken, propose.ErrForgotten.Error())
				case err != nil:
					return err
				case code == wal.Accepted:
					return lender{j}.copyHold(ctx, e.Hold)
				case code == wal.Full:
					return ErrTooManyForks
				}
				return fmt.Errorf("%w (%v)", errOvertaken, code)
			})
		})
	}
	return group.Wait()
}

// ofOpenGeneration returns those of a repository's own keys that no sweep so far may delete, though it has replaced them.
// A busy parent does so every few seconds, and a slow fork that began again each time might never end.
func ofOpenGeneration(s *wal.State, keys []string) []string {
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		g, ours := s.Repo.GenerationOf(key)
		return !ours || g != s.Generation
	})
}

// checkInUse fails unless the parent still uses each key, or no sweep can have taken it. That covers those that
// the parent has borrowed too, since its own holds, if it has them, last while it uses them.
//
// It returns the keys that the fork's entry must need, since a restore may have removed them and left a log that
// continues the source. Those are the replaced ones, and the latest records, which that log may have only in its index.
//
// A derived file is not worth starting again for. If one is out of use it may have been
// swept before it was held, so the fork goes without that kind.
func (f *forker) checkInUse(ctx context.Context, keys []string, fork *wal.Fork) (needs []string, err error) {
	var used, open, latest []string
	err = f.parent.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if err := (borrower{f.parent}).copyUnheld(ctx, snap); err != nil {
			return err
		}
		used, err = usedKeys(ctx, snap)
		open, latest = nil, nil
		for _, record := range snap.Head.Index.Tail {
			latest = append(latest, record.Link(snap.Repo).Key)
		}
		if f.source != nil && snap.Continues(f.source) {
			open = ofOpenGeneration(snap.State, keys)
		}
		return err
	})
	if err == nil && len(within(keys, slices.Concat(used, open))) < len(keys) {
		return nil, errOvertaken
	}
	for _, d := range fork.Derived {
		if len(within(wal.DerivedKeys([]wal.Derived{d}), used)) == 0 {
			fork.Derived = slices.DeleteFunc(slices.Clone(fork.Derived), func(other wal.Derived) bool { return other.Kind == d.Kind })
		}
	}
	slices.Sort(used)
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		_, inUse := slices.BinarySearch(used, key)
		return inUse && !slices.Contains(latest, key)
	}), err
}
