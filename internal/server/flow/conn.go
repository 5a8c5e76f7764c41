package flow

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/base/phase"
)

// The one rule for slow clients. A client may keep the server waiting for StallTime, and earns back
// a second for each slowestBytesPerSecond bytes that it moves. Time that the server takes does not count.
const (
	StallTime             = time.Minute
	slowestBytesPerSecond = 1 << 10
	// A body of unknown length is being made as it is sent, and Git goes silent
	// while it searches for deltas. Its sender may build up a credit of maxSavedTime.
	maxSavedTime = 10 * time.Minute
	// So may a reader, once over unsavedBytes are sent: what may wait in the server's socket, and a minute's worth
	// at 5 KB/s. Its buffers, or a proxy's, may hold the rest, and show no progress until much of that has been read.
	unsavedBytes = 600_000
	// A client that falls behind honestBytesPerSecond counts as stalled when its account needs room.
	// A reader shows progress only when its buffers have drained, so it may be maxLead ahead.
	honestBytesPerSecond = 10 << 10
	maxLead              = 20 * time.Second

	// connBytes is a request's goroutines and buffers. A connection with no request counts only as a socket, so
	// it never waits for memory or is cut off for it. That covers usualHeaderBytes, and one record of TLS.
	connBytes        = 64 << 10
	usualHeaderBytes = 6 << 10
	recordBytes      = 16 << 10
	// A client that has shown a token takes no turn for headers of up to briefHeaderBytes that arrive in one piece.
	briefHeaderBytes = 4 << 10
)

// A pace measures a client in one direction.
type pace struct {
	// debt is how far the client is behind the slowest rate. It is at least -maxSaved.
	debt, maxSaved time.Duration
	// lag is how far it is behind the honest rate.
	lag time.Duration
	// sent counts the bytes of an answer that the kernel has taken.
	sent int64
}

// noteSent comes before note.
func (p *pace) noteSent(bytes int) {
	p.sent += int64(bytes)
	if p.sent > unsavedBytes {
		p.maxSaved = maxSavedTime
	}
}

func (p *pace) deadline() time.Time { return time.Now().Add(StallTime - p.debt) }

func (p *pace) note(waited time.Duration, bytes int) {
	p.debt = max(-p.maxSaved, p.debt+waited-time.Duration(bytes)*time.Second/slowestBytesPerSecond)
	p.lag = max(-maxLead, p.lag+waited-time.Duration(bytes)*time.Second/honestBytesPerSecond)
}

// Listener returns l, which must accept TCP, with every connection counted. TLS goes on top of it.
func (c *Controller) Listener(l net.Listener) net.Listener { return listener{l, c} }

type listener struct {
	net.Listener
	c *Controller
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &Conn{Conn: accepted, c: l.c, socket: accepted.(socket)}
	address := accepted.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	conn.address = netip.PrefixFrom(address, min(64, address.BitLen())).Masked().String()
	conn.loopback = address.IsLoopback()
	conn.raw, _ = conn.socket.SyscallConn() // It fails only for a connection that was never open.
	conn.renew(context.Background(), conn.byAddress(newcomers), true)
	return conn, nil
}

// A socket is a [net.TCPConn], except in tests.
type socket interface {
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
}

// A Conn is a client's connection. A request keeps its processor through a write that the
// kernel takes at once, so encrypting and copying count as its work, and gives it back
// the moment that a write would block.
type Conn struct {
	net.Conn
	// Spliced counts, for the access log, the bytes of an answer's body that did not pass through package http.
	Spliced atomic.Int64
	// Queued is the time, for the same, that a handshake and headers have waited for a processor.
	Queued atomic.Int64

	c      *Controller
	socket socket
	// address is the client's. One customer has a whole /64 of IPv6.
	address  string
	loopback bool
	raw      syscall.RawConn
	ticket   atomic.Pointer[Ticket]
	// greeted says that the client has sent something, and hadToken that its last request had a valid token.
	greeted, hadToken atomic.Bool
	// inRequest holds from the first byte of a request to the last of its answer, and listening while a read waits for a request.
	inRequest, listening atomic.Bool
	// asked says that it has made a request, listed that the last one began a push, and hijacked that package http has given it up. Only handlers use them.
	asked, listed, hijacked bool
	// authorization is that header of its last request, if that had a valid token. Only the goroutine that serves it uses this.
	authorization string
	// unpaid is the processors' time that its handshake or its token took, until a request has an account for that.
	unpaid time.Duration
	// stopped makes every read fail, so that package http closes the connection once it has answered.
	stopped atomic.Bool
	// streamed says that its last request's body has no stated length.
	streamed atomic.Bool
	// corked says that the kernel sends only full segments.
	corked atomic.Bool
	// heldByClient is the kernel's count of the time for which the client's window has been full.
	heldByClient uint64
	// lastStep is when an answer last had a turn at the link.
	lastStep time.Duration
}

