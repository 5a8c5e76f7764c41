package flow

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/hangup"
	"kedge.dev/kedge/internal/base/phase"
)

const (
	// headerTimeout is how long a client has for a request's headers, of which it may send maxHeaders.
	headerTimeout = 15 * time.Second
	maxHeaders    = 100
	// idleTimeout is how long a connection is kept between requests.
	idleTimeout = 2 * time.Minute
	// maxDrainBytes is how much of an unread body is read, to keep the connection.
	maxDrainBytes = 256 << 10
	// StepBytes bounds what is written between two calls of Work.
	StepBytes = 256 << 10
	// bodyStepBytes is the same for a body, after its first so many.
	bodyStepBytes = 128 << 10
	// A write of up to freeWriteBytes waits for nothing, so that a verdict or an error leaves at once.
	freeWriteBytes = 4 << 10
)

// A Stage says where a request stands in what its client is doing.
type Stage int

const (
	// Starts is the first request of an operation, or the only one. It is turned away first.
	Starts Stage = iota
	// StartsPush is the first request of a push. It waits behind the others, since each push brings fetches after it.
	StartsPush
	// Continues is a later request, such as a fetch after its listing. Turning it away would waste the earlier ones.
	Continues
	// ContinuesPush is the later request of a small push.
	ContinuesPush
	// ContinuesLargePush is that of any other. It takes turns as other long work does, and is turned away only for lack of memory.
	ContinuesLargePush
	// Knocks is a request that costs next to nothing without a token. Git begins every operation with
	// one, to learn that it needs its token, so it is counted with the handshake and not with strangers' work.
	Knocks
	// Urgent is a health check or a peer's greeting. It counts as Knocks does, so its handler must refuse a stranger at once.
	Urgent
)

func (s Stage) isOfPush() bool { return s == StartsPush || s == ContinuesPush }

// isNewcomers reports whether a request with no token is counted with the handshakes.
func (s Stage) isNewcomers() bool { return s == Knocks || s == Urgent }

// An Identifier says whose request it is, from the owner down to the token. That is nil if it has no valid token.
type Identifier func(*http.Request) (account []string, stage Stage)

type connKey struct{}

// ConnOf returns the connection of a request that came through [Controller.Guard].
func ConnOf(ctx context.Context) *Conn { return ctx.Value(connKey{}).(*Conn) }

// Guard gives every request of a server a [Ticket]. Call it once the server has its
// handler, and serve it only on a [Controller.Listener], under [LimitHeaders].
func (c *Controller) Guard(web *http.Server, identify Identifier) *Conns {
	conns := new(Conns)
	web.Handler = guard{web.Handler, identify, conns}
	web.ConnState = conns.note
	web.ReadHeaderTimeout = headerTimeout
	web.IdleTimeout = idleTimeout
	web.DisableGeneralOptionsHandler = true
	// A connection has one ticket, so it must carry one request at a time.
	web.Protocols = new(http.Protocols)
	web.Protocols.SetHTTP1(true)
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		counted := countedUnder(conn)
		return hangup.Watch(context.WithValue(ctx, connKey{}, counted), counted.raw)
	}
	return conns
}

