package admin_test

import (
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestForceOverwritesKedgesOwnWorkOnlyByName(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.work.Commit(nil)
	m.work.Git("push", m.url("acme/web"), "main")
	m.changesNothing("by its name", m.args("*", "--force")...)
	m.run(m.args("acme/web", "--finish", "--force")...)

	m.run("repo", "delete", "acme/web")
	m.work.Git("push", m.url("acme/web"), "main")
	m.changesNothing("by its name", m.args("*", "--finish", "--force")...)
	m.changesNothing("leave out --finish", m.args("acme/web", "--finish", "--force")...)
	m.run(m.args("acme/web", "--force")...)
	checkEqual(t, m.work, m.url("acme/web"), m.old.url("acme/web"))
}

func TestForceLapsesWhenAnotherProcessCutsOver(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	tip := m.work.Commit(nil).String()
	var isSlow atomic.Bool
	m.old = m.old.intercepted(func(http.ResponseWriter, *http.Request) bool {
		if isSlow.Swap(false) {
			m.afresh().run(m.args("acme/web", "--finish")...)
			m.work.Git("push", m.url("acme/web"), "main")
		}
		return false
	})
	m.run(m.args("acme/web")...)
	isSlow.Store(true)
	m.run(m.args("acme/web", "--finish", "--force")...)
	if got := m.work.Listed(m.url("acme/web"))["refs/heads/main"]; got != tip {
		t.Errorf("main is %s; want %s, which was pushed after the cut-over", got, tip)
	}
}

func TestMirrorPublishesNoHistoryThatItsSourceHasShed(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.old = viaServer(t, testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}}))
	secret := m.work.Commit(map[string]string{"key": "hunter2"}).String()
	repos := []string{"acme/web", "acme/late", "acme/merged"}
	for _, repo := range repos {
		m.work.Git("push", m.old.url(repo), "main", "main~:refs/heads/topic")
	}
	m.run(m.args("*")...)
	m.work.Git("push", "-f", m.old.url("acme/web"), "main~:main")
	m.work.Git("push", m.old.url("acme/merged"), ":topic")
	m.run(m.args("*")...)
	m.work.Git("push", "-f", m.old.url("acme/late"), "main~:main")
	for _, repo := range repos {
		shed := m.old.show(repo).Position
		m.old.run("repo", "set", repo, "public_read=true")
		testcluster.Eventually(t, "the history to expire", func() bool {
			m.old.run("repo", "gc", repo)
			return m.old.show(repo).Oldest > shed
		})
	}
	m.run(m.args("acme/merged")...)
	for _, repo := range repos[:2] {
		m.fails("kept here in private", m.args(repo)...)
		m.run(m.args(repo, "--force")...)
		status, _ := m.c.Servers[0].Do(http.MethodGet, "/api/v1/repos/"+repo+"/files/key?ref="+secret, "", nil)
		if status == http.StatusOK || !m.show(repo).Settings.PublicRead {
			t.Errorf("got %d from %s; want it public, without the secret", status, repo)
		}
	}
}

func TestPushLeavesARestoredBranchThatBothSidesHadDeleted(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m)
	work.Git("push", old.dir, ":release")
	work.Git("push", here, ":release")
	onePass(t, m)
	work.Git("push", old.dir, "main:release")
	w.run("repo", "set", "acme/web", "public_read=true") // That makes the next pass list both sides.
	onePass(t, m, "release")
}

