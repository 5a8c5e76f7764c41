package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

var (
	rewritingStrategies = []string{"strategy=squash", "strategy=rebase"}
	everyStrategy       = append([]string{"strategy=merge", "strategy=fast-forward"}, rewritingStrategies...)

	advisesRebase = regexp.MustCompile(`git (rebase --onto [0-9a-f]{40,64} [0-9a-f]{40,64})`)
)

// followAdvice wants a landing refused for building on a landed commit, and runs the command that the refusal gives.
func followAdvice(t *testing.T, r *repo, remote, option string) {
	t.Helper()
	_, err := r.Try(nil, "push", "-o", option, remote, forMain)
	advice := advisesRebase.FindStringSubmatch(fmt.Sprint(err))
	if advice == nil {
		t.Fatalf("want the advice to rebase, got %v", err)
	}
	r.Git("fetch", remote, "main")
	r.Git(strings.Fields(advice[1])...)
}

// A news is a repository whose file NEWS merges as a union, so that a change which is made twice never conflicts.
type news struct {
	name, remote string
	ann, bob     *repo
}

// newNews returns one in which Bob has two commits, and main has moved on.
func newNews(t *testing.T, c *testcluster.Cluster, name string, more files) news {
	n := news{name: "acme/" + name, remote: c.Servers[0].Remote("acme/" + name)}
	n.ann = seed(t, c, n.remote, files{".gitattributes": "NEWS merge=union\n", "NEWS": "head\n\n"})
	n.bob = c.Clone(t, n.remote)
	n.edit(files{"NEWS": "head\nabove\n\n"})
	n.bob.Commit(files{"NEWS": "head\nmnie\n\n\n"})
	n.bob.Commit(more)
	return n
}

func (n news) edit(content files) {
	n.ann.Git("pull", "--ff-only", n.remote, "main")
	n.ann.Commit(content)
	n.ann.Git("push", n.remote, "main")
}

func mustDo(t *testing.T, c *testcluster.Cluster, method, path, body string) string {
	t.Helper()
	status, answer := c.Servers[0].Do(method, "/api/v1/repos/"+path, c.Token, strings.NewReader(body))
	if status >= http.StatusMultipleChoices {
		t.Fatalf("%s %s: %d %s", method, path, status, answer)
	}
	return answer
}

func TestRepeatedLandingChangesNothingWhateverTheBranchHasBecome(t *testing.T) {
	c := start(t, config{})
	for seed, more := range []files{{"small": "1"}, {"small": "2"}, {"large": noise(2 << 20)}, {"large": noise(2 << 20)}} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		n := newNews(t, c, fmt.Sprint("web", seed), more)
		id := land(t, n.bob, n.remote, rewritingStrategies[seed%2])
		lines := []string{"head\n", "above\n", "mnie\n", "\n", "\n"}
		for step, option := range everyStrategy {
			i := random.IntN(len(lines))
			lines = slices.Replace(lines, i, i+random.IntN(2), []string{"mine\n", "\n", "mnie\n"}[random.IntN(3)])
			n.edit(files{"NEWS": strings.Join(lines, ""), "step": fmt.Sprint(step)})
			landAgain(t, n.bob, n.remote, id, option)
		}
		n.edit(files{"NEWS": "head\nabove\n\n"})
		landAgain(t, n.bob, n.remote, id, "strategy=squash", "dry-run")
	}
}

