package api

import (
	"context"
	"net/http"
	"net/url"
	"strconv"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/internal/server/reply"
)

const (
	// PositionHeader repeats an answer's position, for those that are not JSON.
	PositionHeader = "Kedge-Position"
)

// An exchange is one request and its answer. Its methods are what all routes share: admission, parameters,
// bodies and errors. A handler is a plain function that takes one.
type exchange struct {
	*Handler
	ctx   context.Context
	r     *http.Request
	asked access.Request
	query url.Values
	w     *reply.Writer

	// grant is nil for a caller with no token, and caller outside a repository.
	grant  *auth.Grant
	caller *access.Caller
}

func (h *Handler) newExchange(w http.ResponseWriter, r *http.Request) *exchange {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; sandbox")
	return &exchange{Handler: h, ctx: r.Context(), r: r, w: reply.NewWriter(w)}
}

func (x *exchange) close() {
	if x.caller != nil {
		x.caller.Close()
	}
}

// browse answers from the position that the request asks for.
func (x *exchange) browse(answer func(*browse.Repository) error) error {
	at, err := x.position("at")
	if err != nil {
		return err
	}
	return browse.Read(x.ctx, x.caller, at, func(r *browse.Repository) error {
		x.setPosition(r.Position)
		return answer(r)
	})
}

func (x *exchange) setPosition(p wal.Position) {
	x.w.Header().Set(PositionHeader, strconv.FormatUint(uint64(p), 10))
}

// position reads a parameter, which is zero if it is absent or names no position.
func (x *exchange) position(name string) (wal.Position, error) {
	if x.query.Get(name) == "" || (name == "since" && x.query.Get(name) == anyPosition) {
		return 0, nil
	}
	n, err := strconv.ParseUint(x.query.Get(name), 10, 64)
	if err != nil {
		return 0, invalid("%s must be a position in the log", name)
	}
	return wal.Position(n), nil
}

func (x *exchange) reply(status int, v any) error {
	cost.Of(x.ctx).Release(pack.HeldBodies) // The answer has copies of what it needs.
	return x.w.JSON(status, "application/json", v)
}
