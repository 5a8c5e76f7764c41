package packer

import (
	"slices"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
)

// A server keeps up to maxObjectLists, for all repositories and filters. Apart from
// the newest, they have at most maxListedObjects in all.
const (
	maxObjectLists   = 64
	maxListedObjects = 1 << 19
)

// An objectList holds the ids of the snapshot of some recent commit, at about 35 bytes
// an object. The snapshots of other commits are nearly the same, so each is worked
// out as a selection from the list, plus the few objects that the list lacks. That
// reads only the trees that differ. Any list gives the right answer, even that of
// a commit that has since been collected.
type objectList struct {
	owner  Owner
	filter Filter
	idList // trees, and then blobs
	// Tree i names the objects children[firstChild[i]:firstChild[i+1]].
	firstChild, children []int32
	chunks               []chunk

	// misses counts the objects that snapshots have needed and not found here.
	misses atomic.Int64
	tags   atomic.Pointer[tagSubset]
}

// tagSubset is a repository's tags, and the few that point into an object list.
type tagSubset struct{ all, inside []Tag }

func (j *job) newObjectList(tree git.ID) (*objectList, error) {
	o := &objectList{owner: j.Owner, filter: j.Filter, firstChild: []int32{0}}
	s := treeAdder{job: j, idList: &o.idList}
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

// tagsInto returns those of all that point into the object list. Nearly all tags
// point at commits, so the result is cached for each slice of them.
func (o *objectList) tagsInto(all []Tag) []Tag {
	if len(all) == 0 {
		return nil
	}
	tags := o.tags.Load()
	if tags == nil || len(tags.all) != len(all) || &tags.all[0] != &all[0] {
		tags = &tagSubset{all, tagsInto(&o.idList, all)}
		o.tags.Store(tags)
	}
	return tags.inside
}

// isStale reports whether misses have cost about as much as a new object list would.
func (o *objectList) isStale() bool { return o.misses.Load() > int64(len(o.ids)) }

// An Owner stands for one repository, whose object lists no other may use.
type Owner uint64

type objectLists struct {
	mu     sync.Mutex
	recent []*objectList // most recently used first
}

// selection returns an empty selection from an object list that is likely to suit
// tree. If there is none, it makes that of tree itself.
func (c *objectLists) selection(j *job, tree git.ID) (_ *selection, err error) {
	o := c.get(j.Owner, j.Filter)
	reused := o != nil
	if !reused {
		if o, err = j.newObjectList(tree); err != nil {
			return nil, err
		}
		c.put(o)
	}
	return &selection{objectList: o, reused: reused, chosen: make([]bool, len(o.ids))}, nil
}

func (c *objectLists) get(owner Owner, filter Filter) *objectList {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, o := range c.recent {
		switch {
		case o.owner != owner || o.filter != filter:
		case o.isStale():
			o.misses.Store(0) // Others use it until the caller has made the next.
			return nil
		default:
			c.recent = slices.Insert(slices.Delete(c.recent, i, i+1), 0, o)
			return o
		}
	}
	return nil
}

func (c *objectLists) put(o *objectList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept, objects := []*objectList{o}, 0
	for _, old := range c.recent {
		if old.owner == o.owner && old.filter == o.filter {
			continue
		}
		objects += len(old.ids)
		if objects <= maxListedObjects && len(kept) < maxObjectLists {
			kept = append(kept, old)
		}
	}
	c.recent = kept
}

// A selection is some objects of an object list, and all in it that they lead to.
// A nil selection has no object list, and stays empty.
type selection struct {
	objectList *objectList
	// reused means that the object list was made for an earlier clone.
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
	return s.objectList.index(id)
}

func (s *selection) has(id git.ID) bool {
	i := s.index(id)
	return i >= 0 && s.chosen[i]
}

// choose adds id and all that is under it, and reports whether the object list has it.
func (s *selection) choose(id git.ID) bool {
	i := s.index(id)
	if i < 0 {
		return false
	}
	o := s.objectList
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
	if isTree := int(i) < len(s.objectList.firstChild)-1; isTree {
		s.unread = append(s.unread, i)
	}
}
