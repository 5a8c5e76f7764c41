package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// ErrDiverged means that a log does not continue the one that was being read.
// That happens when someone puts an older index back, as in a restore.
var ErrDiverged = errors.New("the log does not continue the one that was read before")

// A Fingerprint identifies a log up to the end of a record. A position alone does
// not, since a restored log reaches the same positions again with other entries.
// The zero Fingerprint is the empty log, which every log continues.
type Fingerprint struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	// Sum adds up a hash of each record and its place. Addition can be undone, so
	// an index need not store the fingerprints of its earlier records.
	Sum uint64
}

func (f Fingerprint) with(record RecordRef) Fingerprint {
	return Fingerprint{Position: f.Position + Position(record.Entries), Sum: f.Sum + record.hashAt(f.Position)}
}

func (f Fingerprint) without(record RecordRef) Fingerprint {
	start := f.Position - min(f.Position, Position(record.Entries))
	return Fingerprint{Position: start, Sum: f.Sum - record.hashAt(start)}
}

func (r RecordRef) hashAt(start Position) uint64 {
	data := binary.AppendUvarint(append(make([]byte, 0, 64), r.Nonce[:]...), uint64(start))
	return xxhash.Sum64(data)
}

// Fingerprint identifies the log that the index ends.
func (ix *Index) Fingerprint() Fingerprint { return Fingerprint{Position: ix.Position, Sum: ix.Sum} }

// rewind returns the fingerprint at a position, or as near to it as the tail reaches.
func (ix *Index) rewind(to Position) Fingerprint {
	at := ix.Fingerprint()
	for i := len(ix.Tail) - 1; i >= 0 && at.Position > to; i-- {
		at = at.without(ix.Tail[i])
	}
	return at
}

// Includes reports whether the tail shows that the index continues the log with that fingerprint.
func (ix *Index) Includes(f Fingerprint) bool { return ix.rewind(f.Position) == f }

// Contradicts reports whether ix can be seen not to be old or a later version of
// it. If old is further back than the tail, only [Index.RecordsAfter] can tell.
func (ix *Index) Contradicts(old *Index) bool {
	if at := ix.rewind(old.Position); at.Position <= old.Position && at != old.Fingerprint() {
		return true
	}
	now, then := ix.Checkpoint, old.Checkpoint
	return now.Position < then.Position || (now.Position == then.Position && now.Nonce != then.Nonce)
}

// An ancestry says which log a state is of.
type ancestry struct {
	// fingerprints has the fingerprints of the last Window positions and the lead, oldest first.
	fingerprints queue[Fingerprint]
	// origin is shared by the states that were cloned from one another.
	origin Nonce
}

// Fingerprint identifies the log up to the last whole record that has been applied.
func (a *ancestry) Fingerprint() Fingerprint { return a.fingerprints.last() }

// EndRecord must be called once the entries of a record have been applied.
func (s *State) EndRecord(record RecordRef) {
	floor := max(s.Log.Purged, s.reach())
	s.fingerprints.push(s.Fingerprint().with(record))
	s.fingerprints.dropWhile(func(f Fingerprint) bool { return f.Position < floor })
}

// Includes reports whether the state is known to continue the log with that fingerprint.
// It remembers the last [Window] positions, and more while pushes have a lead.
func (a *ancestry) Includes(f Fingerprint) bool {
	i, found := slices.BinarySearchFunc(a.fingerprints.items, f.Position, func(known Fingerprint, p Position) int {
		return cmp.Compare(known.Position, p)
	})
	return f == Fingerprint{} || (found && a.fingerprints.items[i] == f)
}

// Remembers reports whether Includes can also tell that the state does not continue a log that ended at a position.
func (a *ancestry) Remembers(p Position) bool {
	return len(a.fingerprints.items) > 0 && a.fingerprints.items[0].Position <= p
}

// Continues reports whether s is known to be old or a later state of its log.
// Unlike Includes it has no limit of age if this process derived one from the
// other, so it must not decide a verdict.
func (s *State) Continues(old *State) bool {
	return (s.origin == old.origin && s.Position >= old.Position) || s.Includes(old.Fingerprint())
}

// Origin is equal for the states that this process has derived from one another.
func (a *ancestry) Origin() Nonce { return a.origin }
