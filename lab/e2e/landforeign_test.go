package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const mayHaveLanded = "may have already landed"

func TestLandingOfAnEarlierReleaseIsNotRepeatedAfterAMove(t *testing.T) {
	c := start(t, config{})
	old := testcluster.Start(t, config{Program: testcluster.Release(t, wal.Format9)})
	const people = `, "author": {"name": "a", "email": "a@example.com"}, "committer": {"name": "m", "email": "m@example.com"}`
	for i, how := range []string{`"squash", "message": "Mine"` + people, `"rebase", "committer": {"name": "m", "email": "m@example.com"}`, `"squash"`} {
		name := fmt.Sprint("acme/web", i)
		remote := old.Servers[0].Remote(name)
		r := seed(t, old, remote, files{"f": "1"})
		r.Git("checkout", "-q", "-b", "topic")
		r.Commit(files{"first": "1"})
		r.Commit(files{"second": "1"})
		r.Git("checkout", "-q", "main")
		before := r.Commit(files{"other": "1"})
		r.Git("push", remote, "main", "topic")
		mustDo(t, old, http.MethodPost, name+"/merges", `{"source": "topic", "target": "main", "strategy": `+how+`}`)
		r.Git("pull", "-q", "--ff-only", remote, "main")
		r.Git("revert", "--no-edit", before.String()+"..HEAD")
		r.Git("branch", "release")
		r.Git("push", remote, "main", "release")

		if i == 1 {
			administer(t, c, "mirror", name, r.Dir, "--finish")
		} else {
			export := filepath.Join(t.TempDir(), "export")
			administer(t, old, "export", name, export)
			administer(t, c, "import", name, export)
		}
		moved := c.Servers[0].Remote(name)
		r.Commit(files{"later": "1"})
		r.Git("push", moved, "main")
		administer(t, c, "repo", "fork", name, name+"-fork")
		for n, to := range []string{moved, c.Servers[0].Remote(name + "-fork")} {
			r.Fails(mayHaveLanded, "push", "-o", everyStrategy[(i+n)%len(everyStrategy)], to, "topic~:refs/for/main")
			r.Fails(mayHaveLanded, "push", to, "topic~:refs/for/release")
			if i < 2 { // The last is known by its commit.
				r.Fails(mayHaveLanded, "push", to, "topic:refs/for/main")
			}
		}
		r.Git("checkout", "-q", "-b", "honest", "topic~2")
		r.Commit(files{"first": "another text"})
		land(t, r, moved)
		r.Git("push", moved, "HEAD:refs/for/release")
		r.Git("checkout", "-q", "--detach", "main")
		r.Git("cherry-pick", "topic")
		land(t, r, moved)
	}
}

// Git makes the very commit that an earlier release did.
func TestPickedChangeLandsUnlessThePickIsFromBeforeAMove(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	n.bob.Git("push", n.remote, "HEAD:refs/heads/topic")
	n.ann.Git("fetch", n.remote, "topic")
	n.ann.Git("merge", "--squash", "FETCH_HEAD")
	n.ann.Git("commit", "-C", "FETCH_HEAD")
	n.ann.Commit(files{"NEWS": "head\nabove\nmine\n\n"})
	moved := c.Servers[0].Remote("acme/moved")
	n.ann.Git("push", moved, "main")
	n.bob.Fails(mayHaveLanded, "push", "-o", "strategy=squash", moved, forMain)

	n.ann.Git("push", n.remote, "main")
	administer(t, c, "repo", "fork", n.name, "ann/web")
	administer(t, c, "repo", "delete", "ann/web")
	administer(t, c, "repo", "undelete", "ann/web")
	land(t, n.bob, c.Servers[0].Remote("ann/web"), "strategy=squash")
	land(t, n.bob, n.remote, "strategy=squash")
}

func TestChangeThatItsCommitsDoNotTellOfIsRefusedAfterAMove(t *testing.T) {
	c := start(t, config{})
	remote, moved := c.Servers[0].Remote("acme/web"), c.Servers[0].Remote("acme/moved")
	r := seed(t, c, remote, files{"f": "1"})
	branch := func(name, from string, commits int) {
		r.Git("checkout", "-q", "-b", name, from)
		for n := range commits {
			r.Commit(files{fmt.Sprint(name, "-", n): "1"})
		}
	}
	branch("one", "main", 1)
	branch("two", "main", 2)
	branch("newer", "main", 1)
	r.Git("push", remote, "newer:main")
	for _, name := range []string{"one", "two"} {
		branch("merged-"+name, "newer", 1)
		r.Git("merge", "-q", "--no-edit", name)
		r.Git("push", "-o", "strategy=squash", remote, name+":refs/for/main")
	}
	for n := range 10 { // More with one author and second than a line remembers.
		branch(fmt.Sprint("same", n), "main", 1)
		land(t, r, remote, "strategy=squash", fmt.Sprint("message=Task ", n))
	}
	r.Git("checkout", "-q", "main")
	r.Git("pull", "-q", "--ff-only", remote, "main")
	r.Git("revert", "--no-edit", "newer..main")
	r.Git("push", moved, "main")
	for _, source := range []string{"merged-one", "merged-two", "same0"} {
		r.Fails("already landed", "push", moved, source+":refs/for/main")
	}
}
