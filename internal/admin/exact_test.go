package admin_test

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestTokenWhoseIDLooksBadlyCopiedCanBeRevoked(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		keys, err := auth.ParseKeys(c.Secret)
		if err != nil {
			t.Fatal(err)
		}
		issue := func(id string) string {
			text, err := keys.Mint(auth.Grant{ID: id, Subject: "ci", Repos: []string{"*"}, Access: auth.Read, Expires: time.Now().Add(time.Hour)})
			if err != nil {
				t.Fatal(err)
			}
			return text
		}
		whole, byID := issue("token:7"), issue("<7@ci>")
		w.run("token", "revoke", whole)
		w.fails("--exact", "token", "revoke", "<7@ci>")
		w.run("token", "revoke", "<7@ci>", "--exact")
		c.Servers[0].Kill() // A server that was not told looks when it starts.
		c.Servers[0].Start()
		for _, token := range []string{whole, byID} {
			way{t, c, []string{"--server", c.Servers[0].URL, "--token", token}}.fails("revoked", "repo", "show", "acme/web")
		}
	})
}
