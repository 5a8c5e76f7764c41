package maintain

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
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

func TestUpkeepDoesWithoutASnapshotPackThatOutgrowsTheCache(t *testing.T) {
	t.Parallel()
	// A delta's size tells little of what it takes whole, so the second is found out only while it is written.
	for _, versions := range []int{1, 2} {
		inWorld(t, func(w *world) {
			const files, fileBytes = 512, 8 << 10
			writer, f := w.start(), folder{}
			for i := range files {
				f.files = append(f.files, blob(i, fileBytes))
			}
			for range versions {
				var c change
				from := f.tip
				f.commit(&c, rand.Perm(files)...)
				writer.push("main", from, c)
				for i, file := range f.files {
					f.files[i] = file.edited("more")
				}
			}
			for want, times := range []int64{1, 4} {
				s, _ := w.startColdWith(files * fileBytes * times)
				inOneStep(func(ctx context.Context, j *job, _ *replica.Snapshot) error {
					return derive.SnapshotPack(ctx, j.Job, true)
				})(s)
				if got := len(s.state().DerivedOf(wal.KindSnapshot)); got != want {
					t.Errorf("with %d versions there are %d snapshot packs, want %d", versions, got, want)
				}
			}
			w.check(f.tip)
		})
	}
}
