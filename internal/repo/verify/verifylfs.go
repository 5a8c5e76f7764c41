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
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const maxNamedPointers = 10

// verifyLFS checks that each LFS object which the repository would serve has the
// hash in its key, and that none is lost.
func (v *verifier) verifyLFS(ctx context.Context) (err error) {
	defer func() { err = unlessPurged(ctx, v.Job, v.snap.Incarnation(), err) }()
	v.Progressf("Checking LFS objects")
	objects, err := v.LFSObjects(ctx, v.snap.Lineage())
	if err != nil {
		return err
	}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	for _, object := range objects {
		if !object.Lost {
			v.found.LFSObjects++
			group.Go(func() error { return verifyLFSObject(reading, v.Bucket, object) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	lost := lossesAmong(objects, func(wal.LFSKey) bool { return true })
	if lost.nameless, err = catalog.Nameless(ctx, v.Bucket, v.snap.Lineage()); err != nil {
		return err
	}
	return v.verifyNoLFSLost(ctx, lost)
}

// lfsLosses is the LFS objects that the bucket has lost.
type lfsLosses struct {
	// isLost has each oid that the catalog names.
	isLost map[string]bool
	// nameless is [catalog.Nameless]. Any other oid may be that of one.
	named, nameless int64
}

func (l lfsLosses) count() int64 { return l.named + l.nameless }

func (l lfsLosses) mayHave(oid string) bool {
	lost, named := l.isLost[oid]
	return lost || (!named && l.nameless > 0)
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
		if slices.ContainsFunc(jobs.KeptLineage(now.State), func(a wal.Ancestor) bool { return a.Incarnation == of }) {
			return fault
		}
		return replica.ErrOvertaken
	})
}

// verifyNoLFSLost passes over the lost objects that nothing points to, since no push would send them again.
func (v *verifier) verifyNoLFSLost(ctx context.Context, lost lfsLosses) error {
	if lost.count() == 0 {
		return nil
	}
	files, err := v.snap.Files(ctx, v.snap.Packs)
	if err != nil {
		return err
	}
	return v.verifyPointers(ctx, files, lost, v.snap.Life == wal.Alive)
}

// verifyPointers fails if some packs point to a lost object. A push can mend only a living repository.
func (v *verifier) verifyPointers(ctx context.Context, files []*pack.File, lost lfsLosses, alive bool) error {
	source := v.NewSource(files)
	dangling := map[string]bool{}
	for _, f := range files {
		for o, err := range f.All() {
			var body []byte
			if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
				body, err = source.Body(o)
			}
			if err := cmp.Or(err, cost.Check(ctx)); err != nil {
				return err
			}
			if oid, _, ok := git.ParseLFSPointer(body); ok && lost.mayHave(oid) {
				dangling[oid] = true
			}
		}
	}
	if len(dangling) == 0 {
		return nil
	}
	otherwise := "or from a clone with: git lfs push --all origin"
	if !alive {
		otherwise = "or upload them again after an undelete"
	}
	if lost.nameless > 0 {
		otherwise += "; not all the lost ones have names, so if these were never uploaded, export the repository and import it under a new name"
	}
	examples := slices.Sorted(maps.Keys(dangling))[:min(len(dangling), maxNamedPointers)]
	return fmt.Errorf("%w: the bucket has lost %d of its LFS objects, and %d that it points to are not there, such as %s; "+
		"put them back with: kedge repair %s --bucket URL --from COPY, %s", jobs.ErrDamaged, lost.count(), len(dangling), strings.Join(examples, ", "), v.Repo, otherwise)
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
