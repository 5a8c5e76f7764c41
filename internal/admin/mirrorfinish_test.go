package admin_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestMirrorOwesAnLFSObjectWithoutItsWorkFolderAndAfterItsEnd(t *testing.T) {
	installed.Need(t, "git-lfs")
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), "icon": lfsPointer("icon")})
	w.incomplete(oidOf("logo"), "mirror", "acme/web", work.Dir)
	write(t, lfsFile(work.Dir+"/.git/lfs", "logo"), "logo")
	for range 2 {
		w.afresh().incomplete(oidOf("icon"), "mirror", "acme/web", work.Dir, "--finish")
	}
	if got := w.show("acme/web").Settings.Mirror.State; got != "finished" || !w.hasLFS("acme/web", "logo") {
		t.Fatalf("the mirror is %s; want it finished, with the object that the source has", got)
	}
	write(t, lfsFile(work.Dir+"/.git/lfs", "icon"), "icon")
	w.run("mirror", "acme/web", work.Dir, "--finish")
	if !w.hasLFS("acme/web", "icon") {
		t.Error("a second --finish succeeded without the object")
	}
}

func TestMoveTakesStoredLFSObjectsThatMightBeKeptElsewhere(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	padded := lfsPointer("map") + strings.Repeat("\n", 2000)
	m.work.Commit(map[string]string{
		"logo": lfsPointer("logo"), "map": padded, "away": lfsPointer("away"), lfsFile(".git/lfs", "logo"): "logo", lfsFile(".git/lfs", "map"): "map",
	})
	m.old.incomplete(oidOf("away"), "import", "acme/web", m.work.Dir)
	m.old.run("repo", "set", "acme/web", "external_lfs=true")
	m.work.Commit(map[string]string{".lfsconfig": "[lfs]\nurl = https://lfs.invalid/\n"})
	m.old.run("import", "acme/config", m.work.Dir)
	m.old.run("export", "acme/config", filepath.Join(t.TempDir(), "export"))
	m.run(m.args("*", "--finish")...)
	for _, repo := range []string{"acme/web", "acme/config"} {
		if !m.hasLFS(repo, "logo") || !m.hasLFS(repo, "map") {
			t.Errorf("%s lacks an object that the old cluster serves", repo)
		}
	}
}

func TestLFSObjectThatIsLostBehindItsLinkHoldsUpNothing(t *testing.T) {
	installed.Need(t, "git-lfs")
	c, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), "icon": lfsPointer("icon"), lfsFile(".git/lfs", "logo"): "logo", lfsFile(".git/lfs", "icon"): "icon"})
	w.run("import", "old/web", work.Dir)
	old := w.intercepted(func(answer http.ResponseWriter, r *http.Request) bool {
		lost := r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, oidOf("icon"))
		if lost {
			answer.WriteHeader(http.StatusNotFound)
		}
		return lost
	})
	c.Env = []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=lfs.transfer.maxretries", "GIT_CONFIG_VALUE_0=1"}
	w.incomplete(oidOf("icon"), "mirror", "acme/web", testcluster.WithToken(old.flags[1], c.Token)+"/old/web.git")
	checkEqual(t, work, w.url("acme/web"), w.url("old/web"))
	if !w.hasLFS("acme/web", "logo") {
		t.Error("the sound object has not come")
	}
}

func TestBansAndLifetimesSurviveAMove(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.old.run("repo", "fork", "acme/web", "acme/brief", "--lifetime=1h")
	m.work.Commit(map[string]string{"key": "hunter2"})
	secret := m.work.Git("rev-parse", "main:key")
	m.work.Git("push", m.old.url("acme/web"), "main:leak")
	m.run(m.args("*")...)
	leaked := m.show("acme/web").Position
	m.work.Git("push", m.old.url("acme/web"), ":leak")
	m.old.run("repo", "purge", "acme/web", secret)
	m.run(m.args("*", "--finish")...)
	if status, _ := m.c.Servers[0].Do(http.MethodGet, fmt.Sprint("/api/v1/repos/acme/web/files/key?ref=leak&at=", leaked), m.c.Token, nil); status == http.StatusOK {
		t.Error("the new cluster still has the secret that it had copied")
	}
	if got := m.show("acme/brief").LifetimeSeconds; got != 3600 {
		t.Errorf("the fork's lifetime is %d s; want an hour", got)
	}

	export := filepath.Join(t.TempDir(), "export")
	m.old.run("export", "acme/web", export)
	writer := m.way
	writer.flags = []string{"--server", m.flags[1], "--token", m.c.Mint(auth.Grant{Subject: "ann", Repos: []string{"*"}, Access: auth.Write}), "--work-dir", t.TempDir()}
	writer.fails("could not be purged here", "import", "restored/web", export)
	m.run("import", "restored/web", export)
	for _, repo := range []string{"acme/web", "acme/brief", "restored/web"} {
		m.work.Fails(secret, "push", m.url(repo), "main:leak")
	}
}

