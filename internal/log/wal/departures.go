package wal

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"slices"
	"sort"

	"kedge.dev/kedge/internal/git"
)

// A Departure is something that a late request must not undo or repeat: a ref's leaving a value,
// the landing of a source on it, or its being rewritten.
type Departure struct {
	Ref string
	// From is the value, the source, or [Rewritten].
	From git.ID
}

// Rewritten stands for any force-push or deletion. No object has this id.
var Rewritten = git.ID{19: 1}

// Departures yields those of an event.
func (e Event) Departures() iter.Seq[Departure] {
	return func(yield func(Departure) bool) {
		for _, u := range e.Updates {
			rewrites := u.Forced || u.New.IsZero()
			if u.Old != u.New && (!yield(Departure{u.Name, u.Old}) || (rewrites && !yield(Departure{u.Name, Rewritten}))) {
				return
			}
		}
		for _, l := range e.Landed {
			if !l.Source.IsZero() && !yield(Departure{e.Updates[0].Name, l.Source}) {
				return
			}
		}
	}
}

// A collision only costs the reading of a segment.
func (d Departure) hash() uint32 {
	return crc32.Checksum(append(d.From[:], d.Ref...), castagnoli)
}

// A DepartureIndex is the hashes of some events' departures, sorted.
type DepartureIndex []byte

// IndexDepartures returns the index of a segment's events.
func IndexDepartures(events []Event) (index DepartureIndex) {
	var hashes []uint32
	for _, e := range events {
		for d := range e.Departures() {
			hashes = append(hashes, d.hash())
		}
	}
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		index = binary.BigEndian.AppendUint32(index, hash)
	}
	return index
}

// MayHave is false only if none of the events has the departure.
func (x DepartureIndex) MayHave(d Departure) bool {
	hash, count := d.hash(), len(x)/crc32.Size
	at := func(i int) uint32 { return binary.BigEndian.Uint32(x[i*crc32.Size:]) }
	i := sort.Search(count, func(i int) bool { return at(i) >= hash })
	return i < count && at(i) == hash
}
