// Package gen makes repositories and commits from a seed.
//
// It keeps recipes, not bytes: a file is a few seeds, and a commit's tree
// shares all but the changed paths with its parent's. So the lab knows every
// object that a server should hold, can rebuild any of them in microseconds,
// and streams packs of any size in little memory. The same Spec always gives
// the same repository, which lets a run find its way in data that was loaded
// earlier, or by another machine.
package gen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// Main is the default branch.
const Main = "refs/heads/main"

// History starts at this Unix time, and has a commit every so many seconds.
const (
	firstCommitUnix  = 1_500_000_000
	commitGapSeconds = 60
)

// A Spec determines a repository.
type Spec struct {
	Seed    uint64 `json:"seed"`
	Files   int    `json:"files"`
	Commits int    `json:"commits"`
	Refs    int    `json:"refs"`
	// BulkBytes of history that does not compress lie on a branch of their own.
	BulkBytes int64 `json:"bulk_bytes"`
}

// A Repository is the model of a generated repository. It is immutable.
type Repository struct {
	Spec
	history []*Commit // of Main, oldest first
	paths   []path    // in tree order
	ranking []int     // places in paths, the most often edited first
	zipf    Zipf
	memo    wire.Memo
}

// A Commit is a commit with at most one parent.
type Commit struct {
	ID     wire.ID
	Parent *Commit
	Time   time.Time
	Root   *Node
	// Number counts the commit's ancestors.
	Number int
	body   []byte
}

// New builds the model. Spec needs at least one file and one commit.
func New(spec Spec) *Repository {
	random := rand.New(rand.NewPCG(spec.Seed, 0))
	root, paths := layOut(random, spec.Files)
	r := &Repository{Spec: spec, paths: paths, ranking: random.Perm(len(paths)), zipf: NewZipf(len(paths))}
	r.history = []*Commit{newCommit(random, nil, root, firstCommitUnix)}
	for number := 1; number < spec.Commits; number++ {
		root := r.editFiles(random, r.Tip())
		r.history = append(r.history, newCommit(random, r.Tip(), root, firstCommitUnix+int64(number)*commitGapSeconds))
	}
	return r
}

// Tip returns the last commit of the generated history.
func (r *Repository) Tip() *Commit { return r.history[len(r.history)-1] }

// Edit returns a new commit that changes a few files of parent. If assetBytes
// is not zero, it also adds that much data that does not compress.
func (r *Repository) Edit(random *rand.Rand, parent *Commit, assetBytes int) *Commit {
	root := r.editFiles(random, parent)
	if assetBytes > 0 {
		root = withAsset(random, root, parent.Number+1, assetBytes)
	}
	return newCommit(random, parent, root, time.Now().Unix())
}

func withAsset(random *rand.Rand, root *Node, born, size int) *Node {
	return root.with(assetsPath, born, func(*Node) *Node {
		return &Node{hunks: []hunk{hunk(random.Uint64())}, noiseBytes: size}
	})
}

// editFiles rewrites a function in each of one to five files. After the first,
// most are neighbours of the one before.
func (r *Repository) editFiles(random *rand.Rand, parent *Commit) *Node {
	root, place := parent.Root, 0
	for i := range 1 + random.IntN(5) {
		if place = (place + 1) % len(r.paths); i == 0 || random.IntN(3) == 0 {
			place = r.ranking[r.zipf.Draw(random)]
		}
		root = root.with(r.paths[place], parent.Number+1, func(file *Node) *Node {
			hunks := slices.Clone(file.hunks)
			at := random.IntN(len(hunks))
			hunks[at] = hunks[at].rewrite(random)
			return &Node{hunks: hunks}
		})
	}
	return root
}

func newCommit(random *rand.Rand, parent *Commit, root *Node, unix int64) *Commit {
	root.seal(make([]byte, 0, 4<<10))
	c := &Commit{Parent: parent, Root: root, Time: time.Unix(unix, 0)}
	c.body = fmt.Appendf(nil, "tree %s\n", root.ID)
	if parent != nil {
		c.Number = parent.Number + 1
		c.body = fmt.Appendf(c.body, "parent %s\n", parent.ID)
	}
	word := func() string { return vocabulary[random.IntN(vocabularySize)] }
	author := fmt.Sprintf("%[1]s <%[1]s@example.com> %d +0000", word(), unix)
	c.body = fmt.Appendf(c.body, "author %[1]s\ncommitter %[1]s\n\nMake %s use the %s\n\nChange-Id: %016x\n",
		author, word(), word(), random.Uint64())
	c.ID = wire.Hash(wire.Commit, c.body)
	return c
}

// parentRoot returns the tree before the commit; nil for the first.
func (c *Commit) parentRoot() *Node {
	if c.Parent == nil {
		return nil
	}
	return c.Parent.Root
}
