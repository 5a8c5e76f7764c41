package upload_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/gittest"
)

// deepen fails if the client loses a commit, and returns how many it gains.
func deepen(t *testing.T, client *gittest.Repo, version string, by int) int {
	t.Helper()
	before := strings.Fields(client.Git("rev-list", "--all"))
	client.Git("-c", "protocol.version="+version, "fetch", fmt.Sprint("--deepen=", by))
	after := strings.Fields(client.Git("rev-list", "--all"))
	if lost := slices.DeleteFunc(slices.Clone(before), func(id string) bool { return slices.Contains(after, id) }); len(lost) > 0 {
		t.Fatalf("--deepen=%d lost %d of %d commits", by, len(lost), len(before))
	}
	client.Git("fsck", "--no-dangling")
	return len(after) - len(before)
}

func TestDeepenAcrossAMerge(t *testing.T) {
	origin := gittest.New(t)
	commit := func(names ...string) {
		for _, name := range names {
			origin.Git("commit", "--allow-empty", "-m", name)
		}
	}
	commit("one", "two", "three")
	origin.Git("switch", "-c", "side")
	commit("four", "five")
	origin.Git("switch", "main")
	origin.Git("merge", "--no-ff", "side")
	h := newHost(t, origin)
	h.publish()
	for _, version := range []string{"0", "2"} {
		client := gittest.New(t)
		client.Git("remote", "add", "-t", "main", "origin", h.url)
		client.Git("fetch", "--depth=3")
		if gained := deepen(t, client, version, 1); gained != 1 {
			t.Errorf("v%s gained %d commits", version, gained)
		}
	}
}

// Branches of different depths are where counting from the nearest end would cut.
func TestDeepenNeverShortens(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, origin := rand.New(rand.NewPCG(seed, 2)), newOrigin(t, seed+9, 80)
			h, client := pushedHost(t, origin), gittest.New(t)
			client.Git("remote", "add", "--no-tags", "-t", "main", "-t", "old", "origin", h.url)
			client.Git("fetch", "--depth=1", "origin", "main")
			client.Git("fetch", "--depth=12", "origin", "old")
			gained := 0
			for range 5 {
				gained += deepen(t, client, fmt.Sprint(seed%2*2), 1+random.IntN(3))
			}
			if gained < 5 {
				t.Errorf("gained only %d commits", gained)
			}
		})
	}
}

func TestDeepenInProtocolV0IsRefusedRatherThanShorten(t *testing.T) {
	h, client := pushedHost(t, newOrigin(t, 1, 200)), gittest.New(t)
	client.Git("remote", "add", "--no-tags", "-t", "main", "origin", h.url)
	// A whole branch has no shallow commit that would give it away.
	client.Git("fetch", "origin", "old:old")
	client.Git("fetch", "--depth=1", "origin", "main")
	refusals := 0
	for range 8 {
		before := strings.Fields(client.Git("rev-list", "old"))
		_, err := client.Try(nil, "-c", "protocol.version=0", "fetch", "--deepen=3")
		if after := strings.Fields(client.Git("rev-list", "old")); len(after) < len(before) {
			t.Fatalf("old went from %d commits to %d", len(before), len(after))
		}
		if err != nil {
			refusals++
			if !strings.Contains(err.Error(), "protocol.version=2") {
				t.Fatal(err)
			}
			deepen(t, client, "2", 3)
		}
	}
	if refusals == 0 {
		t.Error("the boundary never fell within the other branch")
	}
}

func TestDeepenSparesRefsThatAreNotFetched(t *testing.T) {
	h := pushedHost(t, newOrigin(t, 1, 200))
	for _, version := range []string{"0", "2"} {
		client := gittest.New(t)
		client.Git("remote", "add", "--no-tags", "-t", "main", "origin", h.url)
		client.Git("fetch", "--depth=1", "origin", "main")
		client.Git("fetch", "--depth=30", "origin", "old:old")
		for range 8 {
			deepen(t, client, version, 3)
		}

		tagged := gittest.New(t)
		tagged.Git("remote", "add", "origin", h.url)
		tagged.Git("fetch", "--depth=3", "--tags")
		if gained := deepen(t, tagged, version, 2); gained == 0 {
			t.Errorf("v%s gained nothing in a clone with tags", version)
		}
	}
}
