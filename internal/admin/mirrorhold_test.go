package admin_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A move is two clusters, and a clone with one commit.
type move struct {
	way
	old  way
	work *testcluster.Repo
}

func newMove(t *testing.T, config testcluster.Config) move {
	_, old, work := oneCommit(t)
	return move{viaServer(t, testcluster.Start(t, config)), old, work}
}

// args returns the command that mirrors some repositories of the old cluster.
func (m move) args(repos string, more ...string) []string {
	return append([]string{"mirror", repos, m.old.flags[1], "--other-token", m.old.c.Token}, more...)
}

func (w way) url(repo string) string { return w.c.Servers[0].Remote(repo) }

func (w way) show(repo string) api.Repo { return result[api.Repo](w, "repo", "show", repo) }

// lastEvent returns the position of the last change. The log's own moves with upkeep too.
func (w way) lastEvent(repo string) wal.Position {
	w.t.Helper()
	var page api.Events
	_, body := w.c.Servers[0].Do(http.MethodGet, "/api/v1/repos/"+repo+"/events?order=desc&limit=1", w.c.Token, nil)
	if err := json.Unmarshal([]byte(body), &page); err != nil || len(page.Events) != 1 {
		w.t.Fatalf("got %s; want one event", body)
	}
	return page.Events[0].Position
}

// afresh is a way that has lost its work folder.
func (w way) afresh() way {
	w.flags = append(w.flags[:len(w.flags)-1:len(w.flags)-1], w.t.TempDir())
	return w
}

// changesNothing requires that a command fails, and fails again with no work folder, and that acme/web has not changed.
func (w way) changesNothing(text string, args ...string) {
	w.t.Helper()
	before := w.lastEvent("acme/web")
	w.fails(text, args...)
	w.afresh().fails(text, args...)
	if after := w.lastEvent("acme/web"); after != before {
		w.t.Fatalf("the log went from %d to %d; want nothing changed", before, after)
	}
}

func TestMirrorHoldsBackAllOfAPlanThatLooksLikeAnAccident(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	accidents := map[string]func(*testing.T, *testcluster.Repo, string){
		"far fewer refs": func(_ *testing.T, work *testcluster.Repo, dir string) {
			for i := range 6 {
				work.Git("push", dir, fmt.Sprint(":old-", i), fmt.Sprint("main:new-", i))
			}
		},
		"no commit in common": func(t *testing.T, work *testcluster.Repo, dir string) {
			stranger := c.Init(t)
			stranger.Commit(map[string]string{"another": "project"})
			stranger.Git("push", "-f", dir, "main", "main:old-0", "main:old-1", "main:old-2", "main:old-3", "main:old-4", "main:old-5")
		},
		"so it is damaged": func(t *testing.T, _ *testcluster.Repo, dir string) {
			write(t, filepath.Join(dir, "refs/heads/old-3"), "")
		},
		"lost its default branch": func(_ *testing.T, work *testcluster.Repo, dir string) {
			work.Git("-C", dir, "update-ref", "-d", "refs/heads/main")
		},
	}
	for reason, accident := range accidents {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			w, work, repo := viaServer(t, c), c.Init(t), "acme/"+strings.ReplaceAll(reason, " ", "-")
			work.Commit(map[string]string{"a": "1"})
			old := newHost(t, work)
			work.Git("push", old.dir, "main", "main:old-0", "main:old-1", "main:old-2", "main:old-3", "main:old-4", "main:old-5")
			w.run("mirror", repo, old.dir)
			before := w.lastEvent(repo)
			work.Commit(nil)
			work.Git("push", old.dir, "main")
			accident(t, work, old.dir)
			w.fails(reason, "mirror", repo, old.dir)
			w.afresh().fails(reason, "mirror", repo, old.dir, "--finish")
			if after := w.lastEvent(repo); after != before {
				t.Fatalf("the log went from %d to %d; want nothing changed", before, after)
			}
			w.run("mirror", repo, old.dir, "--force")
			if w.lastEvent(repo) == before {
				t.Error("--force changed nothing")
			}
		})
	}
}

