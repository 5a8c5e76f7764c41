package flow

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// The tests run under a fake clock, which starts in 2000. Computing is sleeping with a turn.
func init() { epoch = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC) }

const mib = 1 << 20

// A rig is a Controller with one processor and a fake heap. Every story must leave it empty.
type rig struct {
	*testing.T
	*Controller
	// ctx ends, and running is waited for, when the story has been told.
	ctx     context.Context
	running sync.WaitGroup

	liveBytes, diskBytes, shrinks atomic.Int64
	collections                   atomic.Uint64
}

func onRig(t *testing.T, story func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		r := &rig{T: t, ctx: ctx}
		r.Controller = New(Config{
			MemoryBytes: 1 << 30,
			DiskBytes:   func(int64) int64 { return r.diskBytes.Load() },
			Shrink:      func() { r.shrinks.Add(1) },
			Wait:        func(ctx context.Context) (context.Context, func()) { return ctx, func() {} },
		})
		r.queues[processors].places = 1
		r.queues[processors].kept = 0
		r.pools[sockets].capacity = 1 << 20
		r.heap.read = func() (int64, uint64) { return r.liveBytes.Load(), r.collections.Load() }
		defer r.expectEmpty()
		defer r.running.Wait()
		defer stop()
		story(r)
	})
}

func (r *rig) expectEmpty() {
	r.pass(time.Hour)
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.root; len(a.seats)+len(a.children) > 0 || a.held != [poolCount]int64{} || r.ticking {
		r.Errorf("left behind: %d tickets, %d accounts, %v held; ticking: %v", len(a.seats), len(a.children), a.held, r.ticking)
	}
	if r.root.pushing != (pushing{}) || r.ledger.queued != 0 {
		r.Errorf("left behind in the ledger: %+v, %+v", r.root.pushing, r.ledger)
	}
	for kind, q := range r.queues {
		if s := r.root.shares[kind]; len(q.running) > 0 || q.taken != 0 || s.running != 0 || s.waiting != 0 || len(s.children) > 0 {
			r.Errorf("left behind in queue %d: %+v, %+v", kind, q, s)
		}
	}
	for kind, p := range r.pools {
		if len(p.waiters) > 0 {
			r.Errorf("left behind in pool %d: %d waiters", kind, len(p.waiters))
		}
	}
}

func (r *rig) pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// request opens one for an account such as "owner/subject/token". It ends with the story at the latest.
func (r *rig) request(account string) *Ticket {
	conn := &Conn{Conn: noSocket{}, c: r.Controller, socket: noSocket{}}
	conn.renew(r.ctx, []string{newcomers}, true)
	t := conn.renew(r.ctx, strings.Split(account, "/"), false)
	context.AfterFunc(t.ctx, func() { end(t) })
	r.mu.Lock()
	defer r.mu.Unlock()
	t.awaitHoldLocked(smallMemory, connBytes)
	return t
}

func end(t *Ticket) {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	t.cancel(nil)
	t.endLocked()
}

func wasCut(t *Ticket) bool {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	return t.cut
}

func countCut(tickets ...*Ticket) (n int) {
	for _, t := range tickets {
		if wasCut(t) {
			n++
		}
	}
	return n
}

// errWaiting is the result of a call that has not returned.
var errWaiting = errors.New("still waiting")

// start makes a call in the background, and lets it do what it can without time passing.
func (r *rig) start(call func() error) (result func() error) {
	done := make(chan struct{})
	var err error
	r.running.Go(func() {
		defer close(done)
		err = call()
	})
	synctest.Wait()
	return func() error {
		select {
		case <-done:
			return err
		default:
			return errWaiting
		}
	}
}

func (r *rig) expectResult(what string, got, want error) {
	r.Helper()
	if !errors.Is(got, want) {
		r.Errorf("%s: got %v, want %v", what, got, want)
	}
}

type noSocket struct {
	net.Conn
	socket
}

func (noSocket) SetReadDeadline(time.Time) error { return nil }
func (noSocket) Close() error                    { return nil }
func (noSocket) SetLinger(int) error             { return nil }

