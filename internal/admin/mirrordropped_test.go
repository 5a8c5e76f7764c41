package admin_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// forgetful returns a cluster whose retention window is a second, and a clone with one commit.
func forgetful(t *testing.T) (way, *testcluster.Repo) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}})
	work := c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	return viaServer(t, c), work
}

// collect returns once a collection has come after the window of all a repository's events.
func (w way) collect(repo string) { w.awaitExpiry(repo, uint64(w.show(repo).Position)-1) }

func (w way) dropped(repo string) (values []string) {
	w.t.Helper()
	for _, v := range result[api.DroppedValues](w, "mirror", repo, "--list-dropped").Dropped {
		values = append(values, v.ID.String()+" "+v.Ref)
	}
	return values
}

// serves reports whether stock Git can fetch some values by their ids, with all that they reach.
func (w way) serves(repo string, ids ...string) bool {
	_, err := w.c.Init(w.t).Try(nil, append([]string{"-c", "fetch.fsckObjects=true", "fetch", "--no-tags", w.url(repo)}, ids...)...)
	return err == nil
}

// The source hides refs and shows them again, and goes back to backups. Work folders are lost.
func TestMirrorOfARandomHistoryLosesNoValue(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, work := forgetful(t)
			old, backup := newHost(t, work), filepath.Join(t.TempDir(), "backup.git")
			work.Git("push", old.dir, "main", "main:a", "main:b")
			work.Git("clone", "--mirror", old.dir, backup)
			random, everHad := rand.New(rand.NewPCG(seed, 2)), []string{}
			for step := range 24 {
				ref := []string{"refs/heads/a", "refs/heads/b", "refs/heads/c/d", "refs/notes/x", "refs/tags/v1"}[random.IntN(5)]
				git := func(args ...string) { work.Git(append([]string{"-C", old.dir}, args...)...) }
				switch random.IntN(8) {
				case 0:
					git("update-ref", "-d", ref)
				case 1:
					git("config", "transfer.hideRefs", ref)
				case 2:
					work.Git("-C", backup, "fetch", "--prune", "--force")
				case 3:
					git("fetch", "--prune", "--force", "--update-head-ok", backup, "refs/*:refs/*")
				case 4:
					w = w.afresh()
				default:
					work.Git("reset", "--hard", fmt.Sprint("main~", min(random.IntN(2), len(strings.Fields(work.Git("rev-list", "main")))-1)))
					work.Commit(map[string]string{"f": fmt.Sprint(seed, step)})
					work.Git("tag", "-f", "-m", fmt.Sprint(step), "v1")
					value := "main"
					if ref == "refs/tags/v1" {
						value = "v1"
					}
					git("fetch", "--no-tags", work.Dir, "+"+value+":"+ref)
				}
				w.run("mirror", "acme/web", old.url, "--force") // That passes every hold, so only the rule is left.
				for _, id := range work.Listed(w.url("acme/web")) {
					everHad = append(everHad, id)
				}
			}
			w.run("mirror", "acme/web", old.url, "--finish")
			checkEqual(t, work, w.url("acme/web"), old.url)
			everHad = slices.Compact(slices.Sorted(slices.Values(everHad)))
			w.collect("acme/web")
			w.run("verify", "acme/web")
			if !w.serves("acme/web", everHad...) {
				t.Fatalf("some of %v can no longer be fetched; the dropped ones are %q", everHad, w.dropped("acme/web"))
			}
			w.run("mirror", "acme/web", "--forget-dropped")
			w.collect("acme/web")
			if w.serves("acme/web", everHad...) {
				t.Error("every value is still stored after they were forgotten, so the history has tested nothing")
			}
		})
	}
}

// dropBranch leaves acme/web with a branch that its host has begun to hide, and returns that branch's commit.
func (w way) dropBranch(work *testcluster.Repo) (old host, commit string) {
	old = newHost(w.t, work)
	commit = work.Commit(map[string]string{"secret": "hunter2"}).String()
	work.Git("push", old.dir, "main~:refs/heads/main", "main:embargoed")
	w.run("mirror", "acme/web", old.url)
	work.Git("-C", old.dir, "config", "transfer.hideRefs", "refs/heads/embargoed")
	w.run("mirror", "acme/web", old.url)
	return old, commit
}

func TestMirrorKeepsARefThatItsHostHasBegunToHide(t *testing.T) {
	w, work := forgetful(t)
	old, commit := w.dropBranch(work)
	for range 2 {
		if said := w.afresh().run("mirror", "acme/web", old.url, "--finish"); !strings.Contains(said, commit) || !strings.Contains(said, "embargoed") {
			t.Errorf("the cut-over said %q; want what was dropped", said)
		}
	}
	w.collect("acme/web")
	clone := w.c.Init(t)
	clone.Git("fetch", w.url("acme/web"), commit)
	clone.Git("push", w.url("acme/web"), commit+":refs/heads/back")
}

