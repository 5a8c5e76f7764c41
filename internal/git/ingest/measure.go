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
func (c *closure) measure() error {
	stack, err := scratch.Make[visit](c.space, len(c.entries))
	if err != nil {
		return err
	}
	steps := 0
	for _, ref := range c.chosen[:c.ids.Len()] {
		for todo := c.begin(stack[:0], ref); len(todo) > 0; steps++ {
			if steps%measureStride == measureStride-1 {
				if err := cost.Check(c.ctx); err != nil {
					return err
				}
			}
			top := &todo[len(todo)-1]
			e := c.entry(top.ref)
			if int(top.next) == c.linkCount(e) {
				top.finish(e)
				todo = todo[:len(todo)-1]
				continue
			}
			first, err := c.measureLink(e, top)
			if err != nil {
				return err
			}
			if first != 0 {
				todo = c.begin(todo, first)
			} else {
				top.next++
			}
		}
		e := c.entry(ref)
		waived := c.Admitted.For(e.id)
		c.trees.notePath(e.extent, waived)
		if e.isSuspect(waived) {
			c.trees.suspects = append(c.trees.suspects, e.id)
			if len(c.trees.suspects) > maxRemembered {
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

func (c *closure) begin(todo []visit, ref entryRef) []visit {
	e := c.entry(ref)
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
func (c *closure) measureLink(e *entry, v *visit) (first entryRef, err error) {
	l := link{typ: git.TypeTree}
	switch {
	case v.next >= 0:
		l = c.linkAt(e, int(v.next))
	case e.base != 0:
		l.id = c.entry(e.base).id
	default:
		h, _ := c.parse(e)
		l.id = h.BaseID
	}
	if l.special != 0 {
		return 0, nil // It is an entry's second link.
	}
	var o pack.Object
	if isSubmodule := e.typ == git.TypeTree && l.typ == git.TypeCommit; !isSubmodule {
		o, first, err = c.measureOf(l.id)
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
		if l.nameBytes > git.MaxNameBytes && c.Admitted.For(e.id)&git.RulePathBytes == 0 {
			err = c.trees.noteLongName(e.id)
		}
	}
	v.sum += weight
	v.unknown = v.unknown || weight == 0
	return 0, err
}

func (c *closure) measureOf(id git.ID) (o pack.Object, first entryRef, err error) {
	n, pushed := c.ids.Find(id)
	if !pushed {
		if o, err = c.stored.Get(id); err == nil {
			o.Weight, err = c.trees.weigh(c.stored, o)
		}
		return o, 0, err
	}
	switch e := c.entry(c.chosen[n]); {
	case !e.visited && e.typ != git.TypeBlob:
		return o, c.chosen[n], nil
	case e.measuring:
		return pack.Object{Extent: unknownExtent}, 0, nil
	default:
		return pack.Object{Level: e.level, Extent: e.extent, Weight: e.weight, Size: int64(e.size)}, 0, nil
	}
}

// unknownExtent is that of a tree that came as a delta on one that contains it.
var unknownExtent = git.Extent{Depth: math.MaxUint16, PathBytes: math.MaxUint16}