func TestRevertedChangeLandsAgainOnlyAsANewCommit(t *testing.T) {
	c := start(t, config{})
	for i, option := range rewritingStrategies {
		n := newNews(t, c, fmt.Sprint("web", i), files{"feature": "1"})
		before := n.ann.Git("rev-parse", "HEAD")
		id := land(t, n.bob, n.remote, option)
		n.ann.Git("pull", "--ff-only", n.remote, "main")
		n.ann.Git("revert", "--no-edit", before+"..HEAD")
		n.ann.Git("push", n.remote, "main")
		landAgain(t, n.bob, n.remote, id, option)

		n.bob.Git("push", n.remote, "HEAD:refs/heads/topic")
		const body = `{"source": "topic", "target": "main", "idempotency_key": "k"}`
		for range 2 { // The second is the key's stored answer.
			checkSays(t, mustDo(t, c, http.MethodPost, n.name+"/merges", body), `"unchanged":true,"landed_as":"`+id)
		}
		said, err := c.Kedge("landing", "add", n.name, "topic", "main", "--follow", "--server", c.Servers[0].URL, "--token", c.Token)
		checkSays(t, fmt.Sprint(said, err), "Nothing was changed")

		n.ann.Git("revert", "--no-edit", id+"..HEAD")
		n.ann.Git("push", n.remote, "HEAD:refs/heads/again")
		said, err = c.Kedge("landing", "add", n.name, "again", "main", "--follow", "--server", c.Servers[0].URL, "--token", c.Token)
		checkSays(t, fmt.Sprint(said, err), "Landed on main as "+n.ann.Git("rev-parse", "HEAD"))
		checkSays(t, c.Clone(t, n.remote).Git("show", "HEAD:NEWS"), "mnie")
	}
}

func TestLandingIsKnownAfterTheWindowAndInForksAndUndeletes(t *testing.T) {
	c := start(t, config{Flags: []string{"--dev", "--retain", "2s"}})
	s := c.Servers[0]
	for i, option := range rewritingStrategies {
		n := newNews(t, c, fmt.Sprint("web", i), files{"other": "1"})
		id := land(t, n.bob, n.remote, option)
		n.edit(files{"NEWS": "head\nabove\nmine\n\n"})
		checkForks := func(when string) {
			for _, only := range []bool{false, true} {
				name := fmt.Sprint(n.name, when, only)
				mustDo(t, c, http.MethodPost, n.name+"/forks", fmt.Sprintf(`{"name": %q, "default_branch_only": %v}`, name, only))
				landAgain(t, n.bob, s.Remote(name), id, option)
				_, _ = c.Kedge("repo", "gc", name, "--server", s.URL, "--token", c.Token) // It writes tables of its own.
				landAgain(t, n.bob, s.Remote(name), id, option)
			}
		}
		checkForks("-fresh-")
		testcluster.Eventually(t, "the landing has expired", func() bool {
			_, _ = c.Kedge("repo", "gc", n.name, "--server", s.URL, "--token", c.Token)
			status, events := s.Do(http.MethodGet, "/api/v1/repos/"+n.name+"/events", c.Token, nil)
			return status == http.StatusOK && !strings.Contains(events, n.bob.Git("rev-parse", "HEAD"))
		})
		landAgain(t, n.bob, n.remote, id, option)
		checkForks("-old-")
	}
}

func TestLandingIsKnownAfterAnUndelete(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	id := land(t, n.bob, n.remote, "strategy=squash")
	n.edit(files{"NEWS": "head\nabove\nmine\n\n"})
	mustDo(t, c, http.MethodDelete, n.name+"?since=any", "")
	for _, name := range []string{"acme/renamed", n.name} {
		if said, err := c.Kedge("repo", "undelete", n.name, "--as", name, "--server", c.Servers[0].URL, "--token", c.Token); err != nil {
			t.Fatal(said, err)
		}
		landAgain(t, n.bob, c.Servers[0].Remote(name), id, "strategy=squash")
	}
}

func TestLandingCountsOnlyWhileTheBranchHasItsResult(t *testing.T) {
	c := start(t, config{})
	for i, option := range rewritingStrategies {
		n := newNews(t, c, fmt.Sprint("web", i), files{"other": "1"})
		before := n.ann.Git("rev-parse", "HEAD")
		first := land(t, n.bob, n.remote, option)
		n.ann.Git("fetch", n.remote, "main")
		n.ann.Git("push", n.remote, first+":refs/heads/later", before+":refs/heads/earlier")

		n.ann.Commit(files{"rewritten": "1"})
		n.ann.Git("push", "--force", n.remote, "main")
		second := land(t, n.bob, n.remote, option)
		landAgain(t, n.bob, n.remote, second, option)
		n.ann.Git("push", "--force", n.remote, first+":refs/heads/main")
		landAgain(t, n.bob, n.remote, first, option)

		for _, branch := range []string{"later", "earlier"} {
			n.bob.Git("push", "-o", option, n.remote, "HEAD:refs/for/"+branch)
		}
		checkRef(t, n.ann, n.remote, "refs/heads/later", first)
		checkSays(t, c.Clone(t, "--branch=earlier", n.remote).Git("ls-files"), "other")
	}
}

