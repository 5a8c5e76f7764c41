package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// The tests of this file show bugs that are open. Each moves to its subject's file once its bug is fixed.

func TestHelperThatGoesByPathGivesItsTokenToAPush(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	store := filepath.Join(t.TempDir(), "store")
	if err := os.WriteFile(store, []byte(s.Remote("acme/web")+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	withHelper := []string{"-c", "credential.helper=store --file=" + store, "-c", "credential.useHttpPath=true"}
	r.Git(append(withHelper, "ls-remote", s.URL+"/acme/web.git")...)
	_, err := r.Try(nil, append(withHelper, "push", s.URL+"/acme/web.git", "main:topic")...)
	knownbug.ShowsAs(t, "redirect-hides-the-path", err, "could not read Username")
}

func TestGarbageCanBeCollectedFromAFullStore(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	c.Servers[0].Stop()
	c.Fault("quota")
	out, err := c.Kedge("repo", "gc", "acme/web", "--bucket", c.Bucket)
	if err != nil {
		err = errors.New(out + err.Error())
		if strings.Contains(err.Error(), "swap got no answer") {
			t.Errorf("want no swap tried on a store that has refused the probe; got %v", err)
		}
	}
	knownbug.ShowsAs(t, "full-store-cannot-be-freed", err, "full")
}

func TestClientWithNoPositionMakesADeletedBranchAgain(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	creation := pushBody(nil, fmt.Sprint(zero, " ", r.ID("main"), " refs/heads/topic"))
	checkSays(t, postPush(s, c.Token, "acme/web", creation), "ok refs/heads/topic")
	r.Git("push", s.Remote("acme/web"), ":topic")
	var refusal error
	if answer := postPush(s, c.Token, "acme/web", creation); !strings.Contains(answer, "ok refs/heads/topic") {
		refusal = errors.New(answer)
	}
	knownbug.ShowsAs(t, "client-without-a-position-is-doubted", refusal, "could be a late copy")
}

func TestGitMakesADeletedBranchAgainAcrossARestart(t *testing.T) {
	c := start(t, config{Servers: 1, Flags: []string{"--own-connections"}})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:topic")
	r.Git("push", remote, ":topic")
	r.Commit(files{"f": "2"})
	pushAcrossRestart := func(options ...string) error {
		listed := filepath.Join(t.TempDir(), "listed")
		hook := writeHook(t, "pre-push", fmt.Sprintf("touch '%s'; while [ -e '%[1]s' ]; do sleep 0.05; done", listed))
		ended := make(chan error, 1)
		go func() {
			_, err := r.Try(nil, append([]string{"-c", "core.hooksPath=" + hook, "push", remote, "main:topic"}, options...)...)
			ended <- err
		}()
		testcluster.Eventually(t, "Git has its listing", func() bool {
			_, err := os.Stat(listed)
			return err == nil
		})
		s.Stop()
		s.Start()
		return errors.Join(os.Remove(listed), <-ended)
	}
	refusal := pushAcrossRestart()
	if advice := regexp.MustCompile(`kedge-since=[-\w]+`).FindString(fmt.Sprint(refusal)); refusal != nil {
		checkRef(t, r, remote, "refs/heads/topic", "")
		if err := pushAcrossRestart("-o", advice); err != nil {
			t.Fatalf("the refusal's advice fails: %v; the refusal was: %v", err, refusal)
		}
	}
	checkRef(t, r, remote, "refs/heads/topic", "main")
	knownbug.ShowsAs(t, "git-loses-its-position", refusal, "could be a late copy")
}

func TestFetchSendsNoSmallCopyAgainFromAmongLargeTrees(t *testing.T) {
	const size = 4 << 10
	others := files{}
	for n := range 500 {
		others[fmt.Sprint("other-", n)] = "1"
	}
	sent := bytesToFetchACopy(t, size, others)
	knownbug.ShowsIf(t, "cheap-copies-sent-again", sent > size/2, fmt.Sprint("the pack has ", sent, " bytes"))
}
