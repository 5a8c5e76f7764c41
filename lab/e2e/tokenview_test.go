package e2e

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestRefPrefixCoversNoNeighbourByAnyDoor(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:agent/42")
	r.Commit(files{"f": "2"})
	token := c.Mint(auth.Grant{Subject: "four", Access: auth.Write, RefPrefixes: []string{"refs/heads/agent/4"}})
	four := testcluster.WithToken(remote, token)
	r.Git("push", four, "main:agent/4/work")
	check := unchanged(t, r, remote)
	for _, refspec := range []string{":agent/42", "main:agent/42", "main:agent/4-x", "main:refs/for/agent/42"} {
		r.Fails("may only write", "push", four, refspec)
	}
	for path, body := range map[string]string{
		"repos/acme/web/refs":    `{"updates": [{"ref": "refs/heads/agent/43", "new": "` + r.ID("main").String() + `"}]}`,
		"repos/acme/web/commits": `{"branch": "agent/42", "message": "m", "files": [{"path": "g", "content": "1"}]}`,
		"repos/acme/web/merges":  `{"source": "agent/4/work", "target": "agent/42"}`,
		"tokens":                 `{"ref_prefixes": ["refs/heads/agent/42/"]}`,
	} {
		if status, answer := s.Do(http.MethodPost, "/api/v1/"+path, token, strings.NewReader(body)); status != http.StatusForbidden {
			t.Errorf("%s gets %d %s, want 403", path, status, answer)
		}
	}
	check()
	starred := c.Mint(auth.Grant{Subject: "all", Access: auth.Write, RefPrefixes: []string{"refs/heads/agent/4*"}})
	r.Git("push", testcluster.WithToken(remote, starred), ":agent/42")
}

func TestExpiryCoversNoNeighbour(t *testing.T) {
	c := start(t, config{Flags: []string{"--dev", "--retain=10s"}})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:agent/4/x", "main:agent/42/x", "main:agent/5", "main:tmp1")
	administer(t, c, "repo", "set", "acme/web",
		`expiries=[{"prefix": "agent/4", "seconds": 1}, {"prefix": "agent/5", "seconds": 1}, {"prefix": "tmp*", "seconds": 1}]`)
	administer(t, c, "repo", "set", "acme/web", "external_lfs=true") // The rules are shown and stored again.
	testcluster.Eventually(t, "the branches to expire", func() bool {
		administer(t, c, "repo", "gc", "acme/web")
		listed := r.Listed(remote)
		return listed["refs/heads/agent/4/x"]+listed["refs/heads/agent/5"]+listed["refs/heads/tmp1"] == ""
	})
	checkRef(t, r, remote, "refs/heads/agent/42/x", "main")
}

func TestTokensViewHidesNoTagThatIsAskedForByName(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/lib")
	r := seed(t, c, remote, files{"f": "1"})
	r.Commit(files{"f": "2"})
	r.Git("tag", "-am", "m", "v1")
	r.Git("push", remote, "v1", "v1:refs/tags/other", "main~:refs/heads/other", "main:agent/42/x")
	token := c.Mint(auth.Grant{Subject: "agent", Access: auth.Read, View: "agent/42"})
	viewed := testcluster.WithToken(remote, token)
	for _, end := range []string{"", "/active", "/only/refs", "/only/refs/tags"} {
		for _, refspec := range []string{"v1", "refs/tags/v1", "refs/tags/v*:refs/tags/v*"} {
			job := c.Init(t)
			job.Git("fetch", "--depth=1", viewed+end, refspec)
			checkSays(t, job.Git("rev-parse", "FETCH_HEAD"), r.Git("rev-parse", "v1"))
		}
	}
	job := c.Init(t)
	job.Git("fetch", viewed, "v1", "agent/42/x", "main")
	job.Fails("couldn't find remote ref", "fetch", viewed, "v1", "refs/heads/other")
	checkSays(t, c.Clone(t, "--depth=1", "--branch=v1", viewed).Git("rev-parse", "v1"), r.Git("rev-parse", "v1"))
	for _, version := range []string{"0", "2"} {
		c.Clone(t, "-c", "protocol.version="+version, "--branch=v1", viewed+"/only/refs/tags")
	}
	if listed := r.Listed(viewed); listed["refs/tags/v1"] != "" {
		t.Errorf("a list of all that the view has is %v, want no tag in it", listed)
	}
	for path, want := range map[string]int{
		"refs/tags/v1": http.StatusOK, "commits/v1": http.StatusOK, "archive?ref=v1": http.StatusOK, "commits/tags/other": http.StatusOK,
		"commits/other": http.StatusNotFound, // To others that is the branch.
	} {
		if status, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/lib/"+path, token, nil); status != want {
			t.Errorf("%s gets %d %.200q, want %d", path, status, answer, want)
		}
	}
}
