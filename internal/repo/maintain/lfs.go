package maintain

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

// An lfsObject is one that a catalog names.
type lfsObject struct {
	wal.LFSKey
	// size is the stored one, unless the bucket has lost the key.
	size int64
	lost bool
}

// lfsObjects returns those of a lineage, in order of oid.
func (j *job) lfsObjects(ctx context.Context, lineage []wal.Ancestor) ([]lfsObject, error) {
	keys, err := catalog.All(ctx, j.config.Bucket, lineage)
	if err != nil {
		return nil, j.unlessReplaced(ctx, err)
	}
	return statLFS(ctx, j.config.Bucket, keys)
}

// unlessReplaced turns the failure to read a table into [ErrDamaged] if the log still needs it, and otherwise into errOvertaken.
func (j *job) unlessReplaced(ctx context.Context, err error) error {
	unreadable, ok := errors.AsType[*catalog.Unreadable](err)
	if !ok {
		return err
	}
	return j.confirmed(ctx, func(_ context.Context, now *replica.Snapshot) error {
		if unreadable.IsLostBy(now.State) {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return errOvertaken
	})
}

// statLFS lists each folder that has some of the keys.
func statLFS(ctx context.Context, b bucket.Bucket, keys []wal.LFSKey) ([]lfsObject, error) {
	objects := make([]lfsObject, len(keys))
	byKey := make(map[wal.LFSKey]*lfsObject, len(keys))
	var folders []wal.Incarnation
	for i, key := range keys {
		objects[i] = lfsObject{LFSKey: key, lost: true}
		byKey[key] = &objects[i]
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
				*byKey[key] = lfsObject{LFSKey: key, size: stored.Size}
			}
		}
	}
	return objects, nil
}

func readLFS(ctx context.Context, b bucket.Bucket, object lfsObject, w io.Writer) error {
	if _, err := io.Copy(w, bucket.Stream(ctx, b, bucket.Info{Key: object.String(), Size: object.size})); err != nil {
		return fmt.Errorf("read %s: %w", object, err)
	}
	return nil
}

// keptLineage returns where the LFS objects of a repository are, and those of its name's deleted ones.
func keptLineage(s *wal.State) []wal.Ancestor { return slices.Concat(keptLineages(s)...) }

// keptLineages is keptLineage with one for each of those repositories.
func keptLineages(s *wal.State) [][]wal.Ancestor {
	lineages := [][]wal.Ancestor{s.Lineage()}
	for _, d := range s.Recoverable {
		lineages = append(lineages, d.Fork.Ancestors)
	}
	return lineages
}

// keepsLFS reports whether a prefix is that of a folder which a state uses.
func keepsLFS(s *wal.State, prefix string) bool {
	return slices.ContainsFunc(keptLineage(s), func(a wal.Ancestor) bool { return slices.Contains(a.LFSPrefixes(), prefix) })
}

// completeLFS is a step that names the objects which format 4 stored. A lost table only puts that off.
func (j *job) completeLFS(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Life != wal.Alive || !snap.LFS.Partial {
		return nil
	}
	keys, err := catalog.All(ctx, j.config.Bucket, snap.Lineage())
	if errors.As(err, new(*catalog.Unreadable)) {
		return nil
	} else if err != nil {
		return err
	}
	nameless, err := catalog.Nameless(ctx, j.config.Bucket, snap.Lineage())
	named := len(snap.LFS.Recent)
	for _, table := range snap.LFS.Tables {
		named += table.Len
	}
	if err != nil || (nameless > 0 && named >= len(keys)) { // A new table would say nothing new.
		return err
	}
	return j.replaceLFS(ctx, snap.State, keys)
}

// replaceLFS gives a living repository a catalog of those keys.
func (j *job) replaceLFS(ctx context.Context, s *wal.State, keys []wal.LFSKey) error {
	e, err := catalog.Replace(ctx, j.config.Bucket, s, keys)
	if err != nil {
		return err
	}
	return j.propose(ctx, s, e)
}

// copyUnheldLFS returns the keys of a lineage, once those under an unheld prefix have been copied to the folder that takes
// the uploads of s. A lost object keeps its key, where a repair can put it back.
func (j *job) copyUnheldLFS(ctx context.Context, lineage []wal.Ancestor, s *wal.State, unheld []string) ([]wal.LFSKey, error) {
	keys, err := catalog.Salvage(ctx, j.config.Bucket, lineage)
	if err != nil {
		return nil, err
	}
	objects, err := statLFS(ctx, j.config.Bucket, keys)
	for i := 0; i < len(objects) && err == nil; i++ {
		if object := objects[i]; !object.lost && slices.Contains(unheld, object.LFSPrefix()) {
			keys[i] = s.NewLFSKey(object.OID)
			keys[i].Stamp = 0 // So another attempt writes the same key.
			err = j.copyLFSObject(ctx, object, keys[i])
		}
	}
	return keys, err
}

func (j *job) copyLFSObject(ctx context.Context, from lfsObject, to wal.LFSKey) error {
	space := j.newSpace()
	defer space.Close()
	content, err := space.Produce(func(w io.Writer, _ *scratch.Space) error { return readLFS(ctx, j.config.Bucket, from, w) })
	if err != nil {
		return err
	}
	return j.config.Bucket.Put(ctx, to.String(), content, content.Len(), bucket.BackgroundIf(true))
}
