package admin_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/cgi"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A host is a bare repository behind git http-backend, which wants a password.
type host struct{ dir, url string }

// newHost offers each request to those in front, until one says that it has answered.
func newHost(t *testing.T, work *testcluster.Repo, inFront ...func(http.ResponseWriter, *http.Request) bool) host {
	t.Helper()
	root := t.TempDir()
	dir := filepath.Join(root, "it's.git")
	work.Git("init", "--bare", "--initial-branch=main", dir)
	program, err := exec.LookPath("git")
	if err != nil {
		t.Fatal(err)
	}
	backend := &cgi.Handler{Path: program, Args: []string{"http-backend"}, Env: []string{"GIT_PROJECT_ROOT=" + root, "GIT_HTTP_EXPORT_ALL=1", "REMOTE_USER=me"}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, password, _ := r.BasicAuth(); password != "hunter2" {
			w.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		for _, answers := range inFront {
			if answers(w, r) {
				return
			}
		}
		backend.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return host{dir, testcluster.WithToken(server.URL, "hunter2") + "/it's.git"}
}

func (w way) mirror(o admin.MirrorOptions) *admin.Mirror {
	w.t.Helper()
	var remote admin.Remote
	remote.Server, remote.Token = w.flags[1], w.c.Token
	o.Repo, o.WorkDir, o.SliceBytes, o.Progress = "acme/web", cmp.Or(o.WorkDir, w.t.TempDir()), 1<<20, func(string) {}
	m, err := remote.Mirror(o)
	if err != nil {
		w.t.Fatal(err)
	}
	return m
}

// onePass requires that exactly some branches are left alone.
func onePass(t *testing.T, m *admin.Mirror, leftAlone ...string) admin.Mirrored {
	t.Helper()
	done, err := m.Pass(t.Context(), false)
	got := strings.ReplaceAll(fmt.Sprint(slices.Sorted(maps.Keys(done.LeftAlone))), "refs/heads/", "")
	if err != nil || got != fmt.Sprint(leftAlone) {
		t.Fatalf("got %+v, %v; want %v left alone", done, err, leftAlone)
	}
	return done
}

func checkEqual(t *testing.T, work *testcluster.Repo, a, b string) {
	t.Helper()
	if got, want := work.Git("ls-remote", "--symref", a), work.Git("ls-remote", "--symref", b); got != want {
		t.Fatalf("one side has\n%s\nand the other\n%s", got, want)
	}
}

// upheave forces, deletes, turns a branch into a folder and back, and moves a tag.
func upheave(work *testcluster.Repo, remote string, round int) {
	work.Git("commit", "--amend", "--allow-empty", "-m", fmt.Sprint("round ", round))
	work.Git("tag", "-f", "-m", "release", "v1")
	names := []string{"refs/heads/topic", "refs/heads/topic/x"}
	if round > 0 {
		work.Git("push", remote, ":"+names[(round+1)%2], fmt.Sprint(":refs/notes/", round-1))
	}
	work.Git("push", "-f", remote, "main", "v1", "HEAD:"+names[round%2], fmt.Sprint("HEAD:refs/notes/", round))
}

func TestMirrorTakesEveryKindOfChange(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		work, here := c.Init(t), c.Servers[0].Remote("acme/web")
		old := newHost(t, work)
		w.run("mirror", "acme/web", old.url)
		work.Commit(map[string]string{"large": noise(1, 100_000)})
		work.Commit(nil)
		for round := range 3 {
			upheave(work, old.dir, round)
			if done := result[admin.Mirrored](w, "mirror", "acme/web", old.url); (round > 0) != (done.SentBytes < 10_000) {
				t.Errorf("round %d sent %d bytes; want the large file once", round, done.SentBytes)
			}
			checkEqual(t, work, here, old.dir)
		}
		work.Git("-C", old.dir, "branch", "-m", "main", "trunk")
		w.run("mirror", "acme/web", old.url)
		checkEqual(t, work, here, old.dir)
		w.run("verify", "acme/web")
		if shown := w.run("repo", "show", "acme/web", "--json"); strings.Contains(shown, "hunter2") {
			t.Errorf("the settings have the password: %s", shown)
		}
	})
}

