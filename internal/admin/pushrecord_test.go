package admin_test

import (
	"cmp"
	"encoding/gob"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/server/api/client"
)

func TestPushThatIsStartedAgainLeavesARollback(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	for _, other := range []string{"main:release", ":release"} {
		work.Commit(nil)
		work.Git("push", here, "main", other)
		w.run(args...)
	}
	work.Git("push", "-f", old.dir, "main~:main", "main~:refs/heads/release")
	want := work.Git("ls-remote", old.dir)
	w.fails("2 refs were left alone", args...)
	w.fails("2 refs were left alone", append(args, "--except=agent/*")...)
	if got := work.Git("ls-remote", old.dir); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
	w.run(append(args, "--force")...)
	checkEqual(t, work, here, old.dir)

	w.run("repo", "delete", "acme/web")
	work.Git("push", here, "main", "main:private")
	w.fails("another repository has its name", args...)
	w.run(append(args, "--force")...)
	w.run(args...)
}

func TestPushLeavesARollbackToAValueThatItNeverCopied(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release", "main:adopted")
	work.Commit(nil)
	work.Git("push", old.dir, "main~:refs/heads/main", "main:release", "main:adopted")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m, "adopted", "release")
	work.Git("push", here, ":release")
	onePass(t, m, "adopted", "release")
	work.Git("push", "-f", old.dir, "main~:release")
	for range 2 { // Kedge takes the other host's value, and goes on from it.
		work.Git("push", here, "main:adopted")
		work.Commit(nil)
	}
	for _, public := range []string{"true", "false"} {
		w.run("repo", "set", "acme/web", "public_read="+public) // That makes the next pass list both sides.
		onePass(t, m, "release")
	}
	if work.Listed(old.dir)["refs/heads/release"] == "" {
		t.Error("the branch was deleted")
	}
}

func TestPushThatHasLostItsWorkFolderLeavesARollback(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	newReader := func() way {
		return way{t, c, []string{"--server", c.Servers[0].URL, "--token", c.Mint(auth.Grant{Access: auth.Read}), "--work-dir", t.TempDir()}}
	}
	for range 2 {
		work.Commit(nil)
		work.Git("push", here, "main")
		newReader().run(args...)
	}
	work.Git("push", "-f", old.dir, "main~:main")
	newReader().fails("refs/heads/main", args...)
	if work.Listed(old.dir)["refs/heads/main"] != work.Git("rev-parse", "main~") {
		t.Error("the rollback was undone")
	}
	w.run("repo", "delete", "acme/web")
	work.Git("push", here, "main", "main:private")
	newReader().fails("another repository has its name", args...)
}

func TestPushGoesOnAfterAForcedPassInAnotherWorkFolder(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release")
	work.Commit(nil)
	work.Git("push", old.dir, "main~:refs/heads/main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true})
	onePass(t, m, "release")
	w.run("mirror", "acme/web", old.dir, "--push", "--force")
	work.Commit(nil)
	work.Git("push", here, "main:release")
	if _, err := m.Pass(t.Context(), false); err != nil {
		t.Fatal(err)
	}
	w.run("repo", "set", "acme/web", "public_read=true") // That makes the next pass list both sides.
	done, err := m.Pass(t.Context(), false)
	if err != nil {
		t.Fatal(err)
	}
	if len(done.LeftAlone) > 0 {
		t.Errorf("got %v; want the forced branch copied again", done.LeftAlone)
	}
	checkEqual(t, work, here, old.dir)
}

func TestPushGoesOnOnceStrayPushesAreUndone(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Commit(nil)
	work.Git("push", here, "main~:refs/heads/main")
	work.Git("push", here, "main")
	w.run(args...)
	work.Commit(nil)
	for _, stray := range []string{"main:main", "main~2:main"} {
		work.Git("push", "-f", old.dir, stray)
		w.fails("refs/heads/main", args...)
	}
	work.Git("reset", "--hard", "main~")
	work.Git("push", "-f", old.dir, "main")
	work.Commit(map[string]string{"later": "work"})
	work.Git("push", here, "main")
	w.run(args...)
	checkEqual(t, work, here, old.dir)
}

func TestPushGoesOnOnceTheSourcesTipIsPushedByHand(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Git("push", here, "main")
	w.run(args...)
	work.Commit(nil)
	work.Git("push", old.dir, "main")
	w.fails("refs/heads/main", args...)
	work.Commit(nil)
	work.Git("push", here, "main")
	work.Git("push", old.dir, "main")
	work.Commit(nil)
	work.Git("push", here, "main")
	w.run(args...)
	checkEqual(t, work, here, old.dir)
}

// withoutRecords is a Kedge of an earlier release, or one that cannot be reached in time.
func (w way) withoutRecords(methods ...string) way {
	return w.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/mirrors") && slices.Contains(methods, r.Method) {
			r.URL.Path += "-is-no-route"
		}
		return false
	})
}

