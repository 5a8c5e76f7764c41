package lfs_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestPointerThatOnlyACommitBetweenTipsTracksNeedsItsObject(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	type commit = map[string]string
	const rules, elsewhere = ".gitattributes", "[lfs]\n\turl = https://lfs.example.com/\n"
	pointer := pointerTo("missing")
	for name, test := range map[string]struct {
		commits   []commit // The first is stored.
		isRefused bool
	}{
		"file-goes":     {[]commit{{"a/x.bin": pointer}, {rules: tracked}, {"other": "1"}, {"a/x.bin": "gone"}}, true},
		"rule-goes":     {[]commit{{"a/x.bin": pointer}, {"other": "1"}, {rules: tracked}, {rules: "#"}}, true},
		"copied":        {[]commit{{rules: tracked, "x.txt": pointer}, {"a/x.bin": pointer}, {"a/x.bin": "gone"}}, true},
		"lost-before":   {[]commit{{rules: tracked, "x.bin": pointer}, {"x.bin": "gone"}, {"x.bin": pointer}, {"x.bin": "gone again"}}, false},
		"tip-elsewhere": {[]commit{{"a/x.bin": pointer}, {rules: tracked}, {".lfsconfig": elsewhere}}, false},
	} {
		for door, to := range map[string]string{"push": "main", "landing": "HEAD:refs/for/main"} {
			t.Run(name+"-"+door, func(t *testing.T) {
				t.Parallel()
				repo := "acme/" + name + "-" + door
				work, remote := c.Init(t), c.Servers[0].Remote(repo)
				work.Commit(test.commits[0])
				work.Git("push", "-o", "allow-missing-lfs", remote, "main")
				for _, files := range test.commits[1:] {
					work.Commit(files)
				}
				if test.isRefused {
					work.Fails(oidOf("missing")+` of "a/x.bin"`, "push", remote, to)
					put(t, c.Servers[0], c.Token, repo, "missing", http.StatusOK)
				}
				work.Git("push", remote, to)
			})
		}
	}
}

// repeated returns a tree with ten copies of another, so many levels deep.
func repeated(work *gittest.Repo, tree string, levels int) string {
	for range levels {
		var entries string
		for i := range 10 {
			entries += fmt.Sprintf("040000 tree %s\t%d\n", tree, i)
		}
		tree = strings.TrimSpace(string(work.Pipe([]byte(entries), "mktree")))
	}
	return tree
}

func TestNewRuleInAHugeTreeIsCheckedOrRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	for levels, refusal := range map[int]string{5: oidOf("missing"), 6: "too many files"} {
		repo := fmt.Sprint("acme/huge", levels)
		work, remote := c.Init(t), c.Servers[0].Remote(repo)
		work.Commit(map[string]string{"leaf/a": "1", "leaf/b": "2", "leaf/c": "3", "z/x.bin": pointerTo("missing"), ".gitattributes": tracked})
		id := func(path string) string { return work.Git("rev-parse", "HEAD:"+path) }
		entries := fmt.Sprintf("040000 tree %s\ta\n040000 tree %s\tz\n", repeated(work.Repo, id("leaf"), levels), id("z"))
		commit := func(entries string, parent ...string) string {
			tree := strings.TrimSpace(string(work.Pipe([]byte(entries), "mktree")))
			return work.Git(append([]string{"commit-tree", "-m", "m", tree}, parent...)...)
		}
		first := commit(entries)
		work.Git("push", remote, first+":refs/heads/main")
		second := commit(entries+"100644 blob "+id(".gitattributes")+"\t.gitattributes\n", "-p", first)
		if levels == 6 {
			second = commit(entries+"100644 blob "+id(".gitattributes")+"\t.gitattributes\n", "-p", commit(entries, "-p", second))
		}
		work.Fails(refusal, "push", remote, second+":refs/heads/main")
		if levels == 5 {
			work.Fails(refusal, "push", remote, second+":refs/for/main")
			put(t, c.Servers[0], c.Token, repo, "missing", http.StatusOK)
			work.Git("push", remote, second+":refs/for/main")
		}
	}
}

// Each is tried on the branch as it was, where neither needs the object.
func TestLandingsThatRaceCannotTrackAPointerBetweenThem(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, changes := c.Servers[0], []map[string]string{{"x.bin": pointerTo("missing")}, {".gitattributes": tracked}}
	for first := range changes {
		repo := fmt.Sprint("acme/web", first)
		work := c.Init(t)
		work.Commit(map[string]string{"README": "x"})
		work.Git("push", s.Remote(repo), "main")
		var sources []string
		for _, files := range changes {
			work.Git("checkout", "--detach", "main")
			sources = append(sources, work.Commit(files).String())
		}
		var racing sync.WaitGroup
		var errs [2]error
		land := func(i int) { _, errs[i] = work.Try(nil, "push", s.Remote(repo), sources[i]+":refs/for/main") }
		held := c.Fault("hold,ops=swap,key=index/" + repo)
		racing.Go(func() { land(first) })
		held.Await(1)
		racing.Go(func() { land(1 - first) })
		time.Sleep(time.Second) // If it comes later still, its trial refuses it.
		held.End()
		racing.Wait()
		if errs[first] != nil || !strings.Contains(fmt.Sprint(errs[1-first]), oidOf("missing")) {
			t.Errorf("the first landing gets %v, and the second %v; want that one refused for the object", errs[first], errs[1-first])
		}
	}
}

func TestManyBranchesFromBothSidesOfAnOldRuleAreTaken(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work, remote := c.Init(t), c.Servers[0].Remote("acme/web")
	work.Commit(map[string]string{"leaf/a": "1", "leaf/b": "2", "leaf/c": "3", "old": tracked, "new": tracked + "*.sh eol=lf\n"})
	id := func(path string) string { return work.Git("rev-parse", "HEAD:"+path) }
	huge := repeated(work.Repo, id("leaf"), 5)
	commit := func(rules, note string, parent ...string) string {
		entries := fmt.Sprintf("040000 tree %s\ta\n100644 blob %s\t.gitattributes\n100644 blob %s\t%s\n", huge, id(rules), id("leaf/a"), note)
		tree := strings.TrimSpace(string(work.Pipe([]byte(entries), "mktree")))
		return work.Git(append([]string{"commit-tree", "-m", "m", tree}, parent...)...)
	}
	bases := map[string]string{"old": commit("old", "note")}
	bases["new"] = commit("new", "note", "-p", bases["old"])
	work.Git("push", "-o", "allow-missing-lfs", remote, bases["new"]+":refs/heads/main")
	push := []string{"push", remote}
	for i := range 40 {
		rules := []string{"old", "new"}[i%2]
		push = append(push, fmt.Sprint(commit(rules, fmt.Sprint("note", i), "-p", bases[rules]), ":refs/heads/topic", i))
	}
	// A new pointer has every branch compared.
	put(t, c.Servers[0], c.Token, "acme/web", "present", http.StatusOK)
	work.Git("checkout", "--orphan", "pointer")
	work.Git(append(push, work.Commit(map[string]string{"x.bin": pointerTo("present")}).String()+":refs/heads/pointer")...)
}
