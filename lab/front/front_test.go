package front

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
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
	front := New(&url.URL{Scheme: "http", Host: store.Listener.Addr().String()})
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
