package e2e

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestAWaitingLandingOutlastsEveryServer(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	work := c.Init(t)
	work.Commit(files{"a": "1"})
	work.Git("push", s.Remote("acme/web"), "HEAD:refs/heads/main")
	work.Commit(files{"b": "2"})
	work.Git("push", s.Remote("acme/web"), "HEAD:refs/heads/topic", "HEAD:refs/heads/spare")
	commit := work.ID("HEAD").String()
	says := func(want string, args ...string) string {
		t.Helper()
		out, err := c.Kedge(append(args, "--server", s.URL, "--token", c.Token)...)
		if err != nil || !strings.Contains(out, want) {
			t.Fatalf("kedge %s: %q, %v; want %q", args, out, err, want)
		}
		return strings.TrimSpace(out)
	}
	shows := func(want, page string) {
		t.Helper()
		if _, body := s.Do(http.MethodGet, "/-/repos/acme/web/"+page, "", nil, "Cookie", "kedge-session="+c.Token); !strings.Contains(body, want) {
			t.Errorf("the page %s lacks %q:\n%s", page, want, body)
		}
	}
	says("", "repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "test"}, {"name": "lint"}]}]`)
	says("Waiting", "landing", "add", "acme/web", "topic", "main")
	says("Waiting", "landing", "add", "acme/web", "spare", "main")
	says("Cancelled", "landing", "cancel", "acme/web", "spare")
	ci := says("", "token", "--check", "lint")
	if _, err := c.Kedge("check", "report", "acme/web", commit, "lint", "success", "--url", "https://ci.invalid/7", "--server", s.URL, "--token", ci); err != nil {
		t.Fatal(err)
	}
	says("waits for test", "landing", "list", "acme/web")
	shows(`pending">test<`, "landings")
	shows(`href="https://ci.invalid/7"`, "commits/"+commit)

	// No server hears of the last check, and no request names the repository until it has landed.
	s.Kill()
	s.Wipe()
	if _, err := c.Kedge("check", "report", "acme/web", commit, "test", "success", "--bucket", c.Bucket); err != nil {
		t.Fatal(err)
	}
	s.Start()
	testcluster.Eventually(t, "the landing is made", func() bool { return s.Metric("kedge_stacked_landings_total") > 0 })
	if got := c.Clone(t, s.Remote("acme/web")).ID("HEAD").String(); got != commit {
		t.Errorf("main is %s; want %s", got, commit)
	}
	says("success  test", "check", "list", "acme/web", "main")
	says("refs/heads/topic -> refs/heads/main  landed", "log", "acme/web")
	says("Nothing was changed", "landing", "add", "acme/web", "spare", "main", "--follow") // It has the same commit.
	shows("it was cancelled", "log")
}
