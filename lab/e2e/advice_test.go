package e2e

import (
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/long"
)

var advisedCommand = regexp.MustCompile(`(?:with:|run) git ([\w .=-]+)`)

// advice returns the arguments of the Git command that a refusal advises.
func advice(t *testing.T, said string) []string {
	t.Helper()
	found := advisedCommand.FindStringSubmatch(said)
	if found == nil {
		t.Fatalf("want a command to be advised by %s", said)
	}
	return strings.Fields(found[1])
}

// Where Git's deltas come from decides which of its settings stop them.
func TestAdviceForAPackThatExpandsTooFarWorks(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	large := noise(33 << 20)
	ann := seed(t, c, c.Servers[0].Remote("acme/loose"), files{"large": large})
	for i := range 4 { // The file shrinks, so that a repack too makes the first version the base.
		ann.Commit(files{"large": large[i+1:]})
	}
	follow := func(name string) {
		remote := c.Servers[0].Remote(name)
		said := ann.Fails("to store; push it in parts", "push", remote, "main")
		ann.Git(append(advice(t, said), remote, "main")...)
		checkRef(t, ann, remote, "refs/heads/main", "main")
	}
	follow("acme/loose")

	parts := c.Servers[0].Remote("acme/parts")
	for _, rev := range []string{"main~4", "main~2", "main"} {
		ann.Git("push", parts, rev+":refs/heads/main")
	}

	ann.Git("repack", "-adf", "--write-bitmap-index")
	ann.Git("push", c.Servers[0].Remote("acme/packed"), "main~4:refs/heads/main")
	follow("acme/packed")
}

func TestAdviceForAShallowCloneWorks(t *testing.T) {
	c := start(t, config{})
	from, to := c.Servers[0].Remote("acme/web"), c.Servers[0].Remote("acme/app")
	ann := seed(t, c, from, files{"a": "1"})
	ann.Commit(files{"a": "2"})
	ann.Git("push", from, "main")
	bob := c.Clone(t, "--depth=1", from)
	bob.Git(advice(t, bob.Fails("shallow", "push", to, "main"))...)
	bob.Git("push", to, "main")
}