func TestMirroredForkEndsWithItsLifetime(t *testing.T) {
	t.Parallel()
	w := viaServer(t, testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}})) // That makes its clock tick often.
	w.run("repo", "create", "acme/brief", `mirror={"state": "active", "source": {"lifetime_seconds": 1}}`)
	testcluster.Eventually(t, "the lifetime to end", func() bool { return w.run("repo", "list") == "" })
}

func TestFinishOfManyFailsUntilEachDeletedRepositoryIsDeletedOrKept(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.work.Git("push", m.old.url("acme/gone"), "main")
	m.work.Git("push", m.old.url("acme/unwanted"), "main")
	m.run(m.args("*")...)
	m.run("mirror", "acme/other", m.work.Dir)
	m.old.run("repo", "delete", "acme/gone")
	m.old.run("repo", "delete", "acme/unwanted")
	m.fails("kedge repo delete acme/unwanted", m.args("*", "--finish")...)
	m.run("repo", "delete", "acme/unwanted")
	m.fails(`kedge repo set acme/gone mirror='{"state": "finished"}'`, m.args("*", "--finish")...)
	m.run("repo", "set", "acme/gone", `mirror={"state": "finished"}`)
	m.run(m.args("*", "--finish")...)
	m.work.Git("push", m.url("acme/gone"), "main:topic")
	m.work.Fails("mirrored from another host", "push", m.url("acme/other"), "main:topic")
}

func TestFinishTakesAPushThatCameDuringIt(t *testing.T) {
	_, w, work := oneCommit(t)
	var once sync.Once
	w.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/git-receive-pack") {
			once.Do(func() { work.Git("branch", "late") })
		}
		return false
	}).run("mirror", "acme/web", work.Dir, "--finish")
	checkEqual(t, work, w.url("acme/web"), work.Dir)
}

// The waiter's folder is removed under it, as a follower of many does after each pass.
func TestMirrorWaitsForItsCacheOnlyWhileItIsWanted(t *testing.T) {
	_, w, work := oneCommit(t)
	m := w.mirror(admin.MirrorOptions{URL: work.Dir})
	onePass(t, m)
	caches, _ := filepath.Glob(filepath.Join(m.WorkDir, "mirror-*"))
	held, err := os.Open(caches[0])
	if err != nil || syscall.Flock(int(held.Fd()), syscall.LOCK_EX) != nil {
		t.Fatal("cannot lock the cache", err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := m.Pass(ctx, false); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v; want the wait to end with its context", err)
	}
	opened := func() (n int) {
		files, _ := filepath.Glob("/proc/self/fd/*")
		for _, file := range files {
			if path, _ := os.Readlink(file); path == caches[0] {
				n++
			}
		}
		return n
	}
	before, finished := opened(), make(chan error)
	go func() {
		_, err := m.Finish(t.Context(), false)
		finished <- err
	}()
	testcluster.Eventually(t, "the wait to begin", func() bool { return before == 0 || opened() > before })
	if err := errors.Join(os.RemoveAll(caches[0]), held.Close(), <-finished); err != nil {
		t.Fatal(err)
	}
}

func TestMirrorMakesADamagedCacheAnew(t *testing.T) {
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"large": noise(1, 10_000)})
	w.run("mirror", "acme/web", work.Dir)
	packs, _ := filepath.Glob(filepath.Join(w.flags[len(w.flags)-1], "*/objects/pack/*.pack"))
	pack, err := os.ReadFile(packs[0])
	if err != nil || os.Remove(packs[0]) != nil {
		t.Fatal("cannot damage the pack", err)
	}
	pack[len(pack)/2] ^= 1 // That is in the large file, which no fetch reads.
	write(t, packs[0], string(pack))
	w.run("repo", "delete", "acme/web")
	w.run("mirror", "acme/web", work.Dir, "--force")
	checkEqual(t, work, w.url("acme/web"), work.Dir)
}

func TestMirrorGivesUpARequestThatGetsNoAnswer(t *testing.T) {
	t.Parallel()
	for _, silent := range []string{"/old/web.git/info/refs", "/old/web.git/git-upload-pack", "/api/v1/repos/acme/web"} {
		t.Run(silent, func(t *testing.T) {
			c, w, work := oneCommit(t)
			work.Git("push", w.url("old/web"), "main")
			var stalled atomic.Bool
			through := w.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
				stalls := strings.HasSuffix(r.URL.Path, silent) && !stalled.Swap(true)
				if stalls {
					<-t.Context().Done()
				}
				return stalls
			})
			onePass(t, through.mirror(admin.MirrorOptions{URL: testcluster.WithToken(through.flags[1], c.Token) + "/old/web.git", Silence: time.Second}))
			if !stalled.Load() {
				t.Error("no such request was made")
			}
			checkEqual(t, work, w.url("acme/web"), w.url("old/web"))
		})
	}
}