func TestMirrorPushesEveryKindOfChangeOverEachTransport(t *testing.T) {
	c, w, work := oneCommit(t)
	here, script := c.Servers[0].Remote("acme/web"), filepath.Join(t.TempDir(), "ssh")
	write(t, script, `for last; do :; done; exec sh -c "$last"`)
	c.Env = []string{
		"GIT_SSH_COMMAND=sh " + script, "GIT_SSH_VARIANT=ssh",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=credential.helper", "GIT_CONFIG_VALUE_0=!echo username=me; echo password=hunter2 #",
	}
	hosts := []host{newHost(t, work), newHost(t, work), newHost(t, work), newHost(t, work)}
	hosts[1].url = "http://" + hosts[1].url[strings.Index(hosts[1].url, "@")+1:]
	hosts[2].url = hosts[2].dir
	hosts[3].url = "git@old.invalid:" + hosts[3].dir
	for round := range 2 {
		upheave(work, here, round)
		w.run("repo", "set", "acme/web", "default_branch="+[]string{"main", "topic/x"}[round])
		for _, h := range hosts {
			if h.url != h.dir && round > 0 {
				w.incomplete("make topic/x that of the other host", "mirror", "acme/web", h.url, "--push")
				work.Git("-C", h.dir, "symbolic-ref", "HEAD", w.defaultBranch("acme/web"))
			}
			w.run("mirror", "acme/web", h.url, "--push")
			checkEqual(t, work, here, h.dir)
			work.Git("-C", h.dir, "fsck", "--strict")
		}
	}
	w.fails("the repository must exist there", "mirror", "acme/web", hosts[0].url+"x", "--push")
	w.fails("does not appear to be a git repository", "mirror", "acme/web", hosts[2].url+"x", "--push")
}

