package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const queues = `{"protections": [{"pattern": "main", "queue": true, "required_checks": [{"name": "ci"}]},
	{"pattern": "release", "queue": true, "required_checks": [{"name": "soak"}, {"name": "lint"}]},
	{"pattern": "plain", "required_checks": [{"name": "docs"}]}]}`

// newQueues has the branches of queues, all at the first commit.
func newQueues(t *testing.T) *site {
	s := newSite(t, testcluster.Config{})
	s.push("main:refs/heads/release", "main:refs/heads/plain")
	s.call(http.MethodPatch, "/settings", queues)
	return s
}

// propose makes a branch with one commit on the first, and reports some checks as passed.
func (s *site) propose(name string, passed ...string) git.ID {
	s.repo.Git("checkout", "--detach", s.commit)
	id := s.repo.Commit(map[string]string{name: "1"})
	s.push("HEAD:refs/heads/" + name)
	s.report(id, "success", passed...)
	return id
}

func (s *site) report(commit git.ID, state string, checks ...string) {
	for _, name := range checks {
		s.call(http.MethodPost, "/checks?since=any", fmt.Sprintf(`{"commit": "%s", "name": %q, "state": %q}`, commit, name, state))
	}
}

func (s *site) enqueue(source, target string) {
	s.call(http.MethodPost, "/merges", fmt.Sprintf(`{"source": %q, "target": %q, "strategy": "squash", "wait_for_checks": true}`, source, target))
}

func ask[T any](s *site, route string) (answer T) {
	s.t.Helper()
	status, body := s.Do(http.MethodGet, "/api/v1/repos/acme/web"+route, s.Token, nil)
	if err := json.Unmarshal([]byte(body), &answer); err != nil || status != http.StatusOK {
		s.t.Fatal(status, body, err)
	}
	return answer
}

// candidateOf waits until the first landing whose source has a prefix is in one.
func (s *site) candidateOf(prefix string) (id git.ID) {
	testcluster.Eventually(s.t, prefix+" is in a candidate", func() bool {
		id = ask[struct{ Waits []browse.Wait }](s, "/merges?prefix="+prefix).Waits[0].Candidate
		return !id.IsZero()
	})
	return id
}

// enqueueTogether has four changes wait behind two candidates, where the queue makes no third of fewer.
func (s *site) enqueueTogether(names ...string) (ahead, together git.ID) {
	for _, name := range []string{"first", "second"} {
		s.propose(name, "ci")
		s.enqueue(name, "main")
		ahead = s.candidateOf(name)
	}
	for _, name := range names {
		s.propose(name, "ci")
		s.enqueue(name, "main")
	}
	return ahead, s.candidateOf(names[0])
}

var (
	tags    = regexp.MustCompile(`<[^>]*>`)
	fullIDs = regexp.MustCompile(`candidate (\w{8})\w+`)
)

func textOf(markup string) string {
	return strings.Join(strings.Fields(tags.ReplaceAllString(markup, "")), " ")
}

// prospect returns what Compare says, which must agree with the API on whether the change may land.
func (s *site) prospect(query string, mayLand bool) string {
	s.t.Helper()
	if got := ask[browse.Prospect](s, "/compare?"+query); got.MayLand != mayLand || (got.Hindrance == "") != mayLand {
		s.t.Errorf("%s: the API says %+v", query, got)
	}
	return textOf(findAll(`(?s)id="prospect">(.*?)</div>`, s.page(home+"/compare?"+query))[0])
}

func TestLandingsPageSaysWhatTheCommandDoes(t *testing.T) {
	s := newQueues(t)
	checksOf := map[string]string{"main": "ci", "release": "soak,lint", "plain": "docs"}
	agree := func(want ...string) {
		t.Helper()
		listed, err := s.Kedge("landing", "list", "acme/web", "--server", s.URL, "--token", s.Token)
		if err != nil {
			t.Fatal(err)
		}
		var lines, rows []string
		for line := range strings.Lines(strings.NewReplacer("refs/heads/", "", ",", "").Replace(fullIDs.ReplaceAllString(listed, "candidate $1"))) {
			lines = append(lines, strings.Join(strings.Fields(line)[1:], " "))
		}
		for _, row := range findAll(`(?s)<tr>\s*(<td.*?)</tr>`, s.page(home+"/landings")) {
			cells := findAll(`(?s)<td[^>]*>(.*?)(?:</td>|<p)`, row)
			target := textOf(cells[2])
			rows = append(rows, textOf(cells[0])+" -> "+target+" waits for "+textOf(cells[4]))
			for _, link := range findAll(`href="([^"]+)"`, row) {
				if got := strings.Join(findAll(`<td class="grow">(\w+)<span class="tag`, findAll(`(?s)id="required">(.*?)</table>`, s.page(link))[0]), ","); got != checksOf[target] {
					t.Errorf("%s, for a landing on %s, shows the checks %s", link, target, got)
				}
			}
		}
		if !slices.Equal(rows, lines) {
			t.Errorf("the page has\n%s\nand the command prints\n%s", strings.Join(rows, "\n"), strings.Join(lines, "\n"))
		}
		for _, part := range want {
			if !strings.Contains(strings.Join(lines, "\n"), part) {
				t.Errorf("no landing has %q:\n%s", part, listed)
			}
		}
	}
	unchecked := s.propose("unchecked")
	s.enqueue("unchecked", "release")
	s.propose("unqueued")
	s.enqueue("unqueued", "plain")
	s.propose("hotfix", "soak", "lint")
	s.enqueue("hotfix", "release")
	hotfix := s.candidateOf("hotfix")
	s.says(home+"/commits/"+hotfix.String(), "To land on release")
	s.says(home+"/commits/"+unchecked.String(), "To land on release")
	s.propose("pushed")
	s.push("-o", "wait", "HEAD:refs/for/main")
	ahead, together := s.enqueueTogether("w", "x", "y", "z")
	s.propose("queued", "ci")
	s.enqueue("queued", "main")
	agree("unchecked -> release waits for soak lint", "unqueued -> plain waits for docs", "hotfix -> release waits for the candidate "+hotfix.String()[:8],
		"refs/waits/main/", "z -> main waits for the candidate "+together.String()[:8], "queued -> main waits for its turn")

	suspects := func(when string) {
		t.Helper()
		if got := strings.Count(s.page(home+"/landings"), together.String()[:8]+"</a> has failed"); got != 4 {
			t.Errorf("%s, %d changes are shown in the failed candidate, want 4", when, got)
		}
	}
	s.report(together, "failure", "ci")
	agree()
	suspects("behind other candidates")
	s.report(ahead, "success", "ci")
	testcluster.Eventually(t, "the search has begun", func() bool { return s.candidateOf("w") != together })
	agree("queued -> main waits for the candidate " + s.candidateOf("queued").String()[:8])
	suspects("during the search")
}

