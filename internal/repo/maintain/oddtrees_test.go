package maintain

import (
	"fmt"
	"io"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/paths"
	"kedge.dev/kedge/internal/git/upload"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

// flipping returns so many commits that take turns between two trees of about treeBytes, which differ in one file.
func flipping(commits, treeBytes int) (all change) {
	files := []object{blob(0, 10), blob(1, 10)}
	trees := []object{{kind: git.TypeTree}, {kind: git.TypeTree}}
	for i := range trees {
		tree, file := &trees[i], files[i].id()
		for n, rest := 0, files[0].id(); len(tree.body) < treeBytes; n++ {
			tree.body = git.TreeEntry{Mode: git.ModeFile, Name: fmt.Appendf(nil, "%0200d", n), ID: file}.Append(hashtest.Hash, tree.body)
			file = rest
		}
	}
	all.objects = append(files, trees...)
	ids := []git.ID{trees[0].id(), trees[1].id()}
	var parents []git.ID
	for i := range commits {
		commit := naming(files[0], parents...).objects[0]
		copy(commit.body[len("tree "):], ids[i%2].String())
		all = change{commit.id(), append(all.objects, commit)}
		parents = []git.ID{all.id}
	}
	return all
}

func TestTwoVersionsOfAVeryLargeTreeAreCloned(t *testing.T) {
	inWorld(t, func(w *world) {
		s := w.start()
		main := s.push("main", git.ID{}, flipping(3, 17<<20))
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			if err := upload.WritePack(s.Context(), io.Discard, snap.Objects(s.Context()), nil, []git.ID{main}); err != nil {
				t.Error(err)
			}
		})
	})
}

func TestSmallCommitsCannotHaveLargeTreesReadWithoutEnd(t *testing.T) {
	const commits, treeBytes = 2000, 1 << 20
	inWorld(t, func(w *world) {
		s, ctx := w.start(), w.Context()
		main := s.push("main", git.ID{}, flipping(commits, treeBytes))
		s.with(func(_ *propose.Proposer, snap *replica.Snapshot) {
			var readBytes int64
			objects := pack.NewSet(pack.NewCache(0), must(snap.Files(ctx, snap.Packs))...).Counting(&readBytes)
			lacking := must(paths.Filters{}.Lacking(ctx, objects, main, commits))
			for name, work := range map[string]func() error{
				"the graph": func() error {
					_, err := packer.WriteGraph(ctx, io.Discard, packer.GraphSpec{Pack: objects.Files()[0], Objects: objects})
					return err
				},
				"the filters": func() error { return paths.Write(ctx, io.Discard, objects, lacking, nil, paths.Lanes{}) },
				"a clone":     func() error { return upload.WritePack(ctx, io.Discard, objects, nil, []git.ID{main}) },
			} {
				readBytes = 0
				must(0, work())
				if read := readBytes / treeBytes; read == 0 || read > commits/8 {
					t.Errorf("for %s, two trees were read %d times", name, read)
				}
			}
		})
		if keys, _ := s.derivedAfterGC(wal.KindPaths); len(keys) == 0 {
			t.Error("there were no filters to verify")
		}
	})
}
