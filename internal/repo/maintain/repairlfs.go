package maintain

import (
	"context"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// undeleted returns the deleted repositories that live on in one of some others. Each is checked there, where a push can mend it.
func (r *repair) undeleted(ctx context.Context, users []wal.Repo) (map[wal.Incarnation]bool, error) {
	found := map[wal.Incarnation]bool{}
	for i := 0; i < len(users) && r.lacksLFS; i++ {
		j := r.newJob(users[i], requestedAttempts, r.progress)
		err := j.step(ctx, taskVerify, func(_ context.Context, snap *replica.Snapshot) error {
			earlier := slices.Clip(snap.Ancestors)
			for _, d := range snap.Recoverable {
				earlier = append(earlier, d.Fork.Ancestors[1:]...)
			}
			for _, a := range earlier {
				found[a.Incarnation] = found[a.Incarnation] || a.Undeleted
			}
			return nil
		})
		j.close()
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// checkNoLFSLost fails for an object that neither the bucket nor the source has a key for.
func (r *repair) checkNoLFSLost(ctx context.Context, repo wal.Repo, undeleted map[wal.Incarnation]bool) error {
	j := r.newJob(repo, requestedAttempts, r.progress)
	defer j.close()
	matters := func(a wal.Ancestor) bool {
		_, repaired := r.checkedLFS[a.LFSPrefix()]
		return repaired || !r.skips(repo, a.LFSPrefix())
	}
	return j.step(ctx, taskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		v := &verifier{job: j, snap: snap}
		served, err := r.servedOIDs(ctx, snap.Lineage())
		if err == nil && (snap.Life == wal.Alive || !undeleted[snap.Incarnation()]) {
			err = v.unlessPurged(ctx, snap.Incarnation(), v.verifyNoLFSLost(ctx, served, matters))
		}
		for i := 0; i < len(snap.Recoverable) && r.lacksLFS && err == nil; i++ {
			if !undeleted[snap.Recoverable[i].Fork.Ancestors[0].Incarnation] {
				err = r.checkDeletedLFS(ctx, v, i, matters)
			}
		}
		return err
	})
}

// checkDeletedLFS does the same for one of the name's repositories that can be undeleted.
func (r *repair) checkDeletedLFS(ctx context.Context, v *verifier, i int, matters func(wal.Ancestor) bool) error {
	d := v.snap.Recoverable[i]
	lost, err := findLostLFS(ctx, r.config.Bucket, d.Fork.Ancestors, matters)
	if lost.count == 0 || err != nil {
		return err
	}
	served, err := r.servedOIDs(ctx, d.Fork.Ancestors)
	if err != nil {
		return err
	}
	err = v.snap.WithDeleted(ctx, i, func(files []*pack.File, _ *refs.Map) error { return v.verifyPointers(ctx, files, served, lost, false) })
	if err := v.unlessPurged(ctx, d.Fork.Ancestors[0].Incarnation, err); err != nil {
		return fmt.Errorf("in the repository that was deleted at position %d, and can be undeleted: %w", d.Position, err)
	}
	return nil
}

func (r *repair) servedOIDs(ctx context.Context, lineage []wal.Ancestor) (map[string]bool, error) {
	served := map[string]bool{}
	for object, err := range servedLFS(ctx, r.config.Bucket, lineage) {
		if err != nil {
			return nil, err
		}
		served[object.OID] = true
	}
	return served, nil
}
