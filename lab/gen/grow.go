package gen

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"kedge.dev/kedge/lab/wire"
)

// What the commits of a Real history do. The journal compares what comes of
// these with real histories.
const (
	growGapSeconds = 600
	// mergeShare of the default branch's own commits are merges.
	mergeShare = 0.22
	// Shares of the files that a commit touches. Files are created as the size of
	// the tree calls for, but createShare of them at most.
	removeShare, renameShare, createShare = 0.015, 0.015, 0.25
	commitsPerTag                         = 150
	maxRedraws                            = 20
	// Bulk comes as versions of assetFiles files, of assetMeanBytes give or take half.
	assetFiles, assetMeanBytes, maxAssetMeanBytes = 4, 2 << 20, 64 << 20
	bulkPath                                      = "assets/%d.bin"
)

var (
	filesPerCommit   = logNormal{1.2, 1.4, 500} // besides the first
	commitsPerBranch = logNormal{1.2, 1.2, 100} // besides the first
	// forkDistance is how far the default branch has moved on when a branch is merged.
	forkDistance   = logNormal{15, 1.5, 2000}
	placesPerFile  = logNormal{1, 1, 50} // besides the first
	bytesPerPlace  = logNormal{90, 1.2, 20_000}
	wordsInMessage = logNormal{20, 1.1, 1000}
)

// A grower generates a Real history, oldest commit first.
type grower struct {
	Spec
	random   *rand.Rand
	objects  *spool
	layout   layout
	mainline []version
	tags     []Ref
	commits  int
	// firstFiles are in the first commit, and the others come evenly.
	firstFiles int
	assets     []*object // those still to be committed
	allAssets  int
}

// A version is a commit and its tree.
type version struct{ commit, tree wire.ID }

// An edit is what a commit did at a path. Was or now is zero for no file.
type edit struct {
	path     string
	was, now wire.ID
	file     *file // nil unless it was modified
}

func grow(ctx context.Context, spec Spec, scratch string) (*Repository, error) {
	objects, err := newSpool(scratch)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	g := &grower{Spec: spec, random: random, objects: objects, layout: layout{random: random}}
	if err := g.makeAssets(); err != nil {
		return nil, err
	}
	g.begin()
	for g.commits < spec.Commits && objects.err == nil && ctx.Err() == nil {
		g.advance()
	}
	if err := cmp.Or(objects.err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("generate the history: %w", err)
	}
	r, err := newRepository(spec, objects, g.tip().commit, g.tags)
	if err != nil {
		return nil, err
	}
	for id := range objects.noise {
		r.objects[r.numbers[id]].base = -1 // That spares the search for a delta.
	}
	return r, nil
}

func (g *grower) tip() version { return g.mainline[len(g.mainline)-1] }

// makeAssets makes at most about one asset for every two commits.
func (g *grower) makeAssets() error {
	mean := max(assetMeanBytes, g.BulkBytes/int64(max(1, g.Commits/2)))
	if g.BulkBytes > 0 && (g.Commits < 4 || mean > maxAssetMeanBytes) {
		return fmt.Errorf("%d commits are too few for %d bytes of bulk", g.Commits, g.BulkBytes)
	}
	random := rand.New(rand.NewPCG(g.Seed, 2))
	for left := g.BulkBytes; left > 0; {
		size := min(left, mean/2+random.Int64N(mean))
		g.assets, left = append(g.assets, &object{noise: hunk(random.Uint64()), noiseBytes: int(size)}), left-size
	}
	for asset := range inOrder(len(g.assets), func(i int) *object {
		g.assets[i].id = wire.Hash(wire.Blob, g.assets[i].body(nil))
		return g.assets[i]
	}) {
		g.objects.noise[asset.id] = asset
	}
	g.allAssets = len(g.assets)
	return nil
}

func (g *grower) begin() {
	g.firstFiles = max(1, g.Files/20, g.Files-g.Commits/4)
	draft := wire.NewDraft(wire.ID{}, g.objects.body)
	for range g.firstFiles {
		g.create(draft)
	}
	g.mainline = []version{g.commit(draft)}
}

// advance moves the default branch by a commit, or by the merge of a branch.
func (g *grower) advance() {
	tagged := g.commits / commitsPerTag
	if length := 1 + commitsPerBranch.draw(g.random); g.random.Float64() < mergeShare && g.commits+length+1 < g.Commits {
		g.mainline = append(g.mainline, g.mergeBranch(length))
	} else {
		next, _ := g.change(g.tip())
		g.mainline = append(g.mainline, next)
	}
	if g.commits/commitsPerTag > tagged {
		name := fmt.Sprintf("refs/tags/v%d.%d", tagged/10, tagged%10)
		g.tags = append(g.tags, Ref{name, g.objects.add(wire.Tag, tagBody(g.tip().commit, name, g.now()), wire.ID{})})
	}
}

