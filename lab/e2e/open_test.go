package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/log/wal"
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

func TestSubmoduleOfABranchIsNotItsParentThoughTheViewHasRefs(t *testing.T) {
	c := start(t, config{})
	parent := withBareSubmodule(t, c, "agent/42/x")
	clone := c.Clone(t, "-b", "agent/42/x", parent+"/only/agent/42")
	clone.Git("push", parent, "origin/main:refs/heads/agent/lib/x")
	var filledWith string
	if _, err := clone.Try(nil, "submodule", "update", "--init", "--remote"); err == nil {
		filledWith = clone.Git("-C", "lib", "show", "HEAD:name")
	} else {
		checkSays(t, err.Error(), couldBeASubmodule)
	}
	knownbug.ShowsIf(t, "submodule-gets-its-parent", filledWith == "app", "lib has the files of "+filledWith)
}

func TestSparseCloneHeedsIgnoreCase(t *testing.T) {
	c := start(t, config{Env: []string{"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=core.ignorecase", "GIT_CONFIG_VALUE_0=true", "PATH=" + os.Getenv("PATH")}})
	remote, dir := c.Servers[0].Remote("acme/web"), filepath.Join(t.TempDir(), "clone")
	seed(t, c, remote, files{"docs/a": "1", "src/b": "2"})
	byGit := c.Clone(t, "-c", "core.ignorecase=true", "--sparse", remote)
	byGit.Git("sparse-checkout", "set", "--cone", "Docs")
	if _, err := os.Stat(filepath.Join(byGit.Dir, "docs/a")); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Kedge("clone", "--depth", "1", "--sparse", "Docs", remote, dir); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "docs/a")); err != nil {
		t.Error(err)
	}
}

func TestServersOfTwoReleasesGiveAKeyOneAnswer(t *testing.T) {
	c := start(t, config{Level: int(wal.Format8)})
	c.Program = testcluster.Release(t, wal.Format8)
	s, old := c.Servers[0], c.Add()
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	r.Commit(files{"f": "2"})
	r.Git("push", s.Remote("acme/web"), "main:topic")
	administer(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "ci"}]}]`)
	ask := func(s *server) string {
		body := strings.NewReader(`{"source": "topic", "target": "main", "wait_for_checks": true}`)
		status, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/merges", c.Token, body, "Idempotency-Key", "k")
		if status != http.StatusAccepted {
			t.Fatal(status, answer)
		}
		return answer
	}
	first, repeat := ask(old), ask(s)
	knownbug.ShowsIf(t, "upgrade-changes-a-keys-answer", first != repeat, first+" became "+repeat)
}
