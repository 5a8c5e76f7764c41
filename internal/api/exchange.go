package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"kedge.dev/kedge/internal/access"
	"kedge.dev/kedge/internal/admit"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/browse"
	"kedge.dev/kedge/internal/wal"
)

const (
	// PositionHeader repeats an answer's position, for those that are not JSON.
	PositionHeader = "Kedge-Position"

	defaultPageItems = 100
	maxPageItems     = 1000

	// maxSmallBodyBytes bounds a request's body, unless it changes refs.
	maxSmallBodyBytes = 64 << 10
	// A client has bodyTimeout to send its request. It must take each
	// writeChunkBytes of the answer within writeTimeout.
	bodyTimeout     = time.Minute
	writeChunkBytes = 64 << 10
	writeTimeout    = time.Minute
)

// An exchange is one request and its answer.
type exchange struct {
	*Handler
	ctx     context.Context
	r       *http.Request
	query   url.Values
	w       http.ResponseWriter
	control *http.ResponseController
	// begun says that the answer can no longer become an error.
	begun bool

	// grant is nil for a caller with no token, and caller outside a repository.
	grant  *auth.Grant
	caller *access.Caller
	seat   admit.Seat
}

func (h *Handler) newExchange(w http.ResponseWriter, r *http.Request) *exchange {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Content-Security-Policy", "default-src 'none'; sandbox")
	return &exchange{
		Handler: h, ctx: r.Context(), r: r, query: r.URL.Query(),
		w: w, control: http.NewResponseController(w),
	}
}

func (x *exchange) close() {
	x.seat.Leave()
	if x.caller != nil {
		x.caller.Close()
	}
}

// enter moves the request into a lane, until it ends or moves again.
func (x *exchange) enter(lane *admit.Lane) error { return x.seat.Take(x.ctx, lane, x.account()) }

func (x *exchange) account() string {
	if x.grant == nil {
		return ""
	}
	return x.grant.Subject
}

// browse answers from the position that the request asks for. An earlier one
// means reading the events since, which makes any request bulk work.
func (x *exchange) browse(lane *admit.Lane, answer func(*browse.Repository) error) error {
	at, err := x.position("at")
	if err != nil {
		return err
	}
	if at > 0 {
		lane = x.Lanes.Bulk
	}
	if err := x.enter(lane); err != nil {
		return err
	}
	return browse.Read(x.ctx, x.caller, at, func(r *browse.Repository) error {
		x.setPosition(r.Position)
		return answer(r)
	})
}

func (x *exchange) setPosition(p wal.Position) {
	x.w.Header().Set(PositionHeader, formatPosition(p))
}

func formatPosition(p wal.Position) string { return strconv.FormatUint(uint64(p), 10) }

// position reads a parameter, which is zero if it is absent.
func (x *exchange) position(name string) (wal.Position, error) {
	if x.query.Get(name) == "" {
		return 0, nil
	}
	n, err := strconv.ParseUint(x.query.Get(name), 10, 64)
	if err != nil {
		return 0, invalid("%s must be a position in the log", name)
	}
	return wal.Position(n), nil
}

// limit returns the size of a page. One that makes no sense is the default.
func (x *exchange) limit() int {
	n, err := strconv.Atoi(x.query.Get("limit"))
	if err != nil || n <= 0 {
		return defaultPageItems
	}
	return min(n, maxPageItems)
}

func (x *exchange) flag(name string) bool {
	on, _ := strconv.ParseBool(x.query.Get(name))
	return on || x.query.Has(name) && x.query.Get(name) == ""
}

// body reads the request's body, whatever its Content-Type says.
func (x *exchange) body(limit int64) ([]byte, error) {
	leave, err := x.Lanes.Open.Enter(x.ctx, x.account())
	if err != nil {
		return nil, err
	}
	defer leave()
	_ = x.control.SetReadDeadline(time.Now().Add(bodyTimeout))
	data, err := io.ReadAll(http.MaxBytesReader(x.w, x.r.Body, limit))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, problem(http.StatusRequestEntityTooLarge, "the body is over %d bytes", limit)
	} else if err != nil {
		return nil, invalid("cannot read the body: %v", err)
	}
	_ = x.control.SetReadDeadline(time.Time{})
	return data, nil
}

func (x *exchange) decode(v any) error {
	data, err := x.body(maxSmallBodyBytes)
	if err != nil {
		return err
	}
	return parse(data, v)
}

// parse takes an empty body for an empty object. It refuses unknown fields,
// since a misspelled condition would otherwise be no condition at all.
func parse(data []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil && !errors.Is(err, io.EOF) {
		return invalid("malformed body: %.300v", err)
	}
	if decoder.More() {
		return invalid("malformed body: more than one value")
	}
	return nil
}

func (x *exchange) reply(status int, v any) error {
	data, err := json.Marshal(v)
	if err != nil {
		return err
	}
	x.w.Header().Set("Content-Type", "application/json")
	x.w.WriteHeader(status)
	_, err = x.Write(append(data, '\n'))
	return err
}

// Write sends part of the answer, and gives up on a client that stalls.
func (x *exchange) Write(p []byte) (total int, err error) {
	for x.begun = true; total < len(p) && err == nil; {
		_ = x.control.SetWriteDeadline(time.Now().Add(writeTimeout))
		var n int
		n, err = x.w.Write(p[total:min(len(p), total+writeChunkBytes)])
		total += n
	}
	return total, err
}

// stream begins an answer whose parts are each sent at once.
func (x *exchange) stream(contentType string) {
	x.w.Header().Set("Content-Type", contentType)
	x.w.Header().Set("X-Accel-Buffering", "no")
}

func (x *exchange) send(part []byte) error {
	if _, err := x.Write(part); err != nil {
		return err
	}
	return x.control.Flush()
}

// list keeps an empty list from being written as null.
func list[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
