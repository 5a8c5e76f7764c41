package fork

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Guard returns once no other repository's sweep can take a file that a repository needs. It is for
// [propose.Config.GuardFork]. Unless the repository has been put back by hand, or is of format 4, it only reads.
func (s *Service) Guard(ctx context.Context, repo wal.Repo) error {
	j := s.NewJob(repo, attempts, nil)
	defer j.Close()
	j.Take = j.Replica.Recent // A log only gives up what it borrows, so an older state will do.
	return j.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		j.Take = j.Replica.Confirm
		safe, err := s.isSafe(ctx, snap, false)
		if err == nil && !safe {
			err = cmp.Or(j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error { return s.makeSafe(ctx, j, snap) }), errOvertaken)
		}
		if err != nil || !startsFromEarlierFork(snap) {
			return err
		}
		return j.Checkpoint(ctx)
	})
}

// startsFromEarlierFork reports whether a cold start may read the ref tables of a fork that had the name before.
func startsFromEarlierFork(snap *replica.Snapshot) bool {
	checkpoint := snap.Head.Index.Checkpoint.Position
	startsPurged := snap.Log.Deleted < snap.Log.Purged && snap.Log.Purged <= checkpoint
	return snap.Life == wal.Alive && snap.Log.Forked > 0 && snap.Log.Deleted > 0 && checkpoint < snap.Born && !startsPurged
}

// isSafe reports whether the pins of a repository keep all that it borrows, for as long as it uses that.
// The holds of format 4 will do for a reader. A push moves the log on from that format, so it needs pins.
func (s *Service) isSafe(ctx context.Context, snap *replica.Snapshot, trustsHolds bool) (bool, error) {
	wanted, err := borrowed(ctx, snap)
	if err == nil {
		_, err = s.strikePinned(ctx, wanted, snap.Descent.Pins, s.relyOn)
	}
	if err == nil && trustsHolds && snap.Head.Index.Format.Legacy().NoPins {
		err = s.strikeHeld(ctx, wanted, snap.Repo, s.readLog)
		if loss.Is(err) || isDamage(err) {
			return false, nil
		}
	}
	return len(wanted) == 0, err
}

