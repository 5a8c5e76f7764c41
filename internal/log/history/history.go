// Package history reads a repository's retained events.
//
// An event holds the old values of the refs that it changed, so the refs at an
// earlier position are the present ones with the later events undone, and the
// objects of those values are kept in the present packs. Nothing here reads an
// old checkpoint or record. A large segment has an index of its changes by ref (segment.go).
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

// ErrPurged is the ErrExpired of a ref's old value that a purge has taken.
var ErrPurged error = purgedError{}

type purgedError struct{}

func (purgedError) Error() string { return "has been purged" }
func (purgedError) Unwrap() error { return ErrExpired }

// MayBePurged reports whether the values that refs had at a position may no longer be stored.
func MayBePurged(s *wal.State, at wal.Position) bool { return at < s.Log.Banned.Position }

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

// OfAnotherLog is how a client tells a position that this log never had from one that has expired.
const OfAnotherLog = "is of the log from which this repository was exported or copied"

// CheckReadable fails with [ErrExpired] unless a client may read the refs at a position that the log has reached.
func CheckReadable(s *wal.State, at wal.Position) error {
	if isSkipped(s, at) {
		return fmt.Errorf("%w: %d %s", ErrExpired, at, OfAnotherLog)
	}
	if oldest := OldestReadable(s); at < oldest {
		return expired(s, oldest, at)
	}
	if at < s.Born && !s.Past.Has(at) {
		return adviseUndelete(s, at, fmt.Errorf("%w: at %d the repository had been deleted, and not yet undeleted", ErrExpired, at))
	}
	return nil
}

// isSkipped reports whether a position is another log's. A log that has skipped, as in a copy of a bucket, may
// have in its gap the past of a repository that was undeleted from another name.
func isSkipped(s *wal.State, at wal.Position) bool {
	isBrought := func(g wal.PastSegment) bool { return g.First <= at && at <= g.Last && g.IsForeignTo(s.Repo) }
	return s.Log.Skipped.Has(at) && !slices.ContainsFunc(s.Past, isBrought)
}

// CheckCursor fails with [ErrExpired] if a cursor is of another log, or of a repository that had the name while this one was deleted.
func CheckCursor(s *wal.State, after wal.Position) error {
	was := func(d wal.DeletedRepo) bool { return d.Fork.Ancestors[0].Born <= after && after < d.Position }
	if (isSkipped(s, after) && (len(s.Past) == 0 || after != Oldest(s))) || (after > Oldest(s) && after < s.Born && slices.ContainsFunc(s.Log.Recoverable, was)) {
		return CheckReadable(s, after)
	}
	return nil
}

// After yields the events after a position, oldest first. It holds one segment
// in memory at a time, and stops after an error.
func After(ctx context.Context, s *wal.State, fetch wal.ReadFile, after wal.Position) iter.Seq2[wal.Event, error] {
	return Select(ctx, s, fetch, Query{After: after, Through: s.Position})
}

// Between is After for a webhook, which knows what is kept for it, even of an earlier repository.
func Between(ctx context.Context, s *wal.State, fetch wal.ReadFile, after, through wal.Position) iter.Seq2[wal.Event, error] {
	return reader{ctx, s, fetch}.events(between(logSegments(s), after, through), selection{})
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
	for _, d := range s.Log.Recoverable {
		was := d.Fork.Ancestors[0]
		isSelf := s.Identity().Is(d.Line().Repos[0])
		if max(was.Born, d.FirstEvent) <= at && at <= d.Position && d.Position < s.Born && !isSelf {
			return fmt.Errorf("%w; that position is of a repository that was deleted. "+
				"An administrator can bring it back with: kedge repo undelete %s --deletion %d --as OWNER/NEW", err, s.Repo, d.Position)
		}
	}
	return err
}

// ownSegments returns where the repository's own events are, oldest first.
func ownSegments(s *wal.State) (segments []wal.Segment) {
	for _, past := range s.Past {
		segments = append(segments, past.Segment)
	}
	return append(segments, between(logSegments(s), max(s.Born, 1)-1, s.Position)...)
}

// logSegments returns where the log's events are. The last has no link, and stands for those that are not yet stored.
func logSegments(s *wal.State) []wal.Segment {
	return append(slices.Clip(s.History), wal.Segment{Last: s.Position})
}
