package packer

import (
	"testing"

	"kedge.dev/kedge/internal/base/cost"
)

// A pauser is a Meter that does something in place of giving back a processor.
type pauser struct {
	cost.Free
	pause func()
}

func (p pauser) Pause() { p.pause() }

func TestOnlyAWaitForTheLockGivesBackTheProcessor(t *testing.T) {
	var l Mutex
	pauses := 0
	ctx := cost.With(t.Context(), pauser{pause: func() {
		pauses++
		l.Release()
	}})
	for want := range 2 {
		if err := l.Acquire(ctx); err != nil || pauses != want {
			t.Fatalf("got %v after %d pauses; want the lock after %d", err, pauses, want)
		}
	}
}
