package replica

import (
	"context"
	"fmt"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// witnessBeyondTail returns nil if a head's log includes a state that its tail does not reach back to.
//
// The replica knows that once it has reached the head, which costs nothing more. But one that is behind has taken long to
// reach the verdict, and would take longer still for what was logged meanwhile. The head's pages show the same without a step.
func (r *Replica) witnessBeyondTail(ctx context.Context, state *wal.State, head commit.Head) error {
	soon, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	snapshot, err := r.reach(soon, head)
	if err != nil && soon.Err() != nil && ctx.Err() == nil {
		if r.log.traces(ctx, head.Index, state.Fingerprint()) {
			return nil
		}
		snapshot, err = r.reach(ctx, head) // A page may have been swept.
	}
	if err != nil {
		return err
	}
	defer snapshot.Release()
	if !snapshot.Includes(head.Index.Fingerprint()) || !snapshot.Continues(state) {
		return errNotInBucket
	}
	return nil
}

// traces reports whether an index's pages lead back to a fingerprint. The pushes that one step has decided share the walk.
func (f *follower) traces(ctx context.Context, index *wal.Index, to wal.Fingerprint) bool {
	walk := guard.Func(func() error {
		_, _, err := index.RecordsAfter(f.tasks.Context(), to, func(ctx context.Context, page bucket.Link) ([]byte, error) {
			return f.set.blocks.Read(ctx, page, f.route(page))
		})
		return err
	})
	select {
	case result := <-f.tracings.DoChan(fmt.Sprintf("%#v %#v", to, index.Fingerprint()), func() (any, error) { return nil, walk() }):
		return result.Err == nil
	case <-ctx.Done():
		return false
	}
}