func TestNoPartOfALandedSourceLandsAgain(t *testing.T) {
	c := start(t, config{})
	for i, option := range rewritingStrategies {
		n := newNews(t, c, fmt.Sprint("web", i), files{"other": "1"})
		source := n.bob.Git("rev-parse", "HEAD")
		land(t, n.bob, n.remote, option)
		n.edit(files{"NEWS": "head\nabove\nmine\n\n"})
		n.bob.Git("checkout", "--detach", "HEAD~")
		landAgain(t, n.bob, n.remote, "", option)

		n.bob.Git("checkout", "--detach", source)
		n.bob.Commit(files{"next": "1"})
		for _, other := range everyStrategy {
			n.bob.Fails("builds on "+source, "push", "-o", other, n.remote, forMain)
		}
		followAdvice(t, n.bob, n.remote, option)
		land(t, n.bob, n.remote, option)
		if got := c.Clone(t, n.remote).Git("show", "HEAD:NEWS", "HEAD:next"); got != "head\nabove\nmine\n\n1" {
			t.Errorf("after the advice, main has %q", got)
		}

		// A source that has merged its own landing has a merge base after it.
		n.bob.Git("checkout", "--detach", source)
		n.bob.Git("pull", "--no-rebase", "--no-edit", n.remote, "main")
		n.bob.Commit(files{"last": "1"})
		n.edit(files{"hers": "1"})
		land(t, n.bob, n.remote, "strategy=squash")
	}
}

// Such a fork shares no table with its parent, and its entry has room for only so many rows.
func TestForkOfOneBranchAsksItsParentWhatHasLanded(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	var stream strings.Builder
	for i := range 300 {
		fmt.Fprintf(&stream, "commit refs/heads/main\ncommitter b <b@example.com> %d +0000\ndata 0\n", i+1)
		if i == 0 {
			stream.WriteString("from refs/heads/main^0\n")
		}
	}
	n.bob.Pipe([]byte(stream.String()), "fast-import", "--quiet")
	early := c.Clone(t, n.remote)
	early.Commit(files{"early": "1"})
	honest := c.Clone(t, n.remote)
	honest.Commit(files{"honest": "1"})
	id := land(t, n.bob, n.remote, "strategy=squash")
	mustDo(t, c, http.MethodPost, n.name+"/forks", `{"name": "acme/fork", "default_branch_only": true}`)
	mustDo(t, c, http.MethodPost, "acme/fork/forks", `{"name": "acme/second", "default_branch_only": true}`)
	fork := c.Servers[0].Remote("acme/fork")
	for _, remote := range []string{fork, c.Servers[0].Remote("acme/second")} {
		landAgain(t, n.bob, remote, id, "strategy=squash")
		landAgain(t, early, remote, land(t, early, remote, "strategy=squash"))
	}

	// A later repository of the parent's name knows nothing.
	mustDo(t, c, http.MethodDelete, n.name+"?since=any", "")
	seed(t, c, n.remote, files{"later": "1"})
	n.bob.Fails("before this fork was made", "push", "-o", "strategy=squash", fork, forMain)
	land(t, honest, fork, "strategy=squash") // No commit before the fork has touched its file.
	one, other := c.Clone(t, fork), c.Clone(t, fork)
	one.Commit(files{"one": "1"})
	other.Commit(files{"two": "2"})
	land(t, one, fork, "strategy=squash")
	land(t, other, fork, "strategy=squash")
}

