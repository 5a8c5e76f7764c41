package packer

import (
	"errors"
	"testing"
)

// An awaiter is an Account that does something in place of giving back a processor.
type awaiter struct {
	Unmetered
	before func()
	err    error
}

func (a awaiter) Await(wait func()) error {
	a.before()
	wait()
	return a.err
}

func TestOnlyAWaitForATurnGoesThroughTheAccount(t *testing.T) {
	var turn Turn
	free := awaiter{before: func() { t.Fatal("waited for a free turn") }}
	if err := turn.Take(t.Context(), free); err != nil {
		t.Fatal(err)
	}
	// The turn is released only if the waiter says that it waits.
	gone := errors.New("the request has ended")
	if err := turn.Take(t.Context(), awaiter{before: turn.Release, err: gone}); !errors.Is(err, gone) {
		t.Fatal(err)
	}
	if err := turn.Take(t.Context(), free); err != nil {
		t.Fatal(err)
	}
}
