package check

import (
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// A comeback is a history in which commit B was last reached 100 s ago. A key asks for it and
// is refused at position 4, its child C is pushed at position 5, and the key is repeated.
type comeback struct {
	first, back, repeat, log *history.Event
	earlier                  events
}

func newComeback() *comeback {
	attempt := func(start, seen float64) *history.Event {
		e := keyed(4, needing(seen, push(start, start+1, history.Missing, "f/a:A>B")))
		e.Needs = []string{"B"}
		return e
	}
	r := &comeback{
		first: attempt(2, -100), back: push(2.5, 5, ok, "f/c:>C"), repeat: attempt(6, 2.5),
		log: page(20, 0, "f/a:>A", "f/b:>B", "f/b:B>", "", "f/c:>C"),
		earlier: events{
			push(-102, -101, ok, "f/a:>A"), push(-100, -99, ok, "f/b:>B"), push(-98, -97, ok, "f/b:B>"),
			as(history.List, 3, list(-96, -95, "f/a=A")),
		},
	}
	r.earlier[0].Parents, r.earlier[1].Parents, r.back.Parents = map[string]string{"A": ""}, map[string]string{"B": ""}, map[string]string{"C": "B"}
	return r
}

func (r *comeback) loseFirst() { r.first.Outcome, r.first.Position = unknown, 0 }

// backBeforeRefusal swaps positions 4 and 5.
func (r *comeback) backBeforeRefusal() {
	r.first.Position, r.repeat.Position = 5, 5
	r.log = page(20, 0, "f/a:>A", "f/b:>B", "f/b:B>", "f/c:>C", "")
}

func TestRepeatOfARefusalIsExcusedOnlyWithProof(t *testing.T) {
	whole := []Rule{Whole}
	for name, story := range map[string]struct {
		change func(*comeback)
		broken []Rule
	}{
		"commit came back after the refusal": {func(*comeback) {}, nil},
		"and the first attempt was lost":     {(*comeback).loseFirst, nil},
		"and the feed has an early gap":      {func(r *comeback) { r.log = page(20, 2, "f/b:B>", "", "f/c:>C") }, nil},

		"came back before, first attempt lost": {func(r *comeback) { r.backBeforeRefusal(); r.loseFirst() }, whole},
		"came back before, first attempt slow": {func(r *comeback) { r.backBeforeRefusal(); r.first.End = at(8) }, whole},
		"came back before unseen, went, and came back after": {func(r *comeback) {
			r.first.Position, r.repeat.Position = 6, 6
			r.earlier = append(r.earlier, push(0, 1, unknown, "f/d:>C"), push(0, 1, unknown, "f/d:C>"))
			r.log = page(20, 0, "f/a:>A", "f/b:>B", "f/b:B>", "f/d:>C", "f/d:C>", "", "f/c:>C")
		}, whole},
		"its ref was never deleted": {func(r *comeback) {
			r.earlier = append(r.earlier[:2], as(history.List, 3, list(-96, -95, "f/a=A", "f/b=B")))
			r.log = page(20, 0, "f/a:>A", "f/b:>B", "", "", "f/c:>C")
		}, whole},
		"its ref was deleted within the window": {func(r *comeback) {
			r.earlier = append(r.earlier[:2], as(history.List, 2, list(-96, -95, "f/a=A", "f/b=B")), push(0, 1, ok, "f/b:B>"))
		}, whole},
		"a gap hides a ref that may reach it": {func(r *comeback) {
			r.earlier, r.log = append(r.earlier, push(-99, -98, unknown, "f/d:>B")), page(20, 2, "f/b:B>", "", "f/c:>C")
		}, whole},
		"a gap hides a ref that came and went": {func(r *comeback) {
			r.first.Position, r.repeat.Position = 6, 6
			r.earlier = append(r.earlier, page(-90, 0, "f/a:>A", "f/b:>B", "f/b:B>"),
				push(0, 1, unknown, "f/d:>C"), push(0, 1, unknown, "f/d:C>"), push(8, 9, ok, "f/b:>A", "f/d:>A"))
			r.log = page(20, 5, "", "f/c:>C", "")
			r.log.Changes = append(r.log.Changes, history.Change{Position: 8, Updates: r.earlier[len(r.earlier)-1].Updates})
		}, whole},
		"it was decided within the window, and heard long after": {func(r *comeback) {
			r.loseFirst()
			r.first.Seen, r.repeat.Start, r.repeat.End = at(-30), at(50), at(51)
			r.earlier = append(r.earlier[:2], push(-30, -29, ok, "f/b:B>"), as(history.List, 3, list(-28, -27, "f/a=A")))
		}, whole},
		"it was heard a window after the commit came back": {func(r *comeback) {
			r.loseFirst()
			r.repeat.Start, r.repeat.End, r.repeat.Seen = at(100), at(101), at(99)
		}, nil},
		"the repeat is the first attempt":       {func(r *comeback) { r.first.Start, r.first.End = at(8), at(9) }, whole},
		"a ref has a commit of unknown descent": {func(r *comeback) { r.earlier[0].Parents = nil }, whole},
		"the later push does not reach it":      {func(r *comeback) { r.back.Parents["C"] = "A" }, whole},
		"the first attempt was turned away":     {func(r *comeback) { r.first.Outcome, r.first.Position = refused, 0 }, whole},
		"the first attempt had seen it too":     {func(r *comeback) { r.loseFirst(); r.first.Seen = at(-10) }, whole},
		"the position is from before the key": {func(r *comeback) {
			r.earlier = append(r.earlier, as(history.List, 4, list(0, 1, "f/a=A")))
		}, whole},
		"the position is another entry's": {func(r *comeback) { r.log.Changes = slices.Insert(r.log.Changes, 3, history.Change{Position: 4}) }, whole},
		"the refusal has no position":     {func(r *comeback) { r.first.Position, r.repeat.Position = 0, 0 }, whole},
		"the feed does not show it":       {func(r *comeback) { r.log = page(20, 4, "f/c:>C") }, whole},
		"the record has no needs":         {func(r *comeback) { r.repeat.Needs = nil }, whole},
	} {
		t.Run(name, func(t *testing.T) {
			r := newComeback()
			story.change(r)
			checkBroken(t, Run(append(r.earlier, r.first, r.back, r.repeat, r.log), Options{Retain: time.Minute, SafetyOnly: true}), story.broken)
		})
	}
}
