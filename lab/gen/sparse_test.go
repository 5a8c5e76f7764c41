package gen

import (
	"bytes"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/wire"
)

// A pack of what Git lists in a checkout's folders and those above must pass, and must fail without any of it.
func TestASparseCheckoutNeedsItsFoldersAndWhatIsBesideThem(t *testing.T) {
	t.Parallel()
	model := open(t, Spec{Seed: 7, Shape: Real, Files: 300, Commits: 20})
	git, remote := serve(t)
	must(t, model.Load(t.Context(), remote, func(string) {}))
	tip, _ := work(t, model, remote)
	everything, all := readAll(t, git), model.Sparses(0.1)
	if len(all) < 2 || slices.ContainsFunc(all, func(s Sparse) bool { return s.Files < 20 || s.Files > 40 }) {
		t.Fatalf("want several checkouts of a tenth of the files, and got %v", all)
	}
	needed := map[wire.ID]bool{tip.ID: true, tip.tree: true}
	for line := range strings.SplitSeq(run(t, git, "ls-tree", "-rt", tip.ID.String()), "\n") {
		about, name, _ := strings.Cut(line, "\t")
		dir := filepath.Dir(name) + "/"
		isNear := func(folder string) bool { return strings.HasPrefix(dir, folder+"/") || strings.HasPrefix(folder, dir) }
		if dir == "./" || slices.ContainsFunc(all[1].Folders, isNear) {
			id, err := wire.ParseID([]byte(strings.Fields(about)[2]))
			must(t, err)
			needed[id] = true
		}
	}
	without := func(missing wire.ID) error {
		var entries [][]byte
		for id := range needed {
			if kind, body, _ := everything(id); id != missing {
				var entry bytes.Buffer
				wire.WriteEntry(&entry, kind, wire.ID{}, body)
				entries = append(entries, entry.Bytes())
			}
		}
		var pack bytes.Buffer
		w := wire.NewPackWriter(&pack, len(entries))
		w.Entries(slices.Concat(entries...))
		must(t, w.Close())
		return model.Check(Fetch{Want: tip, Depth: 1, Filter: all[1].Filter()}, Answer{Pack: pack.Bytes(), Shallow: []wire.ID{tip.ID}})
	}
	must(t, without(wire.ID{}))
	for id := range needed {
		if without(id) == nil {
			t.Errorf("a pack without %s has passed", id)
		}
	}
}
