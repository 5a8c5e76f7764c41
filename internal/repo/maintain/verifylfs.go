package maintain

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"iter"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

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
// hash in its key. The log names none of them, so it cannot tell that one is lost.
func (v *verifier) verifyLFS(ctx context.Context) error {
	v.progressf("Checking LFS objects")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(verifyReads)
	for object, err := range servedLFS(ctx, v.config.Bucket, v.snap.State) {
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		v.found.LFSObjects++
		group.Go(func() error { return verifyLFSObject(ctx, v.config.Bucket, object) })
	}
	return group.Wait()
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
