package hangup

import (
	"context"
	"syscall"
	"time"
)

type unreadKey struct{}

// Begin notes how long ago the socket last got a byte. Call it as soon as a request's headers have been read.
// The kernel knows that even if this process was paused, and no close need have arrived.
func Begin(ctx context.Context) context.Context {
	socket, _ := ctx.Value(socketKey{}).(syscall.RawConn)
	if socket == nil {
		return ctx
	}
	var silence time.Duration
	_ = socket.Control(func(fd uintptr) { silence = silenceOf(int(fd)) }) // Check finds a socket that is closed.
	return context.WithValue(ctx, unreadKey{}, silence)
}

// Unread returns a time for which the request is known to have lain in this machine before [Begin].
func Unread(ctx context.Context) time.Duration {
	unread, _ := ctx.Value(unreadKey{}).(time.Duration)
	return unread
}
