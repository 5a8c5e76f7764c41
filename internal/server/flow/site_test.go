package flow

import (
	"bufio"
	"cmp"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/scratch"
)

// A site is a guarded server on a rig.
type site struct {
	*rig
	conns chan net.Conn
	// from is the address of the next client.
	from    string
	handled atomic.Int64
}

func onSite(t *testing.T, story func(*site)) {
	onRig(t, func(r *rig) {
		s := &site{rig: r, conns: make(chan net.Conn), from: "192.0.2.1"}
		web := &http.Server{Handler: s, ErrorLog: log.New(s, "", 0)}
		r.Guard(web, func(r *http.Request) (account []string, stage Stage) {
			if name := r.URL.Query().Get("as"); name != "" {
				account = []string{name}
			}
			return account, map[string]Stage{"/push": StartsPush, "/push/behind": StartsPush, "/knock": Knocks, "/health": Urgent, "/peer": Urgent}[r.URL.Path]
		})
		go web.Serve(LimitHeaders(r.Listener(s)))
		defer s.Close()
		story(s)
	})
}

func (s *site) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Write is the server's log, in which package http reports panics.
func (s *site) Write(line []byte) (int, error) {
	s.Errorf("%s", line)
	return len(line), nil
}

func (s *site) Close() error   { return nil }
func (s *site) Addr() net.Addr { return &net.TCPAddr{} }

// ServeHTTP does what the query says, in a fixed order.
func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.handled.Add(1)
	t, query := TicketOf(r.Context()), r.URL.Query()
	number := func(name string) int64 {
		n, _ := strconv.ParseInt(query.Get(name), 10, 64)
		return n
	}
	if r.URL.Path == "/peer" {
		t.FromPeer()
	}
	if query.Has("hijack") {
		conn, in, _ := http.NewResponseController(w).Hijack()
		for _, err := in.ReadString('\n'); err == nil; _, err = in.ReadString('\n') {
			if t.Reserve("test", number("reserve")) == nil && t.Work(0) == nil {
				io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 300000\r\n\r\n"+strings.Repeat("x", 300000))
			}
		}
		return
	}
	if query.Has("refuse") {
		w.WriteHeader(http.StatusTeapot)
		return
	}
	err := t.Reserve("test", number("reserve"))
	if err == nil && query.Has("read") {
		_, err = io.Copy(io.Discard, cost.Reader(r.Context(), r.Body, number("factor"), 80*mib))
	}
	if err == nil && query.Has("whole") {
		space := scratch.NewSpaceFor(r.Context(), nil, 16*mib)
		defer space.Close()
		var body io.Reader
		if body, err = space.AwaitWhole(r.Context(), r.Body, number("factor")); err == nil {
			_, err = io.Copy(io.Discard, body)
		}
	}
	if err = cmp.Or(err, compute(t, time.Duration(number("work"))*time.Second, new(atomic.Int64))); err != nil {
		w.WriteHeader(http.StatusTeapot)
		return
	}
	if query.Has("first") {
		w.Write(make([]byte, number("first")))
	}
	select {
	case <-time.After(time.Duration(number("sleep")) * time.Second):
		w.Write(make([]byte, number("write")))
	case <-r.Context().Done():
		w.WriteHeader(http.StatusTeapot)
	}
}

// A client keeps what it has read ahead.
type client struct {
	*fakeSocket
	in *bufio.Reader
}

// dial sends some text, and lets the server do what it can with it. The client hangs up when the story ends.
func (s *site) dial(text string) client {
	near, far := socketPair(s.T, net.ParseIP(s.from))
	s.running.Go(func() {
		<-s.ctx.Done()
		near.Close()
	})
	s.conns <- far
	io.WriteString(near, text)
	s.pass(time.Millisecond)
	return client{near, bufio.NewReader(near)}
}

func post(target string, headers ...string) string {
	if !strings.HasPrefix(target, "/") {
		target = "/?" + target
	}
	return "POST " + target + " HTTP/1.1\r\nHost: x\r\n" + strings.Join(append(headers, "\r\n"), "\r\n")
}

func (s *site) begin(target string, headers ...string) client {
	return s.dial(post(target, headers...))
}

// broken is the status of an answer that does not come whole.
const broken = 0

func (c client) status() int {
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return broken
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return broken
	}
	return response.StatusCode
}

// A slowReader reads at 20 KB/s, in bursts, as a client with a large buffer seems to.
type slowReader struct{ io.Reader }

func (r slowReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 20_000)
	return n, err
}

func (c client) slowly() client {
	return client{c.fakeSocket, bufio.NewReaderSize(slowReader{c.fakeSocket}, 64<<10)}
}

func (s *site) expect(what string, c client, want int) {
	s.Helper()
	if got := c.status(); got != want {
		s.Errorf("%s: got status %d, want %d", what, got, want)
	}
}

// expectAtOnce is for a request that must not have to wait for a processor.
func (s *site) expectAtOnce(what, target string) {
	s.Helper()
	c := s.begin(target)
	c.SetReadDeadline(time.Now().Add(1))
	s.expect(what, c, http.StatusOK)
	c.Close()
	s.pass(0)
}

func (s *site) expectOpen(want int) {
	s.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	open := 0
	for t := range s.root.tickets() {
		if !t.idle {
			open++
		}
	}
	if open != want {
		s.Errorf("%d requests are open, want %d", open, want)
	}
}

func (s *site) setCapacity(kind poolKind, capacity int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pools[kind].capacity = capacity
}

const (
	chunked = "Transfer-Encoding: chunked"
	// long is an answer that does not fit the socket.
	long = "write=300000"
)
