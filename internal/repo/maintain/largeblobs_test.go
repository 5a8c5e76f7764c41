package maintain

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"

	longest "kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

func largeBlobPacksOf(s *wal.State) []string {
	return wal.PackNames(slices.DeleteFunc(slices.Clone(s.Packs), func(p *wal.Pack) bool { return !p.LargeBlobs }))
}

// pushLargeBlobs pushes enough large blobs for a pack, with a delta on it, and folds that.
func (s *server) pushLargeBlobs(branch string, seed int) git.ID {
	file := blob(seed, minLargeBlobPackBytes/2+1)
	tip := s.push(branch, git.ID{}, adding(file))
	tip = s.push(branch, tip, adding(blob(seed+1000, minLargeBlobPackBytes/2), tip))
	tip = s.push(branch, tip, adding(file.edited("more"), tip))
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	must(0, j.Step(s.Context(), jobs.TaskFold, merger{j}.fold))
	return tip
}

func TestMergesSkipLargeBlobPacks(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		tips := []git.ID{s.pushLargeBlobs("a", 1), s.pushLargeBlobs("b", 2), s.pushLargeBlobs("c", 3)}
		large := largeBlobPacksOf(s.state())
		if report := s.gc(); report.WrittenBytes >= pack.MinLargeBlobBytes {
			t.Errorf("merging wrote %d bytes", report.WrittenBytes)
		}
		if state := s.state(); len(large) != 3 || !slices.Equal(largeBlobPacksOf(state), large) || len(state.Packs) != 4 {
			t.Errorf("the large-blob packs were %v, and now the packs are %v", large, wal.PackNames(state.Packs))
		}
		w.check(tips...)
	})
}

func TestCollectionKeepsLargeBlobsApart(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.delete("old", s.pushLargeBlobs("old", 1))
		tip := s.pushLargeBlobs("main", 2)
		w.outliveRetention()
		s.gc()
		state := s.state()
		if len(state.Packs) != 2 || !state.Packs[0].LargeBlobs || state.Packs[1].LargeBlobs || state.Packs[1].Link.Size >= pack.MinLargeBlobBytes {
			t.Errorf("packs of sizes %v are left, of which %v hold large blobs", sizes(state.Packs), largeBlobPacksOf(state))
		}
		w.check(tip)
	})
}

func TestLargeBlobPacksAreMergedOnlyWhenTooMany(t *testing.T) {
	var packs []*wal.Pack
	for i := range maxLargeBlobPacks + 1 {
		if planMerge(packs, maxPackBytes) != nil {
			t.Fatalf("%d large-blob packs would be merged", i)
		}
		packs = append(packs, &wal.Pack{Link: bucket.Link{Key: fmt.Sprint(i), Size: minLargeBlobPackBytes}, LargeBlobs: true})
	}
	if r := planMerge(packs, maxPackBytes); r == nil || r.keepLargeBlobs || sum(sizes(r.inputs)) != maxPackBytes {
		t.Errorf("too many large-blob packs are merged by %+v", r)
	}
}

// foldApart is a fold that sets large blobs apart however few there are.
func (s *server) foldApart() {
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	must(0, j.Step(s.Context(), jobs.TaskFold, func(ctx context.Context, snap *replica.Snapshot) error {
		w := must(newRewriter(ctx, j, snap, &repack{inputs: snap.Packs[len(snap.Mergeable()):]}))
		defer w.space.Close()
		w.largeBlobPackBytes = 1
		return cmp.Or(w.write(rewrite.All(w.replaced)), w.publish())
	}))
}

// litterLargeBlobs is litter in which three large-blob packs alternate with packs that
// are worth merging. The middle one is garbage.
func (s *server) litterLargeBlobs() (l littered) {
	first, last := blob(1, litterBytes), blob(3, litterBytes)
	l.main = s.push("main", git.ID{}, adding(first))
	s.foldApart()
	l.garbageFile = blob(2, litterBytes)
	l.garbage = s.push("old", git.ID{}, adding(l.garbageFile, l.main))
	l.main = s.push("main", l.main, adding(first.edited("more"), l.main))
	l.main = s.push("main", l.main, adding(blob(4, 10<<10), l.main))
	s.foldApart()
	l.main = s.push("main", l.main, adding(last, l.main))
	l.main = s.push("main", l.main, adding(last.edited("more"), l.main))
	s.foldApart()
	s.delete("old", l.garbage)
	s.outliveRetention()
	return l
}

// tryMerge and tryCollect are routine upkeep, which a rival may overtake.
func (s *server) tryMerge() {
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	for outcome, err := merged, error(nil); outcome == merged && err == nil; {
		outcome, err = merger{j}.mergeNext(s.Context(), false, func() {})
	}
}

func (s *server) tryCollect() {
	j := s.newJob(s.repo, 1, nil)
	defer j.Close()
	c, _ := newCollector(s.Context(), j)
	_ = j.Step(s.Context(), jobs.TaskCollect, c.collectYoung)
	_ = j.Step(s.Context(), jobs.TaskRescue, c.drop)
}

// The dead trees that name the large blobs are in a pack that is mostly live.
func TestRoutineCollectionFreesLargeBlobs(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.litterLargeBlobs()
		s.tryCollect()
		if s.stores(l.garbageFile.id()) || !s.stores(l.main) {
			t.Errorf("the garbage is still in packs of %v bytes, of which %d hold large blobs", sizes(s.state().Packs), len(largeBlobPacksOf(s.state())))
		}
		w.check(l.main)
	})
}

func TestMergeAroundLargeBlobsRacesACollectionAtEveryStep(t *testing.T) {
	longest.Test(t)
	for name, c := range map[string]struct{ paused, meanwhile func(*server) }{
		"merge paused":      {(*server).tryMerge, (*server).tryCollect},
		"collection paused": {(*server).tryCollect, (*server).tryMerge},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				paused, rival := w.start(), w.start()
				l := paused.litterLargeBlobs()
				kept := []git.ID{l.main}
				reached := paused.pauseAt(n, isWrite, func() {
					c.meanwhile(rival)
					if revived := revivals["delta base"](l); rival.tryPush("revived", git.ID{}, revived.id, revived.objects...) == nil {
						kept = append(kept, revived.id)
					}
					rival.closeAndSweep()
				})
				c.paused(paused)
				stopped := reached()
				w.check(kept...)
				rival.gc()
				w.check(kept...)
				return stopped
			})
		})
	}
}
