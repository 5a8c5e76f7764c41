package wal

import (
	"iter"
	"slices"
	"time"
)

// A repository that is exported, and imported into another bucket, gets a new log. Its followers still hold positions
// of the old one, even from after the export. So the new log skips every position that the old can have reached.

const (
	// MaxSkip bounds one [Skip].
	MaxSkip Position = 1 << 48
	// MaxSkippedTo bounds them all, since those that race add up. It leaves as many positions again that are exact in JSON.
	MaxSkippedTo Position = 1 << 52
	// MaxPassed is the last position of an earlier log that a new one can be asked to pass.
	MaxPassed = MaxSkippedTo - CopyLead
	// No log began before firstLogUnixMillis, and none gains as many as skipPerMilli positions in a millisecond.
	firstLogUnixMillis = 1_767_225_600_000
	skipPerMilli       = 100
	// CopyLead is how far a log in a copy of the bucket skips past its source's. At 20,000 entries a second, that lasts for 600 days.
	CopyLead Position = 1 << 40
	// aheadMargin is what a log that is ahead of the clock is taken to gain at most. It is less, so that a copy stays ahead of an import.
	aheadMargin = CopyLead / 4
	// maxGaps bounds [LogFacts.Skipped].
	maxGaps = 16
)

// PositionNotReachedBy returns one that a log had not reached at a time, even if it had skipped to the result for an earlier time.
// Known is a position that the log has had.
func PositionNotReachedBy(t time.Time, known Position) Position {
	bound := min(Position(max(0, t.UnixMilli()-firstLogUnixMillis))*skipPerMilli, MaxSkip)
	if known > bound {
		bound = known + aheadMargin // Racing skips, or a move to a copy of the bucket, have left the log ahead of the clock.
	}
	return bound
}

// Skip leaves the positions after its own unused. That depends on its form alone and not on its verdict, so that a
// committer can keep the index's position. Its verdict is forgotten at once, as are those of the entries that race with it.
type Skip struct {
	By Position `cbor:"1,keyasint"`
	// ForPast says that they are for the [Past] of a repository that is being undeleted, and so are not among [LogFacts.Skipped].
	ForPast bool `cbor:"120,keyasint,omitempty"`
}

// CanSkipFrom reports whether the entry is a [Skip] that a log at some position could still take.
func (p Proposal) CanSkipFrom(at Position) bool { return p.skips > 0 && at+p.skips < MaxSkippedTo }

// SkipsTooFar reports whether a record's skips would pass [MaxSkippedTo], so that no later index can link it either.
// Only a record with skips takes more positions than bytes.
func (ix *Index) SkipsTooFar(record RecordRef) bool {
	return record.Entries > uint64(record.Size) && record.Entries > uint64(MaxSkippedTo-min(ix.Position, MaxSkippedTo))
}

// maxBareSkipBytes bounds a record that has only a skip with no actor, as each index in a copy of a bucket ends in.
const maxBareSkipBytes = 64

func (r RecordRef) isBareSkip() bool { return r.Size <= maxBareSkipBytes && r.Entries > uint64(r.Size) }

// IsCopiers reports whether a copier may have written this version. A recovery ends in a bare skip too, but raises the count of swaps.
func (ix *Index) IsCopiers() bool {
	return len(ix.Tail) > 0 && ix.Tail[len(ix.Tail)-1].isBareSkip() && ix.Swaps < uint64(ix.Position)
}

// BeforeBareSkips returns the index without such records at its end: in a copy, that of the log which was copied.
func (ix *Index) BeforeBareSkips() *Index {
	before := *ix
	for len(before.Tail) > 0 && before.Position > before.Checkpoint.Position {
		last := before.Tail[len(before.Tail)-1]
		if !last.isBareSkip() {
			break
		}
		before.LetGo(last.Nonce)
		end := before.Fingerprint().without(last)
		before.Tail = before.Tail[:len(before.Tail)-1]
		before.Position, before.Sum = end.Position, end.Sum
	}
	return &before
}

// A Gap is the positions between two.
type Gap struct {
	_             struct{} `cbor:",toarray"`
	After, Before Position
}

// Gaps are oldest first.
type Gaps []Gap

// Has reports whether a position is in one of the gaps.
func (gaps Gaps) Has(p Position) bool {
	return slices.ContainsFunc(gaps, func(g Gap) bool { return g.After < p && p < g.Before })
}

// BeforeLast returns the position before the last gap, and before those that lead straight into it. It is zero if there is none.
func (gaps Gaps) BeforeLast() (p Position) {
	for i := len(gaps) - 1; i >= 0 && (i == len(gaps)-1 || gaps[i].Before == p); i-- {
		p = gaps[i].After
	}
	return p
}

// around yields the first and last position of each part of a range that is in no gap.
func (gaps Gaps) around(first, last Position) iter.Seq2[Position, Position] {
	return func(yield func(first, last Position) bool) {
		for _, g := range gaps {
			if first <= min(g.After, last) && !yield(first, min(g.After, last)) {
				return
			}
			first = max(first, g.Before)
		}
		if first <= last {
			yield(first, last)
		}
	}
}

func (k *Skip) gapAt(p Position) Gap { return Gap{After: p - 1, Before: p + k.By} }

func (k *Skip) apply(s *State, _ *Entry) (Verdict, error) {
	if !k.ForPast {
		s.Log.Skipped = append(slices.Clip(s.Log.Skipped[max(0, len(s.Log.Skipped)+1-maxGaps):]), k.gapAt(s.Position))
	}
	return verdict(Accepted)
}

// leaveOut moves the state past the positions of a Skip, if there is one.
func (s *State) leaveOut(k *Skip) {
	if k != nil {
		s.gaps = append(slices.Clip(s.gaps), k.gapAt(s.Position))
		s.Position += k.By
	}
}

// EntriesAfter counts the entries after a position that is not before Base.
func (s *State) EntriesAfter(p Position) int64 {
	entries := int64(s.Position - p)
	for _, g := range s.gaps {
		if g.After >= p {
			entries -= int64(g.Before - g.After - 1)
		}
	}
	return entries
}

// by is zero if there is no Skip.
func (k *Skip) by() Position {
	if k == nil {
		return 0
	}
	return k.By
}

// SkippedTo returns the index of a log that has had no entry, and has left the earlier positions and generations to another log.
func SkippedTo(p Position, g Generation) *Index {
	m := &Manifest{Position: p}
	m.Facts.Generation = g
	m.Facts.Log.Skipped = Gaps{{Before: p}}
	return &Index{Position: p, Generation: g, Checkpoint: Checkpoint{Position: p, Generation: g, Inline: seal(magicManifest, m)}}
}
