package maintain

import (
	"bytes"
	"compress/zlib"
	"context"
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/push"
)

func (s *server) pushCompressed(branch string, c change) git.ID {
	r := s.replicas.Open(s.repo)
	defer r.Close()
	updates := []wal.Update{{Name: "refs/heads/" + branch, New: c.id}}
	must(push.Do(s.Context(), r, push.Request{Updates: updates, Pack: bytes.NewReader(packAtLevel(c.objects, zlib.BestSpeed))}))
	return c.id
}

// Branches each have an image that compresses well. The one that a gc has left whole then becomes garbage.
func TestCollectionAndPurgeUndoWhatSlimmingHasDone(t *testing.T) {
	const images, imageBytes, commonBytes = 60, 1 << 20, 8 << 10
	for _, purges := range []bool{false, true} {
		t.Run(fmt.Sprint("purges ", purges), func(t *testing.T) {
			t.Parallel()
			inWorld(t, func(w *world) {
				s := w.start()
				s.config.SegmentBytes, s.limits.largeRepoBytes, s.limits.searchedBytes = 1<<20, 1, 1
				// The usual spare work would take a gigabyte of images to use up.
				s.config.NewBudget = func(stored, spare int64) *rewrite.Budget {
					return rewrite.NewBudget(stored, max(spare-rewrite.AmpleWorkBytes, 0))
				}
				main := s.push("main", git.ID{}, adding(blob(1, 100)))
				var files []object
				var tips []git.ID
				for i := range images {
					file := blob(2, commonBytes).edited(fmt.Sprint("password ", i))
					file.base, file.body = nil, append(file.body, make([]byte, imageBytes)...)
					files, tips = append(files, file), append(tips, s.pushCompressed(fmt.Sprint("b", i), adding(file, main)))
				}
				s.foldByCopying()
				s.gc()
				whole := slices.IndexFunc(files, func(file object) bool { return s.firstForm(file).Depth == 0 })
				if size := sum(sizes(s.state().Packs)); size > images*commonBytes/4 {
					w.Fatalf("the images are not slimmed, and take %d KiB", size>>10)
				}
				s.delete(fmt.Sprint("b", whole), tips[whole])
				if purges {
					s.purgeWholly(PurgeRequest{Objects: []git.ID{files[whole].id()}, Repos: []string{"*"}})
				} else {
					w.outliveRetention()
					s.gc()
				}
				if size := sum(sizes(s.state().Packs)); s.stores(files[whole].id()) || size > images*commonBytes/4 {
					t.Errorf("want the image gone, and the others slim; they take %d KiB", size>>10)
				}
				w.check(append(slices.Delete(tips, whole, whole+1), main)...)
			})
		})
	}
}

func TestCopyThatJoinsLargeBlobPacksMayTakeInASearchedPack(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, litterBytes)))
		s.foldApart()
		main = s.push("main", main, adding(blob(2, litterBytes), main))
		s.foldApart()
		s.limits = thresholds{largeRepoBytes: 1, searchedBytes: 1, largeBlobPackBytes: 1}
		s.runJob(func(ctx context.Context, j *job) error {
			return j.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
				run := snap.Packs[:3]
				if !run[0].LargeBlobs || run[1].LargeBlobs || run[1].Verbatim || !run[2].LargeBlobs {
					t.Errorf("want a searched pack between two of large blobs, got sizes %v", sizes(run))
				}
				return merger{j}.advance(ctx, snap, &repack{inputs: run})
			})
		})
		if large := largeBlobPacksOf(s.state()); len(large) != 1 {
			t.Errorf("the packs of large blobs are %v", large)
		}
		w.check(main)
	})
}
