package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"maps"
	"slices"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// allLFS repairs the LFS objects that a state keeps, and first the tables that name them.
func (r *repair) allLFS(ctx context.Context, state *wal.State) error {
	j := r.NewJob(state.Repo, jobs.RequestedAttempts, r.progress)
	defer j.Close()
	return j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		for i, lineage := range lfsLineages(snap.State) {
			if err := r.lfsTables(ctx, j, lineage[0].LFS.Tables); err != nil {
				return err
			}
			objects, err := j.LFSObjects(ctx, lineage)
			switch lost, isLost := errors.AsType[*catalog.Unreadable](err); {
			case isLost && i == 0 && r.mayLog(): // Only the catalog that takes uploads can be changed.
				err = cmp.Or(r.rebuildLFS(ctx, j, snap.State), replica.ErrOvertaken)
			case isLost && r.skips(j.Repo, lost.Table.Link.Key):
				err = nil
			case isLost:
				r.done.Lost, err = slices.Compact(append(r.done.Lost, lost.Table.Link.Key)), nil
			case err == nil:
				err = r.lfsObjects(ctx, j, lineage, objects)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// lfsTables puts back those of which the source has a copy. One that stays lost is not checked, so each fork that holds it is visited.
func (r *repair) lfsTables(ctx context.Context, j *jobs.Job, tables []wal.LFSTable) error {
	lostBefore := len(r.done.Lost)
	defer func() { r.done.Lost = r.done.Lost[:lostBefore] }()
	for _, table := range tables {
		if r.checked[table.Link.Key] {
			continue
		}
		_, err := bucket.Read(ctx, r.Bucket, table.Link)
		whole := err == nil
		if errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
			whole, err = r.linkedFile(ctx, j, []bucket.Link{table.Link})
		}
		if err != nil {
			return err
		}
		r.checked[table.Link.Key] = whole
	}
	return nil
}

// rebuildLFS also names what only the source has, since objects may have been lost with their table.
func (r *repair) rebuildLFS(ctx context.Context, j *jobs.Job, s *wal.State) error {
	j.Progressf("A table of the LFS objects of %s has no good copy; naming those that are in the bucket or its copy instead", j.Repo)
	copied, err := r.copiedLFS(ctx, s.LineageToPush())
	if err != nil {
		return err
	}
	keys, err := j.SalvageLFS(ctx, s.LineageToPush(), s, copied)
	if err != nil {
		return err
	}
	return j.ReplaceLFS(ctx, s, keys)
}

// lfsObjects repairs those of a lineage.
func (r *repair) lfsObjects(ctx context.Context, j *jobs.Job, lineage []wal.Ancestor, objects []jobs.LFSObject) error {
	unnamed, err := r.unnamedLFS(ctx, lineage)
	if err != nil {
		return err
	}
	// An object that was lost with its table has a new key, and the source has it under the old one. One that was uploaded again may have a later key.
	aliases := map[string][]string{}
	if slices.ContainsFunc(objects, func(o jobs.LFSObject) bool { return o.Lost }) {
		copied, err := r.copiedLFSWhere(ctx, lineage, func(_ wal.Ancestor, key wal.LFSKey) bool { return !key.Damaged })
		if err != nil {
			return err
		}
		for _, key := range copied {
			aliases[key.OID] = append(aliases[key.OID], key.String())
		}
	}
	for _, object := range slices.Concat(objects, unnamed) {
		r.hasLFS = true
		if r.skips(j.Repo, object.String()) {
			continue
		}
		err := jobs.ErrDamaged
		if !object.Lost {
			err = verifyLFSObject(ctx, r.Bucket, object)
		}
		if errors.Is(err, bucket.ErrNotFound) {
			err = unlessPurged(ctx, j, lineage[0].Incarnation, err)
		}
		if errors.Is(err, jobs.ErrDamaged) {
			err = r.putBackLFS(ctx, j, object, aliases[object.OID])
		}
		if err != nil {
			return err
		}
		r.checked[object.String()] = true
	}
	return nil
}

// copiedLFS returns the keys in the source that may be of a lineage's objects, the nearest first.
func (r *repair) copiedLFS(ctx context.Context, lineage []wal.Ancestor) ([]wal.LFSKey, error) {
	return r.copiedLFSWhere(ctx, lineage, wal.Ancestor.MayHave)
}

func (r *repair) copiedLFSWhere(ctx context.Context, lineage []wal.Ancestor, chosen func(wal.Ancestor, wal.LFSKey) bool) (keys []wal.LFSKey, _ error) {
	for _, a := range lineage {
		for _, prefix := range a.LFSPrefixes() {
			copied, err := r.from.Keys(ctx, prefix)
			if err != nil {
				return nil, err
			}
			for _, name := range copied {
				if key, ok := a.Repo.ParseLFSKey(name); ok && chosen(a, key) {
					keys = append(keys, key)
				}
			}
		}
	}
	return keys, nil
}

// unnamedLFS returns the objects of format 4 that the source has. Nothing else names one that was lost with its note.
func (r *repair) unnamedLFS(ctx context.Context, lineage []wal.Ancestor) ([]jobs.LFSObject, error) {
	if !lineage[0].LFS.Partial {
		return nil, nil
	}
	keys, err := r.copiedLFS(ctx, lineage)
	if err != nil {
		return nil, err
	}
	return jobs.StatLFS(ctx, r.Bucket, slices.DeleteFunc(keys, func(key wal.LFSKey) bool { return !key.Format4 }))
}

func (r *repair) putBackLFS(ctx context.Context, j *jobs.Job, object jobs.LFSObject, aliases []string) error {
	lostBefore := len(r.done.Lost)
	hasCopy := false
	found, err := r.putBack(ctx, object.String(), aliases, nil, func(content *scratch.Spool) bool {
		hasCopy = true
		hash := sha256.New()
		_, err := io.Copy(hash, content.Reader())
		return err == nil && hex.EncodeToString(hash.Sum(nil)) == object.OID
	})
	if object.Lost && !hasCopy { // That matters only if something points to it.
		r.done.Lost, r.lacksLFS = r.done.Lost[:lostBefore], true
	}
	if !found || err != nil {
		return err
	}
	if err := r.putBackNote(ctx, object.LFSKey); err != nil {
		return err
	}
	marker := object.LFSKey
	marker.Damaged = true
	err = j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
		// A fork that has lost its pin still needs the object, though the owner's sweep would not spare it.
		if jobs.KeepsLFS(snap.State, object.LFSPrefix()) {
			return nil
		}
		return r.deleteIfSwept(ctx, object.String())
	})
	return cmp.Or(err, r.Bucket.Delete(ctx, marker.String()))
}

