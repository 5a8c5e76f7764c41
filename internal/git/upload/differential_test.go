package upload_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/gittest"
)

// newOrigin returns a history with merges, skewed dates, a submodule, a second
// root, and tags of commits, tags, trees and blobs.
func newOrigin(t testing.TB, seed uint64, commits int) *gittest.Repo {
	origin := gittest.New(t)
	origin.Grow(seed, 200, commits)
	origin.Git("tag", "-am", "inner", "inner", "main~3")
	origin.Git("tag", "-am", "outer", "outer", "inner")
	origin.Git("tag", "-d", "inner")
	origin.Git("tag", "-am", "tip", "tip", "main")
	origin.Git("tag", "-am", "tree", "tree", "main~9:src/d1")
	origin.Git("tag", "-am", "blob", "blob", "main:src/d0/e0/file0.go")
	origin.Git("tag", "light", "main~12")
	origin.Git("branch", "old", "main~20")
	origin.Git("branch", "orphan", origin.Git("commit-tree", "-m", "orphan", "main~5:src/d2"))
	return origin
}

// A pair is two clients that do the same things, one against Kedge and one
// against stock Git.
type pair struct {
	t            *testing.T
	host         *host
	version      string
	kedge, stock *gittest.Repo
}

func newPair(t *testing.T, h *host, version string) *pair {
	return &pair{t, h, version, &gittest.Repo{}, &gittest.Repo{}}
}

// do runs a command in both clients, and compares them. What follows a bar is run
// against stock Git instead, since older servers get --deepen wrong.
func (p *pair) do(command string) {
	p.t.Helper()
	commands := strings.Split(command, "|")
	var errs [2]error
	for i, url := range []string{p.host.url, p.host.stockURL} {
		client, args := []*gittest.Repo{p.kedge, p.stock}[i], append([]string{
			"-c", "protocol.version=" + p.version, "-c", "transfer.fsckObjects=true", "-c", "transfer.unpackLimit=1",
		}, strings.Fields(commands[i%len(commands)])...)
		if strings.HasPrefix(command, "clone") {
			*client = *gittest.New(p.t)
			if err := os.RemoveAll(filepath.Join(client.Dir, ".git")); err != nil {
				p.t.Fatal(err)
			}
			args = append(args, "--template=", "--no-checkout", url, ".")
		}
		_, errs[i] = client.Try(nil, args...)
	}
	if errs[0] != nil || errs[1] != nil {
		p.t.Fatalf("%s:\nKedge: %v\nstock: %v", command, errs[0], errs[1])
	}
	p.compare(command, "refs", func(r *gittest.Repo) string { return r.Git("for-each-ref") })
	p.compare(command, "shallow file", p.shallowFile)
	p.compare(command, "HEAD", func(r *gittest.Repo) string { return readFile(r, ".git/HEAD") })
	p.compare(command, "objects", func(r *gittest.Repo) string {
		return r.Git("cat-file", "--batch-all-objects", "--batch-check")
	})
	p.kedge.Git("fsck", "--strict", "--no-dangling")
	checkNoDuplicates(p.t, p.kedge)
}

// shallowFile leaves out the commits that stock Git's server calls shallow and never sends. Kedge must name none of those.
func (p *pair) shallowFile(r *gittest.Repo) string {
	file := readFile(r, ".git/shallow")
	if r != p.stock || file == "" {
		return file
	}
	held := r.Git("cat-file", "--batch-all-objects", "--batch-check")
	lacks := func(line string) bool { return !strings.Contains(held, strings.TrimSpace(line)+" commit") }
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(file)), lacks), "")
}

func (p *pair) compare(command, what string, get func(*gittest.Repo) string) {
	p.t.Helper()
	got, want := strings.Split(get(p.kedge), "\n"), strings.Split(get(p.stock), "\n")
	extra := slices.DeleteFunc(slices.Clone(got), func(line string) bool { return slices.Contains(want, line) })
	missing := slices.DeleteFunc(want, func(line string) bool { return slices.Contains(got, line) })
	if len(extra)+len(missing) > 0 {
		p.t.Fatalf("after %s, %s: %d extra %q, %d missing %q",
			command, what, len(extra), extra[:min(len(extra), 5)], len(missing), missing[:min(len(missing), 5)])
	}
}

func readFile(r *gittest.Repo, name string) string {
	data, _ := os.ReadFile(filepath.Join(r.Dir, name)) // Absent is empty.
	return string(data)
}

