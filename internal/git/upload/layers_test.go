package upload_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/cone"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/upload/packer"
)

// A blockFile notes which of its blocks are read. They are small, as the tests' trees are.
type blockFile struct {
	data []byte
	read map[int64]bool
}

const blockFileBytes = 4 << 10

func (f *blockFile) Size() int64          { return int64(len(f.data)) }
func (f *blockFile) AheadBytes() int64    { return 4 * blockFileBytes }
func (f *blockFile) Hold(_, _ int64) bool { return true }
func (f *blockFile) Prefetch(_, _ int64)  {}

func (f *blockFile) ReadAt(dst []byte, offset int64) bool {
	if f.read == nil {
		f.read = map[int64]bool{}
	}
	for block := offset / blockFileBytes; block*blockFileBytes < offset+int64(len(dst)); block++ {
		f.read[block] = true
	}
	return copy(dst, f.data[offset:]) == len(dst)
}

// byBlocks has the layers read by blocks from now on.
func (h *host) byBlocks() (files []*blockFile) {
	layers := h.snapshot().pack.Layers
	for i, l := range layers {
		file, isOne := l.Blocks.(*blockFile)
		if !isOne {
			file = &blockFile{data: l.Bytes}
		}
		layers[i], files = packer.LayerFile{Blocks: file}, append(files, file)
	}
	return files
}

// editor returns a function that commits changes to so many files. Contents recur, in other folders and at other times.
func editor(origin *gittest.Repo) func(count int) string {
	random, text := rand.New(rand.NewPCG(5, 5)), noise(40_000)
	return func(count int) string {
		files := map[string]string{}
		for range count {
			folder := random.IntN(40)
			files[fmt.Sprintf("d%d/e%d/f%d", folder%5, folder, random.IntN(10))] = fmt.Sprint(lines(text[folder/2*2000:][:2000]), random.IntN(12))
		}
		return origin.Commit(files).String()
	}
}

func lines(text string) string {
	var all strings.Builder
	for line := range slices.Chunk([]byte(text), 50) {
		all.Write(line)
		all.WriteByte('\n')
	}
	return all.String()
}

func TestClonesFromLayers(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	h, edit := newHost(t, origin), editor(origin)
	var tips []string
	for i, step := range []struct{ files, keep int }{{500, 0}, {100, 1}, {20, 2}, {5, 3}, {30, 2}, {60, 1}, {10, 2}, {10, 0}} {
		tips = append(tips, edit(step.files))
		h.store(tips[i])
		h.deriveLayer(tips[i], step.keep)
		if i%2 == 1 {
			h.byBlocks()
		}
		next := edit(3)
		h.store(next)
		h.checkPack("-1 "+next, "want "+next, "deepen 1")
		h.checkPack("-1 --filter=blob:limit=2042 "+tips[i/2], "want "+tips[i/2], "deepen 1", "filter blob:limit=2042")
	}
}

func TestALayerIsReadOnlyOnThoseThatItWasMadeOn(t *testing.T) {
	t.Parallel()
	origin := gittest.New(t)
	h, edit := newHost(t, origin), editor(origin)
	var tip string
	var layers []packer.LayerFile
	for _, step := range []struct{ files, keep int }{{300, 0}, {50, 1}, {20, 2}, {50, 0}} {
		tip = edit(step.files)
		h.store(tip)
		layers = append(layers, packer.LayerFile{Bytes: h.deriveLayer(tip, step.keep)})
	}
	for _, c := range []struct {
		order  []int
		usable int
	}{{[]int{0, 1, 2}, 3}, {[]int{0, 2}, 1}, {[]int{1, 2}, 0}, {[]int{3, 1, 2}, 1}, {[]int{0, 3}, 1}} {
		var stack packer.Snapshot
		for _, i := range c.order {
			stack.Layers = append(stack.Layers, layers[i])
		}
		if usable, _ := stack.Usable(); len(usable.Layers) != c.usable {
			t.Errorf("of the layers %v, %d are used; want %d", c.order, len(usable.Layers), c.usable)
		}
		h.snapshot().pack = stack
		h.checkPack("-1 "+tip, "want "+tip, "deepen 1")
	}
	stack := packer.Snapshot{Layers: layers[:2]}
	if err := stack.CheckLastLayer(t.Context(), h.snapshot().objects, origin.ID("main^{tree}")); !errors.Is(err, checked.ErrDamaged) {
		t.Errorf("the check of a layer against another tree gave %v", err)
	}
}

