package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

func keyed(position uint64, e *history.Event) *history.Event {
	e.Key, e.Position = "key", position
	return e
}

// needing says when a ref was last seen to reach the commits that a push does not carry.
func needing(seen float64, e *history.Event) *history.Event {
	e.Seen = at(seen)
	return e
}

func as(kind history.Kind, position uint64, e *history.Event) *history.Event {
	e.Kind, e.Position, e.Prefixes = kind, position, []string{"refs/heads/f/"}
	return e
}

// page takes one update for each position, or "" for one that has no event.
func page(start float64, after uint64, updates ...string) *history.Event {
	e := as(history.Feed, after+uint64(len(updates)), list(start, start+0.5))
	e.After, e.Through = after, e.Position
	for i, u := range updates {
		if u != "" {
			e.Changes = append(e.Changes, history.Change{Position: after + uint64(i) + 1, Updates: push(0, 0, ok, u).Updates})
		}
	}
	return e
}

func settings(start float64, revision, position uint64, locked bool) *history.Event {
	e := as(history.Policy, position, list(start, start+0.5))
	e.Revision, e.Locked = revision, locked
	return e
}

func forked(start, end float64, listing *history.Event) *history.Event {
	listing.Repo, listing.Origin = "fork", &history.Origin{Start: at(start), End: at(end)}
	return listing
}

func token(kind history.Kind, start float64, server string, outcome history.Outcome) *history.Event {
	return &history.Event{Kind: kind, Start: at(start), End: at(start + 0.5), Server: server, Outcome: outcome, Key: "id"}
}

