package admin_test

import (
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
)

func TestPushMirrorSetsTheDefaultBranchOverHTTP(t *testing.T) {
	c, w, work := oneCommit(t)
	other := newHost(t, work)
	work.Git("push", c.Servers[0].Remote("acme/web"), "main", "main:next")
	w.run("repo", "set", "acme/web", "default_branch=next")
	w.run("mirror", "acme/web", other.url, "--push")
	head := work.Git("-C", other.dir, "symbolic-ref", "HEAD")
	knownbug.ShowsIf(t, "push-mirror-leaves-the-default-branch", head != "refs/heads/next", "it is still "+head)
}

func TestProtectionBindsTheMirror(t *testing.T) {
	c, w, work := oneCommit(t)
	work.Commit(map[string]string{"second": "2"})
	w.run("mirror", "acme/copy", work.Dir)
	w.run("repo", "set", "acme/copy", `protections=[{"pattern": "refs/heads/main", "no_force": true}]`)
	work.Git("commit", "--amend", "-m", "rewritten")
	w.run("mirror", "acme/copy", work.Dir)
	forced := work.Listed(c.Servers[0].Remote("acme/copy"))["refs/heads/main"] == work.Git("rev-parse", "main")
	knownbug.ShowsIf(t, "mirror-passes-protections", forced, "a protected branch was forced")
}
