package bucketcopy

import (
	"cmp"
	"context"
	"errors"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// compareRefs is for a log that has no event left of the position that was copied. It fails with errDiverged
// if a ref differs from the copy's in a way that no later change accounts for.
func (r *repoCopy) compareRefs(ctx context.Context, copied wal.Position) error {
	return r.copy.withSnapshot(ctx, r.repo, func(then *replica.Snapshot) error {
		err := r.source.withSnapshot(ctx, r.repo, func(now *replica.Snapshot) error {
			if now.Life != wal.Alive || now.Born != then.Born {
				return errOvertaken
			}
			return cmp.Or(checkUnchangedRefs(now, then, copied), checkChangedRefs(ctx, now, then, copied))
		})
		if errors.Is(err, bucket.ErrNotFound) {
			return errOvertaken
		}
		return err
	})
}

// checkUnchangedRefs wants each ref that has not changed since a position to have the value that it had then.
func checkUnchangedRefs(now, then *replica.Snapshot, copied wal.Position) error {
	for ref, err := range now.Refs.Scan("", "") {
		if err != nil {
			return err
		} else if now.ChangedAt(ref) > copied {
			continue
		}
		if old, _, err := then.Refs.Get(ref.Name); err != nil || old.ID != ref.ID {
			return cmp.Or(err, errDiverged)
		}
	}
	return nil
}

// checkChangedRefs wants each old ref to exist unless it may have been deleted, and its old value to be stored unless it may have been rewritten.
func checkChangedRefs(ctx context.Context, now, then *replica.Snapshot, copied wal.Position) error {
	objects := now.Objects(ctx)
	notesRewrites := !then.Head.Index.Format.Legacy().NoSetbacks
	for old, err := range then.Refs.Scan("", "") {
		ref, isKept, errGet := now.Refs.Get(old.Name)
		switch err = cmp.Or(err, errGet); {
		case err != nil:
		case !isKept:
			isKept = now.MayHaveDeleted(old.Name, copied)
		case ref.ID != old.ID && notesRewrites && !now.MayHaveRewritten(old.Name, copied):
			_, isKept, err = objects.Find(old.ID)
		}
		if err != nil || !isKept {
			return cmp.Or(err, errDiverged)
		}
	}
	return nil
}

func (l *logs) withSnapshot(ctx context.Context, repo wal.Repo, use func(*replica.Snapshot) error) error {
	r := l.Open(repo)
	defer r.Close()
	snap, err := r.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	return use(snap)
}
