package fleet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/memberlist"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/cluster"
)

const (
	// A message takes from half of oneWay to one and a half.
	oneWay             = time.Millisecond
	linkBytesPerSecond = 240e6
	// A socket holds socketPackets of gossip, and a port backlog connections.
	socketPackets, backlog = 200, 4096
	// What cannot get through is tried again in each resendGap.
	resendGap = 200 * time.Millisecond
	// keepAliveTime is when a connection that nothing gets through breaks.
	keepAliveTime = 15 * time.Second
	// A server sends a client no more while windowBytes are unread.
	windowBytes = 4 << 20
)

// A link carries one message at a time.
type link struct {
	mu   sync.Mutex
	free time.Time
	// longestStall, unless zero, holds up what arrives (stalls_test.go).
	longestStall time.Duration
	seed         uint64
}

// take returns how long it will be until so many bytes have passed. A nil link takes no time.
func (l *link) take(bytes int) time.Duration {
	if l == nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := max(time.Until(l.free), 0) + time.Duration(float64(bytes)/linkBytesPerSecond*float64(time.Second))
	l.free = time.Now().Add(wait)
	return wait
}

type network struct {
	// hosts has the latest at each address.
	hosts sync.Map
	bill  *bill
	// slowWrite is added to the time of each write to the store.
	slowWrite atomic.Int64
	// storeLinks may be empty. Each carries what is read of some keys.
	storeLinks []link
}

// A host is one run of a server, or else all the clients. It is the listener of its port, and its transport for gossip.
type host struct {
	*network
	addr netip.AddrPort
	// The links are its machine's.
	in, out *link
	alive   context.Context
	kill    context.CancelFunc
	paused  atomic.Bool
	// distance is added to each message to or from the host, its store's too.
	distance time.Duration
	// Hosts on different sides do not reach each other. Side zero reaches all.
	side atomic.Int32
	// isRest says that it stands for the servers outside a sample.
	isRest bool
	// front may be nil.
	front *front

	closed            context.Context
	closePort         context.CancelFunc
	accepted, streams chan net.Conn
	packets           chan *memberlist.Packet
}

func newHost(n *network, addr netip.AddrPort, in, out *link) *host {
	h := &host{
		network: n, addr: addr, in: in, out: out,
		accepted: make(chan net.Conn, backlog), streams: make(chan net.Conn, backlog), packets: make(chan *memberlist.Packet, socketPackets),
	}
	h.alive, h.kill = context.WithCancel(context.Background())
	h.closed, h.closePort = context.WithCancel(h.alive)
	n.hosts.Store(addr.String(), h)
	return h
}

func (h *host) reaches(to *host) bool {
	own, other := h.side.Load(), to.side.Load()
	return own == other || own == 0 || other == 0
}

// distanceTo puts clients, which have no links, beside every server.
func (h *host) distanceTo(to *host) time.Duration {
	if h.in == nil || to.in == nil {
		return 0
	}
	return (h.distance - to.distance).Abs()
}

func (h *host) delay(to *host, bytes int) time.Duration {
	return to.in.late(max(h.out.take(bytes), to.in.take(bytes)) + oneWay/2 + rand.N(oneWay) + h.distanceTo(to))
}

// awaitRunning stands for a pause: a paused server's timers go on, but it can neither send nor receive.
func (h *host) awaitRunning() (alive bool) {
	for h.paused.Load() && clock.Sleep(h.alive, resendGap) {
	}
	return h.alive.Err() == nil
}

func (h *host) Addr() net.Addr { return net.TCPAddrFromAddrPort(h.addr) }

func (h *host) Accept() (net.Conn, error) {
	select {
	case conn := <-h.accepted:
		return conn, nil
	case <-h.closed.Done():
		return nil, net.ErrClosed
	}
}

func (h *host) Close() error {
	h.closePort()
	return nil
}

func (h *host) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	return h.connect(ctx, addr, func(to *host) chan net.Conn { return to.accepted })
}

func (h *host) DialTimeout(addr string, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(h.alive, timeout)
	defer cancel()
	return h.connect(ctx, addr, func(to *host) chan net.Conn { return to.streams })
}

func (h *host) connect(ctx context.Context, addr string, port func(*host) chan net.Conn) (net.Conn, error) {
	found, ok := h.hosts.Load(addr)
	to, _ := found.(*host)
	clock.Sleep(ctx, 2*oneWay)
	for ok && h.awaitRunning() && !h.reaches(to) && clock.Sleep(ctx, time.Second) {
	}
	if ctx.Err() != nil {
		return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
	}
	if !ok || h.alive.Err() != nil || to.closed.Err() != nil || len(port(to)) == backlog {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	near, far := &conn{host: h, call: new(atomic.Value)}, &conn{host: to}
	far.call = near.call
	near.open(far)
	far.open(near)
	port(to) <- far
	time.Sleep(2*oneWay + 2*h.distanceTo(to)) // TLS, and the way there and back.
	return near, nil
}

func (h *host) PacketCh() <-chan *memberlist.Packet { return h.packets }
func (h *host) StreamCh() <-chan net.Conn           { return h.streams }
func (h *host) Shutdown() error                     { return nil }

func (h *host) FinalAdvertiseAddr(string, int) (net.IP, int, error) {
	return h.addr.Addr().AsSlice(), int(h.addr.Port()), nil
}

func (h *host) WriteTo(packet []byte, addr string) (time.Time, error) {
	found, _ := h.hosts.Load(addr)
	to, sent := found.(*host), bytes.Clone(packet)
	if h.reaches(to) && h.alive.Err() == nil && !h.paused.Load() && !to.paused.Load() {
		time.AfterFunc(h.delay(to, len(sent)), func() {
			select {
			case to.packets <- &memberlist.Packet{Buf: sent, From: h.Addr(), Timestamp: time.Now()}:
			default:
			}
		})
	}
	return time.Now(), nil
}

// A conn is one end of a connection. It holds what is on its way to that end.
type conn struct {
	*host
	peer    *conn
	unwatch func() bool
	// call is the purpose of a connection between peers. Their small calls all have one.
	call *atomic.Value

	mu           sync.Mutex
	changed      sync.Cond
	incoming     []segment
	unreadBytes  int
	readDeadline time.Time
	isClosed     bool
}

// A segment without data ends the connection.
type segment struct {
	data    []byte
	arrives time.Time
	// held says that its sender was paused.
	held bool
}

func (c *conn) open(peer *conn) {
	c.peer = peer
	c.changed.L = &c.mu
	c.unwatch = context.AfterFunc(c.alive, c.hangUp)
}

func (c *conn) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
	c.changed.Broadcast()
}

