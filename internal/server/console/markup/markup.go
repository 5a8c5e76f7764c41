// Package markup turns untrusted text into safe HTML: source code into highlighted
// lines ([Code]), and Markdown into a document ([Markdown]).
//
// Both parsers take far more than linear time on some inputs, and neither can be
// cancelled. So each is given little input, is made to look at the context
// between its steps, and runs in one of a few slots, which it keeps until it has
// really stopped. A caller waits no longer than its context lasts, and then
// shows plain text.
package markup

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"
)

// maxWorkers bounds the cores that all rendering in a process can take.
const maxWorkers = 2

var workers = semaphore.NewWeighted(maxWorkers)

var errTooLarge = errors.New("too large to render")

// runIsolated runs work in a worker's slot. It fails if work panics or ctx ends first.
func runIsolated[T any](ctx context.Context, work func() T) (T, error) {
	var none T
	if err := workers.Acquire(ctx, 1); err != nil {
		return none, err
	}
	done, failed := make(chan T, 1), make(chan error, 1)
	go func() {
		defer func() {
			workers.Release(1)
			if reason := recover(); reason != nil {
				failed <- fmt.Errorf("render: %v", reason)
			}
		}()
		done <- work()
	}()
	select {
	case result := <-done:
		return result, nil
	case err := <-failed:
		return none, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// abandonIf panics out to runIsolated, since the parsers cannot be cancelled.
func abandonIf(err error) {
	if err != nil {
		panic(err)
	}
}
