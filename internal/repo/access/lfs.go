package access

import (
	"context"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// LFS is a caller's use of large files, which can be uploaded before their repository exists.
type LFS struct{ *Caller }

// LFS returns that side of the caller.
func (c *Caller) LFS() LFS { return LFS{c} }

// Uploader returns nobody for a caller who is there only because the repository is public.
func (c LFS) Uploader() wal.Uploader {
	if c.Grant == nil {
		return wal.Uploader{}
	}
	return wal.UploaderOf(c.Actor())
}

// ReadForLFS is [Caller.ReadEvenDeleted], but also gives a free name that has pending LFS objects. No such name is public.
func (c LFS) ReadForLFS(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.door.Confirm(ctx)
	if err == nil && (s.Log.PendingLFS.Folder != 0 || (s.Life == wal.Deleted && c.Require(auth.Admin) == nil)) {
		return s, nil
	}
	return c.ifAlive(ctx, s, err)
}

// CreateForPendingLFS creates the repository if LFS objects are waiting for it, and no deleted one has the name. Otherwise
// it fails with [ErrNotFound], unless the repository exists.
func (c LFS) CreateForPendingLFS(ctx context.Context) error {
	_, err := c.Change(ctx, func(s *replica.Snapshot) (wal.Entry, error) {
		if s.Life == wal.Deleted || (s.Life == wal.Unborn && s.Log.PendingLFS.Folder == 0) {
			return wal.Entry{}, ErrNotFound
		}
		return wal.Entry{Create: &wal.Create{}}, nil // It does not matter if a rival's comes first.
	})
	return err
}

// StoreOutsideLog charges for a file that no entry names, and calls store if there is room.
func (c LFS) StoreOutsideLog(ctx context.Context, bytes int64, store func() error) error {
	return c.door.storeWithinLimits(ctx, bytes, store)
}
