package bucket_test

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// A balancer ties each connection to one of two stores.
type balancer struct {
	*httptest.Server
	ours, theirs bucket.Bucket
	// astray is how many of the next connections lead to theirs. Each is closed after its first answer.
	astray      atomic.Int64
	checks      atomic.Int64
	closesEvery atomic.Bool
	// lastingStray makes the second connection lead to theirs, and stay open.
	lastingStray atomic.Bool
}

func startBalancer(t *testing.T, secure bool) (*balancer, *bucket.Pinned) {
	start := func() (bucket.Bucket, http.Handler) {
		at, _ := buckettest.StartStandin(t)
		target, err := url.Parse(strings.TrimSuffix(at, "/"+buckettest.Name))
		must(t, err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorLog = log.New(io.Discard, "", 0)
		return buckettest.Open(t, at, "direct"), proxy
	}
	type astrayKey struct{}
	var (
		b            balancer
		ours, theirs http.Handler
	)
	b.ours, ours = start()
	b.theirs, theirs = start()
	b.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		astray := r.Context().Value(astrayKey{}).(bool)
		if (astray && !b.lastingStray.Load()) || (!astray && b.closesEvery.Load()) {
			w.Header().Set("Connection", "close")
		}
		if strings.HasSuffix(r.URL.Path, "/id") {
			b.checks.Add(1)
		}
		if astray {
			theirs.ServeHTTP(w, r)
		} else {
			ours.ServeHTTP(w, r)
		}
	}))
	b.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		left := b.astray.Add(-1)
		return context.WithValue(ctx, astrayKey{}, left >= 0 || (left == -2 && b.lastingStray.Load()))
	}
	startGateway(t, b.Server, secure)
	put(t, b.ours, "id", []byte("ours"))
	put(t, b.ours, "k", []byte("ours"))
	pinned := bucket.NewPinned(buckettest.Open(t, b.URL+"/"+buckettest.Name, "balanced"))
	pinned.Pin("id", "ours")
	return &b, pinned
}

func TestConnectionThatLeadsToAnotherStoreIsNotUsed(t *testing.T) {
	for name, call := range map[string]func(context.Context, bucket.Bucket) error{
		"get": func(ctx context.Context, b bucket.Bucket) error {
			_, _, err := b.Get(ctx, "k", bucket.Absent)
			return err
		},
		"read": func(ctx context.Context, b bucket.Bucket) error { return bucket.Look(ctx, b, "k") },
		"put":  func(ctx context.Context, b bucket.Bucket) error { return b.Put(ctx, "new", strings.NewReader("x"), 1) },
		"create": func(ctx context.Context, b bucket.Bucket) error {
			_, err := b.Swap(ctx, "new", bucket.Absent, []byte("x"))
			return err
		},
		"list": func(ctx context.Context, b bucket.Bucket) error {
			found, err := b.List(ctx, "k", "", 1)
			if err == nil && len(found) == 0 {
				return bucket.ErrNotFound
			}
			return err
		},
	} {
		for kind, secure := range map[string]bool{"empty, over HTTP": false, "another cluster's, over TLS": true} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				balancer, b := startBalancer(t, secure)
				if secure {
					put(t, balancer.theirs, "id", []byte("theirs"))
				}
				balancer.astray.Store(1)
				// If the machine stalls, the call is sent again, and reaches our store.
				err := call(t.Context(), b)
				if err != nil && !errors.Is(err, bucket.ErrOtherStore) {
					t.Errorf("the other store's answer is believed: %v", err)
				}
				wantError(t, bucket.Look(t.Context(), balancer.theirs, "new"), bucket.ErrNotFound)
				if err != nil {
					must(t, call(t.Context(), b))
				}
			})
		}
	}
}

func TestConnectionIsCheckedOnce(t *testing.T) {
	balancer, b := startBalancer(t, false)
	for range 20 {
		must(t, bucket.Look(t.Context(), b, "k"))
	}
	if checks, connections := balancer.checks.Load(), -balancer.astray.Load(); checks == 0 || checks > connections || checks > 10 {
		t.Errorf("%d checks, on %d connections", checks, connections)
	}
}

