package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestNoChangeOfAForkIsAcknowledgedUntilItsFilesAreSafe(t *testing.T) {
	w := newWorld(t)
	s := &scene{world: w, repo: "acme/web"}
	s.change(w.other, wal.Entry{Create: &wal.Create{}})
	s.tip = s.commit(w.other, "first")
	w.do(w.other, "POST", "/api/v1/repos/acme/web/commits", `{"branch": "topic", "message": "m", "files": [{"path": "topic", "content": "x"}]}`)

	for name, c := range map[string]struct{ path, body, success string }{
		"commit":  {"/api/v1/repos/%s/commits", `{"branch": "main", "message": "m", "files": [{"path": "f", "content": "x"}]}`, `"id"`},
		"merge":   {"/api/v1/repos/%s/merges", `{"source": "topic", "target": "main"}`, `"id"`},
		"landing": {"/%s.git/git-receive-pack", s.landBody(), "ok refs/for/main"},
	} {
		fork := "other/" + name
		w.do(w.other, "POST", "/api/v1/repos/acme/web/forks", fmt.Sprintf(`{"name": %q}`, fork))
		acknowledged := func() bool {
			request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+w.tested.address+fmt.Sprintf(c.path, fork), strings.NewReader(c.body)))
			request.Header.Set("Authorization", "Bearer "+w.admin)
			if name == "landing" {
				request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
			} else {
				request.Header.Set("Idempotency-Key", "once")
			}
			request.Close = true
			response := must(http.DefaultClient.Do(request))
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body) // A push whose outcome is unknown may be cut off.
			return response.StatusCode < http.StatusBadRequest && strings.Contains(string(answer), c.success)
		}
		// The pins that keep the parent's files for the fork cannot be read.
		w.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			if strings.HasPrefix(call.Key, s.repo.PinPrefix()) {
				return io.ErrUnexpectedEOF
			}
			return apply()
		})
		if acknowledged() {
			t.Errorf("the %s was acknowledged", name)
		}
		if !strings.Contains(s.factsOf(wal.Repo(fork)), s.tip) {
			t.Fatalf("the %s is in the log", name)
		}
		if name == "landing" {
			continue
		}
		if acknowledged() {
			t.Errorf("a repeat of the %s was acknowledged", name)
		}
		w.tested.bucket.Intercept(nil)
		if !acknowledged() {
			t.Errorf("a repeat of the %s fails though the files are safe", name)
		}
	}
}
