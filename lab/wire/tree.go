package wire

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"strings"
)

// FileMode is the mode of an ordinary file.
const FileMode = "100644"

const folderMode, submoduleMode = "40000", "160000"

// A TreeEntry points into its tree's body. The zero entry stands for none.
type TreeEntry struct {
	Mode, Name []byte
	ID         ID
}

// Type returns the type of the entry's object. It is Commit for a submodule,
// whose object is in another repository, and zero for no entry.
func (e TreeEntry) Type() Type {
	switch string(e.Mode) {
	case "":
		return 0
	case folderMode, "0" + folderMode:
		return Tree
	case submoduleMode:
		return Commit
	}
	return Blob
}

// compare orders entries as trees do, with a slash after a folder's name, and
// the zero entry last.
func (e TreeEntry) compare(other TreeEntry) int {
	if e.Mode == nil || other.Mode == nil {
		return len(other.Mode) - len(e.Mode)
	}
	n := min(len(e.Name), len(other.Name))
	return cmp.Or(bytes.Compare(e.Name[:n], other.Name[:n]), cmp.Compare(e.byteAt(n), other.byteAt(n)))
}

func (e TreeEntry) byteAt(i int) byte {
	switch {
	case i < len(e.Name):
		return e.Name[i]
	case e.Type() == Tree:
		return '/'
	}
	return 0
}

// cutEntry splits off a tree's first entry. A malformed rest counts as the end.
func cutEntry(body []byte) (e TreeEntry, rest []byte) {
	space, end := bytes.IndexByte(body, ' '), bytes.IndexByte(body, 0)
	if space <= 0 || end < space || len(body) <= end+len(ID{}) {
		return e, nil
	}
	return TreeEntry{body[:space], body[space+1 : end], ID(body[end+1:])}, body[end+1+len(ID{}):]
}

// TreeEntries yields the entries of a tree.
func TreeEntries(body []byte) iter.Seq[TreeEntry] {
	return func(yield func(TreeEntry) bool) {
		for e, rest := cutEntry(body); e.Mode != nil && yield(e); {
			e, rest = cutEntry(rest)
		}
	}
}

// DiffTrees yields the entries in which two trees differ, as they were before
// and after. One of the two is zero if the other was added or removed.
func DiffTrees(before, after []byte) iter.Seq2[TreeEntry, TreeEntry] {
	return func(yield func(TreeEntry, TreeEntry) bool) {
		for before, after := before, after; len(before)+len(after) > 0; {
			was, beforeRest := cutEntry(before)
			if same := before[:len(before)-len(beforeRest)]; was.Mode != nil && bytes.HasPrefix(after, same) {
				before, after = beforeRest, after[len(same):]
				continue
			}
			now, afterRest := cutEntry(after)
			switch order := was.compare(now); {
			case order < 0:
				before, now = beforeRest, TreeEntry{}
			case order > 0:
				after, was = afterRest, TreeEntry{}
			default:
				before, after = beforeRest, afterRest
			}
			if !yield(was, now) {
				return
			}
		}
	}
}

// A Draft is a tree that is being changed. Paths have slashes between names.
type Draft struct {
	read    func(ID) []byte
	was     ID
	body    []byte // its own copy, once changed
	changed bool
	folders map[string]*Draft // those that were opened; their ids in body may be old
}

// NewDraft starts from a tree, or from nothing if the id is zero. Read returns
// the body of a tree.
func NewDraft(tree ID, read func(ID) []byte) *Draft {
	d := &Draft{read: read, was: tree}
	if tree != (ID{}) {
		d.body = read(tree)
	}
	return d
}

// Entries yields the entries at the top. They are valid until the next change.
func (d *Draft) Entries() iter.Seq[TreeEntry] { return TreeEntries(d.body) }

func (d *Draft) entry(name string) TreeEntry {
	for e := range d.Entries() {
		if string(e.Name) == name {
			return e
		}
	}
	return TreeEntry{}
}

// Folder returns the folder of that name at the top, or nil. It must not be
// changed except through d.
func (d *Draft) Folder(name string) *Draft {
	if d.folders[name] == nil {
		e := d.entry(name)
		if e.Type() != Tree {
			return nil
		}
		if d.folders == nil {
			d.folders = map[string]*Draft{}
		}
		d.folders[name] = NewDraft(e.ID, d.read)
	}
	return d.folders[name]
}

// File returns the mode and the id of a file, or zeros if there is none.
func (d *Draft) File(path string) (mode string, id ID) {
	name, rest, nested := strings.Cut(path, "/")
	if nested {
		if folder := d.Folder(name); folder != nil {
			return folder.File(rest)
		}
	} else if e := d.entry(name); e.Type() == Blob {
		return string(e.Mode), e.ID
	}
	return "", ID{}
}

// Put adds or replaces a file, in place of whatever is in its way. With no mode
// it removes the file, and the folders that this leaves empty.
func (d *Draft) Put(path, mode string, id ID) {
	name, rest, nested := strings.Cut(path, "/")
	if !nested {
		delete(d.folders, name)
		d.set(name, mode, id)
		return
	}
	if d.Folder(name) == nil {
		d.set(name, folderMode, ID{})
	}
	d.own()
	d.Folder(name).Put(rest, mode, id)
	if len(d.folders[name].body) == 0 {
		d.Put(name, "", ID{})
	}
}

func (d *Draft) own() {
	if !d.changed {
		d.body, d.changed = slices.Clone(d.body), true
	}
}

func (d *Draft) set(name, mode string, id ID) {
	d.own()
	start, end := d.locate(func(e TreeEntry) bool { return string(e.Name) == name })
	if end-start != len(mode)+len(name)+2+len(id) { // Otherwise it keeps its type, and so its place.
		d.body = slices.Delete(d.body, start, end)
		if mode == "" {
			return
		}
		added := TreeEntry{Mode: []byte(mode), Name: []byte(name)}
		start, _ = d.locate(func(e TreeEntry) bool { return e.compare(added) > 0 })
		end = start
	}
	d.body = slices.Replace(d.body, start, end, append([]byte(mode+" "+name+"\x00"), id[:]...)...)
}

// locate returns where the first entry that matches lies, or else the end.
func (d *Draft) locate(matches func(TreeEntry) bool) (start, end int) {
	for start < len(d.body) {
		e, rest := cutEntry(d.body[start:])
		if end = len(d.body) - len(rest); matches(e) {
			return start, end
		}
		start = end
	}
	return start, start
}

// Write hands each changed tree to store, children first, with the id of the
// tree that it replaces, and returns the top one's id. It ends the draft.
func (d *Draft) Write(store func(body []byte, replaces ID) ID) ID {
	if !d.changed {
		return d.was
	}
	for rest := d.body; len(rest) > 0 && len(d.folders) > 0; {
		var e TreeEntry
		e, rest = cutEntry(rest)
		if folder := d.folders[string(e.Name)]; folder != nil {
			id := folder.Write(store)
			copy(d.body[len(d.body)-len(rest)-len(id):], id[:])
		}
	}
	return store(d.body, d.was)
}
