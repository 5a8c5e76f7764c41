package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A rewinder puts keys of a running cluster's bucket back, one by one.
type rewinder struct {
	backedUp
	store bucket.Bucket
}

func startRewinder(t *testing.T) rewinder {
	c := start(t, config{Servers: 3, Flags: []string{"--dev", "--retain=20s"}})
	r := rewinder{backedUp{&drillLoad{t: t, c: c}, "", "file://" + t.TempDir()}, buckettest.Open(t, c.Bucket, "test")}
	r.call("PUT", "acme/web", "")
	return r
}

func (r rewinder) backUp(prefix string) map[string][]byte {
	objects := map[string][]byte{}
	for o := range bucket.Objects(r.t.Context(), r.store, prefix, "") {
		if data, _, err := r.store.Get(r.t.Context(), o.Key, bucket.Absent); err == nil {
			objects[o.Key] = data
		}
	}
	return objects
}

func (r rewinder) putBack(prefix string, backup map[string][]byte) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for key := range r.backUp(prefix) {
		if _, isOld := backup[key]; !isOld {
			calls.Go(func() { r.store.Delete(r.t.Context(), key) })
		}
	}
	for key, data := range backup {
		calls.Go(func() { bucket.Write(r.t.Context(), r.store, key, data) })
	}
}

// answers checks what each server says of main.
func (r rewinder) answers(text string) {
	r.t.Helper()
	for _, s := range r.c.Servers {
		_, answer := s.Do("GET", "/api/v1/repos/acme/web/refs/main", r.c.Token, nil)
		checkSays(r.t, answer, text)
	}
}

func TestOlderIndexIsHeldUntilAnAdministratorChooses(t *testing.T) {
	const index = "index/acme/web"
	r := startRewinder(t)
	c, first := r.c, r.commit("acme/web")
	r.call("POST", "acme/web/forks", `{"name": "bob/web"}`)
	older := r.backUp(index)
	copied := r.commit("acme/web")
	r.copy("")
	r.answers(copied.ID)
	r.putBack(index, older)
	r.answers("so it is held")
	for _, s := range c.Servers {
		s.Kill()
		s.Wipe()
		s.Start()
	}
	r.answers("so it is held")
	r.commit("bob/web")
	work := c.Init(t)
	work.Git("commit", "--allow-empty", "-m", "an agent's")
	work.Fails("kedge bucket resume", "push", c.Servers[0].Remote("acme/web"), "HEAD:refs/heads/agent")
	r.says("is held", "verify", "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir())
	r.says("", "export", "acme/web", t.TempDir()+"/older.git", "--bucket", c.Bucket, "--work-dir", t.TempDir())
	r.copy("take-back COPY SOURCE index/acme/web")
	r.says("has an older index", "bucket", "begin-again", c.Bucket, "acme/web")
	r.says("are held: acme/web", "bucket", "resume", c.Bucket)
	if held := c.Servers[0].Metric("kedge_held_repositories"); held != 1 {
		t.Errorf("%v repositories are counted as held, want 1", held)
	}
	r.says("", "bucket", "take-back", r.copied, c.Bucket, index, "--work-dir", t.TempDir())
	testcluster.Eventually(t, "the alert ends", func() bool { return c.Servers[0].Metric("kedge_held_repositories") == 0 })
	r.answers(copied.ID)

	lost := r.commit("acme/web")
	r.answers(lost.ID)
	paused := c.Servers[2]
	paused.Signal(syscall.SIGSTOP)
	r.putBack(index, older)
	c.Servers[0].Do("GET", "/api/v1/repos/acme/web", c.Token, nil)
	r.says("", "bucket", "resume", c.Bucket, "acme/web")
	paused.Signal(syscall.SIGCONT)
	r.answers(first.ID)
	if next := r.commit("acme/web"); next.Position <= lost.Position {
		t.Errorf("the log goes on at %d, and had reached %d", next.Position, lost.Position)
	}
	r.says("", "verify", "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir())
}

func TestOlderBucketStopsTheClusterUntilItIsResumed(t *testing.T) {
	r := startRewinder(t)
	c, first := r.c, r.commit("acme/web")
	backup := r.backUp("")
	r.call("PUT", "acme/late", "")
	lost := []ack{r.commit("acme/web"), r.commit("acme/late")}
	leaked := c.Mint(auth.Grant{})
	r.says("", "token", "revoke", leaked, "--server", c.Servers[0].URL, "--token", c.Token)
	testcluster.Eventually(t, "the counter has moved", func() bool { return string(r.backUp(age.Key)[age.Key]) != string(backup[age.Key]) })
	r.answers(lost[0].ID)
	paused := c.Servers[2]
	paused.Signal(syscall.SIGSTOP)
	r.putBack("", backup)
	isStopped := func(s *testcluster.Server) func() bool {
		return func() bool { return s.Metric("kedge_stopped") == 1 && !s.Ready() }
	}
	for _, s := range c.Servers[:2] {
		testcluster.Eventually(t, "a server has stopped", isStopped(s))
	}
	r.says("kedge bucket resume", "verify", "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir())
	r.says("", "repo", "set", "acme/web", "public_read=false", "--bucket", c.Bucket, "--work-dir", t.TempDir())
	r.says("", "bucket", "resume", c.Bucket)
	paused.Signal(syscall.SIGCONT)
	for _, s := range c.Servers {
		testcluster.Eventually(t, "a server has started again", func() bool { return strings.Count(s.Log(), "msg=serving") == 2 && s.Ready() })
		if status, _ := s.Do("GET", "/api/v1/repos/acme/web", leaked, nil); status != http.StatusUnauthorized {
			t.Errorf("a token that the servers knew to be revoked gets %d", status)
		}
	}
	r.answers(first.ID)
	r.call("PUT", "acme/late", "")
	for _, a := range lost {
		cursor := fmt.Sprintf("/api/v1/repos/%s/events?after=%d", a.repo, a.Position)
		if status, events := c.Servers[0].Do("GET", cursor, c.Token, nil); status != http.StatusGone {
			t.Errorf("a cursor of the lost log of %s gets %d %s", a.repo, status, events)
		}
		if next := r.commit(a.repo); next.Position <= a.Position {
			t.Errorf("%s goes on at %d, and had reached %d", a.repo, next.Position, a.Position)
		}
		r.says("", "verify", a.repo, "--bucket", c.Bucket, "--work-dir", t.TempDir())
	}
	r.says("has not stopped", "bucket", "resume", c.Bucket)
}
