package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/child"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// An ack is a commit that a server has acknowledged.
type ack struct {
	repo     string
	ID       string
	Position uint64
}

// A drillLoad commits, forks and collects until it is stopped.
type drillLoad struct {
	t       *testing.T
	c       *cluster
	stopped atomic.Bool
	work    sync.WaitGroup

	mu   sync.Mutex
	acks []ack
}

func (l *drillLoad) call(method, path, body string) string {
	status, answer := l.c.Servers[len(body)%len(l.c.Servers)].Do(method, "/api/v1/repos/"+path, l.c.Token, strings.NewReader(body))
	if status >= http.StatusBadRequest {
		l.t.Errorf("%s %s: %d %s", method, path, status, answer)
		l.stopped.Store(true)
	}
	return answer
}

func (l *drillLoad) commit(repo string) ack {
	a := ack{repo: repo}
	body := fmt.Sprintf(`{"branch": "main", "message": %q, "files": [{"path": "f", "content": "%x"}]}`, repo, noise(8))
	json.Unmarshal([]byte(l.call("POST", repo+"/commits", body)), &a)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acks = append(l.acks, a)
	return a
}

func (l *drillLoad) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.acks)
}

// repeat bounds the steps, so that a slow machine has no more to verify.
func (l *drillLoad) repeat(steps int, step func(n int)) {
	l.work.Go(func() {
		for n := 0; n < steps && !l.stopped.Load(); n++ {
			step(n)
		}
	})
}

func TestServersStartOnACopyOfALostStore(t *testing.T) {
	second := buckettest.StartVersity(t)
	first, store := buckettest.StartStandin(t)
	settings := config{Servers: 2, Bucket: first, Env: buckettest.VersityEnv, Flags: []string{"--webhook-private"}}
	old := start(t, settings)
	s, load := old.Servers[0], &drillLoad{t: t, c: old}
	defer load.work.Wait()
	kedge := func(c *cluster, args ...string) string {
		t.Helper()
		out, err := c.Kedge(append(args, "--server", c.Servers[0].URL, "--token", old.Token)...)
		if err != nil {
			t.Error(err)
		}
		return out
	}

	var (
		hook   struct{ Secret string }
		signed sync.Map
	)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		signed.Store(string(body), r.Header.Get("Kedge-Signature"))
	}))
	defer receiver.Close()
	seed(t, old, s.Remote("acme/web"), files{"large": noise(1 << 20)})
	json.Unmarshal([]byte(load.call("POST", "acme/web/hooks", fmt.Sprintf(`{"url": %q}`, receiver.URL))), &hook)
	s.Do("PUT", fmt.Sprintf("/acme/web.git/info/lfs/objects/%x", sha256.Sum256([]byte("asset"))), old.Token, strings.NewReader("asset"))
	leaked := old.Mint(auth.Grant{ID: "leaked"})
	s.Do("POST", "/api/v1/tokens/revoke", old.Token, strings.NewReader(`{"id": "leaked", "exact": true}`))
	kedge(old, "limits", "owner:bob", "repositories=4321")

	var (
		copier  *child.Process
		metrics string
	)
	follow := func() {
		log := filepath.Join(t.TempDir(), "log")
		metrics = child.FreeAddress()
		copier = old.Background(log, "bucket", "copy", first, second, "--follow=50ms", "--keep=0s", "--metrics", metrics, "--work-dir", t.TempDir())
	}
	awaitPass := func() {
		now := time.Now()
		testcluster.Eventually(t, "the copy is younger than this wait", func() bool {
			waited := time.Since(now).Seconds()
			response, err := http.Get("http://" + metrics + "/metrics")
			if err != nil {
				return false
			}
			var age float64
			_, sample, _ := strings.Cut(readAll(t, response), "\nkedge_copy_age_seconds ")
			_, err = fmt.Sscan(sample, &age)
			return err == nil && age < waited
		})
	}
	burst := func(round int) {
		load.repeat(40, func(int) { load.commit("acme/web") })
		load.repeat(1, func(int) { load.call("POST", "acme/web/gc?break_clones=true", "") })
		load.repeat(3, func(n int) {
			name := fmt.Sprintf("bob/web-%d-%d", round, n)
			load.call("POST", "acme/web/forks", fmt.Sprintf(`{"name": %q}`, name))
			load.commit(name)
		})
	}
	follow()
	burst(0)
	awaitPass()
	copier.Stop(syscall.SIGKILL, 0)
	load.work.Wait()
	promised := load.count()
	follow()
	awaitPass()

	// The store is lost in the middle of a burst, and has had changes that no pass saw.
	burst(1)
	testcluster.Eventually(t, "the burst is under way", func() bool { return load.count() >= promised+20 || load.stopped.Load() })
	copier.Signal(syscall.SIGSTOP)
	load.work.Wait()
	load.call("PUT", "acme/late", "")
	lost := []ack{load.commit("acme/web"), load.commit("acme/late")}
	old.Store = store
	old.Fault("cut")
	for _, s := range old.Servers {
		s.Kill()
	}
	copier.Stop(syscall.SIGKILL, 0)

	promoted, err := old.Kedge("bucket", "promote", second)
	checkSays(t, fmt.Sprint(promoted, err), "It has every change up to")
	settings.Bucket, settings.Secret = second, old.Secret
	c := testcluster.Start(t, settings)
	s, after := c.Servers[0], &drillLoad{t: t, c: c}
	seed(t, c, s.Remote("acme/late"), files{"a": "anew"})
	var last ack
	for range 45 { // These would pass each lost position.
		last = after.commit("acme/web")
	}
	verified := map[string]bool{}
	for i, a := range load.acks {
		status, ref := c.Servers[1].Do("GET", fmt.Sprintf("/api/v1/repos/%s/refs/heads/main?at=%d", a.repo, a.Position), old.Token, nil)
		refused := status == http.StatusGone || status == http.StatusNotFound
		if !strings.Contains(ref, a.ID) && (i < promised || !refused) {
			t.Errorf("commit %d of %d promised, %+v, gives %d %s", i, promised, a, status, ref)
		}
		if status != http.StatusNotFound && !verified[a.repo] {
			verified[a.repo] = true
			kedge(c, "repo", "gc", a.repo, "--break-clones")
			kedge(c, "verify", a.repo)
		}
	}
	for _, a := range lost {
		if status, events := s.Do("GET", fmt.Sprintf("/api/v1/repos/%s/events?after=%d", a.repo, a.Position), old.Token, nil); status != http.StatusGone {
			t.Errorf("the cursor %+v gives %d %s, want 410", a, status, events)
		}
	}
	c.Clone(t, "--bare", s.Remote("bob/web-0-0")).Git("fsck", "--strict")
	checkSays(t, after.call("GET", "acme/web/forks", ""), "bob/web-0-2")
	checkSays(t, kedge(c, "limits", "--json"), "4321")
	if status, _ := s.Do("GET", "/api/v1/repos/acme/web", leaked, nil); status != http.StatusUnauthorized || !servesLFS(s, old.Token, "bob/web-0-1", "asset") {
		t.Errorf("a revoked token gets %d; want 401, and a fork's LFS object", status)
	}
	testcluster.Eventually(t, "the webhook gets a new commit, signed with its old secret", func() (found bool) {
		for body, signature := range signed.Range {
			at, sum, _ := strings.Cut(strings.TrimPrefix(signature.(string), "t="), ",v1=")
			mac := hmac.New(sha256.New, []byte(hook.Secret))
			fmt.Fprintf(mac, "%s.%s", at, body)
			found = found || (strings.Contains(body.(string), last.ID) && sum == fmt.Sprintf("%x", mac.Sum(nil)))
		}
		return found
	})
}

