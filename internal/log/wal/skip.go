package wal

import "time"

// A repository that is exported, and imported into another bucket, gets a new log. Its followers still hold positions
// of the old one, even from after the export. So the new log skips every position that the old can have reached.

const (
	// MaxSkip bounds a [Skip], so that positions stay exact in JSON.
	MaxSkip Position = 1 << 48
	// No log began before firstLogUnixMillis, and none gains as many as skipPerMilli positions in a millisecond.
	firstLogUnixMillis = 1_767_225_600_000
	skipPerMilli       = 100
)

// PositionNotReachedBy returns one that no log had reached at a time, even if it had skipped to the result for an earlier time.
func PositionNotReachedBy(t time.Time) Position {
	return min(Position(max(0, t.UnixMilli()-firstLogUnixMillis))*skipPerMilli, MaxSkip)
}

// Skip leaves the positions after its own unused. That depends on its form alone and not on its verdict, so that a
// committer can keep the index's position. Its verdict is forgotten at once, as are those of the entries that race with it.
type Skip struct {
	By Position `cbor:"1,keyasint"`
	// ForPast says that they are for the [Past] of a repository that is being undeleted, and so are no [Gap].
	ForPast bool `cbor:"120,keyasint,omitempty"`
}

// A Gap is the positions between two.
type Gap struct {
	_             struct{} `cbor:",toarray"`
	After, Before Position
}

// Has reports whether a position is in the gap.
func (g Gap) Has(p Position) bool { return g.After < p && p < g.Before }

func (k *Skip) apply(s *State, _ *Entry) (Verdict, error) {
	if s.Skipped == (Gap{}) && !k.ForPast {
		s.Skipped = Gap{After: s.Position - 1, Before: s.Position + k.By}
	}
	return verdict(Accepted)
}

// by is zero if there is no Skip.
func (k *Skip) by() Position {
	if k == nil {
		return 0
	}
	return k.By
}
