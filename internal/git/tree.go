package git

import (
	"bytes"
	"cmp"
	"errors"
	"strconv"
)

// A Mode is the kind and permissions of a tree entry.
type Mode uint32

// The modes that Git writes. Old histories have other permissions too.
const (
	ModeTree       Mode = 0o040000
	ModeFile       Mode = 0o100644
	ModeExecutable Mode = 0o100755
	ModeSymlink    Mode = 0o120000
	ModeGitlink    Mode = 0o160000

	modeKind Mode = 0o170000
	maxMode  Mode = 0o177777
)

// Canonical returns the mode that Git takes m for, which is one of the five above.
func (m Mode) Canonical() Mode {
	switch kind := m & modeKind; {
	case kind == ModeTree, kind == ModeSymlink:
		return kind
	case kind != ModeFile&modeKind:
		return ModeGitlink
	case m&0o100 != 0:
		return ModeExecutable
	}
	return ModeFile
}

// Type returns the type of object that an entry names. For a submodule that is
// TypeCommit, and the commit belongs to another repository.
func (m Mode) Type() Type {
	switch m & modeKind {
	case ModeTree:
		return TypeTree
	case ModeFile & modeKind, ModeSymlink:
		return TypeBlob
	}
	return TypeCommit
}

// A TreeEntry is one name in a tree. Name aliases the tree's body.
type TreeEntry struct {
	Mode Mode
	Name []byte
	ID   ID
}

// Append appends the entry as a tree's body holds it.
func (e TreeEntry) Append(h Hash, dst []byte) []byte {
	dst = append(strconv.AppendUint(dst, uint64(e.Mode), 8), ' ')
	dst = append(append(dst, e.Name...), 0)
	return h.Append(dst, e.ID)
}

// Compare orders entries as a tree does: by name, as if a slash followed the
// name of each subtree.
func (e TreeEntry) Compare(other TreeEntry) int {
	n := min(len(e.Name), len(other.Name))
	if c := bytes.Compare(e.Name[:n], other.Name[:n]); c != 0 {
		return c
	}
	return cmp.Compare(e.sortByte(n), other.sortByte(n))
}

func (e TreeEntry) sortByte(i int) byte {
	switch {
	case i < len(e.Name):
		return e.Name[i]
	case e.Mode&modeKind == ModeTree:
		return '/'
	}
	return 0
}

var errTreeEntry = errors.New("malformed tree entry")

// A TreeIter steps through a tree without allocating:
//
//	it := git.IterTree(hash, body)
//	for it.Next() {
//		use(it.Entry)
//	}
//	return it.Err()
type TreeIter struct {
	Entry TreeEntry
	hash  Hash
	rest  []byte
	err   error
}

// IterTree returns an iterator that stands before the first entry of body.
func IterTree(h Hash, body []byte) TreeIter { return TreeIter{hash: h, rest: body} }

// Next moves to the next entry, and reports whether there is one.
func (it *TreeIter) Next() bool {
	b := it.rest
	if len(b) == 0 {
		return false
	}
	var mode Mode
	i := 0
	for ; i < len(b) && mode <= maxMode && b[i]-'0' < 8; i++ {
		mode = mode<<3 | Mode(b[i]-'0')
	}
	end := i + bytes.IndexByte(b[i:], 0)
	if i == 0 || end < i+2 || b[i] != ' ' || len(b) < end+1+it.hash.Size() {
		it.rest, it.err = nil, errTreeEntry
		return false
	}
	it.Entry.Mode, it.Entry.Name, it.Entry.ID = mode, b[i+1:end:end], it.hash.ID(b[end+1:])
	it.rest = b[end+1+it.hash.Size():]
	return true
}

// Rest returns the part of the body that follows Entry.
func (it *TreeIter) Rest() []byte { return it.rest }

// Err returns the reason why Next stopped before the end of the tree, if any.
func (it *TreeIter) Err() error { return it.err }

