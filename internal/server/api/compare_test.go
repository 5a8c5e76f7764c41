package api

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/repo/browse"
)

// numbered returns lines that no other file has.
func numbered(name string, from, to int) (text string) {
	for i := from; i < to; i++ {
		text += fmt.Sprintln(name, "has the line", i)
	}
	return text
}

func TestRevisionsAreResolvedAsGitResolvesThem(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	r.Grow(1, 10, 40)
	merge := r.Git("rev-list", "-1", "--merges", "main")
	r.Git("branch", r.ID("main~2").String()[:8], "main~5")
	r.Git("push", "--mirror", c.Servers[0].Remote("acme/web"))
	for _, revision := range []string{
		"main~", "main~0", "main~3^", "main^0", "HEAD~7", "side^^", merge + "^2", merge[:7] + "^2~1", strings.ToUpper(merge[:39]),
		r.ID("main~2").String()[:8], strings.Fields(r.Git("tag"))[0] + "~1",
	} {
		equal(t, revision, get[CommitAt](a, "%s/commits/%s", web, url.PathEscape(revision)).ID, r.ID(revision+"^{commit}"))
	}
	for _, revision := range []string{"main~999", "main^9", "main~x", "~1", merge[:6], r.ID("main^{tree}").String()[:12]} {
		a.fails("not_found", "GET "+web+"/commits/"+url.PathEscape(revision), "")
	}
}

func TestAnAmbiguousShortIDIsRefused(t *testing.T) {
	c, admins := start(t, 1)
	r, seen := c.Init(t), make(map[string][]byte)
	r.Commit(map[string]string{"file": "1"})
	for i, tree := 0, r.ID("main^{tree}"); ; i++ {
		body := fmt.Appendf(nil, "tree %v\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n%d\n", tree, i)
		id := hashtest.Sum(git.TypeCommit, body).String()
		if seen[id[:7]] == nil {
			seen[id[:7]] = body
			continue
		}
		for n, twin := range [][]byte{body, seen[id[:7]]} {
			stored := strings.TrimSpace(string(r.Pipe(twin, "hash-object", "-w", "-t", "commit", "--stdin")))
			r.Git("push", c.Servers[0].Remote("acme/web"), fmt.Sprint(stored, ":refs/heads/", n))
		}
		admins[0].fails("not_found", "GET "+web+"/commits/"+id[:7], "")
		equal(t, "a longer id", get[CommitAt](admins[0], "%s/commits/%.16s", web, id).ID.String(), id)
		return
	}
}

func TestCompareAgreesWithGitAcrossForks(t *testing.T) {
	c, admins := start(t, 2)
	r, a := c.Init(t), admins[1]
	r.Commit(map[string]string{
		"same": numbered("same", 0, 20), "edited": numbered("edited", 0, 20), "replaced": numbered("replaced", 0, 20),
		"shared": numbered("shared", 0, 20), "a/twin": "twin\n", "b/other": "twin\n",
	})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	a.ok("POST "+web+"/forks", `{"name": "agent/web"}`)
	r.Git("checkout", "-qb", "work")
	r.Git("rm", "-q", "same", "edited", "replaced", "a/twin", "b/other")
	r.Commit(map[string]string{
		"z/same": numbered("same", 0, 20), "a/edited": numbered("edited", 4, 22), "new": numbered("replaced", 14, 34),
		"c/other": "twin\n", "d/twin": "twin\n",
	})
	r.Commit(map[string]string{"shared": numbered("shared", 1, 20)})
	r.Git("push", c.Servers[0].Remote("agent/web"), "work")
	r.Git("checkout", "-q", "main")
	r.Commit(map[string]string{"shared": numbered("shared", 0, 19)})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")

	const query = "compare?source=work&source_repo=agent/web"
	got := get[Comparison](a, web+"/"+query)
	equal(t, "counts", fmt.Sprint(got.Behind, "\t", got.Ahead), r.Git("rev-list", "--count", "--left-right", "main...work"))
	equal(t, "bases", fmt.Sprint(got.MergeBases), "["+r.Git("merge-base", "main", "work")+"]")
	equal(t, "commits", strings.Join(each(got.Commits, func(c browse.Commit) string { return c.ID.String() }), "\n"), r.Git("rev-list", "main..work"))
	equal(t, "mergeable", got.Mergeable, true)
	want := regexp.MustCompile(`(?m)^R\d+`).ReplaceAllString(r.Git("diff", "-M", "--name-status", "main...work"), "R")
	equal(t, "changes", all(a, query, func(p Comparison) (Page, []string) {
		return p.Page, each(p.Files, func(f Change) string {
			return strings.Join(strings.Fields(fmt.Sprint(strings.ToUpper(f.Status[:1]), " ", f.OldPath, " ", f.Path)), "\t")
		})
	}), want)

	a.commit("main", "shared", "all new\n")
	got = get[Comparison](a, web+"/"+query)
	equal(t, "conflicts", fmt.Sprint(got.Mergeable, got.Conflicts), "false [shared]")

	// The source's repository must be readable too, and its commits are not found without it.
	a.with(call[Token](a, "POST tokens", `{"repos": ["acme/web"], "access": "read"}`).Token).fails("forbidden", "GET "+web+"/"+query, "")
	a.fails("not_found", "GET "+web+"/compare?source="+r.ID("work").String(), "")
}