// byAddress returns the account of a client with no token.
func (c *Conn) byAddress(branch string) []string { return []string{branch, c.address} }

// renew ends the connection's ticket, and gives it another, which is cut off if there is no room for it.
func (c *Conn) renew(ctx context.Context, path []string, idle bool) *Ticket {
	t := &Ticket{c: c.c, conn: c, idle: idle, credit: credit.Full, arrived: now(), waiting: waitState{since: now()}, width: 1}
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	t.timeline = phase.Of(ctx)
	c.c.mu.Lock()
	defer c.c.mu.Unlock()
	c.c.root.leaf(path).add(t, c.ticket.Load()) // Before the last one goes, so that the account remembers what it has used.
	var bytes int64
	if last := c.ticket.Swap(t); last != nil {
		if !idle {
			bytes = last.held[smallMemory] // Long headers stay counted while their request waits to begin.
		}
		last.cancel(nil)
		last.endLocked()
		if last.idle && !c.asked {
			c.unpaid = last.used[processors]
		}
	}
	// The handshake also counts against whoever it turns out to be for. So a tenant
	// that opens thousands of connections makes way for the handshakes behind its own.
	if path[0] != newcomers {
		for a := t.account; a != nil; a = a.parent {
			a.shares[processors].used += a.weighTime(processors, c.unpaid)
		}
		c.unpaid = 0
	}
	if c.c.takeLocked(sockets, t, 1) {
		t.holdLocked(smallMemory, bytes)
	} else {
		t.cutLocked(sockets.String())
	}
	return t
}

// Read counts a handshake as it arrives, since no handler does. Headers count in headers.go, and a body in guard.go.
func (c *Conn) Read(p []byte) (int, error) {
	t := c.ticket.Load()
	switch {
	case c.stopped.Load():
		return 0, os.ErrDeadlineExceeded
	case !t.idle:
		return c.Conn.Read(p)
	}
	t.Pause()
	c.listening.Store(true)
	n, err := c.Conn.Read(p)
	c.listening.Store(false)
	if errors.Is(err, os.ErrDeadlineExceeded) && t == c.ticket.Load() && t.traffic.queued > 0 {
		_ = c.SetReadDeadline(time.Now().Add(t.traffic.queued)) // If the connection is closed, the read says so.
		t.traffic.queued = 0
		return c.Read(p)
	}
	if n == 0 {
		return n, err
	}
	defer func(since time.Duration) {
		queued := now() - since
		t.traffic.queued += queued
		c.Queued.Add(int64(queued))
	}(now())
	t.traffic.received += int64(n)
	if c.hadToken.Load() && t.traffic.received == int64(n) && n <= briefHeaderBytes {
		return n, err // A turn would double the cost of a refusal. The guard charges for the token.
	}
	var handicap time.Duration
	if !c.greeted.Swap(true) {
		handicap = slice // The handshakes that have begun go first.
	}
	// Any other error means that a request has taken the ticket's place during the read.
	if errors.Is(cmp.Or(t.admitHeaders(t.traffic.received-recordBytes), t.work(handicap, 0, 0)), cost.ErrBusy) {
		return 0, io.EOF // Package http would blame the request for any other error.
	}
	return n, err
}

// admitHeaders reserves memory for a handshake or headers that are longer than usual.
func (t *Ticket) admitHeaders(length int64) error {
	if length <= usualHeaderBytes {
		return nil
	}
	t.c.mu.Lock()
	t.demoteLocked()
	t.c.mu.Unlock()
	return t.Reserve("headers", cost.KeptFactor*(length-usualHeaderBytes))
}

// demoteLocked counts a newcomer among the strangers from now on. Everyone's connection passes through
// the newcomers' account, so nothing may stay there that takes memory for as long as its client likes.
func (t *Ticket) demoteLocked() {
	if t.account == nil || t.account.at(1).name != newcomers {
		return
	}
	held := t.held
	t.endLocked()
	t.c.root.leaf(t.conn.byAddress(anonymous)).add(t, nil)
	for kind, bytes := range held {
		t.holdLocked(poolKind(kind), bytes)
	}
}

