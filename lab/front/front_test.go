package front

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestStoreJudgesEveryReadAndSendsItsBytesOnce(t *testing.T) {
	asked, refusals := make(chan string, 3), make(chan int, 1)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- r.Header.Get("Range")
		select {
		case status := <-refusals:
			w.WriteHeader(status)
		default:
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("0123456789"))
		}
	}))
	defer store.Close()
	front := New(io.Discard, &url.URL{Scheme: "http", Host: store.Listener.Addr().String()})
	read := func() *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/b/data/file", nil)
		r.Header.Set("Range", "bytes=2-4")
		front.ServeHTTP(w, r)
		return w
	}
	for range 2 {
		if w := read(); w.Body.String() != "234" || w.Header().Get("Content-Range") != "bytes 2-4/10" {
			t.Errorf("got %q, with %v", w.Body, w.Header())
		}
	}
	refusals <- http.StatusServiceUnavailable
	if w := read(); w.Code != http.StatusServiceUnavailable {
		t.Errorf("a refusal became %d", w.Code)
	}
	if got := []string{<-asked, <-asked, <-asked}; !slices.Equal(got, []string{"bytes=2-4", "bytes=0-0", "bytes=0-0"}) {
		t.Errorf("the store was asked for %v", got)
	}
}

func TestRangesThatOverlapAreAnsweredRightly(t *testing.T) {
	const size, readers, reads = 10_000, 8, 50
	file := make([]byte, size)
	for i := range file {
		file[i] = byte(rand.N(256))
	}
	var requests, sentBytes atomic.Int64
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var start, last int64
		fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &start, &last)
		requests.Add(1)
		sentBytes.Add(last + 1 - start)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(string(file)))
	}))
	defer store.Close()
	front := New(io.Discard, &url.URL{Scheme: "http", Host: store.Listener.Addr().String()})
	read := func(start, end int) {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/b/data/file", nil)
		r.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", start, end-1))
		front.ServeHTTP(w, r)
		end = min(end, size)
		if w.Body.String() != string(file[start:end]) || w.Header().Get("Content-Range") != fmt.Sprintf("bytes %d-%d/%d", start, end-1, size) {
			t.Errorf("the range from %d to %d got %d bytes, with %v", start, end, w.Body.Len(), w.Header())
		}
	}
	var group sync.WaitGroup
	for range readers {
		group.Go(func() {
			for range reads {
				start := rand.N(size - 1000)
				read(start, start+1+rand.N(1000))
			}
		})
	}
	group.Wait()
	if requests.Load() != readers*reads || sentBytes.Load() > 3*size {
		t.Errorf("%d reads of %d bytes became %d, and %d bytes", readers*reads, size, requests.Load(), sentBytes.Load())
	}
	read(0, size)
	read(size-10, size+10)
}
