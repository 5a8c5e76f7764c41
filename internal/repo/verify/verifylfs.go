package verify

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const maxNamedPointers = 10

// verifyLFS checks that each LFS object which the repository would serve, or an undelete
// would bring back, has the hash in its key, and that none is lost. It includes verifyLent.
func (v *verifier) verifyLFS(ctx context.Context) error {
	v.Progressf("Checking LFS objects")
	losses := map[wal.Incarnation]lfsLosses{}
	err := v.eachLineage(ctx, func(of wal.Incarnation, lineage []wal.Ancestor) error {
		lost, err := v.verifyLFSObjects(ctx, lineage, func(wal.LFSKey) bool { return true })
		if err == nil {
			lost.Count, err = catalog.CountFormat4(ctx, v.Bucket, lineage)
		}
		losses[of] = lost
		v.lacksLFS = v.lacksLFS || lost.count() > 0
		return err
	})
	if err != nil {
		return err
	}
	errLent := v.verifyLent(ctx) // It finds which deleted repositories live on under other names.
	if errLent != nil {
		v.livesOn = undeletedIn(v.snap.State)
	}
	return cmp.Or(v.eachLineage(ctx, func(of wal.Incarnation, _ []wal.Ancestor) error {
		if v.livesOn[of] {
			return nil
		}
		return v.verifyNoLFSLost(ctx, of, losses[of])
	}), errLent)
}

func (v *verifier) eachLineage(ctx context.Context, check func(wal.Incarnation, []wal.Ancestor) error) error {
	for _, lineage := range lfsLineages(v.snap.State) {
		of := lineage[0].Incarnation
		if err := unlessPurged(ctx, v.Job, of, check(of, lineage)); err != nil {
			return inDeletion(v.snap.State, of, err)
		}
	}
	return nil
}

// lfsLineages returns those whose objects a state keeps, each once. The first is the one that takes uploads.
func lfsLineages(s *wal.State) [][]wal.Ancestor {
	lineages := [][]wal.Ancestor{s.LineageToPush()}
	kept := jobs.KeptLineages(s)
	lineages = append(lineages, kept[1:]...)
	if !slices.ContainsFunc(lineages, func(l []wal.Ancestor) bool { return l[0].Incarnation == s.Incarnation() }) {
		lineages = append(lineages, kept[0])
	}
	return lineages
}

// undeletedIn returns the deleted repositories that live on in one of a name's. Each is checked there, where a push can mend it.
func undeletedIn(s *wal.State) map[wal.Incarnation]bool {
	found := map[wal.Incarnation]bool{}
	for _, lineage := range jobs.KeptLineages(s) {
		for _, a := range lineage[1:] {
			if a.Undeleted {
				found[a.Incarnation] = true
			}
		}
	}
	return found
}

// inDeletion says which repository a fault is in, if that is a deleted one.
func inDeletion(s *wal.State, of wal.Incarnation, fault error) error {
	for _, d := range s.Log.Recoverable {
		if d.Fork.Ancestors[0].Incarnation == of {
			return fmt.Errorf("in the repository that was deleted at position %d, and can be undeleted: %w", d.Position, fault)
		}
	}
	return fault
}

// verifyLFSObjects reads those of a lineage that have not been read yet, and returns the ones that are gone.
func (v *verifier) verifyLFSObjects(ctx context.Context, lineage []wal.Ancestor, matters func(wal.LFSKey) bool) (lost lfsLosses, _ error) {
	objects, err := v.LFSObjects(ctx, lineage)
	if err != nil {
		return lost, err
	}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	for _, object := range objects {
		if !object.Lost && lineage[0].Incarnation == v.snap.Incarnation() {
			v.found.LFSObjects++
		}
		if !object.Lost && matters(object.LFSKey) && !v.readLFS[object.LFSKey] {
			v.readLFS[object.LFSKey] = true
			group.Go(func() error { return verifyLFSObject(reading, v.Bucket, object) })
		}
	}
	if err := group.Wait(); err != nil {
		return lost, err
	}
	return lossesAmong(objects, matters), nil
}

// lfsLosses is the LFS objects that the bucket has lost.
type lfsLosses struct {
	// isLost has each oid that the catalog names.
	isLost map[string]bool
	named  int64
	// Unless Count is zero, any other oid may be that of one.
	catalog.Count
}

func (l lfsLosses) count() int64 { return l.named + l.Nameless }

