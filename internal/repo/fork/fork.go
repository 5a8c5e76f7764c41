package fork

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/limit"
	"kedge.dev/kedge/internal/repo/trail"
)

const (
	// attempts bounds the collections that may overtake one fork.
	attempts = 12
	// Each fork's entry repeats the refs that its parent has changed since a checkpoint. Those that were changed in
	// bulk are worth a checkpoint first: over fewChanges, and over changesPerEntry for each entry since the last.
	fewChanges      = 256
	changesPerEntry = 4
	// It also repeats each pack that the parent has yet to fold. By packsPerRound of those, forks have cost what a round does.
	packsPerRound = 4096
)

var errOvertaken = replica.ErrOvertaken

// ErrTooManyAncestors means that a fork would exceed [wal.MaxAncestors].
var ErrTooManyAncestors = errors.New("the repository has too long a line of ancestors")

// ErrNoDefaultBranch means that a fork was to have only a branch which its parent lacks.
var ErrNoDefaultBranch = errors.New("the repository lacks the branch that the fork was to have")

// A Service makes forks, and keeps their files. It holds nothing for an idle repository.
type Service struct {
	*jobs.Env
	upkeep Upkeep
	shard  int
	reads  sharedReads
	// lastPins has a *lastPin for each lineup.
	lastPins sync.Map
}

// Upkeep is what forks ask of their parents' maintenance.
type Upkeep struct {
	// AwaitCheckpoint returns once a repository's checkpoint at a position has been replaced.
	AwaitCheckpoint func(_ context.Context, _ wal.Repo, after wal.Position) error
	// HastenRound asks for a busy repository's next fold and checkpoint to come early. It does not block, and may have no effect.
	HastenRound func(wal.Repo)
}

// New returns a Service.
func New(env *jobs.Env, upkeep Upkeep) *Service {
	return &Service{Env: env, upkeep: upkeep, shard: random.Below(pinShards), reads: sharedReads{byKey: map[string]*sharedRead{}}}
}

// A Result is that of a fork.
type Result struct {
	// Verdict is that of the child's log.
	Verdict wal.Verdict
	// From is the position of the parent whose refs the child has.
	From wal.Position
	// Settings and Hooks are what it begins with.
	Settings wal.Settings
	Hooks    []wal.Hook
}

// Options say how a fork differs from its parent.
type Options struct {
	// Settings has its parent's default branch unless it names another, and ExternalLFS if either has that.
	Settings wal.Settings
	// Hooks get their ids from MarkHook.
	Hooks    []wal.Hook
	MarkHook HookMarker
	// DefaultBranchOnly leaves out every other ref. Their objects are still shared.
	DefaultBranchOnly bool
	// LifetimeSeconds is that of [wal.Fork].
	LifetimeSeconds int64
	// CheckRefs, unless nil, can refuse the refs that the fork would begin with.
	CheckRefs func(*refs.Map) error
}

// Fork makes a repository that shares the packs and ref tables of its parent, as they were at some moment during the call.
// An error that wraps [replica.ErrUnknown] means that the child may have been created.
func (s *Service) Fork(ctx context.Context, parent, child *access.Caller, o Options) (Result, error) {
	return s.fork(ctx, parent.Repo(), parent.ReadAsMeant, &forker{child: child, Options: o})
}

// fork takes every snapshot of the parent from take, so that it gets only what its caller may read.
func (s *Service) fork(ctx context.Context, parent wal.Repo, take replica.Source, f *forker) (result Result, err error) {
	f.Service = s
	f.parent = s.NewJob(parent, attempts, nil)
	defer f.parent.Close()
	defer s.dropBlanket(ctx, &f.blanket)
	f.parent.Take = take
	child, tries := f.child, 0
	err = child.WithSnapshot(ctx, child.ReadToWrite, func() bool { return tries == attempts }, func(snap *replica.Snapshot) (err error) {
		tries++
		if snap.Life == wal.Alive {
			result = Result{Verdict: wal.Verdict{Code: wal.Exists, Position: snap.Position}}
			return nil
		}
		if f.deleted == 0 { // An undelete may pass the limit.
			if err := child.CheckRoom(ctx, limit.Amounts{limit.Repositories: 1}); err != nil {
				return err
			}
		}
		if err := s.Replicas.CheckWritable(ctx, child.Repo()); err != nil { // Or its pins would be written for nothing.
			return err
		}
		result, err = f.attempt(ctx, snap.State)
		if short, ok := errors.AsType[shortLog](err); ok {
			return f.makeRoomForPast(ctx, snap, short)
		}
		if err == nil && result.Verdict.Code == wal.Stale {
			return errOvertaken
		}
		return err
	})
	return result, err
}

