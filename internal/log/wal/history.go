package wal

import (
	"kedge.dev/kedge/internal/bucket"
)

// An Event is an accepted change that clients can see. Events hold old values
// as well as new, so the refs at an earlier position are the present refs with
// the later events undone. No old checkpoint or record has to be kept for that.
type Event struct {
	Position   Position  `cbor:"1,keyasint"`
	Kind       EventKind `cbor:"2,keyasint,omitempty"`
	UnixMillis int64     `cbor:"3,keyasint"`
	Actor      string    `cbor:"4,keyasint,omitempty"`
	Updates    []Update  `cbor:"5,keyasint,omitempty"`
	Options    []string  `cbor:"6,keyasint,omitempty"`
}

// An EventKind says which operation made an event.
type EventKind uint8

// The kinds are stored, so their values are fixed.
const (
	EventPush EventKind = iota
	EventCreate
	EventConfigure
	EventDelete
	EventFork
)

// Events returns the events since the state's checkpoint, oldest first. The slice is
// shared and must not be changed.
func (s *State) Events() []Event { return s.events.items }

func (s *State) record(e *Entry, event Event) {
	event.Position, event.UnixMillis, event.Actor = s.Position, e.UnixMillis, e.Actor
	s.events.push(event)
	s.markHooksQuiet()
	s.Changed = s.Position
}

// A Segment is a stored run of events or receipts, the first at First and the last at Last.
type Segment struct {
	Link  bucket.Link `cbor:"1,keyasint"`
	First Position    `cbor:"2,keyasint"`
	Last  Position    `cbor:"3,keyasint"`
}

// EncodeEvents returns the content of a segment.
func EncodeEvents(events []Event) []byte { return seal(magicHistory, events) }

// DecodeEvents is the inverse of [EncodeEvents].
func DecodeEvents(data []byte) (events []Event, err error) {
	err = unseal(magicHistory, data, &events)
	return events, err
}
