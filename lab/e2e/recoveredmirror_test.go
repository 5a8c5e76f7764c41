package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A mirrorPair is two clusters, of which the new one mirrors the old.
type mirrorPair struct {
	*testing.T
	old, new       *testcluster.Cluster
	source, target string
}

func startMirrorPair(t *testing.T, oldFlags ...string) mirrorPair {
	old := start(t, config{Bucket: "file://" + t.TempDir(), Flags: oldFlags})
	c := testcluster.Start(t, config{Flags: []string{"--retain", "1s"}})
	return mirrorPair{t, old, c, old.Servers[0].Remote("acme/web"), c.Servers[0].Remote("acme/web")}
}

func (p mirrorPair) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p mirrorPair) pass(work string) error {
	_, err := p.new.Kedge("mirror", "*", p.old.Servers[0].URL, "--other-token", p.old.Token,
		"--work-dir", work, "--server", p.new.Servers[0].URL, "--token", p.new.Token)
	return err
}

// backUp returns a function that starts the old cluster on the backup.
func (p mirrorPair) backUp() (goBack func()) {
	backup := "file://" + p.TempDir()
	_, err := p.old.Kedge("bucket", "copy", p.old.Bucket, backup, "--work-dir", p.TempDir())
	p.must(err)
	return func() {
		_, err := p.old.Kedge("bucket", "promote", backup)
		p.must(err)
		p.old.Bucket = backup
		restartWiped(p.old)
	}
}

// expire returns once a cluster has no event of a ref.
func (p mirrorPair) expire(c *testcluster.Cluster, ref string) {
	s := c.Servers[0]
	testcluster.Eventually(p.T, "the events have expired", func() bool {
		_, _ = c.Kedge("repo", "gc", "acme/web", "--server", s.URL, "--token", c.Token)
		status, events := s.Do(http.MethodGet, "/api/v1/repos/acme/web/events", c.Token, nil)
		return status == http.StatusOK && !strings.Contains(events, ref)
	})
}

// It does not matter what the work folder knows, or what the source's log still shows.
func TestMirrorKeepsWhatARecoveredSourceHasLost(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"the same", "a long idle", "a new"} {
		t.Run(folder, func(t *testing.T) {
			p := startMirrorPair(t, "--dev", "--retain", "1s")
			folders := map[string]string{"the same": t.TempDir(), "a long idle": t.TempDir(), "a new": t.TempDir()}
			r := seed(t, p.old, p.source, files{"f": noise(2 << 20)}) // A smaller one leaves nothing in the work folder.
			p.must(p.pass(folders["a long idle"]))
			r.Git("push", p.source, "main:topic")
			goBack := p.backUp()
			rewound, deleted := r.Commit(files{"g": "2"}).String(), r.Git("commit-tree", "-p", "main~", "-m", "late", "main^{tree}")
			r.Git("push", p.source, "main", deleted+":refs/heads/late")
			p.must(p.pass(folders["the same"]))
			goBack()
			p.expire(p.old, "refs/heads/topic")
			p.must(p.pass(folders[folder]))
			checkRef(t, r, p.target, "refs/heads/main", "main~")
			p.expire(p.new, "refs/heads/late")
			p.expire(p.new, "refs/heads/late") // This collection begins after the window.
			p.new.Init(t).Git("fetch", p.target, rewound, deleted)
		})
	}
}

func TestMirrorCopiesADeletionThatHasExpired(t *testing.T) {
	t.Parallel()
	for _, hasMoved := range []bool{false, true} {
		t.Run(fmt.Sprint("moved ", hasMoved), func(t *testing.T) {
			p, work := startMirrorPair(t, "--dev", "--retain", "1s"), t.TempDir()
			r := seed(t, p.old, p.source, files{"f": "1"})
			if hasMoved {
				p.backUp()()
			}
			r.Git("push", p.source, "main:topic")
			p.must(p.pass(work))
			r.Git("push", p.source, ":topic")
			p.expire(p.old, "refs/heads/topic")
			p.must(p.pass(work))
			checkRef(t, r, p.target, "refs/heads/topic", "")
		})
	}
}