type forker struct {
	*Service
	Options
	child  *access.Caller
	parent *jobs.Job
	// deleted is as in [Service.Undelete], or zero in any other fork.
	deleted wal.Position
	// checkpointed says that it has waited for a checkpoint of the parent.
	checkpointed bool
	blanket      blanket
}

// A draft is a fork whose files are pinned, and that has yet to be logged.
type draft struct {
	*wal.Fork
	from wal.Position
	// source is the parent's state, of which only the facts may be used.
	source *wal.State
	// copies is the keys of the files that it could not pin, and has stored itself. Pinned is the others.
	copies []string
	pinned usage
	// lookForTrail is set if it Replaces.
	lookForTrail trail.Look
}

func (f *forker) attempt(ctx context.Context, child *wal.State) (Result, error) {
	var (
		d        draft
		notes    errgroup.Group
		enlisted bool
		// listed is the parent's index, as it was once the fork could be found.
		listed commit.Head
		// expiry and listKeys are the empty keys that the notes have written.
		expiry, listKeys []string
	)
	if f.LifetimeSeconds > 0 {
		// It is due at once, so that the fork gets a date even if this server dies.
		notes.Go(func() error {
			key, err := f.NoteExpiry(ctx, child, 0)
			expiry = []string{key}
			return err
		})
	}
	err := f.parent.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		if ancestors := f.ancestorsIn(snap); !enlisted && len(ancestors) > 0 {
			enlisted = true
			notes.Go(func() (err error) {
				if listKeys, err = f.forkList().enlist(ctx, child, ancestors); err == nil && f.deleted == 0 {
					listed, err = f.parent.Replica.BeginConfirmPatiently().Head(ctx) // Or each fork of a template would read its index.
				}
				return err
			})
		}
		d, err = f.draft(ctx, snap, child)
		return jobs.Definite(err)
	})
	errNotes := notes.Wait()
	if err != nil {
		return Result{}, err
	}
	if err = errNotes; err == nil {
		err = f.checkBans(ctx, d, listed)
	}
	if err != nil {
		f.withdraw(ctx, d.Pins...)
		return Result{}, err
	}
	verdict, err := f.child.Propose(ctx, child, wal.Entry{Fork: d.Fork, Stored: d.copies})
	switch {
	case errors.Is(err, replica.ErrUnknown):
	case err != nil || verdict.Code != wal.Accepted:
		f.withdraw(ctx, d.Pins...)
	default:
		if err = f.lookAfterSwap(ctx, child.Repo, d, slices.Concat(expiry, listKeys)); err != nil {
			err = replica.Unknown(err)
		}
	}
	return Result{Verdict: verdict, From: d.from, Settings: d.Settings, Hooks: d.Hooks}, err
}

// ancestorsIn returns those that the new repository will have, or none if it cannot be made.
func (f *forker) ancestorsIn(snap *replica.Snapshot) []wal.Ancestor {
	if f.deleted == 0 {
		return snap.Lineage()
	}
	deleted, _ := snap.Log.FindDeleted(f.deleted)
	return deleted.Fork.Ancestors
}

// NoteExpiry has the fork that a log has, or is about to have, looked at once the ticks have counted a time.
func (s *Service) NoteExpiry(ctx context.Context, fork *wal.State, after time.Duration) (key string, err error) {
	due := s.Replicas.Config().Clock.Now().Add(after).Since(0)
	key = wal.ExpiryNote{Due: wal.Tick(due.Milliseconds()), Repo: fork.Repo, Generation: fork.Generation}.Key()
	_, err = bucket.Write(ctx, s.Bucket, key, nil)
	return key, err
}

