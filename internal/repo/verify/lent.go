package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/loss"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// verifyLent checks the repository's files that only its forks need. A pin has only keys, and the hashes are in the forks' logs.
// No error names a fork, since the caller may not know of it.
func (v *verifier) verifyLent(ctx context.Context) error {
	claims, err := v.forks.Claims(ctx, v.snap.State)
	if err != nil && !errors.Is(err, wal.ErrFormat) { // The forks of a damaged pin report that themselves.
		return err
	}
	unchecked := func(key string) bool { return !jobs.KeepsLFS(v.snap.State, key) && !v.checked[key] }
	for _, claim := range claims {
		isDone := func() bool {
			hasLFS := v.lacksLFS || len(v.readLFS) > 0 // A fork may know an object by an earlier key.
			return !hasLFS && claim.Files.Generation == "" && !slices.ContainsFunc(claim.Files.Keys, unchecked)
		}
		if isDone() {
			continue
		}
		members, err := v.forks.Members(ctx, claim)
		for i := 0; i < len(members) && err == nil && !isDone(); i++ {
			err = v.verifyLentTo(ctx, members[i])
			v.Remind()
		}
		if err != nil {
			return fmt.Errorf("in what a fork needs of it: %w", err)
		}
	}
	return nil
}

// verifyLentTo passes over the faults that are the fork's own.
func (v *verifier) verifyLentTo(ctx context.Context, name wal.Repo) error {
	j := v.NewJob(name, jobs.RequestedAttempts, nil)
	defer j.Close()
	var fault error // A step's own error has the name.
	err := j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		fault = v.verifyBorrowed(ctx, j, snap)
		return fault
	})
	if fault != nil && errors.Is(err, fault) {
		err = fault
	}
	lost, isLost := errors.AsType[*loss.Error](err)
	if table, isTable := errors.AsType[*catalog.Unreadable](err); isTable && !isLost {
		lost, isLost = &loss.Error{Link: table.Table.Link}, true
	}
	switch {
	case isLost && wal.OwnerOf(lost.Link.Key) == v.Repo:
		return &loss.Error{Repo: v.Repo, Link: lost.Link, Damaged: lost.Damaged}
	case isLost, errors.Is(err, wal.ErrFormat) && !errors.Is(err, wal.ErrVersion):
		return nil
	}
	return err
}

func (v *verifier) verifyBorrowed(ctx context.Context, j *jobs.Job, snap *replica.Snapshot) error {
	maps.Copy(v.livesOn, undeletedIn(snap.State))
	links, err := j.StoredLinks(ctx, snap)
	if err != nil {
		return err
	}
	links = slices.DeleteFunc(links, func(l bucket.Link) bool {
		return wal.OwnerOf(l.Key) != v.Repo || v.checked[l.Key] || v.checked[l.Name()]
	})
	if err := verifyLinks(ctx, j, links); err != nil {
		return err
	}
	v.noteChecked(links)
	fork := &verifier{Job: j, snap: snap, readLFS: v.readLFS}
	livesOn := undeletedIn(snap.State)
	for _, lineage := range lfsLineages(snap.State) {
		of := lineage[0].Incarnation
		if err := unlessPurged(ctx, j, of, fork.verifyLFSFrom(ctx, v.Repo, lineage, livesOn[of])); err != nil {
			return err
		}
	}
	return nil
}

// verifyLFSFrom checks the objects that one of a fork's lineages has from a lender.
func (v *verifier) verifyLFSFrom(ctx context.Context, lender wal.Repo, lineage []wal.Ancestor, livesOn bool) error {
	lost, err := v.verifyLFSObjects(ctx, lineage, func(key wal.LFSKey) bool { return key.Repo == lender })
	if err != nil || livesOn {
		return err
	}
	dangling, err := v.danglingLFS(ctx, lineage[0].Incarnation, lost)
	if err != nil || len(dangling) == 0 {
		return err
	}
	return fmt.Errorf("%w: the bucket has lost %d LFS objects, such as %s; put them back with: kedge repair %s --bucket URL --from COPY; "+
		"if they have been uploaded again, the bucket itself will do as COPY", jobs.ErrDamaged, len(dangling), dangling[0], lender)
}

// noteChecked takes a link to a pack in a record for no more than that, since another fork may use another of its packs.
func (v *verifier) noteChecked(links []bucket.Link) {
	for _, link := range links {
		v.checked[link.Name()] = true
		if areWhole([]bucket.Link{link}) {
			v.checked[link.Key] = true
		}
	}
}
