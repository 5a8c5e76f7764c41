package server

import (
	"context"
	"net/http"

	"kedge.dev/kedge/internal/repo/access"
)

// cutIfRevoked serves a request, and breaks its connection if its token is revoked while its answer is being sent.
// Every route of a client passes through it, so only what writes to the socket itself has to ask too.
func cutIfRevoked(w http.ResponseWriter, r *http.Request, handler http.HandlerFunc) {
	ctx, answer := access.WithAnswer(r.Context())
	handler(&cutter{w, ctx, answer}, r.WithContext(ctx))
	if answer.IsCut() {
		panic(http.ErrAbortHandler) // Or the client could take a part for the whole.
	}
}

type cutter struct {
	http.ResponseWriter
	ctx    context.Context
	answer *access.Answer
}

func (c *cutter) Write(p []byte) (written int, _ error) {
	for {
		piece := p[written:min(len(p), written+access.UncheckedBytes)]
		if err := c.answer.MaySend(c.ctx, len(piece)); err != nil {
			return written, err
		}
		n, err := c.ResponseWriter.Write(piece)
		written += n
		if err != nil || written == len(p) {
			return written, err
		}
	}
}

// Unwrap lets an http.ResponseController reach the connection.
func (c *cutter) Unwrap() http.ResponseWriter { return c.ResponseWriter }