func TestMirrorUsesOnlyTheTokenThatItIsGiven(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main", "main:release")
	narrow := m.old.c.Mint(auth.Grant{Subject: "agent", Repos: []string{"*"}, Access: auth.Read, View: "agent"})
	config := filepath.Join(t.TempDir(), "config")
	write(t, config, fmt.Sprintf("[http %q]\nextraHeader = Authorization: Bearer %s\n", m.old.flags[1]+"/", narrow))
	m.c.Env = []string{"GIT_CONFIG_GLOBAL=" + config}
	m.run(m.args("*", "--finish")...)
	checkEqual(t, m.work, m.url("acme/web"), m.old.url("acme/web"))
}

func TestMirrorDoesNotTakeASuccessorForItsSource(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("branch", "clean")
	m.work.Commit(map[string]string{"secret": "hunter2"})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(m.args("*")...)
	m.old.run("repo", "delete", "acme/web")
	m.old.run("repo", "undelete", "acme/web")
	m.run(m.args("*")...) // That is the same repository.
	private := m.show("acme/web").Position

	m.old.run("repo", "delete", "acme/web")
	m.work.Git("push", m.old.url("acme/web"), "clean:main") // It even shares a commit.
	m.old.run("repo", "set", "acme/web", "public_read=true")
	m.changesNothing("another repository has its name", m.args("*")...)
	m.changesNothing("another repository has its name", m.args("acme/web", "--finish")...)
	m.run(m.args("acme/web", "--force")...)
	checkEqual(t, m.work, m.url("acme/web"), m.old.url("acme/web"))
	status, body := m.c.Servers[0].Do(http.MethodGet, fmt.Sprint("/api/v1/repos/acme/web/files/secret?at=", private), "", nil)
	if !m.show("acme/web").Settings.PublicRead || status == http.StatusOK {
		t.Errorf("got %d %s; want a public repository without the private one's history", status, body)
	}
}

func TestMirrorTakesAccessAwayFirstAndGivesItLast(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.old.run("repo", "set", "acme/web", "public_read=true")
	m.work.Git("push", m.url("acme/web"), "main", "main:own")
	m.changesNothing("the repository here is private", m.args("acme/web", "--except=own")...)
	m.run("repo", "set", "acme/web", "public_read=true")
	m.run(m.args("acme/web", "--except=own")...)

	m.old.run("repo", "set", "acme/web", "public_read=false")
	m.work.Commit(map[string]string{"secret": "hunter2"})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/git-receive-pack") && m.show("acme/web").Settings.PublicRead {
			t.Error("a private commit is pushed to a repository that is still public")
		}
		return false
	}).run(m.args("acme/web", "--except=own")...)
	if got := m.work.Listed(m.url("acme/web"))["refs/heads/main"]; got != m.work.Git("rev-parse", "main") {
		t.Errorf("main is %s; want the new commit", got)
	}
}

func TestMirrorThatIsHeldBackStillTakesAccessAway(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main", "main:1", "main:2", "main:3", "main:4", "main:5")
	m.old.run("repo", "set", "acme/web", "public_read=true")
	m.run(m.args("*")...)
	m.old.run("repo", "set", "acme/web", "public_read=false")
	m.work.Git("push", m.old.url("acme/web"), ":1", ":2", ":3", ":4", ":5")
	m.fails("far fewer refs", m.args("*")...)
	if got := m.show("acme/web"); got.Settings.PublicRead || got.Refs != 6 {
		t.Errorf("got %+v; want it private, with all its refs", got)
	}
}

func TestMirrorOfManyCopiesANewRepositoryUnderANameThatBothSidesHaveFreed(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(m.args("*")...)
	m.run("repo", "delete", "acme/web")
	m.fails("its copy here has been deleted", m.args("*")...)
	m.old.run("repo", "delete", "acme/web")
	m.work.Git("push", m.old.url("acme/web"), "main:next")
	m.run(m.args("*")...)
	checkEqual(t, m.work, m.url("acme/web"), m.old.url("acme/web"))
}

