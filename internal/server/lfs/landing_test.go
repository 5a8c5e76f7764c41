package lfs_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func pointerTo(content string) string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oidOf(content), len(content))
}

// forked returns a cluster with acme/web, which has the object "inherited", and a clone of its fork ann/web.
func forked(t *testing.T) (*testcluster.Cluster, *testcluster.Repo) {
	t.Helper()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	work.Commit(map[string]string{"README": "x"})
	work.Git("push", s.Remote("acme/web"), "main")
	put(t, s, c.Token, "acme/web", "inherited", http.StatusOK)
	admin(t, c, "repo", "fork", "acme/web", "ann/web")
	work.Git("remote", "add", "origin", s.Remote("ann/web"))
	return c, work
}

func landFork(t *testing.T, c *testcluster.Cluster, dryRun bool, want int, mention string) {
	t.Helper()
	request := fmt.Sprintf(`{"source": "main", "source_repo": "ann/web", "target": "main", "dry_run": %t}`, dryRun)
	status, body := c.Servers[0].Do("POST", "/api/v1/repos/acme/web/merges", c.Token, strings.NewReader(request))
	if status != want || !strings.Contains(body, mention) {
		t.Fatalf("landing: %d %s, want %d with %q", status, body, want, mention)
	}
}

func TestALandingFromAForkNeedsItsObjectsInTheTarget(t *testing.T) {
	t.Parallel()
	c, work := forked(t)
	s := c.Servers[0]
	put(t, s, c.Token, "ann/web", "new", http.StatusOK)
	work.Commit(map[string]string{"a": pointerTo("inherited"), "b": pointerTo("new"), "empty": pointerTo("")})
	work.Git("push", "--no-verify", "origin", "main")
	landFork(t, c, true, http.StatusUnprocessableEntity, oidOf("new"))
	landFork(t, c, false, http.StatusUnprocessableEntity, oidOf("new"))
	put(t, s, c.Token, "acme/web", "new", http.StatusOK)
	landFork(t, c, false, http.StatusCreated, "")

	many := map[string]string{}
	for i := range 1001 {
		many[fmt.Sprint(i)] = pointerTo(fmt.Sprint(i))
	}
	work.Commit(many)
	work.Git("push", "--no-verify", "origin", "main")
	landFork(t, c, false, http.StatusUnprocessableEntity, "lacks the LFS object")
}

func TestALandingFromAForkKnowsEveryFormOfPointer(t *testing.T) {
	t.Parallel()
	c, work := forked(t)
	for name, form := range map[string]*strings.Replacer{
		"blank":  strings.NewReplacer("version", "\nversion"),
		"hawser": strings.NewReplacer("git-lfs.", "hawser."),
		"zero":   strings.NewReplacer("size ", "size 0"),
		"padded": strings.NewReplacer(" 6\n", " 6"+strings.Repeat("\n", 2000)),
	} {
		work.Commit(map[string]string{name: form.Replace(pointerTo(name))})
		work.Git("push", "--no-verify", "origin", "main")
		landFork(t, c, false, http.StatusUnprocessableEntity, oidOf(name))
		put(t, c.Servers[0], c.Token, "acme/web", name, http.StatusOK)
	}
	landFork(t, c, false, http.StatusCreated, "")
}

func TestTheAdviceOfARefusedLandingWorks(t *testing.T) {
	installed.Need(t, "git-lfs")
	t.Parallel()
	c, work := forked(t)
	s := c.Servers[0]
	work.Git("lfs", "install", "--local")
	work.Git("lfs", "track", "*.bin")
	work.Commit(map[string]string{"a.bin": "first"})
	work.Commit(map[string]string{"a.bin": "second"})
	work.Git("push", "origin", "main")
	landFork(t, c, false, http.StatusUnprocessableEntity, "git lfs push --all")

	clone := c.Clone(t, s.Remote("ann/web"))
	commit := clone.Git("rev-parse", "HEAD")
	clone.Git("lfs", "fetch", "--all", "origin", commit)
	clone.Git("lfs", "push", "--all", s.Remote("acme/web"), commit)
	landFork(t, c, true, http.StatusOK, "")
	clone.Git("push", s.Remote("acme/web"), commit+":refs/for/main")
	admin(t, c, "repo", "delete", "ann/web")
	get(t, s, c.Token, "acme/web", "first", http.StatusOK)
	get(t, s, c.Token, "acme/web", "second", http.StatusOK)
}

// Whatever a landing stores counts as checked for later ones, though it lands only a part.
func TestALandingThatWaitsNeedsTheObjectsOfAllThatItStores(t *testing.T) {
	t.Parallel()
	for _, strategy := range []string{"merge", "rebase", "squash", "fast-forward"} {
		t.Run(strategy, func(t *testing.T) {
			t.Parallel()
			c, work := forked(t)
			s := c.Servers[0]
			admin(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "test"}]}]`)
			work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs", "a.bin": pointerTo("passing")})
			work.Commit(map[string]string{"a.bin": pointerTo("inherited")})
			put(t, s, c.Token, "ann/web", "passing", http.StatusOK)
			work.Git("push", "--no-verify", "origin", "main")
			request := fmt.Sprintf(`{"source": "main", "source_repo": "ann/web", "target": "main", "strategy": %q, "wait_for_checks": true}`, strategy)
			if status, body := s.Do("POST", "/api/v1/repos/acme/web/merges", c.Token, strings.NewReader(request)); status != 422 || !strings.Contains(body, oidOf("passing")) {
				t.Fatalf("from the fork: %d %s", status, body)
			}
			push := []string{"push", "--no-verify", "-o", "wait", "-o", "strategy=" + strategy, s.Remote("acme/web"), "main:refs/for/main"}
			work.Fails(oidOf("passing"), push...)
			work.Fails(oidOf("passing"), append(push, "-o", "dry-run")...)
			work.Git(append(push, "-o", "allow-missing-lfs")...)
		})
	}
}

func TestASquashThatWaitsShowsTheUploadsOfItsEarlierCommits(t *testing.T) {
	t.Parallel()
	c, work := forked(t)
	s := c.Servers[0]
	admin(t, c, "repo", "delete", "acme/web")
	admin(t, c, "repo", "undelete", "acme/web")
	admin(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "test"}]}]`)
	work.Commit(map[string]string{".gitattributes": "*.bin filter=lfs", "a.bin": pointerTo("passing")})
	work.Commit(map[string]string{"a.bin": pointerTo("inherited")})
	put(t, s, c.Token, "acme/web", "passing", http.StatusOK)
	reader := c.Mint(auth.Grant{Subject: "reader", Access: auth.Read})
	get(t, s, reader, "acme/web", "passing", http.StatusNotFound)
	work.Git("push", "--no-verify", "-o", "wait", "-o", "strategy=squash", s.Remote("acme/web"), "main:refs/for/main")
	get(t, s, reader, "acme/web", "passing", http.StatusOK)
}
