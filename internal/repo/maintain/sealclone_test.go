package maintain

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

func TestCloneFromSegmentsHasExactlyWhatItsCommitsReach(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		values := r.withLongHistory()
		for _, value := range values {
			r.checkClone(value.id)
		}
		side := values[1]
		side.set(5, 5, r.main.folders[3][5]) // Only a later segment has this.
		side.grow(300, 2)
		r.push("side", git.ID{}, side.send())
		r.checkClone(side.id)
		r.checkClone(r.main.id, side.id, values[2].id, r.main.trees[2].id(), r.main.folders[7][7].id())
		w.check(r.main.id, side.id)
	})
}

func TestFilteredCloneFromSegmentsHasExactlyWhatPasses(t *testing.T) {
	withSegments(t, func(_ *world, r *sealedRepo) {
		r.withLongHistory()
		named := r.main.folders[7][7].id()
		for filter, last := range map[string]git.Type{"blob:none": git.TypeTree, "tree:0": git.TypeCommit} {
			want := r.reach(r.main.id)
			maps.DeleteFunc(want, func(id git.ID, kind git.Type) bool { return kind > last && id != named })
			data, count := packIn(r.fetchCold(append(wanting(r.main.id, named), "filter "+filter)...))
			if got := objectsIn(t, data); count != len(want) || !maps.Equal(got, want) {
				t.Errorf("with %s the clone has %d entries and %d objects, want the %d that pass", filter, count, len(got), len(want))
			}
		}
	})
}

func TestFarFetchFromSegmentsHasWhatTheClientLacks(t *testing.T) {
	withSegments(t, func(_ *world, r *sealedRepo) {
		clients := []git.ID{r.main.id}
		for round := range 8 { // Most of these commits come to lie inside a segment, between its large blobs.
			r.main.set(3, round, blob(5000+round, 300<<10))
			r.main.set(3, 20+round, r.main.folders[3][round].edited("more"))
			r.grow(1+30*round, 5)
			side := r.main
			side.grow(2000+round, 2)
			clients = append(clients, r.main.id, r.push(fmt.Sprint("side", round), git.ID{}, side.send()))
			for file := range 20 {
				r.main.set(4, file, blob(6000+20*round+file, 10<<10))
			}
			r.main.set(3, 10+round, blob(5100+round, 300<<10))
			r.growSealed(6+30*round, 20)
		}
		clients = append(clients, r.state().Segments()[0].Tip)
		r.grow(400, 2)
		wanted := r.reach(r.main.id)
		for _, had := range clients {
			r.stock = gittest.New(t)
			data, _ := packIn(must(r.fetch(wanting(had))))
			must(r.stock.Try(data, "index-pack", "--stdin"))
			lacking, has := maps.Clone(wanted), r.reach(had)
			maps.DeleteFunc(lacking, func(id git.ID, _ git.Type) bool { return has[id] != 0 })
			lines := []string{"want " + r.main.id.String(), "have " + had.String()}
			answer := must(r.fetch(lines))
			must(0, accept(r.stock, r.scratch, answer, r.main.id))
			_, sent := packIn(answer)
			_, blobless := packIn(must(r.fetch(append(lines, "filter blob:none"))))
			all := len(lacking)
			maps.DeleteFunc(lacking, func(_ git.ID, kind git.Type) bool { return kind == git.TypeBlob })
			if sent != all || blobless != len(lacking) {
				t.Errorf("%d objects were sent, and %d with no blob; the client lacks %d and %d", sent, blobless, all, len(lacking))
			}
		}
	})
}

func TestFarFetchReadsNoSegmentThatTheClientHas(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.withLongHistory()
		had, before := r.main.id, r.state()
		r.grow(300, 300)
		for file := range 40 {
			r.main.set(4, file, blob(7000+file, 20<<10))
		}
		r.growSealed(600, 1)
		s := w.start()
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) { must(snap.Files(w.Context(), snap.Packs)) })
		reads := s.countReads()
		must(s.fetch([]string{"want " + r.main.id.String(), "have " + had.String()}))
		for _, p := range before.Packs[:before.Segments()[0].End] {
			if n := reads()[p.Link.Key]; n > 1 {
				t.Errorf("%s was read %d times, want at most once for a lookup that its filter lets through", p.Link.Key, n)
			}
		}
	})
}

// countReads counts the calls that a server makes from now on, by key.
func (s *server) countReads() (reads func() map[string]int) {
	var mu sync.Mutex
	counts := map[string]int{}
	s.client.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		mu.Lock()
		counts[call.Key]++
		mu.Unlock()
		return apply()
	})
	return func() map[string]int {
		mu.Lock()
		defer mu.Unlock()
		return maps.Clone(counts)
	}
}

func TestCloneFromSegmentsKeepsNoLargeBlobAndABloblessOneReadsNone(t *testing.T) {
	withSegments(t, func(w *world, r *sealedRepo) {
		r.main.set(3, 3, blob(1, 3<<20))
		r.growSealed(1, 20)
		large := r.state().Packs[0]
		s := w.start()
		reads := s.countReads()
		must(s.fetch(append(wanting(r.main.id), "filter blob:none")))
		if n := reads()[large.Link.Key]; !large.LargeBlobs || n > 1 {
			t.Errorf("a blobless clone has read the pack of large blobs %d times, want only its tail", n)
		}
		must(s.fetch(wanting(r.main.id)))
		once := reads()[large.Link.Key]
		must(s.fetch(wanting(r.main.id)))
		if reads()[large.Link.Key] == once {
			t.Error("a clone has filled the cache with a large blob")
		}
	})
}

func TestFetchFromAReleaseBranchHasOnlyWhatTheClientLacks(t *testing.T) {
	long(t)
	for name, story := range map[string]func(r *sealedRepo) (release git.ID){
		"with many commits of its own": func(r *sealedRepo) git.ID {
			r.config.SegmentBytes = 2 << 20
			release := r.push("release", git.ID{}, chain(r.main.id, 1100, 10))
			r.main.id = r.push("main", r.main.id, chain(r.main.id, 1500, 11))
			return release
		},
		"that was merged a segment later, but for its last commit": func(r *sealedRepo) git.ID {
			side := r.main
			side.set(3, 3, blob(1, 300<<10))
			side.commit()
			r.push("release", git.ID{}, side.send())
			for file := range 40 {
				r.main.set(4, file, blob(6000+file, 20<<10))
			}
			r.growSealed(1, 20)
			from := r.main.id
			r.main.merge(side, 3)
			r.main.grow(30, 300)
			r.push("main", from, r.main.send())
			return r.push("release", side.id, chain(side.id, 1, 10))
		},
	} {
		t.Run(name, func(t *testing.T) {
			withSegments(t, func(_ *world, r *sealedRepo) {
				release := story(r)
				r.seal()
				r.wantSealedAt(r.main.id)
				lacking, has := r.reach(r.main.id), r.reach(release)
				maps.DeleteFunc(lacking, func(id git.ID, _ git.Type) bool { return has[id] != 0 })
				if _, sent := packIn(must(r.fetch([]string{"want " + r.main.id.String(), "have " + release.String()}))); sent != len(lacking) {
					t.Errorf("%d objects were sent, and the client lacks %d", sent, len(lacking))
				}
			})
		})
	}
}
