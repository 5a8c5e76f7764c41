package admin_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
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