type guard struct {
	handler  http.Handler
	identify Identifier
	conns    *Conns
}

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := ConnOf(r.Context())
	if conn.stopped.Load() {
		panic(http.ErrAbortHandler) // This is what was left of the last request's body.
	}
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		r = r.WithContext(hangup.Begin(r.Context()))
	}
	conn.streamed.Store(r.ContentLength < 0)
	if g.conns.closing.Load() {
		w.Header().Set("Connection", "close")
	}
	headers, headerBytes := sizeOfHeaders(r)
	if headers > maxHeaders {
		turnAway(w, conn, http.StatusRequestHeaderFieldsTooLarge, tooManyHeaders)
		return
	}
	begun := now()
	account, stage := g.identify(r)
	if conn.hadToken.Swap(account != nil) {
		conn.unpaid += min(now()-begun, slice)
	}
	conn.authorization = ""
	if account != nil {
		conn.authorization = r.Header.Get("Authorization")
	}
	switch {
	case account == nil && stage.isNewcomers():
		account = conn.byAddress(newcomers)
	case account == nil:
		account = conn.byAddress(anonymous)
	}
	t := conn.renew(r.Context(), account, false)
	defer func() {
		conn.renew(context.Background(), account, true)
		if conn.hijacked {
			_ = conn.Close()
		}
	}()
	if stage.isOfPush() && t.c.config.Credit != nil {
		t.credit = t.c.config.Credit(r.URL.Path)
	}
	if stage.isOfPush() || stage == ContinuesLargePush {
		t.expectBody(r.ContentLength)
	}
	// Otherwise package http would read the rest of a body by itself, unmeasured, when the answer begins.
	_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/1 always can.
	if err := t.begin(stage, headerBytes); err != nil {
		if stage.isOfPush() && t.c.config.OnOverload != nil {
			t.c.config.OnOverload()
		}
		w.Header().Set("Retry-After", "1")
		// If it can be, the connection is kept. A new handshake would cost more than the request that was refused.
		isShort := stage.isOfPush() && r.ContentLength <= maxDrainBytes && r.Header.Get("Expect") == ""
		if (r.ContentLength != 0 && !isShort) || t.ctx.Err() != nil {
			closeAfterAnswer(w, conn)
		}
		SayUnavailable(w, r, cost.ErrBusy.Error())
		if r.ContentLength != 0 && !conn.stopped.Load() {
			newBody(t, r).drain(r)
		}
		return
	}
	r = r.WithContext(cost.With(t.ctx, t))
	measured := newBody(t, r)
	r.Body = measured
	g.handler.ServeHTTP(answer{w, t, measured}, r)
	conn.uncork()
	measured.drain(r)
}

func sizeOfHeaders(r *http.Request) (count int, bytes int64) {
	bytes = int64(len(r.RequestURI) + len(r.Host))
	for name, values := range r.Header {
		for _, value := range values {
			count++
			bytes += int64(len(name) + len(value))
		}
	}
	return count, bytes
}

// turnAway answers without waiting for a body.
func turnAway(w http.ResponseWriter, conn *Conn, status int, reason string) {
	closeAfterAnswer(w, conn)
	http.Error(w, reason, status)
}

func closeAfterAnswer(w http.ResponseWriter, conn *Conn) {
	w.Header().Set("Connection", "close")
	conn.stopReading()
}

// BusyStatus returns the status with which a request is turned away. It needs a Retry-After.
// Git LFS repeats a batch after a 429, but after a 503 it fails the clone or the push.
func BusyStatus(r *http.Request) int {
	if strings.HasPrefix(r.UserAgent(), "git-lfs/") {
		return http.StatusTooManyRequests
	}
	return http.StatusServiceUnavailable
}

// SayUnavailable refuses a request that may be sent again. A client of the API gets the form that all its errors have.
func SayUnavailable(w http.ResponseWriter, r *http.Request, reason string) {
	const status = http.StatusServiceUnavailable
	if !strings.HasPrefix(r.URL.Path, "/api/v1/") {
		http.Error(w, reason, BusyStatus(r))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, `{"error":{"status":%d,"code":"unavailable","message":%q}}`+"\n", status, reason)
}

func (t *Ticket) begin(stage Stage, headerBytes int64) error {
	defer t.timeline.Begin(phase.Admission).End()
	repeated := t.conn.asked
	t.conn.asked = true
	t.followsListing, t.conn.listed = t.conn.listed, false
	if err := t.admitHeaders(headerBytes); err != nil {
		return err
	}
	if err := t.admitPush(stage, t.credit); err != nil {
		return err
	}
	t.conn.listed = stage == StartsPush
	t.c.mu.Lock()
	err := t.awaitHoldLocked(smallMemory, connBytes+t.expectedBytes)
	heldBack := stage <= StartsPush && t.c.isHeldBackLocked(t.account)
	t.c.mu.Unlock()
	switch {
	case err != nil:
		return err
	case heldBack:
		return cost.ErrBusy
	case stage <= StartsPush:
		return t.enter(stage)
	case repeated && stage.isNewcomers():
		return t.work(slice, 0, 0) // As a new connection does, or a flood of these would keep those out.
	}
	return t.Work(0)
}

// An answer is a ResponseWriter whose writes take turns. It has no Unwrap, so
// that handlers cannot change the connection's deadlines.
type answer struct {
	http.ResponseWriter
	ticket *Ticket
	body   *body
}

// WriteHeader says so if a refusal may be the last answer on its connection. Otherwise a proxy would send another client's request into that.
func (a answer) WriteHeader(status int) {
	if status >= http.StatusMultipleChoices && !a.body.nearsEnd.Load() {
		a.Header().Set("Connection", "close")
	}
	a.announceCut()
	a.ResponseWriter.WriteHeader(status)
}

