package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/blocks"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
)

// An LFSReader is who looks for LFS objects.
type LFSReader struct {
	// By also finds what is still its own alone.
	By wal.Uploader
	// SeesDeleted also looks in a deleted repository.
	SeesDeleted bool
	// SeesWithheld also finds what only the dropped values of this repository point to.
	SeesWithheld bool
	// Points says that it is about to bring pointers. It finds what an administrator has offered. If it SeesWithheld, it
	// finds only what such a pointer would show for the first time, so that a change which is refused shows nothing.
	Points bool
	// Uploads says that it has the content. So no pack is searched for an odd pointer to another's private object.
	Uploads bool
}

// FindLFS is [catalog.Find] in the repository, or in the pending objects if the name is free.
func (s *Snapshot) FindLFS(ctx context.Context, r LFSReader, oids []string) (map[string]wal.LFSKey, error) {
	lineage := s.LineageToPush()
	lineage[0].LFS = lineage[0].LFS.ClaimedBy(r.By)
	found, err := s.findLFS(ctx, lineage, s.Objects, r, oids)
	if err == nil && r.SeesDeleted && s.Life == wal.Deleted {
		var deleted map[string]wal.LFSKey
		deleted, err = s.findLFS(ctx, s.Lineage(), s.ObjectsEvenDeleted, r, oids)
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
	return now.FindLFS(ctx, r, oids)
}

// findLFS leaves out what is withheld from the reader, and the private objects of other uploaders that are unconfirmed, or to which no stored blob points.
func (s *Snapshot) findLFS(
	ctx context.Context, lineage []wal.Ancestor, stored func(context.Context) *pack.Set, r LFSReader, oids []string,
) (map[string]wal.LFSKey, error) {
	set := s.replica.set
	isOthers := func(key wal.LFSKey) bool { return key.IsPrivate() && key.Private.Uploader != r.By }
	needsPointer := func(key wal.LFSKey) bool {
		if key.Withheld.Stage == wal.Shown {
			return isOthers(key)
		}
		return key.Withheld.Depth != s.ForkDepth() || (!r.SeesWithheld && (!r.Points || key.Withheld.Stage != wal.Offered))
	}
	isHidden := func(key wal.LFSKey) bool {
		return (key.Withheld.Stage == wal.Hidden && needsPointer(key)) || (isOthers(key) && key.Private.Unconfirmed)
	}
	found, err := catalog.FindThrough(ctx, set.config.Bucket, set.readLFSTable, lineage, oids, isHidden)
	if err != nil {
		return nil, err
	}
	objects := sync.OnceValue(func() *pack.Set { return stored(ctx) })
	var unseen, returning []string
	for oid, key := range found {
		returns := r.Points && key.Withheld.Stage == wal.Hidden
		if !needsPointer(key) && !returns {
			continue
		}
		_, pointed, err := objects().Find(git.LFSPointerID(s.ObjectHash, oid, max(key.Private.Size, key.Withheld.Size)))
		switch {
		case err != nil:
			return nil, err
		case returns && pointed:
			delete(found, oid)
		case returns:
			returning = append(returning, oid)
		case !pointed:
			unseen = append(unseen, oid)
		}
	}
	if err := dropOddlyPointed(found, returning, objects); err != nil || len(unseen) == 0 {
		return found, err
	}
	earlier, err := catalog.FindThrough(ctx, set.config.Bucket, set.readLFSTable, lineage, unseen, func(key wal.LFSKey) bool {
		return needsPointer(key) || isHidden(key)
	})
	unseen = slices.DeleteFunc(unseen, func(oid string) bool { return earlier[oid].OID != "" })
	if err == nil && len(unseen) > 0 && !r.Uploads {
		unseen, err = objects().WithoutOddPointer(unseen)
	}
	if err != nil {
		return nil, err
	}
	for _, oid := range unseen {
		delete(found, oid)
	}
	maps.Copy(found, earlier)
	return found, nil
}

// dropOddlyPointed removes those of some objects to which an odd pointer points.
func dropOddlyPointed(found map[string]wal.LFSKey, oids []string, objects func() *pack.Set) error {
	if len(oids) == 0 {
		return nil
	}
	unpointed, err := objects().WithoutOddPointer(oids)
	for _, oid := range oids {
		if !slices.Contains(unpointed, oid) {
			delete(found, oid)
		}
	}
	return err
}

// readLFSTable keeps a part of a table for a while, since each download of a batch looks in it again.
func (s *Set) readLFSTable(ctx context.Context, part bucket.Link) ([]byte, error) {
	data, err := s.blocks.Read(ctx, part, blocks.Route{})
	if err == nil {
		s.blocks.Remember(part.Name(), data)
	}
	return data, err
}
