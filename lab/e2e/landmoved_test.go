package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git"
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

		// The same change, with the same author and message, is a new commit. A row or a mark says whose the copy is.
		n.bob.Git("-c", "alias.anew=!GIT_COMMITTER_NAME=Anew git rebase --force-rebase HEAD~2", "anew")
		land(t, n.bob, n.remote, options...)
		landAgain(t, n.bob, moved, land(t, n.bob, moved, options...), options...)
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
	onPart := bob.Commit(files{"on-part": "1"})
	bob.Git("rm", "-q", "src/undone")
	bob.Git("commit", "-m", "Undo a part")
	bob.Git("push", "-o", "strategy=squash", remote, "HEAD:refs/for/next")
	id := ann.Listed(remote)["refs/heads/next"]
	mustDo(t, c, http.MethodPost, "acme/web/merges", `{"source": "next", "target": "main"}`)
	mustDo(t, c, http.MethodPost, "acme/web/reverts", fmt.Sprintf(`{"commit": %q, "target": "main"}`, id))

	moved := c.Servers[0].Remote("acme/moved")
	ann.Git("pull", "--ff-only", remote, "main")
	ann.Git("push", moved, "main")

	for _, remote := range []string{remote, moved} {
		bob.Git("checkout", "-q", whole.String())
		landAgain(t, bob, remote, id, "strategy=squash")
		for _, commit := range []git.ID{part, onPart} {
			bob.Git("checkout", "-q", commit.String())
			bob.Fails("may have already landed as "+id, "push", remote, forMain)
		}
	}
}

func TestEveryKindOfLandingIsKnownWhereNoRecordIs(t *testing.T) {
	c := start(t, config{})
	const (
		author    = `, "author": {"name": "a", "email": "a@example.com"}`
		committer = `, "committer": {"name": "m", "email": "m@example.com"}`
	)
	for i, how := range []string{`"squash"`, `"squash"` + author, `"squash", "message": "Mine"` + author + committer, `"rebase"` + committer, `"rebase"`, "large"} {
		t.Run(how, func(t *testing.T) {
			more := files{"other": "1"}
			if how == "large" {
				more["large"] = noise(2 << 20)
			}
			n := newNews(t, c, fmt.Sprint("web", i), more)
			n.bob.Commit(files{"picked": "1"}) // A rebase drops it, and it may be the last.
			after := i % 2
			for range after {
				n.bob.Commit(files{"last": "1"})
			}
			n.edit(files{"picked": "1"})
			before := n.ann.Git("rev-parse", "HEAD")
			if how == "large" {
				land(t, n.bob, n.remote, "strategy=squash")
			} else {
				n.bob.Git("push", n.remote, "HEAD:refs/heads/topic")
				mustDo(t, c, http.MethodPost, n.name+"/merges", `{"source": "topic", "target": "main", "strategy": `+how+`}`)
			}
			n.ann.Git("pull", "--ff-only", n.remote, "main")
			n.ann.Git("fsck", "--strict")
			n.ann.Git("revert", "--no-edit", before+"..HEAD")
			n.ann.Git("push", n.remote, "main")
			moved := c.Servers[0].Remote(n.name + "-moved")
			n.ann.Git("push", moved, "main")

			// Each commit gets the answer that the record gives.
			source, landedAs := n.bob.Git("rev-parse", "HEAD"), regexp.MustCompile(`already landed on main, as (\w+)`)
			for back := range 3 + after {
				n.bob.Git("checkout", "-q", fmt.Sprint(source, "~", back))
				id := landedAs.FindStringSubmatch(pushToLand(n.bob, n.remote))[1]
				landAgain(t, n.bob, moved, id, everyStrategy[(i+back)%len(everyStrategy)])
				onTop := n.bob.Git("rev-parse", "HEAD")
				n.bob.Commit(files{"on-top": "1"})
				n.bob.Fails("the source builds on "+onTop, "push", moved, forMain)
			}
		})
	}
}

func TestSquashOfManyCommitsIsKnownWhereNoRecordIs(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	for i := range 40 {
		n.bob.Commit(files{fmt.Sprint(i): "1"})
	}
	id := land(t, n.bob, n.remote, "strategy=squash")
	n.ann.Git("pull", "--ff-only", n.remote, "main")
	n.ann.Git("revert", "--no-edit", "HEAD")
	moved := c.Servers[0].Remote("acme/moved")
	n.ann.Git("push", moved, "main")
	landAgain(t, n.bob, moved, id, "strategy=merge")
	n.bob.Git("checkout", "-q", "HEAD~")
	n.bob.Fails("has already landed as "+id, "push", moved, forMain)
}

func TestMarkOnAnotherChangeStopsNoLanding(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	id := land(t, n.bob, n.remote, "strategy=squash")
	n.ann.Git("pull", "--ff-only", n.remote, "main")
	n.ann.Git("checkout", "-q", "HEAD~")
	n.ann.Commit(files{"unrelated": "1"})
	tree := n.ann.Git("rev-parse", "HEAD^{tree}")
	n.ann.Git("checkout", "-q", id)
	n.ann.Git("read-tree", "--reset", "-u", tree)
	n.ann.Git("commit", "--amend", "--reset-author", "-m", "Unrelated")
	forged := withMarkOf(n.bob.ID("HEAD"), n.ann.Pipe(nil, "cat-file", "commit", "HEAD"))
	checkSays(t, string(n.ann.Pipe(nil, "cat-file", "commit", id)), headerOf(withMarkOf(n.bob.ID("HEAD"), n.ann.Pipe(nil, "cat-file", "commit", id))))
	moved := c.Servers[0].Remote("acme/moved")
	n.ann.Git("push", moved, string(bytes.TrimSpace(n.ann.Pipe(forged, "hash-object", "-t", "commit", "-w", "--stdin")))+":refs/heads/main")
	land(t, n.bob, moved, "strategy=squash")
}

