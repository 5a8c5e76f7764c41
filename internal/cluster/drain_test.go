package cluster

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/memberlist"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// A pipeListener is a server's port under a fake clock.
type pipeListener struct {
	conns  chan net.Conn
	closed <-chan struct{}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// startPipedNodes returns nodes that agree, and run until ctx ends. A connection takes a millisecond to open.
func startPipedNodes(ctx context.Context, t *testing.T, b bucket.Bucket, count int, weather option) (nodes []*node) {
	sockets, ports := map[string]*fakeSocket{}, map[string]pipeListener{}
	for i := range count {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, 1}), uint16(1000+i))
		sockets[addr.String()] = &fakeSocket{addr, sockets, make(chan *memberlist.Packet, 100), make(chan net.Conn, 100)}
		ports[addr.String()] = pipeListener{make(chan net.Conn, 100), ctx.Done()}
	}
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		time.Sleep(time.Millisecond)
		near, far := net.Pipe()
		context.AfterFunc(ctx, func() { _ = near.Close() })
		ports[address].conns <- far
		return near, nil
	}
	for addr, socket := range sockets {
		config := Config{Self: Member{Name: addr, URL: "http://" + addr}, Bucket: b, Dial: dial, Log: slog.New(slog.DiscardHandler)}
		withSecret(testSecret)(&config, nil)
		weather(&config, nil)
		config.Gossip.Sockets = socket
		config.OnReachable = func(h http.Handler) { go (&http.Server{Handler: h}).Serve(ports[addr]) }
		c, err := Join(ctx, config)
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(ctx, func() { _ = c.Leave(ctx) })
		nodes = append(nodes, &node{Cluster: c})
	}
	awaitAgreement(t, nodes...)
	return nodes
}

// A drain gives up on a peer that does not answer in time. The clock is fake, so no stall of the machine can cause that.
func TestDrainIsKnownWhenItReturns(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, weather option) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer time.Sleep(5 * time.Minute)
			defer cancel()
			b := buckettest.NewMemory()
			nodes := startPipedNodes(ctx, t, b, 3, weather)
			leaver := nodes[2]
			leaver.Drain(ctx)
			for _, n := range nodes {
				if n.ranks(leaver) {
					t.Errorf("%s still ranks the draining server", n.Self().Name)
				}
			}
			if err := leaver.Leave(ctx); err != nil || hasEntry(t, b, leaver) {
				t.Errorf("the entry was not removed: %v", err)
			}
		})
	})
}
