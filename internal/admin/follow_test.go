package admin_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestFollowingALandingOutlastsAnOutage(t *testing.T) {
	_, w, work := oneCommit(t)
	work.Git("push", w.url("acme/web"), "main")
	work.Commit(map[string]string{"new": "1"})
	work.Git("push", w.url("acme/web"), "main:topic")
	var failed atomic.Bool
	through := w.intercepted(func(answer http.ResponseWriter, r *http.Request) bool {
		fails := strings.HasSuffix(r.URL.Path, "/events") && !failed.Swap(true)
		if fails {
			answer.WriteHeader(http.StatusBadGateway)
		}
		return fails
	})
	through.run("landing", "add", "acme/web", "topic", "main", "--follow")
	if !failed.Load() {
		t.Error("the command met no outage")
	}
}
