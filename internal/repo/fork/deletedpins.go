package fork

import (
	"context"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// UnpinnedOfDeleted is [Service.Unpinned] for the repository of the job's name that was deleted at a position.
func (s *Service) UnpinnedOfDeleted(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, at wal.Position) ([]string, error) {
	unpinned, err := s.unpinnedOfDeleted(ctx, snap, at)
	if err != nil || len(unpinned) == 0 {
		return nil, err
	}
	// It may have been purged, and have released them, since the snapshot.
	err = j.Confirmed(ctx, func(ctx context.Context, now *replica.Snapshot) (err error) {
		unpinned, err = s.unpinnedOfDeleted(ctx, now, at)
		return err
	})
	return unpinned, err
}

func (s *Service) unpinnedOfDeleted(ctx context.Context, snap *replica.Snapshot, at wal.Position) ([]string, error) {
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
	wanted := usageOf(wal.SharedKeys(d.Fork.Packs, tables, d.Fork.Ancestors), d.Fork.Ancestors)
	delete(wanted, snap.Repo)
	return s.notKept(ctx, wanted, d.Fork.Pins, snap.Repo)
}
