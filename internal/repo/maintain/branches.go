package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

// expiryBatch bounds the branches that one push deletes.
const expiryBatch = 1000

// expireBranches deletes the branches that have gone too long without a push, by the
// bucket's clock. The deletions are ordinary pushes: one that races with a user's push
// is refused, and any can be undone within the retention window.
func (j *job) expireBranches(ctx context.Context, now time.Time) error {
	return j.step(ctx, taskExpire, func(ctx context.Context, snap *replica.Snapshot) error {
		if snap.Life != wal.Alive {
			return nil
		}
		var batch []wal.Update
		for _, rule := range snap.Settings.Expiries {
			horizon := snap.Timeline.Reached(time.Unix(now.Unix()-rule.Seconds, 0))
			for ref, err := range snap.Refs.Scan(rule.Prefix, "") {
				if err != nil {
					return err
				}
				deletion := wal.Update{Name: ref.Name, Old: ref.ID}
				if snap.ChangedAt(ref) > horizon || snap.Settings.ExpiryOf(ref.Name) != rule {
					continue
				}
				isDefault := ref.Name == cmp.Or(snap.Facts.DefaultBranch, git.DefaultBranch)
				if isDefault || snap.Settings.Permit(deletion, actor) != wal.Accepted {
					continue
				}
				batch = append(batch, deletion)
				if len(batch) == expiryBatch {
					if err := j.deleteBranches(ctx, snap.State, batch); err != nil {
						return err
					}
					batch = nil
				}
			}
		}
		return j.deleteBranches(ctx, snap.State, batch)
	})
}

func (j *job) deleteBranches(ctx context.Context, s *wal.State, batch []wal.Update) error {
	if len(batch) == 0 {
		return nil
	}
	j.progressf("Deleting %d expired branches", len(batch))
	_, err := push.Do(ctx, j.replica, push.Request{
		Actor: actor, Updates: batch, Options: []string{"expired"}, Revision: s.Settings.Revision,
		Since: s.Position, Untouched: true,
	})
	if _, refused := errors.AsType[*push.Refusal](err); refused {
		return fmt.Errorf("%w: %w", errOvertaken, err)
	}
	return err
}
