package e2e

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestRepeatedLandingAddsNoLineTwiceToAUnion(t *testing.T) {
	c := start(t, config{})
	for _, strategy := range []string{"squash", "rebase"} {
		remote := c.Servers[0].Remote("acme/" + strategy)
		ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "head\n"})
		bob := c.Clone(t, remote)
		edit := func(news string) {
			ann.Git("pull", "--ff-only", remote, "main")
			ann.Commit(files{"NEWS": news})
			ann.Git("push", remote, "main")
		}
		edit("head\nabove\n")
		bob.Commit(files{"NEWS": "head\nmine\n"})
		land(t, bob, remote, "strategy="+strategy)
		bob.Git("push", "-o", "strategy="+strategy, remote, forMain)
		edit("head\nabove\nmine\nbelow\n")
		bob.Fails("NEWS", "push", "-o", "strategy="+strategy, remote, forMain)
		checkRef(t, ann, remote, "refs/heads/main", "main")
		edit("head\nabove\n") // Once reverted, it can land again.
		land(t, bob, remote, "strategy="+strategy)
	}
}

// A copy of the first line makes the second merge clean.
func TestRepeatedSquashThatMergesCleanlyAddsNoLineTwiceToAUnion(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "h1\nh2\n"})
	bob := c.Clone(t, remote)
	bob.Commit(files{"NEWS": "m2\nh1\nm1\nh2\n"})
	land(t, bob, remote, "strategy=squash")
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Commit(files{"NEWS": "h1\na3\nm2\nh1\nm1\nh2\nb5\n"})
	ann.Git("push", remote, "main")
	bob.Fails("NEWS", "push", "-o", "strategy=squash", remote, forMain)
}

func TestRevertedUnionLandsAgainThoughAnotherHasAddedOneOfItsLines(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "head\n"})
	bob := c.Clone(t, remote)
	bob.Commit(files{"NEWS": "head\nFixed:\nmine\n"})
	land(t, bob, remote, "strategy=squash")
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Commit(files{"NEWS": "Fixed:\nhers\nhead\n"})
	ann.Git("push", remote, "main")
	_, err := bob.Try(nil, "push", "-o", "strategy=squash", remote, forMain)
	knownbug.ShowsAs(t, "union-misjudges-a-repeat", err, "NEWS")
}

func TestRepeatedSquashDoublesNoLineThatItMovedInAUnion(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "moved\na\nb\nc\n"})
	bob := c.Clone(t, remote)
	bob.Commit(files{"NEWS": "a\nb\nc\nmoved\n"})
	land(t, bob, remote, "strategy=squash")
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Commit(files{"NEWS": "a\nb\nc\nabove\nmoved\nbelow\n"})
	ann.Git("push", remote, "main")
	bob.Fails("NEWS", "push", "-o", "strategy=squash", remote, forMain)
}

// A correction and a revert that is followed by another's line leave the same text.
func TestRepeatedLandingBringsNoCorrectedLineBackToAUnion(t *testing.T) {
	c := start(t, config{})
	for _, strategy := range []string{"squash", "rebase"} {
		remote, option := c.Servers[0].Remote("acme/"+strategy), "strategy="+strategy
		ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "doc/NEWS": "head\n"})
		bob := c.Clone(t, remote)
		edit := func(texts ...string) {
			ann.Git("pull", "--no-rebase", "--no-edit", remote, "main")
			for _, news := range texts {
				ann.Commit(files{"doc/NEWS": news})
			}
			ann.Git("push", remote, "main")
		}
		edit("head\nabove\n")
		bob.Commit(files{"doc/NEWS": "head\nmnie\n"})
		land(t, bob, remote, option)
		ann.Commit(files{"other": "1"}) // Her pull makes the landing a second parent.
		edit("head\nabove\n", "head\nabove\nhers\n")
		land(t, bob, remote, option)
		edit("head\nabove\nhers\nmine\n")
		bob.Fails("NEWS", "push", "-o", option, remote, forMain)
		ann.Commit(files{"other": "2"})
		edit("head\nabove\nhers\nmine\nbelow\n", "head\nabove\nhers\nMine.\nbelow\n")
		bob.Fails("NEWS", "push", "-o", option, remote, forMain)
		edit("head\nabove\nhers\nbelow\n")
		land(t, bob, remote, option)
	}
}

