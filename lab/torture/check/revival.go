package check

import (
	"maps"
	"slices"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// A request with an idempotency key may rightly be told that a commit is missing, and get
// that answer again after another push has brought the commit back. The rule whole excuses
// such a repeat only where the history proves all of that. What it cannot tell counts as broken.

// outlastsItsReason reports whether an answer that an object is missing repeats a refusal
// that was right at its position. The events are one log's, with every attempt of each key,
// in order of their starts.
func outlastsItsReason(repeat *history.Event, events []*history.Event, retain time.Duration) bool {
	if repeat.Kind != history.Push || repeat.Key == "" || repeat.Position == 0 {
		return false
	}
	attempts := slices.DeleteFunc(slices.Clone(events), func(e *history.Event) bool { return e.Kind != history.Push || e.Key != repeat.Key })
	// The refusal may have been decided as soon as the key was first sent. So it is only
	// proved right if no ref reached the commit after this.
	promised := attempts[0].Start.Add(-retain)
	clock := newClock(events)
	mayHaveDecided := func(e *history.Event) bool {
		sent := e.Outcome == history.Missing || e.Outcome == history.Unknown
		return sent && e.Start < repeat.Start && e.Seen != 0 && e.Seen <= promised && clock.window(e).after < repeat.Position
	}
	// The log had reached the start of this span when the promise began.
	before := span{clock.window(&history.Event{Start: promised}).after, repeat.Position}
	f, _ := assemble(events)
	if !slices.ContainsFunc(attempts, mayHaveDecided) || !f.covers(before) || len(within(f.entries, span{before.through - 1, before.through})) > 0 {
		return false
	}
	tree := ancestry{}
	for _, e := range events {
		maps.Copy(tree, e.Parents)
	}
	return slices.ContainsFunc(repeat.Needs, func(commit string) bool {
		return tree.unreached(commit, before, events, f) && tree.revived(commit, repeat.Position, f)
	})
}

// ancestry maps each commit to its parent, or to "" if it has none.
type ancestry map[string]string

// reaches reports whether a value is or descends from a commit, if the history tells.
func (a ancestry) reaches(value, commit string) (reaches, known bool) {
	for known = true; known && value != "" && value != commit; {
		value, known = a[value]
	}
	return value == commit, known
}

// unreached reports whether no ref reached a commit at the start of a span, or during it.
// The feed must cover the span.
func (a ancestry) unreached(commit string, s span, events []*history.Event, f *feed) bool {
	mayReach := func(value string) bool {
		reaches, known := a.reaches(value, commit)
		return reaches || !known
	}
	for _, e := range within(f.entries, s) {
		if slices.ContainsFunc(e.Updates, func(u history.Update) bool { return mayReach(u.Old) || mayReach(u.New) }) {
			return false
		}
	}
	// A ref that did not move in the span has its value from an earlier push.
	for _, e := range events {
		for _, u := range e.Updates {
			if !e.MayApply() || !mayReach(u.New) {
				continue
			}
			if value, known := f.valueByEitherSide(u.Ref, s.through); !known || mayReach(value) {
				return false
			}
		}
	}
	return true
}

// revived reports whether the feed shows a ref that came to reach a commit after a position.
func (a ancestry) revived(commit string, after uint64, f *feed) bool {
	return slices.ContainsFunc(f.entries, func(e entry) bool {
		return e.Position > after && slices.ContainsFunc(e.Updates, func(u history.Update) bool {
			reaches, _ := a.reaches(u.New, commit)
			return reaches
		})
	})
}

// valueByEitherSide is value that, after a gap in the feed, also looks at the ref's next move.
func (f *feed) valueByEitherSide(ref string, position uint64) (value string, known bool) {
	if value, known := f.value(ref, position); known {
		return value, true
	}
	for _, next := range f.byRef[ref] {
		if next.Position > position {
			i := slices.IndexFunc(next.Updates, func(u history.Update) bool { return u.Ref == ref })
			return next.Updates[i].Old, f.covers(span{position, next.Position})
		}
	}
	return "", false
}
