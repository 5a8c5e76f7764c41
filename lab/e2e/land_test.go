package e2e

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/gittest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const forMain = "HEAD:refs/for/main"

func TestLandings(t *testing.T) {
	play(t, map[string]func(*testing.T, scene){
		"strategies":    landByEachStrategy,
		"conflict":      landConflict,
		"reverted":      landWhatWasReverted,
		"amended":       landAmendedChangeTwice,
		"undone":        landCommitThatUndoesALandedOne,
		"long messages": landLongMessages,
		"criss-cross":   landWithSeveralBases,
		"large":         landLargeFile,
		"large squash":  landLargeSquash,
		"shallow":       landFromShallowClone,
		"hostile merge": landHostileMerge,
		"refusals":      landRefusals,
		"options":       landOptions,
		"review":        landWithOptionsForAReview,
		"mirror":        landByMirrorPush,
		"stored ref":    landWhereTheNameIsARef,
		"landings only": landWherePushesAreRefused,
	})
}

var saysLanded = regexp.MustCompile(`Landed on main as ([0-9a-f]{40,64})`)

// pushToLand returns what Git printed.
func pushToLand(r *repo, remote string, options ...string) string {
	args := []string{"-c", `alias.land=!git push "$@" 2>&1 #`, "land"}
	for _, option := range options {
		args = append(args, "-o", option)
	}
	return r.Git(append(args, remote, forMain)...)
}

// land returns the id that Git printed.
func land(t *testing.T, r *repo, remote string, options ...string) string {
	t.Helper()
	said := pushToLand(r, remote, options...)
	found := saysLanded.FindStringSubmatch(said)
	if found == nil {
		t.Fatalf("want the result's id, got %q", said)
	}
	return found[1]
}

// landAgain wants a landing to change nothing, and to say that it has landed as a commit.
func landAgain(t *testing.T, r *repo, remote, as string, options ...string) {
	t.Helper()
	defer unchanged(t, r, remote)()
	checkSays(t, pushToLand(r, remote, options...), "Nothing was changed: this commit has already landed on main, as "+as)
}

// diverge returns a clone that is behind main, which Ann has since changed.
func (s scene) diverge(t *testing.T, content files) *repo {
	bob := s.Clone(t, s.there)
	s.ann.Git("pull", "--ff-only", s.here, "main")
	s.ann.Commit(content)
	s.ann.Git("push", s.here, "main")
	return bob
}

func landByEachStrategy(t *testing.T, s scene) {
	gittest.NewMerger(t)
	lines := func(top, bottom string) string { return top + "\n1\n2\n3\n4\n" + bottom + "\n" }
	for strategy, commits := range map[string]string{"merge": "3", "rebase": "2", "squash": "1"} {
		s.ann.Git("pull", "--ff-only", s.here, "main")
		s.ann.Commit(files{"d/shared": lines("top", "bottom")})
		s.ann.Git("push", s.here, "main")
		bob := s.diverge(t, files{"d/shared": lines("Ann", "bottom")})
		bob.Commit(files{"d/shared": lines("top", "Bob")})
		bob.Commit(files{"d/" + strategy: "new\n"})
		bob.Git("fetch")
		before, tree := bob.Git("rev-parse", "origin/main"), bob.Git("merge-tree", "--write-tree", "origin/main", "HEAD")
		bob.Fails("not a fast-forward", "push", "-o", "strategy=fast-forward", s.there, forMain)
		bob.Git("push", "-o", "dry-run", s.there, forMain)

		id := land(t, bob, s.there, "strategy="+strategy, "old="+before)
		as := id
		if strategy == "merge" {
			as = bob.Git("rev-parse", "HEAD")
		}
		landAgain(t, bob, s.here, as, "strategy="+strategy)
		bob.Git("fetch")
		bob.Git("fsck", "--strict")
		checkRef(t, bob, s.here, "refs/heads/main", id)
		checkSays(t, bob.Git("rev-parse", id+"^{tree}"), tree)
		checkSays(t, bob.Git("rev-list", "--count", before+".."+id), commits)
		checkSays(t, bob.Git("log", "--first-parent", "--format=%P", before+".."+id), before)
	}
	s.ann.Git("pull", "--ff-only", s.here, "main")
	checkSays(t, s.ann.Commit(files{"forward": "x"}).String(), land(t, s.ann, s.here, "strategy=fast-forward"))
	if listed := s.ann.Listed(s.here); len(listed) != 2 {
		t.Errorf("want only HEAD and main, got %v", listed)
	}
}

