package lfs

import (
	"context"
	"errors"
	"fmt"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/repo/jobs"
)

// Copy implements [browse.LFS]. The key must come from the catalog of a repository that the request may read.
// The size comes from a pointer, and so is not trusted: a false one must not get a sound object marked as damaged.
func (h *Handler) Copy(ctx context.Context, w io.Writer, key wal.LFSKey, size, offset int64) error {
	defer cost.Of(ctx).Release(key.OID)
	if content := h.readSmall(ctx, key, size); content != nil {
		_, err := w.Write(content[offset:])
		return err
	}
	o, err := h.stat(ctx, key)
	switch {
	case err != nil:
		return err
	case o == nil || o.size != size:
		return fmt.Errorf("the LFS object %s, of %d bytes, was %w%s", key.OID, size, browse.ErrNotFound, repairAdvice)
	case o.marked:
		err = o.check(ctx)
	}
	if err == nil {
		err = o.copyTo(ctx, w, offset)
	}
	if errors.Is(err, errDamaged) {
		return fmt.Errorf("%w: the LFS object %s does not have its hash%s", jobs.ErrDamaged, key.OID, repairAdvice)
	}
	return err
}