// Until the window has passed, the event of the deletion names the value, as any other's does.
func TestOnlyAnAdministratorListsWhatWasDropped(t *testing.T) {
	w, work := forgetful(t)
	_, commit := w.dropBranch(work)
	w.run("repo", "fork", "acme/web", "ann/web")
	w.collect("acme/web")
	s := w.c.Servers[0]
	tells := func(text string) bool {
		return strings.Contains(text, commit[:7]) || strings.Contains(text, "embargoed")
	}
	doors := []string{"/acme/web.git/info/refs?service=git-upload-pack", "/acme/web.git/~/info/refs?service=git-receive-pack"}
	for _, route := range server.Routes() {
		if path, isRead := strings.CutPrefix(route, "GET "); isRead && strings.Contains(path, "{owner}/{name}") {
			path, _, _ = strings.Cut(strings.Replace(path, "{owner}/{name}", "acme/web", 1), "{")
			doors = append(doors, path)
		}
	}
	for who, grant := range map[string]auth.Grant{
		"a writer":                     {Repos: []string{"acme/web"}, Access: auth.Write},
		"an administrator with a view": {Repos: []string{"acme/web"}, Access: auth.Admin, View: "refs/dropped"},
		"an administrator of the fork": {Repos: []string{"ann/web"}, Access: auth.Admin},
	} {
		token, repo := w.c.Mint(grant), grant.Repos[0]
		for _, door := range doors {
			if _, body := s.Do(http.MethodGet, strings.Replace(door, "acme/web", repo, 1), token, nil); tells(body) {
				t.Errorf("%s tells %s: %.300q", door, who, body)
			}
		}
		for _, view := range []string{"", "/active", "/only/refs", "/only/refs/dropped"} {
			for _, protocol := range []string{"protocol.version=0", "protocol.version=2"} {
				if listed, _ := work.Try(nil, "-c", protocol, "ls-remote", testcluster.WithToken(s.URL, token)+"/"+repo+".git"+view); tells(string(listed)) {
					t.Errorf("with %s, the view %q tells %s: %s", protocol, view, who, listed)
				}
			}
		}
		status, _ := s.Do(http.MethodDelete, fmt.Sprint("/api/v1/repos/acme/web/dropped?through=", w.show("acme/web").Position), token, nil)
		if status == http.StatusOK {
			t.Errorf("%s may forget them", who)
		}
	}
	if _, body := s.Do(http.MethodGet, "/api/v1/repos/acme/web/dropped", w.c.Token, nil); !tells(body) || !slices.Contains(doors, "/api/v1/repos/acme/web/dropped") {
		t.Errorf("the administrator is told %q; want the branch, by a route that the others have tried", body)
	}
	w.collect("ann/web")
	w.run("verify", "ann/web")
}

func TestDroppedValuesOutlastARenameAndEndWithAPurge(t *testing.T) {
	_, w, work := oneCommit(t)
	old, commit := w.dropBranch(work)
	other := work.Git("commit-tree", "-p", "main~", "-m", "other", "main~^{tree}")
	for _, refspec := range []string{other + ":refs/heads/other", ":other"} {
		work.Git("push", old.dir, refspec)
		w.run("mirror", "acme/web", old.url)
	}
	w.run("repo", "delete", "acme/web")
	w.run("repo", "undelete", "acme/web", "--as", "acme/new")
	if got, want := w.dropped("acme/new"), []string{commit + " refs/heads/embargoed", other + " refs/heads/other"}; !slices.Equal(got, want) {
		t.Fatalf("got %q; want %q", got, want)
	}
	w.run("repo", "purge", "acme/web", work.Git("rev-parse", "main:secret"), "--forget-deleted")
	w.run("repo", "gc", "acme/new")
	w.run("verify", "acme/new")
	got := result[api.DroppedValues](w, "mirror", "acme/new", "--list-dropped").Dropped
	if w.serves("acme/new", commit) || !w.serves("acme/new", other) || !got[0].Purged || got[1].Purged {
		t.Errorf("the list is %+v; want only the value that reached the secret gone", got)
	}
}

func TestCollectionGoesOnAfterADroppedValueIsPurged(t *testing.T) {
	w, work := forgetful(t)
	_, commit := w.dropBranch(work)
	w.collect("acme/web")
	w.run("repo", "purge", "acme/web", work.Git("rev-parse", "main:secret"))
	w.collect("acme/web")
	w.run("verify", "acme/web")
	if w.serves("acme/web", commit) {
		t.Error("the purged value is served")
	}
}