func landConflict(t *testing.T, s scene) {
	bob := s.diverge(t, files{"README": "Ann's\n"})
	source := bob.Commit(files{"README": "Bob's\n"})
	defer unchanged(t, bob, s.here)()
	for _, strategy := range []string{"merge", "rebase", "squash"} {
		bob.Fails(`Conflict in "README"`, "push", "-o", "strategy="+strategy, s.there, forMain)
	}
	s.ann.Fails("", "fetch", s.here, source.String())
}

// With too old a merge base, the change would come back.
func landWhatWasReverted(t *testing.T, s scene) {
	bob := s.diverge(t, files{"other": "x"})
	bob.Commit(files{"reverted": "x"})
	land(t, bob, s.there)
	s.ann.Git("pull", "--ff-only", s.here, "main")
	s.ann.Git("revert", "--no-edit", "-m1", "HEAD")
	s.ann.Git("push", s.here, "main")
	bob.Commit(files{"kept": "x"})
	id := land(t, bob, s.there)
	bob.Git("fetch")
	if got := bob.Git("ls-tree", "--name-only", id); got != "README\nkept\nother" {
		t.Errorf("main has %q", got)
	}
}

// Merged alone onto a branch that has both, the first commit would look new.
func landAmendedChangeTwice(t *testing.T, s scene) {
	s.ann.Commit(files{".gitattributes": "NEWS merge=union\n", "NEWS": "head\n"})
	s.ann.Git("push", s.here, "main")
	for _, path := range []string{"NEWS", "new"} {
		s.ann.Git("pull", "--ff-only", s.here, "main")
		bob := s.diverge(t, files{"other": path})
		bob.Commit(files{path: "head\nsecret\n"})
		bob.Commit(files{path: "head\nredacted\n"})
		id := land(t, bob, s.there, "strategy=rebase")
		landAgain(t, bob, s.here, id, "strategy=rebase")
	}
}

// As a whole the source adds only what the branch has. But its second commit is new.
func landCommitThatUndoesALandedOne(t *testing.T, s scene) {
	bob := s.diverge(t, files{"other": "x"})
	bob.Commit(files{"feature": "x", "secret": "x"})
	land(t, bob, s.there, "strategy=rebase")
	bob.Git("rm", "secret")
	bob.Commit(nil)
	followAdvice(t, bob, s.there, "strategy=rebase")
	id := land(t, bob, s.there, "strategy=rebase")
	bob.Git("fetch")
	if got := bob.Git("ls-tree", "--name-only", id); got != "README\nfeature\nother" {
		t.Errorf("main has %q", got)
	}
}

func landLongMessages(t *testing.T, s scene) {
	bob := s.diverge(t, files{"other": "x"})
	commit := func(name string, messageBytes int) {
		bob.Commit(files{name: "x"})
		bob.Pipe([]byte(strings.Repeat("m", messageBytes)+"\n\nEnd of "+name), "commit", "--amend", "--file=-")
	}
	commit("first", 70_000)
	commit("second", 10)
	id := land(t, bob, s.there, "strategy=squash")
	bob.Git("fetch")
	for _, end := range []string{"End of first", "End of second"} {
		if !strings.Contains(bob.Git("log", "-1", "--format=%B", id), end) {
			t.Errorf("the squash's message lacks %q", end)
		}
	}
	bob.Git("reset", "--hard", id)
	commit("third", 3<<20)
	commit("fourth", 3<<20)
	bob.Fails("give it a message", "push", "-o", "strategy=squash", s.there, forMain)
}

