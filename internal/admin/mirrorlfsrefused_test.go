package admin_test

import (
	"strings"
	"testing"
)

func TestRefusedLFSObjectHoldsBackOnlyItsRefs(t *testing.T) {
	needsLFS(t)
	_, w, work := oneCommit(t)
	large := noise(1, 50_000)
	work.Git("checkout", "-b", "large")
	work.Commit(map[string]string{"model": lfsPointer(large), lfsFile(".git/lfs", large): large})
	work.Git("checkout", "main")
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "old/web", work.Dir)
	for target, pass := range map[string][]string{
		"in/web":  {"mirror", "in/web", w.url("old/web")},
		"out/web": {"mirror", "old/web", w.url("out/web"), "--push"},
	} {
		w.run("repo", "create", target)
		w.run("repo", "set", target, "max_push_bytes=20000")
		w.fails("refs/heads/large", pass...)
		if listed := work.Git("ls-remote", w.url(target)); !strings.Contains(listed, "heads/main") || strings.Contains(listed, "large") || !w.hasLFS(target, "logo") {
			t.Errorf("%s has %q; want main alone, with its object", target, listed)
		}
		w.run("repo", "set", target, "max_push_bytes=2000000")
		w.run(pass...)
		checkEqual(t, work, w.url(target), w.url("old/web"))
		if !w.hasLFS(target, large) {
			t.Errorf("%s lacks the large object", target)
		}
	}
}
