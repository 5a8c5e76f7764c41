package api

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// tangle gives a repository a history with several roots, merges of up to three, reverts and dates in any order. It returns the trees, from 1.
func tangle(r *testcluster.Repo, random *rand.Rand, commits int) []workTree {
	trees, script := []workTree{{}}, []byte(nil)
	for n := 1; n <= commits; n++ {
		var parents []int
		for range oneOf(random, 1, 1, 1, 2, 2, 3) {
			if parent := n - 1 - random.IntN(4); parent > 0 && !slices.Contains(parents, parent) {
				parents = append(parents, parent)
			}
		}
		like := oneOf(random, slices.Concat(parents, parents, []int{max(0, n-6)})...)
		trees = append(trees, trees[like].changed(random, random.IntN(4)))
		script = append(script, trees[n].commit(n, 1e9+random.IntN(1e6), parents...)...)
	}
	r.Pipe(script, "fast-import", "--quiet")
	return trees
}

func TestGeneratedHistoryIsReadAsInGit(t *testing.T) {
	const commits = 80
	c, admins := start(t, 1)
	r, a, random := c.Init(t), admins[0], rand.New(rand.NewPCG(*seed, 0))
	trees := tangle(r, random, commits)
	r.Git("tag", "-m", "m", "inner", "c70")
	r.Git("tag", "-m", "m", "outer", "inner")
	r.Git("push", "--mirror", c.Servers[0].Remote("acme/web"))
	a.ok("PATCH "+web+"/settings", fmt.Sprintf(`{"default_branch": "c%d"}`, commits))

	for i := range 80 {
		if i == 40 {
			a.collect(web) // That derives the filters of changed paths.
		}
		n := commits - random.IntN(commits/2)
		ref, file := fmt.Sprint("c", n), oneOf(random, append(slices.Sorted(maps.Keys(trees[n])), oddPath(random))...)
		spelled := oneOf(random, file, file, "./"+file, "x/../"+file, strings.ReplaceAll(file, "/", "//"), path.Dir(file), path.Dir(file)+"/")
		if want := r.Git("--literal-pathspecs", "rev-list", ref, "--", spelled); want != "" || !strings.Contains(spelled, `\`) {
			equal(t, fmt.Sprintf("the log of %q at %s", spelled, ref), a.log("ref="+ref+"&path="+url.QueryEscape(spelled)), sorted(want))
		}
		if _, exists := trees[n][file]; exists {
			folder, _ := path.Split(file)
			query := "ref=" + ref + "&path=./" + url.QueryEscape(folder)
			equal(t, query, a.tree(query), string(r.Pipe(nil, "ls-tree", "-z", ref+":"+folder)))
			equal(t, query+", recursive", a.tree(query+"&recursive"), string(r.Pipe(nil, "ls-tree", "-rz", ref+":"+folder)))
		}
		if i%20 == 0 {
			equal(t, "the log of "+ref, a.log("ref="+ref), sorted(r.Git("rev-list", ref)))
		}

		revision := oneOf(random, ref, "heads/"+ref, "refs/heads/"+ref, "outer", "tags/inner")
		if random.IntN(3) == 0 {
			revision = r.Git("rev-parse", revision)[:7+random.IntN(34)]
		}
		for range random.IntN(4) {
			revision += oneOf(random, "~", "~0", "~2", "~15", "^", "^0", "^1", "^2", "^3", "^{}", "^{commit}")
		}
		want, err := r.Try(nil, "log", "-1", "--format=%H %T [%P] %cI %B", revision, "--")
		if err != nil {
			a.fails("not_found", "GET "+web+"/commits/"+url.PathEscape(revision), "")
			continue
		}
		got := get[CommitAt](a, "%s/commits/%s", web, url.PathEscape(revision))
		equal(t, revision, fmt.Sprintln(got.ID, got.Tree, got.Parents, got.Committer.Time.Format("2006-01-02T15:04:05-07:00"), got.Message), string(want))
	}
}

// log returns the sorted ids of a history.
func (c caller) log(query string) string {
	return sorted(all(c, "commits?"+query, func(p Commits) (Page, []string) {
		return p.Page, each(p.Commits, func(commit browse.Commit) string { return commit.ID.String() })
	}))
}

// tree returns a listing as git ls-tree -z prints it.
func (c caller) tree(query string) string {
	kinds := map[string]string{"dir": "tree", "file": "blob", "symlink": "blob"}
	return strings.ReplaceAll(all(c, "tree?"+query, func(p Tree) (Page, []string) {
		return p.Page, each(p.Entries, func(e Entry) string {
			return fmt.Sprintf("%s %s %s\t%s\x00", e.Mode, kinds[e.Type], e.ID, cmp.Or(string(e.ExactName), e.Name))
		})
	}), "\n", "")
}

func TestPathInAnotherSpellingIsNeverMisread(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	made := a.commit("main", "src/f.py", "x\n")
	for _, spelled := range []string{"./src/f.py", "/src/f.py", "src//f.py", "src/./f.py", "src/../src/f.py", "src/"} {
		equal(t, "the log of "+spelled, a.log("path="+spelled), made.ID.String())
		equal(t, "the match in "+spelled, get[Matches](a, "%s/grep?pattern=x&path=%s", web, spelled).Matches[0].Path, "src/f.py")
		a.fails("refused", "POST "+web+"/commits", commitBody("main", spelled, "y"))
	}
	for _, spelled := range []string{`src\f.py`, "*.py", "../src", ":/src"} {
		for _, route := range []string{"commits?", "tree?", "grep?pattern=x&"} {
			a.fails("not_found", "GET "+web+"/"+route+"path="+url.QueryEscape(spelled), "")
		}
	}
	a.fails("invalid", "POST "+web+"/commits", commitBody("main", `src\f.py`, "y"))
}