// strikePinned removes from wanted what some memberships keep, and returns those that keep any. Read tells what a pin has.
func (s *Service) strikePinned(ctx context.Context, wanted usage, pins []wal.Membership,
	read func(context.Context, wal.PinName) (wal.FileSet, error),
) (useful []wal.Membership, _ error) {
	// The fork's log has had each membership since before any of these reads, so they need no order.
	var reads errgroup.Group
	kept, enrolled := make([]wal.FileSet, len(pins)), make([]bool, len(pins))
	for i, m := range pins {
		if len(wanted[m.Pin.Owner].Keys) == 0 {
			continue
		}
		reads.Go(func() (err error) {
			kept[i], err = read(ctx, m.Pin)
			return err
		})
		reads.Go(func() (err error) {
			enrolled[i], err = s.isEnrolled(ctx, m)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for i, m := range pins {
		before := len(wanted[m.Pin.Owner].Keys)
		if enrolled[i] && before > 0 {
			wanted.strike(m.Pin.Owner, kept[i])
		}
		if len(wanted[m.Pin.Owner].Keys) < before {
			useful = append(useful, m)
		}
	}
	return useful, nil
}

// makeSafe pins again what can still be pinned, and copies the rest.
func (s *Service) makeSafe(ctx context.Context, j *jobs.Job, snap *replica.Snapshot) error {
	wanted, err := borrowed(ctx, snap)
	if err != nil {
		return err
	}
	pins, err := s.strikePinned(ctx, wanted, snap.Descent.Pins, s.relyOn)
	if err != nil || len(wanted) == 0 {
		return err
	}
	listed, err := s.forkList().enlist(ctx, snap.State, snap.Descent.Ancestors) // It is of format 4, or has been purged.
	if err != nil {
		return err
	}
	holder := wal.Holder{Repo: snap.Repo, Generation: snap.Generation, Nonce: wal.NewNonce()}
	joined, err := s.secure(ctx, holder, wanted, snap.Descent.Pins, snap.Repo)
	if err == nil && len(wanted) > 0 {
		s.Log.Warn("a fork has lost its pin on files of another repository, and is copying them", "repo", snap.Repo, "keys", wanted.keys())
		if err := copyUnpinnedPast(ctx, j, snap.State, wanted); err != nil {
			return err
		}
		var folders []wal.Membership
		folders, err = s.copyUnpinned(ctx, j, snap, holder, wanted)
		joined = append(joined, folders...)
	}
	if err != nil || len(joined) == 0 {
		return err
	}
	return j.Propose(ctx, snap.State, wal.Entry{Repin: &wal.Repin{Pins: slices.Concat(pins, joined)}, Stored: listed})
}

// copyUnpinnedPast removes from unpinned what it has copied.
func copyUnpinnedPast(ctx context.Context, j *jobs.Job, state *wal.State, unpinned usage) error {
	copies, err := copier{Job: j, state: state, unpinned: unpinned.keys()}.copyPast(ctx, state.Past)
	if err != nil || len(copies) == 0 {
		return err
	}
	e := wal.Entry{Repin: &wal.Repin{Pins: state.Descent.Pins, Copies: copies}}
	for _, c := range copies {
		unpinned.strike(wal.OwnerOf(c.From), wal.FileSet{Keys: []string{c.From}})
	}
	return j.Propose(ctx, state, e)
}

// copyUnpinned returns memberships for the folders whose LFS objects it has copied. Those only record that the copying is done.
// Below format 8 they also keep its past, which no entry can then relink, from every sweep that has yet to be planned.
func (s *Service) copyUnpinned(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, holder wal.Holder, unpinned usage) (folders []wal.Membership, _ error) {
	c := copier{Job: j, state: snap.State, unpinned: unpinned.keys()}
	if err := c.replacePacks(ctx, snap); err != nil {
		return nil, err
	}
	if lineage := c.state.Lineage(); c.lacksLFS(lineage) {
		keys, copies, err := c.CopyUnpinnedLFS(ctx, lineage, c.state, c.unpinned)
		if err == nil {
			err = c.ReplaceLFS(ctx, c.state, keys, copies...)
		}
		if err != nil {
			return nil, err
		}
	}
	for owner, files := range unpinned {
		files.Keys = slices.DeleteFunc(slices.Clone(files.Keys), func(key string) bool { return !wal.IsFolder(key) && wal.KindOf(key) != wal.KindHistory })
		if len(files.Keys) == 0 {
			continue
		}
		m, err := s.pinAlone(ctx, holder, owner, files)
		if err != nil {
			return nil, err
		}
		folders = append(folders, m)
	}
	return folders, c.replaceTables(ctx)
}

// pinAlone makes a pin without asking whether a sweep is on its way to the files. So it has no digest, and nothing else may share it.
func (s *Service) pinAlone(ctx context.Context, holder wal.Holder, owner wal.Repo, files wal.FileSet) (wal.Membership, error) {
	p := pin{name: wal.PinName{Owner: owner, ID: noDigest + wal.NewNonce().String()}, Pin: wal.Pin{Files: files}}
	m := wal.Membership{Pin: p.name, Fork: holder}
	if err := s.swap(ctx, &p, wal.PinLive); err != nil {
		return m, err
	}
	kept, err := s.join(ctx, m) // A collection may have found the pin without a member.
	if err == nil && len(files.Without(kept).Keys) > 0 {
		err = errOvertaken
	}
	return m, err
}

// noDigest begins the id of such a pin.
const noDigest = "0000000000000000-"

func isAlone(m wal.Membership) bool { return strings.HasPrefix(m.Pin.ID, noDigest) }

// secure gives a fork memberships for as many of the wanted files as it can, and removes those from wanted.
// It joins the pins of the repository that uses them now. What those lack, only its owner's log can show to be safe.
func (s *Service) secure(ctx context.Context, fork wal.Holder, wanted usage, usersPins []wal.Membership, user wal.Repo) (joined []wal.Membership, _ error) {
	for _, theirs := range usersPins {
		owner, m := theirs.Pin.Owner, wal.Membership{Pin: theirs.Pin, Fork: fork}
		before := len(wanted[owner].Keys)
		if before == 0 || slices.Contains(joined, m) {
			continue
		}
		kept, err := s.join(ctx, m)
		if err != nil {
			return append(joined, m), err
		}
		wanted.strike(owner, kept)
		if len(wanted[owner].Keys) < before {
			joined = append(joined, m)
		} else {
			s.withdraw(ctx, m)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(wanted)) {
		m, kept, err := s.pinAnew(ctx, pinner{Service: s, fork: fork, heldFor: user}, owner, wanted[owner])
		if err != nil {
			return joined, err
		}
		if len(kept.Keys) > 0 {
			wanted.strike(owner, kept)
			joined = append(joined, m)
		}
	}
	return joined, nil
}

// pinAnew pins those of an owner's files that it still uses, or holds. If its log is damaged, that is none.
func (s *Service) pinAnew(ctx context.Context, p pinner, owner wal.Repo, want wal.FileSet) (m wal.Membership, kept wal.FileSet, _ error) {
	p.owner = s.NewJob(owner, jobs.BackgroundAttempts, nil)
	defer p.owner.Close()
	err := p.owner.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		safe, doubtful, err := p.safe(ctx, snap, want)
		if err != nil {
			return err
		}
		gone, err := s.goneOf(ctx, doubtful)
		if kept = safe.Without(wal.FileSet{Keys: gone}); err != nil || len(kept.Keys) == 0 {
			return err
		}
		p.fork.Nonce = wal.NewNonce() // It may have been enrolled in the same pin, and withdrawn.
		m, err = p.pin(ctx, kept)
		return err
	})
	if loss.Is(err) || isDamage(err) {
		return m, wal.FileSet{}, nil
	}
	return m, kept, err
}

// Unpinned returns the files of other repositories that the job's needs, and that their sweeps would not keep for it. It writes nothing.
func (s *Service) Unpinned(ctx context.Context, j *jobs.Job, snap *replica.Snapshot) ([]string, error) {
	unpinned, err := s.UnpinnedAt(ctx, snap, s.readLog)
	if err != nil || len(unpinned) == 0 {
		return nil, err
	}
	// Some may have been given up, and released, since the snapshot.
	err = j.Confirmed(ctx, func(ctx context.Context, now *replica.Snapshot) (err error) {
		unpinned, err = s.UnpinnedAt(ctx, now, s.readLog)
		return err
	})
	return unpinned, err
}

// UnpinnedAt is Unpinned for one snapshot, so it may return files that have been given up since.
func (s *Service) UnpinnedAt(ctx context.Context, snap *replica.Snapshot, read LogReader) ([]string, error) {
	wanted, err := borrowed(ctx, snap)
	if err != nil {
		return nil, err
	}
	return s.notKept(ctx, wanted, snap.Descent.Pins, snap.Repo, read)
}

// notKept returns the wanted files that neither a fork's memberships nor its holds keep. It removes the others from wanted.
func (s *Service) notKept(ctx context.Context, wanted usage, pins []wal.Membership, fork wal.Repo, read LogReader) ([]string, error) {
	for _, m := range pins {
		if len(wanted[m.Pin.Owner].Keys) == 0 {
			continue
		}
		// No push may rest on a membership with a mark, but for as long as it is there its pin keeps what the fork uses.
		if err := bucket.Look(ctx, s.Bucket, m.Key()); errors.Is(err, bucket.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		p, err := s.readPin(ctx, m.Pin)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		wanted.strike(m.Pin.Owner, p.vouched())
	}
	var err error
	if len(pins) == 0 {
		err = s.strikeHeld(ctx, wanted, fork, read)
	}
	return wanted.keys(), err
}
