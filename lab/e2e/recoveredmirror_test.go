package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const wentBack = "gone back to a backup"

// A mirrorPair is two clusters, of which the new one mirrors the old.
type mirrorPair struct {
	*testing.T
	old, new       *testcluster.Cluster
	source, target string
}

func startMirrorPair(t *testing.T, oldFlags ...string) mirrorPair {
	old := start(t, config{Bucket: "file://" + t.TempDir(), Flags: oldFlags})
	c := testcluster.Start(t, config{})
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
		p.old.Bucket = backup
		restartWiped(p.old)
	}
}

// expire returns once the old cluster has no event of a ref.
func (p mirrorPair) expire(ref string) {
	s := p.old.Servers[0]
	testcluster.Eventually(p.T, "the events have expired", func() bool {
		_, _ = p.old.Kedge("repo", "gc", "acme/web", "--server", s.URL, "--token", p.old.Token)
		status, events := s.Do(http.MethodGet, "/api/v1/repos/acme/web/events", p.old.Token, nil)
		return status == http.StatusOK && !strings.Contains(events, ref)
	})
}

func TestMirrorKeepsWhatARecoveredSourceHasLost(t *testing.T) {
	p, work, earlier := startMirrorPair(t), t.TempDir(), t.TempDir()
	r := seed(t, p.old, p.source, files{"f": noise(2 << 20)}) // A smaller one leaves nothing in the work folder.
	p.must(p.pass(earlier))
	goBack := p.backUp()
	r.Commit(files{"g": "2"})
	r.Git("push", p.source, "main", "main:late")
	p.must(p.pass(work))
	goBack()
	checkSays(t, fmt.Sprint(p.pass(work)), wentBack)
	checkSays(t, fmt.Sprint(p.pass(earlier)), wentBack)
	r.Git("push", p.source, "main")
	checkSays(t, fmt.Sprint(p.pass(t.TempDir())), wentBack)
	checkRef(t, r, p.target, "refs/heads/main", "main")
	checkRef(t, r, p.target, "refs/heads/late", "main")
	r.Git("push", p.source, "main:late")
	p.must(p.pass(work))
}

func TestLongIdleWorkFolderKeepsWhatARecoveredSourceHasLost(t *testing.T) {
	p, idle := startMirrorPair(t, "--dev", "--retain", "1s"), t.TempDir()
	r := seed(t, p.old, p.source, files{"f": noise(2 << 20)})
	p.must(p.pass(idle))
	r.Git("push", p.source, "main:topic")
	goBack := p.backUp()
	r.Git("push", p.source, "main:late")
	p.must(p.pass(t.TempDir()))
	goBack()
	p.expire("refs/heads/topic")
	var dropped error
	if p.pass(idle) == nil && r.Git("ls-remote", p.target, "late") == "" {
		dropped = errors.New("the branch was dropped")
	}
	knownbug.ShowsAs(t, "mirror-confuses-expiry-and-recovery", dropped, "was dropped")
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
			p.expire("refs/heads/topic")
			err := p.pass(work)
			if hasMoved {
				knownbug.ShowsAs(t, "mirror-confuses-expiry-and-recovery", err, wentBack)
			}
			p.must(err)
			checkRef(t, r, p.target, "refs/heads/topic", "")
		})
	}
}