func TestCompareKnowsWhatTheQueueHasFound(t *testing.T) {
	s := newQueues(t)
	want := func(query string, mayLand bool, pattern string) {
		t.Helper()
		if got := s.prospect(query, mayLand); !regexp.MustCompile(pattern).MatchString(got) {
			t.Errorf("%s: Compare says %q, want %q", query, got, pattern)
		}
	}
	const dropped = "^This cannot land the queue has dropped it: .*: ci;"
	lone := s.propose("lone", "ci", "docs")
	want("source=lone", false, "^This may join the merge queue$")
	s.enqueue("lone", "main")
	candidate := s.candidateOf("lone")
	want("source=lone", false, "^This is waiting to land Its landing waits for the candidate "+candidate.String()[:8])
	s.report(candidate, "failure", "ci")
	want("source=lone", false, dropped)
	want("source="+lone.String(), false, dropped)
	want("source=lone&target=plain", true, "^This may land$")
	s.report(lone, "success", "ci")
	want("source=lone", false, dropped)

	s.call(http.MethodPost, "/forks", `{"name": "acme/fork"}`)
	s.repo.Git("checkout", "--detach", s.commit)
	forked := s.repo.Commit(map[string]string{"forked": "1"})
	s.repo.Git("push", s.Remote("acme/fork"), "HEAD:refs/heads/topic")
	s.call(http.MethodPost, "/merges", `{"source": "topic", "source_repo": "acme/fork", "target": "main", "strategy": "squash", "wait_for_checks": true}`)
	s.report(forked, "success", "ci")
	s.report(s.candidateOf("refs/waits/"), "failure", "ci")
	want("source=topic&source_repo=acme/fork", false, dropped)

	ahead, together := s.enqueueTogether("w", "x", "y", "z")
	s.report(together, "failure", "ci")
	want("source=x", false, "^This cannot land yet its candidate "+together.String()+" has failed")
	s.report(ahead, "success", "ci")
	testcluster.Eventually(t, "the search has begun", func() bool { return s.candidateOf("w") != together })
	want("source=x", false, "^This cannot land yet its candidate "+together.String()+" has failed")
	want("source=first", false, "^This has already landed, as ")
}

func TestCommitOfABranchIsNotShownAsYetToLandOnIt(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	s.call(http.MethodPost, "/forks", `{"name": "acme/fork"}`)
	s.push("main:refs/heads/release")
	s.repo.Commit(map[string]string{"later": "1"})
	s.push("main")
	squashed, open := s.propose("squashed"), s.propose("open")
	s.call(http.MethodPost, "/merges", `{"source": "squashed", "target": "main", "strategy": "squash"}`)
	tip := s.repo.Listed(s.Remote("acme/web"))["refs/heads/main"]
	s.call(http.MethodPatch, "/settings", queues)
	for path, want := range map[string]string{
		home + "/commits/" + s.commit:                                      "Landed on main",
		home + "/commits/" + tip:                                           "Landed on main",
		home + "/commits/" + squashed.String():                             "Landed on main as " + tip[:8],
		home + "/commits/" + open.String():                                 "To land on main",
		home + "/commits/" + tip + "?target=release":                       "To land on release",
		"/-/repos/acme/fork/commits/" + s.commit + "?target_repo=acme/web": "Landed on main of acme/web",
	} {
		page := s.page(path)
		got := findAll(`(?s)id="standing">(.*?)</h2>`, page)
		if len(got) != 1 || textOf(got[0]) != want || strings.Contains(page, ">pending<") != strings.HasPrefix(want, "To land") {
			t.Errorf("%s says %q, want %q, and pending checks only if it is to land", path, got, want)
		}
	}
	if strings.Contains(s.page(home+"/compare?source="+s.commit), ">pending<") {
		t.Error("Compare has a check pending for a commit that has landed")
	}
}

func TestPageOfAnOldCommitDoesNotReadAllThatCameAfter(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	const commit = "commit refs/heads/main\ncommitter a <a@example.com> 1 +0000\ndata 0\n"
	s.repo.Pipe([]byte(commit+"from "+s.commit+"\n"+strings.Repeat(commit, 10_000)), "fast-import", "--quiet")
	s.push("main")
	s.call(http.MethodPatch, "/settings", queues)
	page := s.page(home + "/commits/" + s.commit)
	links := findAll(`href="([^"]+)">Compare them`, page)
	if strings.Contains(page, "To land on") || len(links) != 1 {
		t.Fatalf("the page says %q", findAll(`<h2>(.*?)</h2>`, page))
	}
	s.says(links[0], "This has already landed")
}
