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

func TestOnlyAWaitForTheLockGoesThroughTheAccount(t *testing.T) {
	var lock Mutex
	free := awaiter{before: func() { t.Fatal("waited for a free lock") }}
	if err := lock.Acquire(t.Context(), free); err != nil {
		t.Fatal(err)
	}
	// The lock is released only if the waiter says that it waits.
	gone := errors.New("the request has ended")
	if err := lock.Acquire(t.Context(), awaiter{before: lock.Release, err: gone}); !errors.Is(err, gone) {
		t.Fatal(err)
	}
	if err := lock.Acquire(t.Context(), free); err != nil {
		t.Fatal(err)
	}
}
