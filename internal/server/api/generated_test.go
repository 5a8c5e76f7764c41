package api

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

var (
	treeCases = flag.Int("tree-cases", 40, "how many cases each TestGenerated… makes")
	treeSeed  = flag.Uint64("tree-seed", 1, "their seed")
)

// generate pushes the branches of each case, whose names start with the one that it is given.
func generate(t *testing.T, write func(g gittest.Generator, s *gittest.Script, name string)) (r *testcluster.Repo, a caller, names []string) {
	c, admins := start(t, 1)
	r, g, script := c.Init(t), gittest.NewGenerator(*treeSeed), new(gittest.Script)
	script.Commit("main", "", "", nil)
	for n := range *treeCases {
		if n%4 == 0 || !testing.Short() {
			names = append(names, fmt.Sprint("case", n))
			write(g, script, names[len(names)-1])
		}
	}
	r.Run(script)
	r.Git("push", "--all", c.Servers[0].Remote("acme/web"))
	return r, admins[0], names
}

var patchHeader = regexp.MustCompile(`(?m)^([a-zA-Z]|--- |\+\+\+ ).*\n`)

func TestGeneratedDiffsAreGits(t *testing.T) {
	r, a, names := generate(t, func(g gittest.Generator, s *gittest.Script, name string) {
		tree := g.Tree("-diff", "binary", "diff", "diff=unknown", "!diff")
		s.Commit(name, "", "", tree)
		s.Commit(name, "", "", g.Change(tree, 1+g.IntN(60)))
	})
	// No branch's own rules apply to its diff.
	os.MkdirAll(filepath.Join(r.Dir, ".git/info"), 0o777)
	if err := os.WriteFile(filepath.Join(r.Dir, ".git/info/attributes"), []byte("* !diff\n"), 0o666); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		r.Git("checkout", "-qf", name)
		for query, option := range map[string]string{"": "--no-renames", "&renames": "-M"} {
			var raw, counts, patches string
			all(a, "diff?to="+name+query, func(p Diff) (Page, []string) {
				for _, f := range p.Files {
					paths, count := f.Path+"\x00", fmt.Sprintf("%d\t%d\t", f.Additions, f.Deletions)
					if f.OldPath != "" {
						paths = f.OldPath + "\x00" + paths
						count += "\x00"
					}
					raw += fmt.Sprintf(":%06s %06s %s %s \x00%s", f.Old.Mode, f.New.Mode, hashtest.Hash.Hex(f.Old.ID), hashtest.Hash.Hex(f.New.ID), paths)
					counts += count + paths
					// Git shows a change between a file and a link as two, though it counts one.
					if f.Status != "modified" || f.Old.Mode[:2] == f.New.Mode[:2] {
						patches += f.Patch
					}
				}
				return p.Page, nil
			})
			diff := func(args ...string) string {
				return string(r.Pipe(nil, append([]string{"diff", option, "HEAD~", "HEAD"}, args...)...))
			}
			equal(t, name+query, raw, regexp.MustCompile(` [A-Z]\d*\x00`).ReplaceAllString(diff("--raw", "-z", "--no-abbrev"), " \x00"))
			equal(t, name+query, counts, strings.ReplaceAll(diff("--numstat", "-z"), "-\t", "0\t"))
			want := regexp.MustCompile(`@@.*\n(.Subproject.*\n)+`).ReplaceAllString(diff("--diff-filter=t"), "")
			equal(t, name+query, patches, patchHeader.ReplaceAllString(want, ""))
		}
	}
}

func TestGeneratedSearchesAreGits(t *testing.T) {
	r, a, names := generate(t, func(g gittest.Generator, s *gittest.Script, name string) {
		s.Commit(name, "", "", g.Tree("-diff", "binary", "diff", "diff=unknown", "!diff", "-text"))
	})
	r.Env = append(r.Env, "LC_ALL=C.UTF-8")
	for _, name := range names {
		r.Git("checkout", "-qf", name)
		a.ok("PATCH "+web+"/settings", fmt.Sprintf(`{"default_branch": %q}`, name)) // No other branch's rules hide a file.
		for _, pattern := range []string{"LINE 7", `^[[:space:]]+line .*3$`, `\$id|É|本.`, "^[ }]$"} {
			found := get[Matches](a, "%s/grep?ignore_case&limit=1000&ref=%s&pattern=%s", web, name, url.QueryEscape(pattern))
			want, _ := r.Try(nil, "grep", "-EIinz", pattern, name)
			equal(t, name+" "+pattern, strings.Join(each(found.Matches, func(m Match) string {
				return fmt.Sprintf("%s:%s\x00%d\x00%s\n", name, m.Path, m.Line, m.Text)
			}), ""), string(want))
		}
	}
}

