package upload_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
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

// The merge has a parent that is left out, so the clone ends there. The second commit has one too, and is behind it.
func TestCloneThatIsCutAtAMergeCanBeDeepened(t *testing.T) {
	origin := gittest.New(t)
	var script strings.Builder
	for i, parents := range []string{"", "from :1\n", "from :2\n", "from :3\nmerge :1\n", "from :4\n"} {
		fmt.Fprintf(&script, "commit refs/heads/main\nmark :%d\ncommitter Ann <ann@example.com> %d +0000\ndata 0\n%s\n", i+1, 1700000000+100*i, parents)
	}
	origin.Pipe([]byte(script.String()), "fast-import", "--quiet")
	origin.Git("tag", "first", "main~4")
	h := newHost(t, origin)
	h.publish()
	for _, version := range []string{"0", "2"} {
		for _, cut := range []string{"--shallow-since=1700000050 +0000", "--shallow-exclude=first"} {
			for _, more := range []string{"--unshallow", "--depth=9", "--deepen=9"} {
				client := gittest.New(t)
				client.Git("config", "protocol.version", version)
				client.Git("remote", "add", "--no-tags", "-t", "main", "origin", h.url)
				client.Git("fetch", cut)
				if got := client.Git("rev-list", "--all", "--count"); got != "2" {
					t.Fatalf("v%s, %s: got %s commits, want 2", version, cut, got)
				}
				if _, err := client.Try(nil, "fetch", more); err != nil {
					t.Errorf("v%s, %s, %s: %v", version, cut, more, err)
				} else if got := client.Git("rev-list", "--all", "--count"); got != "5" {
					t.Errorf("v%s, %s, %s: got %s commits, want 5", version, cut, more, got)
				}
			}
		}
	}
}

// Branches of different depths are where counting from the nearest end would cut.
func TestDeepenNeverShortensInProtocolV2(t *testing.T) {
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
				gained += deepen(t, client, "2", 1+random.IntN(3))
			}
			if gained < 5 {
				t.Errorf("gained only %d commits", gained)
			}
		})
	}
}

func TestDeepenInProtocolV2SparesRefsThatAreNotFetched(t *testing.T) {
	h := pushedHost(t, newOrigin(t, 1, 200))
	const main, shallow, whole = "--depth=1 origin main", "--depth=30 origin old:old", "origin old:old"
	for _, fetches := range [][]string{{main, shallow}, {shallow, main}, {whole, main}} {
		client := gittest.New(t)
		client.Git("remote", "add", "--no-tags", "-t", "main", "origin", h.url)
		for _, fetch := range fetches {
			client.Git(strings.Fields("fetch " + fetch)...)
		}
		for range 8 {
			deepen(t, client, "2", 3)
		}
	}

	tagged := gittest.New(t)
	tagged.Git("remote", "add", "origin", h.url)
	tagged.Git("fetch", "--depth=3", "--tags")
	if gained := deepen(t, tagged, "2", 2); gained == 0 {
		t.Error("a clone with tags gained nothing")
	}
}

// lineOf returns a host whose branch main has n commits in a line, and a client that has the last.
func lineOf(t *testing.T, n int) (*host, *gittest.Repo) {
	origin, client := gittest.New(t), gittest.New(t)
	for range n {
		origin.Commit(nil)
	}
	h := newHost(t, origin)
	h.publish()
	client.Git("remote", "add", "-t", "main", "origin", h.url)
	client.Git("fetch", "--depth=1")
	return h, client
}

func TestDeepenInProtocolV0IsNotRefusedForATagWithItsHistory(t *testing.T) {
	h, client := lineOf(t, 10)
	h.origin.Git("tag", "v1", "main~2")
	h.publish()
	client.Git("fetch", "--tags")
	client.Git("-c", "protocol.version=0", "fetch", "--deepen=3")
	if got := client.Git("rev-list", "--count", "origin/main"); got != "4" {
		t.Errorf("main has %s commits, want 4", got)
	}
}

func TestDeepenAfterAMergeOfAnOldBranchSendsLittle(t *testing.T) {
	// The merge, the side branch, and the commit before each of its parents. In protocol v0 the client
	// cannot be told from one that has fetched the merge, so it gets all that such a one has.
	for version, want := range map[string]int{"0": 18, "2": 4} {
		h, client := lineOf(t, 20)
		h.origin.Git("switch", "-c", "side", "main~5")
		h.origin.Commit(map[string]string{"side": ""})
		h.origin.Git("switch", "main")
		h.origin.Git("merge", "--no-ff", "side")
		h.publish()
		if gained := deepen(t, client, version, 1); gained != want {
			t.Errorf("v%s gained %d commits, want %d", version, gained, want)
		}
	}
}