var marksHeader = regexp.MustCompile(`\nkedge-landed .*`)

func headerOf(commit []byte) string { return string(marksHeader.Find(commit)) }

// withMarkOf changes a commit's marks to that of one source, as a server would write it.
func withMarkOf(source git.ID, commit []byte) []byte {
	mark, seal := sha256.Sum256(source.Bytes()), sha256.Sum256(marksHeader.ReplaceAll(commit, nil))
	return marksHeader.ReplaceAll(commit, fmt.Appendf(nil, "\nkedge-landed %016x", binary.BigEndian.Uint64(mark[:])^binary.BigEndian.Uint64(seal[:])))
}

func TestSourceOfAnAmendedSquashCanLandAgain(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	land(t, n.bob, n.remote, "strategy=squash")
	n.ann.Git("pull", "--ff-only", n.remote, "main")
	n.ann.Git("rm", "-q", "other")
	n.ann.Git("commit", "--amend", "--no-edit")
	for _, remote := range []string{n.remote, c.Servers[0].Remote("acme/moved")} {
		n.ann.Git("push", "--force", remote, "main")
		land(t, n.bob, remote, "strategy=squash")
		checkSays(t, c.Clone(t, remote).Git("ls-files"), "other")
	}
}

// Git makes the very commit that an earlier release did.
func TestUnmarkedLandingWithItsOwnCommitterIsKnownWhereNoRecordIs(t *testing.T) {
	c := start(t, config{})
	n := newNews(t, c, "web", files{"other": "1"})
	n.bob.Git("push", n.remote, "HEAD:refs/heads/topic")
	n.ann.Git("fetch", n.remote, "topic")
	n.ann.Git("merge", "--squash", "FETCH_HEAD")
	n.ann.Git("commit", "-C", "FETCH_HEAD")
	n.ann.Commit(files{"NEWS": "head\nabove\nmine\n\n"})
	moved := c.Servers[0].Remote("acme/moved")
	n.ann.Git("push", moved, "main")
	said := pushToLand(n.bob, moved, "strategy=squash")
	knownbug.ShowsIf(t, "unrecorded-landing-with-its-own-people", saysLanded.MatchString(said), said)
}

func TestSourceThatMergedALandedChangeIsRefusedWhereNoRecordIs(t *testing.T) {
	c := start(t, config{})
	remote, moved := c.Servers[0].Remote("acme/web"), c.Servers[0].Remote("acme/moved")
	r := seed(t, c, remote, files{"f": "1"})
	branch := func(name, from string, commits int) {
		r.Git("checkout", "-q", "-b", name, from)
		for n := range commits {
			r.Commit(files{fmt.Sprint(name, "-", n): "1"})
		}
	}
	branch("newer", "main", 1)
	r.Git("push", remote, "newer:main")
	sources := []string{"squash1", "squash2", "rebase1", "rebase2", "unlanded"}
	for i, name := range sources {
		branch(name, "main", 1+i%2)
		branch("merged-"+name, "newer", 1)
		r.Git("merge", "-q", "--no-edit", name)
		if name != "unlanded" {
			r.Git("push", "-o", "strategy="+name[:len(name)-1], remote, name+":refs/for/main")
		}
	}
	r.Git("checkout", "-q", "main")
	r.Git("pull", "-q", "--ff-only", remote, "main")
	r.Git("revert", "--no-edit", "newer..main")
	r.Git("push", moved, "main")
	for _, name := range sources[:4] {
		r.Fails("has already landed", "push", moved, "merged-"+name+":refs/for/main")
	}
	r.Git("push", moved, "merged-unlanded:refs/for/main")
}

func TestNinthCopyOfOneAuthorAndSecondIsKnownWhereNoRecordIs(t *testing.T) {
	c := start(t, config{})
	for i, options := range [][]string{{"strategy=squash", "message=Mine"}, {"strategy=squash"}, {"strategy=rebase"}} {
		remote, moved := c.Servers[0].Remote(fmt.Sprint("acme/web", i)), c.Servers[0].Remote(fmt.Sprint("acme/moved", i))
		r := seed(t, c, remote, files{"f": "1"})
		r.Git("branch", "base")
		r.Commit(files{"ahead": "1"})
		r.Git("push", remote, "main")
		var results []string
		for n := range 9 {
			name := fmt.Sprint("task", n)
			r.Git("checkout", "-q", "-b", name, "base")
			r.Commit(files{name: "1"})
			r.Git("commit", "-q", "--amend", "-m", "wip", "--date=2020-01-01T00:00:00Z")
			results = append(results, land(t, r, remote, options...))
		}
		r.Git("checkout", "-q", "main")
		r.Git("pull", "-q", "--ff-only", remote, "main")
		r.Git("revert", "--no-edit", "base..main")
		r.Git("push", moved, "main")
		for _, n := range []int{8, 1, 0} {
			r.Git("checkout", "-q", fmt.Sprint("task", n))
			landAgain(t, r, moved, results[n], options...)
		}
	}
}
