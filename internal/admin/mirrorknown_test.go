package admin_test

import (
	"testing"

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