func TestEndedMirrorStaysEnded(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	for _, repo := range []string{"acme/web", "done/gone", "done/anew"} {
		m.work.Git("push", m.old.url(repo), "main", "main:agent/0")
	}
	m.run(m.args("*")...)
	m.run(m.args("done/*", "--finish")...)
	m.run("repo", "delete", "done/gone")
	m.run("repo", "delete", "done/anew")
	m.run("repo", "create", "done/anew")
	m.run(m.args("acme/web", "--except=agent/*")...)
	m.work.Git("push", m.url("acme/web"), ":agent/0")

	state := func() string {
		return fmt.Sprint(m.run("repo", "list"), m.lastEvent("acme/web"), m.lastEvent("done/anew"))
	}
	before := state()
	m.afresh().run(m.args("acme/*")...)
	m.afresh().fails("its copy here has been deleted", m.args("*")...)
	m.fails("its copy here has been deleted", m.args("done/*", "--finish")...)
	m.fails("its copy here has been deleted", "mirror", "done/gone", m.work.Dir, "--finish")
	m.fails("has been finished, changed or deleted", m.args("*", "--finish")...)
	for _, repo := range []string{"acme/web", "done/gone", "done/anew"} {
		m.fails("give --force", m.args(repo)...)
	}
	if after := state(); after != before {
		t.Fatalf("the repositories went from\n%s\nto\n%s", before, after)
	}
	m.run(m.args("done/gone", "--force", "--finish")...)
	checkEqual(t, m.work, m.url("done/gone"), m.old.url("done/gone"))
}

func TestMirrorOfManyLeavesARepositoryToItsOwnMirror(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main", "main:agent/0")
	m.run(m.args("acme/web", "--except=agent/*")...)
	m.changesNothing("has a mirror of its own", m.args("*", "--finish")...)
}

func TestMirrorsOptionServesOnlyItsRefsAndOnlyWhileItIsSet(t *testing.T) {
	_, w, work := oneCommit(t)
	old, here := newHost(t, work), w.url("acme/web")
	work.Git("push", old.dir, "main:upstream/main")
	w.run("mirror", "acme/web", old.dir, "--only=upstream/*")
	option := w.show("acme/web").Settings.Mirror.Logged().Option()
	work.Commit(nil)
	work.Git("push", here, "main")
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "no_force": true}]`)
	work.Fails("mirrored from another host", "push", "-f", "-o", option, here, "main~:main")
	w.run("repo", "delete", "acme/web")
	w.run("repo", "create", "acme/web")
	work.Fails("mirrored from another host", "push", "-o", option, here, "main:upstream/main")
}

func TestMirrorRefusesArgumentsThatCannotBeMeant(t *testing.T) {
	c, w, work := oneCommit(t)
	work.Git("push", w.url("acme/web"), "main")
	w.fails("of itself", "mirror", "acme/web", w.url("acme/web"))
	alias := w.intercepted(func(http.ResponseWriter, *http.Request) bool { return false })
	w.fails("of itself", "mirror", "acme/web", alias.flags[1], "--other-token", c.Token)
	w.fails("matches no ref", "mirror", "acme/web", work.Dir, "--only=mian", "--finish")
	work.Git("push", w.url("acme/web"), "main:free")
	narrow := c.Mint(auth.Grant{Subject: "mover", Repos: []string{"acme/*"}, Access: auth.Read})
	w.fails("covers only acme/*", "mirror", "*", alias.flags[1], "--other-token", narrow, "--finish")
}

func TestMirrorTakesDotDotAsTheSystemDoes(t *testing.T) {
	_, w, work := oneCommit(t)
	root := t.TempDir()
	work.Git("clone", "--bare", ".", filepath.Join(root, "old"))
	work.Commit(nil)
	work.Git("clone", "--bare", ".", filepath.Join(root, "disk/old"))
	if err := errors.Join(os.Mkdir(filepath.Join(root, "disk/job"), 0o700), os.Symlink("disk/job", filepath.Join(root, "job"))); err != nil {
		t.Fatal(err)
	}
	onePass(t, w.mirror(admin.MirrorOptions{URL: root + "/job/../old"}))
	if got, want := work.Listed(w.url("acme/web")), work.Listed(root+"/job/../old"); !maps.Equal(got, want) {
		t.Errorf("got %v; want %v", got, want)
	}
}
