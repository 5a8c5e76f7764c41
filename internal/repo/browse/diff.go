package browse

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/diff"

	"kedge.dev/kedge/internal/git"
)

const (
	// maxDiffSteps bounds the tree entries that one page of a diff compares.
	maxDiffSteps = 4_000_000
	// A file has no patch if either side is over maxPatchedFileBytes, and a page
	// ends once it has compared maxPatchedPageBytes.
	maxPatchedFileBytes = 1 << 20
	maxPatchedPageBytes = 8 << 20
)

// A Change is one path that differs between two trees. Renames are not detected.
type Change struct {
	Path string
	// Old is zero for an addition, and New for a deletion.
	Old, New Entry
	// Patch is the hunks of a unified diff, with no header.
	Patch                string
	Additions, Deletions int
	// Omitted is why there is no patch: "binary", "large" or "submodule".
	Omitted string
}

// Status returns "added", "deleted" or "modified".
func (c Change) Status() string {
	switch {
	case c.Old.ID.IsZero():
		return "added"
	case c.New.ID.IsZero():
		return "deleted"
	}
	return "modified"
}

// errPageFull ends a walk that has found enough.
var errPageFull = errors.New("page is full")

// A differ is one page of a diff being built.
type differ struct {
	*Repository
	after string
	limit int
	page  []Change
	steps int
	bytes int64
}

// Diff returns a page of the changes between two trees, in order of path, and
// whether there are more. The zero ID is an empty tree.
func (r *Repository) Diff(from, to git.ID, after string, limit int) (page []Change, more bool, err error) {
	d := &differ{Repository: r, after: after, limit: limit}
	if err = d.trees("", from, to); errors.Is(err, errPageFull) {
		return d.page, true, nil
	}
	return d.page, false, err
}

// ParentTree returns the tree that a commit's own changes start from.
func (r *Repository) ParentTree(c Commit) (git.ID, error) {
	if len(c.Parents) == 0 {
		return git.ID{}, nil
	}
	parent, err := r.commit(c.Parents[0])
	return parent.Tree, err
}

func (d *differ) trees(prefix string, from, to git.ID) error {
	a, errA := d.iterate(from)
	b, errB := d.iterate(to)
	if err := cmp.Or(errA, errB, d.ctx.Err()); err != nil {
		return err
	}
	for moreA, moreB := a.Next(), b.Next(); moreA || moreB; {
		d.steps++
		if d.steps > maxDiffSteps {
			return fmt.Errorf("the trees are %w", ErrTooLarge)
		}
		var before, after git.TreeEntry
		order := a.Entry.Compare(b.Entry)
		takeA, takeB := moreA && (!moreB || order <= 0), moreB && (!moreA || order >= 0)
		if takeA {
			before = a.Entry
			moreA = a.Next()
		}
		if takeB {
			after = b.Entry
			moreB = b.Next()
		}
		if before.ID == after.ID && before.Mode.Canonical() == after.Mode.Canonical() {
			continue
		}
		if err := d.entries(prefix, before, after); err != nil {
			return err
		}
	}
	return cmp.Or(a.Err(), b.Err())
}

// entries compares two entries of one name. Either may be zero, and otherwise
// both are folders or neither is.
func (d *differ) entries(prefix string, before, after git.TreeEntry) (err error) {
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
		if path < d.after && !strings.HasPrefix(d.after, path) {
			return nil
		}
		return d.trees(path, before.ID, after.ID)
	case path <= d.after:
		return nil
	case len(d.page) == d.limit || d.bytes > maxPatchedPageBytes:
		return errPageFull
	}
	c := Change{Path: path}
	if c.Old, err = d.entryOf(before); err != nil {
		return err
	}
	if c.New, err = d.entryOf(after); err != nil {
		return err
	}
	err = d.patch(&c)
	d.page = append(d.page, c)
	return err
}

func (d *differ) patch(c *Change) error {
	var text [2][]byte
	for i, side := range []Entry{c.Old, c.New} {
		switch {
		case side.ID.IsZero():
			continue
		case side.Mode.Type() != git.TypeBlob:
			c.Omitted = "submodule"
			return nil
		case side.Size > maxPatchedFileBytes:
			c.Omitted = "large"
			return nil
		}
		content, err := d.Content(side, maxPatchedFileBytes)
		if err != nil {
			return err
		}
		d.bytes += side.Size
		if IsBinary(content) {
			c.Omitted = "binary"
			return nil
		}
		text[i] = content
	}
	// This diff anchors on unique lines, so it takes n log n time on any input.
	_, c.Patch, _ = strings.Cut(string(diff.Diff("a", text[0], "b", text[1])), "+++ b\n")
	c.Additions, c.Deletions = strings.Count(c.Patch, "\n+"), strings.Count(c.Patch, "\n-")
	return nil
}

// maxBaseCommits bounds the search for a merge base.
const maxBaseCommits = 200_000

// MergeBase returns a latest common ancestor of two commits.
func (r *Repository) MergeBase(a, b Commit) (Commit, error) {
	const fromA, fromB = 1, 2
	reached := map[git.ID]int{a.ID: fromA}
	reached[b.ID] |= fromB
	tips, err := r.addTips(nil, []git.ID{a.ID, b.ID})
	for looked := 0; err == nil && len(tips) > 0; looked++ {
		if looked == maxBaseCommits {
			return Commit{}, fmt.Errorf("the histories since they parted are %w", ErrTooLarge)
		}
		c, err := r.commit(tips[len(tips)-1].id)
		if err := cmp.Or(err, r.ctx.Err()); err != nil || reached[c.ID] == fromA|fromB {
			return c, err
		}
		for _, parent := range c.Parents {
			reached[parent] |= reached[c.ID]
		}
		delete(reached, c.ID)
		if tips, err = r.addTips(slices.Delete(tips, len(tips)-1, len(tips)), c.Parents); err != nil {
			return Commit{}, err
		}
	}
	return Commit{}, cmp.Or(err, fmt.Errorf("common ancestor %w", ErrNotFound))
}
