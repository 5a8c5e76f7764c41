package gen

import (
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"

	"kedge.dev/kedge/lab/wire"
)

const (
	linearGapSeconds = 60
	// The size of one push while loading.
	linearPushCommits = 5_000
	bulkPushCommits   = 32
	bulkCommitBytes   = 8 << 20
)

// Bulk is the branch that holds the Spec.BulkBytes of a Linear history.
const Bulk = "refs/heads/bulk"

// linear is a history without merges, in which files only change. It keeps
// recipes, not bytes: a file is a few seeds, and a commit's tree shares all but
// the changed paths with its parent's.
type linear struct {
	Spec
	history []*linearCommit // oldest first
	commits map[wire.ID]*linearCommit
	nodes   map[wire.ID]*node
	paths   []path // in tree order
	ranking []int  // places in paths, the most often edited first
	zipf    Zipf
}

type linearCommit struct {
	id     wire.ID
	parent *linearCommit
	root   *node
	number int // of ancestors
	body   []byte
}

func newLinear(spec Spec) *linear {
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	root, paths := layOut(random, spec.Files)
	l := &linear{Spec: spec, paths: paths, ranking: random.Perm(len(paths)), zipf: NewZipf(len(paths))}
	l.commits, l.nodes = map[wire.ID]*linearCommit{}, map[wire.ID]*node{}
	var tip *linearCommit
	for number := range spec.Commits {
		if number > 0 {
			root = l.editFiles(random, tip)
		}
		tip = newLinearCommit(random, tip, root, firstCommitUnix+int64(number)*linearGapSeconds)
		l.history, l.commits[tip.id] = append(l.history, tip), tip
		for n := range tip.changes() {
			l.nodes[n.ID] = n
		}
	}
	return l
}

func (l *linear) tip() *linearCommit { return l.history[len(l.history)-1] }

func (l *linear) Read(id wire.ID) (wire.Type, []byte, error) {
	if n := l.nodes[id]; n != nil {
		return n.Type(), n.appendBody(nil), nil
	}
	if c := l.commits[id]; c != nil {
		return wire.Commit, c.body, nil
	}
	return 0, nil, fmt.Errorf("no object %s", id)
}

// drawPaths yields one to five files. After the first, most are neighbours of
// the one before.
func (l *linear) drawPaths(random *rand.Rand) iter.Seq[path] {
	return func(yield func(path) bool) {
		place := 0
		for i := range 1 + random.IntN(5) {
			if place = (place + 1) % len(l.paths); i == 0 || random.IntN(3) == 0 {
				place = l.ranking[l.zipf.Draw(random)]
			}
			if !yield(l.paths[place]) {
				return
			}
		}
	}
}

// editFiles rewrites a function in each of a few files.
func (l *linear) editFiles(random *rand.Rand, parent *linearCommit) *node {
	root := parent.root
	for p := range l.drawPaths(random) {
		root = root.with(p, parent.number+1, func(file *node) *node {
			hunks := slices.Clone(file.hunks)
			at := random.IntN(len(hunks))
			hunks[at] = hunks[at].rewrite(random)
			return &node{hunks: hunks}
		})
	}
	return root
}

// drawPattern is editFiles for an agent.
func (l *linear) drawPattern(random *rand.Rand) pattern {
	drawn := pattern{message: fmt.Appendf(nil, "Make %s use the %s\n", word(random), word(random))}
	for p := range l.drawPaths(random) {
		var names []string
		n := l.tip().root
		for _, step := range p {
			_, name, _ := strings.Cut(strings.TrimSuffix(n.labels[step], "\x00"), " ")
			names, n = append(names, name), n.kids[step]
		}
		text := n.hunks[0].rewrite(random).appendText(nil)
		drawn.changes = append(drawn.changes, change{path: strings.Join(names, "/"), text: text, places: 1})
	}
	return drawn
}

func newLinearCommit(random *rand.Rand, parent *linearCommit, root *node, unix int64) *linearCommit {
	root.seal(make([]byte, 0, 4<<10))
	c := &linearCommit{parent: parent, root: root}
	var parents []wire.ID
	if parent != nil {
		c.number, parents = parent.number+1, []wire.ID{parent.id}
	}
	author := word(random)
	message := fmt.Appendf(nil, "Make %s use the %s\n", word(random), word(random))
	c.body = commitBody(random, root.ID, parents, author, unix, message)
	c.id = wire.Hash(wire.Commit, c.body)
	return c
}

// changes yields the nodes that the commit added, with those they replace.
func (c *linearCommit) changes() iter.Seq2[*node, *node] {
	if c.parent == nil {
		return diffNodes(nil, c.root)
	}
	return diffNodes(c.parent.root, c.root)
}

func linearPush(branch string, since, tip *linearCommit) push {
	return push{
		refs:      []Ref{{Name: branch, ID: tip.id}},
		commits:   tip.number + 1,
		writePack: func(w io.Writer) error { return writeLinearPack(w, since, tip) },
	}
}

// pushes yields Main in pushes of so many commits, and then Bulk, which forks
// from the first commit.
func (l *linear) pushes(commitsEach int) iter.Seq[push] {
	return func(yield func(push) bool) {
		for commits := range slices.Chunk(l.history, commitsEach) {
			if !yield(linearPush(Main, commits[0].parent, commits[len(commits)-1])) {
				return
			}
		}
		random := rand.New(rand.NewPCG(l.Seed, 2))
		for tip, left := l.history[0], l.BulkBytes; left > 0; {
			since := tip
			for ; left > 0 && tip.number-since.number < bulkPushCommits; left -= bulkCommitBytes {
				root := tip.root.with(assetsPath, tip.number+1, func(*node) *node {
					return &node{hunks: []hunk{hunk(random.Uint64())}, noiseBytes: int(min(left, bulkCommitBytes))}
				})
				tip = newLinearCommit(random, tip, root, firstCommitUnix+int64(tip.number+1))
			}
			if !yield(linearPush(Bulk, since, tip)) {
				return
			}
		}
	}
}
