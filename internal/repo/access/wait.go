package access

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

// lookGap is how often a watcher makes sure that its copy was confirmed lately.
// No feed or hint tells of a quiet repository's next push. The copy shares one
// read a second among all its watchers.
const lookGap = 250 * time.Millisecond

// AwaitChange returns once there may be events after a position. The end of ctx is not
// an error. It does not check that the caller may still read: [Caller.Read] does.
func (c *Caller) AwaitChange(ctx context.Context, after wal.Position) error {
	for {
		changed, err := c.look(ctx, after)
		if changed || ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// look waits briefly for the repository to change after a position.
func (c *Caller) look(ctx context.Context, after wal.Position) (changed bool, err error) {
	snapshot, err := c.replica.Recent(ctx)
	if err != nil {
		return false, err
	}
	snapshot.Release()
	brief, cancel := context.WithTimeout(ctx, lookGap)
	defer cancel()
	snapshot, err = c.replica.Await(brief, func(s *wal.State) bool { return s.Changed > after || s.Life != wal.Alive })
	if err == nil {
		snapshot.Release()
	} else if errors.Is(err, brief.Err()) {
		return false, nil
	}
	return err == nil, err
}
