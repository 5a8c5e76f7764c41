package lfs_test

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

// git-lfs adds ".git" to a remote's URL that does not end so.
func TestGitLFSFindsItsServerThroughEveryFormOfURL(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work, contents := withFiles(t, c, 1)
	for i, ending := range []string{"/active", "/active/", "/active/~", "/only/agent/4%2F", "/only/agent*"} {
		repo := fmt.Sprint("acme/web", i)
		if _, err := work.Try(nil, "push", c.Servers[0].Remote(repo)+ending, "main"); err != nil || served(c, repo, contents) != 1 {
			t.Errorf("a push through %s did not bring its object: %v", ending, err)
		}
	}
}
