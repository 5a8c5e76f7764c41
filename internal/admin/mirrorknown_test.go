package admin_test

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestMirrorKeepsARefThatItsHostHasBegunToHide(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	work.Git("push", old.dir, "main", "main:release")
	w.run("mirror", "acme/web", old.url)
	work.Git("-C", old.dir, "config", "uploadpack.hideRefs", "refs/heads/release")
	_, _ = w.c.Kedge(append([]string{"mirror", "acme/web", old.url}, w.flags...)...) // It may rightly fail.
	gone := work.Listed(w.url("acme/web"))["refs/heads/release"] == ""
	knownbug.ShowsIf(t, "mirror-deletes-what-its-host-hides", gone, "the hidden branch was deleted")
}

func TestPushThatIsStartedAgainLeavesARollback(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	for range 2 {
		work.Commit(nil)
		work.Git("push", w.url("acme/web"), "main")
		w.run("mirror", "acme/web", old.dir, "--push")
	}
	work.Git("push", "-f", old.dir, "main~:main")
	_, _ = w.c.Kedge(append([]string{"mirror", "acme/web", old.dir, "--push"}, w.flags...)...) // It may rightly fail.
	undone := work.Listed(old.dir)["refs/heads/main"] == work.Git("rev-parse", "main")
	knownbug.ShowsIf(t, "push-mirror-has-no-record", undone, "the rollback was undone")
}

func TestMoveFromAReleaseThatListsNoBansKeepsThem(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.work.Commit(map[string]string{"key": "hunter2"})
	m.old.run("repo", "purge", "acme/web", m.work.Git("rev-parse", "main:key"))
	m.old = m.old.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/name") {
			r.URL.Path += "-is-no-route"
		}
		return false
	})
	m.run(m.args("*", "--finish")...)
	_, err := m.work.Try(nil, "push", m.url("acme/web"), "main:leak")
	knownbug.ShowsIf(t, "old-release-lists-no-bans", err == nil, "the purged file was pushed again")
}

func TestPushCopiesARefThatGitTakesForAnother(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	work.Git("push", old.dir, "main", "main:refs/heads/refs/heads/agent/1")
	work.Commit(nil)
	work.Git("push", w.url("acme/web"), "main:agent/1")
	_, err := w.c.Kedge(append([]string{"mirror", "acme/web", old.dir, "--push", "--only=agent/*"}, w.flags...)...)
	knownbug.ShowsAs(t, "push-mirror-cannot-name-a-namesake", err, "Git takes a name for")
}

func TestFinishOfOneOwnerHeedsThePurgeOfAnother(t *testing.T) {
	m, _ := purgeAfterAForkIsForgotten(t)
	_, err := m.c.Kedge(append(m.args("ann/*", "--finish"), m.flags...)...)
	status, _ := m.c.Servers[0].Do(http.MethodGet, "/api/v1/repos/ann/web/files/key", m.c.Token, nil)
	knownbug.ShowsIf(t, "move-misses-a-purge-outside-its-pattern", err == nil && status == http.StatusOK, "the copy still serves the secret")
}

func TestPushLeavesARollbackToAValueThatItNeverCopied(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release")
	work.Commit(nil)
	work.Git("push", old.dir, "main~:refs/heads/main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m, "release")
	work.Git("push", here, ":release")
	onePass(t, m, "release")
	work.Git("push", "-f", old.dir, "main~:release")
	w.run("repo", "set", "acme/web", "public_read=true") // That makes the next pass list both sides.
	if _, err := m.Pass(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	knownbug.ShowsIf(t, "push-follower-takes-a-rollback-for-lag", work.Listed(old.dir)["refs/heads/release"] == "", "the branch was deleted")
}
