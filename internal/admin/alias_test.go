package admin_test

import "testing"

func TestImportAndRestoreVouchOnlyForAliasesThatTheyCopy(t *testing.T) {
	c, w, source := oneCommit(t)
	remote := c.Servers[0].Remote("acme/web")
	source.Git("branch", "origin/stable-1")
	w.run("import", "acme/web", source.Dir)
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "stable-*", "no_force": true}]`)
	source.Git("branch", "stable-1")
	w.run("import", "acme/web", source.Dir)
	source.Git("push", remote, ":stable-1")
	w.run("repo", "restore", "acme/web", "stable-1")

	source.Git("push", remote, ":stable-1")
	source.Git("push", remote, "HEAD:refs/tags/origin/stable-1")
	w.fails("protected", "repo", "restore", "acme/web", "stable-1")
	w.fails("protected", "import", "acme/web", source.Dir)
	source.Git("push", "-o", "keep-namesakes", remote, "stable-1")
}
