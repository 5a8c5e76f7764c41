package ingest

import (
	"cmp"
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
	// sum is the weight so far, unless that is unknown.
	sum     int64
	unknown bool
}

// measure gives each new commit its level and each new tree its extent and weight. It keeps
// its own stack, as a history can be millions of commits long.
//
// Only the changed entries of a tree that came as a delta were recorded, so it
// inherits its base's extent. An extent is therefore an upper bound: see checkExtents.
// A weight is exact, since the entries that the delta removed are taken off.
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
				top.finish(e)
				todo = todo[:len(todo)-1]
				continue
			}
			first, err := j.measureLink(e, top)
			if err != nil {
				return err
			}
			if first != 0 {
				todo = j.begin(todo, first)
			} else {
				top.next++
			}
		}
		e := j.entry(ref)
		waived := j.Admitted.For(e.id)
		j.notePath(e.extent, waived)
		if e.isSuspect(waived) {
			j.suspects = append(j.suspects, e.id)
			if len(j.suspects) > maxRemembered {
				return refuse("the pack has too many trees that may be too deep; " + InParts)
			}
		}
	}
	return nil
}

func (v *visit) finish(e *entry) {
	e.measuring = false
	if e.typ == git.TypeTree && !v.unknown {
		e.weight = git.WeightOf(v.sum)
	}
}

func (e *entry) isSuspect(waived git.Rules) bool {
	return e.typ == git.TypeTree && (e.extent.Check(waived) != nil || cmp.Or(e.weight, git.Overweight).Check(waived) != nil)
}

func (j *job) begin(todo []visit, ref entryRef) []visit {
	e := j.entry(ref)
	if e.visited || (e.typ != git.TypeCommit && e.typ != git.TypeTree) {
		return todo
	}
	e.visited, e.measuring = true, true
	if e.typ == git.TypeCommit {
		e.level = 1
		return append(todo, visit{ref: ref, next: 1}) // Link 0 is its tree.
	}
	if e.inherits {
		return append(todo, visit{ref: ref, next: -1})
	}
	return append(todo, visit{ref: ref, sum: 1})
}

// measureLink adds one link to the measure of e, unless it returns an entry that
// has to be measured first.
func (j *job) measureLink(e *entry, v *visit) (first entryRef, err error) {
	l := link{typ: git.TypeTree}
	switch {
	case v.next >= 0:
		l = j.linkAt(e, int(v.next))
	case e.base != 0:
		l.id = j.entry(e.base).id
	default:
		h, _ := j.parse(e)
		l.id = h.BaseID
	}
	if l.special != 0 {
		return 0, nil // It is an entry's second link.
	}
	var o pack.Object
	if isSubmodule := e.typ == git.TypeTree && l.typ == git.TypeCommit; !isSubmodule {
		o, first, err = j.measureOf(l.id)
		if removesLost := l.removed && errors.Is(err, pack.ErrMissing); first != 0 || (err != nil && !removesLost) {
			return first, err
		}
	}
	if l.typ != git.TypeTree {
		o.Weight = git.WeightOfFile(o.Size)
	}
	weight := int64(o.Weight)
	switch {
	case e.typ == git.TypeCommit:
		e.level = max(e.level, o.Level+1)
	case v.next < 0:
		e.extent = e.extent.Max(o.Extent)
		v.unknown = o.Weight == git.Overweight
	case l.removed:
		weight = -weight
	default:
		e.extent = e.extent.Max(o.Extent.Under(int(l.nameBytes)))
		if l.nameBytes > git.MaxNameBytes && j.Admitted.For(e.id)&git.RulePathBytes == 0 {
			err = j.noteLongName(e.id)
		}
	}
	v.sum += weight
	v.unknown = v.unknown || weight == 0
	return 0, err
}

func (j *job) measureOf(id git.ID) (o pack.Object, first entryRef, err error) {
	n, pushed := j.ids.Find(id)
	if !pushed {
		if o, err = j.stored.Get(id); err == nil {
			o.Weight, err = j.weigh(j.stored, o)
		}
		return o, 0, err
	}
	switch e := j.entry(j.chosen[n]); {
	case !e.visited && e.typ != git.TypeBlob:
		return o, j.chosen[n], nil
	case e.measuring:
		return pack.Object{Extent: unknownExtent}, 0, nil
	default:
		return pack.Object{Level: e.level, Extent: e.extent, Weight: e.weight, Size: int64(e.size)}, 0, nil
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
	j.notePath(at.path.Plus(o.Extent), at.waived)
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
		j.notePath(path, at.waived)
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
