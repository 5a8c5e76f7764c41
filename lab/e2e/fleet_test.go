package e2e

import (
	"fmt"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/dev/standin/control"
)

// With over 16 servers, a zone has groups of owners, and feeds pass through other servers.
func TestFleetLosesAThirdWhichReturnsAtOnce(t *testing.T) {
	long.Test(t)
	const servers, name = 18, "acme/web"
	c := start(t, config{Servers: servers})
	ann := seed(t, c, c.Servers[0].Remote(name), files{"large": noise(2 << 20)})
	if err := c.Store.SetLimits(t.Context(), control.Limits{PrefixReads: 200}); err != nil {
		t.Fatal(err)
	}
	var branches []string
	pushAtOnce := func(round string, through []*server) {
		var pushes sync.WaitGroup
		for _, s := range through {
			branch := fmt.Sprint("refs/heads/", round, "/", s.Name)
			branches = append(branches, branch)
			pushes.Go(func() { ann.Git("push", s.Remote(name), "main:"+branch) })
		}
		pushes.Wait()
	}
	ann.Commit(files{"small": "1"})
	pushAtOnce("before", c.Servers)

	lost, left := c.Servers[:servers/3], c.Servers[servers/3:]
	for _, s := range lost {
		s.Kill()
		s.Wipe()
	}
	pushAtOnce("without", left)

	var starts sync.WaitGroup
	for _, s := range lost {
		starts.Go(s.Start)
	}
	pushAtOnce("meanwhile", left)
	starts.Wait()
	pushAtOnce("after", c.Servers)

	want := ann.ID("main").String()
	for _, s := range c.Servers {
		listed := ann.Listed(s.Remote(name))
		for _, branch := range branches {
			if listed[branch] != want {
				t.Errorf("%s lists %s at %q, want %s", s.Name, branch, listed[branch], want)
			}
		}
	}
	for _, s := range lost {
		c.Clone(t, s.Remote(name)).Git("fsck")
	}
}
