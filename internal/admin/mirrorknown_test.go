package admin_test

import (
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/base/knownbug"
)

func TestMirrorKeepsARefThatItsHostHasBegunToHide(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	work.Git("push", old.dir, "main", "main:release")
	w.run("mirror", "acme/web", old.url)
	work.Git("-C", old.dir, "config", "transfer.hideRefs", "refs/heads/release")
	_, _ = w.c.Kedge(append([]string{"mirror", "acme/web", old.url}, w.flags...)...) // It may rightly fail.
	gone := work.Listed(w.url("acme/web"))["refs/heads/release"] == ""
	knownbug.ShowsIf(t, "mirror-deletes-what-its-host-hides", gone, "the hidden branch was deleted")
}

func TestPushThatHasLostItsWorkFolderLeavesARollback(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	for range 2 {
		work.Commit(nil)
		work.Git("push", w.url("acme/web"), "main")
		w.run("mirror", "acme/web", old.dir, "--push")
	}
	work.Git("push", "-f", old.dir, "main~:main")
	_, _ = w.c.Kedge(append([]string{"mirror", "acme/web", old.dir, "--push"}, w.afresh().flags...)...) // It may rightly fail.
	undone := work.Listed(old.dir)["refs/heads/main"] == work.Git("rev-parse", "main")
	knownbug.ShowsIf(t, "push-mirror-has-no-record", undone, "the rollback was undone")
}

func TestPushGoesOnAfterAForcedPassInAnotherWorkFolder(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release")
	work.Commit(nil)
	work.Git("push", old.dir, "main~:refs/heads/main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m, "release")
	w.run("mirror", "acme/web", old.dir, "--push", "--force")
	work.Commit(nil)
	work.Git("push", here, "main:release")
	if _, err := m.Pass(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	w.run("repo", "set", "acme/web", "public_read=true") // That makes the next pass list both sides.
	done, err := m.Pass(t.Context(), false)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.ShowsIf(t, "push-mirror-has-no-record", len(done.LeftAlone) > 0, "the forced branch is left alone")
	checkEqual(t, work, here, old.dir)
}

func TestPushGoesOnOnceStrayPushesAreUndone(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Commit(nil)
	work.Git("push", here, "main~:refs/heads/main")
	work.Git("push", here, "main")
	w.run(args...)
	work.Commit(nil)
	for _, stray := range []string{"main:main", "main~2:main"} {
		work.Git("push", "-f", old.dir, stray)
		w.fails("refs/heads/main", args...)
	}
	work.Git("reset", "--hard", "main~")
	work.Git("push", "-f", old.dir, "main")
	work.Commit(map[string]string{"later": "work"})
	work.Git("push", here, "main")
	w.run(args...)
	checkEqual(t, work, here, old.dir)
}

func TestPushGoesOnOnceTheSourcesTipIsPushedByHand(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Git("push", here, "main")
	w.run(args...)
	work.Commit(nil)
	work.Git("push", old.dir, "main")
	w.fails("refs/heads/main", args...)
	work.Commit(nil)
	work.Git("push", here, "main")
	work.Git("push", old.dir, "main")
	work.Commit(nil)
	work.Git("push", here, "main")
	_, _ = w.c.Kedge(append(args, w.flags...)...) // The refs show whether it failed.
	stuck := work.Listed(old.dir)["refs/heads/main"] != work.Git("rev-parse", "main")
	knownbug.ShowsIf(t, "push-mirror-stays-stuck-after-a-repair", stuck, "the repaired branch is left alone")
}
