package maintain

import (
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/wal"
)

func freightOf(s *wal.State) []string {
	return names(slices.DeleteFunc(slices.Clone(s.Packs), func(p *wal.Pack) bool { return !p.Freight }))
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
		if report := s.gc(); report.WrittenBytes >= minFreightBlobBytes {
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
		if len(state.Packs) != 2 || !state.Packs[0].Freight || state.Packs[1].Freight || state.Packs[1].Link.Size >= minFreightBlobBytes {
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
		packs = append(packs, &wal.Pack{Link: bucket.Link{Key: fmt.Sprint(i), Size: minFreightPackBytes}, Freight: true})
	}
	if r := planMerge(packs); r == nil || r.keepFreight || sum(sizes(r.inputs)) != maxPackBytes {
		t.Errorf("a crowd is merged by %+v", r)
	}
}
