package api

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

var blameDetails = regexp.MustCompile(`(?m)^(author-(mail|tz)|committer(-mail|-tz)? |previous|boundary).*\n`)

// sameBlame compares a blame with git blame --line-porcelain.
func sameBlame(r *testcluster.Repo, a caller, revision, path, lines string) Blame {
	a.Helper()
	query, args := "ref="+revision, []string{"-c", "core.quotePath=false", "blame", "--line-porcelain", revision}
	if lines != "" {
		query += "&lines=" + lines
		args = append(args, "-L", strings.Replace(lines, "-", ",", 1))
	}
	blame := get[Blame](a, "%s/blame/%s?%s", web, (&url.URL{Path: path}).EscapedPath(), query)
	var got strings.Builder
	for _, h := range blame.Hunks {
		c := blame.Commits[slices.IndexFunc(blame.Commits, func(c browse.BlamedCommit) bool { return c.ID == h.Commit })]
		count := fmt.Sprint(" ", h.Count)
		for i, line := range slices.Collect(strings.Lines(h.Text)) {
			fmt.Fprintf(&got, "%s %d %d%s\nauthor %s\nauthor-time %d\ncommitter-time %d\nsummary %s\nfilename %s\n\t%s\n", c.ID, h.OriginalLine+i, h.Line+i, count,
				c.Author.Name, c.Author.Time.Unix(), c.Committer.Time.Unix(), c.Subject, h.OriginalPath, strings.TrimSuffix(line, "\n"))
			count = ""
		}
	}
	equal(a.T, fmt.Sprint(args, path), got.String(), blameDetails.ReplaceAllString(string(r.Pipe(nil, append(args, "--", path)...)), ""))
	return blame
}

// mixed returns a merge of two trees, in which a file has the lines of one side, or some of each.
func mixed(g gittest.Generator, ours, theirs gittest.Files) gittest.Files {
	tree := maps.Clone(ours)
	for _, path := range slices.Sorted(maps.Keys(theirs)) {
		file := theirs[path]
		if strings.HasPrefix(file.Mode, "100") && strings.HasPrefix(ours[path].Mode, "100") && g.IntN(3) > 0 {
			top, bottom := strings.SplitAfter(ours[path].Content, "\n"), strings.SplitAfter(file.Content, "\n")
			file.Content = strings.Join(top[:len(top)*2/3], "") + strings.Join(bottom[len(bottom)/2:], "")
		}
		if g.IntN(4) > 0 {
			tree.Put(path, file)
		}
	}
	return tree
}

func TestGeneratedBlamesAreGits(t *testing.T) {
	tips := make(map[string]gittest.Files)
	r, a, names := generate(t, func(g gittest.Generator, s *gittest.Script, name string) {
		if len(tips) > *treeCases/8 { // Each is a whole history.
			return
		}
		kinds, root := []int{3, 20, 1000}[g.IntN(3)], gittest.Files{}
		for _, path := range []string{"x.go", "a/b/y.go", "c/x.txt"} {
			root.Put(path, gittest.File{Mode: "100644", Content: g.Text(20+g.IntN(400), kinds)})
		}
		branches, trees := []string{name, name + "-b", name + "-c"}, []gittest.Files{root, root, root}
		s.Commit(name, "", "root\n", root)
		s.Commit(branches[1], name, "b\n", root)
		s.Commit(branches[2], g.Pick(name, name, ""), "c\n", root)
		for n := 30; n >= 0; n-- {
			i, parents := min(n, g.IntN(3)), ""
			for other := range max(0, g.IntN(6)-3) {
				j := (i + 1 + other) % 3
				trees[i] = mixed(g, trees[i], trees[j])
				parents += " " + branches[j]
			}
			trees[i] = g.Change(trees[i], g.IntN(3)/2)
			for _, path := range slices.Sorted(maps.Keys(trees[i])) {
				if file := trees[i][path]; file.Mode == "100644" && g.IntN(2) == 0 {
					trees[i][path] = gittest.File{Mode: file.Mode, Content: g.Edit(file.Content, 2, kinds)}
				}
			}
			s.Commit(fmt.Sprint(name, "-", n), branches[i]+parents, fmt.Sprint("\nstep ", n, "\n\nbody\n"), trees[i])
			branches[i] = fmt.Sprint(name, "-", n)
		}
		tips[name] = trees[0]
	})
	renamed := 0
	for _, lines := range []string{"", "4-17"} {
		for _, name := range names {
			for path, file := range tips[name] {
				if file.Mode != "160000" && (lines == "" || strings.Count(file.Content, "\n") >= 4) {
					hunks := sameBlame(r, a, name+"-0", path, lines).Hunks
					renamed += len(slices.DeleteFunc(hunks, func(h browse.BlamedHunk) bool { return h.OriginalPath == path }))
				}
			}
		}
	}
	equal(t, "some lines have been renamed", renamed > 0, true)
}

