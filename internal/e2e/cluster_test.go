package e2e

import (
	"testing"

	"kedge.dev/kedge/internal/e2e/testcluster"
)

func TestTLS(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2, TLS: true})
	ann := c.Init(t)
	id := ann.Commit(map[string]string{"a": "1"})
	ann.Git("push", c.Servers[0].Remote("acme/web"), "main")
	if c.Clone(t, c.Servers[1].Remote("acme/web")).ID("HEAD") != id {
		t.Error("the clone is not what was pushed")
	}
}