func TestEachRefHasOneOwnerUntilTheMirrorIsFinished(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := c.Servers[0].Remote("acme/web"), newHost(t, work)
	work.Git("push", old.dir, "main")
	in := w.mirror(admin.MirrorOptions{URL: old.url, Except: []string{"agent/*"}})
	out := w.mirror(admin.MirrorOptions{URL: old.url, Only: []string{"agent/*"}, Push: true})
	onePass(t, in)
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "landings_only": true}]`)
	onePass(t, out)

	work.Commit(nil)
	writer := testcluster.WithToken(c.Servers[0].URL, c.Mint(auth.Grant{Subject: "agent", Repos: []string{"*"}, Access: auth.Write})) + "/acme/web.git"
	const refusal = "mirrored from another host"
	work.Fails(refusal, "push", here, "main")
	work.Fails(refusal, "push", here, "main:other")
	work.Fails(refusal, "push", here, "main:refs/for/main")
	option := result[api.Repo](w, "repo", "show", "acme/web").Settings.Mirror.Logged().Option()
	work.Fails(refusal, "push", "-o", option, writer, "main")
	w.fails(refusal, "import", "--replace", "acme/web", work.Dir)
	work.Git("push", writer, "main:agent/1", "main:agent/2", "main:agent/3")
	work.Git("push", old.dir, "main")
	onePass(t, in)
	onePass(t, out)
	checkEqual(t, work, here, old.dir)

	work.Git("commit", "--amend", "--allow-empty", "-m", "on the wrong side")
	stray := work.Git("rev-parse", "HEAD")
	work.Git("push", "-f", old.dir, "main:agent/1", "main:agent/2", "main:agent/4")
	for round := range 2 {
		work.Git("commit", "--amend", "--allow-empty", "-m", fmt.Sprint(round))
		work.Git("push", "-f", writer, "main:agent/1", ":refs/heads/agent/2", "main:agent/3")
		onePass(t, out, "agent/1", "agent/2", "agent/4")
		got := work.Listed(old.dir)
		if got["refs/heads/agent/1"] != stray || got["refs/heads/agent/2"] != stray || got["refs/heads/agent/3"] != work.Git("rev-parse", "HEAD") {
			t.Fatalf("got %v; want %s kept, and agent/3 copied", got, stray)
		}
	}
	w.fails("give --force", "mirror", "acme/web", old.url, "--push", "--only=agent/*")
	w.run("mirror", "acme/web", old.url, "--push", "--only=agent/*", "--force")

	work.Git("push", "-f", old.dir, "main")
	w.run("mirror", "acme/web", old.url, "--except=agent/*", "--finish")
	checkEqual(t, work, here, old.dir)
	work.Git("push", writer, "main:other")
	w.run("mirror", "acme/web", old.url, "--except=agent/*", "--finish")
	before := work.Listed(here)
	work.Commit(nil)
	work.Git("push", old.dir, "main", "main:late")
	if _, err := in.Pass(t.Context(), false); !errors.Is(err, admin.ErrMirrorEnded) {
		t.Errorf("the mirror that was left running got %v; want it ended", err)
	}
	w.fails("has been finished", "mirror", "acme/web", old.url, "--except=agent/*")
	w.fails("refs/heads/late", "mirror", "acme/web", old.url, "--except=agent/*", "--finish", "--force")
	if after := work.Listed(here); !maps.Equal(after, before) {
		t.Errorf("a finished mirror changed %v to %v", before, after)
	}
}

func TestMirrorDeletesNothingWhenItsSourceShrinks(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := c.Servers[0].Remote("acme/web"), newHost(t, work)
	work.Git("push", old.dir, "main", "main:1", "main:2", "main:3", "main:4", "main:5", "main:6")
	m := w.mirror(admin.MirrorOptions{URL: old.dir})
	onePass(t, m)
	before := work.Listed(here)
	tip := work.Commit(nil).String()
	work.Git("push", old.dir, "main", ":1", ":2", ":3", ":4", ":5")
	onePass(t, m, "1", "2", "3", "4", "5")
	work.Git("push", old.dir, ":6")
	onePass(t, m, "1", "2", "3", "4", "5", "6")
	w.fails("is not finished", "mirror", "acme/web", old.dir, "--finish")
	if got := work.Listed(here); !maps.Equal(got, before) {
		t.Fatalf("got %v; want nothing changed", got)
	}
	w.run("mirror", "acme/web", old.dir, "--force")
	checkEqual(t, work, here, old.dir)
	work.Git("-C", old.dir, "update-ref", "-d", "refs/heads/main")
	w.fails("far fewer refs", "mirror", "acme/web", old.dir)
	if got := work.Listed(here); got["refs/heads/main"] != tip {
		t.Fatalf("got %v; want main kept", got)
	}
}

// intercepted is a way through a proxy, which passes on a request unless before has answered it.
func (w way) intercepted(before func(http.ResponseWriter, *http.Request) bool) way {
	to, _ := url.Parse(w.c.Servers[0].URL)
	forward := fullDuplex(httputil.NewSingleHostReverseProxy(to))
	proxy := httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		if !before(answer, r) {
			r.Header.Set("X-Forwarded-Proto", "http")
			forward.ServeHTTP(answer, r)
		}
	}))
	w.t.Cleanup(proxy.Close)
	w.flags = slices.Concat([]string{"--server", proxy.URL}, w.flags[2:])
	return w
}

func TestMirrorAsksBeforeItTakesOverOtherRefs(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := c.Servers[0].Remote("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:ours")
	work.Commit(nil)
	work.Git("push", old.dir, "main")
	w.fails("nothing was changed", "mirror", "acme/web", old.url)
	work.Git("push", here, ":ours")

	var raced atomic.Bool
	w.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPatch && !raced.Swap(true) {
			work.Git("push", here, "main:between")
		}
		return false
	}).fails("a push came meanwhile", "mirror", "acme/web", old.url)
	w.fails("refs/heads/between", "mirror", "acme/web", old.url)
	w.run("mirror", "acme/web", old.url, "--except=between")
	work.Git("push", here, ":between")
	checkEqual(t, work, here, old.dir)

	stranger := c.Init(t)
	stranger.Commit(map[string]string{"another": "project"})
	w.fails("nothing was changed", "mirror", "acme/web", stranger.Dir)
	w.fails("nothing was changed", "mirror", "acme/web", stranger.Dir, "--push")
	w.fails("does not appear to be a git repository", "mirror", "acme/typo", "no/such/path")
	w.fails("shallow", "mirror", "acme/typo", c.Clone(t, "--depth", "1", here).Dir)
	w.fails("neither a ref name nor a prefix", "mirror", "acme/typo", old.url, "--only=*/x")
	w.fails("not found", "repo", "show", "acme/typo")
}

func TestRefThatIsRefusedHoldsUpNoOther(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := c.Servers[0].Remote("acme/web"), newHost(t, work)
	tree, err := work.Try([]byte("040000 tree "+work.Git("rev-parse", "HEAD^{tree}")+"\t.git\n"), "mktree")
	if err != nil {
		t.Fatal(err)
	}
	work.Git("branch", "harmful", work.Git("commit-tree", "-m", "harm", strings.TrimSpace(string(tree))))
	work.Git("branch", "sound")
	work.Git("tag", "v1")
	onePass(t, w.mirror(admin.MirrorOptions{URL: work.Dir}), "harmful")
	work.Git("-C", old.dir, "config", "receive.hideRefs", "refs/heads/sound")
	onePass(t, w.mirror(admin.MirrorOptions{URL: old.url, Push: true}), "sound")
	if work.Listed(here)["refs/heads/sound"] == "" || work.Listed(old.dir)["refs/tags/v1"] == "" {
		t.Error("the other refs have not arrived")
	}
}

func TestMirrorResumesWhereverItIsCutOff(t *testing.T) {
	c, w, work := oneCommit(t)
	for i := range 3 {
		work.Commit(map[string]string{"large": noise(byte(i), 20_000)})
	}
	work.Git("tag", "v1")
	var allowed, received atomic.Int64
	cut := w.intercepted(func(answer http.ResponseWriter, r *http.Request) bool {
		if allowed.Load() == 0 {
			answer.WriteHeader(http.StatusTeapot)
			return true
		}
		if r.Method != http.MethodGet {
			allowed.Add(-1)
			received.Add(1)
		}
		return false
	})
	for err := os.ErrClosed; err != nil; {
		before := received.Load()
		allowed.Store(1)
		_, err = c.Kedge(append([]string{"mirror", "acme/web", work.Dir, "--slice-bytes=20KB"}, cut.flags...)...)
		if stalled := received.Load() == before; received.Load() > 10 || (err != nil && stalled) {
			t.Fatalf("it makes no progress after %d changes: %v", received.Load(), err)
		}
	}
	checkEqual(t, work, c.Servers[0].Remote("acme/web"), work.Dir)
}

func TestMirrorNamesAnLFSObjectUntilItHasCome(t *testing.T) {
	installed.Need(t, "git-lfs")
	c, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Commit(map[string]string{"logo": lfsPointer("icon")})
	w.incomplete(oidOf("icon"), "import", "old/web", work.Dir)
	var down atomic.Bool
	old := w.intercepted(func(answer http.ResponseWriter, r *http.Request) bool {
		refused := down.Load() && strings.Contains(r.URL.Path, "/lfs/")
		if refused {
			answer.WriteHeader(http.StatusInternalServerError)
		}
		return refused
	})
	from := testcluster.WithToken(old.flags[1], c.Token) + "/old/web.git"
	w.incomplete(oidOf("logo"), "import", "acme/web", from)
	w.incomplete(oidOf("icon"), "mirror", "acme/web", from)
	w.incomplete(oidOf("icon"), "mirror", "acme/web", from)
	work.Commit(map[string]string{"map": lfsPointer("map"), lfsFile(".git/lfs", "map"): "map", lfsFile(".git/lfs", "icon"): "icon"})
	w.run("import", "old/web", work.Dir)
	before := work.Listed(c.Servers[0].Remote("acme/web"))
	down.Store(true)
	w.fails("git lfs", "mirror", "acme/web", from)
	if !maps.Equal(before, work.Listed(c.Servers[0].Remote("acme/web"))) {
		t.Error("a pointer came before its object")
	}
	down.Store(false)
	w.run("mirror", "acme/web", from)
	w.run("mirror", "acme/web", c.Servers[0].Remote("next/web"), "--push")
	w.run("mirror", "folder/web", work.Dir)
	for _, repo := range []string{"acme/web", "next/web", "folder/web"} {
		if !w.hasLFS(repo, "logo") || !w.hasLFS(repo, "icon") || !w.hasLFS(repo, "map") {
			t.Errorf("%s lacks an object", repo)
		}
	}
	plain := newHost(t, work)
	work.Git("push", "--no-verify", plain.dir, "main")
	w.incomplete(oidOf("map"), "mirror", "plain/web", plain.url)
}

func TestMirrorTakesEveryRepositoryOfAnotherKedge(t *testing.T) {
	c, w, work := oneCommit(t)
	other := testcluster.Start(t, testcluster.Config{})
	old := viaServer(t, other)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	old.run("import", "acme/web", work.Dir)
	old.run("import", "else/web", work.Dir)
	old.run("repo", "fork", "acme/web", "acme/fork")
	old.run("repo", "create", "acme/empty", "default_branch=trunk")
	old.run("repo", "set", "acme/web", "max_object_bytes=1MB", `protections=[{"pattern": "v*", "writers": ["nobody"]}]`)
	all := []string{"mirror", "acme/*", other.Servers[0].URL, "--other-token", other.Mint(auth.Grant{Subject: "mover", Repos: []string{"*"}, Access: auth.Read})}
	w.run(all...)
	upheave(work, other.Servers[0].Remote("acme/web"), 0)
	old.run("repo", "set", "acme/web", "max_object_bytes=0", `pinned=["v*"]`)
	w.run(append(all, "--finish")...)
	if got := w.run("repo", "list"); got != "acme/empty\nacme/fork\nacme/web\n" {
		t.Fatalf("got %q; want all of acme", got)
	}
	for _, repo := range []string{"acme/empty", "acme/fork", "acme/web"} {
		checkEqual(t, work, c.Servers[0].Remote(repo), other.Servers[0].Remote(repo))
		got, want := result[api.Repo](w, "repo", "show", repo), result[api.Repo](old, "repo", "show", repo)
		want.Settings.Revision, want.Settings.Mirror, want.Settings.DefaultBranch = got.Settings.Revision, got.Settings.Mirror, want.DefaultBranch
		if !reflect.DeepEqual(got.Settings, want.Settings) || got.Oldest <= want.Position || got.Settings.Mirror.State != "finished" {
			t.Errorf("got %+v; want the settings of %+v, and none of its positions", got, want)
		}
	}
	if !w.hasLFS("acme/fork", "logo") {
		t.Error("the fork lacks its LFS object")
	}
	if left, err := os.ReadDir(w.flags[len(w.flags)-1]); err != nil || len(left) > 0 {
		t.Errorf("the work folder has %v, %v; want nothing", left, err)
	}
	all[1] = "typo/*"
	w.fails("no repository that matches", all...)
}

func TestMirrorRefusesATokenThatSeesOnlySomeRefs(t *testing.T) {
	other, old, work := oneCommit(t)
	w := viaServer(t, testcluster.Start(t, testcluster.Config{}))
	work.Git("push", other.Servers[0].Remote("acme/web"), "main:agent/1", "main:unseen")
	finish := func(view string) []string {
		token := other.Mint(auth.Grant{Subject: "mover", Repos: []string{"*"}, Access: auth.Read, View: view})
		return []string{"mirror", "acme/web", old.flags[1], "--other-token", token, "--finish"}
	}
	w.fails("has a view", finish("agent")...)
	w.run(finish(auth.ActiveView)...)
	checkEqual(t, work, w.c.Servers[0].Remote("acme/web"), other.Servers[0].Remote("acme/web"))
}

func TestFinishingSomeRefsIsNotFinishingAll(t *testing.T) {
	other, old, work := oneCommit(t)
	w := viaServer(t, testcluster.Start(t, testcluster.Config{}))
	work.Git("push", other.Servers[0].Remote("acme/web"), "main:agent/1", "main:left")
	for _, repos := range []string{"acme/web", "acme/*"} {
		finish := []string{"mirror", repos, old.flags[1], "--other-token", other.Token, "--finish"}
		w.run(append(finish, "--only=agent/*")...)
		w.fails("has been finished", finish...)
	}
}

func TestReplacedMirrorChangesNothingMore(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := c.Servers[0].Remote("acme/web"), newHost(t, work)
	work.Git("push", old.dir, "main", "main:agent/1")
	replaced := w.mirror(admin.MirrorOptions{URL: old.dir})
	onePass(t, replaced)
	w.run("mirror", "acme/web", old.dir, "--except=agent/*")
	work.Git("push", old.dir, ":agent/1")
	if _, err := replaced.Pass(t.Context(), false); !errors.Is(err, admin.ErrMirrorEnded) {
		t.Errorf("got %v; want the mirror ended", err)
	}
	if work.Listed(here)["refs/heads/agent/1"] == "" {
		t.Error("it deleted a ref that had been given to Kedge")
	}
}

func TestSurveyLooksUpNoValueThatTheMirrorWrote(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := c.Servers[0].Remote("acme/web"), newHost(t, work)
	work.Git("push", here, "main")
	var lookups atomic.Int64
	m := w.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/events") && r.URL.Query().Has("ref") {
			lookups.Add(1)
		}
		return false
	}).mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m)
	work.Git("commit", "--amend", "--allow-empty", "-m", "again")
	work.Git("push", "-f", here, "main")
	w.run("repo", "set", "acme/web", "max_object_bytes=1MB") // That needs a survey.
	onePass(t, m)
	checkEqual(t, work, here, old.dir)
	if lookups.Load() != 0 {
		t.Errorf("it searched the log %d times; want none", lookups.Load())
	}
}

func TestMirrorOfManyRefsSendsALargeFileOnce(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	var branches strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&branches, "commit refs/heads/z\nmark :%d\ncommitter a <a@b> %[1]d +0000\ndata 0\nfrom %s\n\nget-mark :%[1]d\n", i+1, "main")
	}
	work.Git("push", old.dir, "main")
	ids, err := work.Try([]byte(branches.String()), "-C", old.dir, "fast-import", "--quiet")
	if err != nil {
		t.Fatal(err)
	}
	branches.Reset()
	for id := range strings.FieldsSeq(string(ids)) {
		fmt.Fprintf(&branches, "%s refs/heads/z%[1]s\n", id)
	}
	write(t, filepath.Join(old.dir, "packed-refs"), branches.String())
	work.Commit(map[string]string{"large": noise(1, 2<<20)})
	work.Git("push", old.dir, "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir})
	onePass(t, m)
	work.Commit(nil)
	work.Git("push", old.dir, "main:fix", "main:fix2")
	if done := onePass(t, m); done.Updated != 2 || done.SentBytes > 10_000 {
		t.Errorf("got %+v; want two refs, without the large file", done)
	}
}
