package access

import (
	"context"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// ReadForLFS is [Caller.ReadEvenDeleted], but also gives a free name that has pending LFS objects. No such name is public.
func (c *Caller) ReadForLFS(ctx context.Context) (*replica.Snapshot, error) {
	s, err := c.door.Confirm(ctx)
	if err == nil && (s.PendingLFS.Folder != 0 || (s.Life == wal.Deleted && c.Require(auth.Admin) == nil)) {
		return s, nil
	}
	return ifAlive(s, err)
}
