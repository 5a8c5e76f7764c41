package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

func echo(_ context.Context, _ Member, body []byte) ([]byte, error) { return body, nil }

func TestCall(t *testing.T) {
	t.Parallel()
	a, b := startPair(t, withTLS)
	b.Handle("greet", func(_ context.Context, from Member, body []byte) ([]byte, error) {
		if from != a.Self() || string(body) == "fail" {
			return nil, errors.New("no thanks")
		}
		return body, nil
	})
	for _, size := range []int{0, 1, 5 << 20} {
		body := bytes.Repeat([]byte{'x'}, size)
		if got, err := a.Call(t.Context(), b.Self(), "greet", body); err != nil || !bytes.Equal(got, body) {
			t.Errorf("%d bytes came back as %d, %v", size, len(got), err)
		}
	}
	for name, want := range map[string]string{"greet": "no thanks", "unknown": "no handler for /peer/unknown"} {
		_, err := a.Call(t.Context(), b.Self(), name, []byte("fail"))
		if remote, ok := errors.AsType[*RemoteError](err); !ok || remote.Message != want || errors.Is(err, ErrUnreachable) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestCallsShareAConnection(t *testing.T) {
	t.Parallel()
	// A lone node calls itself, so that no ping can close the connection.
	a := startNode(t, buckettest.NewMemory(), "a")
	a.Handle("echo", echo)
	addresses := make(chan string, 1)
	a.intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		addresses <- r.RemoteAddr
		next.ServeHTTP(w, r)
	})
	seen := make(map[string]bool)
	for _, size := range []int{1, 1 << 20, 1} {
		if _, err := a.Call(t.Context(), a.Self(), "echo", make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		seen[<-addresses] = true
	}
	if len(seen) != 1 {
		t.Errorf("%d connections", len(seen))
	}
}

func TestGivingUpIsNotThePeersFault(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	b.Handle("hang", func(ctx context.Context, _ Member, _ []byte) ([]byte, error) {
		cancel()
		<-ctx.Done()
		close(ended)
		return nil, ctx.Err()
	})
	if _, err := a.Call(ctx, b.Self(), "hang", nil); !errors.Is(err, context.Canceled) || errors.Is(err, ErrUnreachable) {
		t.Errorf("canceled: %v", err)
	}
	<-ended
	ctx, cancel = context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := a.Call(ctx, b.Self(), "hang", nil); !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, ErrUnreachable) {
		t.Errorf("timed out: %v", err)
	}
}

func TestStream(t *testing.T) {
	t.Parallel()
	a, b := startPair(t)
	writes := make(chan []byte)
	b.HandleStream("follow", func(ctx context.Context, _ Member, body []byte, w io.Writer) error {
		for data := range writes {
			if _, err := w.Write(data); err != nil {
				return err
			}
		}
		return errors.New(string(body))
	})
	stream, err := a.Stream(t.Context(), b.Self(), "follow", []byte("that was all"))
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	for _, size := range []int{1, 3*maxStreamFrameBytes + 1, 2} {
		want, got := bytes.Repeat([]byte{byte(size)}, size), make([]byte, size)
		writes <- want
		if _, err := io.ReadFull(stream, got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("reading %d bytes: %v", size, err)
		}
	}
	close(writes)
	_, err = io.ReadAll(stream)
	if remote, ok := errors.AsType[*RemoteError](err); !ok || remote.Message != "that was all" {
		t.Errorf("the end: %v", err)
	}
}

