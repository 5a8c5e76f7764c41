package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func kedgeClone(t *testing.T, c *cluster, args ...string) *repo {
	t.Helper()
	r := c.Init(t)
	r.Dir = t.TempDir()
	command := exec.Command(testcluster.Program(t), append(append([]string{"clone"}, args...), r.Dir)...)
	command.Env = append(r.Env, "PATH="+os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1")
	if out, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return r
}

func TestKedgeCloneThroughAnotherServer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2, TLS: true})
	origin := c.Init(t)
	origin.Grow(1, 100, 50)
	origin.Git("push", "-q", "--mirror", c.Servers[0].Remote("acme/app"))
	for _, flags := range [][]string{nil, {"--depth=1"}, {"--depth=3", "--branch=side"}} {
		flags = append(flags, c.Servers[1].Remote("acme/app"))
		stock, ours := c.Clone(t, flags...), kedgeClone(t, c, flags...)
		for _, fact := range [][]string{{"show-ref", "--head"}, {"ls-files", "--stage"}, {"status", "-sb"}, {"rev-list", "--all"}, {"fsck"}} {
			if got, want := ours.Git(fact...), stock.Git(fact...); got != want {
				t.Errorf("git %s gives %q, and in Git's clone %q", fact[0], got, want)
			}
		}
	}
}

func TestSparseJobIsBoundByPurgesAndItsToken(t *testing.T) {
	c := start(t, config{Servers: 2})
	remote := c.Servers[0].Remote("acme/app")
	origin := seed(t, c, remote, files{"web/page": "1", "lib/deep/code": "2", "ops/deep/er/env": "3"})
	clean := origin.Git("rev-parse", "HEAD")
	origin.Commit(files{"ops/deep/er/env": noise(200)})
	origin.Git("push", remote, "main")
	token := c.Mint(auth.Grant{Subject: "job", Repos: []string{"acme/app"}, Access: auth.Read, View: "job"})
	clone := func() *repo {
		return kedgeClone(t, c, "--depth=1", "--sparse=web", testcluster.WithToken(c.Servers[1].Remote("acme/app"), token))
	}
	has := func(r *repo, rev string) bool {
		return strings.Contains(r.Git("cat-file", "--batch-all-objects", "--batch-check"), origin.Git("rev-parse", rev))
	}
	leaked := clone()

	origin.Git("reset", "--hard", clean)
	origin.Git("push", "--force", remote, "main")
	administer(t, c, "repo", "purge", "acme/app", origin.Git("rev-parse", "HEAD@{1}:ops/deep/er/env"))
	leaked.Git("cat-file", "-p", "HEAD:lib/deep/code")
	leaked.Fails("not our ref", "cat-file", "-p", "HEAD:ops/deep/er/env")
	if has(leaked, "HEAD@{1}:ops/deep/er/env") {
		t.Error("the purged file was sent")
	}

	job, idle := clone(), clone()
	job.Git("remote", "set-url", "--push", "origin", remote)
	origin.Commit(files{"web/page": "4", "lib/deep/code": "5"})
	origin.Git("push", remote, "main")
	job.Commit(files{"web/new": "6"})
	job.Git("push", "origin", "HEAD:refs/heads/job/1")
	job.Git("fetch")
	job.Git("checkout", "origin/main")
	if has(job, "main:ops/deep/er/env") || has(job, "main:lib/deep/code") {
		t.Error("the job has more than it needs")
	}
	job.Git("sparse-checkout", "add", "lib")
	job.Commit(files{"lib/deep/new": "7"})
	job.Git("push", "origin", "HEAD:refs/heads/job/2")
	origin.Commit(files{"lib/deep/new": "7"})
	origin.Git("fetch", remote, "job/2")
	if differences := origin.Git("diff", "HEAD", "FETCH_HEAD"); differences != "" {
		t.Errorf("the job pushed other files: %s", differences)
	}

	administer(t, c, "token", "revoke", token)
	idle.Fails("could not fetch", "sparse-checkout", "add", "lib")
}

// Git drops from its index the folders whose trees it lacks and may not fetch, so every client must have them all.
func TestSparseCloneNeedsNoOtherTree(t *testing.T) {
	c := start(t, config{Servers: 1})
	s := c.Servers[0]
	remote := s.Remote("acme/app")
	origin := seed(t, c, remote, files{"web/page": "1", "ops/deep/er/env": "2", "ops/deep/other/file": "3"})
	origin.Git("checkout", "-b", "topic")
	origin.Git("mv", "ops/deep/other", "moved")
	origin.Git("commit", "-m", "move")
	origin.Git("push", remote, "topic")
	check := func(job *repo) {
		t.Helper()
		if strings.Contains(job.Git("cat-file", "--batch-all-objects", "--batch-check"), origin.Git("rev-parse", "main:ops/deep/er/env")) {
			t.Error("the job has a file of another folder")
		}
		if !strings.Contains(job.Git("cat-file", "--batch-all-objects", "--batch-check"), origin.Git("rev-parse", "main:ops/deep/er")) {
			t.Error("the job lacks a tree of another folder")
		}
		job.Env = append(job.Env, "GIT_NO_LAZY_FETCH=1")
		job.Git("fsck", "--no-dangling")
		job.Git("mv", "web/page", "web/renamed")
		if staged := job.Git("diff", "--cached", "--name-only", "--no-renames"); staged != "web/page\nweb/renamed" {
			t.Errorf("staged: %q", staged)
		}
		job.Git("fetch", remote, "topic") // As from a fork, this has no filter.
	}
	for _, access := range []auth.Access{auth.Read, auth.Write} {
		url := testcluster.WithToken(remote, c.Mint(auth.Grant{Subject: "agent", Repos: []string{"acme/app"}, Access: access}))
		check(kedgeClone(t, c, "--depth=1", "--sparse=web", url))
		stock := c.Clone(t, "--depth=1", "--no-checkout", "--filter=sparse:oid=folders=web", url)
		stock.Git("sparse-checkout", "set", "--cone", "--sparse-index", "web")
		stock.Git("checkout", "main")
		check(stock)
	}

	administer(t, c, "repo", "set", "acme/app", "public_read=true")
	check(kedgeClone(t, c, "--depth=1", "--sparse=web", s.URL+"/acme/app.git"))
}
