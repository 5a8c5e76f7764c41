package browse

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
)

// lookGap is how often a watcher makes sure that its copy was confirmed lately.
// No feed or hint tells of a quiet repository's next push. The copy shares one
// read a second among all its watchers.
const lookGap = 250 * time.Millisecond

// Wait returns once there may be events after a position. The end of ctx is not
// an error. It does not check that the caller may still read: [Read] does.
func Wait(ctx context.Context, caller *access.Caller, after wal.Position) error {
	for {
		changed, err := look(ctx, caller, after)
		if changed || ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// look waits briefly for the repository to change after a position.
func look(ctx context.Context, caller *access.Caller, after wal.Position) (changed bool, err error) {
	snapshot, err := caller.Recent(ctx)
	if err != nil {
		return false, err
	}
	snapshot.Release()
	brief, cancel := context.WithTimeout(ctx, lookGap)
	defer cancel()
	snapshot, err = caller.Await(brief, func(s *wal.State) bool { return s.Changed > after || s.Life != wal.Alive })
	if err == nil {
		snapshot.Release()
	} else if errors.Is(err, brief.Err()) {
		return false, nil
	}
	return err == nil, err
}
