package admin_test

import "testing"

func TestImportAndRestoreVouchOnlyForAliasesThatTheyCopy(t *testing.T) {
	c, w, source := oneCommit(t)
	remote := c.Servers[0].Remote("acme/web")
	source.Git("branch", "origin/stable-1")
	w.run("import", "acme/web", source.Dir)
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "stable-*", "no_force": true, "no_delete": false}]`)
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

func TestPushMirrorVouchesOnlyForAliasesThatItCopies(t *testing.T) {
	_, w, work := oneCommit(t)
	from, to := w.url("acme/web"), w.url("next/web")
	work.Git("push", from, "main", "main:refs/heads/origin/stable-1", "main:refs/heads/origin/stable-2")
	w.run("mirror", "acme/web", to, "--push")
	w.run("repo", "set", "next/web", `protections=[{"pattern": "stable-*", "no_force": true, "no_delete": false}]`)
	work.Git("push", from, "main:refs/heads/stable-1")
	w.run("mirror", "acme/web", to, "--push")

	work.Git("push", from, "main:refs/heads/stable-2", "main:refs/heads/stable-3")
	work.Commit(nil)
	work.Git("push", to, "main:refs/heads/origin/stable-2", "main:refs/tags/origin/stable-3")
	w.fails("protected", "mirror", "acme/web", to, "--push")
	listed := work.Listed(to)
	for name, want := range map[string]bool{"stable-1": true, "stable-2": false, "stable-3": false} {
		if made := listed["refs/heads/"+name] != ""; made != want {
			t.Errorf("%s was made: %v; want %v", name, made, want)
		}
	}
}

func TestImportBringsAnAliasPairBesideAnUnrelatedTag(t *testing.T) {
	_, w, source := oneCommit(t)
	remote := w.url("acme/web")
	source.Git("branch", "origin/stable-1")
	w.run("import", "acme/web", source.Dir)
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "stable-*", "no_force": true, "no_delete": false}]`)
	source.Git("push", remote, "main:refs/tags/v2")
	source.Git("branch", "stable-1")
	source.Git("branch", "v2")
	w.run("import", "acme/web", source.Dir)
	if got := source.Listed(remote); got["refs/heads/stable-1"] == "" || got["refs/heads/v2"] == "" {
		t.Errorf("got %v; want both new branches", got)
	}
}
