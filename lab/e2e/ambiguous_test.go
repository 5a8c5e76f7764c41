package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestLatePushToAURLThatAsksForNoPositionIsRefused(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote+"/~", "main:topic")
	late := holdPost(t, c, r, ":topic")
	late.request = seal.ReplaceAll(late.request, []byte("/~/"))
	r.Git("push", remote+"/~", ":topic")
	r.Git("push", remote+"/~", "main:topic")
	late.sendOn(late.upstream)
	knownbug.ShowsIf(t, "unread-request", r.Listed(remote)["refs/heads/topic"] == "", "the late push has deleted the branch")
}

func TestPushThroughTheActiveViewDeletesNoRefThatAPruneDropped(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	active := remote + "/active"
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 5000, r.ID("main"))
	r.Git("push", active, "main:busy")
	pruned := c.Clone(t, "--bare", active) // It has what a prune would leave.
	pruned.Fails("fetch it by name first", "push", "--mirror", active)

	r.Git("push", active, ":busy")
	r.Git("fetch", active, "idle/1")
	r.Git("push", active, ":idle/1")
	r.Git("push", remote+"/only/refs", ":idle/2")
	if n := len(r.Listed(remote)); n < 4999 {
		t.Errorf("only %d refs are left", n)
	}
}

func TestPrunedRefsOutliveAFallToTheActiveViewsSize(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 4096, r.ID("main"))
	pruned := c.Clone(t, "--bare", remote+"/active")
	r.Git("push", remote, ":idle/1")
	pruned.Fails("fetch it by name first", "push", "--mirror", remote+"/active")
	r.Git("fetch", remote+"/active", "idle/2")
	r.Git("push", remote+"/active", ":idle/2")
}

func TestCopyOfAMergeFromAForksTagLandsNoLaterCommit(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	s.Do(http.MethodPost, "/api/v1/repos/acme/web/forks", c.Token, strings.NewReader(`{"name": "acme/fork"}`))
	_, repo := s.Do(http.MethodGet, "/api/v1/repos/acme/web", c.Token, nil)
	path := "/api/v1/repos/acme/web/merges?since=" + regexp.MustCompile(`"position": ?(\d+)`).FindStringSubmatch(repo)[1]
	for i, want := range []int{http.StatusCreated, http.StatusConflict} {
		r.Commit(files{fmt.Sprint(i): "x"})
		r.Git("tag", "-fam", "m", "v1")
		r.Git("push", "-f", s.Remote("acme/fork"), "v1")
		merge := strings.NewReader(`{"source": "v1", "source_repo": "acme/fork", "target": "main", "strategy": "squash"}`)
		if status, body := s.Do(http.MethodPost, path, c.Token, merge); status != want {
			t.Fatalf("copy %d gets %d %s, want %d", i, status, body, want)
		}
	}
}

func TestPrunedRefsOutliveTheDeletionOfMostOthers(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 300, r.ID("main"))
	createRefs(t, c, "acme/web", "refs/heads/old/%d", 3800, r.ID("main"))
	pruned := c.Clone(t, "--bare", remote+"/active")
	r.Git("push", "-q", "--prune", remote, "refs/heads/old/*:refs/heads/old/*")
	pruned.Fails("fetch it by name first", "push", "--mirror", remote+"/active")
	checkRef(t, r, remote, "refs/heads/idle/7", "main")
}

// The push comes by another URL than the fetch did, so nothing in it tells of the view.
func TestMirrorPushAfterAPruneThroughTheActiveViewDeletesNothing(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 5000, r.ID("main"))
	mirror := c.Clone(t, "--mirror", remote)
	mirror.Git("fetch", "--prune", remote+"/active", "+refs/heads/*:refs/heads/*")
	mirror.Fails("push to URL/only/refs", "push", "--mirror", remote)
	checkRef(t, r, remote, "refs/heads/idle/7", "main")
	r.Git("push", remote, ":idle/1")
	mirror.Git("push", "-q", "--mirror", remote+"/only/refs")
}

func TestGuardOfPrunedRefsOutlastsAForkAndAnUndelete(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 4200, r.ID("main"))
	pruned := c.Clone(t, "--bare", remote+"/active")
	for _, command := range []string{"fork acme/web ann/web", "delete acme/web", "undelete acme/web"} {
		if _, err := c.Kedge(append(strings.Fields("repo "+command), "--server", s.URL, "--token", c.Token)...); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"acme/web", "ann/web"} {
		pruned.Fails("push to URL/only/refs", "push", "--mirror", s.Remote(name))
	}
}

func TestOnlyIdleTagCanBeDeletedByItself(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/tags/v%d", 4200, r.ID("main"))
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 4200, r.ID("main"))
	r.Git("tag", "v1", "main")
	r.Git("push", "-q", "--prune", remote, "refs/tags/*:refs/tags/*")
	r.Git("ls-remote", remote+"/active")
	r.Git("push", remote, ":refs/tags/v1")
}

func TestMirrorPushAfterAReadersPruneDeletesNothing(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 4100, r.ID("main"))
	reader := c.Mint(auth.Grant{Subject: "reader", Access: auth.Read})
	active := testcluster.WithToken(s.URL+"/acme/web.git/active", reader)
	pruned := c.Clone(t, "--bare", active)
	position := func() string {
		_, repo := s.Do(http.MethodGet, "/api/v1/repos/acme/web", c.Token, nil)
		return regexp.MustCompile(`"position": ?(\d+)`).FindStringSubmatch(repo)[1]
	}
	before := position()
	r.Git("ls-remote", active)
	if after := position(); after != before {
		t.Errorf("a reader's second listing moved the log from %s to %s", before, after)
	}
	pruned.Fails("push to URL/only/refs", "push", "-q", "--mirror", remote)
	checkRef(t, r, remote, "refs/heads/idle/7", "main")
}

func TestMirrorPushAfterAPruneDeletesNothingThoughARefHasFallenIdleSince(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 4100, r.ID("main"))
	administer(t, c, "repo", "set", "acme/web", `pinned=["refs/heads/idle/1"]`)
	pruned := c.Clone(t, "--bare", remote+"/active")
	administer(t, c, "repo", "set", "acme/web", "pinned=[]")
	_, _ = pruned.Try(nil, "push", "-q", "--mirror", remote) // It may be refused.
	knownbug.ShowsIf(t, "prune-through-the-active-view", r.Listed(remote)["refs/heads/idle/7"] == "", "the idle branches are gone")
}

func TestProtocolV0DeletesAnIdleBranchThatItHasFetched(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	other := c.Clone(t, remote)
	fetchAndDelete := func(branch string) error {
		other.Git("-c", "protocol.version=0", "fetch", remote+"/active", branch)
		_, err := other.Try(nil, "push", remote+"/active", ":"+branch)
		return err
	}
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 2100, r.ID("main"))
	if err := fetchAndDelete("idle/1"); err != nil {
		t.Errorf("in a repository that has always been listed whole: %v", err)
	}
	r.Commit(files{"f": "2"})
	r.Git("push", remote, "main:brief")
	createRefs(t, c, "acme/web", "refs/heads/ahead/%d", 2100, r.ID("main"))
	r.Git("push", remote, ":brief")
	if err := fetchAndDelete("ahead/1"); err != nil {
		t.Errorf("after a fetch that brought its commit: %v", err)
	}
	t.Run("with nothing to fetch", func(t *testing.T) {
		knownbug.ShowsAs(t, "v0-cannot-delete-an-idle-branch", fetchAndDelete("idle/2"), "fetch it by name first")
	})
}
