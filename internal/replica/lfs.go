package replica

import (
	"context"
	"errors"
	"maps"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
)

// FindLFS is [catalog.Find] in the repository, or in the pending objects if the name is free.
// It also finds what is still one uploader's alone. With evenDeleted it also looks in a deleted repository.
func (s *Snapshot) FindLFS(ctx context.Context, by wal.Uploader, oids []string, evenDeleted bool) (map[string]wal.LFSKey, error) {
	b := s.replica.set.config.Bucket
	lineage := s.LineageToPush()
	lineage[0].LFS = lineage[0].LFS.ClaimedBy(by)
	found, err := catalog.FindThrough(ctx, b, s.replica.set.readLFSTable, lineage, oids)
	if err == nil && evenDeleted && s.Life == wal.Deleted {
		var deleted map[string]wal.LFSKey
		deleted, err = catalog.FindThrough(ctx, b, s.replica.set.readLFSTable, s.Lineage(), oids)
		maps.Copy(found, deleted)
	}
	unreadable, ok := errors.AsType[*catalog.Unreadable](err)
	if !ok {
		return found, err
	}
	now, err := s.replica.Confirm(ctx)
	if err != nil {
		return nil, err
	}
	defer now.Release()
	switch {
	case unreadable.IsLostBy(now.State):
		return nil, unreadable
	case now.Born != s.Born || now.Log.Deleted != s.Log.Deleted || now.Settings.Revision != s.Settings.Revision:
		return nil, ErrOvertaken // Whoever was given s may have no right to it.
	}
	return now.FindLFS(ctx, by, oids, evenDeleted)
}

// readLFSTable keeps a part of a table for a while, since each download of a batch looks in it again.
func (s *Set) readLFSTable(ctx context.Context, part bucket.Link) ([]byte, error) {
	data, err := s.blocks.Read(ctx, part, blocks.Route{})
	if err == nil {
		s.blocks.Remember(part.Name(), data)
	}
	return data, err
}