func landWithSeveralBases(t *testing.T, s scene) {
	bob := s.diverge(t, files{"ann": "1"})
	bob.Commit(files{"bob": "1"})
	bob.Git("fetch")
	land(t, bob, s.there)
	bob.Git("merge", "--no-edit", "origin/main")
	bob.Commit(files{"bob": "2"})
	bob.Fails("several merge bases", "push", s.there, forMain)

	// Now each base is in the history of the last.
	bob.Git("pull", "--no-rebase", "--no-edit", s.there, "main")
	s.diverge(t, files{"ann": "2"})
	bob.Fails("cannot be rebased", "push", "-o", "strategy=rebase", s.there, forMain)
	land(t, bob, s.there)
}

func landLargeFile(t *testing.T, s scene) {
	for i, size := range []int{300 << 10, 3 << 20} {
		bob, name := s.diverge(t, files{"other": fmt.Sprint(i)}), fmt.Sprint("large", i)
		bob.Commit(files{name: noise(size)})
		id := land(t, bob, s.there, "strategy=rebase")
		checkSays(t, s.Clone(t, s.here).Git("rev-parse", id+":"+name), bob.Git("rev-parse", "HEAD:"+name))
	}
}

func landLargeSquash(t *testing.T, s scene) {
	bob := s.diverge(t, files{"other": "x"})
	leak := bob.Commit(files{"key": "secret", "large": noise(2 << 20)})
	source := bob.Commit(files{"key": "redacted"})
	bob.Git("fetch")
	tree := bob.Git("merge-tree", "--write-tree", "origin/main", "HEAD")
	id := land(t, bob, s.there, "strategy=squash")
	landAgain(t, bob, s.here, id, "strategy=squash")
	for _, left := range []string{leak.String(), source.String(), bob.Git("rev-parse", "HEAD~:key")} {
		s.ann.Fails("not our ref", "fetch", s.here, left)
	}
	s.ann.Git("pull", "--ff-only", s.here, "main")
	checkSays(t, s.ann.Git("log", "-1", "--format=%T %B"), tree+" change\n\nchange")
}

func landFromShallowClone(t *testing.T, s scene) {
	s.diverge(t, files{"first": "x"})
	bob := s.Clone(t, "--depth=1", s.there)
	s.diverge(t, files{"second": "x"})
	bob.Commit(files{"third": "x"})
	land(t, bob, s.there)
	checkSays(t, s.Clone(t, s.here).Git("ls-files"), "README\nfirst\nsecond\nthird")
}

// Each side's .gitmodules is harmless, since a url outside a submodule's section means nothing.
func landHostileMerge(t *testing.T, s scene) {
	modules := func(section, url string) files {
		return files{".gitmodules": "[" + section + "]\n#\n#\n#\n\turl = " + url + "\n"}
	}
	s.diverge(t, modules("other", "./a"))
	bob := s.diverge(t, modules(`submodule "a"`, "./a"))
	bob.Commit(modules("other", "--upload-pack=evil"))
	defer unchanged(t, bob, s.here)()
	bob.Fails("fails the check", "push", "-o", "dry-run", s.there, forMain)
	bob.Fails("fails the check", "push", s.there, forMain)
}

func landRefusals(t *testing.T, s scene) {
	first := s.ann.Git("rev-parse", "HEAD")
	bob := s.diverge(t, files{"other": "x"})
	bob.Commit(files{"bob": "x"})
	defer unchanged(t, bob, s.here)()
	bob.Fails("expected value", "push", "-o", "old="+first, s.there, forMain)
	bob.Fails("the strategy must be", "push", "-o", "strategy=edit", s.there, forMain)
	bob.Fails("does not exist", "push", s.there, "HEAD:refs/for/none")
	bob.Fails("no other refs", "push", s.there, forMain, "HEAD:refs/heads/topic")
	bob.Fails("only a commit", "push", s.there, "HEAD^{tree}:refs/for/main")
	bob.Fails("may only write", "push", testcluster.WithToken(s.there, s.Mint(auth.Grant{RefPrefixes: []string{"refs/heads/bob/"}})), forMain)
	bob.Git("checkout", "--orphan", "unrelated")
	bob.Commit(files{"unrelated": "x"})
	bob.Fails("no history in common", "push", s.there, forMain)
}

