package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/base/long"
)

// The tests of this file show bugs that are open. Each moves to its subject's file once its bug is fixed.

func TestMirrorPushLandsNothing(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("checkout", "--detach")
	abandoned := r.Commit(files{"f": "abandoned"}).String()
	r.Git("update-ref", "refs/for/main", abandoned)
	r.Try(nil, "push", "--mirror", remote)
	knownbug.ShowsIf(t, "mirror-push-of-a-new-ref-lands", r.Listed(remote)["refs/heads/main"] == abandoned, "main has the commit")
}

// The proxy gives the held POST a connection on which another client has listed since.
func TestLatePushThroughAPoolingProxyIsRefusedDespiteOwnConnections(t *testing.T) {
	c := start(t, config{Flags: []string{"--own-connections"}})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote, "main:topic")
	late := holdPost(t, c, r, ":topic")
	r.Git("push", remote, ":topic")
	r.Git("push", remote, "main:topic")
	late.sendOn(holdPost(t, c, r, "main:other").upstream)
	knownbug.ShowsIf(t, "own-connections-behind-a-pool", r.Listed(remote)["refs/heads/topic"] == "", "the branch is gone")
}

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

func TestUnreadableSubmoduleThatOnlyABranchHasIsNotItsParent(t *testing.T) {
	c := start(t, config{})
	clone := c.Clone(t, "-b", "agent/42/x", withBareSubmodule(t, c, "agent/42/x")+"/only/agent/42")
	administer(t, c, "repo", "delete", "acme/lib")
	_, err := clone.Try(nil, "submodule", "update", "--init", "--remote")
	knownbug.ShowsIf(t, "submodule-without-suffix", err == nil && clone.Git("-C", "lib", "show", "HEAD:name") == "app", "lib/ has the parent's files")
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
