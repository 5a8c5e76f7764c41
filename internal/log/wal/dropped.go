package wal

import (
	"encoding/binary"
	"iter"

	"kedge.dev/kedge/internal/git"
)

// A mirror cannot tell a ref that its source has deleted from one that the source hides, or has lost. So the entry in which
// it deletes or rewinds a ref also keeps the old value, until an administrator forgets it. Such values are rows and not refs:
// no listing, view, event or fork shows them, and no push can name them.

// A DroppedValue is one that a mirror has taken from a ref. Collection keeps what it reaches, unless that has been purged.
type DroppedValue struct {
	Ref string `cbor:"1,keyasint"`
	ID  git.ID `cbor:"2,keyasint"`
	// Position and UnixMillis are those of the mirror's push.
	Position   Position `cbor:"3,keyasint"`
	UnixMillis int64    `cbor:"4,keyasint,omitempty"`
	// Version orders the values, as it does the changes of a ref, even across an undelete.
	Version uint64 `cbor:"5,keyasint"`
}

// Dropped says which rows of dropped values count. With the zero Dropped none does, so a fork has none of its parent's.
type Dropped struct {
	// From is the first version that counts.
	From uint64 `cbor:"1,keyasint,omitempty"`
	// Forgotten is the position of the last [ForgetDropped] or [Withhold]. An earlier collection may have kept what is now garbage.
	Forgotten Position `cbor:"2,keyasint,omitempty"`
}

func (d Dropped) counts(version uint64) bool { return d.From != 0 && version >= d.From }

func (v DroppedValue) key() string {
	return droppedRows + string(binary.BigEndian.AppendUint64(nil, v.Version)) + v.Ref + "\x00"
}

// DroppedValues yields, oldest first, those that come after one. Only its version and ref matter, and both may be zero. An error ends it.
func (s *State) DroppedValues(after DroppedValue) iter.Seq2[DroppedValue, error] {
	if s.Dropped.From == 0 {
		return func(func(DroppedValue, error) bool) {}
	}
	return rowsOf[DroppedValue](s, droppedRows, max(after.key()+"\x00", DroppedValue{Version: s.Dropped.From}.key()))
}

// MayHavePurged reports whether a purge has come since a value was dropped.
func (s *State) MayHavePurged(v DroppedValue) bool {
	return len(s.Log.Banned.Objects) > 0 && v.Version <= s.Version(max(s.Log.Banned.Position, s.Born))
}

// IsDropByMirror reports whether an update takes a value from a ref that a mirror copies, in a push with some options.
func (u Update) IsDropByMirror(options []string) bool {
	return !u.Old.IsZero() && (u.Forced || u.New.IsZero()) && !isSliceRef(u.Name) && claimsMirror(options) && !isServersValue(u.Name, u.Old)
}

// keepDropped is part of applying a push.
func (s *State) keepDropped(p *Push, e *Entry) {
	if e.Format < Format9 {
		return
	}
	for _, u := range p.Updates {
		if !u.IsDropByMirror(p.Options) {
			continue
		}
		value := DroppedValue{Ref: u.Name, ID: u.Old, Position: s.Position, UnixMillis: e.UnixMillis, Version: s.Version(s.Position)}
		if s.Dropped.From == 0 {
			s.Dropped.From = value.Version
		}
		s.setRow(value.key(), value)
	}
}

// ForgetDroppedOption marks the event of a [ForgetDropped].
const ForgetDroppedOption = "forget-dropped"

// ForgetDropped gives up the values that were dropped up to a position. So one that is late forgets none that its sender has not seen.
type ForgetDropped struct {
	Through Position `cbor:"1,keyasint"`
}

func (f *ForgetDropped) apply(s *State, e *Entry) (Verdict, error) {
	if !s.aliveSince(min(e.Since, f.Through)) {
		return verdict(NoRepository)
	}
	if s.Dropped.From != 0 {
		s.Dropped = Dropped{From: max(s.Dropped.From, s.Version(min(f.Through, s.Position))+1), Forgotten: s.Position}
	}
	return s.accept(e, Event{Kind: EventConfigure, Options: []string{ForgetDroppedOption}})
}