func TestGrepAndRecursiveTreesAgreeWithGit(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	files := map[string]string{
		"a.b": "Alpha\n\nbeta gamma\r\nALPHA and alpha", "a/b": numbered("nested", 0, 9), "a/c/d": "x.y\nxzy\n", "empty": "",
		"binary": "alpha\x00\n", "long": strings.Repeat("ab", 300_000) + "c\n", "mask": "Mask\n",
	}
	for i := range 200 {
		files[fmt.Sprint("many/", i)] = fmt.Sprintln("file", i)
	}
	r.Commit(files)
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	for _, c := range []struct{ pattern, flag, path string }{
		{"alpha", "-E", ""}, {"alpha|MASK", "-i", ""}, {"x.y", "-F", ""}, {"x.y", "-E", "a"}, {"^$", "-E", "a.b"}, {"line [2-8]$", "-E", "a/b"},
		{"(beta|nested) [a-z]+", "-E", ""}, {"[0-9]99?$", "-E", ""}, {"absent", "-E", ""}, {"a?l*", "-E", "a"},
	} {
		query := url.Values{"pattern": {c.pattern}, "path": {c.path}, "fixed": {fmt.Sprint(c.flag == "-F")}, "ignore_case": {fmt.Sprint(c.flag == "-i")}}
		want, _ := r.Try(nil, "grep", "-InE", c.flag, "-e", c.pattern, "main", "--", "./"+c.path)
		equal(t, c.pattern, all(a, "grep?"+query.Encode(), func(p Matches) (Page, []string) {
			return p.Page, each(p.Matches, func(m Match) string { return fmt.Sprint("main:", m.Path, ":", m.Line, ":", m.Text) })
		}), strings.TrimSuffix(string(want), "\n"))
	}
	equal(t, "a long line", len(get[Matches](a, web+"/grep?pattern=^(ab)*c$").Matches[0].Text), 1000)
	for _, query := range []string{"pattern=(", "pattern=", "pattern=(abc){999}", "pattern=a&after=b"} {
		a.fails("invalid", "GET "+web+"/grep?"+query, "")
	}
	equal(t, "tree", all(a, "tree?recursive", func(p Tree) (Page, []string) {
		return p.Page, each(p.Entries, func(e Entry) string { return fmt.Sprint(e.Mode, " ", e.ID, " ", e.Name) })
	}), r.Git("ls-tree", "-r", "--format=%(objectmode) %(objectname) %(path)", "main"))
}