func TestListOfDroppedValuesHasPages(t *testing.T) {
	_, w, work := oneCommit(t)
	old, tip := newHost(t, work), work.Git("rev-parse", "main")
	work.Git("push", old.dir, "main")
	var packed strings.Builder
	for i := range 1500 {
		fmt.Fprintf(&packed, "%s refs/heads/\xff%04d\n", tip, i)
	}
	write(t, filepath.Join(old.dir, "packed-refs"), packed.String())
	w.run("mirror", "acme/web", old.dir)
	if err := os.Remove(filepath.Join(old.dir, "packed-refs")); err != nil {
		t.Fatal(err)
	}
	w.run("mirror", "acme/web", old.dir, "--force")
	if got := w.dropped("acme/web"); len(got) != 1500 || len(slices.Compact(got)) != 1500 {
		t.Errorf("got %d values; want each of the 1500 once", len(got))
	}
}

func TestMirrorDropsNothingUntilTheLevelIsRaised(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: 8})
	w, work := viaServer(t, c), c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Git("branch", "gone")
	w.run("mirror", "acme/web", work.Dir)
	work.Git("branch", "-D", "gone")
	tip := work.Commit(nil).String()
	w.fails("kedge bucket format BUCKET-URL 9", "mirror", "acme/web", work.Dir, "--force")
	if got := work.Listed(w.url("acme/web")); got["refs/heads/gone"] == "" || got["refs/heads/main"] != tip {
		t.Fatalf("got %v; want the branch kept, and the new commit copied", got)
	}
	if _, err := c.Kedge("bucket", "format", c.Bucket, "9"); err != nil {
		t.Fatal(err)
	}
	c.Servers[0].Stop()
	c.Servers[0].Start()
	w.run("mirror", "acme/web", work.Dir)
	if got := w.dropped("acme/web"); len(got) != 1 {
		t.Errorf("got %q; want the branch", got)
	}
}

func TestProtectionBindsTheMirror(t *testing.T) {
	_, w, work := oneCommit(t)
	kept := work.Commit(map[string]string{"second": "2"}).String()
	work.Git("branch", "release")
	m := w.mirror(admin.MirrorOptions{URL: work.Dir})
	onePass(t, m)
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "no_force": true}, {"pattern": "release", "no_delete": true}]`)
	work.Git("commit", "--amend", "-m", "rewritten")
	work.Git("branch", "-m", "release", "other")
	onePass(t, m, "main", "release")
	w.fails("lift the protection here", "mirror", "acme/web", work.Dir, "--force", "--finish")
	if got := work.Listed(w.url("acme/web")); got["refs/heads/main"] != kept || got["refs/heads/release"] != kept || got["refs/heads/other"] != kept {
		t.Fatalf("got %v; want the protected refs held, and the other copied", got)
	}
	w.run("repo", "set", "acme/web", "protections=[]")
	w.run("mirror", "acme/web", work.Dir)
	checkEqual(t, work, w.url("acme/web"), work.Dir)
}

func TestMoveFollowsASourceThatHasLiftedItsProtection(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Commit(nil)
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.old.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "no_force": true}]`)
	m.run(m.args("*")...)
	m.old.run("repo", "set", "acme/web", "protections=[]")
	m.work.Git("push", "-f", m.old.url("acme/web"), "main~:main")
	m.run(m.args("*")...)
	checkEqual(t, m.work, m.url("acme/web"), m.old.url("acme/web"))
}

// The source's own retained history shows the value for a day, but here it would be served for good.
func TestCopyStaysPrivateWhileItHasDroppedValues(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Commit(map[string]string{"secret": "hunter2"})
	m.work.Git("push", m.old.url("acme/web"), "main~:refs/heads/main", "main:leak")
	m.run(m.args("*")...)
	m.work.Git("push", m.old.url("acme/web"), ":leak")
	m.old.run("repo", "set", "acme/web", "public_read=true")
	for range 2 { // The first pass drops it.
		m.fails("--forget-dropped", m.args("*")...)
		if m.show("acme/web").Settings.PublicRead {
			t.Fatal("it is public")
		}
	}
	m.run("mirror", "acme/web", "--forget-dropped")
	m.run(m.args("*")...)
	if !m.show("acme/web").Settings.PublicRead {
		t.Error("it is still private")
	}
}

