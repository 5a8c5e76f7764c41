package maintain

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// verifyLFS checks that each LFS object which the repository would serve has the
// hash in its key. The log names none of them, so it cannot tell that one is lost.
func (j *job) verifyLFS(ctx context.Context, s *wal.State, v *Verification) error {
	j.say("Checking LFS objects")
	for _, owner := range append([]wal.Incarnation{s.Incarnation()}, s.Ancestors...) {
		for page, err := range pages(ctx, j.config.Bucket, owner.LFSPrefix(), "") {
			group, reading := errgroup.WithContext(ctx)
			group.SetLimit(verifyReads)
			for _, object := range page {
				group.Go(func() error { return j.verifyLFSObject(reading, object) })
			}
			if err := cmp.Or(err, group.Wait()); err != nil {
				return err
			}
			v.LFSObjects += len(page)
		}
	}
	return nil
}

func (j *job) verifyLFSObject(ctx context.Context, object bucket.Info) error {
	hash, buffer := sha256.New(), make([]byte, min(bucket.ChunkBytes, object.Size))
	for at := int64(0); at < object.Size; at += bucket.ChunkBytes {
		chunk := buffer[:min(bucket.ChunkBytes, object.Size-at)]
		if err := j.config.Bucket.ReadAt(ctx, object.Key, chunk, at); err != nil {
			return fmt.Errorf("read %s: %w", object.Key, err)
		}
		hash.Write(chunk)
	}
	if sum := hex.EncodeToString(hash.Sum(nil)); sum != path.Base(object.Key) {
		return fmt.Errorf("%w: %s has the SHA-256 %s", ErrDamaged, object.Key, sum)
	}
	return nil
}
