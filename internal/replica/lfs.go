package replica

import (
	"context"
	"errors"
	"maps"
	"sync"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
)

// FindLFS is [catalog.Find] in the repository, or in the pending objects if the name is free.
// Of what is still one uploader's alone, it finds only that of by. With evenDeleted it also looks in a deleted repository.
func (s *Snapshot) FindLFS(ctx context.Context, by wal.Uploader, oids []string, evenDeleted bool) (map[string]wal.LFSKey, error) {
	lineage := s.LineageToPush()
	lineage[0].LFS = lineage[0].LFS.ClaimedBy(by)
	found, err := s.findLFS(ctx, lineage, s.Objects, by, oids)
	if err == nil && evenDeleted && s.Life == wal.Deleted {
		var deleted map[string]wal.LFSKey
		deleted, err = s.findLFS(ctx, s.Lineage(), s.ObjectsEvenDeleted, by, oids)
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

// findLFS leaves out the private objects of other uploaders to which no stored blob points.
func (s *Snapshot) findLFS(
	ctx context.Context, lineage []wal.Ancestor, stored func(context.Context) *pack.Set, by wal.Uploader, oids []string,
) (map[string]wal.LFSKey, error) {
	set := s.replica.set
	found, err := catalog.FindThrough(ctx, set.config.Bucket, set.readLFSTable, lineage, oids, nil)
	if err != nil {
		return nil, err
	}
	isOthers := func(key wal.LFSKey) bool { return key.IsPrivate() && key.Private.Uploader != by }
	objects := sync.OnceValue(func() *pack.Set { return stored(ctx) })
	var unseen []string
	for oid, key := range found {
		if !isOthers(key) {
			continue
		}
		pointed, err := hasAny(objects(), lineage[0].LFS.PointersTo(key))
		if err != nil {
			return nil, err
		}
		if !pointed {
			unseen = append(unseen, oid)
			delete(found, oid)
		}
	}
	if len(unseen) == 0 {
		return found, nil
	}
	earlier, err := catalog.FindThrough(ctx, set.config.Bucket, set.readLFSTable, lineage, unseen, isOthers)
	maps.Copy(found, earlier)
	return found, err
}

func hasAny(objects *pack.Set, ids []git.ID) (bool, error) {
	for _, id := range ids {
		if _, has, err := objects.Find(id); has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// readLFSTable keeps a part of a table for a while, since each download of a batch looks in it again.
func (s *Set) readLFSTable(ctx context.Context, part bucket.Link) ([]byte, error) {
	data, err := s.blocks.Read(ctx, part, blocks.Route{})
	if err == nil {
		s.blocks.Remember(part.Name(), data)
	}
	return data, err
}
