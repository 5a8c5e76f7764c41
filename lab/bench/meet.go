package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
)

const (
	meetPoll = 500 * time.Millisecond
	// meetNotice is the least time from when the last shard is ready until all begin.
	meetNotice = 5 * time.Second
	// They begin at a multiple of cycle, so that others can tell from the clock when the bursts come.
	cycle = cycleSeconds * time.Second
)

// meet waits until every shard has set up, and returns when they are to begin.
// Shards have only the repository in common, so each creates a ref there whose
// name says when it was ready.
func (w *workspace) meet(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	remote, prefix := w.Cluster.Remote(0, w.Repository), "refs/lab/meet/"+w.load.Meet+"/"
	if used, err := remote.Refs(ctx, fmt.Sprintf("%s%d-", prefix, w.load.Shard)); err != nil || len(used) > 0 {
		return time.Time{}, cmp.Or(err, fmt.Errorf("another run has met as %q; choose a new name", w.load.Meet))
	}
	mine := client.Update{Ref: fmt.Sprintf("%s%d-%d", prefix, w.load.Shard, time.Now().Unix()), New: w.Model.Tip().ID}
	if err := remote.PushUnlisted(ctx, []client.Update{mine}, func(out io.Writer) error { return gen.WriteThinPack(out) }); err != nil {
		return time.Time{}, err
	}
	for ; ; sleepUntil(ctx, time.Now().Add(meetPoll)) {
		listed, err := remote.Refs(ctx, prefix)
		if err != nil {
			return time.Time{}, err
		}
		ready, last := map[int]bool{}, int64(0)
		for ref := range listed {
			var shard int
			var unix int64
			if _, err := fmt.Sscanf(strings.TrimPrefix(ref, prefix), "%d-%d", &shard, &unix); err != nil {
				return time.Time{}, fmt.Errorf("%s: %w", ref, err)
			}
			ready[shard], last = true, max(last, unix)
		}
		if len(ready) >= w.load.Shards {
			return time.Unix(last, 0).Add(meetNotice + cycle).Truncate(cycle), nil
		}
	}
}