func (l lfsLosses) mayHave(oid string) bool {
	lost, named := l.isLost[oid]
	return lost || (!named && l.Count != catalog.Count{})
}

func lossesAmong(objects []jobs.LFSObject, matters func(wal.LFSKey) bool) lfsLosses {
	l := lfsLosses{isLost: map[string]bool{}}
	for _, object := range objects {
		l.isLost[object.OID] = object.Lost && matters(object.LFSKey)
		if l.isLost[object.OID] {
			l.named++
		}
	}
	return l
}

// unlessPurged passes on a fault in a repository's LFS objects, if the log still keeps them. Otherwise they may have been swept meanwhile.
func unlessPurged(ctx context.Context, j *jobs.Job, of wal.Incarnation, fault error) error {
	if !errors.Is(fault, jobs.ErrDamaged) && !errors.Is(fault, bucket.ErrNotFound) {
		return fault
	}
	return j.Confirmed(ctx, func(_ context.Context, now *replica.Snapshot) error {
		if slices.ContainsFunc(slices.Concat(lfsLineages(now.State)...), func(a wal.Ancestor) bool { return a.Incarnation == of }) {
			return fault
		}
		return replica.ErrOvertaken
	})
}

// danglingLFS returns the lost objects to which one of the name's repositories points.
func (v *verifier) danglingLFS(ctx context.Context, of wal.Incarnation, lost lfsLosses) ([]string, error) {
	if lost.count() == 0 && !lost.Doubtful {
		return nil, nil
	}
	dangling := map[string]bool{}
	err := v.EachLFSPointer(ctx, v.snap, of, func(oid string) {
		if lost.mayHave(oid) {
			dangling[oid] = true
		}
	})
	return slices.Sorted(maps.Keys(dangling)), err
}

// verifyNoLFSLost fails if one of the name's repositories points to a lost object. It passes over
// the others, since no push would send them again.
func (v *verifier) verifyNoLFSLost(ctx context.Context, of wal.Incarnation, lost lfsLosses) error {
	lost.Doubtful = lost.Doubtful && !keepsLFSElsewhere(v.snap.State, of)
	dangling, err := v.danglingLFS(ctx, of, lost)
	if err != nil || len(dangling) == 0 {
		return err
	}
	otherwise := "or from a clone with: git lfs push --all origin"
	if v.snap.Life != wal.Alive || of != v.snap.Incarnation() {
		otherwise = "or upload them again after an undelete"
	}
	if lost.Nameless > 0 {
		otherwise += "; not all the lost ones have names, so if these were never uploaded, export the repository and import it under a new name"
	} else if lost.Doubtful {
		otherwise += "; if these were never uploaded, set external_lfs=true, run kedge repo gc, and set it back"
	}
	what := fmt.Sprintf("the bucket has lost %d of its LFS objects", lost.count())
	if lost.count() == 0 {
		what = "it cannot be told whether the bucket has lost LFS objects that format 4 stored"
	}
	examples := dangling[:min(len(dangling), maxNamedPointers)]
	return fmt.Errorf("%w: %s, and %d that it points to are not there, such as %s; "+
		"put them back with: kedge repair %s --bucket URL --from COPY, %s", jobs.ErrDamaged, what, len(dangling), strings.Join(examples, ", "), v.Repo, otherwise)
}

// keepsLFSElsewhere reports whether the settings of one of a name's repositories say that it may point to objects that it never had.
func keepsLFSElsewhere(s *wal.State, of wal.Incarnation) bool {
	for _, d := range s.Log.Recoverable {
		if d.Fork.Ancestors[0].Incarnation == of {
			return d.Fork.Settings.ExternalLFS
		}
	}
	return s.Settings.ExternalLFS
}

func verifyLFSObject(ctx context.Context, b bucket.Bucket, object jobs.LFSObject) error {
	hash := sha256.New()
	if err := jobs.ReadLFS(ctx, b, object, cost.Writer(ctx, hash)); errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrMismatch) {
		return fmt.Errorf("%w: an LFS object is listed and cannot be read: %w; put it back with: kedge repair %s --bucket URL --from COPY",
			jobs.ErrDamaged, err, object.Repo)
	} else if err != nil {
		return err
	}
	if sum := hex.EncodeToString(hash.Sum(nil)); sum != object.OID {
		return fmt.Errorf("%w: %s has the SHA-256 %s; to repair it, run: git lfs push --object-id origin %s",
			jobs.ErrDamaged, object, sum, object.OID)
	}
	return nil
}
