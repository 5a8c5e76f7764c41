// Package merge merges trees three ways, by entry and then by line. Start at [Trees].
//
// It has one rule: a clean result is the tree that git merge-tree --write-tree gives
// in a checkout of our side, whose .gitattributes choose the merge drivers.
// It follows a rename where only one is possible. Wherever else a rename could change
// Git's answer, it reports a conflict.
package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/attributes"
	"kedge.dev/kedge/internal/git/diff"
)

const (
	// One merge reads at most maxReadBytes of trees and files, and looks for no rename
	// of a changed file of over maxFileBytes.
	maxReadBytes = 64 << 20
	maxFileBytes = 4 << 20
	// maxConflicts bounds the paths that are reported.
	maxConflicts = 100
)

// ErrTooLarge is fit to show to a client.
var ErrTooLarge = errors.New("too much has changed on both sides to be merged on the server; merge it with Git, and push the result")

// Objects is where a merge reads its inputs and puts its results.
type Objects interface {
	attributes.Objects
	Add(t git.Type, body []byte) (git.ID, error)
}

// A Conflict is the error of a merge that is not clean, or not certain to be.
type Conflict struct {
	// Paths are in order. There may be more conflicts than these.
	Paths []string
}

// Cut reports whether the merge stopped looking for conflicts.
func (c *Conflict) Cut() bool { return len(c.Paths) >= maxConflicts }

func (c *Conflict) Error() string { return fmt.Sprintf("conflict in %.200q", c.Paths) }

// Trees returns the tree that has both our changes to base and theirs. The zero ID is
// an empty tree. It reads only what both have changed, unless one deleted a file that the other changed or deleted.
// The error of an unclean merge is a [*Conflict], and objects may have been added by then.
//
// The result needs the checks of any push: two harmless .gitmodules can merge into a hostile one.
func Trees(ctx context.Context, objects Objects, base, ours, theirs git.ID) (git.ID, error) {
	return new(Budget).Trees(ctx, objects, base, ours, theirs)
}

// A Budget bounds the comparing that several merges do together, such as those of a rebase.
type Budget struct{ steps int }

// Trees is like [Trees], but fails with [ErrTooLarge] once the earlier merges have used the budget up.
func (b *Budget) Trees(ctx context.Context, objects Objects, base, ours, theirs git.ID) (git.ID, error) {
	if b.steps > diff.MaxSteps {
		return git.ID{}, ErrTooLarge
	}
	m := &merger{ctx: ctx, hash: cmp.Or(ours, theirs, base).Hash(), objects: objects, differ: diff.New(ctx), attributes: attributes.New(ctx, objects, ours, "merge", "diff")}
	defer m.differ.Close()
	defer func() { b.steps += m.earlierSteps + m.differ.Steps }()
	defer cost.Of(ctx).Release(purpose)
	defer cost.Of(ctx).Release(renamePurpose)
	m.root = versions{folder(base), folder(ours), folder(theirs)}
	m.moves = make(map[version]*moves)
	merged := m.root.ours
	var err error
	if ours != theirs {
		merged, err = m.entry("", m.root)
	}
	if err == nil && len(m.losses) > 0 {
		merged, err = m.again()
	}
	switch {
	case err != nil && (!errors.Is(err, ErrTooLarge) || len(m.conflicts) == 0):
		return git.ID{}, err
	case len(m.conflicts) > 0:
		slices.Sort(m.conflicts)
		return git.ID{}, &Conflict{Paths: m.conflicts[:min(len(m.conflicts), maxConflicts)]}
	case merged.id.IsZero():
		return objects.Add(git.TypeTree, nil)
	}
	return merged.id, nil
}

// again merges with renames followed. If they take too much work to find, the conflicts stand.
func (m *merger) again() (version, error) {
	switch err := m.followRenames(); {
	case errors.Is(err, ErrTooLarge), errors.Is(err, diff.ErrTooLarge):
		m.renamed, m.aboveRenamed = map[string]rename{}, nil
	case err != nil:
		return version{}, err
	}
	m.conflicts, m.losses = nil, nil
	m.readBytes, m.earlierSteps, m.differ.Steps = 0, m.differ.Steps, 0
	return m.entry("", m.root)
}

