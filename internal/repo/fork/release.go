package fork

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// A routine collection looks at routinePins, which it picks at random. It gives up on one once it
	// has found forksAtOnce members that use it, so its cost does not grow with the forks that exist.
	routinePins = 64
	forksAtOnce = 8
	// pageMembers is listed at a time. A pin on a whole generation keeps much, so if it has fewer they are all asked.
	pageMembers = 256
	// shrinkings bounds the tries at one pin. A swap that has failed looks like one that has lost.
	shrinkings = 6
	// makingTime is how long a fork that is being made is left alone. To close its generation sooner would be safe, but make it begin again.
	makingTime = time.Minute
)

// A releaser gives up the files of one repository that its forks no longer use.
type releaser struct {
	*Service
	owner    *jobs.Job
	thorough bool
	// hasty leaves no time to the forks that are being made.
	hasty bool
	// telling is held while progress is told.
	telling *sync.Mutex
}

// Release shrinks the pins on the files of a job's repository to what their members use. Unless it is
// thorough it looks at only some. A fork that cannot be read keeps its pins, and does not stop it.
func (s *Service) Release(ctx context.Context, j *jobs.Job, thorough bool) error {
	return releaser{Service: s, owner: j, thorough: thorough, telling: new(sync.Mutex)}.release(ctx)
}

// ReleaseNow is a thorough [Service.Release] that makes each fork which is being made begin again. So a fork that has failed keeps nothing.
func (s *Service) ReleaseNow(ctx context.Context, j *jobs.Job) error {
	return releaser{Service: s, owner: j, thorough: true, hasty: true, telling: new(sync.Mutex)}.release(ctx)
}

func (r releaser) release(ctx context.Context) error {
	j := r.owner
	if err := j.Step(ctx, jobs.TaskRelease, r.releaseHolds); err != nil {
		return err
	}
	names, err := r.pinsOn(ctx, j.Repo)
	if err != nil {
		return err
	}
	return inParallel(ctx, sample(names, r.thorough), func(name wal.PinName) error {
		for range shrinkings {
			if err := bucket.AgainIfUnanswered(func() error { return r.shrink(ctx, name) }); !errors.Is(err, errOvertaken) {
				return err
			}
		}
		return nil // Someone has joined it, or another collection is at work.
	})
}

// Leave deletes the keys that stood for forks which an earlier state of the job's log had, and that it has since given up.
// The owners of their pins would not find those memberships soon, behind the members that stay.
func (s *Service) Leave(ctx context.Context, j *jobs.Job, earlier *wal.State) error {
	_, now := j.Replica.Latest()
	if now == nil || earlier == nil {
		return nil
	}
	kept := now.KeptPins()
	for _, m := range earlier.KeptPins() {
		if slices.Contains(kept, m) {
			continue
		}
		p, err := s.readPin(ctx, m.Pin)
		if err == nil {
			_, err = s.askOrRemove(ctx, p, m, true)
		}
		if err != nil && !errors.Is(err, wal.ErrFormat) {
			return err
		}
	}
	return s.forkList().delist(ctx, earlier, now)
}

func sample[T any](all []T, thorough bool) []T {
	if thorough || len(all) <= routinePins {
		return all
	}
	return slices.Concat(all, all)[random.Below(len(all)):][:routinePins]
}

