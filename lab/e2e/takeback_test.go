package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A backedUp is a cluster on a folder, with a copy in another.
type backedUp struct {
	*drillLoad
	dir, copied string
}

func startBackedUp(t *testing.T) backedUp {
	dir := t.TempDir()
	c := start(t, config{Servers: 1, Bucket: "file://" + dir, Flags: []string{"--webhook-private"}})
	b := backedUp{&drillLoad{t: t, c: c}, dir, "file://" + t.TempDir()}
	b.call("PUT", "acme/web", fmt.Sprintf(`{"object_format": "%v"}`, hashtest.Hash))
	return b
}

// says runs a command, which must fail with some text unless that is empty.
func (b backedUp) says(text string, args ...string) {
	b.t.Helper()
	if _, err := b.c.Kedge(args...); text != "" {
		checkSays(b.t, fmt.Sprint(err), text)
	} else if err != nil {
		b.t.Fatal(err)
	}
}

func (b backedUp) copy(text string, flags ...string) {
	b.t.Helper()
	b.says(text, append([]string{"bucket", "copy", b.c.Bucket, b.copied, "--work-dir", b.t.TempDir()}, flags...)...)
}

// promoted returns a copy on which servers can start.
func (b backedUp) promoted(copied string) string {
	b.t.Helper()
	b.says("", "bucket", "promote", copied)
	return copied
}

func (b backedUp) lose(key string) {
	if err := os.Remove(filepath.Join(b.dir, key)); err != nil {
		b.t.Fatal(err)
	}
}

func TestOperatorTakesBackWhatTheBucketHasLost(t *testing.T) {
	b := startBackedUp(t)
	c, s := b.c, b.c.Servers[0]
	saved := b.commit("acme/web")
	b.copy("")
	b.lose("index/acme/web")
	work := c.Init(t)
	work.Git("commit", "--allow-empty", "-m", "an agent's")
	work.Fails("has lost this repository's index", "push", s.Remote("acme/web"), "HEAD:refs/heads/agent")
	b.copy("take-back COPY SOURCE index/acme/web")
	b.says("kedge bucket take-back", "repair", "acme/web", "--bucket", c.Bucket, "--from", b.copied)
	b.copy("holds no such key", "--accept", "index/acme/wbe")
	b.says("is not a copy", "bucket", "take-back", c.Bucket, b.copied, "index/acme/web")
	b.says("", "bucket", "take-back", b.copied, c.Bucket, "index/acme/web", "--work-dir", t.TempDir())
	work.Git("push", s.Remote("acme/web"), "HEAD:refs/heads/agent")
	checkSays(t, b.call("GET", "acme/web/refs", ""), saved.ID)
	b.copy("")

	s.Stop()
	b.lose("keys/data")
	b.says("keys/data is missing", "serve", "--listen=127.0.0.1:0", "--cache", t.TempDir(), "--secret", c.Secret, "--bucket", c.Bucket)
	b.copy("take-back COPY SOURCE keys/data")
	b.says("", "bucket", "take-back", b.copied, c.Bucket, "keys/data", "--work-dir", t.TempDir())
	s.Start()
	s.Stop()

	// With no wish to have them back, the operator gives both up.
	b.lose("keys/data")
	b.lose("index/acme/web")
	s.Flags = append(s.Flags, "--replace-lost-data-key")
	s.Start()
	b.says("has not lost an index", "bucket", "begin-again", c.Bucket, "acme/wbe")
	b.says("", "bucket", "begin-again", c.Bucket, "acme/web")
	work.Git("push", s.Remote("acme/web"), "HEAD:refs/heads/agent")
	b.copy("2 repositories or other keys were not copied")
	b.copy("", "--accept", "keys/data", "--accept", "index/acme/web")
	b.copy("")
}

func TestRehearsalPostsNothing(t *testing.T) {
	var posted sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		posted.Store(string(body), nil)
	}))
	defer receiver.Close()
	wasPosted := func(a ack) (found bool) {
		for body := range posted.Range {
			found = found || strings.Contains(body.(string), a.ID)
		}
		return found
	}
	b, spare := startBackedUp(t), "file://"+t.TempDir()
	b.call("POST", "acme/web/hooks", fmt.Sprintf(`{"url": %q}`, receiver.URL))
	b.copy("")
	b.says("", "bucket", "copy", b.copied, spare, "--work-dir", t.TempDir())
	c := testcluster.Start(t, config{Servers: 1, Bucket: b.promoted(spare), Secret: b.c.Secret, Flags: b.c.Flags})
	s, trial := c.Servers[0], (&drillLoad{t: t, c: c}).commit("acme/web")
	testcluster.Eventually(t, "the webhook has had its turn", func() bool { return s.Metric("kedge_webhook_deliveries_total") > 0 })
	if wasPosted(trial) {
		t.Fatal("the real receiver got the trial push")
	}
	checkSays(t, s.Log(), "taken for a rehearsal")
	s.Stop()
	s.Flags = append(s.Flags, "--not-a-rehearsal")
	s.Start()
	testcluster.Eventually(t, "the event that has waited is posted", func() bool { return wasPosted(trial) })
}

func TestRestoreFromACopyLeavesTheCopyAhead(t *testing.T) {
	b, export := startBackedUp(t), t.TempDir()+"/good.git"
	b.commit("acme/web")
	b.copy("")
	b.says("", "export", "acme/web", export, "--bucket", b.copied)
	b.says("", "import", "--replace", "acme/web", export, "--server", b.c.Servers[0].URL, "--token", b.c.Token)
	last := b.commit("acme/web")
	c := testcluster.Start(t, config{Servers: 1, Bucket: b.promoted(b.copied), Secret: b.c.Secret})
	moved := backedUp{&drillLoad{t: t, c: c}, "", ""}
	if first := moved.commit("acme/web"); first.Position <= last.Position {
		t.Errorf("the copy goes on at %d, and the source had reached %d", first.Position, last.Position)
	}
	moved.says("not found", "repair", "acme/wbe", "--bucket", c.Bucket, "--from", b.c.Bucket)
}

func TestRestoreFromARehearsalLeavesTheCopyAhead(t *testing.T) {
	b, export, spare := startBackedUp(t), t.TempDir()+"/good.git", "file://"+t.TempDir()
	b.commit("acme/web")
	b.copy("")
	b.says("", "bucket", "copy", b.copied, spare, "--work-dir", t.TempDir())
	trial := testcluster.Start(t, config{Servers: 1, Bucket: b.promoted(spare), Secret: b.c.Secret})
	b.says("", "export", "acme/web", export, "--server", trial.Servers[0].URL, "--token", trial.Token)
	b.says("", "import", "--replace", "acme/web", export, "--server", b.c.Servers[0].URL, "--token", b.c.Token)
	last := b.commit("acme/web")
	first := (&drillLoad{t: t, c: testcluster.Start(t, config{Servers: 1, Bucket: b.promoted(b.copied), Secret: b.c.Secret})}).commit("acme/web")
	if first.Position <= last.Position {
		t.Errorf("the copy goes on at %d, and the source had reached %d", first.Position, last.Position)
	}
}