func TestStalledRepositoryStopsNoOther(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/slow"), "main")
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.old = m.old.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		stalls := strings.HasPrefix(r.URL.Path, "/acme/slow.git/")
		if stalls {
			<-t.Context().Done()
		}
		return stalls
	})
	follower := m.command(m.args("*", "--follow=50ms")...)
	if err := follower.Start(); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		tip := m.work.Commit(nil).String()
		m.work.Git("push", m.old.url("acme/web"), "main")
		testcluster.Eventually(t, "the commit to be copied", func() bool {
			_, body := m.c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/refs", m.c.Token, nil)
			return strings.Contains(body, tip)
		})
	}
	if err := errors.Join(follower.Process.Signal(syscall.SIGTERM), follower.Wait()); err != nil {
		t.Errorf("got %v; want SIGTERM to end it well", err)
	}
}

func TestImportOfAURLResumesOverTheLocksOfAKilledGit(t *testing.T) {
	_, w, work := oneCommit(t)
	from := "file://" + work.Dir
	w.intercepted(func(answer http.ResponseWriter, _ *http.Request) bool {
		answer.WriteHeader(http.StatusTeapot)
		return true
	}).fails("418", "import", "acme/web", from)
	kept, _ := filepath.Glob(filepath.Join(w.flags[len(w.flags)-1], "import-*"))
	write(t, filepath.Join(kept[0], "refs/heads/main.lock"), "")
	work.Commit(nil)
	w.run("import", "acme/web", from)
	checkEqual(t, work, w.url("acme/web"), work.Dir)
}

func TestImportThatAnotherOvertakesCarriesOn(t *testing.T) {
	_, w, work := oneCommit(t)
	for i := range 3 {
		work.Commit(map[string]string{"large": noise(byte(i), 20_000)})
	}
	var pushes atomic.Int64
	w.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/git-receive-pack") && pushes.Add(1) == 2 {
			w.afresh().run("import", "acme/web", work.Dir)
		}
		return false
	}).run("import", "acme/web", work.Dir, "--slice-bytes=20KB")
	checkEqual(t, work, w.url("acme/web"), work.Dir)
}

func TestMirrorKeepsUpWithABusySourceOverProtocolV0(t *testing.T) {
	c, w, work := oneCommit(t)
	old, script := newHost(t, work), filepath.Join(t.TempDir(), "ssh")
	work.Git("push", old.dir, "main")
	// The branch moves before each connection.
	write(t, script, `for last; do :; done; unset GIT_PROTOCOL
g() { git --git-dir="$OLD" -c user.name=a -c user.email=a@b "$@"; }
g update-ref refs/heads/main $(g commit-tree -p main -m next main^{tree}) && exec sh -c "$last"`)
	c.Env = []string{"GIT_SSH_COMMAND=sh " + script, "GIT_SSH_VARIANT=ssh", "OLD=" + old.dir}
	w.run("mirror", "acme/web", "old.invalid:"+old.dir)
	work.Git("-C", old.dir, "merge-base", "--is-ancestor", work.Listed(w.url("acme/web"))["refs/heads/main"], "main")
}

func TestMoveNamesADamagedLFSObjectThatMightBeKeptElsewhere(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Commit(map[string]string{".lfsconfig": "[lfs]\nurl = https://lfs.invalid/\n", "logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	m.old.run("import", "acme/web", m.work.Dir)
	m.old = m.old.intercepted(func(answer http.ResponseWriter, r *http.Request) bool {
		damaged := strings.HasSuffix(r.URL.Path, oidOf("logo"))
		if damaged {
			fmt.Fprint(answer, "lego")
		}
		return damaged
	})
	m.incomplete(oidOf("logo"), m.args("*", "--finish")...)

	m.work.Commit(map[string]string{".lfsconfig": "[lfs]\nurl = https://kedge.invalid/acme/own.git/info/lfs\n", "icon": lfsPointer("icon")})
	m.incomplete(oidOf("icon"), "import", "acme/own", m.work.Dir)
	m.incomplete(oidOf("icon"), "export", "acme/own", filepath.Join(t.TempDir(), "export"))
}

func TestFinishOfManyHeedsThePurgeOfARepositoryThatWasRenamed(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.work.Commit(map[string]string{"key": "hunter2"})
	secret := m.work.Git("rev-parse", "main:key")
	m.work.Git("push", m.old.url("acme/web"), "main:leak")
	reader := m.old.c.Mint(auth.Grant{Subject: "mover", Repos: []string{"*"}, Access: auth.Read})
	move := []string{"mirror", "*", m.old.flags[1], "--other-token", reader}
	m.run(move...)
	m.old.run("repo", "delete", "acme/web")
	m.old.run("repo", "undelete", "acme/web", "--as", "acme/site")
	m.work.Git("push", m.old.url("acme/site"), ":leak")
	m.old.run("repo", "purge", "acme/site", secret, "--forget-deleted")
	for range 2 {
		m.fails("could not be purged here", append(move, "--finish")...)
	}
	m.run("repo", "delete", "acme/web")
	m.run("repo", "purge", "acme/web", secret, "--forget-deleted")
	m.run(append(move, "--finish")...)
}
