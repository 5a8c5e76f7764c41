package pack

import (
	"errors"
	"fmt"

	"kedge.dev/kedge/internal/git"
)

var (
	// ErrMissing means that no pack of a Set holds an object.
	ErrMissing = errors.New("missing object")
	// ErrCollected matches every *CollectedError.
	ErrCollected = fmt.Errorf("%w that has been collected", ErrMissing)
	// ErrCorrupt matches every *CorruptError.
	ErrCorrupt = errors.New("corrupt pack")
	// ErrVersion means that a stored pack is intact but has a later format.
	ErrVersion = errors.New("unknown stored pack version")
)

// A CollectedError means that a large blob which a partial pack lacks has been
// removed by garbage collection.
type CollectedError struct {
	ID git.ID
	// Reread returns the body of an object as it is stored now. An object that was a
	// delta on the collected blob may still be stored in another form.
	Reread func(git.ID) ([]byte, error)
}

func (e *CollectedError) Error() string { return fmt.Sprintf("%v: %v", ErrCollected, e.ID) }
func (e *CollectedError) Unwrap() error { return ErrCollected }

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
