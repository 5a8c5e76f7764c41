package maintain

import (
	"context"
	"testing"
	"time"

	"kedge.dev/kedge/internal/replica"
)

func TestLargeDraftsTakeTurnsOnASmallDiskAndFoldsDoNotWait(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		const cacheBytes = 32 << 20
		tip := w.pushScattered(1, 64, 16<<10)
		s, _ := w.startColdWith(cacheBytes)
		s.stagedPackBytes = cacheBytes / draftShare
		var other *rewriter
		inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
			other = copierOf(ctx, j, snap.State, &repack{}, nil)
			return other.awaitRoom(cacheBytes)
		})(s)

		merged := make(chan struct{})
		go func() {
			defer close(merged)
			inOneStep(func(ctx context.Context, j *job, snap *replica.Snapshot) error {
				return merger{j}.merge(ctx, snap, &repack{inputs: snap.Packs[:1]})
			})(s)
		}()
		for range 8 {
			tip = s.push("main", tip, chain(tip, 1, 64<<10))
		}
		s.fold()
		select {
		case <-merged:
			t.Error("a merge ran while another job had all the room")
		case <-time.After(time.Second):
		}
		other.close()
		<-merged
		w.check(tip)
	})
}
