package packer

import (
	"bytes"
	"fmt"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// Small pushes can nest any number of trees, of tens of megabytes each. A listPlan
// recurses, so it gives way to a bitmapPlan at these bounds: on the trees that it is
// inside, and on the entries that it holds.
const (
	maxPlanDepth   = 4096
	maxPathBytes   = 32 << 20
	maxPlanEntries = 4 * maxPlanObjects
)

// readTree returns the body of a tree. The zero id reads as an empty one.
func (j *job) readTree(id git.ID) ([]byte, error) {
	if err := cost.Check(j.ctx); err != nil || id.IsZero() {
		return nil, err
	}
	body, err := j.guide.readTree(j.Objects, id)
	j.rereads.Note(id, len(body))
	return body, err
}

// A comparison is a tree and up to two other versions of it.
type comparison struct {
	tree git.ID
	olds [2]git.ID // zero where there is none
}

func (c comparison) unchanged() bool { return c.tree == c.olds[0] || c.tree == c.olds[1] }

// compare looks at one level of a tree. It calls changed for each tree or blob
// that no old version has under the same name, giving it the versions that they
// do have. If removed is not nil, it is called for what the old versions have
// under names that are gone.
//
// Old versions only save work. One large folder can be the old version of any number of small ones, so
// once too much has been read again they are taken to be empty.
func (j *job) compare(c comparison, changed func(git.TreeEntry, comparison) error, removed func(git.TreeEntry)) error {
	body, err := j.readTree(c.tree)
	if err != nil {
		return err
	}
	var olds [2]cursor
	for i, id := range c.olds {
		var old []byte
		if !j.rereads.Spent() {
			if old, err = j.readTree(id); err != nil {
				return err
			}
		}
		olds[i] = cursor{git.NewTreeCursor(id.Hash(), old), removed}
	}
	treeBytes := len(body) + len(olds[0].Rest) + len(olds[1].Rest)
	j.pathBytes += treeBytes
	defer func() { j.pathBytes -= treeBytes }()
	for it := (cursor{TreeCursor: git.NewTreeCursor(c.tree.Hash(), body)}); it.skipSame(&olds); {
		entry, raw := it.Peek()
		if raw == nil {
			return fmt.Errorf("tree %s is malformed", c.tree)
		}
		it.Rest = it.Rest[len(raw):]
		next := comparison{entry.ID, [2]git.ID{olds[0].seek(entry, raw), olds[1].seek(entry, raw)}}
		if entry.Mode.Type() != git.TypeCommit && !next.unchanged() {
			if err := changed(entry, next); err != nil {
				return err
			}
		}
	}
	olds[0].finish()
	olds[1].finish()
	return nil
}

// A cursor is a place in the body of a tree.
type cursor struct {
	git.TreeCursor
	removed func(git.TreeEntry)
}

// skipSame moves all the cursors past the entries that they have next in common, and
// reports whether c has any left. Nearly all entries go this way, unparsed.
func (c *cursor) skipSame(olds *[2]cursor) bool {
	const step = 32
	agrees := func(old []byte, at int) bool {
		return at+step <= min(len(c.Rest), len(old)) && [step]byte(c.Rest[at:]) == [step]byte(old[at:])
	}
	same := 0
	for agrees(olds[0].Rest, same) && (len(olds[1].Rest) == 0 || agrees(olds[1].Rest, same)) {
		same += step
	}
	end := 0
	for {
		name := bytes.IndexByte(c.Rest[end:same], 0)
		if name < 0 || end+name+1+c.Hash.Size() > same {
			break
		}
		end += name + 1 + c.Hash.Size()
	}
	c.Rest, olds[0].Rest = c.Rest[end:], olds[0].Rest[end:]
	olds[1].Rest = olds[1].Rest[min(end, len(olds[1].Rest)):]
	return len(c.Rest) > 0
}

// seek moves past the name of entry, whose bytes are raw, and returns the id of
// the object of that name and type, or zero.
func (c *cursor) seek(entry git.TreeEntry, raw []byte) git.ID {
	for len(c.Rest) > 0 {
		if bytes.HasPrefix(c.Rest, raw) {
			c.Rest = c.Rest[len(raw):]
			return entry.ID
		}
		old, oldRaw := c.Peek()
		order := old.Compare(entry)
		if oldRaw == nil || order > 0 {
			break
		}
		c.Rest = c.Rest[len(oldRaw):]
		if order == 0 && old.Mode.Type() == entry.Mode.Type() {
			return old.ID
		}
		if c.removed != nil {
			c.removed(old)
		}
	}
	return git.ID{}
}

func (c *cursor) finish() {
	for it := git.IterTree(c.Hash, c.Rest); c.removed != nil && it.Next(); {
		c.removed(it.Entry)
	}
}
