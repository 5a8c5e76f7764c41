// Package history reads a repository's retained events.
//
// An event holds the old values of the refs that it changed, so the refs at an
// earlier position are the present ones with the later events undone, and the
// objects of those values are kept in the present packs. Nothing here reads an
// old checkpoint or record.
//
// A segment may be swept once a newer checkpoint has replaced it. A reader that
// gets bucket.ErrNotFound carries on from a newer state.
package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
)

// ErrExpired means that a position is older than the retention window.
var ErrExpired = errors.New("position is no longer retained")

// A segment that is being read takes segmentFactor times its size in memory.
const (
	segmentPurpose = "segment"
	segmentFactor  = 4
)

// Oldest returns the earliest position whose refs can be rebuilt. Every event
// after it is retained.
func Oldest(s *wal.State) wal.Position { return max(s.Expired, max(began(s), 1)-1) }

// OldestReadable is the oldest position as people are told it. It is never the
// one just before the repository began.
func OldestReadable(s *wal.State) wal.Position { return max(Oldest(s), began(s)) }

// began returns the first position of the repository, or of its past if it was undeleted.
func began(s *wal.State) wal.Position {
	if len(s.Past) > 0 {
		return s.Past[0].First
	}
	return s.Born
}

// CheckReadable fails with [ErrExpired] unless a client may read the refs at a position that the log has reached.
func CheckReadable(s *wal.State, at wal.Position) error {
	if s.Skipped.Has(at) {
		return fmt.Errorf("%w: %d is of the log from which this repository was exported", ErrExpired, at)
	}
	if oldest := OldestReadable(s); at < oldest {
		return expired(s, oldest, at)
	}
	existed := func(g wal.PastSegment) bool { return g.First <= at && at <= g.Last }
	if at < s.Born && !slices.ContainsFunc(s.Past, existed) {
		return adviseUndelete(s, at, fmt.Errorf("%w: at %d the repository had been deleted, and not yet undeleted", ErrExpired, at))
	}
	return nil
}

// CheckCursor fails with [ErrExpired] if a cursor is of another log, or of a repository that had the name while this one was deleted.
func CheckCursor(s *wal.State, after wal.Position) error {
	was := func(d wal.DeletedRepo) bool { return d.Fork.Ancestors[0].Born <= after && after < d.Position }
	if s.Skipped.Has(after) || (after > Oldest(s) && after < s.Born && slices.ContainsFunc(s.Recoverable, was)) {
		return CheckReadable(s, after)
	}
	return nil
}

// After yields the events after a position, oldest first. It holds one segment
// in memory at a time, and stops after an error.
func After(ctx context.Context, s *wal.State, fetch wal.ReadFile, after wal.Position) iter.Seq2[wal.Event, error] {
	if err := retained(s, after); err != nil {
		return func(yield func(wal.Event, error) bool) { yield(wal.Event{}, err) }
	}
	return forward(ctx, s, fetch, ownStretches(s, after), after, s.Position)
}

// Between is After for a webhook, which knows what is kept for it, even of an earlier repository.
func Between(ctx context.Context, s *wal.State, fetch wal.ReadFile, after, through wal.Position) iter.Seq2[wal.Event, error] {
	return forward(ctx, s, fetch, stretchesFrom(s, after+1), after, through)
}

func forward(ctx context.Context, s *wal.State, fetch wal.ReadFile, stretches []wal.Segment, after, through wal.Position) iter.Seq2[wal.Event, error] {
	return cost.Each(ctx, func(yield func(wal.Event, error) bool) {
		defer cost.Of(ctx).Release(segmentPurpose)
		for _, segment := range stretches {
			events, err := stretch(ctx, s, fetch, segment, after, through)
			if !emit(slices.All(events), err, yield) {
				return
			}
		}
	})
}

// Back yields the retained events at or before a position, newest first. It
// holds one segment in memory at a time, and stops after an error.
func Back(ctx context.Context, s *wal.State, fetch wal.ReadFile, from wal.Position) iter.Seq2[wal.Event, error] {
	return cost.Each(ctx, func(yield func(wal.Event, error) bool) {
		defer cost.Of(ctx).Release(segmentPurpose)
		for _, segment := range slices.Backward(ownStretches(s, 0)) {
			events, err := stretch(ctx, s, fetch, segment, Oldest(s), from)
			if !emit(slices.Backward(events), err, yield) {
				return
			}
		}
	})
}

