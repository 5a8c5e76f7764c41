package e2e

import (
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
)

func TestLatePushToAURLThatAsksForNoPositionIsRefused(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote+"/~", "main:topic")
	late := holdPost(t, c, r, ":topic")
	late.request = seal.ReplaceAll(late.request, []byte("/~/"))
	r.Git("push", remote+"/~", ":topic")
	r.Git("push", remote+"/~", "main:topic")
	late.sendOn(late.upstream)
	knownbug.ShowsIf(t, "unread-request", r.Listed(remote)["refs/heads/topic"] == "", "the late push has deleted the branch")
}

func TestPushThroughTheActiveViewDeletesNoRefThatAPruneDropped(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	active := remote + "/active"
	r := seed(t, c, remote, files{"f": "1"})
	createRefs(t, c, "acme/web", "refs/heads/idle/%d", 5000, r.ID("main"))
	r.Git("push", active, "main:busy")
	pruned := c.Clone(t, "--bare", active) // It has what a prune would leave.
	pruned.Fails("fetch it by name first", "push", "--mirror", active)

	r.Git("push", active, ":busy")
	r.Git("fetch", active, "idle/1")
	r.Git("push", active, ":idle/1")
	r.Git("push", remote+"/only/refs", ":idle/2")
	if n := len(r.Listed(remote)); n < 4999 {
		t.Errorf("only %d refs are left", n)
	}
}