func inParallel[T any](ctx context.Context, items []T, fn func(T) error) error {
	var group errgroup.Group
	group.SetLimit(forksAtOnce)
	for _, item := range items {
		if ctx.Err() == nil {
			group.Go(func() error { return fn(item) })
		}
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// shrink asks the members twice. The first time only spares a pin that cannot shrink from being closed.
func (r releaser) shrink(ctx context.Context, name wal.PinName) error {
	p, err := r.readPin(ctx, name)
	switch {
	case isDamage(err):
		// It would stop every sweep. So it is made again from its members, who will not rely on it.
		p.Pin = wal.Pin{Files: wal.FileSet{Generation: everything, LFSBefore: math.MaxUint64}}
	case err != nil || p.info.Version == bucket.Absent:
		return err
	case p.State == wal.PinUnchecked && len(p.Files.Keys) > 0 && isYoung(p.info) && !r.hasty:
		return nil
	default:
		if _, fewer, err := r.survey(ctx, p); err != nil || !fewer {
			return err
		}
		if p.State != wal.PinUnchecked {
			if err := r.swap(ctx, &p, wal.PinClosing); err != nil {
				return err
			}
		}
	}
	r.thorough = true
	needed, fewer, err := r.survey(ctx, p)
	if err != nil || !fewer {
		return err
	}
	p.Files = needed
	if err := r.swap(ctx, &p, min(p.State, wal.PinLive)); err != nil || len(needed.Keys) > 0 {
		return err
	}
	return r.Bucket.Delete(ctx, name.Key()) // It can never grow again, so this may land at any time.
}

// everything stands for the generation of a damaged pin.
const everything = wal.DataPrefix

func isYoung(o bucket.Info) bool { return time.Since(o.Modified).Abs() < makingTime }

// A tally is what the members of a pin that have been asked so far use of it.
type tally struct {
	pin pin

	mu        sync.Mutex
	keys      map[string]bool
	lfsBefore map[string]wal.Position
	users     int
	unknown   bool
}

func (t *tally) add(a answer) {
	files := a.of(t.pin)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, key := range files.Keys {
		t.keys[key] = true
		if wal.IsFolder(key) {
			t.lfsBefore[key] = max(t.lfsBefore[key], files.Before(key))
		}
	}
	t.users += min(1, len(files.Keys))
	t.unknown = t.unknown || a.unknown
}

// isAll reports whether the pin cannot shrink, whatever its other members use.
func (t *tally) isAll() bool {
	files := t.pin.Files
	return t.unknown || (files.Generation == "" && len(t.keys) == len(files.Keys) && len(t.keys) > 0)
}

func (t *tally) files() wal.FileSet {
	files := wal.FileSet{Keys: slices.Sorted(maps.Keys(t.keys))}
	return files.BoundedBy(func(folder string) wal.Position { return min(t.lfsBefore[folder], t.pin.Files.Before(folder)) })
}

// survey returns what the members of a pin use of it, if that is less than all. It removes those that use nothing.
func (r releaser) survey(ctx context.Context, p pin) (needed wal.FileSet, fewer bool, _ error) {
	t := &tally{pin: p, keys: map[string]bool{}, lfsBefore: map[string]wal.Position{}}
	askMember := func(o bucket.Info) error {
		m, ok := p.name.ParseMemberKey(o.Key)
		if !ok {
			return nil
		}
		a, err := r.askOrRemove(ctx, p, m, r.hasty || !isYoung(o))
		t.add(a)
		return err
	}
	for after := ""; ; {
		page, err := r.Bucket.List(ctx, p.name.MemberPrefix(), after, pageMembers)
		if err != nil {
			return needed, false, err
		}
		if len(page) > 0 {
			r.telling.Lock()
			r.owner.Progressf("Asking %d forks what they still use", len(page))
			r.telling.Unlock()
		}
		asksAll := r.thorough || (after == "" && len(page) < pageMembers && p.Files.Generation != "")
		for some := range slices.Chunk(page, forksAtOnce) {
			if t.isAll() || (t.users >= forksAtOnce && !asksAll) {
				return needed, false, nil
			}
			if err := inParallel(ctx, some, askMember); err != nil {
				return needed, false, err
			}
		}
		if len(page) < pageMembers {
			return t.files(), !t.isAll(), nil
		}
		after = page[len(page)-1].Key
	}
}

// askOrRemove asks a member of a pin what it uses, and deletes its membership if that is none of the pin's files.
// A fork that is put back meanwhile may rely on a membership that has no mark. So it is asked again after the marking.
func (s *Service) askOrRemove(ctx context.Context, p pin, m wal.Membership, mayClose bool) (answer, error) {
	u := s.ask(ctx, m.Fork, mayClose)
	if u.needsCheckpoint && p.Files.Generation != "" { // Or it would keep all of that generation's garbage, which it never had.
		j := s.NewJob(m.Fork.Repo, jobs.BackgroundAttempts, nil)
		_ = j.Checkpoint(ctx) // After a failure the answer is the same.
		j.Close()
		u = s.ask(ctx, m.Fork, mayClose)
	}
	if u.unknown || len(u.of(p).Keys) > 0 {
		return u, nil
	}
	if _, err := bucket.Write(ctx, s.Bucket, m.Key(), []byte("leaving")); err != nil {
		return u, err
	}
	if u = s.ask(ctx, m.Fork, mayClose); u.unknown || len(u.of(p).Keys) > 0 {
		return u, nil
	}
	return u, s.Bucket.Delete(ctx, m.Key())
}

// An answer is what a fork may ever read again.
type answer struct {
	uses usage
	// unknown says that it may be anything, and needsCheckpoint that a checkpoint of the fork would tell.
	unknown, needsCheckpoint bool
	// optional is the files, sorted, that it can do without.
	optional []string
	pins     []wal.Membership
}

func (a answer) files(owner wal.Repo) wal.FileSet { return a.uses[owner] }

// of returns what it uses of a pin.
func (a answer) of(p pin) wal.FileSet {
	if p.Files.Generation == everything {
		return a.uses[p.name.Owner]
	}
	return a.uses[p.name.Owner].Within(p.Files)
}

// ask reads a fork. One that does not exist may still be in the making. So its
// generation is closed first, if it may be, which forces any such attempt to begin again.
func (s *Service) ask(ctx context.Context, fork wal.Holder, mayClose bool) (a answer) {
	j := s.NewJob(fork.Repo, jobs.BackgroundAttempts+1, nil)
	defer j.Close()
	err := j.Step(ctx, jobs.TaskRelease, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		mayBeMade := snap.Life != wal.Alive && snap.Generation <= fork.Generation
		if mayBeMade && mayClose {
			return cmp.Or(j.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}}), errOvertaken)
		}
		// The state does not have the tables of an earlier fork that a cold start replays.
		a.needsCheckpoint = replaysFork(snap) && snap.Log.Deleted > snap.Head.Index.Checkpoint.Position
		a.unknown = mayBeMade || a.needsCheckpoint
		a.pins, a.optional = snap.KeptPins(), slices.Sorted(slices.Values(wal.DerivedKeys(snap.KeptDerived())))
		a.uses, err = used(ctx, snap)
		return err
	})
	if err != nil {
		s.Log.Warn("cannot tell what a fork uses", "fork", fork.Repo, "error", err)
		a.unknown = true
	}
	return a
}
