package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// says requires a page to have each of some texts.
func (s *site) says(path string, texts ...string) {
	s.t.Helper()
	page := s.page(path)
	for _, text := range texts {
		if !strings.Contains(page, text) {
			s.t.Errorf("%s lacks %q", path, text)
		}
	}
}

func TestLogHidesNoRefOfAPush(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	s.push("main:refs/heads/y", "main:refs/heads/z")
	s.repo.Git("commit", "--amend", "-m", "rewritten")
	s.push("main:refs/heads/rewritten")
	var updates []string
	want := []string{"z", "y"}
	for i := range 510 {
		want = append(want, fmt.Sprintf("many/%03d", i))
		updates = append(updates, fmt.Sprintf(`{"ref": "refs/heads/many/%03d", "new": %q}`, i, s.commit))
	}
	updates = append(updates, fmt.Sprintf(`{"ref": "refs/heads/y", "old": %q, "delete": true}`, s.commit),
		fmt.Sprintf(`{"ref": "refs/heads/z", "old": %q, "new": "%s", "force": true}`, s.commit, s.repo.ID("HEAD")))
	request := strings.NewReader(`{"updates": [` + strings.Join(updates, ",") + `]}`)
	if status, body := s.Do(http.MethodPost, "/api/v1/repos/acme/web/refs", s.Token, request); status != http.StatusOK {
		t.Fatal(body)
	}
	s.says(home+"/log", ">forced</span>", ">deleted</span>", "and 506 more refs</a>")
	const more = `class="more" href="([^"]+)"`
	var got []string
	for next := findAll(more, s.page(home+"/log")); len(next) > 0; {
		page := s.page(next[0])
		got, next = append(got, findAll(`class="grow"[^>]*>([^<]+)`, page)...), findAll(more, page)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the push's pages have %q", got)
	}
	for _, query := range []string{"at=x", "at=999", "at=18446744073709551615"} {
		if status, _ := s.visit(s.Token, home+"/log?"+query); status != http.StatusNotFound {
			t.Errorf("%s: status %d, want 404", query, status)
		}
	}
}

func TestLogNamesEveryoneInABatchOfLandings(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	var batch browse.Event
	round := 0
	testcluster.Eventually(t, "more landings share an entry than the log shows", func() bool {
		round++
		var agents sync.WaitGroup
		for i := range 32 {
			request := fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "f%d-%d", "content": "x"}]}`, round, i)
			token := s.Mint(auth.Grant{Subject: fmt.Sprint("agent", i)})
			agents.Go(func() {
				if status, body := s.Do(http.MethodPost, "/api/v1/repos/acme/web/commits", token, strings.NewReader(request)); status >= 300 {
					t.Error(body)
				}
			})
		}
		agents.Wait()
		var feed struct{ Events []browse.Event }
		_, body := s.Do(http.MethodGet, "/api/v1/repos/acme/web/events?limit=1000", s.Token, nil)
		if err := json.Unmarshal([]byte(body), &feed); err != nil || t.Failed() {
			t.Fatal(err)
		}
		batch = slices.MaxFunc(feed.Events, func(a, b browse.Event) int { return len(a.Landings) - len(b.Landings) })
		return len(batch.Landings) > 6
	})
	var names []string
	for _, l := range batch.Landings {
		names = append(names, "by "+l.Actor+"<")
	}
	s.says(fmt.Sprint(home, "/log?at=", batch.Position), names...)
	s.says(fmt.Sprint(home, "/log?before=", batch.Position+1), names[5], fmt.Sprintf("and %d more landing", len(names)-6))
}

func TestCompareSaysWhatItLeavesOut(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	for _, side := range []string{"ours", "theirs"} {
		s.repo.Git("checkout", "-b", side, "main")
		files := map[string]string{}
		for i := range 105 {
			files[fmt.Sprint("f", i)] = side
		}
		s.repo.Commit(files)
	}
	for range 54 {
		s.repo.Git("commit", "--allow-empty", "-m", "empty")
	}
	s.push("ours", "theirs")
	const path = home + "/compare?source=theirs&target=ours"
	s.says(path, "the first 100 conflicts, so there may be more", "Commits 1 to 50 of 55")
	first := s.page(path)
	both := first + s.page(findAll(`href="([^"]+)">Older commits`, first)[0])
	if got := findAll(`class="grow"><a href="[^"]*/(\w+)\?target=\w+"`, both); !slices.Equal(got, strings.Fields(s.repo.Git("rev-list", "ours..theirs"))) {
		t.Errorf("the two pages have the commits %q", got)
	}
}