// CompareTrees calls fn, in order, for each name at which the bodies of two trees differ, with what each has there. An absent
// entry has no Name, and a folder is never paired with a file. If a tree is out of order, entries that both have may be passed too.
// What the two have in common is not checked, so one must be known to be well formed.
func CompareTrees(h Hash, before, after []byte, fn func(before, after TreeEntry) error) error {
	old, it := NewTreeCursor(h, before), IterTree(h, after)
	for {
		same := sameEntries(h.Size(), old.Rest, it.rest)
		old.Rest, it.rest = old.Rest[same:], it.rest[same:]
		rest := it.rest
		if !it.Next() {
			break
		}
		if err := old.pair(rest[:len(rest)-len(it.rest)], it.Entry, fn); err != nil {
			return err
		}
	}
	for rest := IterTree(h, old.Rest); rest.Next(); {
		if err := fn(rest.Entry, TreeEntry{}); err != nil {
			return err
		}
	}
	return it.Err()
}

// ChangedEntries calls fn for each entry of tree that base, an earlier version
// of it, does not hold with the same name, mode and id. base may be nil.
func ChangedEntries(h Hash, base, tree []byte, fn func(TreeEntry) error) error {
	return CompareTrees(h, base, tree, func(_, e TreeEntry) error {
		if e.Name == nil {
			return nil
		}
		return fn(e)
	})
}

// sameEntries returns the length of the entries with which two trees both begin. It only finds
// where each ends, which is several times as fast as parsing it.
func sameEntries(idBytes int, base, tree []byte) (length int) {
	const stepBytes = 128
	same, limit := 0, min(len(base), len(tree))
	for same+stepBytes <= limit && string(base[same:same+stepBytes]) == string(tree[same:same+stepBytes]) {
		same += stepBytes
	}
	if same > 0 && len(base) == len(tree) && len(tree)-same < stepBytes && bytes.Equal(base[same:], tree[same:]) {
		return len(tree)
	}
	for {
		nameEnd := bytes.IndexByte(tree[length:same], 0)
		if nameEnd < 0 || length+nameEnd+1+idBytes > same {
			return length
		}
		length += nameEnd + 1 + idBytes
	}
}

// A TreeCursor is a place in a tree that is being compared with another. It parses no entry
// twice, since one entry can take megabytes, and be looked at for each entry of the other tree.
type TreeCursor struct {
	// Rest is the body from the next entry on. It may only be cut at its start, at the end of an entry.
	Rest []byte
	Hash Hash
	// next is what Peek last found, when Rest had peekedAt bytes.
	next     TreeEntry
	nextRaw  []byte
	peekedAt int
}

// NewTreeCursor returns a cursor at the first entry of body.
func NewTreeCursor(h Hash, body []byte) TreeCursor {
	return TreeCursor{Rest: body, Hash: h, peekedAt: -1}
}

// Peek returns the next entry and its bytes, which are nil at the end, or if it is malformed.
func (c *TreeCursor) Peek() (TreeEntry, []byte) {
	if c.peekedAt != len(c.Rest) {
		c.next, c.nextRaw, c.peekedAt = TreeEntry{}, nil, len(c.Rest)
		if it := IterTree(c.Hash, c.Rest); it.Next() {
			c.next, c.nextRaw = it.Entry, c.Rest[:len(c.Rest)-len(it.rest)]
		}
	}
	return c.next, c.nextRaw
}

// pair consumes the entries that do not sort after e, whose encoding is raw, and calls fn for the differences.
func (c *TreeCursor) pair(raw []byte, e TreeEntry, fn func(before, after TreeEntry) error) error {
	for !bytes.HasPrefix(c.Rest, raw) {
		next, nextRaw := c.Peek()
		order := next.Compare(e)
		if nextRaw == nil || order > 0 {
			return fn(TreeEntry{}, e)
		}
		c.Rest = c.Rest[len(nextRaw):]
		if order == 0 {
			return fn(next, e)
		}
		if err := fn(next, TreeEntry{}); err != nil {
			return err
		}
	}
	c.Rest = c.Rest[len(raw):]
	return nil
}
