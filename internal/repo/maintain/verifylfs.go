package maintain

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

const maxNamedPointers = 10

// An lfsObject is a stored LFS object.
type lfsObject struct {
	wal.LFSKey
	size int64
}

// servedLFS yields the LFS objects that a repository would serve, its ancestors' included.
func servedLFS(ctx context.Context, b bucket.Bucket, s *wal.State) iter.Seq2[lfsObject, error] {
	return func(yield func(lfsObject, error) bool) {
		// Of several keys with one oid, only the first is ever served.
		seen := make(map[string]bool)
		for _, a := range s.Lineage() {
			for object, err := range bucket.Objects(ctx, b, a.LFSPrefix(), "") {
				if err != nil {
					yield(lfsObject{}, err)
					return
				}
				key, ok := a.Has(object.Key)
				if !ok || seen[key.OID] {
					continue
				}
				seen[key.OID] = true
				if !yield(lfsObject{key, object.Size}, nil) {
					return
				}
			}
		}
	}
}

func readLFS(ctx context.Context, b bucket.Bucket, object lfsObject, w io.Writer) error {
	if _, err := io.Copy(w, bucket.Stream(ctx, b, bucket.Info{Key: object.String(), Size: object.size})); err != nil {
		return fmt.Errorf("read %s: %w", object, err)
	}
	return nil
}

// verifyLFS checks that each LFS object which the repository would serve has the
// hash in its key, and that none is lost.
func (v *verifier) verifyLFS(ctx context.Context) error {
	v.progressf("Checking LFS objects")
	served := map[string]bool{}
	group, reading := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	for object, err := range servedLFS(reading, v.config.Bucket, v.snap.State) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		v.found.LFSObjects++
		served[object.OID] = true
		group.Go(func() error { return verifyLFSObject(reading, v.config.Bucket, object) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return v.verifyNoLFSLost(ctx, served)
}

// verifyNoLFSLost needs two signs of a loss, since the log names only a few missing uploads. A pointer with
// no object may never have had one here, and an object that is short of the count may have been uploaded again.
func (v *verifier) verifyNoLFSLost(ctx context.Context, served map[string]bool) error {
	lost, mayBeLost, err := countLostLFS(ctx, v.config.Bucket, v.snap.State)
	if lost == 0 || err != nil {
		return err
	}
	files, err := v.snap.Files(ctx, v.snap.Packs)
	if err != nil {
		return err
	}
	source := v.newSource(files)
	var dangling []string
	for _, f := range files {
		for o, err := range f.All() {
			var body []byte
			if err == nil && o.Type == git.TypeBlob && o.Size <= git.LFSPointerBytes {
				body, err = source.Body(o)
			}
			if err := cmp.Or(err, cost.Check(ctx)); err != nil {
				return err
			}
			if oid, _, ok := git.ParseLFSPointer(body); ok && !served[oid] && mayBeLost(oid) {
				served[oid] = true // It is named once.
				dangling = append(dangling, oid)
			}
		}
	}
	if len(dangling) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the bucket has lost %d of its LFS objects, and %d that it points to are not there, such as %s; put them back "+
		"with: kedge repair %s --bucket URL --from COPY, or from a clone with: git lfs push --all origin",
		ErrDamaged, lost, len(dangling), strings.Join(dangling[:min(len(dangling), maxNamedPointers)], ", "), v.repo)
}

// countLostLFS returns by how many the stored objects are short of the uploads that were logged, and a test for an oid's being one of those.
func countLostLFS(ctx context.Context, b bucket.Bucket, s *wal.State) (lost int64, mayBeLost func(oid string) bool, _ error) {
	var missing []wal.Ancestor
	for _, a := range s.Lineage() {
		if a.Uploads == 0 {
			continue
		}
		for object, err := range bucket.Objects(ctx, b, a.LFSPrefix(), "") {
			if err != nil {
				return 0, nil, err
			}
			if key, ok := a.Has(object.Key); ok && key.Stamp != a.Born { // With that stamp it is a copy, and no upload.
				a.Uploads, a.Tally = a.Uploads-1, a.Tally.Without(wal.TagOf(key.OID))
			}
		}
		if a.Uploads > 0 {
			lost, missing = lost+a.Uploads, append(missing, a)
		}
	}
	return lost, func(oid string) bool {
		return slices.ContainsFunc(missing, func(a wal.Ancestor) bool { return a.Tally.MayHave(a.Uploads, wal.TagOf(oid)) })
	}, nil
}

func verifyLFSObject(ctx context.Context, b bucket.Bucket, object lfsObject) error {
	hash := sha256.New()
	if err := readLFS(ctx, b, object, cost.Writer(ctx, hash)); err != nil {
		return err
	}
	if sum := hex.EncodeToString(hash.Sum(nil)); sum != object.OID {
		return fmt.Errorf("%w: %s has the SHA-256 %s; to repair it, run: git lfs push --object-id origin %s",
			ErrDamaged, object, sum, object.OID)
	}
	return nil
}
