// Package worktree checks out a commit into an empty folder, on all cores and while its pack arrives.
//
// It lists the whole tree, makes every folder, and only then makes files and links, each of which must be new.
// So nothing is ever written through a link, even where the file system gives one file several names.
// It writes each blob as it is. What needs more than that is left to Git: see [Tree.Paths] and [Tree.Withdraw].
package worktree

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"kedge.dev/kedge/internal/clone/indexpack"
	"kedge.dev/kedge/internal/clone/parallel"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/cone"
)

const (
	// refused is the faults of a tree that could reach outside the clone, or into .git, on some system.
	refused = git.RuleDot | git.RuleDotDot | git.RuleDotGit | git.RuleSlash | git.RuleModulesLink
	// maxListBytes bounds the list of paths, each counted with itemBytes. A few small trees can name billions.
	maxListBytes = 2 << 30
	itemBytes    = 160
)

// Options says what to check out.
type Options struct {
	// Commit may also be a tag of one.
	Commit git.ID
	// Sparse, unless empty, is the folders of a sparse checkout in cone mode, as clean paths. The index is then sparse too.
	Sparse []string
	// IgnoresCase is Git's core.ignorecase, by which those folders match.
	IgnoresCase bool
	// LeaveToGit makes the tree check its paths, and write nothing.
	LeaveToGit bool
}

// A Tree is a checkout. It is the [indexpack.Listener] of the pack that brings its commit.
type Tree struct {
	options Options
	dir     string
	dirFD   int
	commit  git.ID
	root    *item
	// unread is the folders whose trees have not arrived.
	unread    []*item
	listBytes atomic.Int64
	// isOdd says that a tree is in a form that Git reads and never writes.
	isOdd atomic.Bool
	// collision is a file whose name the file system had given to another.
	collision atomic.Pointer[item]

	// These are set once all is listed. Files is in the order of Git's index, and has links, submodules and skipped folders too.
	isListed bool
	files    []*item
	byBlob   map[git.ID]*item
}

// An item is an entry of a tree, at one path.
type item struct {
	path string
	id   git.ID
	mode git.Mode
	// part is what is checked out of a folder.
	part *cone.Cone
	// children is a folder's entries, and sameBlob the next file with this one's content.
	children []item
	sameBlob *item
	state    state
	stat     [10]uint32 // as the index has it
}

type state uint8

const (
	wanted  state = iota
	skipped       // it is a folder outside the sparse checkout: its path ends in a slash, and it is not read
	bare          // it is a folder with no file to check out
	written
	withdrawn // Git is to write it
)

func (f *item) isListedFolder() bool { return f.part != nil }

// Commit returns the commit that is checked out, once it has arrived.
func (t *Tree) Commit() git.ID { return t.commit }

// IsLeftToGit reports whether Git must do the whole checkout, over anything that has been written.
func (t *Tree) IsLeftToGit() bool {
	return t.options.LeaveToGit || t.isOdd.Load() || t.Collision() != ""
}

// Collision returns a path that the file system cannot tell from another, or nothing.
func (t *Tree) Collision() string {
	if f := t.collision.Load(); f != nil {
		return f.path
	}
	return ""
}

// TreesArrived lists what it can. Once that is everything, it makes the folders, and the files whose blobs came early.
func (t *Tree) TreesArrived(ctx context.Context, objects *indexpack.Pack) error {
	if t.isListed {
		return nil
	}
	if t.root == nil {
		if err := t.findRoot(objects); err != nil || t.root == nil {
			return err
		}
	}
	if err := t.list(ctx, objects); err != nil || len(t.unread) > 0 {
		return err
	}
	t.isListed = true
	if t.IsLeftToGit() {
		return nil
	}
	return t.begin(ctx, objects)
}

