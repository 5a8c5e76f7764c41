package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

// The server dies with the revert on its way to the log. Its repeats must not undo the change once that has been brought back.
func TestARevertAppliesOnceThoughItsServerDies(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	work := c.Init(t)
	work.Commit(files{"a": "1"})
	work.Commit(files{"b": "2"})
	bad := work.ID("HEAD").String()
	work.Commit(files{"c": "3"})
	work.Git("push", s.Remote("acme/web"), "HEAD:refs/heads/main")
	body := fmt.Sprintf(`{"commit": %q, "target": "main", "idempotency_key": "k"}`, bad)
	repeat := func() {
		t.Helper()
		testcluster.Eventually(t, "the key is answered", func() bool {
			status, _ := s.Do(http.MethodPost, "/api/v1/repos/acme/web/reverts", c.Token, strings.NewReader(body))
			return status == http.StatusCreated
		})
	}
	has := func(want string) {
		t.Helper()
		work.Git("pull", "--ff-only", s.Remote("acme/web"), "main")
		if got := work.Git("rev-list", "--count", "HEAD") + " " + strings.ReplaceAll(work.Git("ls-files"), "\n", ""); got != want {
			t.Fatalf("main has the commits and files %q; want %q", got, want)
		}
	}

	held := c.Fault("hold,ops=swap,key=index/acme/")
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, s.URL+"/api/v1/repos/acme/web/reverts", strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+c.Token)
	request.Header.Set("Content-Type", "application/json")
	go func() {
		if answer, err := c.Client().Do(request); err == nil {
			answer.Body.Close()
		}
	}()
	held.Await(1)
	s.Kill()
	s.Wipe()
	held.End()
	s.Start()
	repeat()
	has("4 ac")

	out, err := c.Kedge("revert", "acme/web", work.ID("HEAD").String(), "main", "--server", s.URL, "--token", c.Token)
	if err != nil || !strings.Contains(out, "Reverted on main") {
		t.Fatalf("kedge revert: %q, %v", out, err)
	}
	repeat()
	has("5 abc")

	work.Commit(files{"b": "later"})
	work.Git("push", s.Remote("acme/web"), "HEAD:refs/heads/main")
	if out, err := c.Kedge("revert", "acme/web", bad, "main", "--server", s.URL, "--token", c.Token); err == nil || !strings.Contains(out+err.Error(), ": b") {
		t.Errorf("kedge revert: %q, %v; want a conflict in b", out, err)
	}
}