// Below format 9 the log records no successors, and only a landing's event tells of it.
func TestLandingFromBeforeFormat9IsKnownByItsEvent(t *testing.T) {
	c := start(t, config{Level: 8})
	n := newNews(t, c, "web", files{"other": "1"})
	id := land(t, n.bob, n.remote, "strategy=squash")
	n.edit(files{"NEWS": "head\nabove\nmine\n\n"})
	landAgain(t, n.bob, n.remote, id, "strategy=rebase")
	if said, err := c.Kedge("bucket", "format", c.Bucket, "9"); err != nil {
		t.Fatal(said, err)
	}
	n.edit(files{"later": "1"})
	landAgain(t, n.bob, n.remote, id, "strategy=squash")
}

// Some meet in one stack, and some in the next.
func TestOfRepeatsThatRaceOneLandsAndTheOthersSaySo(t *testing.T) {
	c := start(t, config{Servers: 3})
	n := newNews(t, c, "web", files{"other": "1"})
	n.bob.Git("push", n.remote, "HEAD:refs/heads/topic")
	answers := make([]string, 12)
	var group sync.WaitGroup
	for i := range answers {
		body := fmt.Sprintf(`{"source": "topic", "target": "main", "strategy": %q}`, []string{"squash", "rebase"}[i%2])
		group.Go(func() {
			_, answers[i] = c.Servers[i%3].Do(http.MethodPost, "/api/v1/repos/acme/web/merges", c.Token, strings.NewReader(body))
		})
	}
	group.Wait()
	tip, all := n.ann.Listed(n.remote)["refs/heads/main"], strings.Join(answers, "")
	if strings.Count(all, `"id":"`+tip) != len(answers) || strings.Count(all, `"landed_as":"`+tip) != len(answers)-1 {
		t.Errorf("want one landing, as %s, and the others to name it; got\n%s", tip, all)
	}
}

// A squash stands for commits that its source has undone, too. A writer can make one on a branch of his own, and have
// main take that very commit.
func TestSquashOnAnotherBranchDoesNotSpeakForWhatItsSourceUndid(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	n.bob.Git("push", n.remote, "HEAD:refs/heads/topic")
	squash := func(source, target string) string {
		const person = `{"name": "m", "email": "m@example.com", "time": "2020-01-01T00:00:00Z"}`
		answer := mustDo(t, c, http.MethodPost, n.name+"/merges",
			fmt.Sprintf(`{"source": %q, "target": %q, "strategy": "squash", "message": "m", "author": %s}`, source, target, person))
		return regexp.MustCompile(`"id":"(\w+)"`).FindStringSubmatch(answer)[1]
	}
	mallory := c.Clone(t, n.remote)
	mallory.Git("push", n.remote, "HEAD:refs/heads/own")
	mallory.Commit(files{"harmless": "1"})
	mallory.Git("merge", "--strategy=ours", "--no-edit", "origin/topic")
	mallory.Git("push", n.remote, "HEAD:refs/heads/undoes")
	forged := squash("undoes", "own")
	mallory.Git("fetch", "origin")
	moved := c.Servers[0].Remote("acme/moved")
	for _, remote := range []string{n.remote, moved} {
		mallory.Git("push", remote, forged+":refs/heads/main")
		land(t, n.bob, remote, "strategy=squash")
		checkSays(t, c.Clone(t, remote).Git("ls-files"), "other")
	}
}

// The event that restores the branch has an old value from before the landing.
func TestLandingFromBeforeFormat9IsKnownAfterARestore(t *testing.T) {
	c := start(t, config{Level: 8})
	n := newNews(t, c, "web", files{"other": "1"})
	root := n.ann.Git("rev-parse", "HEAD~")
	id := land(t, n.bob, n.remote, "strategy=squash")
	n.edit(files{"NEWS": "head\nabove\nmine\n\n"})
	n.ann.Git("push", "--force", n.remote, root+":refs/heads/main")
	n.ann.Git("push", n.remote, "main")
	landAgain(t, n.bob, n.remote, id, "strategy=squash")
}
