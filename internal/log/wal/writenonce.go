package wal

import "slices"

// A WriteNonce tells one write of a record from another. It follows the record in its object, where no link
// reaches. Only a record that an index could hold has one, since no other is written by several servers.
//
// It begins with a zero byte, as no proposal does, so a record can still be read without its link.
type WriteNonce string

// WriteNonceBytes is the length of one.
const WriteNonceBytes = 1 + len(Nonce{})

// NewWriteNonce returns the nonce for one write.
func NewWriteNonce() WriteNonce {
	nonce := NewNonce()
	return "\x00" + WriteNonce(nonce[:])
}

// After returns the object that holds a record with this nonce.
func (n WriteNonce) After(record []byte) []byte { return append(slices.Clip(record), n...) }

func isWriteNonce(rest []byte) bool { return len(rest) == WriteNonceBytes && rest[0] == 0 }

// WithNewWriteNonce returns a copy of a record's object with a new nonce, in place of any that it has.
func WithNewWriteNonce(object []byte) []byte {
	if len(object) < headerBytes || len(object) > MaxCarryingBytes+WriteNonceBytes {
		return object
	}
	return NewWriteNonce().After(WithoutWriteNonce(object))
}

// WithoutWriteNonce returns the record in an object.
func WithoutWriteNonce(object []byte) []byte {
	rest := object[min(headerBytes, len(object)):]
	for len(rest) > 0 && !isWriteNonce(rest) {
		e, after, err := cutEntry(rest)
		if err == nil && isWriteNonce4(e) {
			break
		}
		rest = after
	}
	return object[:len(object)-len(rest)]
}
