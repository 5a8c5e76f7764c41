package pack

import (
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git"
)

var (
	// ErrMissing means that no pack of a Set holds an object.
	ErrMissing = errors.New("missing object")
	// ErrGone means that a pack has been replaced and swept, and that the bytes were not here.
	ErrGone = errors.New("the pack has been replaced")
	// ErrCollected means that an object of such a pack is in no later one.
	ErrCollected = fmt.Errorf("%w that has been collected", ErrMissing)
	// ErrCorrupt matches every *CorruptError.
	ErrCorrupt = errors.New("corrupt pack")
	// ErrUnsound means that a pack has good checksums, but an object in it does not match its
	// id or breaks the order rule.
	ErrUnsound = errors.New("unsound pack")
	// ErrVersion means that a stored pack is intact but has a later format.
	ErrVersion = errors.New("unknown stored pack version")
)

// A CorruptError means that the local bytes of a stored pack are damaged, and
// should be fetched again.
type CorruptError struct {
	// File is nil if the damage kept the pack from opening.
	File *File
	// Part says where the damage was found.
	Part string
}

func (e *CorruptError) Error() string { return "corrupt pack: bad " + e.Part }
func (e *CorruptError) Unwrap() error { return ErrCorrupt }

func (f *File) corrupt(part string, n int) error {
	return &CorruptError{File: f, Part: fmt.Sprint(part, " ", n)}
}

func missing(id git.ID) error { return fmt.Errorf("%w %v", ErrMissing, id) }

func collected(id git.ID) error { return fmt.Errorf("%w: %v", ErrCollected, id) }
