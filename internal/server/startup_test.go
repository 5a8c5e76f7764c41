package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/commit"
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