func (f *forker) draft(ctx context.Context, snap *replica.Snapshot, child *wal.State) (d draft, err error) {
	if f.deleted != 0 {
		d.from = f.deleted
		d.Fork, err = f.prepareUndelete(ctx, snap, child)
	} else {
		d.from = snap.Position
		d.Fork, err = f.prepare(ctx, snap)
	}
	if err != nil {
		return d, err
	}
	d.source = snap.State
	d.Banned, err = f.takeBans(ctx, snap, d.Ancestors, child)
	if err = cmp.Or(err, f.checkRoomForPast(d.Past, child)); err != nil {
		return d, err
	}
	d.Hooks = slices.Clone(d.Hooks)
	for i := range d.Hooks {
		if d.Hooks[i].ID, err = f.MarkHook(ctx, f.Bucket, child); err != nil {
			return d, err
		}
	}
	holder := wal.Holder{Repo: child.Repo, Generation: child.Generation, Nonce: wal.NewNonce()}
	wanted := usageOf(append(d.Fork.Part().Keys(), wal.DerivedKeys(d.Derived)...), d.Ancestors)
	own, sourcePins := wanted[snap.Repo], d.Pins
	d.pinned = maps.Clone(wanted)
	delete(wanted, snap.Repo)
	if f.deleted != 0 && len(sourcePins) == 0 {
		if sourcePins, err = f.membershipsFor(ctx, snap.Repo, wanted); err != nil {
			return d, err
		}
		sourcePins = slices.DeleteFunc(sourcePins, isAlone)
	}
	d.Pins, err = f.secure(ctx, holder, wanted, sourcePins, snap.Repo)
	if err == nil && len(own.Keys) > 0 {
		var m wal.Membership
		p := pinner{Service: f.Service, owner: f.parent, fork: holder, source: snap, blanket: &f.blanket}
		if m, err = p.pin(ctx, own); err == nil {
			d.Pins = append(d.Pins, m)
		}
	}
	if err == nil && len(wanted) > 0 {
		var copies []string
		copies, err = f.doWithout(ctx, d.Fork, child, wal.FileSet{Keys: wanted.keys()})
		d.Replaces = len(copies) > 0 && child.Repo == snap.Repo
		d.copies = slices.DeleteFunc(copies, wal.IsFolder)
		for owner, files := range wanted {
			d.pinned.strike(owner, files)
		}
	}
	if deleted := d.Ancestors[0].Through; err == nil && d.Replaces {
		d.lookForTrail, err = trail.Keeper{Bucket: f.Bucket, Replicas: f.Replicas}.KeepDeleted(ctx, snap, deleted, deleted)
	}
	if err != nil {
		f.withdraw(ctx, d.Pins...)
	}
	return d, err
}

// prepare returns a fork of the snapshot, with the parent's memberships.
func (f *forker) prepare(ctx context.Context, snap *replica.Snapshot) (*wal.Fork, error) {
	isOnlyAName := func(a wal.Ancestor) bool { return a.Undeleted && a.Copied }
	if len(slices.DeleteFunc(slices.Clone(snap.Descent.Ancestors), isOnlyAName)) >= wal.MaxAncestors {
		return nil, ErrTooManyAncestors
	}
	skipsCheckpoint := snap.IsFast() && snap.Head.Index.Checkpoint.Position > snap.Base
	hasManyChanges := skipsCheckpoint || snap.Refs.Changes() > fewChanges+changesPerEntry*int(snap.Position-snap.Base)
	if !f.checkpointed && !f.DefaultBranchOnly && hasManyChanges {
		f.checkpointed = true
		return nil, cmp.Or(f.checkpointParent(ctx, snap), errOvertaken)
	}
	if safe, err := f.isSafe(ctx, snap, true); err != nil {
		return nil, err
	} else if !safe {
		return nil, cmp.Or(f.Guard(ctx, snap.Repo), errOvertaken)
	}
	f.countLoosePacks(snap)
	fork := &wal.Fork{
		Ancestors: snap.Lineage(), Pins: snap.Descent.Pins, Packs: snap.PacksToFork(f.parent.Replica.Format()), Derived: snap.Derived, Version: snap.Version(snap.Position),
		DefaultBranch: cmp.Or(f.Settings.DefaultBranch, snap.DefaultBranch), Settings: f.Settings, Hooks: f.Hooks, LifetimeSeconds: f.LifetimeSeconds,
	}
	fork.ObjectHash, fork.OpenHash = snap.ObjectHash, snap.OpenHash // Either shows that the level is 9.
	if f.parent.Replica.Format() >= wal.Format9 {
		fork.AlwaysSmall = !snap.MayHaveOutgrown() || f.DefaultBranchOnly
		if !f.DefaultBranchOnly || snap.Submodules.Never {
			fork.Submodules = snap.Submodules
		}
	}
	fork.Settings.DefaultBranch = fork.DefaultBranch
	fork.Settings.ExternalLFS = f.Settings.ExternalLFS || snap.Settings.ExternalLFS
	if err := f.takeRefs(fork, snap); err != nil {
		return nil, err
	}
	if lfs := snap.LFS; len(lfs.Tables)+len(lfs.Recent) == 0 && !lfs.Partial {
		for i := range fork.Ancestors {
			fork.Ancestors[i].Copied = true
		}
	} else if f.parent.Replica.Format() >= wal.Format10 {
		fork.Ancestors[0].Dropped = wal.NoneDropped
		if snap.Dropped.From != 0 {
			fork.Ancestors[0].Dropped = wal.SomeDropped
		}
	}
	return fork, nil
}

