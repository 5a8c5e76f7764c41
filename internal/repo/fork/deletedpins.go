package fork

import (
	"context"
	"slices"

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
	return unpinned, err
}

func (s *Service) unpinnedOfDeleted(ctx context.Context, snap *replica.Snapshot, at wal.Position, read LogReader) ([]string, error) {
	d, found := snap.Log.FindDeleted(at)
	if !found || len(d.Fork.Ancestors) == 1 {
		return nil, nil
	}
	var tables []bucket.Link // Until a checkpoint has stored them, no pin of the name is narrowed.
	if checkpoint := snap.Head.Index.Checkpoint; checkpoint.Position >= at {
		m, err := checkpoint.Manifest(ctx, snap.ReadFile)
		if err != nil {
			return nil, err
		}
		tables = m.TablesOf(at)
	}
	wanted := usageOf(wal.SharedKeys(d.Fork.Packs, append(d.Fork.Past.Links(), tables...), d.Fork.Ancestors), d.Fork.Ancestors)
	delete(wanted, snap.Repo)
	if unpinned, err := s.notKept(ctx, wanted, d.Fork.Pins, snap.Repo, read); err != nil || len(d.Fork.Pins) > 0 {
		return unpinned, err
	}
	pins, err := s.inPlaceOfHolds(ctx, snap.Repo, wanted)
	if err != nil {
		return nil, err
	}
	return s.notKept(ctx, wanted, pins, snap.Repo, read)
}

// inPlaceOfHolds returns the memberships that may keep the files of a deleted fork of format 4.
// Its hold ends once a later repository of the name has pins. Those then keep whatever the name uses.
func (s *Service) inPlaceOfHolds(ctx context.Context, name wal.Repo, wanted usage) (pins []wal.Membership, _ error) {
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

// AllUnpinnedAt is [Service.UnpinnedAt] for the name's deleted repositories too, but for those that it has undeleted.
func (s *Service) AllUnpinnedAt(ctx context.Context, snap *replica.Snapshot, read LogReader) ([]string, error) {
	unpinned, err := s.UnpinnedAt(ctx, snap, read)
	var ancestors []wal.Ancestor
	for _, lineage := range jobs.KeptLineages(snap.State) {
		ancestors = append(ancestors, lineage[1:]...)
	}
	for _, d := range snap.Log.Recoverable {
		isIt := func(a wal.Ancestor) bool { return a.Undeleted && a.Incarnation == d.Fork.Ancestors[0].Incarnation }
		if err == nil && !slices.ContainsFunc(ancestors, isIt) {
			var more []string
			more, err = s.unpinnedOfDeleted(ctx, snap, d.Position, read)
			unpinned = append(unpinned, more...)
		}
	}
	return unpinned, err
}
