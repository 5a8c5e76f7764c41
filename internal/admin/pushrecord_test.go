package admin_test

import (
	"os"
	"path/filepath"
	"testing"

	"kedge.dev/kedge/internal/admin"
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
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true, Adopt: true})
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

// A kill can come between a push and its record.
func TestPushGoesOnFromARecordThatIsOldOrDamaged(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	work.Git("push", here, "main", "main:reverted")
	w.run(args...)
	records, _ := filepath.Glob(filepath.Join(w.workDir(), "*.pushed"))
	if len(records) != 1 {
		t.Fatalf("got %q; want one record", records)
	}
	first, err := os.ReadFile(records[0])
	if err != nil {
		t.Fatal(err)
	}
	work.Commit(nil)
	work.Git("push", here, "main", "main:reverted", "main:brief")
	w.run(args...)
	work.Git("push", "-f", here, "main~:reverted", ":brief")
	for _, record := range [][]byte{first, first[:len(first)/2]} {
		write(t, records[0], string(record))
		work.Commit(nil)
		work.Git("push", here, "main")
		if len(record) < len(first) {
			w.fails("--adopt", args...)
			args = append(args, "--adopt")
		}
		w.run(args...)
		checkEqual(t, work, here, old.dir)
	}
}

func TestPushGoesOnAfterAForcedPassInAnotherWorkFolder(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	work.Git("push", here, "main", "main:release")
	work.Commit(nil)
	work.Git("push", old.dir, "main~:refs/heads/main", "main:release")
	m := w.mirror(admin.MirrorOptions{URL: old.dir, Push: true, Adopt: true})
	onePass(t, m, "release")
	w.run("mirror", "acme/web", old.dir, "--push", "--force")
	work.Commit(nil)
	work.Git("push", here, "main:release")
	onePass(t, m)
	w.run("repo", "set", "acme/web", "public_read=true") // That makes the next pass list both sides.
	onePass(t, m)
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
	work.Git("push", here, "main", "main:reverted")
	w.run(args...)
	work.Commit(nil)
	work.Git("push", old.dir, "main", "main:reverted")
	work.Commit(nil)
	work.Git("push", here, "main:reverted")
	w.fails("2 refs were left alone", args...)
	work.Git("push", here, "main")
	work.Git("push", old.dir, "main", "main:reverted")
	work.Git("push", "-f", here, "main~2:reverted") // That is the value last copied.
	work.Commit(nil)
	work.Git("push", here, "main", "main:reverted")
	w.run(args...)
	checkEqual(t, work, here, old.dir)
}

func TestPushThatHasLostItsWorkFolderLeavesARollback(t *testing.T) {
	_, w, work := oneCommit(t)
	here, old := w.url("acme/web"), newHost(t, work)
	args := []string{"mirror", "acme/web", old.dir, "--push"}
	for range 2 {
		work.Commit(nil)
		work.Git("push", here, "main")
		w.run(args...)
	}
	w.afresh().run(args...) // Nothing differs, so nothing is in doubt.
	work.Git("push", "-f", old.dir, "main~:main")
	work.Git("push", here, "main:new")
	want := work.Git("ls-remote", old.dir)
	w = w.afresh()
	for range 2 {
		w.fails("1 refs were left alone (refs/heads/main), since the work folder has no record", args...)
		if got := work.Git("ls-remote", old.dir); got != want {
			t.Fatalf("got\n%s\nwant\n%s", got, want)
		}
	}
	w.run(append(args, "--adopt")...)
	work.Commit(nil)
	work.Git("push", here, "main")
	w.run(args...)
	checkEqual(t, work, here, old.dir)
}

func TestPushFailsUntilTheOtherHostHasTheDefaultBranch(t *testing.T) {
	_, w, work := oneCommit(t)
	other := newHost(t, work)
	work.Git("push", w.url("acme/web"), "main", "main:next")
	w.run("repo", "set", "acme/web", "default_branch=next")
	for range 2 {
		w.incomplete("make next that of the other host", "mirror", "acme/web", other.url, "--push")
	}
	work.Git("-C", other.dir, "symbolic-ref", "HEAD", "refs/heads/next")
	w.run("mirror", "acme/web", other.url, "--push")
	checkEqual(t, work, w.url("acme/web"), other.dir)
}

func TestPushBeginsAnEmptyHostWithTheDefaultBranch(t *testing.T) {
	_, w, work := oneCommit(t)
	work.Git("push", w.url("acme/web"), "main", "main:trunk")
	w.run("repo", "set", "acme/web", "default_branch=trunk")
	w.run("mirror", "acme/web", w.url("acme/copy"), "--push")
	checkEqual(t, work, w.url("acme/web"), w.url("acme/copy"))
}
