package admin_test

import (
	"slices"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// revoke requires a confirmation, except through the bucket, where no server can be asked for one.
func (w way) revoke(args ...string) {
	w.t.Helper()
	if args = append([]string{"token", "revoke"}, args...); slices.Contains(w.flags, "--bucket") {
		w.incomplete("with --server", args...)
	} else {
		w.run(args...)
	}
}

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
		w.revoke(whole + " \r") // as a file may have it
		w.fails("--exact", "token", "revoke", "<7@ci>")
		w.revoke("<7@ci>", "--exact")
		c.Servers[0].Kill() // A server that was not told looks when it starts.
		c.Servers[0].Start()
		for _, token := range []string{whole, byID} {
			way{t, c, []string{"--server", c.Servers[0].URL, "--token", token}}.fails("revoked", "repo", "show", "acme/web")
		}
	})
}
