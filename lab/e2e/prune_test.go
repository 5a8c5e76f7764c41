package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const (
	pruneAdvice = "add -o delete-refs, or push to URL/only/refs"
	pruneWindow = 10 * time.Minute
)

// withIdleRefs starts a server whose clock is a window ahead of the one that has made the refs idle/N and the tags vN of acme/web.
func withIdleRefs(t *testing.T, level, count int) (*cluster, *server, *repo) {
	t.Helper()
	c := start(t, config{Level: level, Flags: []string{"--dev", "--retain", pruneWindow.String()}})
	r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", count-300, r.ID("main"))
	createRefs(t, c, "acme/web", "refs/tags/v%d", 300, r.ID("main"))
	return c, c.Add("--clock-skew", (pruneWindow + 2*time.Second).String()), r
}

func TestPushOfSeveralRefsDeletesOnlyThoseInUse(t *testing.T) {
	for _, level := range []int{8, 9} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			c, s, r := withIdleRefs(t, level, 4096)
			remote := s.Remote("acme/web")
			viewed := testcluster.WithToken(remote, c.Mint(auth.Grant{Subject: "agent", Access: auth.Write, View: "idle"}))
			for i, url := range []string{remote, remote + "/active", viewed} {
				name := func(n int) string { return fmt.Sprint("idle/", 100*(i+1)+n) }
				r.Git("push", url, "main:idle/a", "main:idle/b")
				r.Fails(pruneAdvice, "push", url, ":idle/a", ":"+name(0))
				r.Fails(pruneAdvice, "push", url, "main:idle/c", ":"+name(0))
				r.Git("push", url, ":idle/a", ":idle/b")
				r.Git("push", url, ":"+name(0))
				r.Git("push", "-o", "delete-refs", url, ":"+name(1), ":"+name(2))
			}
			// The repository is now small again.
			r.Fails(pruneAdvice, "push", remote, ":v1", ":v2")
			r.Git("push", remote+"/only/refs", ":v1", ":v2")
			r.Git("push", remote+"/only/idle", ":idle/1", ":idle/2")
			r.Git("-c", "protocol.version=0", "push", remote+"/active", ":idle/3")
			r.Git("fetch", remote, "idle/4", "v4")
			r.Git("push", remote, ":idle/4", ":v4")
			fetch, deletion := []string{"fetch", "-q", remote}, []string{"push", "-q", remote}
			for i := range 256 {
				fetch = append(fetch, fmt.Sprint("idle/", 1000+i))
				deletion = append(deletion, fmt.Sprint(":idle/", 1000+i))
			}
			r.Git(fetch...)
			r.Git(deletion...)
		})
	}
}

func TestRepositoryThatWasAlwaysSmallIsPrunedAsGitWould(t *testing.T) {
	c, s, r := withIdleRefs(t, 0, 4095)
	for _, command := range []string{"fork acme/web ann/web", "delete acme/web", "undelete acme/web"} {
		administer(t, c, strings.Fields("repo "+command)...)
	}
	for _, name := range []string{"acme/web", "ann/web"} {
		r.Git("push", "-q", "--mirror", s.Remote(name)+"/active")
		checkRef(t, r, s.Remote(name), "refs/heads/idle/7", "")
	}
}

// However the short list was got, and whatever has happened since, the push that follows the prune deletes nothing.
func TestMirrorPushAfterAPruneThroughTheActiveViewDeletesNothing(t *testing.T) {
	c, s, r := withIdleRefs(t, 0, 4100)
	remote := s.Remote("acme/web")
	s.Do(http.MethodPatch, "/api/v1/repos/acme/web/settings?since=any", c.Token, strings.NewReader(`{"public_read": true, "pinned": ["idle/1", "v1"]}`))
	pruned := c.Clone(t, "--bare", s.URL+"/acme/web.git/active") // A stranger's, which has what a prune would leave.
	administer(t, c, "repo", "set", "acme/web", "pinned=[]", "list_all_on_push=true")
	check := func(name string) {
		t.Helper()
		for _, url := range []string{s.Remote(name), s.Remote(name) + "/active"} {
			pruned.Fails(pruneAdvice, "push", "-q", "--mirror", url)
			pruned.Fails(pruneAdvice, "push", "-q", "--prune", url, "refs/tags/*:refs/tags/*")
		}
		checkRef(t, r, s.Remote(name), "refs/heads/idle/7", "main")
	}
	check("acme/web")
	r.Git("push", "-q", "--prune", "-o", "delete-refs", remote, "refs/heads/idle/2*:refs/heads/idle/2*")
	check("acme/web")
	for _, command := range []string{"fork acme/web ann/web", "delete acme/web", "undelete acme/web"} {
		administer(t, c, strings.Fields("repo "+command)...)
	}
	check("acme/web")
	check("ann/web")
}

func TestRefsOfAnImportAreIdleFromTheStart(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 5000, r.ID("main"))
	c.Clone(t, "--bare", remote+"/active").Fails(pruneAdvice, "push", "-q", "--mirror", remote)
	r.Git("push", remote, ":idle/1", ":idle/2")
}

func TestMirrorsDeleteIdleRefsThatTheirSourceHasDeleted(t *testing.T) {
	for _, way := range []string{"pull", "push"} {
		t.Run(way, func(t *testing.T) {
			c := start(t, config{})
			s := c.Servers[0]
			r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
			createRefs(t, c, "acme/web", "refs/heads/idle/%d", 4100, r.ID("main"))
			args := []string{"mirror", "--work-dir", t.TempDir(), "acme/copy", s.Remote("acme/web")}
			if way == "push" {
				args = []string{"mirror", "--push", "--work-dir", t.TempDir(), "acme/web", s.Remote("acme/copy")}
			}
			administer(t, c, args...)
			r.Git("push", "-q", "--prune", "-o", "delete-refs", s.Remote("acme/web"), "refs/heads/idle/1*:refs/heads/idle/1*")
			administer(t, c, args...)
			checkRef(t, r, s.Remote("acme/copy"), "refs/heads/idle/1999", "")
		})
	}
}
