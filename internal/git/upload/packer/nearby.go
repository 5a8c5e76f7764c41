package packer

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// These bound what a nearby holds, and the trees that it learns from.
const (
	maxNearbyIDs       = 1 << 16
	maxNearbyTreeBytes = 1 << 20
)

// A nearby knows the numbers of what is named along the paths that a plan has gone down. A lookup by id reads a block of
// the slots and one of the ids, anywhere in a large layer. A folder's own entry and children give all its numbers from two blocks.
type nearby struct {
	idList
	numbers []int32
	// like has, for a young tree, the number of the tree that the snapshot pack has at its path.
	like map[git.ID]int
}

func (n *nearby) number(id git.ID) int {
	if n == nil {
		return -1
	}
	if i := n.index(id); i >= 0 {
		return int(n.numbers[i])
	}
	return -1
}

func (n *nearby) heapBytes() int {
	if n == nil {
		return 0
	}
	return cap(n.ids) * (git.MaxIDBytes + 24)
}

// followPaths is for a plan that takes little of a large tree. Until end is called, the job reads trees down from the root.
func (s *selection) followPaths(j *job, root git.ID) (end func()) {
	if s != nil && s.snapshot[0].blocks != nil {
		j.guide, s.nearby = s, &nearby{like: map[git.ID]int{}}
		if s.number(root) < 0 {
			s.nearby.like[root] = s.snapshot[len(s.snapshot)-1].first
		}
		// A young object is made from an earlier version, which is nearby.
		var turn Mutex // The layers' readers are for one goroutine, and a gathering has many.
		j.Objects = j.Objects.WithShortcut(func(id git.ID) []byte {
			if turn.Acquire(j.ctx) != nil {
				return nil
			}
			defer turn.Release()
			return s.entry(s.find(id))
		})
	}
	return func() { j.guide = nil }
}

// readTree returns the body of a tree, and notes the numbers of what that names.
func (s *selection) readTree(objects *pack.Set, id git.ID) (body []byte, err error) {
	var old []byte
	if s != nil && len(s.nearby.ids) < maxNearbyIDs {
		if number, isYoung := s.nearby.like[id]; isYoung {
			old = s.learnFrom(number)
		} else if body = s.learnFrom(s.find(id)); body != nil {
			return body, nil
		}
	}
	if body, err = objects.ReadNamed(id); old != nil {
		s.nearby.pair(id.Hash(), body, old)
	}
	return body, err
}

// pair notes which of a young tree's folders are young too, and what they were.
func (n *nearby) pair(hash git.Hash, body, old []byte) {
	olds := cursor{TreeCursor: git.NewTreeCursor(hash, old)}
	for it := git.NewTreeCursor(hash, body); ; {
		entry, raw := it.Peek()
		if raw == nil {
			return
		}
		it.Rest = it.Rest[len(raw):]
		if was := n.number(olds.seek(entry, raw)); was >= 0 && entry.Mode.Type() == git.TypeTree && !n.has(entry.ID) {
			n.like[entry.ID] = was
		}
	}
}

// learnFrom notes the children of a tree of the snapshot pack, and returns its body. That is nil if it cannot be had cheaply.
func (s *selection) learnFrom(number int) []byte {
	if number < 0 {
		return nil
	}
	k, i := s.locate(number)
	l := s.snapshot[k]
	r := l.row(i)
	if i >= l.trees || r.end-r.start > maxNearbyTreeBytes {
		return nil
	}
	entry := l.entry(r)
	h, n, err := pack.ParseHeader(l.hash, entry)
	if err != nil || h.Size > maxNearbyTreeBytes {
		return nil
	}
	body, children := make([]byte, h.Size), l.children(r)
	if _, err := pack.Inflate(body, entry[n:]); err != nil {
		return nil
	}
	for it := git.IterTree(l.hash, body); it.Next() && len(children) > 0; {
		if !l.lists(it.Entry.Mode.Type()) {
			continue
		}
		if s.nearby.add(it.Entry.ID) {
			s.nearby.numbers = append(s.nearby.numbers, int32(le.Uint32(children)))
		}
		children = children[4:]
	}
	return body
}
