package cluster

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// A tamperedConn passes each write through a function. A nil result cuts the connection.
type tamperedConn struct {
	net.Conn
	change func([]byte) []byte
}

func (c *tamperedConn) Write(p []byte) (int, error) {
	changed := c.change(slices.Clone(p))
	if changed == nil {
		return len(p), c.Close()
	}
	_, err := c.Conn.Write(changed)
	return len(p), err
}

// sendingThrough has a node's calls pass through a function.
func sendingThrough(change func([]byte) []byte) option {
	return func(c *Config, _ *httptest.Server) {
		c.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return &tamperedConn{conn, change}, err
		}
	}
}

type countingReads struct {
	bucket.Bucket
	reads atomic.Int32
}

func (b *countingReads) Get(ctx context.Context, key string, known bucket.Version, opts ...bucket.Option) ([]byte, bucket.Info, error) {
	b.reads.Add(1)
	return b.Bucket.Get(ctx, key, known, opts...)
}

func TestChangedGreetingCostsNoReadAndNoHandshake(t *testing.T) {
	t.Parallel()
	store := &countingReads{Bucket: buckettest.NewMemory()}
	a := startNode(t, store, "a")
	greetings := make(chan *http.Request, 1)
	a.intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		greetings <- r.Clone(t.Context())
		next.ServeHTTP(w, r)
	})
	if err := a.Ping(t.Context(), a.Self()); err != nil {
		t.Fatal(err)
	}
	honest, before := <-greetings, store.reads.Load()
	g, secret := a.authenticate(honest)
	toAnother := g
	toAnother.to = "b"
	for name, change := range map[string]func(*http.Request){
		"method":         func(r *http.Request) { r.Method = http.MethodPut },
		"protocol":       func(r *http.Request) { r.Header.Set("Upgrade", "another") },
		"a body":         func(r *http.Request) { r.ContentLength = 1 },
		"caller":         func(r *http.Request) { r.Header.Set(nameHeader, "b") },
		"its URL":        func(r *http.Request) { r.Header.Set(urlHeader, "http://b") },
		"its key":        func(r *http.Request) { r.Header.Set(callerKeyHeader, string(newIdentity().key)) },
		"callee":         func(r *http.Request) { r.Header.Set(proofHeader, toAnother.proof(secret, "caller")) },
		"callee's key":   func(r *http.Request) { r.Header.Set(calleeKeyHeader, "x") },
		"callee's proof": func(r *http.Request) { r.Header.Set(proofHeader, g.proof(secret, "callee")) },
		"no proof":       func(r *http.Request) { r.Header.Del(proofHeader) },
	} {
		request, response := honest.Clone(t.Context()), httptest.NewRecorder()
		change(request)
		a.Handler().ServeHTTP(response, request)
		if reads := store.reads.Load() - before; response.Code != http.StatusForbidden || reads > 0 {
			t.Errorf("%s: status %d after %d reads", name, response.Code, reads)
		}
	}
}

// harms are what the network may do to one write, given an earlier one of the same kind.
var harms = map[string]func(p, earlier []byte) []byte{
	"cut":      func(_, _ []byte) []byte { return nil },
	"flipped":  func(p, _ []byte) []byte { p[len(p)-1]++; return p },
	"header":   func(p, _ []byte) []byte { p[5]++; return p },
	"replaced": func(_, earlier []byte) []byte { return earlier },
	"repeated": func(p, earlier []byte) []byte { return slices.Concat(earlier, p) },
}

// longBytes tells the writes that carry a test's data from those of a handshake.
const longBytes = 4 << 10

// harmingAllButFirst leaves alone the short writes, and the first long one.
func harmingAllButFirst(harm func(p, earlier []byte) []byte) func([]byte) []byte {
	var first atomic.Pointer[[]byte]
	return func(p []byte) []byte {
		if len(p) < longBytes || first.CompareAndSwap(nil, &p) {
			return p
		}
		return harm(p, *first.Load())
	}
}

