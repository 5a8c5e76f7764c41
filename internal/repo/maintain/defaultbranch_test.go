package maintain

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/derive"
)

// manyFiles returns a commit of so many files, of which the first few have a version of their own.
func manyFiles(count, changed int, parents ...git.ID) (c change) {
	tree := object{kind: git.TypeTree}
	for i := range count {
		file := blob(i, 50)
		if i < changed {
			file = blob(changed<<12+i, 50)
		}
		tree.body = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%04d", i), ID: file.id()}.Append(hashtest.Hash, tree.body)
		c.objects = append(c.objects, file)
	}
	commit := naming(tree, parents...).objects[0]
	copy(commit.body[len("tree "):], tree.id().String())
	return change{commit.id(), append(c.objects, tree, commit)}
}

// line returns so many commits, each after the one before.
func line(count int, parent git.ID) change {
	all := change{id: parent}
	for range count {
		c := adding(object{kind: git.TypeBlob, body: []byte(all.id.String())}, all.id)
		all = change{c.id, append(all.objects, c.objects...)}
	}
	return all
}

// derivedAfterGC returns the keys and counts of the files of a kind, which it verifies.
func (s *server) derivedAfterGC(kind wal.Kind) (keys []string, counts []uint32) {
	s.gc()
	must(s.Verify(s.Context(), s.repo, func(string) {}))
	files := s.state().DerivedOf(kind)
	for _, d := range files {
		counts = append(counts, derive.Count(d))
	}
	return wal.DerivedKeys(files), counts
}

func TestTheSnapshotPackFollowsTheDefaultBranchAtADistance(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		var main git.ID
		var keys []string
		expect := func(when string, c change, wantNew bool, wantFiles int) {
			t.Helper()
			main = s.push("main", main, c)
			now, _ := s.derivedAfterGC(wal.KindSnapshot)
			if len(now) != wantFiles || slices.Equal(now, keys) == wantNew {
				t.Fatalf("%s, the snapshot packs went from %v to %v", when, keys, now)
			}
			keys = now
		}
		expect("with a small tree", manyFiles(100, 0), false, 0)
		expect("with a large one", manyFiles(400, 0, main), true, 1)
		expect("after a small change", manyFiles(400, 10, main), false, 1)
		expect("after a large one", manyFiles(400, 100, main), true, 1)
		must(0, w.bucket.Delete(w.Context(), keys[0]))
		s = w.start()
		expect("once it is lost", manyFiles(400, 99, main), true, 1)

		expect("while the window keeps its tree", manyFiles(399, 99), false, 1)
		w.outliveRetention()
		s.gc()
		if now, _ := s.derivedAfterGC(wal.KindSnapshot); slices.Equal(now, keys) {
			t.Fatal("the snapshot pack still holds a file that was collected")
		}
	})
}

func TestPathFiltersAreAddedToAndMerged(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		for _, step := range []struct {
			commits int
			want    []uint32
		}{{199, nil}, {800, []uint32{1000}}, {10, []uint32{1000}}, {90, []uint32{1000, 100}}, {70, []uint32{1000, 170}}, {100, []uint32{1270}}} {
			main = s.push("main", main, line(step.commits, main))
			if _, got := s.derivedAfterGC(wal.KindPaths); !slices.Equal(got, step.want) {
				t.Fatalf("after %d more commits the files have %v, want %v", step.commits, got, step.want)
			}
		}
		s.push("main", main, adding(blob(2, 10)))
		w.outliveRetention()
		s.gc()
		if keys, _ := s.derivedAfterGC(wal.KindPaths); len(keys) > 0 {
			t.Fatalf("%v describe commits that were collected", keys)
		}
	})
}

func TestBothAreDerivedWithoutBeingAskedFor(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.startTending()
		main := s.push("main", git.ID{}, adding(blob(1, 10)))
		for range dueEntries {
			main = s.push("main", main, line(5, main))
		}
		s.push("main", main, manyFiles(400, 0, main))
		time.Sleep(time.Minute)
		if state := s.state(); len(state.DerivedOf(wal.KindSnapshot)) != 1 || len(state.DerivedOf(wal.KindPaths)) == 0 {
			t.Fatalf("the derived files are %v", wal.DerivedKeys(state.Derived))
		}
	})
}