// A large squash is logged under another source than the one that was pushed.
func TestRepeatedLargeSquashBringsNoCorrectedLineBackToAUnion(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "head\n"})
	bob := c.Clone(t, remote)
	bob.Commit(files{"NEWS": "head\nmnie\n", "large": noise(3 << 20)})
	land(t, bob, remote, "strategy=squash")
	bob.Git("push", "-o", "strategy=squash", remote, forMain)
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Commit(files{"NEWS": "head\nmine\n"})
	ann.Git("push", remote, "main")
	bob.Fails("NEWS", "push", "-o", "strategy=squash", remote, forMain)
	ann.Git("rm", "large")
	ann.Commit(files{"NEWS": "head\n"})
	ann.Git("push", remote, "main")
	land(t, bob, remote, "strategy=squash")
}

func TestRepeatDoublesNoLineOfAnEarlierLandingInAUnion(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	news := func(added, fixed string) files {
		return files{"NEWS": "Added\n" + added + "a\nb\nc\nd\nFixed\n" + fixed}
	}
	ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": news("", "")["NEWS"]})
	bob := c.Clone(t, remote)
	for _, fixed := range []string{"", "two\n"} {
		bob.Commit(news("one\n", fixed))
		land(t, bob, remote, "strategy=squash")
	}
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Commit(news("x\none\ny\n", "two\n"))
	ann.Git("push", remote, "main")
	bob.Fails("NEWS", "push", "-o", "strategy=squash", remote, forMain)
}

func TestUnionLandsAgainAfterARevertThatWasMerged(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "head\n"})
	bob := c.Clone(t, remote)
	bob.Commit(files{"NEWS": "head\nfeature\n"})
	land(t, bob, remote, "strategy=squash")
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Git("checkout", "-b", "undo")
	ann.Commit(files{"NEWS": "head\n"})
	ann.Commit(files{"NEWS": "head\nhotfix\n"})
	ann.Git("checkout", "main")
	ann.Git("merge", "--no-ff", "--no-edit", "undo")
	ann.Git("push", remote, "main")
	land(t, bob, remote, "strategy=squash")

	ann.Git("pull", "--ff-only", remote, "main")
	ann.Git("checkout", "-b", "correction")
	ann.Commit(files{"NEWS": "head\nhotfix\nFeature.\n"})
	ann.Git("checkout", "main")
	ann.Git("merge", "--no-ff", "--no-edit", "correction")
	ann.Git("push", remote, "main")
	bob.Fails("NEWS", "push", "-o", "strategy=squash", remote, forMain)
}

func TestRepeatAfterTheWindowBringsNoCorrectedLineBackToAUnion(t *testing.T) {
	for _, strategy := range []string{"squash", "rebase"} {
		t.Run(strategy, func(t *testing.T) {
			c := start(t, config{Flags: []string{"--dev", "--retain", "1s"}})
			s := c.Servers[0]
			remote, option := s.Remote("acme/web"), "strategy="+strategy
			ann := seed(t, c, remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "head\n"})
			bob := c.Clone(t, remote)
			edit := func(news string) {
				ann.Git("pull", "--ff-only", remote, "main")
				ann.Commit(files{"NEWS": news})
				ann.Git("push", remote, "main")
			}
			edit("top\nhead\n")
			bob.Commit(files{"NEWS": "head\ntpyo\n"})
			bob.Commit(files{"other": "1"})
			land(t, bob, remote, option)
			edit("top\nhead\ntypo\n")
			testcluster.Eventually(t, "the landing has expired", func() bool {
				_, _ = c.Kedge("repo", "gc", "acme/web", "--server", s.URL, "--token", c.Token)
				status, events := s.Do(http.MethodGet, "/api/v1/repos/acme/web/events", c.Token, nil)
				return status == http.StatusOK && !strings.Contains(events, bob.Git("rev-parse", "HEAD"))
			})
			bob.Fails("NEWS", "push", "-o", option, remote, forMain)

			// Another change is no repeat, though it has the same author and date.
			author := bob.Git("rev-parse", "HEAD")
			bob.Git("reset", "--hard", "HEAD~2")
			bob.Commit(files{"NEWS": "head\nnew\n"})
			bob.Git("commit", "--amend", "-C", author)
			land(t, bob, remote, option)
		})
	}
}
