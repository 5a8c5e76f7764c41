package access

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// pollInterval is how often a watcher makes sure that its replica was confirmed recently,
// since no feed or hint announces a quiet repository's next push. The replica shares
// one read a second among all its watchers.
const pollInterval = 250 * time.Millisecond

// AwaitChange returns once there may be events after a position. The end of ctx is not
// an error. It does not check that the caller may still read: [Caller.Read] does.
func (c *Caller) AwaitChange(ctx context.Context, after wal.Position) error {
	for {
		changed, err := c.door.poll(ctx, after)
		if changed || ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// poll waits briefly for the repository to change after a position.
func (d *door) poll(ctx context.Context, after wal.Position) (changed bool, err error) {
	snapshot, err := d.replica.Recent(ctx)
	if err != nil {
		return false, err
	}
	snapshot.Release()
	brief, cancel := context.WithTimeout(ctx, pollInterval)
	defer cancel()
	snapshot, err = d.replica.Await(brief, func(s *wal.State) bool { return s.Changed > after || s.Life != wal.Alive })
	if err == nil {
		snapshot.Release()
	} else if errors.Is(err, brief.Err()) {
		return false, nil
	}
	return err == nil, err
}
