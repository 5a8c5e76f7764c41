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
