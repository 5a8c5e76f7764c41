package e2e

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestWriterDoesNotShedProtectionsWithADeletedName(t *testing.T) {
	c := start(t, config{})
	s, token := c.Servers[0], c.Mint(auth.Grant{Subject: "agent", Access: auth.Write})
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	r.Git("push", s.Remote("acme/plain"), "main")
	configure(t, c, "acme/web", `{"protections": [{"pattern": "main", "writers": ["release"]}]}`)
	s.Do(http.MethodDelete, "/api/v1/repos/acme/web", c.Token, nil)

	r.Fails("only an administrator may use its name", "push", testcluster.WithToken(s.Remote("acme/web"), token), "main")
	for _, path := range []string{"/api/v1/repos", "/api/v1/repos/acme/plain/forks"} {
		if status, body := s.Do(http.MethodPost, path, token, strings.NewReader(`{"name": "acme/web"}`)); status != http.StatusForbidden {
			t.Errorf("a writer's POST %s gets %d %s", path, status, body)
		}
	}
	r.Git("push", s.Remote("acme/web"), "main")
	s.Do(http.MethodDelete, "/api/v1/repos/acme/web", c.Token, nil) // That one had no protections, but the first can still be undeleted.
	r.Fails("only an administrator may use its name", "push", testcluster.WithToken(s.Remote("acme/web"), token), "main")

	s.Do(http.MethodDelete, "/api/v1/repos/acme/plain", c.Token, nil)
	s.Do(http.MethodPut, "/api/v1/repos/acme/plain", token, nil)
	r.Git("push", testcluster.WithToken(s.Remote("acme/plain"), token), "main")
}

func TestWriterReplacesNoObjectBesideAProtection(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	writer := testcluster.WithToken(remote, c.Mint(auth.Grant{Subject: "agent", Access: auth.Write}))
	replace := "+HEAD:refs/replace/" + r.Git("rev-parse", "main")
	r.Commit(files{"f": "2"})
	r.Git("push", writer, replace)

	configure(t, c, "acme/web", `{"protections": [{"pattern": "main", "writers": ["release"]}]}`)
	r.Commit(files{"f": "3"})
	r.Fails("under refs/replace/", "push", writer, replace)
	r.Git("push", remote, replace)

	configure(t, c, "acme/web", `{"protections": [{"pattern": "main", "writers": ["release"]}, {"pattern": "refs/replace/*", "writers": ["agent"]}]}`)
	r.Commit(files{"f": "4"})
	r.Git("push", writer, replace)
}
