package browse

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/rogpeppe/go-internal/diff"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

const (
	// A file has no patch if either side is over maxPatchedFileBytes, and a page
	// ends once it has compared maxPatchedPageBytes.
	maxPatchedFileBytes = 1 << 20
	maxPatchedPageBytes = 8 << 20
	// diffLineBytes is the memory that comparing takes for each line.
	diffLineBytes = 100
)

// A Change is one path that differs between two trees.
type Change struct {
	Path string
	// OldPath is empty unless the file was renamed.
	OldPath string
	// Old is zero for an addition, and New for a deletion.
	Old, New Entry
	// Patch is the hunks of a unified diff, with no header.
	Patch                string
	Additions, Deletions int
	// Omitted is why there is no patch: "binary", "large" or "submodule".
	Omitted string
}

// Status returns "added", "deleted", "renamed" or "modified".
func (c Change) Status() string {
	switch {
	case c.OldPath != "":
		return "renamed"
	case c.Old.ID.IsZero():
		return "added"
	case c.New.ID.IsZero():
		return "deleted"
	}
	return "modified"
}

// A DiffQuery selects a page of the changes between two trees. The zero ID is an empty tree.
type DiffQuery struct {
	From, To git.ID
	Renames  bool
	// After is the last path of the page before.
	After string
	Limit int
}

// A Diff is a page of changes, in order of path. A rename is at its new path.
type Diff struct {
	Changes []Change
	More    bool
	// MissesRenames says that too many files came and went for all to be compared.
	MissesRenames bool
}

// Diff returns a page of changes.
func (r *Repository) Diff(q DiffQuery) (d Diff, err error) {
	var found renames
	if q.Renames {
		if found, err = r.findRenames(q.From, q.To); err != nil {
			return d, err
		}
		d.MissesRenames = found.incomplete
	}
	var comparedBytes int64
	d.More, err = r.walkChanges(q.From, q.To, q.After, func(path string, before, after git.TreeEntry) (err error) {
		if found.gone[path] {
			return nil
		}
		if r.pageIsFull(len(d.Changes), q.Limit) || comparedBytes > maxPatchedPageBytes {
			return errPageFull
		}
		c := Change{Path: path}
		if source, renamed := found.sources[path]; renamed {
			c.OldPath = source.path
			before = source.entry()
		}
		if c.Old, err = r.entryOf(before); err != nil {
			return err
		}
		if c.New, err = r.entryOf(after); err != nil {
			return err
		}
		comparedBytes += min(c.Old.Size, maxPatchedFileBytes) + min(c.New.Size, maxPatchedFileBytes)
		err = r.patch(&c)
		d.Changes = append(d.Changes, c)
		return cmp.Or(err, r.keep(len(c.Path)+len(c.OldPath)+len(c.Patch)))
	})
	return d, err
}

// ParentTree returns the tree that a commit's own changes start from.
func (r *Repository) ParentTree(c Commit) (git.ID, error) {
	if len(c.Parents) == 0 {
		return git.ID{}, nil
	}
	parent, err := r.commit(c.Parents[0])
	return parent.Tree, err
}

func (r *Repository) patch(c *Change) error {
	if c.Old.ID == c.New.ID {
		return nil
	}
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
		content, err := r.Content(side, maxPatchedFileBytes)
		if err != nil {
			return err
		}
		if git.IsBinary(content) {
			c.Omitted = "binary"
			return nil
		}
		text[i] = content
	}
	const purpose = "diff"
	meter, lines := cost.Of(r.ctx), int64(bytes.Count(text[0], []byte("\n"))+bytes.Count(text[1], []byte("\n")))
	memoryBytes := lines*diffLineBytes + 4*int64(len(text[0])+len(text[1]))
	defer meter.Release(purpose)
	if err := cmp.Or(meter.Reserve(purpose, memoryBytes), meter.Work(memoryBytes)); err != nil {
		return err
	}
	// This diff anchors on unique lines, so it takes n log n time on any input.
	_, c.Patch, _ = strings.Cut(string(diff.Diff("a", text[0], "b", text[1])), "+++ b\n")
	c.Additions, c.Deletions = strings.Count(c.Patch, "\n+"), strings.Count(c.Patch, "\n-")
	return nil
}
