package lfs_test

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestPurgedObjectIsNeitherServedNorTakenAgain(t *testing.T) {
	t.Parallel()
	const secret = "the passwords of all our users"
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	admin(t, c, "repo", "create", "acme/app")
	put(t, c.Servers[0], c.Token, "acme/app", secret, http.StatusOK)
	get(t, c.Servers[1], c.Token, "acme/app", secret, http.StatusOK)
	admin(t, c, "repo", "purge", "acme/app", git.Hash(git.TypeBlob, []byte(pointerTo(secret))).String())
	wantRefused := func() {
		t.Helper()
		get(t, c.Servers[1], c.Token, "acme/app", secret, http.StatusNotFound)
		put(t, c.Servers[1], c.Token, "acme/app", secret, http.StatusUnprocessableEntity)
		for _, operation := range []string{"upload", "download"} {
			_, body := c.Servers[1].Do("POST", "/acme/app.git/info/lfs/objects/batch", c.Token, batchOf(operation, secret), "Content-Type", mediaType)
			if !strings.Contains(body, "has been purged") || strings.Contains(body, "href") {
				t.Errorf("a batch to %s it is answered with %s", operation, body)
			}
		}
	}
	wantRefused()
	admin(t, c, "repo", "delete", "acme/app")
	admin(t, c, "repo", "create", "acme/app")
	wantRefused()
}