// sameArchives compares both formats with Git's tar.
func sameArchives(r *testcluster.Repo, a caller, revision string) {
	want := untar(a.T, bytes.NewReader(r.Pipe(nil, "archive", fmt.Sprintf("--prefix=web-%.12s/", r.ID(revision)), revision)))
	plain, err := gzip.NewReader(strings.NewReader(a.ok("GET "+web+"/archive?ref="+revision, "")))
	if err != nil {
		a.Fatal(err)
	}
	for _, got := range []map[string]string{untar(a.T, plain), unzip(a.T, a.ok("GET "+web+"/archive?format=zip&ref="+revision, ""))} {
		equal(a.T, revision, fmt.Sprint(slices.Sorted(maps.Keys(got))), fmt.Sprint(slices.Sorted(maps.Keys(want))))
		for path := range want {
			equal(a.T, revision+" "+path, got[path], want[path])
		}
	}
}

func TestGeneratedArchivesAreGits(t *testing.T) {
	r, a, names := generate(t, func(g gittest.Generator, s *gittest.Script, name string) {
		// The byte order of plain UTF-16 depends on the iconv that Git was built with.
		encoding := g.Pick("UTF-32BE", "utf-16le", "UTF-16LE-BOM", "UTF-16BE", "UTF-32LE", "ISO-8859-1", "Shift_JIS", "UTF-8", "unknown")
		s.Commit(name, "", "", g.Tree("export-ignore", "export-ignore", "-export-ignore", "export-subst", "ident", "text", "text=auto", "binary", "-crlf",
			"eol=lf", "eol=crlf", "text=auto eol=crlf", "filter=unknown", "working-tree-encoding="+encoding))
	})
	for _, name := range names {
		sameArchives(r, a, name)
	}
}

func TestGeneratedSubstitutionsAreGits(t *testing.T) {
	const format = "$Format:%H %h %T %t %P %p%n%an %aN %ae %al %ad %aD %ai %aI %as %at%x09%cn %cE %ci %cI %ct%n[%s] [%f] [%b] [%B]%+b% b%n%-b %% %q %$\n" +
		"$Format:%d$ $Format:%D$ $Format:%(describe"
	c, admins := start(t, 1)
	r, g, script := c.Init(t), gittest.NewGenerator(*treeSeed), new(gittest.Script)
	for n := range *treeCases {
		options := g.Pick("", "", ":tags", ":tags=true,match=*[0-4]*", ":abbrev=9,exclude=v/*", ":tags=no,abbrev=0", ":unknown")
		tree := gittest.Files{".gitattributes": {Mode: "100644", Content: "version export-subst"}, "version": {Mode: "100644", Content: format + options + ")$\n"}}
		branch, from := fmt.Sprint("b", n), fmt.Sprint("b", max(0, n-1-g.IntN(3)))
		if n == 0 {
			from = ""
		} else if n > 5 && g.IntN(2) == 0 {
			from += fmt.Sprint(" b", n-1-g.IntN(5))
		}
		script.Commit(branch, from, g.Pick("one\n", "\n[x] a..b, c. \nand more\n\n\n the body\n\nends\n", ""), tree)
	}
	r.Run(script)
	for n := range *treeCases / 2 {
		r.Env = append(r.Env, fmt.Sprintf("GIT_COMMITTER_DATE=%d +0000", 1_700_000_000+g.IntN(3)))
		r.Git("tag", g.Pick("-mannotated", "-f"), fmt.Sprint(g.Pick("v", "v/"), n), fmt.Sprint("b", g.IntN(*treeCases)))
	}
	r.Git("branch", "main", "b3")
	r.Git("push", "--mirror", c.Servers[0].Remote("acme/web"))
	for n := range *treeCases {
		sameArchives(r, admins[0], fmt.Sprint("b", n))
	}
}