func TestBlameHeedsViewsPositionsAndBounds(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	first := r.Commit(map[string]string{"a/text": "1\n2", "empty": "", "large": strings.Repeat("long\n", 300_000)})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main", "main:hidden")
	a.commit("main", "a/text", "one\n2")
	equal(t, "at a position", get[Blame](a, web+"/blame/a/text?at=1").Hunks[0].Commit, first)
	equal(t, "a last line", get[Blame](a, web+"/blame/a/text?lines=2-9").Hunks[0].Text, "2")
	equal(t, "an empty file", strings.Contains(a.ok("GET "+web+"/blame/empty", ""), `"hunks":[],"commits":[]`), true)
	a.with(c.Mint(auth.Grant{View: "agent/"})).fails("not_found", "GET "+web+"/blame/a/text?ref=hidden", "")
	a.fails("not_found", "GET "+web+"/blame/a", "")
	a.fails("not_found", "GET "+web+"/blame/none", "")
	a.fails("out_of_range", "GET "+web+"/blame/a/text?lines=3", "")
	a.fails("too_large", "GET "+web+"/blame/large", "")
	a.commit("main", "large", "long\n")
	a.fails("too_large", "GET "+web+"/blame/large", "")

	// Each of many hunks would repeat a long path.
	path := strings.Repeat(strings.Repeat("f", 200)+"/", 14) + "file"
	a.commit("main", path, numbered("old", 0, 2000))
	a.commit("main", path, strings.ReplaceAll(numbered("old", 0, 2000), "\n", "\nnew\n"))
	a.fails("too_large", "GET "+web+"/blame/"+path, "")
	equal(t, "a part of it", len(get[Blame](a, "%s/blame/%s?lines=1-10", web, path).Hunks), 10)
}

// Its comparisons together take more steps than one may.
func TestBlameOfAFileThatChangesAllOver(t *testing.T) {
	long.Test(t)
	c, admins := start(t, 1)
	r, random := c.Init(t), rand.New(rand.NewPCG(1, 0))
	lines := make([]string, 20_000)
	for i := range lines {
		lines[i] = fmt.Sprintln(random.IntN(1000))
	}
	var script gittest.Script
	for range 200 {
		for range 1000 {
			lines[100+random.IntN(len(lines)-100)] = fmt.Sprintln(random.IntN(1000))
		}
		script.Commit("main", "", "m", gittest.Files{"f": {Mode: "100644", Content: strings.Join(lines, "")}})
	}
	r.Run(&script)
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	equal(t, "the lines that never changed", get[Blame](admins[0], web+"/blame/f?lines=1-100").Hunks[0].Commit, r.ID("main~199"))
}

func TestBlameFollowsNoMoveOntoAnotherTypeOfFile(t *testing.T) {
	c, admins := start(t, 1)
	r := c.Init(t)
	first := r.Commit(map[string]string{"a": "1\n2\n", "b": "3\n4\n", "c": "5\n6\n", "folder/f": "f"})
	r.Git("update-index", "--add", "--cacheinfo", "120000,"+r.Git("rev-parse", "HEAD:folder/f")+",link", "--cacheinfo", fmt.Sprint("160000,", first, ",module"))
	r.Git("commit", "-m", "other types")
	r.Git("rm", "-rf", "link", "module", "folder")
	moves := map[string]string{"a": "link", "b": "module", "c": "folder"}
	for from, to := range moves {
		r.Git("mv", from, to)
	}
	r.Git("commit", "-m", "moves")
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	for _, path := range moves {
		sameBlame(r, admins[0], "main", path, "")
	}
}
