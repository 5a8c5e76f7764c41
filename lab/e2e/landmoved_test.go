package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
)

// A repository that has only been given the commits has no record of their landings, as after an export or a mirror.
func TestLandingIsKnownByItsCommitsWhereNoRecordIs(t *testing.T) {
	c := start(t, config{})
	for i, options := range [][]string{{"strategy=squash"}, {"strategy=squash", "message=Mine"}, {"strategy=rebase"}} {
		n := newNews(t, c, fmt.Sprint("web", i), files{"other": "1"})
		before := n.ann.Git("rev-parse", "HEAD")
		id := land(t, n.bob, n.remote, options...)
		n.ann.Git("pull", "--ff-only", n.remote, "main")
		n.ann.Git("revert", "--no-edit", before+"..HEAD")
		n.ann.Git("push", n.remote, "main")
		moved := c.Servers[0].Remote(n.name + "-moved")
		n.ann.Git("push", moved, "main")
		for _, option := range everyStrategy {
			landAgain(t, n.bob, moved, id, option)
		}

		n.bob.Commit(files{"on-top": "1"})
		n.bob.Fails("the source builds on "+n.bob.Git("rev-parse", "HEAD~"), "push", moved, forMain)
		n.bob.Git("reset", "--hard", "HEAD~")

		// With the same author and message, another change is no copy. Nor is the same one, where a row says whose the copy is.
		n.bob.Git("-c", "alias.anew=!GIT_COMMITTER_NAME=Anew git rebase --force-rebase HEAD~2", "anew")
		land(t, n.bob, n.remote, options...)
		n.bob.Git("-c", "alias.more=!GIT_COMMITTER_DATE='@4000000000 +0000' git commit --amend --no-edit", "more")
		n.bob.Fails("--reset-author", "push", moved, forMain)
		n.bob.Git("reset", "--soft", "HEAD~2")
		n.bob.Commit(files{"more": "1"})
		land(t, n.bob, moved, options...)
	}
}

func TestEarlierCommitOfASquashIsKnownOnABranchThatMergedIt(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{"README": "1"})
	ann.Git("push", remote, "HEAD:refs/heads/next")
	bob := c.Clone(t, remote)
	whole := bob.Commit(files{"whole": "1"})
	part := bob.Commit(files{"src/kept": "1", "src/undone": "1"})
	bob.Git("rm", "-q", "src/undone")
	bob.Git("commit", "-m", "Undo a part")
	bob.Git("push", "-o", "strategy=squash", remote, "HEAD:refs/for/next")
	id := ann.Listed(remote)["refs/heads/next"]
	mustDo(t, c, http.MethodPost, "acme/web/merges", `{"source": "next", "target": "main"}`)
	mustDo(t, c, http.MethodPost, "acme/web/reverts", fmt.Sprintf(`{"commit": %q, "target": "main"}`, id))

	bob.Git("checkout", "-q", whole.String())
	landAgain(t, bob, remote, id, "strategy=squash")
	bob.Git("checkout", "-q", part.String())
	bob.Fails("may have already landed as "+id, "push", remote, forMain)
}

func TestLandingWithItsOwnCommitterIsKnownWhereNoRecordIs(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	n.bob.Git("push", n.remote, "HEAD:refs/heads/topic")
	mustDo(t, c, http.MethodPost, n.name+"/merges", `{"source": "topic", "target": "main", "strategy": "squash", "committer": {"name": "m", "email": "m@example.com"}}`)
	n.edit(files{"NEWS": "head\nabove\nmine\n\n"})
	moved := c.Servers[0].Remote("acme/moved")
	n.ann.Git("push", moved, "main")
	said := pushToLand(n.bob, moved, "strategy=squash")
	knownbug.ShowsIf(t, "unrecorded-landing-with-its-own-people", saysLanded.MatchString(said), said)
}
