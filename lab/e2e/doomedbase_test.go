package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// showsBaseOfDeletedBranch has an agent make shallow clones of two branches. One then moves on, and the other is deleted two seconds before the agent's push.
func showsBaseOfDeletedBranch(t *testing.T, retain string, otherRefs, laterCommits int) bool {
	t.Helper()
	c := start(t, config{Flags: []string{"--dev", "--retain=" + retain}})
	remote, token := c.Servers[0].Remote("acme/web"), c.Mint(auth.Grant{Subject: "agent"})
	ann, bases := seed(t, c, remote, files{"large": noise(128 << 10)}), map[string]string{}
	createRefs(t, c, "acme/web", "refs/heads/other/%d", otherRefs, ann.ID("main"))
	for _, branch := range []string{"moved", "deleted"} {
		bases[branch] = ann.Commit(files{"a": branch}).String()
		ann.Git("push", remote, "main:"+branch)
		c.Clone(t, "--depth=1", "--branch="+branch, testcluster.WithToken(remote, token))
		ann.Commit(files{"a": "later"})
		ann.Git("push", remote, "main:"+branch)
	}
	if laterCommits > 0 {
		const commit = "commit refs/heads/later\ncommitter A <a@example.com> 1800000000 +0000\ndata 2\nc\n"
		stream := commit + "from " + bases["moved"] + "\n" + strings.Repeat(commit, laterCommits-1)
		if _, err := ann.Try([]byte(stream), "fast-import", "--quiet"); err != nil {
			t.Fatal(err)
		}
		ann.Git("push", remote, "later:main")
	}
	ann.Git("push", remote, ":deleted")
	time.Sleep(2 * time.Second)
	_, listing := c.Servers[0].Do(http.MethodGet, "/acme/web.git/info/refs?service=git-receive-pack", token, nil)
	if !strings.Contains(listing, bases["moved"]+" .have") {
		t.Error("the base of the branch that has moved on is not shown")
	}
	return strings.Contains(listing, bases["deleted"])
}

// Git leaves out of a push whatever it is shown, and a collection can come before the pack does.
func TestBaseThatACollectionMayTakeIsNotShown(t *testing.T) {
	if showsBaseOfDeletedBranch(t, "2s", 1, 0) {
		t.Error("a base that no ref has reached for a window is shown")
	}
}

func TestBaseThatIsRetainedIsShownThoughItsBranchIsDeleted(t *testing.T) {
	if !showsBaseOfDeletedBranch(t, "24h", 1, 0) {
		t.Error("it is not shown")
	}
}

func TestBaseThatACollectionMayTakeIsNotShownAmongManyRefs(t *testing.T) {
	knownbug.ShowsIf(t, "collected-base-among-many-refs", showsBaseOfDeletedBranch(t, "2s", 2100, 0), "a base that no ref has reached for a window is shown")
}

func TestBaseThatACollectionMayTakeIsNotShownBehindManyCommits(t *testing.T) {
	knownbug.ShowsIf(t, "collected-base-among-many-refs", showsBaseOfDeletedBranch(t, "2s", 1, 1100), "a base that no ref has reached for a window is shown")
}

func TestShallowCloneUploadsOnlyItsChangeAfterAnUndelete(t *testing.T) {
	const smallBytes = 4 << 10
	c := start(t, config{Servers: 2})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"large": noise(256 << 10)})
	// The first clone's base is an earlier value of the default branch, and the second's is remembered for its writer.
	agents := map[string]*repo{}
	for _, branch := range []string{"main", "topic"} {
		ann.Commit(files{"a": branch})
		ann.Git("push", remote, "main:"+branch)
		agents[branch] = c.Clone(t, "--depth=1", "--branch="+branch, remote)
		ann.Commit(files{"a": "later"})
		ann.Git("push", remote, "main:"+branch)
	}
	administer(t, c, "repo", "delete", "acme/web")
	administer(t, c, "repo", "undelete", "acme/web")
	for branch, agent := range agents {
		agent.Commit(files{"b": branch})
		if sent := uploadBytes(t, agent, c.Servers[1].Remote("acme/web"), "HEAD:refs/heads/agent/"+branch); sent > smallBytes {
			t.Errorf("%s: the push took %d bytes, want at most %d", branch, sent, smallBytes)
		}
	}
}
