package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	"kedge.dev/kedge/lab/torture/history"
)

// feed is as much of a repository's log as its followers and webhooks were
// told. It has gaps where they all fell out of the retention window.
type feed struct {
	entries []entry
	spans   []span
	// byPush finds entries by their signature, and byRef by each ref that they move.
	byPush, byRef map[string][]entry
}

type entry struct {
	history.Change
	page *history.Event
}

// span is the positions after one, up to and including another.
type span struct{ after, through uint64 }

// signature is equal for pushes that make the same updates.
func signature(updates []history.Update) string {
	var parts []string
	for _, u := range updates {
		parts = append(parts, u.Ref+":"+u.Old+">"+u.New)
	}
	slices.Sort(parts)
	return strings.Join(parts, " ")
}

// assemble joins the pages, and finds those that disagree.
func assemble(repo []*history.Event) (*feed, []Violation) {
	pages := slices.DeleteFunc(slices.Clone(repo), func(e *history.Event) bool {
		return (e.Kind != history.Feed && e.Kind != history.Delivery) || e.Outcome != history.OK
	})
	slices.SortStableFunc(pages, func(a, b *history.Event) int { return cmp.Compare(a.After, b.After) })
	f := &feed{byPush: map[string][]entry{}, byRef: map[string][]entry{}}
	for _, page := range pages {
		if len(f.spans) == 0 || f.spans[len(f.spans)-1].through < page.After {
			f.spans = append(f.spans, span{page.After, page.After})
		}
		last := &f.spans[len(f.spans)-1]
		for _, c := range page.Changes {
			if c.Position > last.through && c.Position <= page.Through {
				f.add(entry{c, page})
				last.through = c.Position
			}
		}
		last.through = max(last.through, page.Through)
	}
	var found []Violation
	for _, page := range pages {
		same := func(e entry, c history.Change) bool {
			return e.Position == c.Position && signature(e.Updates) == signature(c.Updates)
		}
		if page.Through < page.After || !slices.EqualFunc(within(f.entries, span{page.After, page.Through}), page.Changes, same) {
			found = append(found, violation(TrueFeed, "a page is out of order, or differs from another", page))
		}
	}
	return f, found
}

func (f *feed) add(e entry) {
	f.entries = append(f.entries, e)
	if len(e.Updates) > 0 {
		key := signature(e.Updates)
		f.byPush[key] = append(f.byPush[key], e)
	}
	for _, u := range e.Updates {
		f.byRef[u.Ref] = append(f.byRef[u.Ref], e)
	}
}

func within(entries []entry, s span) []entry {
	past := func(position uint64) int {
		return sort.Search(len(entries), func(i int) bool { return entries[i].Position > position })
	}
	return entries[past(s.after):past(s.through)]
}

func (f *feed) covers(s span) bool {
	return slices.ContainsFunc(f.spans, func(c span) bool { return c.after <= s.after && s.through <= c.through })
}

// value returns what a ref was at a position, if the feed tells.
func (f *feed) value(ref string, position uint64) (value string, known bool) {
	moves := within(f.byRef[ref], span{0, position})
	if len(moves) == 0 {
		return "", f.covers(span{0, position})
	}
	last := moves[len(moves)-1]
	i := slices.IndexFunc(last.Updates, func(u history.Update) bool { return u.Ref == ref })
	return last.Updates[i].New, f.covers(span{last.Position, position})
}

// checkEntries finds the entries that do not follow from those before, or that no push accounts for.
func (f *feed) checkEntries(repo []*history.Event) []Violation {
	unspent := map[string]int{}
	for _, e := range repo {
		if e.MayApply() {
			unspent[signature(e.Updates)]++
		}
	}
	var found []Violation
	for _, e := range f.entries {
		key := signature(e.Updates)
		unspent[key]--
		if key != "" && unspent[key] < 0 {
			sentence := fmt.Sprintf("position %d is %s, which was refused, applied already or never sent", e.Position, key)
			found = append(found, violation(TrueFeed, sentence, e.page))
		}
		for _, u := range e.Updates {
			if value, known := f.value(u.Ref, e.Position-1); known && value != u.Old {
				sentence := fmt.Sprintf("position %d moves %s from %.8q, but it was %.8q", e.Position, u.Ref, u.Old, value)
				found = append(found, violation(TrueFeed, sentence, e.page))
			}
		}
	}
	return found
}

// checkListing holds a listing that names its position to the refs that the feed has there.
func (f *feed) checkListing(e *history.Event, families map[string][]string) []Violation {
	for _, prefix := range e.Prefixes {
		refs := slices.Clone(families[prefix])
		for _, r := range e.Refs {
			refs = append(refs, r.Name)
		}
		for _, ref := range refs {
			if value, known := f.value(ref, e.Position); known && value != e.Value(ref) {
				return []Violation{violation(TrueFeed, fmt.Sprintf("%s is listed as %.8q, and in the feed is %.8q", ref, e.Value(ref), value), e)}
			}
		}
	}
	return nil
}