// countLoosePacks has the parent folded the more often, the more it is forked.
func (f *forker) countLoosePacks(snap *replica.Snapshot) {
	loose := int64(len(snap.Packs) - len(snap.Mergeable()))
	if total := f.lastPinOf(f.parent, f.child.Repo()).loosePacks.Add(loose); total/packsPerRound > (total-loose)/packsPerRound {
		f.upkeep.HastenRound(snap.Repo)
	}
}

func (f *forker) takeRefs(fork *wal.Fork, snap *replica.Snapshot) error {
	taken := snap.Refs
	if f.DefaultBranchOnly {
		taken = refs.NewMap()
		ref, found, err := snap.Refs.Get(cmp.Or(fork.DefaultBranch, git.DefaultBranch))
		switch {
		case err != nil:
			return err
		case found:
			taken.Set(ref, 0)
			if err := snap.CopySuccessors(taken, ref.ID); err != nil {
				return err
			}
			fork.RefCount, fork.BranchesAndTags = 1, 1
		case snap.RefStats.Count > 0:
			return ErrNoDefaultBranch
		}
	} else {
		fork.Tables, fork.RefCount, fork.BranchesAndTags = snap.Tables, snap.RefStats.Count, snap.RefStats.BranchesAndTags
	}
	fork.Changes = taken.Dropping(wal.IsLeftByForks).EncodeChanges()
	if f.CheckRefs == nil {
		return nil
	}
	return f.CheckRefs(taken)
}

// checkpointParent returns once the parent's replica starts from a later checkpoint than the snapshot's.
func (f *forker) checkpointParent(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Head.Index.Checkpoint.Position <= snap.Base {
		if err := f.upkeep.AwaitCheckpoint(ctx, snap.Repo, snap.Base); err != nil {
			return err
		}
	}
	rebased, err := f.parent.Replica.AwaitBase(ctx, snap.Base+1)
	if err == nil {
		rebased.Release()
	}
	return err
}

// doWithout takes from a fork the files that could not be pinned, and returns the keys of those that it has copied.
func (f *forker) doWithout(ctx context.Context, fork *wal.Fork, child *wal.State, unpinned wal.FileSet) (copies []string, _ error) {
	for _, d := range fork.Derived {
		if unpinned.Has(d.Link.Key) {
			fork.Derived = slices.DeleteFunc(slices.Clone(fork.Derived), func(other wal.Derived) bool { return other.Kind == d.Kind })
		}
	}
	for _, segment := range fork.Past {
		if unpinned.Has(segment.Link.Key) && !f.canCopyPast(ctx, segment.Link.Key) {
			fork.Past = fork.Past.After(segment.Last)
		}
	}
	switch {
	case !slices.ContainsFunc(fork.Part().Keys(), unpinned.Has):
		return nil, nil
	case f.deleted == 0:
		return nil, errOvertaken // A living parent makes its own copies.
	}
	// The deleted repository may have been forgotten since the snapshot, and its pins released.
	err := f.parent.Confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error {
		if _, found := snap.Log.FindDeleted(f.deleted); !found {
			return ErrNotRecoverable
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return f.copyForUndelete(ctx, fork, child, unpinned.Keys)
}
