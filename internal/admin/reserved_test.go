package admin_test

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const queueOnMain = `protections=[{"pattern": "main", "queue": true, "required_checks": [{"name": "test"}]}]`

// withWaits makes a repository whose main has a queue, with one candidate, and changes that wait.
func withWaits(t *testing.T, c *testcluster.Cluster, w way, changes int) *testcluster.Repo {
	t.Helper()
	work, remote := c.Init(t), c.Servers[0].Remote("acme/web")
	work.Commit(map[string]string{"a": "1"})
	work.Commit(map[string]string{"b": "2"})
	work.Git("push", remote, "main")
	w.run("repo", "set", "acme/web", queueOnMain)
	for i := range changes {
		work.Git("checkout", "-q", "--detach", "main~1")
		work.Commit(map[string]string{"change": strings.Repeat("x", i+1)})
		work.Git("push", "-o", "wait", remote, "HEAD:refs/for/main")
	}
	w.run("check", "report", "acme/web", work.ID("HEAD").String(), "test", "success")
	testcluster.Eventually(t, "there is a candidate", func() bool { return work.Git("ls-remote", remote, "refs/queue/*") != "" })
	return work
}

func checkHasNoServersRefs(t *testing.T, work *testcluster.Repo, where string) {
	t.Helper()
	if got := work.Git("ls-remote", where, "refs/queue/*", "refs/waits/*"); got != "" || work.Git("ls-remote", where, "main") == "" {
		t.Errorf("%s has the servers' refs %q; want main, and none of those", where, got)
	}
}

func TestNoClientWritesTheServersRefs(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	work, s := c.Init(t), c.Servers[0]
	work.Commit(map[string]string{"a": "1"})
	id := work.ID("HEAD").String()
	work.Git("push", s.Remote("acme/web"), "main", "main:refs/queued/main", "main:refs/heads/waits")
	for _, name := range []string{"refs/waits", "refs/waits/main", "refs/waits/main/" + id + "-00", "refs/queue", "refs/queue/main", "refs/queue/main/" + id} {
		if _, err := work.Try(nil, "push", s.Remote("acme/web"), "main:"+name); err == nil || !strings.Contains(err.Error(), "only the servers") {
			t.Errorf("a push of %s gets %v; want it refused", name, err)
		}
		body := `{"updates": [{"ref": "` + name + `", "new": "` + id + `"}]}`
		if status, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/refs", c.Token, strings.NewReader(body)); status != http.StatusUnprocessableEntity {
			t.Errorf("the API makes %s with %d %s; want it refused", name, status, answer)
		}
	}
}

func TestNoCopyCarriesTheServersRefs(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	w, s := viaServer(t, c), c.Servers[0]
	work := withWaits(t, c, w, 2)
	export, clone := filepath.Join(t.TempDir(), "export.git"), filepath.Join(t.TempDir(), "clone.git")
	w.run("export", "acme/web", export)
	checkHasNoServersRefs(t, work, export)

	work.Git("clone", "--mirror", s.Remote("acme/web"), clone)
	w.run("repo", "create", "acme/imported", strings.Replace(queueOnMain, "main", "release", 1))
	w.run("import", "acme/imported", clone)
	checkHasNoServersRefs(t, work, s.Remote("acme/imported"))
	w.run("import", "--replace", "acme/imported", clone)
	checkHasNoServersRefs(t, work, s.Remote("acme/imported"))
	bundle := string(work.Pipe(nil, "-C", clone, "bundle", "create", "-q", "-", "--all"))
	if status, answer := s.Do(http.MethodPut, "/api/v1/repos/acme/imported/bundle", c.Token, strings.NewReader(bundle)); status != http.StatusOK {
		t.Fatal(status, answer)
	}
	checkHasNoServersRefs(t, work, s.Remote("acme/imported"))
	w.run("mirror", "acme/mirrored", clone)
	checkHasNoServersRefs(t, work, s.Remote("acme/mirrored"))
	other := newHost(t, work)
	w.run("mirror", "acme/web", other.url, "--push")
	checkHasNoServersRefs(t, work, other.dir)

	// Someone's own ref of such a name is not left behind in silence.
	work.Git("-C", clone, "update-ref", "refs/queue/mine", "main")
	w.incomplete("refs/queue/mine", "import", "acme/other", clone)
	checkHasNoServersRefs(t, work, s.Remote("acme/other"))
	w.fails("refs/queue/mine", "mirror", "acme/mirrored", clone, "--finish")
}

