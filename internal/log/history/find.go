package history

import (
	"context"
	"iter"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// A Query chooses among the retained events that lie after one position, and at or before another.
type Query struct {
	After, Through wal.Position
	// Refs, unless nil, leaves out the pushes that name none of them.
	Refs Names
	// Backward puts the newest first.
	Backward bool
}

// Select yields the events of a query, and stops after an error.
func Select(ctx context.Context, s *wal.State, fetch wal.ReadFile, q Query) iter.Seq2[wal.Event, error] {
	if err := retained(s, q.After); err != nil {
		return func(yield func(wal.Event, error) bool) { yield(wal.Event{}, err) }
	}
	chosen := selection{backward: q.Backward}
	if q.Refs != nil {
		chosen.names = NamesIn(append(Names{Exactly("")}, q.Refs...)...)
		chosen.wants = func(c Change) bool { return chosen.names.has(c.Name) }
	}
	return reader{ctx, s, fetch}.events(between(ownSegments(s), q.After, q.Through), chosen)
}

// A Departure is something that a late request must not undo or repeat: a ref's leaving a value,
// the landing of a source on it, or its being rewritten.
type Departure struct {
	Ref string
	// From is the value, the source, or [Rewritten].
	From git.ID
}

// Rewritten stands for any force-push or deletion. No object has this id.
var Rewritten = git.SHA1.ID([]byte{19: 1})

// Find yields the retained events after a position that have any of some departures,
// oldest first. Only a search of them all takes in those before an undelete, since no request that is dated before one applies after it.
func Find(ctx context.Context, s *wal.State, fetch wal.ReadFile, after wal.Position, wanted []Departure) iter.Seq2[wal.Event, error] {
	if after > Oldest(s) {
		after = max(after, max(s.Born, 1)-1)
	}
	return reader{ctx, s, fetch}.events(between(ownSegments(s), max(after, Oldest(s)), s.Position), selectDepartures(wanted))
}

// FindInDeleted is [Find] among the events that are kept of a deleted repository, which must have a FirstEvent.
func FindInDeleted(ctx context.Context, s *wal.State, fetch wal.ReadFile, d wal.DeletedRepo, wanted []Departure) iter.Seq2[wal.Event, error] {
	return reader{ctx, s, fetch}.events(between(logSegments(s), d.FirstEvent-1, d.Position), selectDepartures(wanted))
}

func selectDepartures(wanted []Departure) selection {
	isWanted := make(map[Departure]bool, len(wanted))
	var ranges []Range
	for _, d := range wanted {
		isWanted[d] = true
		ranges = append(ranges, Exactly(d.Ref))
	}
	return selection{names: NamesIn(ranges...), wants: func(c Change) bool {
		return (c.kind != unmoved && isWanted[Departure{c.Name, c.From}]) || (c.kind == rewritten && isWanted[Departure{c.Name, Rewritten}])
	}}
}