func (c *conn) hangUp() {
	c.change(func() { c.isClosed = true })
	c.peer.change(func() { c.peer.incoming = append(c.peer.incoming, segment{arrives: time.Now().Add(oneWay)}) })
}

func (c *conn) Close() error {
	if c.unwatch() {
		c.hangUp()
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for cutFor := time.Duration(0); ; {
		wait := keepAliveTime / 2
		switch {
		case c.isClosed:
			return 0, &net.OpError{Op: "read", Err: net.ErrClosed}
		case !c.readDeadline.IsZero() && time.Until(c.readDeadline) <= 0:
			return 0, &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}
		case cutFor >= keepAliveTime:
			return 0, &net.OpError{Op: "read", Err: syscall.ETIMEDOUT}
		case !c.reaches(c.peer.host):
			wait = resendGap
			cutFor += resendGap
		case c.paused.Load(), len(c.incoming) > 0 && c.incoming[0].held && c.peer.paused.Load():
			wait = resendGap
		case len(c.incoming) > 0:
			wait = time.Until(c.incoming[0].arrives)
		}
		if wait <= 0 {
			return c.takeLocked(p)
		}
		if !c.readDeadline.IsZero() {
			wait = min(wait, time.Until(c.readDeadline))
		}
		timer := time.AfterFunc(wait, func() { c.change(func() {}) })
		c.changed.Wait()
		timer.Stop()
	}
}

func (c *conn) takeLocked(p []byte) (int, error) {
	first := &c.incoming[0]
	if first.data == nil {
		return 0, io.EOF
	}
	n := copy(p, first.data)
	first.data = first.data[n:]
	c.unreadBytes -= n
	c.changed.Broadcast()
	if len(first.data) == 0 {
		first.data = nil
		c.incoming = c.incoming[1:]
	}
	return n, nil
}

func (c *conn) Write(p []byte) (int, error) {
	if rest, ok := bytes.CutPrefix(p, []byte("POST "+cluster.PathPrefix)); ok {
		name, _, _ := bytes.Cut(rest, []byte(" "))
		c.call.Store(string(name))
		c.bill.countPeers("(connecting)", 1, 0)
	}
	if name, ok := c.call.Load().(string); ok {
		c.bill.countPeers(name, 1, len(p))
	}
	to := c.peer
	to.mu.Lock()
	defer to.mu.Unlock()
	for to.in == nil && to.unreadBytes >= windowBytes && c.alive.Err() == nil && !to.isClosed {
		to.changed.Wait()
	}
	if c.alive.Err() != nil || to.isClosed {
		return 0, &net.OpError{Op: "write", Err: syscall.EPIPE}
	}
	if len(p) > 0 {
		to.incoming = append(to.incoming, segment{bytes.Clone(p), time.Now().Add(c.delay(to.host, len(p))), c.paused.Load()})
		to.unreadBytes += len(p)
		to.changed.Broadcast()
	}
	return len(p), nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.change(func() { c.readDeadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return c.Addr() }
func (c *conn) RemoteAddr() net.Addr             { return c.peer.Addr() }
func (c *conn) CloseWrite() error                { return nil }
func (c *conn) SetLinger(int) error              { return nil }

func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }
func (h *host) SyscallConn() (syscall.RawConn, error) { return rawConn{}, nil }

// A rawConn lends a file to a server that makes its own system calls, and sends what was written there.
type rawConn struct{ conn *conn }

var lentFiles = sync.Pool{New: func() any {
	file := must(os.CreateTemp("", "socket"))
	return must(file, os.Remove(file.Name()))
}}

// Control gives the descriptor -1, on which nothing ever happens.
func (rawConn) Control(use func(uintptr)) error {
	use(^uintptr(0))
	return nil
}

func (rawConn) Read(func(uintptr) bool) error { return errors.ErrUnsupported }

func (r rawConn) Write(write func(uintptr) bool) error {
	file := lentFiles.Get().(*os.File)
	write(file.Fd())
	written := make([]byte, must(file.Seek(0, io.SeekCurrent)))
	must(file.ReadAt(written, must(file.Seek(0, io.SeekStart))))
	lentFiles.Put(file)
	_, err := r.conn.Write(written)
	return err
}