func TestDiffShowsWhatIsNotText(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	s.repo.Commit(map[string]string{"run": "x\n", "config": "/etc/passwd", "ends": "line\n"})
	s.repo.Git("update-index", "--chmod=+x", "run")
	s.repo.Git("update-index", "--cacheinfo", "120000,"+s.repo.ID("HEAD:config").String()+",config")
	s.repo.Git("update-index", "--add", "--cacheinfo", "120000,"+s.repo.ID("HEAD:run").String()+",shortcut")
	s.repo.Git("update-index", "--add", "--cacheinfo", "160000,"+hashtest.Hex("1")+",module")
	os.WriteFile(filepath.Join(s.repo.Dir, "ends"), []byte("line\r\n"+strings.Repeat("x", 1200)), 0o644)
	s.repo.Git("add", "ends")
	s.repo.Git("commit", "-m", "long\n\n"+strings.Repeat("words\n", 12_000))
	s.push("main")
	s.says(home+"/commits/main", "file (100644) → executable (100755)", "file (100644) → symlink (120000)", ">symlink<",
		"none → <code>1111", "line<i>CR</i>", "200 more bytes", "rest of this message")
	s.says(home, `run</a><span class="tag">executable`)
}

func TestListsFindWhatThereIs(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	var deletions sync.WaitGroup
	for i := range 70 {
		deletions.Go(func() {
			for _, method := range []string{http.MethodPut, http.MethodDelete} {
				if status, body := s.Do(method, fmt.Sprint("/api/v1/repos/aaa/gone", i), s.Token, nil); status >= 300 {
					t.Error(body)
				}
			}
		})
	}
	deletions.Wait()
	for _, text := range []string{"", "acme", "acme/w", "web", "/web", "EB"} {
		s.says("/-/?prefix="+text, ">acme/web<")
	}
	s.says("/-/?prefix=gone", "No repositories match")
	if _, list := s.visit(s.Mint(auth.Grant{Repos: []string{"other/*"}}), "/-/?prefix=web"); strings.Contains(list, "acme") {
		t.Errorf("a search finds what the token may not read:\n%s", list)
	}
	s.push("main:refs/heads/agent/7/Login")
	s.says(home+"/branches?prefix=login", ">agent/7/Login<")
	s.says(home+"/branches?prefix=heads", "No branches match")
}

func TestEveryLineOfALongDiffCanBeReached(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	var text strings.Builder
	var want []string
	for i := 1; i <= 4500; i++ {
		fmt.Fprintln(&text, "line", i)
		want = append(want, fmt.Sprintf("%d</th><td>line %[1]d", i))
	}
	id := s.repo.Commit(map[string]string{"a": text.String(), "b/long": text.String(), "c": "last\n"})
	s.push("main:refs/heads/topic")
	for _, path := range []string{home + "/commits/" + id.String(), home + "/compare?source=topic"} {
		cards := strings.Split(s.page(path), "<details")[1:]
		if len(cards) != 2 {
			t.Fatalf("%s has %d files", path, len(cards))
		}
		for i, page := range cards {
			var got []string
			for {
				lines := findAll(`<tr class="added"><th></th><th>(.*)</td>`, page)
				if got = append(got, lines...); len(lines) > 2000 || strings.Contains(page, "cannot land") {
					t.Errorf("%s: a page has %d lines, or judges commits in place of branches", path, len(lines))
				}
				rest := findAll(`rest" href="([^"]+)"`, page)
				if len(rest) == 0 {
					break
				}
				page = s.page(rest[0])
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%s: %d lines of %d are reached, or their numbers are wrong", path, len(got), len(want))
			}
			s.says(findAll(`rel="next" href="([^"]+)"`, page)[0], []string{"<code>b/long</code>", "<code>c</code>"}[i])
		}
	}
	if status, _ := s.visit(s.Token, home+"/commits/"+id.String()+"?line=4501"); status != http.StatusNotFound {
		t.Errorf("beyond the last line: status %d", status)
	}
}