func (t *Tree) findRoot(objects *indexpack.Pack) error {
	for id := t.options.Commit; objects.Type(id) != 0; {
		kind := objects.Type(id)
		if kind != git.TypeCommit && kind != git.TypeTag {
			return fmt.Errorf("cannot check out %s, which is a %s", id, kind)
		}
		body, err := objects.Read(id)
		if err != nil {
			return err
		}
		// The pack has parsed them both before.
		if kind == git.TypeCommit {
			commit, _ := git.ParseCommit(body)
			t.commit = id
			t.root = &item{id: commit.Tree, mode: git.ModeTree, part: cone.Whole()}
			if len(t.options.Sparse) > 0 {
				t.root.part = cone.New(t.options.Sparse, t.options.IgnoresCase)
			}
			t.unread = []*item{t.root}
			break
		}
		tag, _ := git.ParseTag(body)
		id = tag.Object
	}
	return nil
}

// list reads the trees that have arrived, a level at a time.
func (t *Tree) list(ctx context.Context, objects *indexpack.Pack) error {
	level := t.unread
	for t.unread = nil; len(level) > 0; {
		var arrived []*item
		for _, folder := range level {
			if objects.Type(folder.id) == git.TypeTree {
				arrived = append(arrived, folder)
			} else {
				t.unread = append(t.unread, folder)
			}
		}
		if err := parallel.Each(ctx, arrived, func(folder *item) error { return t.listFolder(folder, objects) }); err != nil {
			return err
		}
		level = foldersIn(arrived)
	}
	return nil
}

func foldersIn(level []*item) (next []*item) {
	for _, folder := range level {
		for i := range folder.children {
			if child := &folder.children[i]; child.isListedFolder() {
				next = append(next, child)
			}
		}
	}
	return next
}

func (t *Tree) listFolder(folder *item, objects *indexpack.Pack) error {
	body, err := objects.Read(folder.id)
	if err != nil {
		return err
	}
	if _, err := git.Check(folder.id.Hash(), git.TypeTree, body, 0); err != nil {
		if _, err := git.Check(folder.id.Hash(), git.TypeTree, body, git.AllRules&^refused); err != nil {
			return fmt.Errorf("refusing to check out the folder %q: %w", "/"+folder.path, err)
		}
		t.isOdd.Store(true)
	}
	prefix, count := strings.TrimPrefix(folder.path+"/", "/"), 0
	for it := git.IterTree(folder.id.Hash(), body); it.Next(); {
		count++
	}
	if t.listBytes.Add(int64(len(body)+count*(len(prefix)+itemBytes))) > maxListBytes {
		return errors.New("the commit has too many paths to check out")
	}
	folder.children = make([]item, 0, count)
	for it := git.IterTree(folder.id.Hash(), body); it.Next(); {
		child := item{path: prefix + string(it.Entry.Name), id: it.Entry.ID, mode: it.Entry.Mode.Canonical()}
		if child.mode == git.ModeTree {
			if child.part = folder.part.Child(it.Entry.Name); child.part == nil {
				child.path, child.state = child.path+"/", skipped
			}
		}
		if child.mode == git.ModeSymlink && string(it.Entry.Name) == git.Gitattributes.String() {
			t.isOdd.Store(true) // Git reads it in the index, and not on the disk.
		}
		folder.children = append(folder.children, child)
	}
	return nil
}

// MissingBlobs returns those of the checkout that a partial clone's pack, which has all trees, has not brought, each once.
func (t *Tree) MissingBlobs(objects *indexpack.Pack) (missing []git.ID) {
	if t.root == nil {
		return nil
	}
	for level := []*item{t.root}; len(level) > 0; level = foldersIn(level) {
		for _, folder := range level {
			for i := range folder.children {
				if f := &folder.children[i]; f.mode.Type() == git.TypeBlob && objects.Type(f.id) == 0 {
					missing = append(missing, f.id)
				}
			}
		}
	}
	slices.SortFunc(missing, git.ID.Compare)
	return slices.Compact(missing)
}
