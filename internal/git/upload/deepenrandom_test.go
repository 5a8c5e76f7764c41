package upload_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/gittest"
)

var deepenSeeds = flag.Uint64("deepen-seeds", 8, "how many histories TestDeepenAgainstStockGit tries")

// countsFromNearest reports whether stock Git's server deepens from the nearest shallow commit. Before 2.55 it counted from each.
func countsFromNearest(t *testing.T) bool {
	var major, minor int
	fmt.Sscanf(gittest.New(t).Git("version"), "git version %d.%d", &major, &minor)
	return major > 2 || minor >= 55
}

// asDepth returns the option that asks an older server for what --deepen means to a newer one.
func asDepth(origin, client *gittest.Repo, branch string, by int) (option string, ok bool) {
	parents := map[string][]string{}
	for line := range strings.Lines(origin.Git("rev-list", "--parents", branch)) {
		ids := strings.Fields(line)
		parents[ids[0]] = ids[1:]
	}
	shallow, level := readFile(client, ".git/shallow"), []string{origin.Git("rev-parse", branch)}
	for depth := 1; len(level) > 0; depth++ {
		var next []string
		for _, id := range level {
			if strings.Contains(shallow, id) {
				return fmt.Sprint("--depth=", depth+by), true
			}
			next = append(next, parents[id]...)
			delete(parents, id)
		}
		level = next
	}
	return "", false
}

// A deepening leaves all the commits that stock Git's does. Any others are those that the client held, and stock Git cuts off.
// In protocol v0 the server cannot tell a client from one that has just fetched, so that one's commits count too.
func TestDeepenAgainstStockGit(t *testing.T) {
	isCurrent := countsFromNearest(t)
	for seed := range *deepenSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, origin, client := rand.New(rand.NewPCG(seed, 4)), gittest.New(t), gittest.New(t)
			origin.Commit(nil)
			tangle(origin, random, 300)
			h := newHost(t, origin)
			h.publish()
			version := fmt.Sprint(seed % 2 * 2)
			client.Git("config", "protocol.version", version)
			client.Git("remote", "add", "origin", h.url)
			branches := []string{"main", "a", "b", "c"}
			for _, branch := range branches {
				client.Git("fetch", fmt.Sprint("--depth=", 1+random.IntN(5)), "origin", branch)
			}
			for range 8 {
				if random.IntN(3) == 0 {
					tangle(origin, random, 8)
					h.publish()
				}
				branch, by := branches[random.IntN(len(branches))], 1+random.IntN(3)
				deepen := fmt.Sprint("--deepen=", by)
				option, ok := asDepth(origin, client, branch, by)
				if isCurrent {
					option = deepen
				} else if !ok {
					continue
				}
				twin, holder := twinOf(t, client, h), twinOf(t, client, h)
				if version == "0" {
					holder.Git("fetch", "origin", branch)
				}
				held := holder.Git("cat-file", "--batch-all-objects", "--batch-check")
				twin.Git("fetch", option, "origin", branch)
				client.Git("fetch", deepen, "origin", branch)
				ours, stock := client.Git("rev-list", "--all"), twin.Git("rev-list", "--all")
				missing := slices.DeleteFunc(strings.Fields(stock), func(id string) bool { return strings.Contains(ours, id) })
				extra := slices.DeleteFunc(strings.Fields(ours), func(id string) bool {
					return strings.Contains(stock, id) || strings.Contains(held, id)
				})
				if len(missing)+len(extra) > 0 {
					t.Fatalf("%s of %s left %d commits fewer than stock Git, and %d more", deepen, branch, len(missing), len(extra))
				}
			}
			client.Git("fsck", "--no-dangling")
		})
	}
}
