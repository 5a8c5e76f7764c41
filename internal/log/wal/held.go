package wal

import (
	"bytes"
	"fmt"
)

const magicHeld = "KHIX"

// RecoveryLead is the least by which a recovered log passes every position of the one that it replaces. No log
// gains so many between two reads, so a server that sees such a leap knows that an administrator has made it.
const RecoveryLead Position = 1 << 32

// ErrHeld means that a [HeldIndex] stands in the place of an index.
var ErrHeld = fmt.Errorf("%w: the repository is held", ErrFormat)

// HeldAdvice is what any client may be told of [ErrHeld].
const HeldAdvice = "the bucket has gone back to an older version of this repository, or has lost it, so it is held. " +
	"An administrator must put it back with kedge bucket take-back, or accept the loss with kedge bucket resume"

// A HeldIndex replaces an index that has been seen to go back. Whatever uses a repository reads or swaps that key, so
// the hold binds all of it at no cost. A build that does not know the format takes it for damage, and stops too.
type HeldIndex struct {
	// Index is the stored bytes of the older index. It is empty if there was none.
	Index []byte `cbor:"1,keyasint"`
	// Reached is a position that the lost log had.
	Reached Position `cbor:"2,keyasint"`
}

// Encode returns the hold as it is stored.
func (h HeldIndex) Encode() []byte { return seal(magicHeld, h) }

// DecodeHeldIndex reports false for any other bytes.
func DecodeHeldIndex(data []byte) (h HeldIndex, isHeld bool) {
	isHeld = bytes.HasPrefix(data, []byte(magicHeld)) && unseal(magicHeld, data, &h) == nil
	return h, isHeld
}

// Err is the failure of whoever meets the hold.
func (h HeldIndex) Err() error {
	if len(h.Index) == 0 {
		return fmt.Errorf("%w: %w", ErrHeld, ErrLostIndex)
	}
	return fmt.Errorf("%w, since its index has gone back; see kedge bucket resume --help", ErrHeld)
}
