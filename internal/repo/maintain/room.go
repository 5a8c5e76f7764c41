package maintain

import (
	"cmp"
	"context"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/access"
)

const (
	// Deletions and restores wait for a checkpoint once there have been maxUnstoredEntries
	// of them since the last, or they have left maxUnstoredRefs in every replica's memory.
	maxUnstoredEntries = 16
	maxUnstoredRefs    = 1 << 16
)

// AwaitRoom comes before a deletion or a restore. Each of those voids the checkpoint that is
// being written, and gives the next one more to do, so a stream of them would keep all out.
func (s *Service) AwaitRoom(ctx context.Context, c *access.Caller) error {
	return c.WithSnapshot(ctx, c.Read, nil, func(snap *replica.Snapshot) error {
		checkpoint := snap.Head.Index.Checkpoint.Position
		entries, refs := 0, 0
		for i, d := range snap.Recoverable {
			if d.Position > checkpoint {
				entries++
				refs += snap.DeletedRefs[i].Changes.Changes()
			}
		}
		for _, e := range snap.Events() {
			if e.Position > checkpoint && e.Kind == wal.EventRestore {
				entries++
				refs += len(e.Updates)
			}
		}
		if entries < maxUnstoredEntries && refs < maxUnstoredRefs {
			return nil
		}
		return cmp.Or(definite(s.roundForForks(ctx, snap.Repo, checkpoint)), errOvertaken)
	})
}
