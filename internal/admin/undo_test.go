package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestForcePushCanBeUndoneAfterAnUndelete(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w, work := c.Servers[0], viaServer(t, c), c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Commit(map[string]string{"a": "2"})
	work.Git("push", s.Remote("acme/web"), "main")
	before := fmt.Sprint(result[api.Repo](w, "repo", "show", "acme/web").Position)
	work.Git("push", "--force", s.Remote("acme/web"), "main~1:refs/heads/main")
	deletion := fmt.Sprint(result[api.Logged](w, "repo", "delete", "acme/web").Position)
	w.run("export", "acme/web", t.TempDir(), "--at", before)
	work.Git("push", s.Remote("acme/web"), "main~1:refs/heads/newcomer")
	between := fmt.Sprint(result[api.Repo](w, "repo", "show", "acme/web").Position)
	if log := w.run("log", "acme/web"); strings.Contains(log, "main") {
		t.Errorf("the newcomer shows the deleted repository's events:\n%s", log)
	}
	w.fails("kedge repo undelete", "repo", "restore", "acme/web", "main", "--at", before)
	w.run("repo", "gc", "acme/web")
	w.run("repo", "delete", "acme/web")

	tip := strings.TrimSpace(work.Git("rev-parse", "main"))
	for _, name := range []string{"acme/web", "acme/old"} {
		w.run("repo", "undelete", "acme/web", "--deletion", deletion, "--as", name)
		w.run("repo", "gc", name)
		if log := w.run("log", name); !strings.Contains(log, tip[:7]) || strings.Contains(log, "newcomer") {
			t.Errorf("want the log of %s to have the force-push, and nothing of the newcomer:\n%s", name, log)
		}
		for query, want := range map[string]int{
			"refs?at=" + before: http.StatusOK, "events?after=" + before: http.StatusOK,
			"refs?at=" + between: http.StatusGone, "events?after=" + between: http.StatusGone,
		} {
			if name != "acme/web" && want == http.StatusGone {
				continue
			}
			status, answer := s.Do(http.MethodGet, "/api/v1/repos/"+name+"/"+query, c.Token, nil)
			if status != want || strings.Contains(answer, tip) != (want == http.StatusOK) {
				t.Errorf("%s of %s gives %d %s; want %d", query, name, status, answer, want)
			}
		}
		if _, refs := s.Do(http.MethodGet, "/api/v1/repos/"+name+"/refs?at="+before, c.Token, nil); strings.Count(refs, `"id"`) != 1 {
			t.Errorf("%s had the refs %s; want one", name, refs)
		}
		w.run("export", name, t.TempDir(), "--at", before)
		if name == "acme/web" {
			w.run("repo", "restore", name, "main", "--at", before)
		} else {
			w.run("repo", "restore", name, "main")
		}
		w.run("verify", name)
		clone := c.Init(t)
		clone.Git("fetch", s.Remote(name), "main")
		if got := strings.TrimSpace(clone.Git("rev-parse", "FETCH_HEAD")); got != tip {
			t.Errorf("main of %s is %s; want %s", name, got, tip)
		}
	}
}

// The log of the name in lower case has begun, since it holds the other's claim.
func TestUndeleteThatMendsTheCaseOfANameKeepsItsHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, w, work := c.Servers[0], viaServer(t, c), c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Commit(map[string]string{"a": "2"})
	tip := strings.TrimSpace(work.Git("rev-parse", "main"))
	s.Do(http.MethodPost, "/api/v1/repos/Acme/Imported/skip", c.Token, nil)
	for _, name := range []string{"Acme/Web", "Acme/Imported"} {
		work.Git("push", s.Remote(name), "main")
		work.Git("push", "--force", s.Remote(name), "main~1:refs/heads/main")
		lower := strings.ToLower(name)
		w.run("repo", "delete", name)
		w.run("repo", "undelete", name, "--as", lower)
		w.run("repo", "gc", lower)
		w.run("repo", "restore", lower, "main")
		w.run("verify", lower)
		if refs := work.Git("ls-remote", s.Remote(lower), "main"); !strings.HasPrefix(refs, tip) {
			t.Errorf("%s has %q; want %s", lower, refs, tip)
		}
	}
}

// Whatever the first restore had to do, and whatever was pushed since, a repeat leaves the ref alone until it loses another value.
func TestSecondRestoreChangesNothing(t *testing.T) {
	_, w, work := oneCommit(t)
	here := w.url("acme/web")
	work.Commit(nil)
	good, wrong := work.Git("rev-parse", "main"), work.Git("commit-tree", "-p", "main~", "-m", "wrong", "main^{tree}")
	later := work.Commit(nil).String()
	losses := map[string]string{"refs/heads/replaced": wrong, "refs/heads/rewound": good + "~", "refs/heads/deleted": "", "refs/tags/moved": wrong}
	for ref, loss := range losses {
		wantAfterRestore := func(want, when string) {
			t.Helper()
			w.run("repo", "restore", "acme/web", ref)
			if got := work.Listed(here)[ref]; got != want {
				t.Errorf("%s, a restore leaves %s at %s; want %s", when, ref, got, want)
			}
		}
		work.Git("push", here, "main~2:refs/heads/main", good+":"+ref)
		work.Git("push", "-f", here, loss+":"+ref)
		wantAfterRestore(good, "after the loss")
		wantAfterRestore(good, "after the first")
		// The option alone makes no push a restore.
		work.Git("push", "-f", "-o", fmt.Sprint("kedge-restore=", w.lastEvent("acme/web")), here, loss+":"+ref)
		wantAfterRestore(good, "after another loss")
		if !strings.HasPrefix(ref, "refs/tags/") {
			work.Git("push", here, later+":"+ref)
			wantAfterRestore(later, "after new work")
		}
	}
}

// The first run has nothing to push, so it leaves no mark.
func TestRestoreOfALossThatWasUndoneDropsNoLaterWork(t *testing.T) {
	_, w, work := oneCommit(t)
	here := w.url("acme/web")
	good, later := work.Commit(nil).String(), work.Commit(nil).String()
	for ref, loss := range map[string]string{"refs/heads/rewound": good + "~", "refs/heads/deleted": ""} {
		for _, value := range []string{good, loss, good} {
			work.Git("push", "-f", here, "main:main", value+":"+ref)
		}
		w.run("repo", "restore", "acme/web", ref)
		work.Git("push", here, later+":"+ref)
		w.run("repo", "restore", "acme/web", ref)
		if got := work.Listed(here)[ref]; got != later {
			t.Errorf("the second restore leaves %s at %s; want %s", ref, got, later)
		}
	}
}

// Any writer can send the mark, and the log cannot bear this one out.
func TestMarkWithAnExpiredPositionIsNotCalledARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	w, work := viaServer(t, c), c.Init(t)
	here := w.url("acme/web")
	work.Commit(map[string]string{"a": "1"})
	good := work.Commit(nil).String()
	c.Servers[0].Do(http.MethodPost, "/api/v1/repos/acme/web/skip", c.Token, nil) // The first positions are gone, as if they had expired.
	work.Git("push", here, "main")
	before := fmt.Sprint(w.lastEvent("acme/web"))
	work.Git("push", "-f", "-o", "kedge-restore=1", here, "main~:main")
	w.fails("--at", "repo", "restore", "acme/web", "main")
	w.run("repo", "restore", "acme/web", "main", "--at", before)
	if got := work.Listed(here)["refs/heads/main"]; got != good {
		t.Errorf("main is %s; want %s", got, good)
	}
}
