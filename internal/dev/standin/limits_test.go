package standin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// withLimits calls test with a way to send requests to a store whose clock
// moves only when everything waits.
func withLimits(t *testing.T, limits control.Limits, test func(t *testing.T, s *Store, send func(line, body string) *httptest.ResponseRecorder)) {
	synctest.Test(t, func(t *testing.T) {
		s, err := open(vfs.NewMem(), Config{Dir: "/store", Limits: limits})
		must(t, err)
		defer s.Close()
		test(t, s, func(line, body string) *httptest.ResponseRecorder {
			method, path, _ := strings.Cut(line, " ")
			answer := httptest.NewRecorder()
			s.serveHTTP(answer, httptest.NewRequest(method, path, strings.NewReader(body)))
			return answer
		})
	})
}

func TestEachPrefixHasItsOwnLimits(t *testing.T) {
	withLimits(t, control.Limits{PrefixReads: 3, PrefixWrites: 2}, func(t *testing.T, s *Store, send func(string, string) *httptest.ResponseRecorder) {
		want := func(line string, statuses ...int) {
			t.Helper()
			for i, status := range statuses {
				answer := send(line, "")
				if answer.Code != status || strings.Contains(answer.Body.String(), "SlowDown") != (status == 503) {
					t.Fatalf("%s, number %d: got %d %s, want %d", line, i+1, answer.Code, answer.Body, status)
				}
			}
		}
		want("PUT /b/data/o/r/1/a", 200, 200, 503)
		want("PUT /b/data/o/r/2/b", 503)
		want("GET /b/data/o/r/2/b", 404, 404, 404, 503)
		want("PUT /b/index/o/r", 200, 200, 503)
		want("PUT /b/data/o/other/1/a", 200)
		time.Sleep(time.Second / 2)
		want("PUT /b/data/o/r/2/b", 200, 503)
		if got := s.stats.snapshot().Total.SlowDowns; got != 5 {
			t.Errorf("%d SlowDowns were counted, want 5", got)
		}
		time.Sleep(2 * time.Second)
		want("GET /b/index/o/r", 200)
		if len(s.limits.quotas) != 1 {
			t.Errorf("idle prefixes are remembered: %v", s.limits.quotas)
		}
	})
}

func TestBodiesMoveAtTheConnectionsRate(t *testing.T) {
	const perSecond = 1 << 20
	withLimits(t, control.Limits{ConnectionBytes: perSecond}, func(t *testing.T, _ *Store, send func(string, string) *httptest.ResponseRecorder) {
		body, began := strings.Repeat("x", burstBytes+perSecond), time.Now()
		send("PUT /b/k", body)
		written := time.Since(began).Round(time.Millisecond)
		got := send("GET /b/k", "").Body.String()
		if both := time.Since(began).Round(time.Millisecond); got != body || written != time.Second || both != 2*time.Second {
			t.Errorf("wrote in %v, and had read %d bytes after %v", written, len(got), both)
		}
	})
}

func TestConditionalWriteThatOverlapsTheWinnerGetsAConflict(t *testing.T) {
	withLimits(t, control.Limits{Conflicts: true}, func(t *testing.T, s *Store, _ func(string, string) *httptest.ResponseRecorder) {
		const latency = 30 * time.Millisecond
		s.latency.Store(&control.Latency{Write: control.Duration(latency)})
		swap := func(key, condition, value string) *httptest.ResponseRecorder {
			answer, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/b/index/"+key, strings.NewReader("same"))
			r.Header.Set(condition, value)
			s.serveHTTP(answer, r)
			return answer
		}
		etag := swap("other", "If-None-Match", "*").Header().Get("Etag")
		go swap("k", "If-None-Match", "*")
		time.Sleep(latency * 3 / 4) // It has taken effect, and has yet to be answered.
		for _, want := range []int{409, 200} {
			if got := swap("k", "If-Match", etag).Code; got != want {
				t.Errorf("a write on the ETag of the one before it: got %d, want %d", got, want)
			}
		}
		if got := swap("k", "If-None-Match", "*").Code; got != 412 || len(s.overlaps.keys) > 0 {
			t.Errorf("a late loser got %d, want 412; %d keys are remembered", got, len(s.overlaps.keys))
		}
	})
}
