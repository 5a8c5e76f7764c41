package cluster

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

// startLoner returns a node that calls itself, so that no ping of a peer's adds a connection.
func startLoner(t testing.TB, options ...option) *node {
	return startNode(t, buckettest.NewMemory(), "a", options...)
}

func TestSmallCallsShareOneConnection(t *testing.T) {
	withPipedLoner(t, func(t *testing.T, a *node, made, _ *atomic.Int32) {
		const count = 50
		var arrived, answered sync.WaitGroup
		arrived.Add(count)
		inflate := func(body []byte) []byte { return bytes.Repeat(body, 1+int(body[0])*maxPieceBytes/20) }
		a.Handle("inflate", func(_ context.Context, _ Member, body []byte) ([]byte, error) {
			arrived.Done()
			arrived.Wait()
			return inflate(body), nil
		})
		for i := range byte(count) {
			answered.Go(func() {
				got, err := a.Call(t.Context(), a.Self(), "inflate", []byte{i})
				if err != nil || !bytes.Equal(got, inflate([]byte{i})) {
					t.Errorf("call %d got %d bytes that are not its own, or %v", i, len(got), err)
				}
			})
		}
		answered.Wait()
		if made.Load() != 1 {
			t.Errorf("%d connections, want one", made.Load())
		}
	})
}

func TestStreamsAndLargeCallsUseTheirConnectionsAgain(t *testing.T) {
	t.Parallel()
	a := startLoner(t)
	a.Handle("echo", echo)
	a.HandleStream("repeat", func(_ context.Context, _ Member, body []byte, w io.Writer) error {
		if len(body) == 0 {
			return errors.New("nothing to repeat")
		}
		_, err := w.Write(body)
		return err
	})
	for _, body := range []string{"one", "", "three"} {
		if _, err := a.Call(t.Context(), a.Self(), "echo", make([]byte, maxSharedBytes+1)); err != nil {
			t.Fatal(err)
		}
		if got, err := readStream(t.Context(), a, "repeat", body); got != body || (err != nil) != (body == "") {
			t.Fatalf("%q came back as %q, %v", body, got, err)
		}
	}
	if got := a.port.accepted.Load(); got != 2 {
		t.Errorf("%d connections, want one for each name", got)
	}
}

func readStream(ctx context.Context, n *node, name, body string) (string, error) {
	stream, err := n.Stream(ctx, n.Self(), name, []byte(body))
	if err != nil {
		return "", err
	}
	defer stream.Close()
	got, err := io.ReadAll(stream)
	return string(got), err
}

// A deafConn reads nothing more after so many bytes, until its test ends.
type deafConn struct {
	net.Conn
	left   int
	onDeaf func()
	ended  <-chan struct{}
}

func (c *deafConn) Read(p []byte) (int, error) {
	if c.left <= 0 {
		c.onDeaf()
		<-c.ended
		return 0, net.ErrClosed
	}
	n, err := c.Conn.Read(p)
	c.left -= n
	return n, err
}

// deafenAfter makes each new connection stall once it has brought so many bytes.
func (n *node) deafenAfter(t *testing.T, bytes int) (deaf <-chan struct{}) {
	stalled, stall := context.WithCancel(t.Context())
	n.port.wrap.Store(new(func(conn net.Conn) net.Conn { return &deafConn{conn, bytes, stall, t.Context().Done()} }))
	return stalled.Done()
}

func TestBulkHoldsUpNoSmallCall(t *testing.T) {
	t.Parallel()
	a := startLoner(t)
	a.Handle("echo", echo)
	a.HandleStream("endless", func(_ context.Context, _ Member, _ []byte, w io.Writer) (err error) {
		for block := make([]byte, 1<<20); err == nil; {
			_, err = w.Write(block)
		}
		return err
	})
	deaf := a.deafenAfter(t, maxSharedBytes)
	go func() { _, _ = a.Call(t.Context(), a.Self(), "echo", make([]byte, 2*maxSharedBytes)) }()
	<-deaf
	unread, err := a.Stream(t.Context(), a.Self(), "endless", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	if a.sharesConnection(a.Self()) {
		t.Fatal("bulk has gone on the connection of small calls")
	}
	if _, err := a.Call(t.Context(), a.Self(), "echo", nil); err != nil {
		t.Error(err)
	}
}

func TestCallerLeavesAFullSocketAndLaterCallsTakeANewOne(t *testing.T) {
	t.Parallel()
	a := startLoner(t)
	a.Handle("echo", echo)
	deaf := a.deafenAfter(t, maxSharedBytes/2)
	ctx, cancel := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() { _, _ = a.Call(ctx, a.Self(), "echo", make([]byte, maxSharedBytes)) })
	}
	<-deaf
	a.port.wrap.Store(nil)
	cancel()
	callers.Wait()
	eventually(t, "a call is answered", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), maxSilence)
		defer cancel()
		_, err := a.Call(ctx, a.Self(), "echo", nil)
		return err == nil
	})
}

