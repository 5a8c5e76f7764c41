package admin_test

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestForcePushCanBeUndoneAfterAnUndelete(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w, work := c.Servers[0], viaServer(t, c), c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Commit(map[string]string{"a": "2"})
	work.Git("push", s.Remote("acme/web"), "main")
	before := fmt.Sprint(result[api.Repo](w, "repo", "show", "acme/web").Position)
	work.Git("push", "--force", s.Remote("acme/web"), "main~1:refs/heads/main")
	deletion := fmt.Sprint(result[api.Logged](w, "repo", "delete", "acme/web").Position)
	w.run("export", "acme/web", t.TempDir(), "--at", before)
	w.run("repo", "undelete", "acme/web")
	w.run("repo", "gc", "acme/web")

	// The way round that the refusal names: the objects are kept, for whoever knows the id.
	w.run("repo", "undelete", "acme/web", "--deletion", deletion, "--as", "acme/old")
	c.Init(t).Git("fetch", s.Remote("acme/old"), strings.TrimSpace(work.Git("rev-parse", "main")))

	_, wrong := c.Kedge(append([]string{"repo", "restore", "acme/web", "main", "--at", before}, w.flags...)...)
	if wrong != nil && !strings.Contains(wrong.Error(), "by its id") {
		t.Fatalf("got %v, want the refusal to name the way round", wrong)
	}
	knownbug.Shows(t, "undo-after-undelete", wrong)
}
