package browse

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
)

const (
	// maxWalkSteps bounds the tree entries that one walk finds to differ.
	maxWalkSteps = 4_000_000
	walkStride   = 1024
)

// errPageFull ends a walk that has found enough.
var errPageFull = errors.New("page is full")

// A visitor is given a path's entries in two trees. Either may be zero, and neither is a folder.
type visitor func(path string, before, after git.TreeEntry) error

// walkChanges visits, in order, the paths beyond a given one at which two trees differ. From the
// zero ID that is every file. It reports whether the visitor ended it with errPageFull.
func (r *Repository) walkChanges(from, to git.ID, after string, visit visitor) (more bool, err error) {
	w := &walker{Repository: r, after: after, visit: visit}
	if err = w.trees("", from, to); errors.Is(err, errPageFull) {
		return true, nil
	}
	return false, err
}

type walker struct {
	*Repository
	after string
	// resumes says that the path after is visited too.
	resumes bool
	// files spares the walk some folders. The visitor must still choose among the files.
	files attributes.Pathspec
	visit visitor
	steps int
	// sortedBytes is the memory of the trees that it has had to sort.
	sortedBytes int64
}

// inOrder is iterate, but sorts a tree that was admitted out of order. Pages would skip some of its entries.
func (w *walker) inOrder(tree git.ID) (git.TreeIter, error) {
	first, err := w.iterate(tree)
	count, sorted := 0, true
	var previous git.TreeEntry
	for it := first; it.Next(); previous = it.Entry {
		count++
		sorted = sorted && previous.Compare(it.Entry) <= 0
	}
	if sorted || err != nil {
		return first, err
	}
	w.sortedBytes += int64(count*itemBytes + len(first.Rest()))
	if err := cost.Of(w.ctx).Reserve("sorted trees", w.sortedBytes); err != nil {
		return first, err
	}
	entries, body := make([]git.TreeEntry, 0, count), make([]byte, 0, len(first.Rest()))
	for first.Next() {
		entries = append(entries, first.Entry)
	}
	slices.SortFunc(entries, git.TreeEntry.Compare)
	for _, e := range entries {
		body = e.Append(w.Hash(), body)
	}
	return git.IterTree(w.Hash(), body), first.Err()
}

func (w *walker) trees(prefix string, from, to git.ID) error {
	a, errA := w.inOrder(from)
	b, errB := w.inOrder(to)
	if err := cmp.Or(errA, errB, cost.Check(w.ctx)); err != nil {
		return err
	}
	return git.CompareTrees(w.Hash(), a.Rest(), b.Rest(), func(before, after git.TreeEntry) error {
		w.steps++
		if w.steps > maxWalkSteps {
			return fmt.Errorf("the trees are %w", ErrTooLarge)
		}
		if w.steps%walkStride == 0 {
			if err := cost.Check(w.ctx); err != nil {
				return err
			}
		}
		if before.ID == after.ID && before.Mode.Canonical() == after.Mode.Canonical() {
			return nil
		}
		return w.entries(prefix, before, after)
	})
}

// entries compares two entries of one name. Either may be zero, and otherwise
// both are folders or neither is.
func (w *walker) entries(prefix string, before, after git.TreeEntry) error {
	either := before
	if either.ID.IsZero() {
		either = after
	}
	path := prefix + string(either.Name)
	switch {
	case len(path) > maxPathBytes:
		return fmt.Errorf("a path is %w", ErrTooLarge)
	case either.Mode.Type() == git.TypeTree:
		path += "/"
		if passed := path < w.after && !strings.HasPrefix(w.after, path); passed || w.files.Skips(path) {
			return nil
		}
		return w.trees(path, before.ID, after.ID)
	case path < w.after, path == w.after && !w.resumes:
		return nil
	}
	return w.visit(path, before, after)
}