func TestStoreThatClosesEveryConnectionIsUsed(t *testing.T) {
	balancer, b := startBalancer(t, false)
	balancer.closesEvery.Store(true)
	_, err := b.Swap(t.Context(), "new", bucket.Absent, []byte("x"))
	must(t, err)
	must(t, bucket.Look(t.Context(), b, "new"))
}

// A store that is draining closes the connection that was checked. The next one is not known to lead to it.
func TestConnectionThatWasNotCheckedIsNotTrusted(t *testing.T) {
	balancer, b := startBalancer(t, false)
	balancer.closesEvery.Store(true)
	balancer.lastingStray.Store(true)
	for range 3 {
		if err := bucket.Look(t.Context(), b, "k"); !errors.Is(err, bucket.ErrNotFound) {
			return
		}
	}
	t.Error("the other store's answers are believed for as long as its connection lasts")
}

// A firewall that has lost its table drops all that is sent on the connections that were open.
func TestDeadIdleConnectionsFailNoCall(t *testing.T) {
	const idle = 8
	at, _ := buckettest.StartStandin(t)
	target, err := url.Parse(strings.TrimSuffix(at, "/"+buckettest.Name))
	must(t, err)
	direct := buckettest.Open(t, at, "direct")
	put(t, direct, "id", []byte("ours"))
	put(t, direct, "k", []byte("ours"))
	type earlyKey struct{}
	var (
		proxy   = httputil.NewSingleHostReverseProxy(target)
		lost    atomic.Bool
		arrived atomic.Int64
		all     = make(chan struct{})
	)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	firewall := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if lost.Load() && r.Context().Value(earlyKey{}).(bool) {
			<-r.Context().Done()
			return
		}
		if strings.HasSuffix(r.URL.Path, "/k") {
			if arrived.Add(1) == idle {
				close(all)
			}
			<-all
		}
		proxy.ServeHTTP(w, r)
	}))
	firewall.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, earlyKey{}, !lost.Load())
	}
	firewall.Start()
	t.Cleanup(firewall.Close)
	pinned := bucket.NewPinned(buckettest.Open(t, firewall.URL+"/"+buckettest.Name, "behind"))
	pinned.Pin("id", "ours")
	b := bucket.Monitored(pinned)
	var burst errgroup.Group
	for range idle {
		burst.Go(func() error { return bucket.Look(t.Context(), b, "k") })
	}
	must(t, burst.Wait())
	lost.Store(true)
	must(t, bucket.Look(t.Context(), b, "k"))
}

// behindFront returns a pinned bucket whose requests go through a handler, which is given the store's.
func behindFront(t *testing.T, front func(w http.ResponseWriter, r *http.Request, store http.Handler)) *bucket.Pinned {
	at, _ := buckettest.StartStandin(t)
	target, err := url.Parse(strings.TrimSuffix(at, "/"+buckettest.Name))
	must(t, err)
	direct := buckettest.Open(t, at, "direct")
	put(t, direct, "id", []byte("ours"))
	put(t, direct, "k", []byte("ours"))
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { front(w, r, proxy) }))
	t.Cleanup(server.Close)
	pinned := bucket.NewPinned(buckettest.Open(t, server.URL+"/"+buckettest.Name, "behind"))
	pinned.Pin("id", "ours")
	return pinned
}

func TestStoreThatClosesEveryConnectionUnannouncedIsUsed(t *testing.T) {
	var swaps atomic.Int64
	b := behindFront(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method == http.MethodPut {
			swaps.Add(1)
		}
		answer := httptest.NewRecorder()
		store.ServeHTTP(answer, r)
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			resp := answer.Result()
			resp.ContentLength = int64(answer.Body.Len())
			_ = resp.Write(conn)
			_ = conn.Close()
		}
	})
	// The first request shows how the store behaves. It may have arrived, for all that its sender knows.
	if _, err := b.Swap(t.Context(), "new", bucket.Absent, []byte("x")); err == nil || errors.Is(err, bucket.ErrConflict) || swaps.Load() != 0 {
		t.Fatalf("a swap on a closed connection is sent again, or has an answer: %v", err)
	}
	_, err := b.Swap(t.Context(), "new", bucket.Absent, []byte("x"))
	must(t, err)
	must(t, bucket.Look(t.Context(), b, "new"))
	if swaps.Load() != 1 {
		t.Errorf("the swap arrived %d times", swaps.Load())
	}
}

