package lfs_test

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// Ann's upload stands for one that was meant for the deleted repository, and has long been on its way.
func TestStaleUploadIsNotShownThoughItsUploaderHasPushedSince(t *testing.T) {
	t.Parallel()
	c, work := reused(t, testcluster.Config{})
	s, ann, bob := c.Servers[0], c.Mint(auth.Grant{Subject: "ann"}), stranger(c)
	work.Commit(map[string]string{"planted.txt": pointerTo("secret")})
	work.Git("push", testcluster.WithToken(s.Remote("acme/web"), bob), "main")
	work.Git("push", testcluster.WithToken(s.Remote("acme/web"), ann), "main~:refs/heads/ann")
	s.Do(http.MethodPut, "/acme/web.git/info/lfs/objects/"+oidOf("secret"), ann, strings.NewReader("secret"))
	knownbug.ShowsIf(t, "stale-lfs-upload-passes-for-a-repair", servedTo(c, bob, "acme/web", []string{"secret"}) > 0, "Bob is given Ann's object")
}
