package check

import (
	"cmp"
	"slices"
)

// dropImplied removes the listings that fit into every order that the others
// fit into, so it changes no verdict. Porcupine's memory is quadratic in a
// family's operations and its time exponential in their overlap, and every
// listing of a repository shows its default branch.
func dropImplied(listings, pushes []*step) []*step {
	byState := map[state][]*step{}
	for _, l := range listings {
		byState[l.saw] = append(byState[l.saw], l)
	}
	var kept []*step
	for saw, alike := range byState {
		kept = append(kept, dropBetween(dropEnclosing(alike), []rune(saw), pushes)...)
	}
	return kept
}

// dropEnclosing removes each listing that lasts from before to after another
// that saw the same: it can take the same place. The rest are returned in order
// of their starts, which is then the order of their ends too.
func dropEnclosing(alike []*step) []*step {
	slices.SortFunc(alike, func(a, b *step) int { return cmp.Compare(a.event.Start, b.event.Start) })
	var kept []*step
	for _, l := range alike {
		for len(kept) > 0 && kept[len(kept)-1].end >= l.end {
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, l)
	}
	return kept
}

// dropBetween removes each listing that lies between two that saw the same, if
// the refs cannot have changed and changed back meanwhile.
func dropBetween(alike []*step, saw []rune, pushes []*step) []*step {
	if len(alike) < 3 {
		return alike
	}
	var leave, enter []*step
	for _, p := range pushes {
		if p.event.MayApply() && p.expects(saw) {
			leave = append(leave, p)
		}
		if p.event.MayApply() && p.yields(saw) {
			enter = append(enter, p)
		}
	}
	kept := []*step{alike[0]}
	for i := 1; i < len(alike)-1; i++ {
		before, after := kept[len(kept)-1], alike[i+1]
		meanwhile := func(p *step) bool { return p.end >= before.event.Start && p.event.Start <= after.end }
		if slices.ContainsFunc(leave, meanwhile) && slices.ContainsFunc(enter, meanwhile) {
			kept = append(kept, alike[i])
		}
	}
	return append(kept, alike[len(alike)-1])
}
