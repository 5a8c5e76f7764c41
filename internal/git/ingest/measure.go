package ingest

import (
	"errors"
	"math"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

const (
	// minReadBytes is the least that the reading of a tree counts as.
	minReadBytes = 4 << 10
	// maxRemembered bounds the trees that checkExtents keeps track of.
	maxRemembered = 1 << 20
	// measureStride is the number of links between two checks that the push is still wanted.
	measureStride = 4096
)

// A visit is an entry that waits for the measures of what it names.
type visit struct {
	ref entryRef
	// next is the link to look at, or -1 for the delta base.
	next int32
}

// measure gives each new commit its level and each new tree its extent. It keeps
// its own stack, as a history can be millions of commits long.
//
// Only the changed entries of a tree that came as a delta were recorded, so it
// inherits its base's extent. An extent is therefore an upper bound: see checkExtents.
func (j *job) measure() error {
	stack, err := scratch.Make[visit](j.space, len(j.entries))
	if err != nil {
		return err
	}
	steps := 0
	for _, ref := range j.chosen[:j.ids.Len()] {
		for todo := j.begin(stack[:0], ref); len(todo) > 0; steps++ {
			if steps%measureStride == measureStride-1 {
				if err := cost.Check(j.ctx); err != nil {
					return err
				}
			}
			top := &todo[len(todo)-1]
			e := j.entry(top.ref)
			if int(top.next) == e.linkCount() {
				e.measuring, todo = false, todo[:len(todo)-1]
				continue
			}
			first, err := j.measureLink(e, int(top.next))
			if err != nil {
				return err
			}
			if first != 0 {
				todo = j.begin(todo, first)
			} else {
				top.next++
			}
		}
		if e := j.entry(ref); e.extent.Check(j.Admitted.For(e.id)) != nil {
			j.suspects = append(j.suspects, e.id)
			if len(j.suspects) > maxRemembered {
				return refuse("the pack has too many trees that may be too deep; " + InParts)
			}
		}
	}
	return nil
}

func (j *job) begin(todo []visit, ref entryRef) []visit {
	e := j.entry(ref)
	if e.visited || (e.typ != git.TypeCommit && e.typ != git.TypeTree) {
		return todo
	}
	e.visited, e.measuring = true, true
	if e.typ == git.TypeCommit {
		e.level = 1
		return append(todo, visit{ref, 1}) // Link 0 is its tree.
	}
	return append(todo, visit{ref, -1})
}

// measureLink adds one link to the measure of e, unless it returns an entry that
// has to be measured first.
func (j *job) measureLink(e *entry, n int) (first entryRef, err error) {
	var l link
	switch {
	case n >= 0:
		l = j.linkAt(e, n)
	case e.base != 0:
		l = link{id: j.entry(e.base).id, typ: git.TypeTree}
	case e.isDelta:
		h, _ := j.parse(e)
		l = link{id: h.BaseID, typ: git.TypeTree}
	}
	var o pack.Object
	if l.typ == e.typ {
		if o, first, err = j.measureOf(l.id); first != 0 || err != nil {
			return first, err
		}
	}
	switch {
	case e.typ == git.TypeCommit:
		e.level = max(e.level, o.Level+1)
	case n < 0:
		e.extent = e.extent.Max(o.Extent)
	default:
		e.extent = e.extent.Max(o.Extent.Under(int(l.nameBytes)))
	}
	return 0, nil
}

func (j *job) measureOf(id git.ID) (o pack.Object, first entryRef, err error) {
	n, pushed := j.ids.Find(id)
	if !pushed {
		o, err = j.stored.Get(id)
		return o, 0, err
	}
	switch e := j.entry(j.chosen[n]); {
	case !e.visited:
		return o, j.chosen[n], nil
	case e.measuring:
		return pack.Object{Extent: unknownExtent}, 0, nil
	default:
		return pack.Object{Level: e.level, Extent: e.extent}, 0, nil
	}
}

// unknownExtent is that of a tree that came as a delta on one that contains it.
var unknownExtent = git.Extent{Depth: math.MaxUint16, PathBytes: math.MaxUint16}

// A subtree is a tree, the extent of the path that leads to it, and the checks that
// are waived for the tree at which that path starts.
type subtree struct {
	tree   git.ID
	path   git.Extent
	waived git.Rules
}

// checkExtents refuses a new tree with paths that no client can use. Nearly all
// trees pass on their upper bound alone. The others are read, and so is each of
// their subtrees whose bound does not pass.
func (j *job) checkExtents(set *pack.Set) error {
	cleared := map[subtree]bool{}
	for _, id := range j.suspects {
		err := j.checkSubtree(set, subtree{tree: id, waived: j.Admitted.For(id)}, cleared)
		_, isFault := errors.AsType[*git.Fault](err)
		if _, isLimit := errors.AsType[git.LimitError](err); isFault || isLimit {
			return refuseObject(git.TypeTree, id, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkSubtree recurses no deeper than the limits that it enforces.
func (j *job) checkSubtree(set *pack.Set, at subtree, cleared map[subtree]bool) error {
	o, err := set.Get(at.tree)
	if err != nil || cleared[at] || at.path.Plus(o.Extent).Check(at.waived) == nil {
		return err
	}
	if err := j.spend(git.TypeTree, max(o.Size, minReadBytes)); err != nil {
		return err
	}
	body, err := set.Body(o)
	if err != nil {
		return err
	}
	var subtrees []subtree
	for it := git.IterTree(body); it.Next(); {
		path := at.path.Under(len(it.Entry.Name))
		if err := path.Check(at.waived); err != nil {
			return err
		}
		if it.Entry.Mode.Type() == git.TypeTree {
			subtrees = append(subtrees, subtree{it.Entry.ID, path, at.waived})
		}
	}
	j.unchecked += len(subtrees)
	if j.unchecked > maxRemembered {
		return refuse("tree %v has too many folders to check; "+withoutDeltas, at.tree)
	}
	for _, next := range subtrees {
		if err := j.checkSubtree(set, next, cleared); err != nil {
			return err
		}
	}
	j.unchecked -= len(subtrees)
	if len(cleared) == maxRemembered {
		clear(cleared)
	}
	cleared[at] = true
	return nil
}
