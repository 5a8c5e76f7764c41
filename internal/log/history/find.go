package history

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
)

// A segment of over indexedBytes ends in an index. A smaller one is as quickly read.
const indexedBytes = 32 << 10

// Write stores events, of which there must be some, as a segment.
func Write(events []wal.Event, write func(wal.Kind, []byte) (bucket.Link, error)) (segment wal.Segment, err error) {
	segment.First, segment.Last = events[0].Position, events[len(events)-1].Position
	data := wal.EncodeEvents(events)
	if len(data) <= indexedBytes {
		segment.Link, err = write(wal.KindHistory, data)
		return segment, err
	}
	index := wal.IndexDepartures(events)
	segment.Link, err = write(wal.KindHistory, append(data, index...))
	if len(index) > 0 {
		segment.Index = bucket.NewLink(segment.Link.Key, index)
		segment.Index.Offset = int64(len(data))
	}
	return segment, err
}

// Find yields the retained events after a position that have any of some departures,
// oldest first, but for those before an undelete. It reads no segment whose index rules them out.
func Find(ctx context.Context, s *wal.State, fetch wal.ReadFile, after wal.Position, wanted []wal.Departure) iter.Seq2[wal.Event, error] {
	after = max(after, Oldest(s))
	isWanted := make(map[wal.Departure]bool, len(wanted))
	for _, d := range wanted {
		isWanted[d] = true
	}
	hasNone := func(e wal.Event) bool {
		for d := range e.Departures() {
			if isWanted[d] {
				return false
			}
		}
		return true
	}
	return cost.Each(ctx, func(yield func(wal.Event, error) bool) {
		defer cost.Of(ctx).Release(segmentPurpose)
		matching := func(e wal.Event, err error) bool { return (err == nil && hasNone(e)) || yield(e, err) }
		for _, segment := range stretchesFrom(s, max(after+1, s.Born)) {
			var events []wal.Event
			skip, err := isRuledOut(ctx, fetch, segment, wanted)
			if !skip && err == nil {
				events, err = stretch(ctx, s, fetch, segment, after, s.Position)
			}
			if !emit(slices.All(events), err, matching) {
				return
			}
		}
	})
}

func isRuledOut(ctx context.Context, fetch wal.ReadFile, segment wal.Segment, wanted []wal.Departure) (bool, error) {
	if segment.Index.IsZero() {
		return false, nil
	}
	index, err := fetch(ctx, segment.Index)
	if err != nil {
		return false, fmt.Errorf("read history: %w", err)
	}
	return !slices.ContainsFunc(wanted, wal.DepartureIndex(index).MayHave), cost.Check(ctx)
}
