package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/server/webhook"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestWebhookIsDeliveredByAServerWhoseClockIsWrong(t *testing.T) {
	for _, skew := range []string{"-10m", "10m"} {
		t.Run(skew, func(t *testing.T) {
			var taken atomic.Bool
			receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var date int64
				fmt.Sscanf(r.Header.Get(webhook.SignatureHeader), "t=%d,", &date)
				if time.Since(time.Unix(date, 0)).Abs() > 5*time.Minute {
					w.WriteHeader(http.StatusBadRequest)
					return
				}
				taken.Store(true)
			}))
			defer receiver.Close()
			c := start(t, config{Flags: []string{"--webhook-private", "--dev", "--clock-skew=" + skew}})
			remote := c.Servers[0].Remote("acme/web")
			work := seed(t, c, remote, files{"a": "1"})
			administer(t, c, "hook", "add", "acme/web", receiver.URL)
			work.Git("push", remote, "main:other")
			testcluster.Eventually(t, "a receiver with the right time takes a post", taken.Load)
		})
	}
}
