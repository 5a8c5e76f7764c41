package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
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
