package admin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestForceThatIsMeantForAnotherSparesAFinishedMirror(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(m.args("acme/web", "--except=agent/*", "--finish")...)
	m.work.Commit(nil)
	m.work.Git("push", m.url("acme/web"), "main", "main:agent/1")
	want := m.work.Git("ls-remote", m.url("acme/web"))
	for _, args := range [][]string{m.args("*", "--finish", "--force"), m.args("acme/web", "--finish", "--force"), m.args("*", "--force")} {
		m.run(args...)
		if got := m.work.Git("ls-remote", m.url("acme/web")); got != want {
			t.Fatalf("%q left\n%s\nof\n%s", args, got, want)
		}
	}
}

func TestFinishWithOtherPatternsLeavesTheMirrorAsItWas(t *testing.T) {
	_, w, work := oneCommit(t)
	follower := w.mirror(admin.MirrorOptions{URL: work.Dir, Except: []string{"agent/*"}})
	onePass(t, follower)
	w.fails("other patterns", "mirror", "acme/web", work.Dir, "--finish")
	work.Git("push", w.url("acme/web"), "main:agent/1")
	work.Commit(nil)
	if done := onePass(t, follower); done.Updated != 1 {
		t.Errorf("got %+v; want the follower to go on", done)
	}
}

func TestFinishWaitsForTheSourcesLandings(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.work.Commit(map[string]string{"x": "1"})
	m.work.Git("push", m.old.url("acme/web"), "main:x")
	m.old.run("repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "ci"}]}]`)
	m.old.run("landing", "add", "acme/web", "x", "main")
	m.fails("landings wait", m.args("*", "--finish")...)
	m.old.run("landing", "cancel", "acme/web", "x")
	m.run(m.args("*", "--finish")...)
}

func TestMirrorOfSomeRefsHoldsBackAtAStranger(t *testing.T) {
	c, w, work := oneCommit(t)
	work.Git("push", w.url("acme/web"), "main", "main:ours/1")
	stranger := c.Init(t)
	stranger.Commit(map[string]string{"another": "project"})
	stranger.Git("branch", "theirs/1")
	w.fails("no commit in common", "mirror", "acme/web", stranger.Dir, "--only=ours/*", "--push")
	w.fails("no commit in common", "mirror", "acme/web", stranger.Dir, "--only=theirs/*")
}

func TestSourceWithANewRootStillTakesAccessAway(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.old = viaServer(t, testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}}))
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.old.run("repo", "set", "acme/web", "public_read=true")
	m.run(m.args("*")...)
	m.old.run("repo", "set", "acme/web", "public_read=false")
	m.work.Git("commit", "--amend", "-m", "another root")
	m.work.Git("push", "-f", m.old.url("acme/web"), "main")
	replaced := m.old.show("acme/web").Position
	testcluster.Eventually(t, "the force-push to expire", func() bool {
		m.old.run("repo", "gc", "acme/web")
		return m.old.show("acme/web").Oldest > replaced
	})
	m.fails("no commit in common", m.args("*")...)
	if m.show("acme/web").Settings.PublicRead {
		t.Error("the copy is still public")
	}
}

func TestManyRefusedRefsHoldUpNoOther(t *testing.T) {
	_, w, work := oneCommit(t)
	tree, err := work.Try([]byte("040000 tree "+work.Git("rev-parse", "HEAD^{tree}")+"\t.git\n"), "mktree")
	if err != nil {
		t.Fatal(err)
	}
	harmful := work.Git("commit-tree", "-m", "harm", strings.TrimSpace(string(tree)))
	var refused []string
	for i := range 32 {
		refused = append(refused, fmt.Sprintf("%02d/bad", i))
		work.Git("branch", refused[i], harmful)
		work.Git("branch", fmt.Sprintf("%02d/good", i))
	}
	onePass(t, w.mirror(admin.MirrorOptions{URL: work.Dir}), refused...)
}

func TestMirrorFindsLFSObjectsWhereACheckoutDoes(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	storage, files := filepath.Join(t.TempDir(), "shared"), map[string]string{}
	m.work.Git("config", "lfs.storage", storage)
	for i := range 8 { // Which of two pointers is read last depends on their ids.
		content := fmt.Sprint("logo", i)
		write(t, lfsFile(storage, content), content)
		files[content] = lfsPointer(content)
		files[content+"-wrong"] = strings.Replace(lfsPointer(content), "size 5", "size 4", 1)
	}
	m.work.Commit(files)
	m.old.run("mirror", "acme/web", m.work.Dir, "--finish")
	m.run(m.args("*", "--finish")...)
	for i := range 8 {
		if !m.hasLFS("acme/web", fmt.Sprint("logo", i)) {
			t.Errorf("object %d has not arrived", i)
		}
	}
}

