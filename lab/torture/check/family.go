package check

import (
	"math"
	"slices"

	"kedge.dev/kedge/lab/torture/history"
)

// never is the end of a push whose outcome is unknown.
const never = history.Time(math.MaxInt64)

// family is a set of refs that no push crosses, with all that bears on it.
type family struct {
	name   string
	pushes []*history.Event
	// narrow listings ask for this family by name. Wide ones are all of the
	// repository's other listings, and are shared among its families.
	narrow, wide []*history.Event
}

func splitFamilies(repo []*history.Event) []*family {
	var families []*family
	byName := map[string]*family{}
	for _, e := range repo {
		if e.Kind != history.Push || (!e.MayApply() && e.Outcome != history.Conflict) {
			continue
		}
		name := history.Family(e.Updates[0].Ref)
		if byName[name] == nil {
			byName[name] = &family{name: name}
			families = append(families, byName[name])
		}
		byName[name].pushes = append(byName[name].pushes, e)
	}
	var wide []*history.Event
	for _, e := range repo {
		if e.Kind != history.List || e.Outcome != history.OK {
			continue
		}
		if slices.ContainsFunc(e.Prefixes, func(p string) bool { return byName[p] == nil }) {
			wide = append(wide, e)
			continue
		}
		for _, p := range e.Prefixes {
			byName[p].narrow = append(byName[p].narrow, e)
		}
	}
	for _, f := range families {
		f.wide = wide
	}
	return families
}

// state holds the value of each of a family's refs, as one rune a ref, so that
// states compare and hash as strings. One more rune a ref follows: the highest
// generation of any push that has changed it.
type state string

// absent is the rune of a ref that does not exist.
const absent = '0'

// firstRune lies above the surrogates, which a string cannot hold.
const firstRune = 0x10000

// change is an update in terms of a state.
type change struct {
	ref      int
	old, new rune
}

// step is an operation in terms of a state: a push has changes, and a listing saw.
type step struct {
	event   *history.Event
	end     history.Time
	changes []change
	saw     state
	// generation counts the family's unknown outcomes that had been given when a
	// push began. Once a push of a generation above lastGeneration has changed one
	// of its refs, an unknown push may not apply.
	generation, lastGeneration rune
}

// overtaken reports whether an unknown push has lost its right to apply.
func (p *step) overtaken(generations []rune) bool {
	return p.end == never && slices.ContainsFunc(p.changes, func(c change) bool { return generations[c.ref] > p.lastGeneration })
}

// expects reports whether all of a push's old values hold in s.
func (p *step) expects(s []rune) bool {
	return !slices.ContainsFunc(p.changes, func(c change) bool { return s[c.ref] != c.old })
}

// yields reports whether all of a push's new values hold in s.
func (p *step) yields(s []rune) bool {
	return !slices.ContainsFunc(p.changes, func(c change) bool { return s[c.ref] != c.new })
}

// encoding numbers a family's refs and values.
type encoding struct {
	refs   []string
	runes  map[string]rune
	values map[rune]string
}

func (c *encoding) rune(value string) rune {
	r, known := c.runes[value]
	if !known {
		r = firstRune + rune(len(c.runes))
		c.runes[value], c.values[r] = r, value
	}
	return r
}

// encode returns the family's pushes and listings as steps.
func (f *family) encode() (c *encoding, pushes, listings []*step) {
	c = &encoding{runes: map[string]rune{"": absent}, values: map[rune]string{}}
	var unknownAt []history.Time
	for _, e := range f.pushes {
		if lastEffect(e) == never {
			unknownAt = append(unknownAt, e.End)
		}
	}
	slices.Sort(unknownAt)
	generation := func(at history.Time) rune {
		before, _ := slices.BinarySearch(unknownAt, at)
		return firstRune + rune(before)
	}
	for _, e := range f.pushes {
		push := &step{event: e, end: lastEffect(e), generation: generation(e.Start), lastGeneration: generation(e.End)}
		for _, u := range e.Updates {
			if !slices.Contains(c.refs, u.Ref) {
				c.refs = append(c.refs, u.Ref)
			}
			push.changes = append(push.changes, change{slices.Index(c.refs, u.Ref), c.rune(u.Old), c.rune(u.New)})
		}
		pushes = append(pushes, push)
	}
	saw := make([]rune, len(c.refs))
	for _, e := range slices.Concat(f.narrow, f.wide) {
		if !e.Covers(f.name) {
			continue
		}
		for i, ref := range c.refs {
			saw[i] = c.rune(e.Value(ref))
		}
		listings = append(listings, &step{event: e, end: e.End, saw: state(saw)})
	}
	return c, pushes, listings
}

// lastEffect is the latest time at which an operation can take its place in the order.
func lastEffect(e *history.Event) history.Time {
	if e.MayApply() && e.Outcome != history.OK {
		return never
	}
	return e.End
}
