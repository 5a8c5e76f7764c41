package maintain

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// verifyLFS checks that each LFS object which the repository would serve has the
// hash in its key. The log names none of them, so it cannot tell that one is lost.
func (j *job) verifyLFS(ctx context.Context, s *wal.State, v *Verification) error {
	j.progressf("Checking LFS objects")
	// Of several keys with one oid, only the first is ever served.
	seen := make(map[string]bool)
	for _, a := range s.Lineage() {
		for page, err := range pages(ctx, j.config.Bucket, a.LFSPrefix(), "") {
			group, reading := errgroup.WithContext(ctx)
			group.SetLimit(verifyReads)
			for _, object := range page {
				key, ok := a.Repo.ParseLFSKey(object.Key)
				if !ok || key.Damaged || key.Stamp > a.Through || seen[key.OID] {
					continue
				}
				seen[key.OID] = true
				group.Go(func() error { return j.verifyLFSObject(reading, object, key.OID) })
			}
			if err := cmp.Or(err, group.Wait()); err != nil {
				return err
			}
			v.LFSObjects = len(seen)
		}
	}
	return nil
}

func (j *job) verifyLFSObject(ctx context.Context, object bucket.Info, oid string) error {
	hash, buffer := sha256.New(), make([]byte, min(bucket.ChunkBytes, object.Size))
	for at := int64(0); at < object.Size; at += bucket.ChunkBytes {
		chunk := buffer[:min(bucket.ChunkBytes, object.Size-at)]
		if err := j.config.Bucket.ReadAt(ctx, object.Key, chunk, at); err != nil {
			return fmt.Errorf("read %s: %w", object.Key, err)
		}
		hash.Write(chunk)
	}
	if sum := hex.EncodeToString(hash.Sum(nil)); sum != oid {
		return fmt.Errorf("%w: %s has the SHA-256 %s; to repair it, run: git lfs push --object-id origin %s",
			ErrDamaged, object.Key, sum, oid)
	}
	return nil
}