// Undo returns the value that each ref had at a position, for the refs that have
// changed since. The zero ID means that the ref did not exist. All other refs
// were as they are in s.
func Undo(ctx context.Context, s *wal.State, fetch wal.ReadFile, at wal.Position) (map[string]git.ID, error) {
	const valueBytes = 96
	values, keptBytes := make(map[string]git.ID), int64(0)
	for event, err := range After(ctx, s, fetch, at) {
		if err != nil {
			return nil, err
		}
		for _, u := range event.Updates {
			if _, earlier := values[u.Name]; !earlier {
				values[u.Name] = u.Old
				keptBytes += valueBytes + int64(len(u.Name))
			}
			// A day of short-lived branches can be many times the refs that there ever were at once.
			if u.New.IsZero() && values[u.Name].IsZero() {
				delete(values, u.Name)
				keptBytes -= valueBytes + int64(len(u.Name))
			}
		}
		if err := cost.Of(ctx).Reserve("undone", keptBytes); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// Roots yields, with repeats, every value that any ref has had from a position
// on. An update's new value is either still there or a later one's old value.
func Roots(ctx context.Context, s *wal.State, fetch wal.ReadFile, from wal.Position) iter.Seq2[git.ID, error] {
	return func(yield func(git.ID, error) bool) {
		for event, err := range After(ctx, s, fetch, from) {
			if err != nil {
				yield(git.ID{}, err)
				return
			}
			for _, u := range event.Updates {
				if !u.Old.IsZero() && !yield(u.Old, nil) {
					return
				}
			}
		}
		for ref, err := range s.Refs.Scan("", "") {
			if !yield(ref.ID, err) {
				return
			}
		}
	}
}

// Read returns all the events of a segment, expired ones included.
func Read(ctx context.Context, fetch wal.ReadFile, segment wal.Segment) ([]wal.Event, error) {
	if err := cost.Of(ctx).Reserve(segmentPurpose, segmentFactor*segment.Link.Size); err != nil {
		return nil, err
	}
	data, err := fetch(ctx, segment.Link)
	if err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	return wal.DecodeEvents(ctx, data[:max(0, int64(len(data))-segment.Index.Size)])
}

func retained(s *wal.State, at wal.Position) error {
	if oldest := Oldest(s); at < oldest {
		return expired(s, oldest, at)
	}
	return nil
}

// expired returns the [ErrExpired] for a position before the oldest.
func expired(s *wal.State, oldest, at wal.Position) error {
	return adviseUndelete(s, at, fmt.Errorf("%w: the oldest is %d, not %d", ErrExpired, oldest, at))
}

// adviseUndelete adds to an error if a position is another repository's, which can be undeleted.
func adviseUndelete(s *wal.State, at wal.Position, err error) error {
	for _, d := range s.Recoverable {
		was := d.Fork.Ancestors[0]
		isSelf := slices.ContainsFunc(s.Ancestors, func(a wal.Ancestor) bool { return a.Undeleted && a.Incarnation == was.Incarnation })
		if max(was.Born, d.FirstEvent) <= at && at <= d.Position && d.Position < s.Born && !isSelf {
			return fmt.Errorf("%w; that position is of a repository that was deleted. "+
				"An administrator can bring it back with: kedge repo undelete %s --deletion %d --as OWNER/NEW", err, s.Repo, d.Position)
		}
	}
	return err
}

// ownStretches returns where the repository's own events after a position are, oldest first.
func ownStretches(s *wal.State, after wal.Position) (stretches []wal.Segment) {
	for _, past := range s.Past.After(after) {
		stretches = append(stretches, past.Segment)
	}
	return append(stretches, stretchesFrom(s, max(s.Born, after+1))...)
}

// stretchesFrom returns where the log's events from a position on are. The last has no link, and stands for those that are not yet stored.
func stretchesFrom(s *wal.State, first wal.Position) (stretches []wal.Segment) {
	for _, segment := range s.History {
		if segment.Last >= first {
			segment.First = max(segment.First, first)
			stretches = append(stretches, segment)
		}
	}
	return append(stretches, wal.Segment{First: first, Last: s.Position})
}

// stretch returns the events of a segment that lie after one position and at or before another.
func stretch(ctx context.Context, s *wal.State, fetch wal.ReadFile, segment wal.Segment, after, through wal.Position) ([]wal.Event, error) {
	after = max(after, max(segment.First, 1)-1)
	through = min(through, segment.Last)
	if after >= through {
		return nil, nil
	}
	events := s.Events()
	if !segment.Link.IsZero() {
		var err error
		events, err = Read(ctx, fetch, segment)
		if err != nil {
			return nil, err
		}
	}
	for len(events) > 0 && events[0].Position <= after {
		events = events[1:]
	}
	for len(events) > 0 && events[len(events)-1].Position > through {
		events = events[:len(events)-1]
	}
	return events, nil
}

// emit yields err, or else the events, and reports whether to go on.
func emit(events iter.Seq2[int, wal.Event], err error, yield func(wal.Event, error) bool) bool {
	if err != nil {
		yield(wal.Event{}, err)
		return false
	}
	for _, event := range events {
		if !yield(event, nil) {
			return false
		}
	}
	return true
}