func TestOnlyAMirrorTakesLFSObjectsFromAlternates(t *testing.T) {
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	clone := filepath.Join(t.TempDir(), "clone")
	work.Git("clone", "--bare", "--shared", ".", clone)
	work.Commit(map[string]string{"model": lfsPointer("private"), lfsFile(".git/lfs", "private"): "private"})
	w.run("mirror", "acme/mirror", clone)
	if !w.hasLFS("acme/mirror", "logo") {
		t.Error("the mirror left the object behind")
	}
	w.incomplete("LFS", "import", "acme/import", clone)
	work.Git("-C", clone, "config", "lfs.storage", filepath.Join(work.Dir, ".git/lfs"))
	w.run("import", "acme/import", clone)
	if !w.hasLFS("acme/import", "logo") {
		t.Error("the import left the object behind in lfs.storage")
	}
	for _, repo := range []string{"acme/mirror", "acme/import"} {
		if w.hasLFS(repo, "private") {
			t.Errorf("%s has an object that only the alternate points to", repo)
		}
	}
}

func TestImportPassesOverADamagedLFSObjectOfAnAlternate(t *testing.T) {
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	clone := filepath.Join(t.TempDir(), "clone")
	work.Git("clone", "--bare", "--shared", ".", clone)
	if err := os.Rename(filepath.Join(work.Dir, ".git/lfs"), filepath.Join(clone, "lfs")); err != nil {
		t.Fatal(err)
	}
	work.Commit(map[string]string{"other": "file", lfsFile(".git/lfs", "logo"): "lo"})
	w.run("import", "acme/web", clone)
	if !w.hasLFS("acme/web", "logo") {
		t.Error("the import left its source's own object behind")
	}
}

func TestMirrorOfAURLTriesEachSizeOfAnLFSObject(t *testing.T) {
	installed.Need(t, "git-lfs")
	_, w, work := oneCommit(t)
	files := map[string]string{}
	for i := range 8 { // Which of two pointers is read last depends on their ids.
		content := fmt.Sprint("logo", i)
		files[lfsFile(".git/lfs", content)] = content
		files[content] = lfsPointer(content)
		files[content+"-wrong"] = strings.Replace(lfsPointer(content), "size 5", "size 4", 1)
	}
	work.Commit(files)
	w.run("mirror", "old/web", work.Dir)
	if done := result[admin.Mirrored](w, "mirror", "acme/web", w.url("old/web")); done.LFSObjects != 8 {
		t.Errorf("got %+v; want 8 LFS objects", done)
	}
}

// purgeAfterAForkIsForgotten copies acme/web and its fork ann/web with a secret. The source then forgets the fork, and purges the secret.
func purgeAfterAForkIsForgotten(t *testing.T, flags ...string) (_ move, secret string) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("ann/other"), "main")
	m.work.Commit(map[string]string{"key": "hunter2"})
	secret = m.work.Git("rev-parse", "main:key")
	m.work.Git("push", m.old.url("acme/web"), "main~:refs/heads/main", "main:leak")
	// To a purge, a forgotten fork is no more than a repository that had the same objects.
	m.work.Git("push", m.old.url("ann/web"), "main")
	m.run(m.args("*")...)
	m.run(m.args("ann/*", flags...)...)
	m.old.run("repo", "delete", "ann/web")
	m.work.Git("push", m.old.url("acme/web"), ":leak")
	m.old.run("repo", "purge", "acme/web", secret, "--forget-deleted")
	return m, secret
}

func TestFinishOfManyHeedsAPurgeThatLeftNoBanUnderADeletedName(t *testing.T) {
	for _, flags := range [][]string{nil, {"--finish"}} {
		t.Run(fmt.Sprint(flags), func(t *testing.T) {
			m, secret := purgeAfterAForkIsForgotten(t, flags...)
			m.fails("purge ann/web "+secret, m.args("*", "--finish")...)
			if flags == nil {
				m.run("repo", "delete", "ann/web")
			} else {
				m.work.Git("push", "-f", m.url("ann/web"), "main~:main")
				m.fails("still served here", m.args("*", "--finish")...)
				m.run("repo", "purge", "ann/web", secret)
			}
			m.old.run("repo", "delete", "ann/other") // That one never had it.
			m.run(m.args("*", "--finish")...)
		})
	}
}

func TestMirrorKeepsADefaultBranchThatIsHidden(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	work.Git("push", old.dir, "main", "main:release")
	w.run("mirror", "acme/web", old.url)
	work.Git("-C", old.dir, "config", "transfer.hideRefs", "refs/heads/main")
	w.changesNothing("hides the branch", "mirror", "acme/web", old.url, "--finish")
}

func TestMirrorCopiesADefaultBranchThatIsNotUTF8(t *testing.T) {
	_, w, work := oneCommit(t)
	old := newHost(t, work)
	for _, name := range []string{"caf\xe9", "caf\xe8", "main", "caf\xe9"} {
		work.Git("push", old.dir, "main:refs/heads/"+name)
		work.Git("-C", old.dir, "symbolic-ref", "HEAD", "refs/heads/"+name)
		w.run("mirror", "acme/web", old.dir)
		checkEqual(t, work, w.url("acme/web"), old.dir)
	}
	w.run("mirror", "acme/web", old.dir, "--finish")
	checkEqual(t, work, w.url("acme/web"), old.dir)
}