func TestChangedRequestsNeverReachAHandler(t *testing.T) {
	t.Parallel()
	a := startNode(t, buckettest.NewMemory(), "a")
	var handled atomic.Int32
	for _, name := range []string{"one", "two"} {
		a.Handle(name, func(context.Context, Member, []byte) ([]byte, error) { handled.Add(1); return nil, nil })
	}
	newRequest := func(to string) *http.Request {
		request, _, err := a.newRequest(t.Context(), Member{Name: to, URL: a.Self().URL}, "one", []byte("body"))
		if err != nil {
			t.Fatal(err)
		}
		return request
	}
	for name, change := range map[string]func(*http.Request){
		"method":    func(r *http.Request) { r.Method = http.MethodPut },
		"path":      func(r *http.Request) { r.URL.Path = urlPath("two") },
		"query":     func(r *http.Request) { r.URL.RawQuery = "x" },
		"caller":    func(r *http.Request) { r.Header.Set(nameHeader, "b") },
		"its URL":   func(r *http.Request) { r.Header.Set(urlHeader, "http://b") },
		"callee":    func(r *http.Request) { *r = *newRequest("b") },
		"nonce":     func(r *http.Request) { r.Header.Set(nonceHeader, "x") },
		"length":    func(r *http.Request) { r.ContentLength++ },
		"no proof":  func(r *http.Request) { r.Header.Del(proofHeader) },
		"swap body": func(r *http.Request) { r.Body = newRequest("a").Body },
	} {
		request, response := newRequest("a"), httptest.NewRecorder()
		change(request)
		a.Handler().ServeHTTP(response, request)
		if unread, _ := io.ReadAll(request.Body); response.Code == http.StatusOK || handled.Load() > 0 || (len(unread) == 0 && name != "swap body") {
			t.Errorf("%s: status %d, %d handled, %d bytes unread", name, response.Code, handled.Load(), len(unread))
		}
	}
	a.Handler().ServeHTTP(httptest.NewRecorder(), newRequest("a"))
	if handled.Load() != 1 {
		t.Error("the honest request was refused")
	}
}

func TestChangedAnswersAreNeverRead(t *testing.T) {
	t.Parallel()
	a := startNode(t, buckettest.NewMemory(), "a")
	a.HandleStream("letters", func(_ context.Context, _ Member, _ []byte, w io.Writer) error {
		_, errA := io.WriteString(w, "a")
		_, errB := io.WriteString(w, "b")
		return errors.Join(errA, errB)
	})
	read := func(change func(*httptest.ResponseRecorder) []byte) (string, error) {
		a.intercept(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			honest := httptest.NewRecorder()
			next.ServeHTTP(honest, r)
			body := change(honest)
			w.Header().Set(nonceHeader, honest.Header().Get(nonceHeader))
			_, _ = w.Write(body)
		})
		stream, err := a.Stream(t.Context(), a.Self(), "letters", nil)
		if err != nil {
			return "", err
		}
		defer stream.Close()
		got, err := io.ReadAll(stream)
		return string(got), err
	}
	var earlier *httptest.ResponseRecorder
	if got, err := read(func(r *httptest.ResponseRecorder) []byte { earlier = r; return r.Body.Bytes() }); got != "ab" || err != nil {
		t.Fatalf("the honest answer: %q, %v", got, err)
	}

	const first, second, last = frameOverheadBytes, 2*frameOverheadBytes + 1, 3*frameOverheadBytes + 2
	for name, change := range map[string]func(*httptest.ResponseRecorder, []byte) []byte{
		"cut":       func(_ *httptest.ResponseRecorder, b []byte) []byte { return b[:last] },
		"dropped":   func(_ *httptest.ResponseRecorder, b []byte) []byte { return slices.Delete(b, first, second) },
		"repeated":  func(_ *httptest.ResponseRecorder, b []byte) []byte { return slices.Concat(b[:second], b[first:]) },
		"flipped":   func(_ *httptest.ResponseRecorder, b []byte) []byte { b[second+frameHeaderBytes]++; return b },
		"made last": func(_ *httptest.ResponseRecorder, b []byte) []byte { b[first] = byte(frameLast); return b },
		"replayed":  func(r *httptest.ResponseRecorder, _ []byte) []byte { *r = *earlier; return r.Body.Bytes() },
	} {
		got, err := read(func(r *httptest.ResponseRecorder) []byte { return change(r, r.Body.Bytes()) })
		if !errors.Is(err, ErrUnreachable) || !strings.HasPrefix("ab", got) {
			t.Errorf("%s: read %q, %v", name, got, err)
		}
	}
}

func FuzzReadFrame(f *testing.F) {
	key := []byte("key")
	f.Add(requestSeal(key).appendFrame(nil, frameLast, []byte("honest")))
	f.Fuzz(func(t *testing.T, data []byte) {
		kind, payload, err := requestSeal(key).readFrame(bytes.NewReader(data), nil, maxStreamFrameBytes)
		if errors.Is(err, io.EOF) || (err == nil && (kind != frameLast || string(payload) != "honest")) {
			t.Errorf("read %d %q, %v", kind, payload, err)
		}
	})
}

func BenchmarkCall(b *testing.B) {
	caller, callee := startPair(b)
	callee.Handle("drop", func(context.Context, Member, []byte) ([]byte, error) { return nil, nil })
	for _, size := range []int{4 << 10, 8 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			body := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				if _, err := caller.Call(b.Context(), callee.Self(), "drop", body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
