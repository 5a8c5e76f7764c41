package admit

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"kedge.dev/kedge/internal/git/cost"
)

const (
	// headerTimeout is how long a client has for a request's headers.
	headerTimeout = 15 * time.Second
	// idleTimeout is how long a connection is kept between requests.
	idleTimeout = 2 * time.Minute
)

type connKey struct{}

// Guard puts all that a server does for its clients under the room's limits: each
// request gets a [Seat] and a [Client]. Call it once the server has its handler.
func (r *Room) Guard(web *http.Server) {
	g := &guard{room: r, handler: web.Handler, idle: idleConns{limit: r.capacity.Idle, places: map[net.Conn]*list.Element{}}}
	web.Handler = g
	web.ReadHeaderTimeout, web.IdleTimeout = headerTimeout, idleTimeout
	// These two cover the answers that package http gives by itself.
	web.WriteTimeout, web.DisableGeneralOptionsHandler = StallTime, true
	// Deadlines are set on the connection, so it must carry one request at a time.
	web.Protocols = new(http.Protocols)
	web.Protocols.SetHTTP1(true)

	inner := web.ConnContext
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if inner != nil {
			ctx = inner(ctx, conn)
		}
		g.idle.add(conn)
		return context.WithValue(ctx, connKey{}, conn)
	}
	web.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			g.idle.remove(conn)
		}
	}
}

type guard struct {
	room    *Room
	handler http.Handler
	idle    idleConns
}

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn := r.Context().Value(connKey{}).(net.Conn)
	g.idle.remove(conn)
	defer g.idle.add(conn)
	_ = conn.SetWriteDeadline(time.Time{}) // It fails only if the connection is closed.

	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	client := &Client{conn: conn, cancel: cancel}
	client.sending.maxLag, client.reading.maxLag = maxReaderLag, maxSenderLag
	if r.ContentLength < 0 {
		client.reading.maxSaved = maxSavedTime
	}
	seat := &Seat{ctx: ctx, room: g.room, client: client}
	client.seat = seat
	seat.admitted = g.room.open(seat)
	defer func() {
		seat.Leave()
		g.room.close(seat)
		if dropped := client.finish(); dropped {
			panic(http.ErrAbortHandler)
		}
	}()

	measured := &body{source: r.Body, client: client, unread: r.ContentLength, ended: r.ContentLength == 0}
	r = r.WithContext(context.WithValue(cost.With(ctx, seat), clientKey{}, client))
	r.Body = measured
	g.handler.ServeHTTP(answer{w, client}, r)
	seat.Leave()
	measured.drain(r)
}

// idleConns bounds the connections that have no request in a handler, such as those
// that never finish their headers, by closing the oldest.
type idleConns struct {
	limit int

	mu     sync.Mutex
	byAge  list.List
	places map[net.Conn]*list.Element
}

func (c *idleConns) add(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.places[conn] = c.byAge.PushBack(conn)
	if c.byAge.Len() > c.limit {
		oldest := c.byAge.Remove(c.byAge.Front()).(net.Conn)
		delete(c.places, oldest)
		go oldest.Close() // Closing a TLS connection writes an alert, which may block.
	}
}

func (c *idleConns) remove(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if place, ok := c.places[conn]; ok {
		c.byAge.Remove(place)
		delete(c.places, conn)
	}
}
