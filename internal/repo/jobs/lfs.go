package jobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// An LFSObject is one that a catalog names.
type LFSObject struct {
	wal.LFSKey
	// Size is the stored one, unless the bucket has lost the key.
	Size int64
	Lost bool
}

// LFSKeys returns those of a lineage, in order of oid.
func (j *Job) LFSKeys(ctx context.Context, lineage []wal.Ancestor) ([]wal.LFSKey, error) {
	keys, err := catalog.All(ctx, j.Bucket, lineage)
	return keys, j.unlessReplaced(ctx, err)
}

// LFSObjects returns the objects of those keys.
func (j *Job) LFSObjects(ctx context.Context, lineage []wal.Ancestor) ([]LFSObject, error) {
	keys, err := j.LFSKeys(ctx, lineage)
	if err != nil {
		return nil, err
	}
	return StatLFS(ctx, j.Bucket, keys)
}

// unlessReplaced turns the failure to read a table into [ErrDamaged] if the log still needs it, and otherwise into replica.ErrOvertaken.
func (j *Job) unlessReplaced(ctx context.Context, err error) error {
	unreadable, ok := errors.AsType[*catalog.Unreadable](err)
	if !ok {
		return err
	}
	return j.Confirmed(ctx, func(_ context.Context, now *replica.Snapshot) error {
		if unreadable.IsLostBy(now.State) {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return replica.ErrOvertaken
	})
}

// StatLFS lists each folder that has some of the keys.
func StatLFS(ctx context.Context, b bucket.Bucket, keys []wal.LFSKey) ([]LFSObject, error) {
	objects := make([]LFSObject, len(keys))
	byKey := make(map[wal.LFSKey]*LFSObject, len(keys))
	var folders []wal.Incarnation
	for i, key := range keys {
		objects[i] = LFSObject{LFSKey: key, Lost: true}
		byKey[key.Confirmed()] = &objects[i]
		if !slices.Contains(folders, key.Incarnation) {
			folders = append(folders, key.Incarnation)
		}
	}
	for _, folder := range folders {
		for stored, err := range bucket.Objects(ctx, b, folder.LFSPrefix(), "") {
			if err != nil {
				return nil, err
			}
			if key, ok := folder.Repo.ParseLFSKey(stored.Key); ok && byKey[key] != nil {
				byKey[key].Size, byKey[key].Lost = stored.Size, false
			}
		}
	}
	return objects, nil
}

// ReadLFS copies an object to w.
func ReadLFS(ctx context.Context, b bucket.Bucket, object LFSObject, w io.Writer) error {
	if _, err := io.Copy(w, bucket.Stream(ctx, b, bucket.Info{Key: object.String(), Size: object.Size})); err != nil {
		return fmt.Errorf("read %s: %w", object, err)
	}
	return nil
}

// KeptLineage returns where the LFS objects of a repository are, and those of its name's deleted ones.
func KeptLineage(s *wal.State) []wal.Ancestor { return slices.Concat(KeptLineages(s)...) }

// KeptLineages is keptLineage with one for each of those repositories.
func KeptLineages(s *wal.State) [][]wal.Ancestor {
	lineages := [][]wal.Ancestor{s.Lineage()}
	for _, d := range s.Log.Recoverable {
		lineages = append(lineages, d.Fork.Ancestors)
	}
	return lineages
}

// KeepsLFS reports whether a prefix is that of a folder which a state uses.
func KeepsLFS(s *wal.State, prefix string) bool {
	return slices.ContainsFunc(KeptLineage(s), func(a wal.Ancestor) bool { return slices.Contains(a.LFSPrefixes(), prefix) })
}

// CompleteLFS is a step that names the objects which format 4 stored. A lost table only puts that off.
func (j *Job) CompleteLFS(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Life != wal.Alive || !snap.LFS.Partial {
		return nil
	}
	keys, err := catalog.All(ctx, j.Bucket, snap.Lineage())
	if errors.As(err, new(*catalog.Unreadable)) {
		return nil
	} else if err != nil {
		return err
	}
	isComplete, err := j.namesAllLFS(ctx, snap, keys)
	named := len(snap.LFS.Recent)
	for _, table := range snap.LFS.Tables {
		named += table.Len
	}
	if err != nil || (!isComplete && named >= len(keys)) { // A new table would say nothing new.
		return err
	}
	e, err := catalog.Replace(ctx, j.Bucket, j.Replica.Format(), snap.State, snap.LFS, keys)
	if err != nil {
		return err
	}
	e.RewriteLFS.Complete = isComplete
	return j.Propose(ctx, snap.State, e)
}

// namesAllLFS reports whether a catalog of those keys would hide no loss from verify.
func (j *Job) namesAllLFS(ctx context.Context, snap *replica.Snapshot, keys []wal.LFSKey) (bool, error) {
	count, err := catalog.CountFormat4(ctx, j.Bucket, snap.Lineage())
	if err != nil || count.Nameless > 0 {
		return false, err
	}
	if !count.Doubtful || snap.Settings.ExternalLFS {
		return true, nil
	}
	isNamed, all := map[string]bool{}, true
	for _, key := range keys {
		isNamed[key.OID] = true
	}
	err = j.EachLFSPointer(ctx, snap, snap.Incarnation(), func(oid string) { all = all && isNamed[oid] })
	return all, err
}

// ReplaceLFS gives a living repository a catalog of those keys. Copies is the ones that were stored for it.
func (j *Job) ReplaceLFS(ctx context.Context, s *wal.State, keys []wal.LFSKey, copies ...string) error {
	e, err := catalog.Replace(ctx, j.Bucket, j.Replica.Format(), s, s.LineageToPush()[0].LFS, keys)
	if err != nil {
		return err
	}
	e.Stored = copies
	return j.Propose(ctx, s, e)
}

// CopyUnpinnedLFS returns the keys of a lineage, once those under an unpinned prefix have been copied to the folder that takes
// the uploads of s. A lost object keeps its key, where a repair can put it back.
func (j *Job) CopyUnpinnedLFS(ctx context.Context, lineage []wal.Ancestor, s *wal.State, unpinned []string) (_ []wal.LFSKey, copies []string, _ error) {
	keys, err := j.SalvageLFS(ctx, lineage, s, nil)
	if err != nil {
		return nil, nil, err
	}
	objects, err := StatLFS(ctx, j.Bucket, keys)
	for i := 0; i < len(objects) && err == nil; i++ {
		if object := objects[i]; !object.Lost && slices.Contains(unpinned, object.LFSPrefix()) {
			keys[i] = unstampedLFSKey(s, object.OID)
			keys[i].Private, keys[i].Withheld = object.Private, object.Withheld
			// A hidden key is told by its folder and its stamp, which a copy cannot keep.
			if by, format := lineage[0].LFS.OnlyReaderOf(object.LFSKey), j.Replica.Format(); by != (wal.Uploader{}) && format >= wal.Format9 {
				keys[i].Private = wal.PrivateLFS{Uploader: by, Size: object.Size, Unconfirmed: format >= wal.Format10}
			}
			err = j.copyLFSObject(ctx, object, keys[i])
			copies = append(copies, keys[i].String())
		}
	}
	return keys, copies, err
}

func (j *Job) copyLFSObject(ctx context.Context, from LFSObject, to wal.LFSKey) error {
	space := j.NewSpace()
	defer space.Close()
	content, err := space.Produce(func(w io.Writer, _ *scratch.Space) error { return ReadLFS(ctx, j.Bucket, from, w) })
	if err != nil {
		return err
	}
	return j.Bucket.Put(ctx, to.String(), content, content.Len(), bucket.BackgroundIf(true))
}
