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
	return context.WithValue(ctx, unreadKey{}, Silence(ctx))
}

// Silence returns a time for which the request's socket is known to have got no byte.
func Silence(ctx context.Context) (silence time.Duration) {
	if socket, _ := ctx.Value(socketKey{}).(syscall.RawConn); socket != nil {
		_ = socket.Control(func(fd uintptr) { silence = silenceOf(int(fd)) }) // Check finds a socket that is closed.
	}
	return silence
}

// Unread returns a time for which the request is known to have lain in this machine before [Begin].
func Unread(ctx context.Context) time.Duration {
	unread, _ := ctx.Value(unreadKey{}).(time.Duration)
	return unread
}
