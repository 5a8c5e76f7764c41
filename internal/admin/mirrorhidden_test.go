package admin_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/admin"
)

func TestMirrorKeepsARefThatIsHiddenOnlyFromFetches(t *testing.T) {
	c, w, work := oneCommit(t)
	old, script := newHost(t, work), filepath.Join(t.TempDir(), "ssh")
	write(t, script, `for last; do :; done; exec sh -c "$last"`)
	c.Env = []string{
		"GIT_SSH_COMMAND=sh " + script, "GIT_SSH_VARIANT=ssh",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=credential.helper", "GIT_CONFIG_VALUE_0=!echo username=me; echo password=hunter2 #",
	}
	for repo, source := range map[string]string{"acme/http": strings.Replace(old.url, "git:hunter2@", "", 1), "acme/ssh": "old.invalid:" + old.dir} {
		work.Git("push", old.dir, "main", "main:release")
		w.run("mirror", repo, source)
		work.Git("-C", old.dir, "config", "uploadpack.hideRefs", "refs/heads/release")
		w.afresh().fails("hides them", "mirror", repo, source, "--finish")
		work.Git("push", old.dir, ":release")
		w.run("mirror", repo, source)
		work.Git("-C", old.dir, "config", "--unset", "uploadpack.hideRefs")
		checkEqual(t, work, w.url(repo), old.dir)
	}
}

func TestHiddenRefStaysHeldOnceItsHostIsReadOnly(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	work.Git("push", old.dir, "main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.url})
	onePass(t, m)
	work.Git("-C", old.dir, "config", "uploadpack.hideRefs", "refs/heads/release")
	onePass(t, m, "release")
	work.Git("-C", old.dir, "config", "http.receivepack", "false")
	onePass(t, m, "release")
}

func TestHiddenRefStaysHeldAtTheCutOver(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	work.Git("push", old.dir, "main", "main:release")
	w.run("mirror", "acme/web", old.url)
	work.Git("-C", old.dir, "config", "uploadpack.hideRefs", "refs/heads/release")
	w.fails("hides them", "mirror", "acme/web", old.url)
	work.Git("-C", old.dir, "config", "http.receivepack", "false")
	w.fails("hides them", "mirror", "acme/web", old.url, "--finish")

	work.Git("-C", old.dir, "config", "--unset", "uploadpack.hideRefs")
	w.run("mirror", "acme/web", old.url)
	work.Git("push", old.dir, ":release")
	w.run("mirror", "acme/web", old.url, "--finish")
	checkEqual(t, work, w.url("acme/web"), old.dir)
}

func TestLookForHiddenRefsCostsAReaderNothing(t *testing.T) {
	c, w, work := oneCommit(t)
	old := newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
		refused := strings.Contains(r.URL.String(), "receive-pack")
		if refused {
			answer.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			answer.WriteHeader(http.StatusUnauthorized)
		}
		return refused
	})
	stored, server := filepath.Join(t.TempDir(), "credentials"), strings.TrimSuffix(old.url, "/it's.git")
	write(t, stored, server+"\n")
	server = strings.Replace(server, "git:hunter2@", "", 1)
	c.Env = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=credential." + server + ".helper", "GIT_CONFIG_VALUE_0=store --file=" + stored}
	for _, change := range []string{"main:release", ":release"} {
		work.Git("push", old.dir, "main", change)
		w.run("mirror", "acme/web", server+"/it's.git")
		checkEqual(t, work, w.url("acme/web"), old.dir)
	}
	if kept, _ := os.ReadFile(stored); !strings.Contains(string(kept), "hunter2") {
		t.Error("the stored password was erased")
	}
}

func TestOutageDoesNotEndTheLookForHiddenRefs(t *testing.T) {
	_, w, work := oneCommit(t)
	var failures atomic.Int64
	old := newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
		fails := strings.Contains(r.URL.String(), "receive-pack") && failures.Add(-1) >= 0
		if fails {
			answer.WriteHeader(http.StatusServiceUnavailable)
		}
		return fails
	})
	work.Git("push", old.dir, "main", "main:release", "main:merged")
	m := w.mirror(admin.MirrorOptions{URL: old.url})
	onePass(t, m)
	failures.Store(100) // A read-only host may answer so for good, and its deletions are still copied.
	work.Git("push", old.dir, ":merged")
	onePass(t, m)
	checkEqual(t, work, w.url("acme/web"), old.dir)
	failures.Store(1)
	work.Git("-C", old.dir, "config", "uploadpack.hideRefs", "refs/heads/release")
	onePass(t, m, "release")
}

func TestTokenForAnotherHostDoesNotEndTheLookForHiddenRefs(t *testing.T) {
	c, w, work := oneCommit(t)
	old, home := newHost(t, work), t.TempDir()
	write(t, filepath.Join(home, ".netrc"), "machine 127.0.0.1 login git password hunter2\nmachine kedge.invalid login x password "+c.Token+"\n")
	c.Env = []string{"HOME=" + home}
	source := strings.Replace(old.url, "git:hunter2@", "", 1)
	work.Git("push", old.dir, "main", "main:release")
	w.run("mirror", "acme/web", source)
	work.Git("-C", old.dir, "config", "uploadpack.hideRefs", "refs/heads/release")
	w.fails("hides them", "mirror", "acme/web", source, "--finish")
}