func landOptions(t *testing.T, s scene) {
	first := s.ann.Git("rev-parse", "HEAD")
	s.ann.Commit(files{"new": "x"})
	push := func(to string, options ...string) []string {
		args := []string{"push", s.here, to}
		for _, option := range options {
			args = append(args, "--push-option="+option)
		}
		return args
	}
	checkUnchanged := unchanged(t, s.ann, s.here)
	for _, option := range []string{"dry-run", "dry_run", "dryRun", "--dry-run", "DRY RUN", "dry_run=true", "dry-run=Yes", "dry-run=1"} {
		s.ann.Git(push(forMain, option)...)
		s.ann.Fails("only for a landing", push("main", option)...)
	}
	for _, option := range []string{
		"dry-run=", "dry-run=maybe", "dry-rn", "dyr-run", "dry-run:true", "dry-run true", "no-landing=2", "no-landings", "message",
		"stratgy=squash", "strategy", "strategy=", "strategy: squash", "squash", "--ff-only", "old", "old=", "old=abc", "old " + first,
	} {
		s.ann.Fails(fmt.Sprintf("the option %q", option), push(forMain, option)...)
	}
	s.ann.Fails("given twice", push(forMain, "dry-run", "dry_run=false")...)
	s.ann.Fails("given twice", push(forMain, "strategy=squash", "strategy=rebase")...)
	s.ann.Fails("expected value", push(forMain, "Old="+s.ann.Git("rev-parse", "HEAD"))...)
	s.ann.Fails("only for a landing", push("main", "old="+first)...)
	s.ann.Fails("only for a landing", push("main", "strategy=squash")...)
	s.ann.Fails("only for a landing", push(forMain, "no-landing", "dry-run")...)
	checkUnchanged()

	own := []string{"ci.skip", "ci.dry-run", "message-id=7", "hold", "ticket=dry-run", "merge_request.create", "note: a dry run"}
	checkRef(t, s.ann, s.here, "refs/heads/main", land(t, s.ann, s.here, append(own, "dry-run=false", "no_landing=off")...))
	s.ann.Git(push("main:topic", append(own, "strategy=canary", "message=hello", "squash", "old=news")...)...)
}

// Their sender expects a review, so to merge would be against that wish.
func landWithOptionsForAReview(t *testing.T, s scene) {
	s.ann.Commit(files{"unreviewed": "x"})
	checkUnchanged := unchanged(t, s.ann, s.here)
	for _, option := range []string{
		"wip", "ready", "private", "remove-private", "edit", "submit", "topic=fix", "r=bob@example.com", "reviewer=bob", "cc=bob", "t=tag", "hashtag=tag",
		"l=Verified+1", "label=Verified", "m=Text", "notify=NONE", "publish-comments", "base=main", "title=Fix", "description=Text", "force-push=true",
	} {
		s.ann.Fails("merges at once", "push", "-o", option, s.here, forMain)
		s.ann.Fails("merges at once", "push", s.here, forMain+"%"+option)
	}
	for _, suffix := range []string{"%unknown", "%unknown,wip", "/topic"} {
		s.ann.Fails("merges at once", "push", s.here, forMain+suffix)
	}
	checkUnchanged()
	s.ann.Git("push", "-o", "topic=fix", s.here, "HEAD:refs/heads/fix", "HEAD~:refs/heads/100%done")
	s.ann.Git("push", s.here, "HEAD:refs/for/100%done")
	checkRef(t, s.ann, s.here, "refs/heads/100%done", "HEAD")
}