func TestAPatchMakesTheTreeThatItWasMadeFrom(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	r.Commit(map[string]string{
		"edited": numbered("edited", 0, 30), "moved": numbered("moved", 0, 30), "gone": "gone\n", "script": "run\n", "x": "a file\n", "é f": "no end",
	})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	r.Git("checkout", "-qb", "work")
	r.Git("rm", "-q", "moved", "gone", "x")
	if err := os.Chmod(r.Dir+"/script", 0o755); err != nil {
		t.Fatal(err)
	}
	r.Commit(map[string]string{
		"edited": "first\n" + numbered("edited", 0, 10) + numbered("edited", 12, 30) + "last", "d/moved": numbered("moved", 1, 31),
		"copy": numbered("edited", 0, 29), "x/under": "", "é f": "no end\r\n",
	})
	commit := func(branch, base string, patch []byte) string {
		body, _ := json.Marshal(NewCommit{Branch: branch, Base: base, Message: "patched", Patch: string(patch)})
		return string(body)
	}
	for i, command := range []string{"diff --no-renames main work", "diff -C -U0 main work", "format-patch --stdout main"} {
		made := call[Committed](a, "POST "+web+"/commits", commit(fmt.Sprint(i), "", r.Pipe(nil, strings.Fields(command)...)))
		equal(t, command, get[CommitAt](a, "%s/commits/%v", web, made.ID).Tree, r.ID("work^{tree}"))
	}
	for _, path := range []string{"edited", "gone", "copy"} {
		a.fails("conflict", "POST "+web+"/commits", commit("0", "", r.Pipe(nil, "diff", "main", "work", "--", path)))
	}
	a.commit("main", "unrelated", "1")
	a.ok("POST "+web+"/commits", commit("main", "main~1", r.Pipe(nil, "diff", "main", "work")))
	r.Commit(map[string]string{"binary": "\x00"})
	for _, patch := range [][]byte{r.Pipe(nil, "show", "--binary"), r.Pipe(nil, "show"), []byte("--- a/x\n+++ b/x\n@@ -0,0 +1 @@\n+1\n"), []byte("words")} {
		a.fails("refused", "POST "+web+"/commits", commit("main", "", patch))
	}
}

// At one repository a second, this sweep would outlast the server's patience, and be cut off with no answer.
func TestADrainLetsJobsFinish(t *testing.T) {
	c, admins := start(t, 2)
	paths := []string{"sweep?rate=2"}
	for i := range 6 { // Some collections are relayed to the other server.
		admins[0].ok(fmt.Sprint("PUT repos/acme/", i), "")
		paths = append(paths, fmt.Sprint("repos/acme/", i, "/gc"), fmt.Sprint("repos/acme/", i, "/verify"))
	}
	var answers []io.Reader
	for _, path := range paths {
		request, _ := http.NewRequest(http.MethodPost, c.Servers[0].URL+Prefix+path, nil)
		request.Header.Set("Authorization", "Bearer "+admins[0].token)
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		defer answer.Body.Close()
		answers = append(answers, answer.Body)
	}
	for _, s := range c.Servers {
		s.Signal(syscall.SIGTERM)
	}
	for i, answer := range answers {
		if lines, err := io.ReadAll(answer); err != nil || !strings.Contains(string(lines), `{"report":`) {
			t.Errorf("%s gave %s, %v; want its report", paths[i], lines, err)
		}
	}
	for _, s := range c.Servers {
		if err := s.Wait(); err != nil {
			t.Error(err)
		}
	}
}

func TestADrainEndsAJobAndSaysSo(t *testing.T) {
	c, admins := start(t, 1, "--drain-timeout=20s")
	for i := range 60 {
		admins[0].ok(fmt.Sprint("PUT repos/acme/", i), "")
	}
	request, _ := http.NewRequest(http.MethodPost, c.Servers[0].URL+Prefix+"sweep?rate=1", nil)
	request.Header.Set("Authorization", "Bearer "+admins[0].token)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	c.Servers[0].Signal(syscall.SIGTERM)
	if lines, err := io.ReadAll(answer.Body); err != nil || !strings.Contains(string(lines), errStopping.Message) {
		t.Errorf("got %s, %v; want to be told to run it again", lines, err)
	}
	if err := c.Servers[0].Wait(); err != nil {
		t.Error(err)
	}
}