// putBackNote is for an object of format 4, which without its note looks like an upload that was cut off.
func (r *repair) putBackNote(ctx context.Context, key wal.LFSKey) error {
	if !key.Format4 {
		return nil
	}
	key.Note = true
	for _, err := range r.from.Copies(ctx, key.String()) {
		if err == nil {
			_, err = bucket.Write(ctx, r.Bucket, key.String(), nil)
		}
		return err
	}
	return nil
}

// undeleted is [undeletedIn] for several names.
func (r *repair) undeleted(ctx context.Context, users []wal.Repo) (map[wal.Incarnation]bool, error) {
	found := map[wal.Incarnation]bool{}
	for i := 0; i < len(users) && r.lacksLFS; i++ {
		j := r.NewJob(users[i], jobs.RequestedAttempts, r.progress)
		err := j.Step(ctx, jobs.TaskVerify, func(_ context.Context, snap *replica.Snapshot) error {
			maps.Copy(found, undeletedIn(snap.State))
			return nil
		})
		j.Close()
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// checkNoLFSLost fails for an object that neither the bucket nor the source has a key for.
func (r *repair) checkNoLFSLost(ctx context.Context, repo wal.Repo, undeleted map[wal.Incarnation]bool) error {
	j := r.NewJob(repo, jobs.RequestedAttempts, r.progress)
	defer j.Close()
	return j.Step(ctx, jobs.TaskVerify, func(ctx context.Context, snap *replica.Snapshot) error {
		v := &verifier{Job: j, snap: snap}
		livesOn := undeletedIn(snap.State)
		for _, lineage := range lfsLineages(snap.State) {
			of := lineage[0].Incarnation
			if undeleted[of] || livesOn[of] {
				continue
			}
			lost, err := r.lostLFS(ctx, j, lineage)
			if err == nil {
				err = v.verifyNoLFSLost(ctx, of, lost)
			}
			if err := unlessPurged(ctx, j, of, err); err != nil {
				return inDeletion(snap.State, of, err)
			}
		}
		return nil
	})
}

func (r *repair) lostLFS(ctx context.Context, j *jobs.Job, lineage []wal.Ancestor) (lfsLosses, error) {
	objects, err := j.LFSObjects(ctx, lineage)
	lost := lossesAmong(objects, func(key wal.LFSKey) bool {
		return j.Repo == r.done.Repo || key.Repo == r.done.Repo || r.checked[key.String()]
	})
	if err == nil && j.Repo == r.done.Repo {
		lost.Count, err = catalog.CountFormat4(ctx, r.Bucket, lineage)
	}
	return lost, err
}