func (c *Conn) stopReading() { c.stopped.Store(true) }

func (c *Conn) Write(p []byte) (int, error) {
	return c.Send(len(p), func(socket uintptr, sent int) (int, error) { return syscall.Write(int(socket), p[sent:]) })
}

// Send calls write, which makes one system call that does not block, until it has sent length bytes.
func (c *Conn) Send(length int, write func(socket uintptr, sent int) (int, error)) (sent int, err error) {
	t := c.ticket.Load()
	t.traffic.sent += int64(length)
	if unpaced := t.traffic.sent - max(t.traffic.paced, StepBytes); unpaced >= linkStepBytes && !t.peer {
		t.traffic.paced = t.traffic.sent
		if err := t.awaitLink(unpaced); err != nil {
			return 0, err
		}
	}
	var resume func(bytes int)
	waited := false
	errWait := c.raw.Write(func(socket uintptr) (done bool) {
		for sent < length && err == nil {
			n, errWrite := write(socket, sent)
			sent += max(n, 0)
			t.traffic.sending.noteSent(max(n, 0))
			if resume != nil {
				resume(max(n, 0))
				resume = nil
			} else {
				t.traffic.sending.note(0, max(n, 0))
			}
			switch {
			case errors.Is(errWrite, syscall.EAGAIN):
				waited = true
				resume, err = t.awaitClient(&t.traffic.sending, c.Conn.SetWriteDeadline)
				return err != nil
			case errWrite == nil && n == 0:
				err = io.ErrUnexpectedEOF
			case errWrite != nil && !errors.Is(errWrite, syscall.EINTR):
				err = errWrite
			}
		}
		return true
	})
	if resume != nil {
		resume(0)
	}
	if waited && errWait == nil {
		_ = c.Conn.SetWriteDeadline(time.Time{}) // It fails only if the connection is closed.
	}
	return sent, cmp.Or(errWait, err)
}

// awaitClient begins a wait for the client, which resume ends.
func (t *Ticket) awaitClient(p *pace, setDeadline func(time.Time) error) (resume func(bytes int), err error) {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if t.cut {
		return nil, cost.ErrBusy
	}
	t.pauseLocked()
	t.demoteLocked()
	t.waiting.onClient++
	begun := now()
	t.waiting.since = begun - p.lag
	t.waiting.silentSince = begun
	doing := phase.Receiving
	if p == &t.traffic.sending {
		t.waiting.unreadUntil = begun + StallTime
		doing = phase.Sending
	}
	stretch := t.timeline.Begin(doing | phase.OnClient)
	_ = setDeadline(p.deadline()) // It fails only if the connection is closed.
	return func(bytes int) {
		stretch.End()
		p.note(now()-begun, bytes)
		t.c.mu.Lock()
		defer t.c.mu.Unlock()
		t.waiting.onClient--
		if p == &t.traffic.sending {
			t.waiting.unreadUntil = 0
		}
	}, nil
}

// Cork makes the kernel send only full segments, until the answer is flushed or ends. Package http cuts
// each long write in two and TLS cuts it in five, and every segment costs about as much as copying it.
func (c *Conn) Cork() {
	if !c.corked.Swap(true) {
		c.setCork(1)
	}
}

func (c *Conn) uncork() {
	if c.corked.Swap(false) {
		c.setCork(0)
	}
}

// SyscallConn is for options. Writes must go through Send.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// CloseWrite lets package http end an answer before it has read the whole request.
func (c *Conn) CloseWrite() error { return c.socket.CloseWrite() }

// Close gives back what the connection has between requests. A request gives back its own.
func (c *Conn) Close() error {
	c.c.mu.Lock()
	if t := c.ticket.Load(); t.idle {
		t.cancel(nil)
		t.endLocked()
	}
	c.c.mu.Unlock()
	return c.Conn.Close()
}

// abort also drops what the kernel has yet to send, unless that is the end of a whole answer.
func (c *Conn) abort() {
	if !c.ticket.Load().idle {
		_ = c.socket.SetLinger(0)
	}
	_ = c.Conn.Close()
}

// MaxOpenFiles returns the limit on the descriptors of the process. Clients' connections may take half.
func MaxOpenFiles() int64 {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // If it fails, the usual limit stands.
	return int64(min(limit.Cur, 1<<30))
}
