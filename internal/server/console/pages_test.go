package console_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestEveryLinkLeadsToAnEscapedPage(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	queue := []string{"/-/"}
	for i := 0; i < len(queue); i++ {
		page := s.page(queue[i])
		if !strings.HasPrefix(page, "<!doctype html>") {
			continue
		}
		for _, bad := range []string{"<svg/", "<script>", "<img src=x", `"javascript:`, `src="http`, "\u202e", "ZgotmplZ"} {
			if strings.Contains(page, bad) || !utf8.ValidString(page) {
				t.Errorf("%s has %q, or is not UTF-8", queue[i], bad)
			}
		}
		for _, link := range findAll(`(?:href|src)="(/[^"]*)`, page) {
			link, _, _ = strings.Cut(link, "#")
			if !slices.Contains(queue, link) {
				queue = append(queue, link)
			}
		}
	}
	if len(queue) < 100 {
		t.Errorf("only these were reached: %q", queue)
	}
}

func TestFiles(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	for query, want := range map[string]string{
		"":                         s.URL + "/acme/web.git",
		"?path=README.md":          `<h1 id="md-welcome">`,
		"?path=README.md&source=1": "# Welcome",
		"?path=../src//main.go":    `<span class="keyword">package</span>`,
		"?path=README.md&blame=1":  `<td class="origin" rowspan=`,
		"?path=binary":             "This file is binary.",
		"?path=huge.txt":           "too large to show",
		"?path=link":               "symbolic link to &lt;script&gt;",
		"?path=info/refs":          "not for Git",
	} {
		if !strings.Contains(s.page(home+query), want) {
			t.Errorf("%q lacks %q", query, want)
		}
	}
	for _, page := range []string{"?path=none", "?ref=none", "/raw?path=src", "/commits/none", "/commits?from=x", "/commits?from=" + hashtest.Hex("1"), "/none"} {
		if status, _ := s.visit(s.Token, home+page); status != http.StatusNotFound {
			t.Errorf("%s: status %d", page, status)
		}
	}
	for _, name := range []string{"evil.html", "evil.svg", "huge.txt"} {
		response := s.send(http.MethodGet, home+"/raw?path="+name, "", "Authorization", "Bearer "+s.Token)
		if got, _ := io.ReadAll(response.Body); string(got) != string(s.repo.Pipe(nil, "show", "HEAD:"+name)) {
			t.Errorf("%s is not what Git has", name)
		}
		for header, want := range map[string]string{
			"Content-Type": "application/octet-stream", "Content-Disposition": "attachment; filename=" + name,
			"X-Content-Type-Options": "nosniff", "Content-Security-Policy": "default-src 'none'; sandbox",
		} {
			if got := response.Header.Get(header); got != want {
				t.Errorf("%s: %s is %q", name, header, got)
			}
		}
	}
	s.Do(http.MethodPut, "/api/v1/repos/acme/empty", s.Token, nil)
	if !strings.Contains(s.page("/-/repos/acme/empty"), "git push") || !strings.Contains(s.page("/-/repos/acme/empty/commits"), "No commits") {
		t.Error("an empty repository does not say so")
	}
}

func TestPagesMissNothing(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	var names, branches, repos, moves []string
	files := map[string]string{}
	for i := range 510 {
		names = append(names, fmt.Sprintf("many/%03d", i))
		branches = append(branches, "main:refs/heads/"+names[i])
		files[names[i]] = strings.Repeat("line\n", 1+i%2*200)
	}
	wide := s.repo.Commit(files).String()
	for i := range 55 {
		s.repo.Git("commit", "--allow-empty", "-m", "empty")
		s.push("main")
		repos, moves = append(repos, fmt.Sprintf("many/%03d", i)), append(moves, "main")
		s.Do(http.MethodPut, "/api/v1/repos/"+repos[i], s.Token, nil)
	}
	s.push(branches...)

	for _, c := range []struct {
		path, pattern string
		want          []string
	}{
		{"/-/?prefix=many/", `href="/-/repos/([^"]+)"`, repos},
		{home + "/branches?prefix=many/", `">(many/\d+)</a>`, names},
		{home + "?path=many", `path=(many/\d+)"`, names},
		{home + "/commits/" + wide, `<code>(many/\d+)</code>`, names},
		{home + "/commits", `class="id" href="[^"]*/(\w+)"`, strings.Fields(s.repo.Git("rev-list", "main"))},
		{home + "/log", `moved</span><a[^>]*>(\w+)`, moves},
	} {
		if got, pages := s.collect(c.path, c.pattern); !slices.Equal(got, c.want) || pages < 2 {
			t.Errorf("%s: %d pages have %d of %d: %q", c.path, pages, len(got), len(c.want), got)
		}
	}
}

func TestDiffNumbersLinesAsTheFilesDo(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	var lines []string
	for i := range 60 {
		lines = append(lines, fmt.Sprint("line", i))
	}
	sides := [2][]string{lines, slices.Concat([]string{"first"}, lines[:20], lines[23:40], []string{"new"}, lines[41:], []string{"last"})}
	var id string
	for _, side := range sides {
		id = s.repo.Commit(map[string]string{"a": strings.Join(side, "\n")}).String()
	}
	s.push("main")
	rows := findAll(`<tr class="(?:added|deleted|same)"><th>(.*)</td>`, s.page(home+"/commits/"+id))
	for _, row := range rows {
		cells := strings.Split(strings.NewReplacer("</th><th>", "|", "</th><td>", "|").Replace(row), "|")
		for i, side := range sides {
			if cells[i] != "" && cells[i] != fmt.Sprint(slices.Index(side, cells[2])+1) {
				t.Errorf("wrong number in %q", cells)
			}
		}
	}
	if len(rows) < 20 {
		t.Errorf("rows: %q", rows)
	}
}