// A kill can come between a push and its record.
func TestPushGoesOnFromARecordThatIsOldOrAbsent(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Git("push", here, "main", "main:reverted")
	w.run(args...)
	work.Commit(nil)
	work.Git("push", here, "main", "main:reverted", "main:brief")
	w.withoutRecords(http.MethodPut).run(args...)
	work.Git("push", "-f", here, "main~:reverted", ":brief")
	for _, next := range []way{w, w.withoutRecords(http.MethodGet, http.MethodPut), w} {
		work.Commit(nil)
		work.Git("push", here, "main")
		next.run(args...)
		checkEqual(t, work, here, old.dir)
	}
}

func TestPushKnowsItsValuesOnceTheLogHasForgottenThem(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Git("push", here, "main", "main:stray")
	w.run(args...)
	work.Commit(nil)
	work.Git("push", old.dir, "main:stray")
	tip := work.Commit(nil).String()
	work.Git("push", here, "main", "main:stray")
	w.afresh().intercepted(func(answer http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Get("order") != "desc" {
			return false
		}
		fmt.Fprint(answer, `{"events": []}`)
		return true
	}).fails("1 refs were left alone (refs/heads/stray)", args...)
	if got := work.Listed(old.dir)["refs/heads/main"]; got != tip {
		t.Errorf("main is at %s; want %s", got, tip)
	}
}

func TestPushGoesOnAfterMoreRefusalsThanItsRecordHolds(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args, all := []string{"mirror", "acme/web", old.dir, "--push"}, []string{"push", here, "main"}
	for i := range 520 {
		all = append(all, fmt.Sprint("main:refs/heads/", i))
	}
	work.Git(all...)
	w.run(args...)
	work.Git("-C", old.dir, "config", "receive.hideRefs", "refs/heads")
	work.Commit(nil)
	work.Git(all...)
	w.fails("left alone", args...)
	work.Git("-C", old.dir, "config", "--unset", "receive.hideRefs")
	w.afresh().run(args...)
	checkEqual(t, work, here, old.dir)
}

func TestPushGoesOnFromTheFileOfAnEarlierRelease(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Git("push", here, "main")
	tip := work.Commit(nil)
	work.Git("push", here, "main")
	w.withoutRecords(http.MethodPut).run(args...)
	caches, _ := filepath.Glob(filepath.Join(w.workDir(), "mirror-*.git"))
	var file strings.Builder
	out := gob.NewEncoder(&file)
	err := cmp.Or(out.Encode(wal.NewNonce()), out.Encode(struct {
		Written map[string]git.ID
		Settled map[string]wal.Position
	}{
		map[string]git.ID{"refs/heads/main": tip},
		map[string]wal.Position{wal.Mirror{Of: old.dir}.Option(): w.show("acme/web").Position},
	}))
	if err != nil || len(caches) != 1 {
		t.Fatalf("got %q and %v; want one cache", caches, err)
	}
	write(t, strings.TrimSuffix(caches[0], ".git")+".pushed", file.String())
	work.Git("push", "-f", old.dir, "main~:main")
	w.fails("left alone", args...)
	w.afresh().fails("left alone", args...)
}

// The other host may have the last copy of what a backup lacks.
func TestPushKeepsWhatARecoveredLogHasLost(t *testing.T) {
	c, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Git("push", here, "main")
	work.Git("push", w.url("lost/web"), "main")
	work.Commit(nil)
	work.Git("push", w.url("lost/web"), "main", "main:late")
	w.run("mirror", "lost/web", old.dir, "--push")

	// A copy of a bucket can have a record that is newer than its log, which then skips.
	kedge := client.Client{Server: c.Servers[0].URL, Token: c.Token}
	found, err := kedge.PushRecords(t.Context(), "lost/web")
	if err != nil || len(found.Records) != 1 {
		t.Fatalf("got %v and %v; want one record", found, err)
	}
	found.Records[0].SourceID = ""
	if err := cmp.Or(kedge.Skip(t.Context(), "acme/web", 0), kedge.KeepPushRecord(t.Context(), "acme/web", found.Records[0])); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		w.fails("2 refs were left alone", args...)
	}
	checkEqual(t, work, w.url("lost/web"), old.dir)
}
