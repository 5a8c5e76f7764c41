package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// A fork takes its parent's catalog, but not the dropped values from which it could tell what to withhold. So its collections ask.

// toAsk returns the ancestors whose dropped values may have brought LFS objects. An earlier self has passed its values on to the next.
func toAsk(s *wal.State) []wal.Ancestor {
	if s.Life != wal.Alive || !hasLFS(s.LFS) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Descent.Ancestors), func(a wal.Ancestor) bool { return a.Undeleted || a.Dropped == wal.NoneDropped })
}

// droppedByAncestors returns the inherited LFS objects that are to be withheld unless the fork itself points to them.
func (c collector) droppedByAncestors(ctx context.Context) (oids map[string]bool, _ error) {
	if _, seen := c.Replica.Latest(); c.Replica.Format() < wal.Format10 || (seen != nil && len(toAsk(seen)) == 0) {
		return nil, nil
	}
	oids = map[string]bool{}
	return oids, c.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) (errs error) {
		for _, a := range toAsk(snap.State) {
			if err := c.addDroppedBy(ctx, a.Incarnation, oids); err != nil && a.Dropped == wal.SomeDropped {
				errs = errors.Join(errs, fmt.Errorf("ask %s: %w", a.Repo, err))
			}
		}
		return errs
	})
}

// addDroppedBy adds the objects that an ancestor has withheld, or will once the window has passed.
// One that is gone adds none: to hide an object that the fork has accepted is worse than to serve one that was dropped.
func (c collector) addDroppedBy(ctx context.Context, ancestor wal.Incarnation, oids map[string]bool) error {
	theirs := collector{job: c.newJob(ancestor.Repo, jobs.BackgroundAttempts, nil)}
	defer theirs.Close()
	return theirs.Step(ctx, jobs.TaskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive || snap.Incarnation() != ancestor || snap.Dropped.From == 0 {
			return nil
		}
		keys, err := theirs.LFSKeys(ctx, snap.Lineage())
		if err != nil {
			return err
		}
		for _, key := range keys {
			if key.Withheld.Stage == wal.Hidden {
				oids[key.OID] = true
			}
		}
		source, chosen, err := theirs.onlyDropped(ctx, snap, snap.Position)
		if err != nil {
			return err
		}
		for o, err := range chosen {
			var body []byte
			if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
				body, err = source.Body(o)
			}
			if err != nil {
				return err
			}
			if oid, _, isPointer := git.ParseLFSPointer(body); isPointer {
				oids[oid] = true
			}
		}
		return nil
	})
}
