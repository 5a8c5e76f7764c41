package admin_test

import (
	"fmt"
	"net/http"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/knownbug"
)

// The tests of this file show bugs that are open. Each moves to its subject's file once its bug is fixed.

func TestWithheldValuesStayWithheldAcrossAnUndelete(t *testing.T) {
	w, work := forgetful(t)
	old, commit := w.dropBranch(work)
	blob, reader := work.Git("rev-parse", "main:secret"), w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Read})
	w.run("mirror", "acme/web", old.url, "--finish")
	w.collect("acme/web")
	if ways := w.gives(reader, "acme/web", commit, blob); len(ways) > 0 {
		t.Fatalf("after a collection a reader gets it by %q", ways)
	}
	s := w.c.Servers[0]
	s.Stop()
	s.Flags = []string{"--retain", "24h"} // It then collects nothing by itself.
	s.Start()
	w.run("repo", "delete", "acme/web")
	w.run("repo", "undelete", "acme/web")
	ways := w.gives(reader, "acme/web", commit, blob)
	knownbug.ShowsIf(t, "dropped-values-are-not-all-withheld", len(ways) > 0, fmt.Sprintf("a reader gets it by %q", ways))
}

func TestLFSObjectOfAWithheldValueIsWithheld(t *testing.T) {
	w, work := forgetful(t)
	work.Git("checkout", "-b", "art")
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Git("checkout", "main")
	w.run("mirror", "acme/web", work.Dir)
	work.Git("branch", "-D", "art")
	w.run("mirror", "acme/web", work.Dir, "--finish")
	w.collect("acme/web")
	reader := w.c.Mint(auth.Grant{Repos: []string{"*"}, Access: auth.Read})
	status, _ := w.c.Servers[0].Do(http.MethodGet, "/acme/web.git/info/lfs/objects/"+oidOf("logo"), reader, nil)
	knownbug.ShowsIf(t, "dropped-values-are-not-all-withheld", status == http.StatusOK, fmt.Sprint("a reader gets ", status))
}
