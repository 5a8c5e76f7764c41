// Package hangup tells whether a request's client has closed its connection.
//
// A request's context learns that too late. A server that wakes from a pause finds the request
// and the close side by side in its socket, and package http looks for the close only in the
// background, once the body has been read. So whoever is about to change something asks the socket.
package hangup

import (
	"context"
	"errors"
	"syscall"
)

// ErrGone means that nobody is waiting for the answer.
var ErrGone = errors.New("the client has closed its connection")

type socketKey struct{}

// Watch returns a context for the requests that come on a socket.
func Watch(ctx context.Context, socket syscall.RawConn) context.Context {
	return context.WithValue(ctx, socketKey{}, socket)
}

// Check fails if ctx has ended, or its client has closed its socket. It does not wait.
func Check(ctx context.Context) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	socket, _ := ctx.Value(socketKey{}).(syscall.RawConn)
	if socket == nil {
		return nil
	}
	closed := true // Control fails only for a socket that this side has closed.
	_ = socket.Control(func(fd uintptr) { closed = isClosed(int(fd)) })
	if closed {
		return ErrGone
	}
	return nil
}