func TestChangedRequestsNeverReachAHandler(t *testing.T) {
	t.Parallel()
	for name, harm := range harms {
		for _, ctx := range []context.Context{t.Context(), Alone(t.Context())} {
			a := startLoner(t, sendingThrough(harmingAllButFirst(harm)))
			handled := countCalls(a)
			_, errHonest := a.Call(ctx, a.Self(), "count", make([]byte, longBytes))
			_, errChanged := a.Call(ctx, a.Self(), "count", make([]byte, longBytes))
			if errHonest != nil || !errors.Is(errChanged, ErrUnreachable) || handled.Load() != 1 {
				t.Errorf("%s: %d were handled; the honest call's error is %v, and the other's %v", name, handled.Load(), errHonest, errChanged)
			}
		}
	}
}

func TestChangedAnswersAreNeverRead(t *testing.T) {
	t.Parallel()
	first, second := strings.Repeat("a", longBytes), strings.Repeat("b", longBytes)
	start := func(change func([]byte) []byte) *node {
		a := startLoner(t)
		a.port.wrap.Store(new(func(conn net.Conn) net.Conn { return &tamperedConn{conn, change} }))
		a.Handle("echo", echo)
		a.HandleStream("letters", func(_ context.Context, _ Member, _ []byte, w io.Writer) error {
			_, errA := io.WriteString(w, first)
			_, errB := io.WriteString(w, second)
			return errors.Join(errA, errB)
		})
		return a
	}
	if got, err := readStream(t.Context(), start(slices.Clone), "letters", ""); got != first+second || err != nil {
		t.Fatalf("the honest answer has %d bytes, and %v", len(got), err)
	}
	for name, harm := range harms {
		if got, err := readStream(t.Context(), start(harmingAllButFirst(harm)), "letters", ""); got != first || !errors.Is(err, ErrUnreachable) || errors.Is(err, io.EOF) {
			t.Errorf("%s: read %d bytes, %v", name, len(got), err)
		}
		a := start(harmingAllButFirst(harm))
		_, errHonest := a.Call(t.Context(), a.Self(), "echo", []byte(first))
		if got, err := a.Call(t.Context(), a.Self(), "echo", []byte(second)); errHonest != nil || len(got) > 0 || !errors.Is(err, ErrUnreachable) {
			t.Errorf("%s: a call got %d bytes and %v; the honest one's error is %v", name, len(got), err, errHonest)
		}
	}
	dropped := func(_, _ []byte) []byte { return []byte{} }
	if got, err := readStream(t.Context(), start(harmingAllButFirst(dropped)), "letters", ""); got != first || !errors.Is(err, ErrUnreachable) || errors.Is(err, io.EOF) {
		t.Errorf("dropped: read %d bytes, %v", len(got), err)
	}
}

func TestReplayedCallIsNotHandledAgain(t *testing.T) {
	t.Parallel()
	var (
		mu       sync.Mutex
		recorded [][]byte
	)
	a := startLoner(t, sendingThrough(func(p []byte) []byte {
		mu.Lock()
		defer mu.Unlock()
		recorded = append(recorded, p)
		return p
	}))
	handled := countCalls(a)
	if _, err := a.Call(t.Context(), a.Self(), "count", []byte("in clear")); err != nil {
		t.Fatal(err)
	}
	mu.Lock()
	defer mu.Unlock()
	replay, err := net.Dial("tcp", a.port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer replay.Close()
	welcome := make([]byte, maxWelcomeBytes)
	_, errGreeting := replay.Write(recorded[0])
	if _, err := replay.Read(welcome); errGreeting != nil || err != nil || !bytes.HasPrefix(welcome, []byte("HTTP/1.1 101")) {
		t.Fatalf("the replay did not get as far as the handshake: %v, %v", errGreeting, err)
	}
	rest := slices.Concat(recorded[1:]...)
	_, _ = replay.Write(rest)
	_, _ = io.Copy(io.Discard, replay) // It ends when the server hangs up.
	if handled.Load() != 1 || bytes.Contains(rest, []byte("in clear")) {
		t.Errorf("%d calls were handled, want one that nobody else could read", handled.Load())
	}
}
