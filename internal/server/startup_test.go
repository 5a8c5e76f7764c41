package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/bucketcopy"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// The store answers the monitor's reads, so there is no outage. It is the start that does not end.
func TestStartingServerHoldsNoRequestForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &startup{storage: bucket.Monitored(buckettest.NewMemory()), done: make(chan struct{})}
		ask := func() *httptest.ResponseRecorder {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			w := httptest.NewRecorder()
			s.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "/readyz", nil))
			if ctx.Err() != nil {
				t.Error("the request was held until its client gave up")
			}
			return w
		}
		if w := ask(); w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "still starting") {
			t.Errorf("got %d %q, want a refusal that says that the server is starting", w.Code, w.Body)
		}
		time.AfterFunc(5*time.Second, func() { s.finish(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) })
		if w := ask(); w.Code != http.StatusOK {
			t.Errorf("got %d %q, want a request to wait for a start that is nearly done", w.Code, w.Body)
		}
	})
}

func TestStartThatFailsSaysWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cause := errors.New("x509: certificate signed by unknown authority")
		store := buckettest.NewMemory()
		store.Intercept(func(context.Context, buckettest.Call, func() error) error { return cause })
		s := &server{Config: Config{Log: slog.New(slog.DiscardHandler)}, bucket: bucket.Monitored(store)}
		err := s.untilStorageAnswers(t.Context(), func() error { return commit.CheckFormat(t.Context(), s.bucket) })
		if !errors.Is(err, cause) {
			t.Errorf("got %q, want it to say %q", err, cause)
		}
		time.Sleep(time.Minute) // The monitor's timer ends.
	})
}

func TestServerDoesNotStartIfTheLevelPassesItMeanwhile(t *testing.T) {
	t.Parallel()
	operator := buckettest.NewMemory()
	store := operator.Client()
	store.Intercept(func(ctx context.Context, call buckettest.Call, apply func() error) error {
		if call.Key == cluster.IDKey {
			must(bucket.Write(ctx, operator, "format/level", fmt.Append(nil, wal.NewestFormat+1)))
		}
		return apply()
	})
	s := &server{metrics: prometheus.NewRegistry(), pinned: bucket.NewPinned(store), late: &lateStart{Bucket: store}, bucket: bucket.Monitored(store), served: &bucketcopy.Served{Bucket: store}, startup: new(startup), Config: Config{
		Self: cluster.Member{Name: "late", URL: "http://127.0.0.1:1"}, Gossip: cluster.GossipConfig{Listen: "127.0.0.1:0"},
		Keys: must(auth.ParseKeys(auth.NewSecret())), CacheDir: t.TempDir(), Retain: time.Hour, Now: time.Now, Log: slog.New(slog.DiscardHandler),
	}}
	if _, err := s.start(t.Context()); !errors.Is(err, wal.ErrVersion) {
		t.Errorf("got %v, want it to say that the build is too old", err)
	}
}

func TestStartingServerRefusesTheAPIInItsOwnForm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &startup{storage: bucket.Monitored(buckettest.NewMemory()), done: make(chan struct{})}
		w := httptest.NewRecorder()
		s.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/repos/acme/web", nil))
		if w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), `{"error":{"status":503,"code":"unavailable"`) {
			t.Errorf("got %d %q, want the API's error", w.Code, w.Body)
		}
	})
}

func TestStartingServerNamesTheRequestThatItRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &startup{storage: bucket.Monitored(buckettest.NewMemory()), done: make(chan struct{})}
		for _, given := range []string{"mine-1", ""} {
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/repos", nil)
			r.Header.Set(requestIDHeader, given)
			s.ServeHTTP(w, r)
			if got := w.Header().Get(requestIDHeader); got == "" || (given != "" && got != given) {
				t.Errorf("a request with the id %q is answered with %q", given, got)
			}
		}
	})
}
