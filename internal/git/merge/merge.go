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
	// One merge reads at most maxReadBytes of trees and files, and merges no file
	// of over maxFileBytes by line.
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
	m := &merger{ctx: ctx, objects: objects, differ: diff.New(ctx), attributes: attributes.New(ctx, objects, ours, "merge")}
	defer m.differ.Close()
	defer cost.Of(ctx).Release(purpose)
	root := versions{folder(base), folder(ours), folder(theirs)}
	merged := root.ours
	var err error
	if ours != theirs {
		merged, err = m.entry("", root)
	}
	if err == nil && len(m.losses) > 0 {
		merged, err = m.again(root)
	}
	switch {
	case err != nil:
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
func (m *merger) again(root versions) (version, error) {
	defer cost.Of(m.ctx).Release(renamePurpose)
	switch err := m.followRenames(root); {
	case errors.Is(err, ErrTooLarge), errors.Is(err, diff.ErrTooLarge):
		m.renamed, m.aboveRenamed = map[string]rename{}, nil
	case err != nil:
		return version{}, err
	}
	m.conflicts, m.losses = nil, nil
	m.readBytes, m.differ.Steps = 0, 0
	return m.entry("", root)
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
func (v version) isNotFile() bool { return v.absent() || v.isFolder() }
func (v version) isRegular() bool { return v.mode == git.ModeFile || v.mode == git.ModeExecutable }

type versions struct{ base, ours, theirs version }

func (v versions) all(is func(version) bool) bool { return is(v.base) && is(v.ours) && is(v.theirs) }

// These name a merge's memory.
const (
	purpose       = "merge"
	renamePurpose = "merge renames"
)

type merger struct {
	ctx        context.Context
	objects    Objects
	readBytes  int64
	differ     *diff.Differ
	attributes *attributes.Tree

	conflicts []string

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

// entry merges one path.
func (m *merger) entry(path string, v versions) (version, error) {
	switch followed, isRenamed := m.renamed[path]; {
	case isRenamed:
		return m.renamedEntry(path, v, followed)
	case m.aboveRenamed[path] && v.all(version.isNotFile):
		return m.folder(path, v)
	case m.aboveRenamed[path]:
		return m.conflict(path)
	case v.ours == v.base:
		return v.theirs, nil
	case v.theirs == v.base:
		return v.ours, nil
	case len(m.conflicts) >= maxConflicts:
		return version{}, nil
	case len(path) > git.MaxPathBytes:
		return version{}, ErrTooLarge
	case v.ours == v.theirs && v.base.absent():
		return v.ours, nil
	case v.all(version.isNotFile):
		return m.folder(path, v)
	case v.base.isFolder() || v.ours.isFolder() || v.theirs.isFolder():
		return m.conflict(path)
	case v.ours.absent() || v.theirs.absent():
		return m.lose(path, v)
	case v.ours == v.theirs:
		return v.ours, nil
	case v.all(version.isRegular), v.base.absent() && v.ours.isRegular() && v.ours.mode == v.theirs.mode:
		return m.file(path, v)
	}
	return m.conflict(path)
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
	entries := make([]git.TreeEntry, 0, len(names))
	for _, name := range names {
		child := children[name]
		merged := child.ours
		if removed && child.base.absent() {
			merged, err = m.conflict(path + name)
		} else if child.theirs != child.base || m.renamed != nil {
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
		body = e.Append(body)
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
		it := git.IterTree(body)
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
