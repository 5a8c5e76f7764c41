package packer

import (
	"cmp"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// To mark a tree of the client's is to read each of its folders from a chain of deltas, and to look up each of its files, all through the
// history. But a shallow client's tree is mostly the snapshot pack's, whose tables list it in a few blocks.

// listedIDBytes is what an id takes in an idList.
const listedIDBytes = git.MaxIDBytes + 24

// listHeld fills held, or leaves it empty.
func (p *bitmapPlanner) listHeld(trees []git.ID) error {
	if len(trees) == 0 || p.Snapshot == nil || p.Filter.depth > 0 {
		return nil
	}
	kept := newSelection(p.Snapshot(), Filter{})
	if kept == nil {
		return nil
	}
	meter := cost.Of(p.ctx)
	defer meter.Release(listingHeld)
	if err := meter.Reserve(listingHeld, listedIDBytes*int64(kept.count()+maxPlanChanges)); err != nil {
		return err
	}
	kept.prefetch(sectionRows, sectionChildren, sectionIDs, sectionSlots)
	adder := treeAdder{job: p.job, idList: &idList{}, kept: kept, limit: maxPlanChanges}
	for _, tree := range trees {
		if err := adder.addTree(tree, Filter{}); errors.Is(err, errTooLarge) {
			return nil
		} else if err != nil {
			return err
		}
	}
	adder.reserve(kept.len())
	for k, l := range kept.snapshot {
		for i := range kept.chosen[k].All() {
			adder.add(l.id(int(i)))
			if err := p.step(0); err != nil {
				return err
			}
		}
	}
	if !kept.isDamaged() {
		p.held = *adder.idList
	}
	meter.Release(listingHeld)
	return p.reserve()
}

// listingHeld is the purpose of the memory for held, until its size is known.
const listingHeld = "client's trees"

// markHeld adds to clientHas those of held that the plan has met.
func (p *bitmapPlanner) markHeld() error {
	if len(p.held.ids) == 0 {
		return nil
	}
	for _, places := range []func(func(place) bool){p.send.All(), slices.Values(p.versions.ends)} {
		for at := range places {
			object, err := p.places.At(at)
			if err = cmp.Or(err, p.step(0)); err != nil {
				return err
			}
			if p.held.has(object.ID) {
				p.clientHas.Set(at)
			}
		}
	}
	return nil
}