func TestCopyOfADeletedRepositoryIsNotPublic(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	repos := []string{"one/named", "one/reused", "many/passed", "finish/only", "follow/gone"}
	for _, repo := range append(repos, "follow/stays", "many/stays") {
		m.work.Git("push", m.old.url(repo), "main")
		m.old.run("repo", "set", repo, "public_read=true")
	}
	m.run(m.args("*")...)
	follower := m.afresh().command(m.args("follow/*", "--follow=100ms")...)
	if err := follower.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = follower.Process.Kill(), follower.Wait() }()
	tip := m.work.Commit(nil).String()
	m.work.Git("push", m.old.url("follow/gone"), "main")
	testcluster.Eventually(t, "the follower to run", func() bool { return m.work.Listed(m.url("follow/gone"))["HEAD"] == tip })
	for _, repo := range repos {
		m.old.run("repo", "delete", repo)
	}
	m.old.run("repo", "create", "one/reused", "public_read=true")
	m.fails("the source has been deleted", m.args("one/named")...)
	m.fails("another repository has its name", m.args("one/reused")...)
	m.run(m.args("many/*")...)
	m.fails("it has been deleted at the source", m.args("finish/*", "--finish")...)
	testcluster.Eventually(t, "the follower to notice", func() bool { return !m.show("follow/gone").Settings.PublicRead })
	for _, repo := range repos {
		if m.show(repo).Settings.PublicRead {
			t.Errorf("%s is still public", repo)
		}
	}
	m.old.run("repo", "undelete", "follow/gone")
	testcluster.Eventually(t, "the undeleted one to be public", func() bool { return m.show("follow/gone").Settings.PublicRead })
	if !m.show("follow/stays").Settings.PublicRead || !m.show("many/stays").Settings.PublicRead {
		t.Error("a repository that was not deleted is private")
	}
}

func TestMirrorNoticesAViewWhereverGitTakesItsTokenFrom(t *testing.T) {
	c, w, work := oneCommit(t)
	work.Git("push", w.url("old/web"), "main", "main:agent/1", "main:release")
	source, home := c.Servers[0].URL+"/old/web.git", t.TempDir()
	if err := os.WriteFile(home+"/ask", []byte("#!/bin/sh\necho $TOKEN\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	token := c.Mint(auth.Grant{Repos: []string{"old/*"}, Access: auth.Read, View: "agent"})
	for name, text := range map[string]string{
		"askpass": "[core]\naskPass = " + home + "/ask",
		"headers": "[http]\nextraHeader = Authorization: Bearer TOKEN\nextraHeader = X-Team: ci",
		"helper":  "[credential]\nhelper = \"!echo username=x; echo password=TOKEN #\"",
	} {
		write(t, home+"/config", strings.ReplaceAll(text, "TOKEN", token))
		c.Env = []string{"GIT_CONFIG_GLOBAL=" + home + "/config", "TOKEN=" + token}
		w.fails("has a view", "mirror", "all/"+name, source, "--finish", "--only", "refs/heads/*")
		w.run("mirror", "part/"+name, source, "--finish", "--only", "agent/*", "--only", "main")
	}
}

// Whoever leaves a cluster must hear of the values that stay there. A token that may not list them hears that there may be some.
func TestExportAndMoveSayThatDroppedValuesStayBehind(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/plain"), "main")
	m.old.dropBranch(m.work)
	reader := m.old.c.Mint(auth.Grant{Subject: "reader", Access: auth.Read})
	check := func(w way, want string, args ...string) {
		t.Helper()
		out, err := w.command(args...).CombinedOutput()
		if said := string(out); err != nil || !strings.Contains(said, want) || strings.Contains(said, "--list-dropped") != (want != "") {
			t.Errorf("%q said %q, %v; want %q", args, said, err, want)
		}
	}
	check(viaBucket(t, m.old.c), "acme/web keeps 1 ", "export", "acme/web", t.TempDir())
	for token, want := range map[string]string{m.old.c.Token: "acme/web keeps 1 ", reader: "acme/web may keep "} {
		old := way{t, m.old.c, []string{"--server", m.old.flags[1], "--token", token}}
		check(old, want, "export", "acme/web", t.TempDir())
		check(old, "", "export", "acme/plain", t.TempDir())
		for repos, want := range map[string]string{"acme/plain": "", "acme/w*": want} { // The second time, the move has been finished.
			check(m.way, want, "mirror", repos, m.old.flags[1], "--other-token", token, "--finish")
		}
	}
}

func TestDroppedValuesAreListedInACopyOfTheBucket(t *testing.T) {
	w, work := forgetful(t)
	_, commit := w.dropBranch(work)
	copied := way{t, w.c, []string{"--bucket", "file://" + filepath.Join(t.TempDir(), "copy")}}
	if _, err := w.c.Kedge("bucket", "copy", w.c.Bucket, copied.flags[1]); err != nil {
		t.Fatal(err)
	}
	if got := copied.dropped("acme/web"); !slices.Equal(got, []string{commit + " refs/heads/embargoed"}) {
		t.Errorf("the copy lists %q; want the dropped branch", got)
	}
	copied.fails("kedge bucket promote", "mirror", "acme/web", "--forget-dropped")
}
