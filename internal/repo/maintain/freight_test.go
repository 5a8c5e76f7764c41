package maintain

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

func freightOf(s *wal.State) []string {
	return names(slices.DeleteFunc(slices.Clone(s.Packs), func(p *wal.Pack) bool { return !p.LargeBlobs }))
}

// ship pushes enough freight for a pack, with a delta on it, and folds that.
func (s *server) ship(branch string, seed int) git.ID {
	file := blob(seed, minFreightPackBytes/2+1)
	tip := s.push(branch, git.ID{}, adding(file))
	tip = s.push(branch, tip, adding(blob(seed+1000, minFreightPackBytes/2), tip))
	tip = s.push(branch, tip, adding(file.edited("more"), tip))
	j := s.newJob(s.repo, 1, func(string) {})
	defer j.close()
	must(0, j.step(s.Context(), taskFold, j.fold))
	return tip
}

func TestMergesGoAroundFreight(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		tips := []git.ID{s.ship("a", 1), s.ship("b", 2), s.ship("c", 3)}
		freight := freightOf(s.state())
		if report := s.gc(); report.WrittenBytes >= pack.MinLargeBlobBytes {
			t.Errorf("merging wrote %d bytes", report.WrittenBytes)
		}
		if state := s.state(); len(freight) != 3 || !slices.Equal(freightOf(state), freight) || len(state.Packs) != 4 {
			t.Errorf("the freight was %v, and now the packs are %v", freight, names(state.Packs))
		}
		w.check(tips...)
	})
}

func TestCollectionKeepsFreightApart(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		s.delete("old", s.ship("old", 1))
		tip := s.ship("main", 2)
		w.outliveRetention()
		s.gc()
		state := s.state()
		if len(state.Packs) != 2 || !state.Packs[0].LargeBlobs || state.Packs[1].LargeBlobs || state.Packs[1].Link.Size >= pack.MinLargeBlobBytes {
			t.Errorf("packs of sizes %v are left, of which %v are freight", sizes(state.Packs), freightOf(state))
		}
		w.check(tip)
	})
}

func TestFreightIsMergedOnlyInACrowd(t *testing.T) {
	var packs []*wal.Pack
	for i := range crowdedFreightPacks + 1 {
		if planMerge(packs) != nil {
			t.Fatalf("%d freight packs would be merged", i)
		}
		packs = append(packs, &wal.Pack{Link: bucket.Link{Key: fmt.Sprint(i), Size: minFreightPackBytes}, LargeBlobs: true})
	}
	if r := planMerge(packs); r == nil || r.keepLargeBlobs || sum(sizes(r.inputs)) != maxPackBytes {
		t.Errorf("a crowd is merged by %+v", r)
	}
}

// foldApart is a fold that sets freight apart however little there is.
func (s *server) foldApart() {
	j := s.newJob(s.repo, 1, func(string) {})
	defer j.close()
	must(0, j.step(s.Context(), taskFold, func(ctx context.Context, snap *replica.Snapshot) error {
		r, space := &repack{inputs: snap.Packs[len(settled(snap.State)):], freight: 1}, j.newSpace()
		defer space.Close()
		files := must(snap.Files(ctx, r.inputs))
		for _, omit := range []func(pack.Object) bool{isOrdinary, pack.Object.IsLargeBlob} {
			must(r.add(space, func(w io.Writer, work *scratch.Space) error {
				return must(pack.NewMerger(ctx, files, work)).Write(ctx, w, omit)
			}))
		}
		return j.publish(ctx, snap.State, r)
	}))
}

// litterFreight is litter in which three freight packs alternate with packs that
// are worth merging. The middle one is garbage.
func (s *server) litterFreight() (l littered) {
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
	j := s.newJob(s.repo, 1, func(string) {})
	defer j.close()
	_ = j.mergeAll(s.Context())
}

func (s *server) tryCollect() {
	j := s.newJob(s.repo, 1, func(string) {})
	defer j.close()
	now, _ := j.readClock(s.Context())
	_ = j.step(s.Context(), taskCollect, func(ctx context.Context, snap *replica.Snapshot) error {
		return j.collectYoung(ctx, snap, j.horizon(snap.State, now))
	})
	_ = j.step(s.Context(), taskRescue, j.drop)
}

// The dead trees that name the freight are in a pack that is mostly live.
func TestRoutineCollectionFreesFreight(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		l := s.litterFreight()
		if s.tryCollect(); s.stores(l.garbageFile.id()) || !s.stores(l.main) {
			t.Errorf("the garbage is still in packs of %v bytes, of which %d are freight", sizes(s.state().Packs), len(freightOf(s.state())))
		}
		w.check(l.main)
	})
}

func TestMergeAroundFreightRacesACollectionAtEveryStep(t *testing.T) {
	for name, c := range map[string]struct{ paused, meanwhile func(*server) }{
		"merge paused":      {(*server).tryMerge, (*server).tryCollect},
		"collection paused": {(*server).tryCollect, (*server).tryMerge},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryStep(t, func(w *world, n int) bool {
				paused, rival := w.start(), w.start()
				l := paused.litterFreight()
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
