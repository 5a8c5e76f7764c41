package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/base/installed"
)

func TestRefusedLFSObjectHoldsBackOnlyItsRefs(t *testing.T) {
	installed.Need(t, "git-lfs")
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

func TestRefusedLFSObjectIsNotBlamedOnTheSource(t *testing.T) {
	_, w, work := oneCommit(t)
	large := noise(1, 50_000)
	work.Commit(map[string]string{"model": lfsPointer(large)})
	w.incomplete(oidOf(large), "mirror", "acme/web", work.Dir)
	w.run("repo", "set", "acme/web", "max_push_bytes=20000")
	work.Commit(map[string]string{lfsFile(".git/lfs", large): large})
	w.fails("LFS objects were not copied", "mirror", "acme/web", work.Dir)
}

func TestRefusedLFSObjectIsForgottenWithItsRef(t *testing.T) {
	_, w, work := oneCommit(t)
	large := noise(1, 50_000)
	m := w.mirror(admin.MirrorOptions{URL: work.Dir})
	onePass(t, m)
	w.run("repo", "set", "acme/web", "max_push_bytes=20000")
	work.Git("checkout", "-b", "large")
	work.Commit(map[string]string{"model": lfsPointer(large), lfsFile(".git/lfs", large): large})
	work.Git("checkout", "main")
	if done := onePass(t, m, "large"); len(done.LFSMissing) > 0 {
		t.Errorf("got %+v; want no object called missing", done)
	}
	work.Git("branch", "-D", "large")
	if done := onePass(t, m); len(done.LFSMissing)+len(done.Unequal) > 0 {
		t.Errorf("got %+v; want no difference", done)
	}
}

func TestSourceThatRefusesLFSRequestsMayHaveTheObjects(t *testing.T) {
	installed.Need(t, "git-lfs")
	_, w, work := oneCommit(t)
	work.Commit(map[string]string{"logo": lfsPointer("logo")})
	for repo, status := range map[string]int{"acme/a": http.StatusMethodNotAllowed, "acme/b": http.StatusNotImplemented} {
		old := newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
			isLFS := strings.Contains(r.URL.Path, "/lfs/")
			if isLFS {
				answer.WriteHeader(status)
			}
			return isLFS
		})
		work.Git("push", "--no-verify", old.dir, "main~:refs/heads/main", "main:logo")
		w.fails("1 refs were left alone", "mirror", repo, old.url)
		w.fails("external_lfs", "mirror", repo, old.url, "--finish")
		w.run("repo", "set", repo, "external_lfs=true")
		w.run("mirror", repo, old.url, "--finish")
		checkEqual(t, work, w.url(repo), old.dir)
	}
}

func TestLFSRefusalInAHostsOwnWordsHoldsBackNoOtherRef(t *testing.T) {
	installed.Need(t, "git-lfs")
	_, w, work := oneCommit(t)
	work.Git("checkout", "-b", "art")
	work.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	work.Git("checkout", "main")
	w.run("import", "acme/web", work.Dir)
	refusing := func(status int) host {
		return newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
			isLFS := strings.Contains(r.URL.Path, "/lfs/")
			if isLFS {
				answer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
				answer.WriteHeader(status)
				_, _ = answer.Write([]byte(`{"message": "Not here."}`))
			}
			return isLFS
		})
	}
	for _, bare := range []host{refusing(http.StatusNotImplemented), refusing(http.StatusNotFound)} {
		w.incomplete(oidOf("logo"), "mirror", "acme/web", bare.url, "--push")
		checkEqual(t, work, w.url("acme/web"), bare.dir)
	}
	small, readOnly := refusing(http.StatusRequestEntityTooLarge), refusing(http.StatusMethodNotAllowed)
	refusingUploads := func(status int, thenFails bool) host {
		var wasSent atomic.Bool
		return newHost(t, work, func(answer http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				wasSent.Store(true)
				answer.WriteHeader(status)
			} else if thenFails && wasSent.Load() && strings.HasSuffix(r.URL.Path, "/batch") {
				answer.WriteHeader(http.StatusForbidden)
			} else if strings.HasSuffix(r.URL.Path, "/batch") {
				answer.Header().Set("Content-Type", "application/vnd.git-lfs+json")
				fmt.Fprintf(answer, `{"objects": [{"oid": %q, "size": 4, "actions": {"upload": {"href": %q, "header": {"Authorization": %q}}}}]}`,
					oidOf("logo"), "http://"+r.Host+"/lfs/upload", r.Header.Get("Authorization"))
			}
			return strings.Contains(r.URL.Path, "/lfs/")
		})
	}
	picky, broken := refusingUploads(http.StatusUnprocessableEntity, false), refusingUploads(http.StatusNotFound, true)
	w.fails("batch response", "mirror", "acme/web", broken.url, "--push")
	if listed := work.Git("ls-remote", broken.dir, "art"); listed != "" {
		t.Errorf("the host has %s, without its object", listed)
	}
	w.fails("HTTP 422", "mirror", "acme/web", picky.url, "--push")
	w.fails("refs/heads/art", "mirror", "acme/web", small.url, "--push")
	work.Git("push", "--no-verify", readOnly.dir, "main", "art")
	w.fails("1 refs were left alone", "mirror", "acme/in", readOnly.url)
	for _, target := range []string{small.dir, picky.dir, w.url("acme/in")} {
		if listed := work.Git("ls-remote", target); !strings.Contains(listed, "heads/main") || strings.Contains(listed, "heads/art") {
			t.Errorf("%s has %q; want main alone", target, listed)
		}
	}
}
