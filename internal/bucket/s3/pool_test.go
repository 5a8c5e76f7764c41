package s3

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

func TestPoolKeepsWhatBurstsNeedAndSoonClosesTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p pool
		burst := func(size int) (opened int) {
			var taken []*connection
			for range size {
				c := p.take()
				if c == nil {
					socket, _ := net.Pipe()
					c = &connection{socket: socket}
					opened++
				}
				taken = append(taken, c)
			}
			for _, c := range taken {
				p.put(c)
			}
			return opened
		}
		burst(200)
		for _, c := range []struct {
			pause time.Duration
			kept  int
		}{
			{surplusTimeout * 2 / 3, 200}, {surplusTimeout * 2 / 3, 200}, {2 * surplusTimeout, 32}, {idleTimeout + 2*surplusTimeout, 0},
		} {
			time.Sleep(c.pause)
			if kept := 200 - burst(200); kept != c.kept {
				t.Errorf("%d connections are kept for %v, want %d", kept, c.pause, c.kept)
			}
		}
	})
}

// startChecked returns a pinned bucket whose store has "id" and "own", and leaves other keys to a handler.
func startChecked(t *testing.T, other http.HandlerFunc) (_ *bucket.Pinned, _ *Driver, _ *httptest.Server, reads func(key string) int) {
	var mu sync.Mutex
	counts := map[string]int{}
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := path.Base(r.URL.Path)
		mu.Lock()
		counts[key]++
		mu.Unlock()
		w.Header().Set("Etag", `"1"`)
		if key == "id" || key == "own" {
			_, _ = io.WriteString(w, "ours")
			return
		}
		other(w, r)
	}))
	t.Cleanup(store.Close)
	d, err := Open(t.Context(), Config{URL: store.URL + "/b"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	b := bucket.NewPinned(retry.Wrap(d))
	b.Pin("id", "ours")
	return b, d, store, func(key string) int {
		mu.Lock()
		defer mu.Unlock()
		return counts[key]
	}
}

func TestNewConnectionsAreCheckedByTheWitness(t *testing.T) {
	b, d, _, reads := startChecked(t, func(http.ResponseWriter, *http.Request) {})
	b.SetWitness(bucket.Witness{Key: "own", IsOurs: func([]byte) bool { return true }})
	opened := 0
	for ; reads("own") < 10 && opened < 100; opened++ {
		d.Close()
		if _, err := b.Swap(t.Context(), "k", `"old"`, nil); err != nil {
			t.Fatal(err)
		}
	}
	if reads("own") < 10 || reads("own")+reads("id") != opened {
		t.Errorf("%d connections read the witness %d times and the id %d; want one read each, and 10 of the witness", opened, reads("own"), reads("id"))
	}
}

func TestSwapIsNotSentOnAConnectionThatTheStoreHasClosed(t *testing.T) {
	b, d, store, reads := startChecked(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	swap := func(size int) {
		if _, err := b.Swap(t.Context(), "k", `"old"`, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	swap(4 * writeBufferBytes)
	swap(1)
	c := d.transport.checked.take()
	store.CloseClientConnections()
	_, _ = c.Read(make([]byte, 1)) // It waits for the news.
	d.transport.checked.put(c)
	swap(1)
	if reads("id") != 2 || reads("k") != 3 {
		t.Errorf("%d swaps arrived on %d connections, want 3 on 2", reads("k"), reads("id"))
	}
}

type endless struct{}

func (endless) ReadAt(p []byte, _ int64) (int, error) { return len(p), nil }

func TestRefusalOfABodyThatIsNotReadIsHeard(t *testing.T) {
	_, d, _, _ := startChecked(t, func(w http.ResponseWriter, _ *http.Request) {
		if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
			_, _ = io.WriteString(conn, "HTTP/1.1 507 Full\r\nContent-Length: 0\r\n\r\n")
			<-t.Context().Done()
			_ = conn.Close()
		}
	})
	if err := d.Put(t.Context(), nil, "k", io.NewSectionReader(endless{}, 0, bucket.PartBytes), ""); !errors.Is(err, bucket.ErrNoWrites) {
		t.Errorf("got %v, want the store's refusal", err)
	}
}

func TestBodyThatFailsEndsItsRequest(t *testing.T) {
	_, d, store, _ := startChecked(t, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	for _, size := range []int{10, 4 * writeBufferBytes} {
		body := io.MultiReader(strings.NewReader(strings.Repeat("x", size-1)), iotest.ErrReader(bucket.ErrMismatch))
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, store.URL+"/b/k", body)
		req.ContentLength = int64(size)
		resp, err := sender{transport: d.transport}.Do(req)
		if err == nil {
			_ = resp.Body.Close()
		}
		if !errors.Is(err, bucket.ErrMismatch) || errors.Is(err, errNoReply) || d.transport.checked.take() != nil {
			t.Errorf("got %v; want the body's own error, and its connection closed", err)
		}
	}
}