// A landing may be refused where Git merges, but only seldom.
func TestGeneratedLandingsAreGits(t *testing.T) {
	r, a, names := generate(t, func(g gittest.Generator, s *gittest.Script, name string) {
		tree := g.Tree("merge=union", "merge=union", "-merge", "binary", "merge=binary", "merge=text", "merge", "merge=unknown")
		s.Commit(name, "", "", tree)
		first := g.Change(tree, 2)
		s.Commit(name+"-source", name, "first", first)
		s.Commit(name+"-source", "", "second", g.Change(first, 2))
		s.Commit(name, "", "", g.Change([]gittest.Files{tree, tree, first}[g.IntN(3)], 5))
	})
	clean, refused := 0, 0
	for _, name := range names {
		source := name + "-source"
		for strategy, steps := range map[string][]string{
			"merge": {name, "merge", "--no-edit", source}, "squash": {name, "merge", "--squash", source}, "rebase": {source, "rebase", name},
		} {
			r.Git("checkout", "-qf", "--detach", steps[0])
			r.Git("clean", "-qffd")
			want := "a conflict"
			if _, err := r.Try(nil, steps[1:]...); err == nil {
				want = r.Git("write-tree")
				clean++
			} else {
				r.Git(steps[1], "--quit")
			}
			status, body := a.try("POST "+web+"/merges", fmt.Sprintf(`{"source": %q, "target": %q, "strategy": %q, "dry_run": true}`, source, name, strategy))
			var got Mergeable
			if status != http.StatusConflict {
				json.Unmarshal([]byte(body), &got)
				equal(t, fmt.Sprint(name, " by ", strategy, ": ", body), got.Tree.String(), want)
			} else if want != "a conflict" {
				refused++
				t.Logf("refused by %s: %s%s\nand\n%s", strategy, body,
					r.Git("diff", "--name-status", source+"..."+name), r.Git("diff", "--name-status", name+"..."+source))
			}
		}
	}
	t.Logf("Git landed %d of %d, and %d of those were refused", clean, 3*len(names), refused)
	if clean < len(names) || refused > 3+clean/20 {
		t.Error("want many clean landings, and at most 5% of them refused")
	}
}

func TestGeneratedGlobsSelectWhatGitsDo(t *testing.T) {
	r, a, names := generate(t, func(g gittest.Generator, s *gittest.Script, name string) {
		tree := g.Tree()
		tree.Put(g.Pick("*/x.go", "a/*", "[ab]/y.go"), gittest.File{Mode: "100644", Content: "line\n"})
		s.Commit(name, "", "", tree)
	})
	g, matched := gittest.NewGenerator(*treeSeed), 0
	for _, name := range slices.Repeat(names, 5) {
		query, args := url.Values{}, []string{"grep", "-Ilz", "line", name, "--"}
		for range 1 + g.IntN(3) {
			glob := g.Pick("", "", "**/", "*/", "a/", "./a/**/", "a*/", "[ab]/", "c/d e/../", "*/*/") +
				g.Pick("*", "**", "*.go", "?.txt", "[!x].*", "a", "b/", "c", `\x.go`, "é*", "*[[:space:]]*", "*/")
			kind := g.Pick("glob", "glob", "exclude")
			query.Add(kind, glob)
			args = append(args, ":(glob,"+kind+")"+glob)
		}
		want, _ := r.Try(nil, args...)
		found := get[Matches](a, "%s/grep?pattern=line&limit=1000&ref=%s&%s", web, name, query.Encode())
		lines := slices.DeleteFunc(found.Matches, func(m Match) bool { return m.Omitted != "" }) // Git's -I leaves binary files out.
		paths := slices.Compact(each(lines, func(m Match) string { return name + ":" + m.Path + "\x00" }))
		equal(t, fmt.Sprint(args), strings.Join(paths, ""), string(want))
		matched += len(paths)
	}
	equal(t, "some files match", matched > len(names), true)
	for _, query := range []string{"glob=[a", "glob=a&glob=", "exclude=../a", "glob=" + strings.Repeat("*a", 2000), strings.Repeat("&glob=a", 65)} {
		a.fails("invalid", "GET "+web+"/grep?pattern=a&"+query, "")
	}
}