func TestFormat4IsCopiedWhole(t *testing.T) {
	b := unpackFormat4(t)
	c := start(t, config{})
	first, second, stored := "file://"+t.TempDir(), "file://"+t.TempDir(), b.under(".")
	copyTo := func(from, to string) error {
		_, err := c.Kedge("bucket", "copy", from, to, "--keep=0s", "--work-dir", t.TempDir())
		return err
	}
	// The third pass prunes. A copy can be copied on, as from a folder to a new store.
	for _, pair := range [][2]string{{"file://" + b.dir, first}, {"file://" + b.dir, first}, {"file://" + b.dir, first}, {first, second}} {
		if err := copyTo(pair[0], pair[1]); err != nil {
			t.Fatal(err)
		}
	}
	if !maps.Equal(stored, b.under(".")) {
		t.Error("copying has changed the source")
	}
	if _, err := c.Kedge("bucket", "promote", second); err != nil {
		t.Fatal(err)
	}
	c = testcluster.Start(t, config{Bucket: second, Secret: b.Secret})
	checkSays(t, fmt.Sprint(copyTo(first, second)), "has been promoted")
	checkSays(t, fmt.Sprint(copyTo(first, first+"/inside")), "lies within")
	s := c.Servers[0]
	for _, answer := range b.Answers {
		if answer.Status == http.StatusOK && (strings.Contains(answer.Path, "at=") || len(answer.Headers) > 0) {
			answer.check(t, s, b.Token)
		}
	}
	b.LFS["acme/deleted"] = map[string]bool{"an object of acme/deleted": true}
	s.Do("POST", "/api/v1/repos/acme/deleted/undelete", b.Token, strings.NewReader("{}"))
	for _, job := range []string{"verify", "gc?break_clones=true", "verify"} {
		for name := range b.LFS {
			if status, answer := s.Do("POST", "/api/v1/repos/"+name+"/"+job, b.Token, nil); status != http.StatusOK || strings.Contains(answer, `"error"`) {
				t.Errorf("%s of %s: %d %s", job, name, status, answer)
			}
		}
		b.checkLFS(t, s)
	}
}
