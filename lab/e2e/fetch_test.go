package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// TestFetches goes through each way of fetching once. The upload package's tests
// compare the answers with stock Git's in depth.
func TestFetches(t *testing.T) {
	c := start(t, config{Servers: 3})
	for _, version := range []string{"0", "2"} {
		t.Run("v"+version, func(t *testing.T) {
			t.Parallel()
			name, protocol := "acme/v"+version, "--config=protocol.version="+version
			here, there := c.Servers[0].Remote(name), c.Servers[1].Remote(name)
			ann := c.Init(t)
			ann.Grow(2, 200, 130)
			ann.Git("push", "--mirror", here)
			ann.Git("reset", "--hard")

			full := c.Clone(t, protocol, there)
			blobless := c.Clone(t, protocol, "--filter=blob:none", there)
			shallow := c.Clone(t, protocol, "--depth=1", c.Servers[2].Remote(name))
			checkCount(t, shallow, 1)
			checkSays(t, blobless.Git("rev-list", "--objects", "--missing=print", "main"), "\n?")
			if blobless.Git("show", "main~40") != ann.Git("show", "main~40") {
				t.Error("lazy fetches brought something else")
			}
			shallow.Git("fetch", "--deepen=1")
			checkCount(t, shallow, 2)
			shallow.Git("fetch", "--unshallow")

			// With this many commits to offer, Git gzips its requests.
			for n := range 100 {
				full.Git("commit", "--allow-empty", "-m", fmt.Sprint(n))
			}
			tip := ann.Commit(files{"new": "1"})
			ann.Git("tag", "-m", "followed", "latest")
			ann.Git("push", here, "main", "latest")
			for _, clone := range []*repo{full, blobless, shallow} {
				clone.Git("fetch")
				clone.Git("fsck", "--strict")
				if clone.ID("origin/main") != tip || clone.ID("latest") != ann.ID("latest") {
					t.Error("the fetch missed the branch or its tag")
				}
			}

			byID := c.Init(t)
			byID.Git("config", "protocol.version", version)
			byID.Git("fetch", "--depth=1", there, ann.ID("main~7").String())
			byID.Git("fsck", "--strict")
			byID.Fails(strings.Repeat("12", 20), "fetch", there, strings.Repeat("12", 20))
			byID.Fails("not found", "fetch", c.Servers[1].Remote("acme/absent"))
		})
	}
}

func checkCount(t *testing.T, r *repo, commits int) {
	t.Helper()
	if got := r.Git("rev-list", "--count", "origin/main"); got != fmt.Sprint(commits) {
		t.Errorf("the clone has %s commits, want %d", got, commits)
	}
}

func TestReadsAreFreshWithoutGossip(t *testing.T) {
	c := start(t, config{Servers: 3, Flags: []string{"--gossip-loss=1"}})
	ann := c.Init(t)
	for n := range 30 {
		ann.Commit(files{"a": fmt.Sprint(n)})
		ann.Git("push", c.Servers[n%3].Remote("acme/web"), "main")
		checkRef(t, ann, c.Servers[(n+1)%3].Remote("acme/web"), "refs/heads/main", "main")
	}
}
