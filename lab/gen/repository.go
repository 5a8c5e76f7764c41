// Package gen gives the lab a history to work on: a real one, or one generated
// from a seed. It loads the history into servers, makes agents' commits on top
// of it, and knows what the answer to any fetch must hold.
//
// The same Spec always gives the same repository, which lets a run find its way
// in data that was loaded earlier, or by another machine.
package gen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"kedge.dev/kedge/lab/wire"
)

// Main is the default branch, whatever a real history called it.
const Main = "refs/heads/main"

// firstCommitUnix is when generated histories start.
const firstCommitUnix = 1_500_000_000

// A history of over hugeBytes is [Repository.Huge].
const hugeBytes = 1 << 30

// A Shape is a kind of generated history.
type Shape string

const (
	// Linear has no merges, and its files only change. It is loaded as Git would
	// pack it, its old refs point into Main, and its bulk lies on a branch.
	Linear Shape = "linear"
	// Real has merges, renames, new and deleted files and tags. It is loaded in
	// thin packs, its old refs have commits of their own, and its bulk lies in Main.
	Real Shape = "real"
)

// A Spec determines a repository.
type Spec struct {
	Seed uint64 `json:"seed"`
	// Refs counts the old refs that are added to the history.
	Refs int `json:"refs"`
	// History is the path of a real repository. Without it, one is generated from
	// the other fields.
	History string `json:"history,omitempty"`
	Shape   Shape  `json:"shape,omitempty"`
	Files   int    `json:"files"`
	Commits int    `json:"commits"`
	// BulkBytes of the history do not compress.
	BulkBytes int64 `json:"bulk_bytes"`
}

// A source holds the objects of a history. The bodies must not be changed.
type source interface {
	Read(wire.ID) (wire.Type, []byte, error)
}

// A Repository is the model of a repository as it is loaded. It may be used
// concurrently.
type Repository struct {
	Spec
	// Huge says that a full clone is too large to keep.
	Huge bool
	*index
	linear      *linear // nil unless that is its shape
	patterns    func() []pattern
	loadedRefs  func() []Ref
	annotations func() []annotation
	memo        wire.Memo
}

// A Commit is one that was loaded, or one that Edit made.
type Commit struct {
	ID wire.ID
	// Parent is the first parent.
	Parent *Commit
	Time   time.Time

	tree   wire.ID
	merged []*Commit // the other parents
	height int       // how many first parents lie below
	// For a loaded commit, the index had so many commits and objects once it was
	// added. One that Edit made has the counts of its newest loaded ancestor.
	commits, objects int
	// Made are the objects that Edit made for it: the root tree and the commit last.
	made []*object
}

// New returns a Linear history. Spec needs at least one file and one commit.
func New(spec Spec) *Repository {
	l := newLinear(spec)
	r, err := newRepository(spec, l, l.tip().id, nil)
	if err != nil {
		panic(err) // It has just made every object.
	}
	r.linear = l
	return r
}

// Open returns any history. It may keep nameless files in scratch for as long
// as the Repository is in use.
func Open(ctx context.Context, spec Spec, scratch string) (*Repository, error) {
	switch {
	case spec.History != "":
		return openReal(ctx, spec, scratch)
	case spec.Files < 1 || spec.Commits < 1:
		return nil, errors.New("a history needs a file and a commit")
	case spec.Shape == Real:
		return grow(ctx, spec, scratch)
	}
	return New(spec), nil
}

func newRepository(spec Spec, from source, tip wire.ID, refs []Ref) (*Repository, error) {
	x, err := newIndex(from, tip, refs)
	if err != nil {
		return nil, fmt.Errorf("read the history: %w", err)
	}
	return withIndex(spec, x), nil
}

func withIndex(spec Spec, x *index) *Repository {
	r := &Repository{Spec: spec, Huge: spec.BulkBytes > hugeBytes, index: x, patterns: sync.OnceValue(x.samplePatterns)}
	r.loadedRefs = sync.OnceValue(r.listLoadedRefs)
	r.annotations = sync.OnceValue(r.listAnnotations)
	return r
}

// Tip returns the last commit of the default branch as it is loaded.
func (r *Repository) Tip() *Commit { return r.mainline[len(r.mainline)-1] }

// Behind returns the newest commit that the default branch was at which lacks
// at least so many of the tip's commits, or else its first commit.
func (r *Repository) Behind(commits int) *Commit {
	newer := sort.Search(len(r.mainline), func(i int) bool { return r.Tip().commits-r.mainline[i].commits < commits })
	return r.mainline[max(0, newer-1)]
}

// Aged returns the newest commit that the default branch was at which is at
// least so much older than the tip, or else its first commit.
func (r *Repository) Aged(age time.Duration) *Commit {
	c := r.Tip()
	for c.Parent != nil && r.Tip().Time.Sub(c.Time) < age {
		c = c.Parent
	}
	return c
}

// Blobs returns the ids of at most count files of c that lie near each other,
// as a blobless clone would fetch them to check out a folder.
func (r *Repository) Blobs(random *rand.Rand, c *Commit, count int) []wire.ID {
	var ids []wire.ID
	in, taken := r.newReader(c), map[wire.ID]bool{}
	var collect func(tree wire.ID)
	collect = func(tree wire.ID) {
		for _, e := range rotated(random, wire.TreeEntries(in.body(tree))) {
			switch {
			case len(ids) == count:
				return
			case e.Type() == wire.Tree:
				collect(e.ID)
			case e.Type() == wire.Blob && !taken[e.ID]:
				ids, taken[e.ID] = append(ids, e.ID), true
			}
		}
	}
	collect(c.tree)
	return ids
}

// Above returns how many first parents lead from c to its ancestor.
func (c *Commit) Above(ancestor *Commit) int { return c.height - ancestor.height }

func (c *Commit) parents() []*Commit {
	if c.Parent == nil {
		return nil
	}
	return append([]*Commit{c.Parent}, c.merged...)
}

// parentTree returns the tree before the commit; zero for a first commit.
func (c *Commit) parentTree() wire.ID {
	if c.Parent == nil {
		return wire.ID{}
	}
	return c.Parent.tree
}
