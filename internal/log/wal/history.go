package wal

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket"
)

// An Event is an accepted change that clients can see. Events hold old values
// as well as new, so the refs at an earlier position are the present refs with
// the later events undone. No old checkpoint or record has to be kept for that.
type Event struct {
	Position    Position  `cbor:"1,keyasint"`
	Kind        EventKind `cbor:"2,keyasint,omitempty"`
	UnixMillis  int64     `cbor:"3,keyasint"`
	Actor       string    `cbor:"4,keyasint,omitempty"`
	Agent       string    `cbor:"8,keyasint,omitempty"`
	RequestName string    `cbor:"73,keyasint,omitempty"`
	Updates     []Update  `cbor:"5,keyasint,omitempty"`
	Options     []string  `cbor:"6,keyasint,omitempty"`
	// Landed is the landings that moved the branch, in order, if the push was a [Stack].
	Landed []Landed `cbor:"7,keyasint,omitempty"`
	Check  *Check   `cbor:"9,keyasint,omitempty"`
	// Waits is the waiting landings that began or ended. An event of any kind can end some.
	Waits []WaitChange `cbor:"10,keyasint,omitempty"`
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
	EventUndelete
	EventRestore
	EventCheck
	// EventWait has only Waits.
	EventWait
	// EventLost is in no log. In an audit trail it stands for events up to its position that the bucket has lost.
	EventLost
)

// ConcernsAllRefs reports whether such events are for whoever follows any ref. Others concern the refs that they name.
func (k EventKind) ConcernsAllRefs() bool { return k != EventPush && k != EventCheck && k != EventWait }

// Events returns the events since the state's checkpoint, oldest first. The slice is
// shared and must not be changed.
func (s *State) Events() []Event { return s.events.items }

// Pushed counts the updates of refs that pushes have made.
type Pushed struct {
	Updates int64
	// Bytes is about what they take of a state's memory, as events and as changed refs.
	Bytes int64
	// BulkBytes is the part of that from pushes of [BulkUpdates] or more.
	BulkBytes int64
}

// BulkUpdates is about as many as a request of 1 MiB holds.
const BulkUpdates = 8 << 10

// Pushed is of the pushes since the state's checkpoint.
func (s *State) Pushed() Pushed { return s.pushed }

func (p *Pushed) add(e *Event) {
	const updateBytes = 320
	if e.Kind != EventPush {
		return
	}
	p.Updates += int64(len(e.Updates))
	var size int64
	for i := range e.Updates {
		size += updateBytes + int64(len(e.Updates[i].Name))
	}
	p.Bytes += size
	if len(e.Updates) >= BulkUpdates {
		p.BulkBytes += size
	}
}

func (s *State) record(e *Entry, event Event) {
	event.Position, event.UnixMillis = s.Position, e.UnixMillis
	event.Actor, event.Agent, event.RequestName = e.Actor, e.Agent, e.RequestName
	s.events.push(event)
	s.pushed.add(&event)
	if e.Format >= Format9 && s.Gate.SuccessorsFrom == 0 {
		s.Gate.SuccessorsFrom = s.Position
	} else if e.Format < Format9 && len(event.Landed) > 0 { // Servers learn of a raise one by one.
		s.Gate.SuccessorsFrom = 0
	}
	s.claimLFS(event)
	s.attach(e.Attach)
	s.markHooksQuiet(s.Changed, s.Position)
	s.Changed = s.Position
}

// A Segment is a stored run of events or receipts, the first at First and the last at Last.
type Segment struct {
	Link  bucket.Link `cbor:"1,keyasint"`
	First Position    `cbor:"2,keyasint"`
	Last  Position    `cbor:"3,keyasint"`
	// Index, unless zero, is the end of the file, which says where its pages are. Package history has the format.
	Index bucket.Link `cbor:"4,keyasint,omitzero"`
	// Shift is added to the positions in the file. It is zero but in a [Past] whose own positions another repository had.
	Shift Position `cbor:"240,keyasint,omitempty"`
}

// EncodeEvents returns a page of events.
func EncodeEvents(events []Event) []byte { return seal(magicHistory, events) }

// DecodeEvents is the inverse of [EncodeEvents]. One event can take a fifth of a
// second, so it goes an update at a time, and lets others take their turns.
func DecodeEvents(ctx context.Context, data []byte) ([]Event, error) {
	var stored []struct {
		Event
		Updates []encodedUpdate `cbor:"5,keyasint,omitempty"`
	}
	if err := cmp.Or(cost.Of(ctx).Work(int64(len(data))), unseal(magicHistory, data, &stored)); err != nil {
		return nil, err
	}
	events := make([]Event, len(stored))
	for i, e := range stored {
		events[i] = e.Event
		events[i].Updates = append(events[i].Updates, make([]Update, len(e.Updates))...)
		for n, update := range e.Updates {
			if err := cost.Check(ctx); err != nil {
				return nil, err
			}
			if err := decoding.Unmarshal(update, &events[i].Updates[n]); err != nil {
				return nil, undecodable(magicHistory, err)
			}
		}
	}
	return events, nil
}

// HasChecksum reports whether a page ends in the checksum of the rest, whatever its version.
func HasChecksum(data []byte) bool {
	end := len(data) - crc32.Size
	return end >= headerBytes && binary.BigEndian.Uint32(data[end:]) == crc32.Checksum(data[:end], castagnoli)
}

// SalvageEvents reads a segment's file without its link or index, up to the first damaged page.
func SalvageEvents(ctx context.Context, data []byte) (events []Event) {
	for len(data) > headerBytes {
		after, err := decoding.UnmarshalFirst(data[headerBytes:], new(cbor.RawMessage))
		if err != nil || len(after) < crc32.Size {
			break
		}
		rest := after[crc32.Size:]
		page, err := DecodeEvents(ctx, data[:len(data)-len(rest)])
		if err != nil {
			break
		}
		events = append(events, page...)
		data = rest
	}
	return events
}

// An encodedUpdate is part of the bytes that are being decoded.
type encodedUpdate []byte

func (u *encodedUpdate) UnmarshalCBOR(data []byte) error {
	*u = data
	return nil
}