func TestSwapWhoseCheckedConnectionBreaksIsSentOnce(t *testing.T) {
	var swaps, checks atomic.Int64
	b := behindFront(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Method != http.MethodPut {
			checks.Add(1)
			store.ServeHTTP(w, r)
			return
		}
		swaps.Add(1)
		_, _ = io.Copy(io.Discard, r.Body)
		panic(http.ErrAbortHandler)
	})
	for i, body := range []string{"x", "", "x"} {
		if _, err := b.Swap(t.Context(), "new", bucket.Absent, []byte(body)); err == nil || swaps.Load() != int64(i+1) {
			t.Fatalf("%d swaps arrived %d times: %v", i+1, swaps.Load(), err)
		}
	}
	if checks.Load() < swaps.Load() {
		t.Errorf("%d connections had %d checks", swaps.Load(), checks.Load())
	}
}

func TestStoreThatSendsInterimRepliesIsUsed(t *testing.T) {
	b := behindFront(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		w.WriteHeader(http.StatusProcessing)
		w.WriteHeader(http.StatusEarlyHints)
		store.ServeHTTP(w, r)
	})
	_, err := b.Swap(t.Context(), "new", bucket.Absent, []byte("x"))
	must(t, err)
	must(t, bucket.Look(t.Context(), b, "new"))
}

func TestRefusedCheckOfAConnectionIsNoOutage(t *testing.T) {
	for code, status := range map[string]int{
		"InvalidAccessKeyId": http.StatusForbidden, "InvalidArgument": http.StatusBadRequest, "PreconditionFailed": http.StatusPreconditionFailed,
	} {
		b := behindFront(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.WriteHeader(status)
			_, _ = io.WriteString(w, "<Error><Code>"+code+"</Code></Error>")
		})
		_, errSwap := b.Swap(t.Context(), "k", `"old"`, []byte("x"))
		_, errList := b.List(t.Context(), "", "", 1)
		for _, err := range []error{errSwap, errList, bucket.Look(t.Context(), b, "k")} {
			if err == nil || !strings.Contains(err.Error(), code) || errors.Is(err, bucket.ErrUnavailable) || errors.Is(err, bucket.ErrConflict) {
				t.Fatalf("got %v; want only %s", err, code)
			}
		}
	}
}

// Our store ends a few connections in a row, as when it restarts. The balancer then sends the next to another.
func TestFewConnectionsThatEndInARowLeaveNoRequestUnchecked(t *testing.T) {
	for announced, ours := range map[bool]int64{false: 2, true: 1} {
		type numberKey struct{}
		var (
			connections, strayed atomic.Int64
			answered             sync.Map
		)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			number := r.Context().Value(numberKey{}).(int64)
			switch _, again := answered.LoadOrStore(number, true); {
			case number > ours:
				if r.Method == http.MethodPut {
					strayed.Add(1)
				}
				w.WriteHeader(http.StatusNotFound)
				_, _ = io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
				return
			case again:
				panic(http.ErrAbortHandler)
			case announced:
				w.Header().Set("Connection", "close")
			}
			w.Header().Set("Etag", `"1"`)
			_, _ = io.WriteString(w, "ours")
		}))
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, numberKey{}, connections.Add(1))
		}
		server.Start()
		t.Cleanup(server.Close)
		b := bucket.NewPinned(buckettest.Open(t, server.URL+"/"+buckettest.Name, "restarting"))
		b.Pin("id", "ours")
		for range 2 {
			_, _ = b.Swap(t.Context(), "new", bucket.Absent, []byte("x"))
		}
		if strayed.Load() > 0 {
			t.Errorf("%d writes reached the other store; the closes were announced: %v", strayed.Load(), announced)
		}
	}
}
