package admin_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestCommandsCarryAHashAndMixNone(t *testing.T) {
	c, w, work := oneCommit(t)
	w.run("import", "acme/web", work.Dir)
	other := c.Init(t)
	other.Dir = t.TempDir()
	other.Git("init", "-q", "-b", "main", "--object-format="+hashtest.Hash.Other().String())
	other.Commit(map[string]string{"a": "1"})

	for _, command := range [][]string{{"import"}, {"import", "--replace"}, {"mirror"}, {"mirror", "--force"}} {
		w.changesNothing("object format is sha", append(command, "acme/web", other.Dir)...)
	}
	w.fails("object format is sha", "mirror", "--push", "acme/web", other.Dir)

	exported := filepath.Join(t.TempDir(), "export")
	w.run("import", "acme/imported", "file://"+other.Dir)
	w.run("export", "acme/imported", exported)
	w.run("mirror", "acme/mirrored", exported)
	other.Commit(map[string]string{"a": "2"})
	other.Git("push", exported, "main")
	w.run("mirror", "acme/mirrored", exported) // The cache has kept its hash.
	checkEqual(t, other, w.url("acme/mirrored"), exported)

	for _, h := range git.Hashes {
		name, empty := "acme/"+h.String(), filepath.Join(t.TempDir(), "empty")
		w.run("repo", "create", name, "--object-format", h.String())
		w.run("export", name, empty)
		if got := work.Git("-C", empty, "rev-parse", "--show-object-format"); got != h.String() {
			t.Errorf("an empty repository of %v is exported with %s", h, got)
		}
	}
}

func TestRunningMirrorHoldsASourceThatComesBackWithTheOtherHash(t *testing.T) {
	_, w, work := oneCommit(t)
	m := w.mirror(admin.MirrorOptions{URL: work.Dir})
	onePass(t, m)
	was := work.Listed(w.url("acme/web"))["refs/heads/main"]
	if err := os.RemoveAll(filepath.Join(work.Dir, ".git")); err != nil {
		t.Fatal(err)
	}
	work.Git("init", "-q", "-b", "main", "--object-format="+hashtest.Hash.Other().String())
	work.Commit(nil)
	done, err := m.Pass(t.Context(), false)
	if now := work.Listed(w.url("acme/web"))["refs/heads/main"]; err != nil || !strings.Contains(done.Held, "object format") || now != was {
		t.Errorf("got %+v, %v, and main is %s; want a hold, and %s", done, err, now, was)
	}
}

func TestMoveKeepsTheHashOfAnEmptyRepositoryAndOfASuccessor(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	for _, h := range git.Hashes {
		m.old.run("repo", "create", "empty/"+h.String(), "--object-format", h.String())
	}
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(m.args("*")...)
	for _, h := range git.Hashes {
		if got := m.show("empty/" + h.String()).ObjectFormat; got == nil || *got != h {
			t.Errorf("an empty repository of %v has arrived with %v", h, got)
		}
	}

	other := m.c.Init(t)
	other.Dir = t.TempDir()
	other.Git("init", "-q", "-b", "main", "--object-format="+hashtest.Hash.Other().String())
	other.Commit(map[string]string{"a": "1"})
	m.old.run("repo", "create", "acme/next", "--object-format", hashtest.Hash.Other().String())
	other.Git("push", m.old.url("acme/next"), "main")
	m.old.run("repo", "delete", "acme/web")
	m.old.run("repo", "fork", "acme/next", "acme/web")
	m.changesNothing("give --force", m.args("acme/web")...)
	m.run(m.args("acme/web", "--force")...)
	checkEqual(t, other, m.url("acme/web"), m.old.url("acme/web"))
}
