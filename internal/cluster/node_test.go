package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

const (
	testSecret = "the secret of the test cluster"
	testRepo   = "acme/web"
)

// A node is a server with nothing but a Cluster in it.
type node struct {
	*Cluster
	server *httptest.Server
	port   *port
	// accept is the Cluster's handler.
	accept atomic.Pointer[http.Handler]
	// middleware, if set, stands between the network and the Cluster.
	middleware atomic.Pointer[middleware]
}

// A port is a node's listener. It can drop the connections that package http has given up, and tamper with new ones.
type port struct {
	net.Listener
	open     sync.Map // of net.Conn
	accepted atomic.Int32
	wrap     atomic.Pointer[func(net.Conn) net.Conn]
}

func (p *port) Accept() (net.Conn, error) {
	conn, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	p.accepted.Add(1)
	p.open.Store(conn, nil)
	if wrap := p.wrap.Load(); wrap != nil {
		conn = (*wrap)(conn)
	}
	return conn, nil
}

func (p *port) dropAll() {
	for conn := range p.open.Range {
		_ = conn.(net.Conn).Close()
		p.open.Delete(conn)
	}
}

func (n *node) Handler() http.Handler { return *n.accept.Load() }

type middleware func(w http.ResponseWriter, r *http.Request, next http.Handler)

// intercept drops the connections that are open, so that every call needs one that has passed the middleware.
func (n *node) intercept(m middleware) {
	n.middleware.Store(&m)
	n.port.dropAll()
}

func (n *node) heal() { n.middleware.Store(nil) }

func (n *node) cutOff() {
	n.intercept(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
}

// crash stops the node without a word to its peers or the bucket.
func (n *node) crash() {
	n.leave.Do(func() {
		n.halt()
		_ = n.gossip.close()
	})
	_ = n.port.Close()
	n.port.dropAll()
	n.server.Close()
}

type option func(*Config, *httptest.Server)

func withSecret(secret string) option {
	return func(c *Config, _ *httptest.Server) { c.Keys, _ = auth.ParseKeys(secret) }
}

func withTLS(c *Config, server *httptest.Server) {
	server.StartTLS()
	c.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
}

func startNode(t testing.TB, b bucket.Bucket, name string, options ...option) *node {
	n, reachable := new(node), make(chan struct{})
	n.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		<-reachable
		if m := n.middleware.Load(); m != nil {
			(*m)(w, r, n.Handler())
		} else {
			n.Handler().ServeHTTP(w, r)
		}
	}))
	n.port = &port{Listener: n.server.Listener}
	n.server.Listener = n.port
	config := Config{Bucket: b, Log: slog.New(slog.DiscardHandler), OnReachable: func(h http.Handler) {
		n.accept.Store(&h)
		close(reachable)
	}}
	config.ConnectTimeout = time.Minute // Under the race detector, on a busy machine, a connection has taken over 2 s.
	for _, option := range append([]option{withSecret(testSecret)}, options...) {
		option(&config, n.server)
	}
	if n.server.URL == "" {
		n.server.Start()
	}
	config.Self = Member{Name: name, URL: n.server.URL}
	var err error
	n.Cluster, err = Join(context.Background(), config)
	if err != nil {
		panic(err)
	}
	t.Cleanup(n.crash)
	return n
}

// startNodes starts nodes all at once, and waits until they rank each other.
func startNodes(t testing.TB, b bucket.Bucket, count int, options ...option) []*node {
	t.Helper()
	nodes := make([]*node, count)
	var starts sync.WaitGroup
	for i := range nodes {
		starts.Go(func() { nodes[i] = startNode(t, b, fmt.Sprint("node/", i), options...) })
	}
	starts.Wait()
	awaitAgreement(t, nodes...)
	return nodes
}

func startPair(t testing.TB, options ...option) (a, b *node) {
	t.Helper()
	nodes := startNodes(t, buckettest.NewMemory(), 2, options...)
	return nodes[0], nodes[1]
}

// awaitAgreement waits until the nodes rank each other, alike, and nobody else.
func awaitAgreement(t testing.TB, nodes ...*node) {
	t.Helper()
	eventually(t, "the nodes agree on a ranking", func() bool {
		want := nodes[0].Rank(testRepo)
		return len(want) == len(nodes) && !slices.ContainsFunc(nodes, func(n *node) bool {
			return !slices.Equal(n.Rank(testRepo), want) || !slices.Contains(want, n.Self())
		})
	})
}

func (n *node) ranks(other *node) bool { return slices.Contains(n.Rank(testRepo), other.Self()) }

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	// No one step uses up the minute, since it may be a stall of the machine or a jump of its clock.
	const maxStep = 10 * time.Second
	for left, last := time.Minute, time.Now(); !holds(); time.Sleep(2 * time.Millisecond) {
		left, last = left-min(time.Since(last), maxStep), time.Now()
		if left < 0 {
			t.Fatalf("never happened: %s", what)
		}
	}
}