// A fakeSocket is one end of a pair of the kernel's sockets. It waits on a condition and
// not in the poller, so that the fake clock can move meanwhile.
type fakeSocket struct {
	net.Conn
	fd      int
	from    net.IP
	peer    *fakeSocket
	changed *sync.Cond

	// The rest is guarded by changed.L.
	readBy, writeBy time.Time
	reads           int
	closed          bool
}

func socketPair(t *testing.T, from net.IP) (client, server *fakeSocket) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	for _, fd := range fds {
		err = errors.Join(err, syscall.SetNonblock(fd, true), syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_SNDBUF, 32<<10))
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		syscall.Close(fds[0])
		syscall.Close(fds[1])
	})
	client = &fakeSocket{fd: fds[0], changed: sync.NewCond(new(sync.Mutex))}
	client.peer = &fakeSocket{fd: fds[1], from: from, peer: client, changed: client.changed}
	return client, client.peer
}

func (s *fakeSocket) change(edit func()) {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	edit()
	s.changed.Broadcast()
}

// await returns once ready, which is called with the lock, is true.
func (s *fakeSocket) await(deadline *time.Time, ready func() bool) error {
	s.changed.L.Lock()
	defer s.changed.L.Unlock()
	for {
		switch {
		case s.closed:
			return net.ErrClosed
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		}
		wait := time.Until(*deadline)
		if deadline.IsZero() {
			wait = 1000 * time.Hour
		}
		timer := time.AfterFunc(wait, func() { s.change(func() {}) })
		s.changed.Wait()
		timer.Stop()
	}
}

func (s *fakeSocket) Read(p []byte) (n int, err error) {
	if err := s.await(&s.readBy, func() bool {
		n, _ = syscall.Read(s.fd, p)
		return n >= 0 || s.peer.closed
	}); err != nil {
		return 0, err
	}
	s.change(func() { s.reads++ })
	if n <= 0 {
		return 0, io.EOF
	}
	return n, nil
}

func (s *fakeSocket) Write(p []byte) (sent int, err error) {
	errWait := rawSocket{s}.Write(func(fd uintptr) bool {
		var n int
		n, err = syscall.Write(int(fd), p[sent:])
		sent += max(n, 0)
		return sent == len(p) || (err != nil && !errors.Is(err, syscall.EAGAIN))
	})
	return sent, errors.Join(errWait, err)
}

func (s *fakeSocket) shutDown(how int) error {
	s.change(func() {
		s.closed = s.closed || how == syscall.SHUT_RDWR
		syscall.Shutdown(s.fd, how)
	})
	return nil
}

func (s *fakeSocket) Close() error                          { return s.shutDown(syscall.SHUT_RDWR) }
func (s *fakeSocket) CloseWrite() error                     { return s.shutDown(syscall.SHUT_WR) }
func (s *fakeSocket) SetLinger(int) error                   { return nil }
func (s *fakeSocket) LocalAddr() net.Addr                   { return &net.TCPAddr{} }
func (s *fakeSocket) RemoteAddr() net.Addr                  { return &net.TCPAddr{IP: s.from} }
func (s *fakeSocket) SyscallConn() (syscall.RawConn, error) { return rawSocket{s}, nil }

func (s *fakeSocket) SetReadDeadline(at time.Time) error {
	s.change(func() { s.readBy = at })
	return nil
}

func (s *fakeSocket) SetWriteDeadline(at time.Time) error {
	s.change(func() { s.writeBy = at })
	return nil
}

type rawSocket struct{ s *fakeSocket }

func (rawSocket) Control(func(uintptr)) error   { return errors.ErrUnsupported }
func (rawSocket) Read(func(uintptr) bool) error { return errors.ErrUnsupported }

func (r rawSocket) Write(write func(uintptr) bool) error {
	for s, reads, done := r.s, -1, false; !done; s.change(func() {}) {
		if err := s.await(&s.writeBy, func() bool { return s.peer.reads != reads || s.peer.closed }); err != nil {
			return err
		}
		s.change(func() { reads = s.peer.reads })
		done = write(uintptr(s.fd))
	}
	return nil
}

func (s *fakeSocket) SetDeadline(at time.Time) error {
	return errors.Join(s.SetReadDeadline(at), s.SetWriteDeadline(at))
}