func TestAMirrorLeavesAnotherBranchsLandingsWaiting(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	w := viaServer(t, c)
	work := withWaits(t, c, w, 2)
	other := newHost(t, work)
	work.Git("push", other.dir, "main", "main:refs/heads/theirs")
	waiting := w.run("landing", "list", "acme/web")

	w.fails("merge queue", "mirror", "acme/web", other.url, "--force")
	w.run("mirror", "acme/web", other.url, "--except", "main")
	w.fails("merge queue", "mirror", "acme/web", other.url, "--force")
	w.fails("merge queue", "repo", "set", "acme/web", strings.Replace(queueOnMain, "main", "*", 1))
	if got := w.run("landing", "list", "acme/web"); got != waiting {
		t.Errorf("these wait: %q; want %q", got, waiting)
	}
	w.fails("merge queue", "repo", "create", "acme/new", queueOnMain, `mirror={"state": "active"}`)
}

func TestAQueueThatAMirrorCopiesBeginsAtItsFinish(t *testing.T) {
	old, c := testcluster.Start(t, testcluster.Config{}), testcluster.Start(t, testcluster.Config{})
	from, w := viaServer(t, old), viaServer(t, c)
	work := withWaits(t, old, from, 6)
	mirror := []string{"mirror", "acme/web", old.Servers[0].URL, "--other-token", old.Token}
	w.run(mirror...)
	for source := range strings.FieldsSeq(work.Git("ls-remote", old.Servers[0].Remote("acme/web"), "refs/waits/*")) {
		if strings.HasPrefix(source, "refs/") {
			from.run("landing", "cancel", "acme/web", source)
		}
	}
	testcluster.Eventually(t, "the queue has drained", func() bool {
		return work.Git("ls-remote", old.Servers[0].Remote("acme/web"), "refs/queue/*", "refs/waits/*") == ""
	})
	if done := result[admin.Mirrored](w, mirror...); done.Held != "" || done.Deleted != 0 {
		t.Errorf("the pass after the queue has drained is %+v; want no change", done)
	}
	w.run(append(mirror, "--finish")...)
	if _, err := work.Try(nil, "push", c.Servers[0].Remote("acme/web"), "HEAD:refs/for/main"); err == nil || !strings.Contains(err.Error(), "merge queue") {
		t.Errorf("a landing after the cut-over gets %v; want the queue's refusal", err)
	}
}

func TestRestoreDropsOnlyTheLandingsWhoseTargetItChanges(t *testing.T) {
	c := testcluster.Start(t, testcluster.Config{})
	w, remote, backup := viaServer(t, c), c.Servers[0].Remote("acme/web"), filepath.Join(t.TempDir(), "backup.git")
	work := withWaits(t, c, w, 2)
	work.Git("push", remote, "main~:refs/heads/release/1", "main:refs/heads/lost")
	w.run("export", "acme/web", backup)
	work.Git("push", remote, "main:refs/heads/release/1", ":lost")
	w.run("repo", "set", "acme/web", strings.Replace(queueOnMain, "[", `[{"pattern": "release/*", "required_checks": [{"name": "other"}]}, `, 1))
	w.run("check", "report", "acme/web", work.ID("main~").String(), "other", "success")
	work.Git("push", "-o", "wait", remote, "HEAD:refs/for/release/1")
	w.run("import", "--replace", "acme/web", backup)
	if got := w.run("landing", "list", "acme/web"); strings.Count(got, "-> refs/heads/main") != 2 || strings.Contains(got, "release") {
		t.Errorf("these wait: %q; want the two for main", got)
	}
	w.run("import", "--replace", "acme/web", backup) // It has nothing to undo.
	testcluster.Eventually(t, "the change that has passed to land", func() bool {
		for commit := range strings.FieldsSeq(w.run("landing", "candidates", "acme/web", "main")) {
			w.run("check", "report", "acme/web", commit, "test", "success")
		}
		return !strings.Contains(work.Git("ls-remote", remote, "refs/heads/main"), work.ID("main").String())
	})
}
