package packer

import (
	"slices"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
)

// A server keeps up to maxOutlines, for all repositories and filters. Apart from
// the newest, they have at most maxOutlinedObjects in all.
const (
	maxOutlines        = 64
	maxOutlinedObjects = 1 << 19
)

// An outline is the snapshot of some recent commit, at about 35 bytes an object.
// The snapshots of other commits are nearly the same, so each is worked out as a
// selection from the outline, plus the few objects that the outline lacks. That
// reads only the trees that differ. Any outline gives the right answer, even one
// of a commit that has since been collected.
type outline struct {
	owner  Owner
	filter Filter
	idList // trees, and then blobs
	// Tree i names the objects children[firstChild[i]:firstChild[i+1]].
	firstChild, children []int32
	chunks               []chunk

	// strays counts the objects that snapshots have needed and not found here.
	strays atomic.Int64
	tags   atomic.Pointer[siftedTags]
}

// siftedTags is a repository's tags, and the few that point into an outline.
type siftedTags struct{ all, inside []Tag }

func (j *job) newOutline(tree git.ID) (*outline, error) {
	o := &outline{owner: j.Owner, filter: j.Filter, firstChild: []int32{0}}
	s := snapshot{job: j, idList: &o.idList}
	if err := s.addTree(tree, j.Filter); err != nil {
		return nil, err
	}
	o.children = make([]int32, 0, len(o.ids))
	for _, l := range s.opened {
		for _, ids := range [][]git.ID{l.trees, l.blobs} {
			for _, id := range ids {
				if i := o.index(id); i >= 0 {
					o.children = append(o.children, int32(i))
				}
			}
		}
		o.firstChild = append(o.firstChild, int32(len(o.children)))
	}
	o.chunks = cutChunks(o.ids)
	return o, nil
}

// tagsInto returns those of all that point into the outline. Nearly all tags
// point at commits, and that need be found out only once for each list of them.
func (o *outline) tagsInto(all []Tag) []Tag {
	if len(all) == 0 {
		return nil
	}
	tags := o.tags.Load()
	if tags == nil || len(tags.all) != len(all) || &tags.all[0] != &all[0] {
		tags = &siftedTags{all, tagsInto(&o.idList, all)}
		o.tags.Store(tags)
	}
	return tags.inside
}

// isWorn reports whether strays have cost about as much as a new outline would.
func (o *outline) isWorn() bool { return o.strays.Load() > int64(len(o.ids)) }

// An Owner stands for one repository, whose outlines no other may use.
type Owner uint64

type outlines struct {
	mu     sync.Mutex
	recent []*outline // most recently used first
}

// selection returns an empty selection from an outline that is likely to suit
// tree. If there is none, it makes that of tree itself.
func (c *outlines) selection(j *job, tree git.ID) (_ *selection, err error) {
	o := c.get(j.Owner, j.Filter)
	reused := o != nil
	if !reused {
		if o, err = j.newOutline(tree); err != nil {
			return nil, err
		}
		c.put(o)
	}
	return &selection{outline: o, reused: reused, chosen: make([]bool, len(o.ids))}, nil
}

func (c *outlines) get(owner Owner, filter Filter) *outline {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, o := range c.recent {
		switch {
		case o.owner != owner || o.filter != filter:
		case o.isWorn():
			o.strays.Store(0) // Others use it until the caller has made the next.
			return nil
		default:
			c.recent = slices.Insert(slices.Delete(c.recent, i, i+1), 0, o)
			return o
		}
	}
	return nil
}

func (c *outlines) put(o *outline) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept, objects := []*outline{o}, 0
	for _, old := range c.recent {
		if old.owner == o.owner && old.filter == o.filter {
			continue
		}
		if objects += len(old.ids); objects <= maxOutlinedObjects && len(kept) < maxOutlines {
			kept = append(kept, old)
		}
	}
	c.recent = kept
}

// A selection is some objects of an outline, and all in it that they lead to.
// A nil selection has no outline, and stays empty.
type selection struct {
	outline *outline
	// reused means that the outline was made for an earlier clone.
	reused bool
	chosen []bool
	count  int
	unread []int32 // chosen, while their children may not be
}

func (s *selection) len() int {
	if s == nil {
		return 0
	}
	return s.count
}

func (s *selection) index(id git.ID) int {
	if s == nil {
		return -1
	}
	return s.outline.index(id)
}

func (s *selection) has(id git.ID) bool {
	i := s.index(id)
	return i >= 0 && s.chosen[i]
}

// choose adds id and all that is under it, and reports whether the outline has it.
func (s *selection) choose(id git.ID) bool {
	i := s.index(id)
	if i < 0 {
		return false
	}
	o := s.outline
	for s.chooseOne(int32(i)); len(s.unread) > 0; {
		tree := s.unread[len(s.unread)-1]
		s.unread = s.unread[:len(s.unread)-1]
		for _, child := range o.children[o.firstChild[tree]:o.firstChild[tree+1]] {
			s.chooseOne(child)
		}
	}
	return true
}

func (s *selection) chooseOne(i int32) {
	if s.chosen[i] {
		return
	}
	s.chosen[i] = true
	s.count++
	if isTree := int(i) < len(s.outline.firstChild)-1; isTree {
		s.unread = append(s.unread, i)
	}
}
