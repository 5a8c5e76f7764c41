package api

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// all follows a listing through pages of three, and returns a line for each item.
func all[T any](c caller, path string, page func(T) (Page, []string)) string {
	c.Helper()
	var lines []string
	for after := ""; ; {
		p, more := page(get[T](c, "%s/%s&limit=3&after=%s", web, path, url.QueryEscape(after)))
		lines, after = append(lines, more...), p.Next
		if after == "" {
			return strings.Join(lines, "\n")
		}
	}
}

func each[T any](items []T, line func(T) string) (lines []string) {
	for _, item := range items {
		lines = append(lines, line(item))
	}
	return lines
}

func allRefs(c caller, query string) string {
	return all(c, "refs?"+query, func(p Refs) (Page, []string) {
		return p.Page, each(p.Refs, func(r Ref) string {
			return strings.TrimSuffix(fmt.Sprint(r.Name, " ", r.ID, " ", r.Peeled), " "+hashtest.None)
		})
	})
}

func gitRefs(r *testcluster.Repo, patterns ...string) string {
	format := "--format=%(refname) %(objectname)%(if)%(*objectname)%(then) %(*objectname)%(end)"
	return r.Git(append([]string{"for-each-ref", format}, patterns...)...)
}

func sorted(lines string) string {
	return strings.Join(slices.Sorted(strings.SplitSeq(lines, "\n")), "\n")
}

func TestHistoryIsReadAsGitReadsIt(t *testing.T) {
	c, admins := start(t, 2)
	r, a := c.Init(t), admins[1]
	r.Grow(1, 40, 60)
	r.Git("push", c.Servers[0].Remote("acme/web"), "main", "side")

	log := func(query string) string {
		seen := make(map[git.ID]bool)
		return sorted(all(a, "commits?"+query, func(p Commits) (_ Page, ids []string) {
			for _, commit := range p.Commits {
				if slices.ContainsFunc(commit.Parents, func(id git.ID) bool { return seen[id] }) {
					t.Errorf("%s comes after a parent", commit.ID)
				}
				seen[commit.ID], ids = true, append(ids, commit.ID.String())
			}
			return p.Page, ids
		}))
	}
	equal(t, "log", log("ref=main"), sorted(r.Git("rev-list", "main")))
	files := strings.Split(r.Git("diff", "--name-only", "main~8", "main"), "\n")
	equal(t, "log of a path", log("path="+files[0]), sorted(r.Git("rev-list", "main", "--", files[0])))

	tip := get[CommitAt](a, web+"/commits/main")
	equal(t, "commit", fmt.Sprint(tip.ID, " ", tip.Author.Name, " ", tip.Author.Time.Unix(), " ", tip.Subject()),
		r.Git("log", "-1", "--format=%H %an %at %s", "main"))
	equal(t, "tree", all(a, "tree?", func(p Tree) (Page, []string) {
		return p.Page, each(p.Entries, func(e Entry) string { return fmt.Sprint(e.Mode, " ", e.ID, " ", e.Name) })
	}), r.Git("ls-tree", "--format=%(objectmode) %(objectname) %(path)", "main"))
	equal(t, "merge base", get[Diff](a, "%s/diff?from=%s&to=%s&merge_base=true", web, r.ID("main~3"), r.ID("side")).From,
		r.Git("merge-base", "main~3", "side"))
	equal(t, "diff", all(a, "diff?from="+r.ID("main~8").String(), func(p Diff) (Page, []string) {
		return p.Page, each(p.Files, func(f Change) string { return strings.ToUpper(f.Status[:1]) + "\t" + f.Path })
	}), r.Git("diff", "--no-renames", "--name-status", "main~8", "main"))
}

func TestFilesPatchesAndArchives(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	large := strings.Repeat("a long file\n", 200_000)
	r.Commit(map[string]string{"text": "1\n2\n3\n4\n", "x": "file", "x.y": "1", "info/refs": "not Git's"})
	r.Git("rm", "-q", "x")
	r.Commit(map[string]string{"text": "1\ntwo\n3\n4", "x/under": "now a folder\n", "binary": "a\x00b", "large": large, "empty": ""})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")

	equal(t, "large file", a.ok("GET "+web+"/files/large", "") == large, true)
	equal(t, "empty file", a.ok("GET "+web+"/files/empty", ""), "")
	equal(t, "file", a.ok("GET "+web+"/files/info/refs", ""), "not Git's")
	for _, path := range []string{"files/x", "files/none", "files/text/under", "tree/text", "commits/none", "tree?at=99"} {
		a.fails("not_found", "GET "+web+"/"+path, "")
	}
	equal(t, "changes", all(a, "diff?", func(p Diff) (Page, []string) {
		return p.Page, each(p.Files, func(f Change) string {
			if _, hunks, _ := strings.Cut(r.Git("diff", "main~", "main", "--", f.Path), "@@"); f.Path == "text" {
				equal(t, "patch", f.Patch, "@@"+hunks+"\n")
			}
			return fmt.Sprintf("%s +%d -%d %s", f.Path, f.Additions, f.Deletions, f.Omitted)
		})
	}), "binary +0 -0 binary\nempty +0 -0 \nlarge +0 -0 large\ntext +2 -2 \nx +0 -1 \nx/under +1 -0 ")

	var before, after []byte
	for i := range 5000 {
		before, after = fmt.Appendln(before, i), fmt.Appendln(after, i, i%10 == 0)
	}
	a.commit("scattered", "text", string(before))
	a.commit("scattered", "text", strings.ReplaceAll(string(after), " false", ""))
	equal(t, "scattered changes", get[Diff](a, web+"/diff?to=scattered").Files[0].Additions, 500)

	want := untar(t, bytes.NewReader(r.Pipe(nil, "archive", fmt.Sprintf("--prefix=web-%.12s/", r.ID("main")), "main")))
	plain, err := gzip.NewReader(strings.NewReader(a.ok("GET "+web+"/archive", "")))
	if err != nil || !maps.Equal(untar(t, plain), want) {
		t.Errorf("the tar differs from Git's: %v", err)
	}
	if !maps.Equal(unzip(t, a.ok("GET "+web+"/archive?format=zip", "")), want) {
		t.Error("the zip differs from Git's tar")
	}
}

