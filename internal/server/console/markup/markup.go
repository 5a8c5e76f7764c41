// Package markup turns hostile text into safe HTML: source code into highlighted
// lines, and Markdown into a document.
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
)

// maxWorkers bounds the cores that all rendering in a process can take.
const maxWorkers = 2

var workers = make(chan struct{}, maxWorkers)

var errTooLarge = errors.New("too large to render")

// confine returns the result of work, unless it panics or ctx ends first.
func confine[T any](ctx context.Context, work func() T) (T, error) {
	var none T
	select {
	case workers <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	done, failed := make(chan T, 1), make(chan error, 1)
	go func() {
		defer func() {
			<-workers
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

// abandonIf unwinds confined work, through a parser that has no other way out.
func abandonIf(err error) {
	if err != nil {
		panic(err)
	}
}