// A version is what one tree has at a path. It is zero if that is nothing.
type version struct {
	mode git.Mode
	id   git.ID
}

func folder(id git.ID) version {
	if id.IsZero() {
		return version{}
	}
	return version{git.ModeTree, id}
}

func (v version) absent() bool    { return v.id.IsZero() }
func (v version) isFolder() bool  { return v.mode == git.ModeTree }
func (v version) isFile() bool    { return !v.absent() && !v.isFolder() }
func (v version) isNotFile() bool { return !v.isFile() }
func (v version) isRegular() bool { return v.mode == git.ModeFile || v.mode == git.ModeExecutable }

type versions struct{ base, ours, theirs version }

func (v versions) all(is func(version) bool) bool { return is(v.base) && is(v.ours) && is(v.theirs) }

// only returns the versions of one kind.
func (v versions) only(is func(version) bool) versions {
	for _, one := range []*version{&v.base, &v.ours, &v.theirs} {
		if !is(*one) {
			*one = version{}
		}
	}
	return v
}

// addsPaths reports whether a side has a file or a folder where the base has none.
func (v versions) addsPaths() bool {
	return slices.ContainsFunc([]versions{v.only(version.isFile), v.only(version.isFolder)}, func(kind versions) bool {
		return kind.base.absent() && kind != versions{}
	})
}

// These name a merge's memory.
const (
	purpose       = "merge"
	renamePurpose = "merge renames"
)

type merger struct {
	ctx        context.Context
	hash       git.Hash
	objects    Objects
	readBytes  int64
	differ     *diff.Differ
	attributes *attributes.Tree
	// earlierSteps is the differ's before the second pass.
	earlierSteps int

	root      versions
	conflicts []string
	// removed is the highest folder above the path in hand that a side has removed, if any.
	removed removal
	// moves has what each side's tree has deleted and added, once that is needed.
	moves map[version]*moves

	// losses is what a first pass found. For the second, renamed has the versions of each file at its
	// new path and none at its old, and aboveRenamed has the folders above the new paths.
	losses           []loss
	renamed          map[string]rename
	aboveRenamed     map[string]bool
	fingerprintBytes int
}

func (m *merger) conflict(path string) (version, error) {
	m.conflicts = append(m.conflicts, strings.TrimSuffix(path, "/"))
	return version{}, nil
}

// entry merges one path. Where it is a file in some trees and a folder in others, each is merged alone, and only one may be left.
func (m *merger) entry(path string, v versions) (version, error) {
	_, isRenamed := m.renamed[path]
	switch {
	case isRenamed || m.aboveRenamed[path]:
	case v.ours == v.base:
		return v.theirs, nil
	case v.theirs == v.base:
		return v.ours, nil
	case len(m.conflicts) >= maxConflicts:
		return version{}, nil
	case len(path) > git.MaxPathBytes:
		return version{}, ErrTooLarge
	}
	file, err := m.fileEntry(path, v.only(version.isFile))
	if err != nil {
		return version{}, err
	}
	folder, err := m.folderEntry(path, v.only(version.isFolder))
	if err == nil && !file.absent() && !folder.absent() {
		return m.conflict(path)
	}
	return cmp.Or(file, folder), err
}

func (m *merger) fileEntry(path string, v versions) (version, error) {
	switch followed, isRenamed := m.renamed[path]; {
	case isRenamed:
		return m.renamedEntry(path, v, followed)
	case v.ours == v.base:
		return v.theirs, nil
	case v.theirs == v.base:
		return v.ours, nil
	case v.ours.absent() || v.theirs.absent():
		return m.lose(path, v)
	case v.ours == v.theirs:
		return v.ours, nil
	case v.all(version.isRegular), v.base.absent() && v.ours.isRegular() && v.ours.mode == v.theirs.mode:
		return m.file(path, v)
	}
	return m.conflict(path)
}