func TestPushGoesOnAfterAForcedPassBesideIt(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release")
	work.Commit(nil)
	work.Git("push", old.dir, "main~:refs/heads/main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true, Adopt: true, WorkDir: w.workDir()})
	onePass(t, m, "release")
	w.run("mirror", "acme/web", old.dir, "--push", "--force")
	work.Commit(nil)
	work.Git("push", here, "main:release")
	if _, err := m.Pass(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	w.run("repo", "set", "acme/web", "public_read=true") // That makes the next pass list both sides.
	onePass(t, m)
	checkEqual(t, work, here, old.dir)
}

func TestPushOfSomeRefsHoldsBackAtAStrangerWithNoDefaultBranch(t *testing.T) {
	c, w, work := oneCommit(t)
	work.Git("push", w.url("acme/web"), "main", "main:ours/1")
	stranger, old := c.Init(t), newHost(t, work)
	stranger.Commit(map[string]string{"another": "project"})
	stranger.Git("push", old.dir, "main:develop")
	w.fails("no commit in common", "mirror", "acme/web", old.dir, "--only=ours/*", "--push")
}

func TestForceLapsesWhileItWaitsBehindACutOver(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	var forced atomic.Pointer[admin.Mirror]
	waits, outcome := make(chan struct{}), make(chan error, 1)
	goOn := sync.OnceFunc(func() { close(waits) })
	m.old = m.old.intercepted(func(http.ResponseWriter, *http.Request) bool {
		if second := forced.Swap(nil); second != nil {
			go func() {
				defer goOn()
				_, err := second.Pass(t.Context(), true)
				outcome <- err
			}()
			<-waits
		}
		return false
	})
	m.run(m.args("acme/web")...)
	var here, other admin.Remote
	here.Server, here.Token = m.flags[1], m.c.Token
	other.Server, other.Token = m.old.flags[1], m.old.c.Token
	second, err := here.Mirror(admin.MirrorOptions{Repo: "acme/web", Other: &other, WorkDir: m.flags[len(m.flags)-1], SliceBytes: 1 << 20, Progress: func(line string) {
		if strings.HasPrefix(line, "Waiting for another process") {
			goOn()
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	forced.Store(second)
	m.run(m.args("acme/web", "--finish")...)
	if err := <-outcome; !errors.Is(err, admin.ErrMirrorEnded) {
		t.Errorf("got %v; want the mirror to stay finished", err)
	}
}

func TestForcedFinishSparesACutOverNameThatHasANarrowMirror(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main", "main:legacy/1")
	m.run(m.args("acme/web", "--finish", "--force")...)
	m.run(m.args("acme/web", "--only=legacy/*", "--force")...)
	m.work.Commit(nil)
	m.work.Git("push", m.url("acme/web"), "main")
	m.changesNothing("leave out --finish", m.args("acme/web", "--finish", "--force")...)

	m.run("repo", "delete", "acme/web")
	m.work.Git("push", m.url("acme/web"), "main")
	m.changesNothing("leave out --finish", m.args("acme/web", "--finish", "--force")...)
}

func TestForcedPatternFailsWhereItCannotWidenAMirror(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main", "main:tmp/1")
	m.run(m.args("*", "--except=tmp/*")...)
	m.changesNothing("by its name", m.args("*", "--force")...)
	m.run(m.args("acme/web", "--force")...)
	m.run(m.args("*", "--force")...)
	checkEqual(t, m.work, m.url("acme/web"), m.old.url("acme/web"))
}

func TestMirrorPublishesNoSlicesOfAHistoryThatItsSourceLacks(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.work.Git("push", m.old.url("acme/web"), "main")
	args := m.args("acme/web", "--only=main") // That lets the test leave a slice, as a killed pass does.
	m.run(args...)
	m.work.Commit(map[string]string{"key": "hunter2"})
	m.work.Git("push", m.url("acme/web"), "main:"+admin.ImportRef)
	m.old.run("repo", "set", "acme/web", "public_read=true")
	for range 2 { // The second finds it in the log.
		m.fails("kept here in private", args...)
	}
	if m.show("acme/web").Settings.PublicRead {
		t.Error("the copy is public")
	}
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(args...)
}

func TestCopyThatStaysPrivateStillTakesBans(t *testing.T) {
	m := newMove(t, testcluster.Config{})
	m.old = viaServer(t, testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}}))
	leak := m.work.Commit(map[string]string{"key": "hunter2"}).String()
	m.work.Git("push", m.old.url("acme/web"), "main")
	m.run(m.args("acme/web")...)
	m.work.Git("push", "-f", m.old.url("acme/web"), "main~:main")
	m.old.run("repo", "purge", "acme/web", m.work.Git("rev-parse", "main:key"))
	shed := m.old.show("acme/web").Position
	m.old.run("repo", "set", "acme/web", "public_read=true")
	testcluster.Eventually(t, "the history to expire", func() bool {
		_, _ = m.old.c.Kedge(append([]string{"repo", "gc", "acme/web"}, m.old.flags...)...) // It fails for a window after the purge.
		return m.old.show("acme/web").Oldest > shed
	})
	m.fails("kept here in private", m.args("acme/web")...)
	if status, _ := m.c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/files/key?ref="+leak, m.c.Token, nil); status == http.StatusOK {
		t.Error("the copy still serves the purged secret")
	}
}

func TestPushLeavesARollbackOfARefThatItHasAlwaysLeftAlone(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release")
	work.Git("push", here, ":release")
	work.Commit(nil)
	work.Git("push", old.dir, "main~:refs/heads/main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true, Adopt: true})
	onePass(t, m, "release")
	work.Git("push", "-f", old.dir, "main~:release")
	w.run("repo", "set", "acme/web", "public_read=true") // That makes the next pass list both sides.
	onePass(t, m, "release")
}