func untar(t *testing.T, r io.Reader) map[string]string {
	files := make(map[string]string)
	for archive := tar.NewReader(r); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return files
		} else if err != nil {
			t.Fatal(err)
		}
		if content, _ := io.ReadAll(archive); header.Typeflag != tar.TypeXGlobalHeader {
			files[header.Name] = string(content) + header.Linkname
		}
	}
}

func unzip(t *testing.T, data string) map[string]string {
	archive, err := zip.NewReader(strings.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	files := make(map[string]string)
	for _, f := range archive.File {
		r, _ := f.Open()
		content, _ := io.ReadAll(r)
		files[f.Name] = string(content)
	}
	return files
}

func TestTreeBombIsRefused(t *testing.T) {
	c, admins := start(t, 1)
	r, a := c.Init(t), admins[0]
	r.Commit(map[string]string{"file": "1"})
	tree := r.ID("main^{tree}").String()
	for range 12 {
		var listing []byte
		for i := range 10 {
			listing = fmt.Appendf(listing, "040000 tree %s\t%d\n", tree, i)
		}
		tree = strings.TrimSpace(string(r.Pipe(listing, "mktree")))
	}
	r.Git("push", "-o", "admit=largeTree", c.Servers[0].Remote("acme/web"), r.Git("commit-tree", "-m", "bomb", tree)+":refs/heads/main")
	a.fails("too_large", "GET "+web+"/archive", "")
	equal(t, "a page of its diff", len(get[Diff](a, web+"/diff").Files), defaultPageItems)
}

func TestRefsAreReadAtEveryRetainedPosition(t *testing.T) {
	c, admins := start(t, 2)
	r, a := c.Init(t), admins[1]
	var listings []string
	push := func() {
		r.Git("push", "--mirror", c.Servers[0].Remote("acme/web"))
		listings = append(listings, gitRefs(r))
	}
	r.Commit(map[string]string{"file": "first"})
	for i := range 8 {
		r.Git("branch", fmt.Sprint("agent/", i))
	}
	r.Git("tag", "-am", "one", "v1")
	push()
	r.Commit(map[string]string{"file": "second"})
	r.Git("branch", "-D", "agent/2", "agent/3", "agent/7")
	r.Git("tag", "-fam", "again", "v1")
	push()
	r.Git("branch", "agent/3")
	r.Git("branch", "-f", "agent/4")
	push()
	check := func() {
		for i, want := range listings {
			equal(t, "refs", allRefs(a, fmt.Sprint("at=", i+1)), want)
		}
		equal(t, "old file", a.ok("GET "+web+"/files/file?at=1&ref=v1", ""), "first")
		a.fails("not_found", "GET "+web+"/refs/agent/3?at=2", "")
	}
	check()
	a.collect(web)
	check()
	equal(t, "prefix", allRefs(a, "prefix=agent/"), gitRefs(r, "refs/heads/agent"))
	equal(t, "search", allRefs(a, "search=t/4"), gitRefs(r, "refs/heads/agent/4"))
}

func TestTheHistoryOfAPathComesInFullPagesWithOrWithoutFilters(t *testing.T) {
	c, admins := start(t, 2)
	r := c.Init(t)
	r.Grow(1, 300, 600)
	r.Git("push", c.Servers[0].Remote("acme/web"), "main", "side")
	check := func() {
		for _, path := range []string{"src/d1/e1/file1.go", "src/d5/e2", "vendor/module", "src/d1/e1/file1.go/x", "none"} {
			got := all(admins[1], "commits?path=/"+path, func(p Commits) (Page, []string) {
				if (len(p.Commits) < 3 && p.Next != "") || (len(p.Commits) == 0 && r.Git("rev-list", "main", "--", path) != "") {
					t.Errorf("%s: a page has %d commits, and the next is %q", path, len(p.Commits), p.Next)
				}
				return p.Page, each(p.Commits, func(c browse.Commit) string { return c.ID.String() })
			})
			equal(t, path, sorted(got), sorted(r.Git("rev-list", "main", "--", path)))
		}
		sameBlame(r, admins[1], "main", "src/d1/e1/file1.go", "")
	}
	check()
	admins[0].ok("POST "+web+"/gc", "")
	check()
}

func TestAnEarlierPositionHasItsOwnDefaultBranch(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("main", "f", "first")
	a.commit("next", "f", "second")
	at := fmt.Sprint("?at=", get[Repo](a, web).Position)
	a.ok("PATCH "+web+"/settings", `{"default_branch": "next"}`)
	check := func() {
		equal(t, "the file then", a.ok("GET "+web+"/files/f"+at, ""), "first")
		equal(t, "the file now", a.ok("GET "+web+"/files/f", ""), "second")
	}
	check()
	a.collect(web)
	a.ok("DELETE "+web, "")
	a.ok("POST "+web+"/undelete", "")
	check()
	exported := c.Init(t)
	dir := exported.Dir + "/then.git"
	if out, err := c.Kedge("export", "acme/web", dir, "--at", at[len("?at="):], "--server", c.Servers[0].URL, "--token", c.Token); err != nil {
		t.Fatal(out, err)
	}
	equal(t, "the export's HEAD", exported.Git("--git-dir", dir, "symbolic-ref", "HEAD"), "refs/heads/main")
}