// mergeBranch makes a branch from an earlier commit, and merges it. Where both
// sides changed a file, the merge changes it again.
func (g *grower) mergeBranch(length int) version {
	branch := g.mainline[max(0, len(g.mainline)-1-forkDistance.draw(g.random))]
	var edits []edit
	for range length {
		var more []edit
		branch, more = g.change(branch)
		edits = append(edits, more...)
	}
	draft, conflicts := wire.NewDraft(g.tip().tree, g.objects.body), map[string]bool{}
	for _, e := range edits {
		_, ours := draft.File(e.path)
		if e.file == nil || ours == e.was {
			put(draft, e.path, e.now)
		} else if ours != (wire.ID{}) && !conflicts[e.path] {
			conflicts[e.path] = true
			put(draft, e.path, g.rewrite(e.file, ours))
		}
	}
	return g.commit(draft, g.tip().commit, branch.commit)
}

func put(draft *wire.Draft, path string, id wire.ID) {
	if id == (wire.ID{}) {
		draft.Put(path, "", id)
	} else {
		draft.Put(path, wire.FileMode, id)
	}
}

// change makes an ordinary commit.
func (g *grower) change(parent version) (version, []edit) {
	draft := wire.NewDraft(parent.tree, g.objects.body)
	var (
		edits []edit
		last  *file
	)
	wanted := g.firstFiles + (g.Files-g.firstFiles)*(g.commits+1)/g.Commits
	for count := 1 + filesPerCommit.draw(g.random); count > 0 || len(edits) == 0; count-- {
		if len(g.layout.files) < wanted && g.random.Float64() < createShare {
			edits = append(edits, g.create(draft))
			continue
		}
		does := modify
		switch draw := g.random.Float64(); {
		case draw < removeShare && len(g.layout.files) > 1:
			does, last = remove, pick(g.random, g.layout.files)
		case draw < removeShare+renameShare:
			does, last = rename, pick(g.random, g.layout.files)
		default:
			last = g.layout.drawToChange(last)
		}
		if touched := g.touch(draft, last, does, edits); touched != nil {
			edits = append(edits, touched...)
		} else if count < -maxRedraws { // The branch is older than nearly every file.
			edits = append(edits, g.create(draft))
		}
	}
	// The last commit is never a merge, and takes whatever bulk is still due.
	for due := g.allAssets * (g.commits + 1) / g.Commits; g.allAssets-len(g.assets) < due; {
		e := edit{path: fmt.Sprintf(bulkPath, len(g.assets)%assetFiles), now: g.assets[0].id}
		put(draft, e.path, e.now)
		edits, g.assets = append(edits, e), g.assets[1:]
	}
	return g.commit(draft, parent.commit), edits
}

func (g *grower) create(draft *wire.Draft) edit {
	f := g.layout.create()
	e := edit{path: f.path(), now: g.objects.add(wire.Blob, f.topic.appendLines(g.random, nil, f.size), wire.ID{})}
	put(draft, e.path, e.now)
	return e
}

// touch removes, renames or modifies a file, unless the draft lacks it or it
// was touched before.
func (g *grower) touch(draft *wire.Draft, f *file, does action, before []edit) []edit {
	path := f.path()
	_, was := draft.File(path)
	if was == (wire.ID{}) || slices.ContainsFunc(before, func(e edit) bool { return e.path == path }) {
		return nil
	}
	edits := []edit{{path: path, was: was}}
	switch does {
	case remove:
		g.layout.remove(f)
	case rename:
		g.layout.move(f, g.layout.drawFolder())
		edits = append(edits, edit{path: f.path(), now: was})
	default:
		edits[0].now, edits[0].file = g.rewrite(f, was), f
	}
	for _, e := range edits {
		put(draft, e.path, e.now)
	}
	return edits
}

// rewrite replaces some lines of a file, and so brings it nearer to its size.
func (g *grower) rewrite(f *file, was wire.ID) wire.ID {
	body, places := g.objects.body(was), 1+placesPerFile.draw(g.random)
	text := f.topic.appendLines(g.random, nil, min(f.size, places*bytesPerPlace.draw(g.random)))
	text = fmt.Appendf(text, "// %x\n", g.commits)
	removed := len(text) / 2
	if len(body) > f.size {
		removed = min(len(body), len(text)*3/2)
	}
	return g.objects.add(wire.Blob, splice(g.random, body, text, removed, places), was)
}

func (g *grower) now() int64 { return firstCommitUnix + int64(g.commits)*growGapSeconds }

func (g *grower) commit(draft *wire.Draft, parents ...wire.ID) version {
	tree := draft.Write(func(body []byte, replaces wire.ID) wire.ID { return g.objects.add(wire.Tree, body, replaces) })
	message := []byte("Change")
	for range 2 + wordsInMessage.draw(g.random) {
		message = append(append(message, ' '), word(g.random)...)
	}
	g.commits++
	body := commitBody(g.random, tree, parents, word(g.random), g.now(), append(message, '\n'))
	return version{g.objects.add(wire.Commit, body, wire.ID{}), tree}
}