func (m *merger) folderEntry(path string, v versions) (version, error) {
	switch {
	case m.aboveRenamed[path]:
	case v.ours == v.base:
		return v.theirs, nil
	case v.theirs == v.base, v.ours == v.theirs && v.base.absent():
		return v.ours, nil
	}
	return m.folder(path, v)
}

// folder merges a folder that both sides have changed. It returns zero for an empty one.
func (m *merger) folder(path string, v versions) (version, error) {
	names, children, err := m.children(v)
	if err != nil {
		return version{}, err
	}
	if path != "" {
		path += "/"
	}
	// A folder that one side removed may have been renamed, and then Git moves the other's additions too.
	removed := path != "" && !v.base.absent() && (v.ours.absent() || v.theirs.absent())
	if removed && m.removed.path == "" {
		m.removed = removal{path: path, side: m.root.theirs}
		if v.ours.absent() {
			m.removed.side = m.root.ours
		}
		defer func() { m.removed = removal{} }()
	}
	entries := make([]git.TreeEntry, 0, len(names))
	for _, name := range names {
		child := children[name]
		merged := child.ours
		var mayMove bool
		if removed && child.addsPaths() {
			mayMove, err = m.removedMayHaveMoved()
		}
		switch {
		case err != nil:
		case mayMove:
			merged, err = m.conflict(path + name)
		case child.theirs != child.base || m.renamed != nil:
			merged, err = m.entry(path+name, *child)
		}
		if err != nil {
			return version{}, err
		}
		if !merged.absent() {
			entries = append(entries, git.TreeEntry{Mode: merged.mode, Name: []byte(name), ID: merged.id})
		}
	}
	if len(entries) == 0 || len(m.conflicts)+len(m.losses) > 0 {
		return version{}, nil
	}
	slices.SortFunc(entries, git.TreeEntry.Compare)
	var body []byte
	for _, e := range entries {
		body = e.Append(m.hash, body)
	}
	id, err := m.objects.Add(git.TypeTree, body)
	return folder(id), err
}

// children lines up the entries of three folders by name. The names are in nearly the order of a tree.
func (m *merger) children(v versions) (names []string, children map[string]*versions, err error) {
	children = make(map[string]*versions)
	for side, tree := range []version{v.base, v.ours, v.theirs} {
		body, err := m.read(tree)
		if err != nil {
			return nil, nil, err
		}
		it := git.IterTree(tree.id.Hash(), body)
		for it.Next() {
			child := children[string(it.Entry.Name)]
			if child == nil {
				child = new(versions)
				names = append(names, string(it.Entry.Name))
				children[names[len(names)-1]] = child
			}
			slot := [...]*version{&child.base, &child.ours, &child.theirs}[side]
			if !slot.absent() || it.Entry.ID.IsZero() {
				return nil, nil, &Conflict{Paths: []string{string(it.Entry.Name)}} // An admitted tree, with no one meaning.
			}
			*slot = version{it.Entry.Mode.Canonical(), it.Entry.ID}
		}
		if err := it.Err(); err != nil {
			return nil, nil, err
		}
	}
	return names, children, nil
}

// read returns the body of a tree, or of a file whose size is known to be within bounds.
func (m *merger) read(v version) ([]byte, error) {
	if v.absent() {
		return nil, nil
	}
	_, body, err := m.objects.Read(v.id)
	if err != nil {
		return nil, err
	}
	m.readBytes += int64(len(body))
	if m.readBytes > maxReadBytes {
		return nil, ErrTooLarge
	}
	if v.isFolder() {
		// The shortest entry has 28 bytes, and takes about 200 once it is parsed.
		err = cost.Of(m.ctx).Reserve(purpose, 8*m.readBytes)
	}
	return body, cmp.Or(err, cost.Check(m.ctx))
}