// This client sends the same first request as that of the test above, which is why that one is sent so much in protocol v0.
func TestDeepenKeepsAFetchedMergeOfAnOldBranch(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"0", "2"} {
		h, client := lineOf(t, 20)
		h.origin.Git("switch", "-c", "side", "main~5")
		h.origin.Commit(map[string]string{"side": ""})
		h.origin.Git("switch", "main")
		h.origin.Git("merge", "--no-ff", "side")
		h.publish()
		client.Git("fetch")
		if gained := deepen(t, client, version, 1); gained != 1 {
			t.Errorf("v%s gained %d commits, want 1", version, gained)
		}
	}
}

// tangle adds commits to four branches, which fork from and merge any of the earlier commits.
func tangle(origin *gittest.Repo, random *rand.Rand, count int) {
	commits := strings.Fields(origin.Git("rev-list", "--all"))
	var script []byte
	tips := map[string]string{}
	for line := range strings.Lines(origin.Git("for-each-ref", "--format=%(refname) %(objectname)")) {
		name, id, _ := strings.Cut(strings.TrimSpace(line), " ")
		tips[name] = id
	}
	for mark := 1; mark <= count; mark++ {
		ref := "refs/heads/" + []string{"main", "main", "a", "b", "c"}[random.IntN(5)]
		earlier := func() string { return commits[random.IntN(len(commits))] }
		script = fmt.Appendf(script, "commit %s\nmark :%d\ncommitter A <a@b> %d +0000\ndata 0\nfrom %s\n",
			ref, mark, 1700000001+len(commits), cmp.Or(tips[ref], earlier()))
		if random.IntN(5) == 0 {
			script = fmt.Appendf(script, "merge %s\n", earlier())
		}
		tips[ref] = fmt.Sprint(":", mark)
		commits = append(commits, tips[ref])
	}
	origin.Pipe(script, "fast-import", "--quiet")
}

// twinOf returns a copy of a client that fetches from stock Git.
func twinOf(t *testing.T, client *gittest.Repo, h *host) *gittest.Repo {
	twin := gittest.New(t)
	dir := filepath.Join(twin.Dir, ".git")
	if err := errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(filepath.Join(client.Dir, ".git")))); err != nil {
		t.Fatal(err)
	}
	twin.Git("remote", "set-url", "origin", h.stockURL)
	return twin
}

// Every deepening succeeds, takes nothing from the branches that it fetches, and leaves the client sound. It gives
// the same refs as stock Git does, and all the commits. Versions before 2.55 count in another way, and are not compared.
func TestDeepenInProtocolV0KeepsWhatItFetches(t *testing.T) {
	countsAlike := countsFromNearest(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, origin := rand.New(rand.NewPCG(seed, 3)), gittest.New(t)
			origin.Commit(nil)
			tangle(origin, random, 120)
			h := newHost(t, origin)
			h.publish()
			client := gittest.New(t)
			client.Git("config", "protocol.version", "0")
			client.Git("remote", "add", "-t", "main", "origin", h.url)
			do := func(command string) { client.Git(strings.Fields(command)...) }
			do(fmt.Sprint("fetch --depth ", 1+random.IntN(3)))
			for range 6 {
				branch := []string{"a", "b", "c"}[random.IntN(3)]
				other := fmt.Sprintf(" origin +%s:refs/remotes/origin/%[1]s", branch)
				switch random.IntN(4) {
				case 0:
					do(fmt.Sprint("fetch --depth ", 1+random.IntN(8), other))
				case 1:
					do("fetch" + other)
				case 2:
					tangle(origin, random, 8)
					h.publish()
				}
				by, kind := 1+random.IntN(3), random.IntN(3)
				// Git leaves out a ref that is up to date, if it asks for any other.
				fetched := "rev-list --ignore-missing origin/" + []string{"main", branch, "main"}[kind]
				before, tips := strings.Fields(client.Git(strings.Fields(fetched)...)), client.Git("for-each-ref")
				command := fmt.Sprint("fetch --deepen ", by, []string{"", other, other + " main"}[kind])
				var twin *gittest.Repo
				if countsAlike {
					twin = twinOf(t, client, h)
					twin.Git(strings.Fields(command)...)
				}
				do(command)
				if twin != nil {
					ours, stock := client.Git("rev-list", "--all"), strings.Fields(twin.Git("rev-list", "--all"))
					lacks := slices.ContainsFunc(stock, func(id string) bool { return !strings.Contains(ours, id) })
					if lacks || twin.Git("for-each-ref") != client.Git("for-each-ref") {
						t.Fatalf("%s gave less than stock Git does", command)
					}
				}
				after := client.Git(strings.Fields(fetched)...)
				// A branch that moves can pass a shallow commit of another, and then any fetch leaves it shorter.
				moved := client.Git("for-each-ref") != tips
				if !moved && slices.ContainsFunc(before, func(id string) bool { return !strings.Contains(after, id) }) {
					t.Fatalf("%s lost commits", fetched)
				}
				do("fsck --no-dangling")
			}
		})
	}
}

