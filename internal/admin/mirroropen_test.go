package admin_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestCopyIsNotMadeAnewOverAPushToAnOpenRef(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(m.args("*", "--except=agent/*")...)
	m.old.run("repo", "delete", "acme/web")
	m.work.Git("push", m.old.url("acme/web"), "main")
	var listed, pushed atomic.Bool
	racing := m.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/refs") {
			listed.Store(true)
		} else if listed.Load() && !pushed.Load() {
			pushed.Store(true)
			if _, err := m.work.Try(nil, "push", m.url("acme/web"), "main:agent/1"); err != nil {
				t.Error(err)
			}
		}
		return false
	})
	racing.fails("refs of its own", m.args("*", "--except=agent/*", "--force")...)
	if m.work.Listed(m.url("acme/web"))["refs/heads/agent/1"] == "" {
		t.Error("the acknowledged push is gone")
	}
}

func TestMirrorPublishesNoRefOutsideItsPatterns(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Commit(map[string]string{"key": "hunter2"})
	repos := map[string]bool{"acme/kept": false, "acme/retained": false, "acme/same": true}
	for repo := range repos {
		m.work.Git("push", m.old.url(repo), "main~:refs/heads/main")
	}
	m.run(m.args("*", "--except=agent/*")...)
	m.work.Git("push", m.url("acme/kept"), "main:agent/1")
	m.work.Git("push", m.url("acme/retained"), "main:agent/1")
	m.work.Git("push", m.url("acme/retained"), ":agent/1")
	m.work.Git("push", m.url("acme/same"), "main~:refs/heads/agent/1")
	for repo := range repos {
		m.old.run("repo", "set", repo, "public_read=true")
	}
	m.fails("agent/1", m.args("*", "--except=agent/*")...)
	for repo, want := range repos {
		if got := m.show(repo).Settings.PublicRead; got != want {
			t.Errorf("%s has public_read=%v; want %v", repo, got, want)
		}
	}
}

// The copy of a fork has a parent that its purge cannot reach, so each purge logs its ban and is incomplete.
func TestBanIsNotTakenForAFinishedPurge(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.work.Commit(map[string]string{"key": "hunter2"})
	secret, backup := m.work.Git("rev-parse", "main:key"), filepath.Join(t.TempDir(), "web.git")
	m.old.run("repo", "purge", "acme/web", secret)
	m.old.run("export", "acme/web", backup)
	m.work.Git("push", m.url("acme/parent"), "main~:refs/heads/main", "main:leak")
	m.run("repo", "fork", "acme/parent", "acme/web")
	m.work.Git("push", m.url("acme/web"), ":leak")
	m.fails("incomplete", "import", "acme/web", backup)
	m.fails("incomplete", "import", "acme/web", backup)
	way{t, m.c, []string{"--server", m.c.Servers[0].URL, "--token", m.c.Mint(auth.Grant{Access: auth.Write})}}.run("import", "acme/web", backup)
	m.fails("incomplete", m.args("acme/web")...)
}

func TestCopyIsCollectedBeforeItIsPublished(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(m.args("*")...)
	m.old.run("repo", "set", "acme/web", "public_read=true")
	m.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/gc") {
			r.URL.Path += "-is-no-route"
		}
		return false
	}).fails("before it is made public", m.args("*")...)
	if m.show("acme/web").Settings.PublicRead {
		t.Error("it was published with whatever had expired")
	}
	m.run(m.args("*")...)
	if !m.show("acme/web").Settings.PublicRead {
		t.Error("it is still private")
	}
}

func TestImportOfALocalCloneTakesOnlyItsOwnLFSObjects(t *testing.T) {
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Git("branch", "public")
	work.Commit(map[string]string{"model": lfsPointer("private"), lfsFile(".git/lfs", "private"): "private"})
	clone := filepath.Join(t.TempDir(), "clone")
	work.Git("clone", "--bare", "--single-branch", "-b", "public", "-c", "lfs.storage="+filepath.Join(work.Dir, ".git/lfs"), ".", clone)
	w.run("import", "acme/import", clone)
	if !w.hasLFS("acme/import", "logo") || w.hasLFS("acme/import", "private") {
		t.Error("want only the object that the clone's branch reaches")
	}
}
