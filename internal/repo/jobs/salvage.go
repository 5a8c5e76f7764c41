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
		err := owner.EachLFSPointer(ctx, snap, lineage[0].Incarnation, func(oid string) {
			pointed[oid] = true
			if !named[oid] {
				named[oid] = true
				keys = append(keys, unstampedLFSKey(s, oid))
			}
		})
		if err != nil || snap.Life != wal.Alive || snap.Incarnation() != lineage[0].Incarnation {
			return err
		}
		return owner.markAgain(ctx, snap, keys, pointed)
	})
	// No table has named an upload that was never acknowledged. One that has no pointer cannot need to be confirmed.
	for i, key := range keys {
		if key.IsPrivate() && !pointed[key.OID] && j.Replica.Format() >= wal.Format10 {
			keys[i].Private.Unconfirmed = true
		}
	}
	return keys, err
}

// markAgain begins to withhold each key whose mark may have been lost with its table. The next collection goes on from there.
func (j *Job) markAgain(ctx context.Context, snap *replica.Snapshot, keys []wal.LFSKey, pointed map[string]bool) error {
	inherited := j.withheldByAncestors(ctx, snap.Descent.Ancestors)
	if snap.Withheld == nil && len(inherited) == 0 {
		return nil
	}
	listed := map[string]bool{}
	if err := j.EachListedLFSPointer(ctx, snap, func(oid string) { listed[oid] = true }); err != nil {
		return err
	}
	objects, err := StatLFS(ctx, j.Bucket, keys)
	for i, o := range objects {
		mark := wal.LFSMark{Stage: wal.Closing, Depth: snap.ForkDepth(), Size: o.Size, Generation: snap.Generation}
		switch {
		case listed[o.OID] || o.Withheld.Stage != wal.Shown:
		case pointed[o.OID]:
			keys[i].Withheld = mark
		case inherited[o.OID] && (o.Repo != snap.Repo || o.Born < snap.OldestLFSFolder()):
			mark.Depth--
			keys[i].Withheld = mark
		}
	}
	return err
}

// withheldByAncestors returns the objects to which their withheld packs point. In doubt nothing is hidden, and the next collection asks again.
func (j *Job) withheldByAncestors(ctx context.Context, ancestors []wal.Ancestor) map[string]bool {
	oids := map[string]bool{}
	for _, a := range ancestors {
		if a.Dropped != wal.SomeDropped {
			continue
		}
		theirs := j.NewJob(a.Repo, 1, nil)
		_ = theirs.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error { // A damaged ancestor must not stop a fork's repair.
			file := snap.WithheldFile()
			if file == nil || snap.Incarnation() != a.Incarnation {
				return nil
			}
			if err := file.Open(ctx); err != nil {
				return err
			}
			return theirs.eachLFSPointerAmong(ctx, []*pack.File{file}, func(oid string) { oids[oid] = true })
		})
		theirs.Close()
	}
	return oids
}

// unstampedLFSKey is the same in every attempt.
func unstampedLFSKey(s *wal.State, oid string) wal.LFSKey {
	key := s.NewLFSKey(oid)
	key.Stamp = 0
	return key
}

// EachLFSPointer calls fn for each pointer that is stored in one of a name's repositories, living or deleted, withheld or not.
func (j *Job) EachLFSPointer(ctx context.Context, snap *replica.Snapshot, of wal.Incarnation, fn func(oid string)) error {
	if i := slices.IndexFunc(snap.Log.Recoverable, func(d wal.DeletedRepo) bool { return d.Fork.Ancestors[0].Incarnation == of }); i >= 0 {
		return snap.WithDeleted(ctx, i, func(files []*pack.File, _ *refs.Map) error { return j.eachLFSPointerAmong(ctx, files, fn) })
	}
	if snap.Incarnation() != of {
		return nil
	}
	files, err := snap.FilesWithWithheld(ctx)
	if err != nil {
		return err
	}
	return j.eachLFSPointerAmong(ctx, files, fn)
}

// EachListedLFSPointer calls fn for each pointer that any reader of a living repository can fetch.
func (j *Job) EachListedLFSPointer(ctx context.Context, snap *replica.Snapshot, fn func(oid string)) error {
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	return j.eachLFSPointerAmong(ctx, files, fn)
}

func (j *Job) eachLFSPointerAmong(ctx context.Context, files []*pack.File, fn func(oid string)) error {
	source := j.NewSource(files)
	for _, f := range files {
		if err := EachLFSPointerIn(ctx, source, f, fn); err != nil {
			return err
		}
	}
	return nil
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
