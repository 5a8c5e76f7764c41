package browse

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// maxPathBytes bounds the paths that a walk builds, and so also its depth.
const maxPathBytes = 4096

// An Entry is a file, folder, symbolic link or submodule.
type Entry struct {
	Name string
	Mode git.Mode
	ID   git.ID
	// Size is that of a file or a link.
	Size int64
}

// Kind returns "file", "dir", "symlink" or "submodule".
func (e Entry) Kind() string {
	switch {
	case e.Mode.Type() == git.TypeTree:
		return "dir"
	case e.Mode.Type() == git.TypeCommit:
		return "submodule"
	case e.Mode == git.ModeSymlink:
		return "symlink"
	}
	return "file"
}

// Cursor returns the entry's place in Git's order, in which a folder's name ends with a slash.
func (e Entry) Cursor() string {
	if e.Mode.Type() == git.TypeTree {
		return e.Name + "/"
	}
	return e.Name
}

// object finds an object that a client named.
func (r *Repository) object(id git.ID, kind git.Type) (pack.Object, error) {
	o, err := r.Objects().Get(id)
	if errors.Is(err, pack.ErrMissing) || (err == nil && o.Type != kind) {
		return o, fmt.Errorf("%s %s %w", kind, id, ErrNotFound)
	}
	return o, err
}

// iterate returns an iterator over a tree. The zero ID is an empty one.
func (r *Repository) iterate(tree git.ID) (git.TreeIter, error) {
	if tree.IsZero() {
		return git.TreeIter{}, nil
	}
	body, err := r.metadata(tree)
	return git.IterTree(tree.Hash(), body), err
}

func (r *Repository) entryOf(stored git.TreeEntry) (Entry, error) {
	e := Entry{Name: string(stored.Name), Mode: stored.Mode.Canonical(), ID: stored.ID}
	if e.Mode.Type() != git.TypeBlob {
		return e, nil
	}
	o, err := r.Objects().Get(e.ID)
	e.Size = o.Size
	return e, err
}

// Entry returns what is at a path under a tree. The empty path is the tree.
func (r *Repository) Entry(tree git.ID, path string) (_ Entry, err error) {
	at := git.TreeEntry{Mode: git.ModeTree, ID: tree}
	for _, name := range splitPath(path) {
		if at, err = r.child(at, name); err != nil {
			return Entry{}, err
		}
		if at.Name == nil {
			return Entry{}, fmt.Errorf("path %.200q %w", path, ErrNotFound)
		}
	}
	return r.entryOf(at)
}

// splitPath returns the names in a path. As in Git, "." and ".." are resolved, and spare slashes mean nothing.
// It returns nil only for no path at all, whose history has even the commits that change nothing.
func splitPath(spelled string) []string {
	spelled = strings.TrimLeft(spelled, "/")
	switch clean := path.Clean(spelled); {
	case spelled == "":
		return nil
	case clean == ".":
		return []string{}
	default:
		return strings.Split(clean, "/")
	}
}

func cleanPath(spelled string) string { return strings.Join(splitPath(spelled), "/") }

// child returns what a folder has under a name, or the zero entry.
func (r *Repository) child(folder git.TreeEntry, name string) (git.TreeEntry, error) {
	if folder.Mode.Type() != git.TypeTree {
		return git.TreeEntry{}, nil
	}
	it, err := r.iterate(folder.ID)
	for err == nil && it.Next() {
		if string(it.Entry.Name) == name {
			return it.Entry, nil
		}
	}
	return git.TreeEntry{}, err
}

// List returns a page of a folder's entries, in Git's order, and whether there
// are more. The page starts after an [Entry.Cursor], if one is given, even if that entry has gone.
func (r *Repository) List(folder Entry, after string, limit int) (page []Entry, more bool, err error) {
	if err := folder.requireFolder(); err != nil {
		return nil, false, err
	}
	it, err := r.iterate(folder.ID)
	if err != nil {
		return nil, false, err
	}
	last := git.TreeEntry{Name: []byte(after)}
	if name, isFolder := strings.CutSuffix(after, "/"); isFolder {
		last = git.TreeEntry{Name: []byte(name), Mode: git.ModeTree}
	}
	// An old tree may be out of order, so order decides only if the entry is not there.
	rest := it
	found := false
	for after != "" && !found && rest.Next() {
		found = rest.Entry.Compare(last) == 0
	}
	if found {
		it = rest
	}
	for it.Next() {
		if !found && it.Entry.Compare(last) <= 0 {
			continue
		}
		if r.pageIsFull(len(page), limit) {
			return page, true, nil
		}
		e, err := r.entryOf(it.Entry)
		if err := cmp.Or(err, r.keep(len(e.Name))); err != nil {
			return nil, false, err
		}
		page = append(page, e)
	}
	return page, false, it.Err()
}

// ListAll is List for all that is under a folder, at any depth, but for folders. Each name is a path within it.
func (r *Repository) ListAll(folder Entry, after string, limit int) (page []Entry, more bool, err error) {
	if err := folder.requireFolder(); err != nil {
		return nil, false, err
	}
	more, err = r.walkChanges(git.ID{}, folder.ID, after, func(path string, _, stored git.TreeEntry) error {
		if r.pageIsFull(len(page), limit) {
			return errPageFull
		}
		e, err := r.entryOf(stored)
		e.Name = path
		page = append(page, e)
		return cmp.Or(err, r.keep(len(path)))
	})
	return page, more, err
}

func (e Entry) requireFolder() error {
	if e.Mode.Type() != git.TypeTree {
		return fmt.Errorf("folder %.200q %w: it is a %s", e.Name, ErrNotFound, e.Kind())
	}
	return nil
}

// Content returns a file's bytes, which must not be changed, unless there are
// more than limit.
func (r *Repository) Content(file Entry, limit int64) ([]byte, error) {
	o, err := r.blob(file)
	if err != nil {
		return nil, err
	}
	if o.Size > limit {
		return nil, fmt.Errorf("a file of %d bytes is %w", o.Size, ErrTooLarge)
	}
	return r.Objects().Body(o)
}

func (r *Repository) blob(file Entry) (pack.Object, error) {
	if file.Mode.Type() != git.TypeBlob {
		return pack.Object{}, fmt.Errorf("file %.200q %w: it is a %s", file.Name, ErrNotFound, file.Kind())
	}
	return r.Objects().Get(file.ID)
}

// An output notes that it has been written to.
type output struct {
	r *Repository
	w io.Writer
}

func (o output) Write(p []byte) (int, error) {
	o.r.streaming = true
	return o.w.Write(p)
}
