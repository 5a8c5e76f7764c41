package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"kedge.dev/kedge/lab/torture/history"
)

// checkLog holds a repository's operations to the positions that the API named,
// to its change feed and to its policy.
func checkLog(repo []*history.Event, report *Report) []Violation {
	f, found := assemble(repo)
	found = append(found, f.checkEntries(repo)...)
	clock, policy := newClock(repo), newPolicy(repo)
	families := map[string][]string{}
	for ref := range f.byRef {
		families[history.Family(ref)] = append(families[history.Family(ref)], ref)
	}
	for _, e := range repo {
		window := clock.window(e)
		if isCurrent(e) && e.Position < window.after {
			found = append(found, violation(Linearizable, fmt.Sprintf("position %d had been reached before", window.after), e))
		}
		if e.Kind == history.Push && isCurrent(e) {
			window = span{e.Position - 1, e.Position}
		}
		switch {
		case (e.Kind == history.List || e.Kind == history.Past) && e.Outcome == history.OK && e.Position != 0:
			found = append(found, f.checkListing(e, families)...)
		case e.Kind == history.Push && e.Outcome == history.Denied && policy.always(false, window):
			found = append(found, violation(Binding, "a push was refused while nothing was protected", e))
		case e.Kind != history.Push || e.Outcome != history.OK || window.through < window.after:
		case policy.always(true, window):
			found = append(found, violation(Binding, "a push was accepted while its refs were protected", e))
		case f.covers(window):
			report.InFeed++
			if len(within(f.byPush[signature(e.Updates)], window)) == 0 {
				found = append(found, violation(TrueFeed, fmt.Sprintf("a push is not in the feed after %d, up to %d", window.after, window.through), e))
			}
		}
	}
	for _, e := range f.entries {
		if len(e.Updates) > 0 && policy.always(true, span{e.Position - 1, e.Position}) {
			found = append(found, violation(Binding, fmt.Sprintf("position %d is a push to protected refs", e.Position), e.page))
		}
	}
	return found
}

// isCurrent reports whether an answer claims that its position was the log's last at some time during the request.
func isCurrent(e *history.Event) bool {
	return e.Position != 0 && e.Outcome == history.OK && e.Kind != history.Past
}

// clock tells from the answers that named positions where the log was at a time.
type clock struct {
	// reached is in order of the answers' ends, with the highest position so far.
	// ahead is in order of their starts, with the lowest position from then on.
	reached, ahead []tick
}

type tick struct {
	at       history.Time
	position uint64
}

func newClock(repo []*history.Event) (c clock) {
	for _, e := range repo {
		if isCurrent(e) {
			c.reached, c.ahead = append(c.reached, tick{e.End, e.Position}), append(c.ahead, tick{e.Start, e.Position})
		}
	}
	byTime := func(a, b tick) int { return cmp.Compare(a.at, b.at) }
	slices.SortFunc(c.reached, byTime)
	slices.SortFunc(c.ahead, byTime)
	for i, j := 1, len(c.ahead)-2; j >= 0; i, j = i+1, j-1 {
		c.reached[i].position = max(c.reached[i].position, c.reached[i-1].position)
		c.ahead[j].position = min(c.ahead[j].position, c.ahead[j+1].position)
	}
	return c
}

// window returns the positions that the log can have gained during an operation.
func (c clock) window(e *history.Event) span {
	s := span{0, math.MaxUint64}
	if i := sort.Search(len(c.reached), func(i int) bool { return c.reached[i].at >= e.Start }); i > 0 {
		s.after = c.reached[i-1].position
	}
	if i := sort.Search(len(c.ahead), func(i int) bool { return c.ahead[i].at > e.End }); i < len(c.ahead) {
		s.through = c.ahead[i].position
	}
	return s
}

// policy is a repository's answers about its settings, in order of their
// revisions. The recorder makes no revision without having seen the one before.
type policy []*history.Event

func newPolicy(repo []*history.Event) policy {
	answers := slices.DeleteFunc(slices.Clone(repo), func(e *history.Event) bool { return e.Kind != history.Policy || e.Outcome != history.OK })
	slices.SortFunc(answers, func(a, b *history.Event) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Position, b.Position))
	})
	return answers
}

// always reports whether the refs were certainly locked, or certainly not, throughout a span.
func (p policy) always(locked bool, s span) bool {
	if len(p) == 0 {
		return !locked
	}
	next := sort.Search(len(p), func(i int) bool { return p[i].Revision > s.after })
	if next == 0 || p[next-1].Locked != locked {
		return false
	}
	return s.through <= p[next-1].Position || (next < len(p) && s.through < p[next].Revision)
}
