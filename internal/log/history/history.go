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
func Oldest(s *wal.State) wal.Position { return max(s.Expired, max(s.Born, 1)-1) }

// OldestReadable is the oldest position as people are told it. It is never the
// one just before the repository began.
func OldestReadable(s *wal.State) wal.Position { return max(Oldest(s), s.Born) }

// After yields the events after a position, oldest first. It holds one segment
// in memory at a time, and stops after an error.
func After(ctx context.Context, s *wal.State, fetch wal.ReadFile, after wal.Position) iter.Seq2[wal.Event, error] {
	if err := retained(s, after); err != nil {
		return func(yield func(wal.Event, error) bool) { yield(wal.Event{}, err) }
	}
	return Between(ctx, s, fetch, after, s.Position)
}

// Between is After for a webhook, which knows what is kept for it, even of an earlier repository.
func Between(ctx context.Context, s *wal.State, fetch wal.ReadFile, after, through wal.Position) iter.Seq2[wal.Event, error] {
	return cost.Each(ctx, func(yield func(wal.Event, error) bool) {
		defer cost.Of(ctx).Release(segmentPurpose)
		for n := range len(s.History) + 1 {
			events, err := stretch(ctx, s, fetch, n, after, through)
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
		for n := len(s.History); n >= 0; n-- {
			events, err := stretch(ctx, s, fetch, n, Oldest(s), from)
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
		return Expired(s, oldest, at)
	}
	return nil
}

// Expired returns the [ErrExpired] for a position before the oldest.
func Expired(s *wal.State, oldest, at wal.Position) error {
	err := fmt.Errorf("%w: the oldest is %d, not %d", ErrExpired, oldest, at)
	for _, d := range s.Recoverable {
		if d.Fork.Ancestors[0].Born <= at && at <= d.Position && d.Position < s.Born {
			return fmt.Errorf("%w; that repository was deleted, and its earlier positions can no longer be read. "+
				"An administrator can bring it back as it was at the deletion with: kedge repo undelete %s --deletion %d --as OWNER/NEW; "+
				"git fetch from that, at once, still finds a replaced commit by its id", err, s.Repo, d.Position)
		}
	}
	return err
}

// stretch returns the events of segment n that lie after one position and at or
// before another. The events that no segment holds yet count as the last one.
func stretch(ctx context.Context, s *wal.State, fetch wal.ReadFile, n int, after, through wal.Position) ([]wal.Event, error) {
	events := s.Events()
	if n < len(s.History) {
		segment := s.History[n]
		if segment.Last <= after || segment.First > through {
			return nil, nil
		}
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
