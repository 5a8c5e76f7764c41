package browse

import (
	"cmp"
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/diff"
)

const (
	// A file has no patch if either side is over maxPatchedFileBytes, and a page
	// ends once it has compared maxPatchedPageBytes.
	maxPatchedFileBytes = 1 << 20
	maxPatchedPageBytes = 8 << 20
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
	p := &patcher{Repository: r}
	if p.rules, err = diffRulesOf(r, q.From); err != nil {
		return d, err
	}
	if q.Renames {
		find := func() (renames, error) { return findRenames(r, q.From, q.To) }
		if found, err = remember(r, fmt.Sprint("renames ", q.From, q.To), find); err != nil {
			return d, err
		}
		d.MissesRenames = found.Incomplete
	}
	var comparedBytes int64
	d.More, err = r.walkChanges(q.From, q.To, q.After, func(path string, before, after git.TreeEntry) (err error) {
		if found.Gone[path] {
			return nil
		}
		if r.pageIsFull(len(d.Changes), q.Limit) || comparedBytes > maxPatchedPageBytes || p.steps > diff.MaxSteps {
			return errPageFull
		}
		c := Change{Path: path}
		if source, renamed := found.Sources[path]; renamed {
			c.OldPath = source.Path
			before = source.entry()
		}
		if c.Old, err = r.entryOf(before); err != nil {
			return err
		}
		if c.New, err = r.entryOf(after); err != nil {
			return err
		}
		comparedBytes += min(c.Old.Size, maxPatchedFileBytes) + min(c.New.Size, maxPatchedFileBytes)
		err = p.patch(&c)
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

// A patcher compares the files of one page.
type patcher struct {
	*Repository
	rules diffRules
	steps int
}

func (p *patcher) patch(c *Change) error {
	if c.Old.ID == c.New.ID {
		return nil
	}
	was, errBefore := p.rules.natureOf(cmp.Or(c.OldPath, c.Path), c.Old.Mode)
	is, errAfter := p.rules.natureOf(c.Path, c.New.Mode)
	if err := cmp.Or(errBefore, errAfter); err != nil {
		return err
	}
	if c.OldPath != "" && was.binary != is.binary { // Or a rename could hide a change to a file that is otherwise shown.
		was.binary, is.binary = false, false
	}
	before, whyBefore, errBefore := p.text(was, c.Old)
	after, whyAfter, errAfter := p.text(is, c.New)
	c.Omitted = cmp.Or(whyBefore, whyAfter)
	if err := cmp.Or(errBefore, errAfter); err != nil || c.Omitted != "" {
		return err
	}
	differ := diff.New(p.ctx)
	defer differ.Close()
	texts, err := differ.Split(before, after)
	if err != nil {
		return err
	}
	hunks, err := differ.Myers(texts[0], texts[1])
	p.steps += differ.Steps
	for _, h := range hunks {
		c.Additions += h.New.Len()
		c.Deletions += h.Old.Len()
	}
	switch {
	case errors.Is(err, diff.ErrTooLarge):
		c.Omitted = "large"
		return nil
	case isSubmodule(c.Old) || isSubmodule(c.New):
		c.Omitted = "submodule"
	default:
		c.Patch = diff.Unified(texts[0], texts[1], hunks)
	}
	return err
}

func isSubmodule(side Entry) bool { return !side.ID.IsZero() && side.Mode == git.ModeGitlink }

// text returns one side of a change, or why it cannot be compared. As in Git, a submodule counts as a line.
func (p *patcher) text(nature nature, side Entry) (content []byte, omitted string, err error) {
	switch {
	case side.ID.IsZero():
		return nil, "", nil
	case isSubmodule(side):
		return []byte("Subproject commit " + side.ID.String() + "\n"), "", nil
	case nature.binary:
		return nil, "binary", nil
	case side.Size > maxPatchedFileBytes:
		return nil, "large", nil
	}
	if content, err = p.Content(side, maxPatchedFileBytes); nature.isBinary(content) {
		return nil, "binary", err
	}
	return content, "", err
}
