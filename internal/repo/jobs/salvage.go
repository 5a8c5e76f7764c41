package jobs

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// SalvageLFS returns keys for a new catalog of a lineage, whose tables may be lost: those that the bucket shows, and some more.
// An object that was lost with its table would be forgotten. So unless none can have been, each other one that the
// repository points to gets a key in the folder that takes the uploads of s, where it counts as lost.
func (j *Job) SalvageLFS(ctx context.Context, lineage []wal.Ancestor, s *wal.State, more []wal.LFSKey) ([]wal.LFSKey, error) {
	keys, err := catalog.Salvage(ctx, j.Bucket, lineage)
	if err != nil {
		return nil, err
	}
	keys = catalog.WithListed(lineage[0].LFS, keys, more)
	if whole, err := catalog.Restores(ctx, j.Bucket, lineage, keys); whole || err != nil {
		return keys, err
	}
	named := map[string]bool{}
	for _, key := range keys {
		named[key.OID] = true
	}
	pointed := map[string]bool{}
	owner := j.NewJob(lineage[0].Repo, 1, nil)
	defer owner.Close()
	err = owner.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		if withheld := snap.WithheldFile(); withheld != nil && snap.Incarnation() == lineage[0].Incarnation {
			if err := withheld.Open(ctx); err != nil {
				return err
			}
			if err := EachLFSPointerIn(ctx, owner.NewSource([]*pack.File{withheld}), withheld, func(oid string) { pointed[oid] = true }); err != nil {
				return err
			}
		}
		return owner.EachLFSPointer(ctx, snap, lineage[0].Incarnation, func(oid string) {
			pointed[oid] = true
			if !named[oid] {
				named[oid] = true
				keys = append(keys, unstampedLFSKey(s, oid))
			}
		})
	})
	// No table has named an upload that was never acknowledged. One that has no pointer cannot need to be confirmed.
	for i, key := range keys {
		if key.IsPrivate() && !pointed[key.OID] && j.Replica.Format() >= wal.Format10 {
			keys[i].Private.Unconfirmed = true
		}
	}
	return keys, err
}

// unstampedLFSKey is the same in every attempt.
func unstampedLFSKey(s *wal.State, oid string) wal.LFSKey {
	key := s.NewLFSKey(oid)
	key.Stamp = 0
	return key
}

// EachLFSPointer calls fn for each pointer that is stored in one of a name's repositories, living or deleted.
func (j *Job) EachLFSPointer(ctx context.Context, snap *replica.Snapshot, of wal.Incarnation, fn func(oid string)) error {
	scan := func(files []*pack.File, _ *refs.Map) error {
		source := j.NewSource(files)
		for _, f := range files {
			if err := EachLFSPointerIn(ctx, source, f, fn); err != nil {
				return err
			}
		}
		return nil
	}
	if i := slices.IndexFunc(snap.Log.Recoverable, func(d wal.DeletedRepo) bool { return d.Fork.Ancestors[0].Incarnation == of }); i >= 0 {
		return snap.WithDeleted(ctx, i, scan)
	}
	if snap.Incarnation() != of {
		return nil
	}
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	return scan(files, nil)
}

// EachLFSPointerIn calls fn for each pointer in one of a set's packs.
func EachLFSPointerIn(ctx context.Context, source *pack.Set, f *pack.File, fn func(oid string)) error {
	return EachLFSPointerBlob(ctx, source, f, func(p wal.LFSPointer) { fn(p.OID) })
}

// EachLFSPointerBlob is [EachLFSPointerIn] with the ids of the blobs.
func EachLFSPointerBlob(ctx context.Context, source *pack.Set, f *pack.File, fn func(wal.LFSPointer)) error {
	return source.EachLFSPointer(ctx, f, func(blob git.ID, oid string) error {
		fn(wal.LFSPointer{Blob: blob, OID: oid})
		return nil
	})
}