// announceCut does the same for any answer of a request that has been cut off. Git's refusals have status 200.
func (a answer) announceCut() {
	if a.ticket.ctx.Err() != nil && a.ticket.traffic.sent == 0 {
		a.Header().Set("Connection", "close")
	}
}

func (a answer) Write(p []byte) (total int, err error) {
	a.announceCut()
	if len(p) <= freeWriteBytes {
		return a.ResponseWriter.Write(p)
	}
	if len(p) > smallBytes {
		// It was built in memory, and stays there for as long as the client takes.
		if err := a.ticket.Reserve("write", int64(len(p))); err != nil {
			return 0, err
		}
		defer a.ticket.Release("write")
	}
	if len(p) > 2*recordBytes {
		a.ticket.conn.Cork()
	}
	for step := range slices.Chunk(p, StepBytes) {
		if err := a.ticket.Work(0); err != nil && !a.ticket.mayStillAnswer(len(p)) {
			return total, err
		}
		n, err := a.ResponseWriter.Write(step)
		total += n
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// FlushError is what an [http.ResponseController] calls.
func (a answer) FlushError() error {
	a.announceCut()
	defer a.ticket.conn.uncork()
	return http.NewResponseController(a.ResponseWriter).Flush()
}

// Hijack is for a peer's connection. That lasts until the handler returns, and no drain waits for it.
func (a answer) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(a.ResponseWriter).Hijack()
	a.ticket.conn.hijacked = err == nil
	return conn, buffers, err
}

// A body is a request's body whose reads are measured.
type body struct {
	ticket *Ticket
	source io.ReadCloser
	// unread is negative if the length is unknown.
	read, unread int64
	ended        bool
	// lastTurn is how much had been read when the body last waited for a processor.
	lastTurn int64
	// nearsEnd says that drain can surely read the rest. It is for the answer, which another goroutine may write.
	nearsEnd atomic.Bool
}

func newBody(t *Ticket, r *http.Request) *body {
	if r.ContentLength < 0 {
		t.traffic.reading.maxSaved = maxSavedTime
	}
	b := &body{ticket: t, source: r.Body, unread: r.ContentLength, ended: r.ContentLength == 0}
	b.noteRest()
	return b
}

func (b *body) noteRest() { b.nearsEnd.Store(b.ended || (b.unread >= 0 && b.unread <= maxDrainBytes)) }

func (b *body) Read(p []byte) (int, error) {
	if b.ended {
		return 0, io.EOF
	}
	t := b.ticket
	n, err := b.receive(p)
	if kept := cost.KeptBodyBytes(b.read); kept > cost.KeptBodyBytes(b.read-int64(n)) && b.read > freeWriteBytes && !t.countsOwnBody.Load() {
		err = cmp.Or(t.Reserve(cost.KeptBody, kept), err)
	}
	// TLS gives a long body a record at a time. A turn for each would be a wait for each.
	if n > freeWriteBytes && (b.read < bodyStepBytes || b.read-b.lastTurn >= bodyStepBytes) {
		b.lastTurn = b.read
		err = cmp.Or(t.Work(0), err)
	}
	return n, err
}

func (b *body) receive(p []byte) (int, error) {
	t := b.ticket
	resume, err := t.awaitClient(&t.traffic.reading, t.conn.SetReadDeadline)
	if err != nil {
		return 0, err
	}
	n, err := b.source.Read(p)
	resume(n)
	if err != nil && !errors.Is(err, io.EOF) && errors.Is(context.Cause(t.ctx), cost.ErrBusy) {
		err = cost.ErrBusy // The cut has ended the read.
	}
	b.read += int64(n)
	b.unread -= int64(n)
	b.ended = errors.Is(err, io.EOF)
	b.noteRest()
	return n, err
}

func (b *body) Close() error { return nil }

// drain reads what the handler left, if that is little, so that the connection can be used
// again. Otherwise it stops package http from doing the same, unmeasured.
func (b *body) drain(r *http.Request) {
	if b.ended {
		return
	}
	if b.unread <= maxDrainBytes && r.Header.Get("Expect") == "" {
		buffer, limit := make([]byte, freeWriteBytes), b.read+maxDrainBytes
		for err := error(nil); err == nil && b.read <= limit; {
			_, err = b.receive(buffer)
		}
	}
	if !b.ended {
		b.ticket.conn.stopReading()
		_ = b.source.Close() // It reads what is buffered, which package http must not do later.
	}
}
