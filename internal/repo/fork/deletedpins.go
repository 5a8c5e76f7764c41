package fork

import (
	"cmp"
	"context"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// UnpinnedOfDeleted is [Service.Unpinned] for the repository of the job's name that was deleted at a position.
func (s *Service) UnpinnedOfDeleted(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, at wal.Position) ([]string, error) {
	unpinned, err := s.unpinnedOfDeleted(ctx, snap, at, s.readLog)
	if err != nil || len(unpinned) == 0 {
		return nil, err
	}
	// It may have been purged, and have released them, since the snapshot.
	err = j.Confirmed(ctx, func(ctx context.Context, now *replica.Snapshot) (err error) {
		unpinned, err = s.unpinnedOfDeleted(ctx, now, at, s.readLog)
		return err
	})
	return unpinned.keys(), err
}

func (s *Service) unpinnedOfDeleted(ctx context.Context, snap *replica.Snapshot, at wal.Position, read LogReader) (usage, error) {
	d, found := snap.Log.FindDeleted(at)
	if !found || len(d.Fork.Ancestors) == 1 {
		return nil, nil
	}
	wanted, err := borrowedBy(ctx, snap, at)
	if err == nil {
		_, err = s.notKept(ctx, wanted, d.Fork.Pins, snap.Repo, read)
	}
	if err != nil {
		return nil, err
	}
	pins, err := s.membershipsFor(ctx, snap.Repo, wanted)
	if err == nil && len(pins) > 0 {
		_, err = s.notKept(ctx, wanted, pins, snap.Repo, read)
	}
	return wanted, err
}

// PinDeleted pins again what the deleted repositories of the job's name borrow, as far as its owners still use it.
// A sweep may already be deleting any other file, and no entry can give a deleted repository a copy.
func (s *Service) PinDeleted(ctx context.Context, j *jobs.Job) error {
	return j.Step(ctx, jobs.TaskFork, func(ctx context.Context, snap *replica.Snapshot) error {
		if len(snap.Log.Recoverable) > 0 && snap.Head.Index.Checkpoint.Position < snap.Log.Deleted { // Only a checkpoint names their tables.
			return cmp.Or(j.Checkpoint(ctx), errOvertaken)
		}
		holder := wal.Holder{Repo: snap.Repo, Generation: snap.Generation, Nonce: wal.NewNonce()}
		for _, d := range snap.Log.Recoverable {
			unpinned, err := s.unpinnedOfDeleted(ctx, snap, d.Position, s.readLog)
			if err != nil {
				return err
			}
			if _, err := s.secure(ctx, holder, unpinned, nil, snap.Repo); err != nil {
				return err
			}
		}
		return nil
	})
}

// membershipsFor returns a name's memberships in the pins on some owners' files. They keep whatever the name uses, though a deleted
// repository names neither those of [Service.PinDeleted], nor those of a successor, which end its hold of format 4.
func (s *Service) membershipsFor(ctx context.Context, name wal.Repo, wanted usage) (pins []wal.Membership, _ error) {
	for owner := range wanted {
		more, err := s.membershipsOf(ctx, name, owner)
		if err != nil {
			return nil, err
		}
		pins = append(pins, more...)
	}
	return pins, nil
}

// membershipsOf finds those that a name has in an owner's pins, even if its log has forgotten them.
func (s *Service) membershipsOf(ctx context.Context, fork, owner wal.Repo) (found []wal.Membership, _ error) {
	names, err := s.pinsOn(ctx, owner)
	for _, name := range names {
		for o, err := range bucket.Objects(ctx, s.Bucket, name.MemberPrefix(), "") {
			if err != nil {
				return nil, err
			}
			if m, ok := name.ParseMemberKey(o.Key); ok && m.Fork.Repo == fork {
				found = append(found, m)
			}
		}
	}
	return found, err
}

// AllUnpinnedAt is [Service.UnpinnedAt] for the name's deleted repositories too.
func (s *Service) AllUnpinnedAt(ctx context.Context, snap *replica.Snapshot, read LogReader) ([]string, error) {
	unpinned, err := s.UnpinnedAt(ctx, snap, read)
	for _, d := range snap.Log.Recoverable {
		if err == nil {
			var more usage
			more, err = s.unpinnedOfDeleted(ctx, snap, d.Position, read)
			unpinned = append(unpinned, more.keys()...)
		}
	}
	return unpinned, err
}