// Git stops naming its commits after about 500, so the server never hears of the older branches.
func TestDeepenSparesBranchesThatTheClientHasNotNamed(t *testing.T) {
	t.Parallel()
	origin, now := gittest.New(t), 1700000000
	origin.Commit(nil)
	h := newHost(t, origin)
	grow := func(from string, commits int) {
		var script []byte
		for branch := range 40 {
			name := fmt.Sprint("refs/heads/topic/", branch)
			script = fmt.Appendf(script, "reset %s\nfrom %s^0\n", name, cmp.Or(from, name))
			for range commits {
				now += 60
				script = fmt.Appendf(script, "commit %s\ncommitter A <a@b> %d +0000\ndata 0\n", name, now)
			}
		}
		origin.Pipe(script, "fast-import", "--quiet")
		h.publish()
	}
	grow("main", 10)
	clients := map[string]*gittest.Repo{"0": gittest.New(t), "2": gittest.New(t)}
	for _, client := range clients {
		client.Git("remote", "add", "-t", "topic/*", "origin", h.url)
		client.Git("fetch", "--depth=5")
	}
	grow("", 30)
	for version, client := range clients {
		client.Git("fetch")
		client.Git("fetch", "--depth=1", "origin", "topic/0") // Git counts from the nearest end.
		if gained := deepen(t, client, version, 1); gained == 0 {
			t.Errorf("v%s gained nothing", version)
		}
	}
}

// A server cannot know of a ref that the client neither fetches nor names. In v0 the first request settles the boundary.
// In v2 Git names its newest commits first, and gives up after about 500 once any has been acknowledged.
func TestDeepenCutsOtherRefsAsStockGitDoes(t *testing.T) {
	t.Parallel()
	for version, topics := range map[string]int{"0": 0, "2": 600} {
		h, _ := lineOf(t, 10)
		h.origin.Git("tag", "v1", "main~2")
		var script []byte
		for i := range topics {
			script = fmt.Appendf(script, "commit refs/heads/topic/%d\ncommitter A <a@b> %d +0000\ndata 0\nfrom main^0\n", i, 4000000000+i)
		}
		h.origin.Pipe(script, "fast-import", "--quiet")
		h.publish()
		var counts []string
		for _, url := range []string{h.url, h.stockURL} {
			client := gittest.New(t)
			client.Git("remote", "add", "-t", "main", "origin", url)
			client.Git("fetch", "--depth=1")
			client.Git("fetch", "--tags", "origin", "refs/heads/topic/*:refs/remotes/topic/*")
			client.Git("-c", "protocol.version="+version, "fetch", "--deepen=3")
			counts = append(counts, client.Git("rev-list", "--count", "v1"))
			client.Git("fetch", "--unshallow")
			if got := client.Git("rev-list", "--count", "v1"); got != "8" {
				t.Errorf("v%s: after --unshallow the tag has %s commits; want all 8", version, got)
			}
		}
		if counts[0] != counts[1] {
			t.Errorf("v%s: the tag has %s commits; want %s, as from stock Git", version, counts[0], counts[1])
		}
	}
}

// Scripts give the epoch for "no date yet". It is sent as a zero.
func TestShallowSinceTheEpochBringsAllHistory(t *testing.T) {
	h := pushedHost(t, newOrigin(t, 1, 80))
	for _, version := range []string{"0", "2"} {
		p := newPair(t, h, version)
		p.do("clone --depth 1")
		p.do("fetch --shallow-since=1970-01-01T00:00:00Z")
	}
}
