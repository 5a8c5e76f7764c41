package gen

import (
	"fmt"
	"slices"
	"sync"

	"kedge.dev/kedge/lab/wire"
)

// An index lists a history's objects in the order in which they arrived: each
// commit after its parents, first parents first, and with it the trees and
// blobs that were new. So all that an old tip of the default branch reaches is
// a prefix of the list, and what a fetch needs is a range of it. What only the
// other refs reach comes last.
type index struct {
	source   source
	objects  []indexed
	numbers  map[wire.ID]int32 // places in objects
	commits  map[wire.ID]*Commit
	mainline []*Commit // the tip's first parents, oldest first, and the tip
	refs     []ownRef
	// trees has the bodies that [reader.keptBody] has read.
	trees sync.Map
}

type indexed struct {
	id   wire.ID
	kind wire.Type
	// base is the number of the version that it replaced, or -1.
	base int32
}

// An ownRef is a branch or tag that came with the history, and how many objects
// the index had once it was added.
type ownRef struct {
	Ref
	objects int
}

func newIndex(from source, tip wire.ID, refs []Ref) (*index, error) {
	x := &index{source: from, numbers: map[wire.ID]int32{}, commits: map[wire.ID]*Commit{}}
	if err := x.addHistory(tip); err != nil {
		return nil, err
	}
	x.setMainline(tip)
	for _, ref := range refs {
		if err := x.addTarget(ref.ID); err != nil {
			return nil, fmt.Errorf("%s: %w", ref.Name, err)
		}
		x.refs = append(x.refs, ownRef{ref, len(x.objects)})
	}
	return x, nil
}

func (x *index) setMainline(tip wire.ID) {
	for c := x.commits[tip]; c != nil; c = c.Parent {
		x.mainline = append(x.mainline, c)
	}
	slices.Reverse(x.mainline)
}

// add reports whether the object was new.
func (x *index) add(id wire.ID, kind wire.Type, replaces wire.ID) bool {
	if _, ok := x.numbers[id]; ok {
		return false
	}
	base, ok := x.numbers[replaces]
	if !ok || x.objects[base].kind != kind {
		base = -1
	}
	x.numbers[id], x.objects = int32(len(x.objects)), append(x.objects, indexed{id, kind, base})
	return true
}

// addTarget adds what a ref or a tag points at.
func (x *index) addTarget(id wire.ID) error {
	kind, body, err := x.source.Read(id)
	switch {
	case err != nil:
		return err
	case kind == wire.Commit:
		return x.addHistory(id)
	case kind == wire.Tree:
		return x.addTree(id, wire.ID{})
	}
	x.add(id, kind, wire.ID{})
	if kind == wire.Blob {
		return nil
	}
	tag, err := wire.ParseHeader(body)
	if err != nil {
		return err
	}
	return x.addTarget(tag.Target)
}

func (x *index) addHistory(tip wire.ID) error {
	type pending struct {
		id     wire.ID
		header *wire.Header
	}
	for stack := []pending{{id: tip}}; len(stack) > 0 && x.commits[tip] == nil; {
		top := &stack[len(stack)-1]
		if top.header == nil {
			_, body, err := x.source.Read(top.id)
			if err != nil {
				return err
			}
			header, err := wire.ParseHeader(body)
			if err != nil {
				return fmt.Errorf("commit %s: %w", top.id, err)
			}
			header.Message, top.header = nil, &header
		}
		if i := slices.IndexFunc(top.header.Parents, func(id wire.ID) bool { return x.commits[id] == nil }); i >= 0 {
			stack = append(stack, pending{id: top.header.Parents[i]})
			continue
		}
		if err := x.addCommit(top.id, top.header); err != nil {
			return err
		}
		stack = stack[:len(stack)-1]
	}
	return nil
}

func (x *index) addCommit(id wire.ID, header *wire.Header) error {
	c := x.link(id, header)
	x.add(id, wire.Commit, wire.ID{})
	err := x.addTree(c.tree, c.parentTree())
	c.objects = len(x.objects)
	return err
}

// link adds a commit to the graph, which must have its parents.
func (x *index) link(id wire.ID, header *wire.Header) *Commit {
	c := &Commit{ID: id, Time: header.Time, tree: header.Target}
	for i, parent := range header.Parents {
		if i == 0 {
			c.Parent, c.height = x.commits[parent], x.commits[parent].height+1
		} else {
			c.merged = append(c.merged, x.commits[parent])
		}
	}
	x.commits[id] = c
	c.commits = len(x.commits)
	return c
}

// addTree needs all that the replaced tree reaches to be in the index.
func (x *index) addTree(id, replaces wire.ID) (err error) {
	isNew := x.add(id, wire.Tree, replaces)
	if !isNew {
		return nil
	}
	var before, after []byte
	if replaces != (wire.ID{}) {
		if _, before, err = x.source.Read(replaces); err != nil {
			return err
		}
	}
	if _, after, err = x.source.Read(id); err != nil {
		return err
	}
	for was, now := range wire.DiffTrees(before, after) {
		if now.Type() == wire.Blob {
			x.add(now.ID, wire.Blob, was.ID)
		} else if now.Type() == wire.Tree {
			if err := x.addTree(now.ID, was.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

// body returns an object of the history, or nothing for the zero id. The source
// is the lab's own, and was whole when it was indexed, so a failure here means
// that the machine has failed.
func (x *index) body(id wire.ID) []byte {
	if id == (wire.ID{}) {
		return nil
	}
	_, body, err := x.source.Read(id)
	if err != nil {
		panic(fmt.Errorf("read the history: %w", err))
	}
	return body
}

// diffFiles calls visit for each file in which two trees differ.
func (x *index) diffFiles(folder string, before, after wire.ID, visit func(path string, was, now wire.TreeEntry)) {
	for was, now := range wire.DiffTrees(x.body(before), x.body(after)) {
		named := now
		if now.Mode == nil {
			named = was
		}
		if path := folder + string(named.Name); named.Type() == wire.Tree {
			x.diffFiles(path+"/", was.ID, now.ID, visit)
		} else if was.Type() != wire.Commit && now.Type() != wire.Commit {
			visit(path, was, now)
		}
	}
}
