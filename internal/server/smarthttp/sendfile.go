package smarthttp

import (
	"context"
	"io"
	"net"

	"kedge.dev/kedge/internal/server/admit"
)

type socketKey struct{}

// WithSocket is for [http.Server.ConnContext]. It lets answers go straight from
// files to a connection that has no TLS.
func WithSocket(ctx context.Context, conn net.Conn) context.Context {
	if socket, ok := conn.(*net.TCPConn); ok {
		return context.WithValue(ctx, socketKey{}, socket)
	}
	return ctx
}

// uploadWriter returns the cheapest way to write the answer to a fetch.
func (x *exchange) uploadWriter() io.Writer {
	socket, ok := x.ctx.Value(socketKey{}).(*net.TCPConn)
	if !ok || x.r.Proto != "HTTP/1.1" {
		return x.w
	}
	return sendingFiles(x.w, socket, admit.ClientOf(x.ctx))
}