func TestRulesOfTheAPI(t *testing.T) {
	const denied, missing = history.Denied, history.Missing
	const longAgo = -100
	revival := func(position uint64, start float64, outcome history.Outcome, seen float64) *history.Event {
		return keyed(position, needing(seen, push(start, start+1, outcome, "f/a:A>B")))
	}
	// Every story starts after a push that made f/a = A, at position 1.
	stories := map[string]struct {
		events events
		broken []Rule
	}{
		"key repeated after A-B-A": {events{keyed(0, push(2, 3, unknown, "f/a:A>B")), push(4, 5, ok, "f/a:B>A"), keyed(2, push(6, 7, ok, "f/a:A>B")), list(8, 9, "f/a=A")}, nil},
		"feed with a gap":          {events{page(2, 0, "f/a:>A"), push(3, 4, ok, "f/a:A>B"), push(5, 6, ok, "f/a:B>C"), page(7, 2, "f/a:B>C")}, nil},
		"push races a protection":  {events{settings(2, 1, 1, false), push(3, 6, ok, "f/a:A>B"), push(3, 6, denied, "f/a:A>C"), settings(4, 3, 3, true), settings(7, 3, 4, true)}, nil},
		"fork of its moment":       {events{push(4, 5, ok, "f/a:A>B"), forked(2, 3, list(8, 9, "f/a=A"))}, nil},
		"revocation on its way":    {events{token(history.Revoke, 2, "s", ok), token(history.Use, 3, "t", ok), token(history.Use, 3, "s", denied)}, nil},

		"key's refusal is repeated": {events{revival(2, 2, missing, longAgo), revival(2, 6, missing, longAgo)}, nil},

		"key's objects missing":                       {events{revival(2, 2, missing, 1), revival(2, 6, missing, 1)}, []Rule{Whole}},
		"missing at the first real try":               {events{revival(0, 2, refused, longAgo), revival(2, 6, missing, 5)}, []Rule{Whole}},
		"missing is decided anew":                     {events{revival(2, 2, missing, longAgo), revival(3, 6, missing, longAgo)}, []Rule{SameAnswer}},
		"missing and then applied":                    {events{revival(2, 2, missing, longAgo), revival(3, 6, ok, 5)}, []Rule{SameAnswer}},
		"applied and then missing":                    {events{revival(2, 2, ok, 1), revival(3, 6, missing, 1)}, []Rule{SameAnswer, Whole}},
		"missing after a revival, first attempt lost": {events{revival(0, 2, unknown, longAgo), as(history.Push, 2, push(4, 5, ok, "f/b:>B")), revival(3, 8, missing, 4)}, []Rule{Whole}},
		"missing after a revival, first attempt slow": {events{keyed(3, needing(longAgo, push(2, 8, missing, "f/a:A>B"))), as(history.Push, 2, push(4, 5, ok, "f/b:>B")), revival(3, 9, missing, 4)}, []Rule{Whole}},

		"key applied twice":           {events{keyed(2, push(2, 3, ok, "f/a:A>B")), push(4, 5, ok, "f/a:B>A"), keyed(4, push(6, 7, ok, "f/a:A>B")), list(8, 9, "f/a=B")}, []Rule{Linearizable, OneOrder, SameAnswer}},
		"key's refusal forgotten":     {events{keyed(2, push(2, 3, conflict, "f/a:X>B")), keyed(3, push(4, 5, conflict, "f/a:X>B"))}, []Rule{SameAnswer}},
		"feed leaves a push out":      {events{push(2, 3, ok, "f/a:A>B"), page(4, 0, "f/a:>A", "")}, []Rule{TrueFeed}},
		"feed shows a refused push":   {events{push(2, 3, refused, "f/a:A>B"), page(4, 0, "f/a:>A", "f/a:A>B")}, []Rule{TrueFeed}},
		"feed shows a push twice":     {events{push(2, 9, ok, "f/b:>B"), push(3, 4, ok, "f/b:B>"), page(5, 0, "f/a:>A", "f/b:>B", "f/b:B>", "f/b:>B")}, []Rule{TrueFeed}},
		"feed out of order":           {events{push(2, 5, ok, "f/a:A>B"), push(2, 5, ok, "f/a:B>C"), page(6, 0, "f/a:>A", "f/a:B>C", "f/a:A>B")}, []Rule{TrueFeed}},
		"two feeds":                   {events{push(2, 3, ok, "f/a:A>B"), page(4, 0, "f/a:>A", "f/a:A>B", ""), page(5, 1, "", "f/a:A>B")}, []Rule{TrueFeed}},
		"past position is not":        {events{push(2, 3, ok, "f/a:A>B"), page(4, 0, "f/a:>A", "f/a:A>B"), as(history.Past, 1, list(5, 6, "f/a=B"))}, []Rule{TrueFeed}},
		"position goes back":          {events{as(history.List, 5, list(2, 3, "f/a=A")), as(history.List, 4, list(4, 5, "f/a=A"))}, []Rule{Linearizable}},
		"push passes a protection":    {events{settings(2, 2, 2, true), push(3, 4, ok, "f/a:A>B"), settings(5, 2, 3, true)}, []Rule{Binding}},
		"push logged under one":       {events{push(2, 9, ok, "f/a:A>B"), settings(3, 2, 2, true), settings(4, 4, 4, false), page(5, 0, "f/a:>A", "", "f/a:A>B", "")}, []Rule{Binding}},
		"lifted protection binds":     {events{settings(2, 2, 2, false), push(3, 4, denied, "f/a:A>B"), settings(5, 2, 3, false)}, []Rule{Binding}},
		"stale fork":                  {events{push(2, 3, ok, "f/a:A>B"), forked(4, 5, list(8, 9, "f/a=A"))}, []Rule{Linearizable, OneOrder}},
		"fork follows its parent":     {events{push(4, 5, ok, "f/a:A>B"), forked(2, 3, list(8, 9, "f/a=B"))}, []Rule{Linearizable, OneOrder}},
		"revoker accepts the token":   {events{token(history.Revoke, 2, "s", ok), token(history.Use, 3, "s", ok)}, []Rule{Revoked}},
		"revocation never arrives":    {events{token(history.Revoke, 2, "s", ok), token(history.Use, 33, "t", ok)}, []Rule{Revoked}},
		"refused revocation is heard": {events{token(history.Revoke, 2, "s", refused), token(history.Use, 3, "t", denied)}, []Rule{Revoked}},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			checkBroken(t, Run(append(story.events, push(0, 1, ok, "f/a:>A")), Options{Retain: time.Minute, SafetyOnly: true}), story.broken)
		})
	}
}

func checkBroken(t *testing.T, report *Report, want []Rule) {
	t.Helper()
	broken := map[Rule]bool{}
	for _, v := range report.Violations {
		broken[v.Rule] = true
	}
	if got := slices.Sorted(maps.Keys(broken)); !slices.Equal(got, want) {
		t.Errorf("broken rules are %v, want %v\n%v", got, want, report)
	}
}
