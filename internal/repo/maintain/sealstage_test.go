package maintain

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/log/wal"
)

// The large file is garbage when the collection marks. It then comes back on main, so a seal moves its pack to the front.
func TestStageDoesNotFollowAPackThatASealMoves(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.growSealed(1, 16)
		base := r.push("base", git.ID{}, adding(blob(1, 100), r.main.id))
		r.fold()
		large := blob(2, 2<<20)
		assets := r.push("assets", git.ID{}, adding(large, r.main.id))
		kept := r.push("kept", git.ID{}, adding(blob(3, 100), base))
		r.foldApart()
		other := r.push("other", git.ID{}, adding(blob(4, 100), r.main.id))
		r.fold()
		junk := r.push("junk", git.ID{}, adding(blob(5, 100), r.main.id))
		r.fold()
		r.delete("base", base)
		r.delete("assets", assets)
		r.delete("junk", junk)
		w.outliveRetention()

		collector := w.start()
		isUpload := func(c buckettest.Call) bool { return c.Op == buckettest.Put && wal.KindOf(c.Key) == wal.KindPack }
		var moved bool
		collector.pauseAt(0, isUpload, func() {
			packs := r.state().Packs
			was := packs[slices.IndexFunc(packs, func(p *wal.Pack) bool { return p.LargeBlobs })]
			r.main.set(3, 3, large)
			r.growSealed(17, 16)
			now := r.state()
			moved = slices.ContainsFunc(now.Packs[:now.SealedPacks()], func(p *wal.Pack) bool { return samePack(p, was) })
		})
		collector.gc()
		if !moved {
			t.Fatal("no seal moved the pack")
		}
		w.check(r.main.id, kept, other)
		w.outliveRetention()
		r.gc()
		w.check(r.main.id, kept, other)
	})
}

func TestDeletionEndsASealWithNoFailure(t *testing.T) {
	stock := gittest.New(t)
	atEveryStep(t, func(w *world, n int) bool {
		r := w.newSealedRepo(stock)
		r.grow(1, 20)
		r.fold()
		slow := w.startSealing()
		reached := slow.pauseAt(n, isWrite, r.deleteRepository)
		j := slow.newJob(testRepo, 2, nil)
		defer j.Close()
		if err := j.seal(w.Context()); err != nil {
			w.Errorf("after a deletion at write %d: %v", n, err)
		}
		return reached()
	})
}

func TestYoungLargeBlobsInSegmentsDoNotHoldUpRoutineCollection(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.growSealed(1, 16)
		junk := r.push("junk", git.ID{}, adding(blob(1, 100<<10), r.main.id))
		r.fold()
		r.delete("junk", junk)
		for i := range 12 {
			r.push(fmt.Sprint("old", i), git.ID{}, change{id: r.main.id})
		}
		r.runJob(func(ctx context.Context, j *job) error { _, err := newCollector(ctx, j); return err })
		w.outliveRetention()
		for i := range 2 {
			r.main.set(3, i, blob(2+i, 2<<20))
			r.grow(17+16*i, 16)
			r.foldApart()
			r.seal()
			r.wantSealedAt(r.main.id)
		}
		r.tryCollect()
		if r.stores(junk) {
			t.Error("the expired branch is still stored")
		}
		w.check(r.main.id)
	})
}