func TestConnectionsOfThePeersLastRunCostNoCall(t *testing.T) {
	t.Parallel()
	a := startLoner(t)
	var breaks atomic.Bool
	a.Handle("break", func(context.Context, Member, []byte) ([]byte, error) {
		if breaks.Swap(false) {
			a.port.dropAll()
		}
		return nil, nil
	})
	for _, ctx := range []context.Context{t.Context(), Alone(t.Context())} {
		for _, before := range []func(){func() {}, func() { breaks.Store(true) }, a.port.dropAll} {
			before()
			if _, err := a.Call(ctx, a.Self(), "break", nil); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// withPipedLoner runs a test under a fake clock, with a node that calls itself and counts its connections.
func withPipedLoner(t *testing.T, test func(t *testing.T, a *node, made, open *atomic.Int32)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.Sleep(5 * time.Minute)
		defer cancel()
		var made, open atomic.Int32
		test(t, startPipedNodes(ctx, t, buckettest.NewMemory(), 1, func(c *Config, _ *httptest.Server) {
			c.OnPeer = func(ctx context.Context) {
				made.Add(1)
				open.Add(1)
				context.AfterFunc(ctx, func() { open.Add(-1) })
			}
		})[0], &made, &open)
	})
}

func TestIdleConnectionsAreClosed(t *testing.T) {
	withPipedLoner(t, func(t *testing.T, a *node, _, open *atomic.Int32) {
		a.Handle("slow", func(context.Context, Member, []byte) ([]byte, error) { time.Sleep(3 * maxIdleTime); return nil, nil })
		for _, ctx := range []context.Context{t.Context(), Alone(t.Context())} {
			if _, err := a.Call(ctx, a.Self(), "slow", nil); err != nil || open.Load() != 1 {
				t.Fatalf("%d connections are open after a slow call, want one; its error is %v", open.Load(), err)
			}
			time.Sleep(2 * maxIdleTime)
			if open.Load() > 0 {
				t.Fatal("an idle connection is still open")
			}
		}
	})
}

func TestStoppingServerFinishesItsCalls(t *testing.T) {
	t.Parallel()
	a := startLoner(t)
	handled := countCalls(a)
	begun, goOn, answered := make(chan struct{}), make(chan struct{}), make(chan error)
	a.Handle("slow", func(context.Context, Member, []byte) ([]byte, error) { close(begun); <-goOn; return nil, nil })
	a.HandleStream("wait", func(ctx context.Context, _ Member, _ []byte, _ io.Writer) error { <-ctx.Done(); return nil })
	stream, err := a.Stream(t.Context(), a.Self(), "wait", nil)
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_, err := a.Call(t.Context(), a.Self(), "slow", nil)
		answered <- err
	}()
	<-begun
	past, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if a.FinishCalls(past) == nil || calls(t, a, a) || handled.Load() > 0 {
		t.Error("want it to wait for the calls under way, and to take no other")
	}
	close(goOn)
	if err := <-answered; err != nil {
		t.Errorf("the call that was under way: %v", err)
	}
	a.CutCalls()
	if _, err := io.ReadAll(stream); !errors.Is(err, ErrUnreachable) {
		t.Errorf("a stream that was cut ends with %v", err)
	}
	if err := a.FinishCalls(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestHandlerThatBreaksOffGivesNoAnswer(t *testing.T) {
	t.Parallel()
	a := startLoner(t)
	countCalls(a)
	a.Handle("panic", func(context.Context, Member, []byte) ([]byte, error) { panic("on purpose") })
	if _, err := a.Call(t.Context(), a.Self(), "panic", nil); !errors.Is(err, ErrUnreachable) || !calls(t, a, a) {
		t.Errorf("want no answer, and the next call taken; the error is %v", err)
	}
}

func TestOnlyACallAloneIsLeftByClosingItsConnection(t *testing.T) {
	withPipedLoner(t, func(t *testing.T, a *node, _, open *atomic.Int32) {
		var ended atomic.Int32
		a.Handle("wait", func(ctx context.Context, _ Member, _ []byte) ([]byte, error) {
			<-ctx.Done()
			ended.Add(1)
			return nil, nil
		})
		for wantOpen, ctx := range []context.Context{Alone(t.Context()), t.Context()} {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			_, _ = a.Call(ctx, a.Self(), "wait", nil)
			cancel()
			synctest.Wait()
			if int(open.Load()) != wantOpen || ended.Swap(0) != 1 {
				t.Errorf("%d connections are open, want %d, and the handler ended", open.Load(), wantOpen)
			}
		}
	})
}