// The files are all alike, and copies of one folder make the tree large.
func TestADeltasBaseIsInItsOwnPartOfALargeTree(t *testing.T) {
	t.Parallel()
	origin, client, text, files := gittest.New(t), gittest.New(t), lines(noise(2000)), map[string]string{}
	for i := range 48 {
		files[fmt.Sprintf("d%d/e%d/f%d", i%3, i%6, i)] = fmt.Sprint(text, i)
	}
	origin.Commit(files)
	copies := origin.Git("rev-parse", "main:d0/e0")
	for range 2 {
		var list bytes.Buffer
		for i := range 70 {
			fmt.Fprintf(&list, "040000 tree %s\tcopy%d\n", copies, i)
		}
		copies = strings.TrimSpace(string(origin.Pipe(list.Bytes(), "mktree")))
	}
	root := origin.Pipe([]byte(origin.Git("ls-tree", "main")+"\n040000 tree "+copies+"\tmany\n"), "mktree")
	large := origin.Git("commit-tree", "-m", "large", strings.TrimSpace(string(root)))
	h := newHost(t, origin)
	for tip, wantWhole := range map[string]int{origin.Git("rev-parse", "main"): 1, large: 3} {
		h.store(tip)
		h.snapshot().pack = packer.Snapshot{}
		h.derive(tip)
		sent := h.ask(2, v2Request("fetch", "want "+tip, "deepen 1", "done")).bands[1]
		name, whole := strings.Fields(string(client.Pipe(sent, "index-pack", "--stdin")))[1], 0
		for line := range strings.Lines(client.Git("verify-pack", "-v", ".git/objects/pack/pack-"+name+".idx")) {
			if fields := strings.Fields(line); len(fields) == 5 && fields[1] == "blob" {
				whole++
			}
		}
		if whole != wantWhole {
			t.Errorf("%d files are whole; want %d", whole, wantWhole)
		}
	}
}

func TestFoldersFromLayers(t *testing.T) {
	t.Parallel()
	origin, edit := wideOrigin(t, rand.New(rand.NewPCG(3, 3)))
	h := newHost(t, origin)
	for round, keep := range []int{0, 1, 2, 1} {
		h.publish()
		h.deriveLayer("main", keep)
		h.byBlocks()
		if round == 2 { // A young folder has the name of an old one, whose tree is elsewhere.
			origin.Git("mv", "a1/b1", "a1/moved")
			origin.Git("mv", "a2/b0", "a1/b1")
		}
		edit(20)
		h.publish()
		for rev, folders := range map[string][]string{"main": {"a1/b1", "a3"}, "main~1": {"a1/b1/c0", "a1/moved"}} {
			got := h.objectsFor("want "+origin.Git("rev-parse", rev), "deepen 1", "filter "+cone.Filter(folders))
			if needed := neededBy(origin, rev, folders, 1<<30); !slices.Equal(got, needed) {
				t.Errorf("in round %d, %q got %d objects, and needs %d", round, folders, len(got), len(needed))
			}
		}
	}
}

// The wanted commit is later than the snapshot pack, so the trees above the folder are not in that. The small
// tree has its tables in a few blocks, but in the large one each lookup of a young object takes another.
// Every clone needs the trees, so only the blocks beyond those of blob:none count.
func TestAFoldersFilesCostTheSameInATreeTenTimesAsLarge(t *testing.T) {
	t.Parallel()
	blocksRead := func(width int) int {
		origin, tree := gittest.New(t), gittest.Files{}
		for i := range 1000 * width {
			tree[fmt.Sprintf("a%d/b/c%d/f", i%50, i/50)] = gittest.File{Mode: "100644", Content: fmt.Sprint(i)}
		}
		for i := range 50 {
			tree[fmt.Sprintf("a7/job/d%d/f%d", i%5, i)] = gittest.File{Mode: "100644", Content: fmt.Sprint("job", i)}
		}
		var script gittest.Script
		script.Commit("main", "", "first", tree)
		tree["a7/job/d1/f1"] = gittest.File{Mode: "100644", Content: "changed"}
		script.Commit("main", "", "second", tree)
		origin.Run(&script)
		h := newHost(t, origin)
		h.publish()
		h.derive("main~1")
		file := h.byBlocks()[0]
		h.objectsFor("want "+origin.Git("rev-parse", "main"), "deepen 1", "filter blob:none")
		forTrees := len(file.read)
		got := h.objectsFor("want "+origin.Git("rev-parse", "main"), "deepen 1", "filter "+cone.Filter([]string{"a7/job"}))
		if needed := neededBy(origin, "main", []string{"a7/job"}, 1<<30); !slices.Equal(got, needed) {
			t.Errorf("got %d objects, and need %d", len(got), len(needed))
		}
		return len(file.read) - forTrees
	}
	if small, large := blocksRead(1), blocksRead(10); large > small+20 {
		t.Errorf("the folder took %d blocks of a small tree, and %d of a large one", small, large)
	}
}
