package wal

import "slices"

// A Mark tells one write of a record from another. It follows the record in its object, where no link
// reaches. Only a record that an index could hold has one, since no other is written by several servers.
//
// It has the form of an entry that is never logged, so a record can still be read without its link.
// The empty Mark is that of a record that an earlier build wrote.
type Mark string

var markAfter = Fingerprint{Sum: 2}

// MarkBytes is the length of every new mark.
var MarkBytes = len(NewMark())

// NewMark returns the mark for one write.
func NewMark() Mark {
	return Mark(must(Propose(&Entry{ID: EntryID{Nonce: NewNonce()}, After: markAfter, Revoke: &Revoke{}})).Bytes)
}

// After returns the object that holds a record with this mark.
func (m Mark) After(record []byte) []byte { return append(slices.Clip(record), m...) }

// Remarked returns a copy of a record's object with a new mark, in place of any that it has.
func Remarked(object []byte) []byte {
	if len(object) < headerBytes || len(object) > MaxCarryingBytes+MarkBytes {
		return object
	}
	if all, _ := ParseProposals(object[headerBytes:]); len(all) > 0 && all[len(all)-1].after == markAfter {
		object = object[:len(object)-len(all[len(all)-1].Bytes)]
	}
	return NewMark().After(object)
}