// A push to refs/for/main asks for a landing, whichever command sends it.
func landByMirrorPush(t *testing.T, s scene) {
	s.ann.Git("checkout", "--detach")
	commit := s.ann.Commit(files{"new": "x"}).String()
	s.ann.Git("update-ref", "refs/for/main", commit)
	s.ann.Git("push", "--mirror", s.here)
	if listed := s.ann.Listed(s.there); listed["refs/heads/main"] != commit || listed["refs/for/main"] != "" {
		t.Errorf("want main at %s, and no new ref; got %v", commit, listed)
	}
}

// A repository from elsewhere can have such a ref. Its mirror's push is then the same request as a landing.
func landWhereTheNameIsARef(t *testing.T, s scene) {
	const name = "refs/for/main"
	moveRef := func(content string) {
		s.ann.Git("checkout", "--detach")
		s.ann.Git("update-ref", name, s.ann.Commit(files{"abandoned": content}).String())
	}
	moveRef("1")
	lander := testcluster.WithToken(s.here, s.Mint(auth.Grant{RefPrefixes: []string{name}}))
	s.ann.Fails("may write every ref", "push", "-o", "no-landing", lander, name)
	s.ann.Git("push", "-o", "no-landing", s.here, name)

	checkUnchanged := unchanged(t, s.ann, s.here)
	s.ann.Git("push", "--mirror", s.there)
	s.ann.Fails("is a stored ref", "push", "--mirror", s.there+"/only/agent")
	moveRef("2")
	for _, view := range []string{"", "/active", "/only/agent", "/only/refs"} {
		s.ann.Fails("is a stored ref", "push", "--mirror", s.there+view)
	}
	checkUnchanged()

	s.ann.Git("push", "--mirror", "-o", "no-landing", s.there)
	checkRef(t, s.ann, s.here, name, name)
	checkRef(t, s.ann, s.here, "refs/heads/main", "main")
	s.ann.Git("push", lander, "--delete", name)
	checkRef(t, s.ann, s.here, "refs/heads/main", land(t, s.ann, lander))
}

func landWherePushesAreRefused(t *testing.T, s scene) {
	settings := `{"protections": [{"pattern": "main", "landings_only": true, "writers": ["ann"]}]}`
	if status, answer := s.Servers[0].Do("PATCH", "/api/v1/repos/"+s.name+"/settings", s.Token, strings.NewReader(settings)); status != 200 {
		t.Fatal(answer)
	}
	as := func(g auth.Grant) string { return testcluster.WithToken(s.there, s.Mint(g)) }
	s.ann.Commit(files{"new": "x"})
	s.ann.Fails("takes landings only", "push", as(auth.Grant{}), "main")
	s.ann.Fails("not among its writers", "push", as(auth.Grant{Subject: "bob"}), forMain)
	land(t, s.ann, as(auth.Grant{RefPrefixes: []string{"refs/for/main"}}))
	checkSame(t, s.cluster, s.ann, s.here)
}

// Whichever server is the stacker, it is paused once. Agents rebase, so a change that landed twice would show.
func TestLandingsOutlastTheirStacker(t *testing.T) {
	const agents, changes = 4, 3
	c := start(t, config{Servers: 3})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"README": "hello\n"})
	var clones []*repo
	for range agents {
		clones = append(clones, c.Clone(t, c.Servers[0].Remote("acme/web")))
	}
	for round := range changes {
		c.Servers[round].Signal(syscall.SIGSTOP)
		var group sync.WaitGroup
		for i, agent := range clones {
			agent.Git("reset", "--hard", "origin/main")
			agent.Git("commit", "--allow-empty", "-m", fmt.Sprint("change ", round, i))
			agent.Commit(files{fmt.Sprint(round, "/", i): "x"})
			through := c.Servers[(round+1+i%2)%3].Remote("acme/web")
			group.Go(func() {
				if _, err := agent.Try(nil, "push", "-o", "strategy=rebase", through, forMain); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		c.Servers[round].Signal(syscall.SIGCONT)
	}
	checkSays(t, c.Clone(t, c.Servers[2].Remote("acme/web")).Git("rev-list", "--count", "HEAD"), fmt.Sprint(1+2*agents*changes))
}
