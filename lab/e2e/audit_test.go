package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestAuditTrailOutlastsUndoDeletionAndTheBucket(t *testing.T) {
	c := start(t, config{Flags: []string{"--retain=0s"}})
	s := c.Servers[0]
	as := func(subject string) string {
		return testcluster.WithToken(s.Remote("acme/web"), c.Mint(auth.Grant{Subject: subject}))
	}
	work := seed(t, c, as("ann"), files{"f": "1"})
	work.Commit(files{"f": "2"})
	work.Git("push", as("ann"), "main:topic")
	work.Git("push", as("cy"), "main:refs/for/main")
	work.Git("push", "--force", as("bob"), "main~1:refs/heads/main")
	want := administer(t, c, "log", "acme/web")
	collectUntil := func(what string, done func(report string) bool) {
		testcluster.Eventually(t, what, func() bool {
			report, _ := c.Kedge(asOperator(c, "repo", "gc", "acme/web", "--json")...)
			return done(report)
		})
	}
	collectUntil("the log to forget", func(string) bool { return administer(t, c, "log", "acme/web") == "" })
	lines := strings.SplitAfter(want, "\n")
	for flags, want := range map[string]string{
		"": want, "--actor bob": lines[len(lines)-2], "--ref topic": lines[1], "--actor cy": lines[2] + lines[3],
		"--from 2020-01-01": want, "--from " + time.Now().Add(time.Minute).Format(time.RFC3339): "",
	} {
		if got := administer(t, c, append([]string{"audit", "acme/web"}, strings.Fields(flags)...)...); got != want {
			t.Errorf("kedge audit %s shows\n%swant\n%s", flags, got, want)
		}
	}
	tenant := c.Mint(auth.Grant{Repos: []string{"acme/*"}, Access: auth.Admin})
	tenantSees := func(query string) string {
		_, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/web/audit"+query, tenant, nil)
		return answer
	}
	checkSays(t, tenantSees("?limit=1"), `"next":"1"`)

	administer(t, c, "repo", "delete", "acme/web")
	collectUntil("the repository to be erased", func(string) bool { return strings.Contains(tenantSees(""), "not_found") })
	work.Git("push", as("dee"), "main")
	if answer := tenantSees(""); strings.Contains(answer, `"ann"`) || !strings.Contains(answer, `"dee"`) {
		t.Errorf("the name's next tenant sees %s", answer)
	}
	whole := administer(t, c, "audit", "acme/web")
	if !strings.HasPrefix(whole, want) || !strings.Contains(whole, "admin  delete") {
		t.Errorf("after the erasure, kedge audit shows\n%s", whole)
	}

	backup := "file://" + t.TempDir()
	kedge := func(args ...string) string {
		t.Helper()
		out, err := c.Kedge(args...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	checkSays(t, kedge("bucket", "audit", c.Bucket), "90 days")
	kedge("bucket", "audit", c.Bucket, "400")
	kedge("bucket", "copy", c.Bucket, backup, "--work-dir", t.TempDir())
	checkSays(t, kedge("bucket", "audit", backup), "400 days")
	if got := kedge("audit", "acme/web", "--bucket", backup, "--work-dir", t.TempDir()); got != whole {
		t.Errorf("the bucket's copy shows\n%swant\n%s", got, whole)
	}
}