func checkNoDuplicates(t testing.TB, r *gittest.Repo) {
	t.Helper()
	indexes, _ := filepath.Glob(filepath.Join(r.Dir, ".git/objects/pack/*.idx"))
	for _, index := range indexes {
		data, err := os.ReadFile(index)
		if err != nil {
			t.Fatal(err)
		}
		seen := map[string]bool{}
		for line := range strings.Lines(string(r.Pipe(data, "show-index"))) {
			id := strings.Fields(line)[1]
			if seen[id] {
				t.Fatalf("%s is in a pack twice", id)
			}
			seen[id] = true
		}
	}
}

// pushedHost stores its origin as a live repository would: one pack with deltas
// on newer versions, then thin packs with deltas on older ones. The first few have graphs.
func pushedHost(t testing.TB, origin *gittest.Repo) *host {
	h := newHost(t, origin)
	for _, back := range []int{40, 25, 12, 6, 5, 4, 3, 2, 1} {
		h.store(fmt.Sprint("main~", back))
	}
	h.publish()
	h.derive("main~3")
	h.addGraphs(0, 5)
	return h
}

func TestAgainstStockGit(t *testing.T) {
	origin := newOrigin(t, 1, 200)
	h := pushedHost(t, origin)
	since := func(rev string) string { return "--shallow-since=" + origin.Git("log", "-1", "--format=%ct", rev) }
	const all = " origin +refs/heads/*:refs/remotes/origin/*"
	const main = " origin main:refs/remotes/origin/main"
	byID := " origin " + origin.Git("rev-parse", "main~7")
	for name, commands := range map[string][]string{
		"full":            {"clone", "fetch"},
		"mirror":          {"clone --single-branch -b orphan", "fetch origin refs/*:refs/copy/*"},
		"behind":          {"clone --single-branch -b old", "fetch" + byID, "fetch" + main, "fetch --tags" + all},
		"ahead":           {"clone --single-branch --no-tags", "fetch" + all},
		"by tag":          {"clone --depth 1 -b outer", "fetch --depth 1" + main},
		"depth":           {"clone --depth 1", "fetch --depth 4", "fetch --deepen 7", "fetch --depth 2", "fetch --unshallow"},
		"depth of all":    {"clone --depth 3 --no-single-branch --no-tags", "fetch --deepen 2|fetch --depth 5", "fetch --depth 1000"},
		"depth with tags": {"clone --depth 3 --no-single-branch", "fetch --depth 5", "fetch --depth 1000"},
		"shallow behind":  {"clone --depth 1 -b old", "fetch --depth 1" + byID, "fetch" + main},
		"shallow ahead":   {"clone --depth 1", "fetch origin old:old"},
		"full to shallow": {"clone --single-branch -b old", "fetch --depth 2" + main},
		"since":           {"clone " + since("main~8"), "fetch " + since("main~30")},
		"exclude":         {"clone --shallow-exclude light", "fetch --shallow-exclude v150"},
		"blobless":        {"clone --filter blob:none --single-branch -b old", "fetch" + main, "checkout -q origin/main"},
		"blobless depth":  {"clone --filter blob:none --depth 1", "checkout -q main", "fetch --deepen 3|fetch --depth 4"},
		"blob limit":      {"clone --filter blob:limit=950"},
		"blob limit near": {"clone --filter blob:limit=950 --depth 3 -b old"},
		"treeless":        {"clone --filter tree:0 --single-branch -b old", "fetch" + main, "checkout -q origin/main"},
		"treeless depth":  {"clone --filter tree:0 --depth 2", "diff --stat main~1 main"},
		"tree depth":      {"clone --filter tree:3 --single-branch -b old", "fetch" + main},
		"commits only":    {"clone --filter object:type=commit --single-branch"},
		"trees only":      {"clone --filter object:type=tree --depth 1"},
		"combined":        {"clone --filter combine:tree:5+blob:limit=940 --depth 2"},
	} {
		for _, version := range []string{"0", "2"} {
			t.Run(name+"/v"+version, func(t *testing.T) {
				t.Parallel()
				p := newPair(t, h, version)
				for _, command := range commands {
					p.do(command)
				}
			})
		}
	}
}

// Each seed makes its own history and its own sequence of fetches from it.
func TestRandomFetches(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			origin := newOrigin(t, seed+2, 80)
			commits := strings.Fields(origin.Git("rev-list", "--branches"))
			p := newPair(t, pushedHost(t, origin), fmt.Sprint(seed%2*2))
			p.do("clone --no-tags --depth 1 -b old")
			for i := range 12 {
				depth := []string{"", "--depth 1", "--depth 1", "--depth 3", "--depth 8"}[random.IntN(5)]
				p.do(fmt.Sprintf("fetch %s origin %s:refs/heads/r%d", depth, commits[random.IntN(len(commits))], i))
			}
		})
	}
}

func TestEmptyRepository(t *testing.T) {
	h := newHost(t, gittest.New(t))
	newPair(t, h, "0").do("clone")
	newPair(t, h, "2").do("clone")
}
