package api

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const withQueue = `{"protections": [{"pattern": "main", "queue": true, "required_checks": [{"name": "ci"}]}]}`

func (c caller) enqueue(source, more string) Waiting {
	return call[Waiting](c, merges, fmt.Sprintf(`{"source": %q, "target": "main", "wait_for_checks": true%s}`, source, more))
}

func (c caller) tell(commit git.ID, state string) {
	c.ok("POST "+web+"/checks", fmt.Sprintf(`{"commit": "%s", "name": "ci", "state": %q}`, commit, state))
}

// outcome is zero while a landing waits.
func (c caller) outcome(w Waiting) (last browse.Wait) {
	for _, e := range get[Events](c, "%s/events?ref=%s&after=%d", web, w.Source, w.Position).Events {
		for _, change := range e.Waits {
			if change.Position == w.Position {
				last = change
			}
		}
	}
	return last
}

// testUntilIdle is CI, for which no commit may have both the files x and y. It ends once the servers have no refs left.
func (c caller) testUntilIdle() {
	tested := map[git.ID]bool{}
	testcluster.Eventually(c.T, "the queue is empty", func() bool {
		var commits []git.ID
		for _, w := range get[Waits](c, "%s/merges", web).Waits {
			commits = append(commits, w.Commit)
		}
		for _, prefix := range []string{wal.CandidatePrefix, wal.KeptPrefix} {
			for _, ref := range get[Refs](c, "%s/refs?prefix=%s", web, prefix).Refs {
				commits = append(commits, ref.ID)
			}
		}
		for _, id := range commits {
			if !tested[id] {
				tested[id] = true
				files := c.ok(fmt.Sprintf("GET %s/tree?ref=%s", web, id), "")
				c.tell(id, map[bool]string{true: "failure", false: "success"}[strings.Contains(files, `"x"`) && strings.Contains(files, `"y"`)])
			}
		}
		return len(commits) == 0
	})
}

func (c caller) awaitCandidate(w Waiting) (id git.ID) {
	testcluster.Eventually(c.T, "there is a candidate", func() bool {
		id = get[Waits](c, "%s/merges?prefix=%s", web, w.Source).Waits[0].Candidate
		return !id.IsZero()
	})
	return id
}

func TestAQueueDropsOnlyTheCulprits(t *testing.T) {
	c, admins := start(t, 2)
	a := admins[0]
	a.create()
	names := strings.Fields("x a clash1 b clash2 y c d e f")
	var commits []git.ID
	for _, name := range names {
		commits = append(commits, a.commit(name, strings.TrimRight(name, "12"), name).ID)
	}
	a.commit("main", "ahead", "x")
	a.fails("invalid", "PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "queue": true}]}`)
	a.ok("PATCH "+web+"/settings", withQueue)
	waits := map[string]Waiting{}
	for i, name := range names {
		a.tell(commits[i], "success")
		a.fails("protected", merges, fmt.Sprintf(`{"source": %q, "target": "main"}`, name))
		waits[name] = admins[i%2].enqueue(name, fmt.Sprintf(`, "strategy": %q, "options": [%q]`, []string{"merge", "squash", "rebase"}[i%3], "of="+name))
	}
	a.fails("protected", "POST "+web+"/commits", commitBody("main", "direct", "x"))
	a.testUntilIdle()

	// The partner of a change may be among a search's suspects, so that the later one lands first.
	var dropped []string
	for _, name := range names {
		if w := a.outcome(waits[name]); w.State != "landed" {
			dropped = append(dropped, strings.NewReplacer("x", "y", "1", "2").Replace(name)+": "+w.Reason[:20]+w.Reason[len(w.Reason)-6:])
		}
	}
	slices.Sort(dropped)
	equal(t, "what was dropped", len(dropped), 2)
	if !strings.HasPrefix(dropped[0], "clash2: the change conflicts") || !strings.HasPrefix(dropped[1], "y: a check has failed") {
		t.Errorf("dropped: %q", dropped)
	}
	clone := c.Clone(t, c.Servers[1].Remote("acme/web"))
	equal(t, "the files", strings.ReplaceAll(strings.Join(strings.Fields(clone.Git("ls-files")), " "), "y", "x"), "README a ahead b c clash d e f x")
	if feed := a.ok("GET "+web+"/events?ref=main", ""); !strings.Contains(feed, "of=f") {
		t.Errorf("the feed lacks a landing's options: %s", feed)
	}
	again := a.enqueue("a", `, "strategy": "squash"`)
	a.testUntilIdle()
	equal(t, "a squash's repeat changes nothing", a.outcome(again).Unchanged, true)
}

func TestLandingsByGitFromAForkAndOfRevertsCanWait(t *testing.T) {
	for _, settings := range []string{withQueue, strings.Replace(withQueue, `"queue": true, `, "", 1)} {
		t.Run("", func(t *testing.T) {
			c, admins := start(t, 2)
			a := admins[0]
			a.create()
			bad := a.commit("main", "bad", "x")
			a.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
			inFork := call[Committed](a, "POST repos/ann/web/commits", commitBody("main", "forked", "x")).ID.String()
			a.ok("PATCH "+web+"/settings", settings)
			grant := auth.Grant{Subject: "ann", Repos: []string{"acme/web", "ann/web"}, Access: auth.Write, RefPrefixes: []string{"refs/for/main"}, View: "ann"}
			ann := admins[1].with(c.Mint(grant))
			grant.Subject = "bob"
			bob := admins[1].with(c.Mint(grant))

			const fromFork = `, "source_repo": "ann/web", "idempotency_key": "k"`
			const byName = `, "source_repo": "ann/web", "idempotency_key": "named"`
			named := ann.enqueue("main", byName)
			equal(t, "a key's repeat, by the branch's name", ann.enqueue("main", byName), named)
			bobsNamed := bob.enqueue("main", byName)
			equal(t, "two holders' landings of one branch", len(a.waits()), 2)
			bob.fails("forbidden", "DELETE "+web+"/merges/"+named.Source, "")
			bob.ok("DELETE "+web+"/merges/"+bobsNamed.Source, "")
			forked := ann.enqueue(inFork, fromFork)
			equal(t, "a key's repeat", ann.enqueue(inFork, fromFork), forked)
			bobs := bob.enqueue(inFork, fromFork)
			bob.fails("forbidden", "DELETE "+web+"/merges/"+forked.Source, "")
			bob.ok("DELETE "+web+"/merges/"+bobs.Source, "")
			a.ok("DELETE repos/ann/web", "")
			revert := call[Waiting](ann, reverts, revertOf(bad.ID, `, "wait_for_checks": true`))

			work := c.Clone(t, testcluster.WithToken(c.Servers[0].Remote("acme/web"), ann.token))
			for _, size := range []int{1, 3 << 20} {
				content := make([]byte, size)
				rand.Read(content)
				work.Git("checkout", "-q", "--detach", "origin/main")
				work.Commit(map[string]string{fmt.Sprint("pushed", size): string(content)})
				work.Fails("protected", "push", "origin", "HEAD:refs/for/main")
				for range 2 {
					work.Git("push", "-o", "wait", "-o", "strategy=squash", "origin", "HEAD:refs/for/main")
				}
			}
			equal(t, "the landings that wait", len(get[Waits](a, "%s/merges", web).Waits), 4)
			a.collect(web)
			loseEverything(c)
			a.testUntilIdle()
			equal(t, "the outcomes", ann.outcome(forked).State+" "+ann.outcome(revert).State+" "+bob.outcome(bobs).State, "landed landed dropped")
			clone := c.Clone(t, c.Servers[1].Remote("acme/web"))
			equal(t, "the files", strings.Join(strings.Fields(clone.Git("ls-files")), " "), "README forked pushed1 pushed3145728")
		})
	}
}

func TestACandidateOutlastsCollectionButNoRevocation(t *testing.T) {
	c, admins := start(t, 2)
	a := admins[0]
	a.create()
	first, second := a.commit("first", "first", "x"), a.commit("second", "second", "x")
	tip := a.commit("main", "ahead", "x")
	a.ok("PATCH "+web+"/settings", withQueue)
	a.tell(first.ID, "success")
	a.tell(second.ID, "success")
	token := c.Mint(auth.Grant{Repos: []string{"acme/web"}, Access: auth.Write})
	revoked := a.with(token).enqueue("first", "")
	a.awaitCandidate(revoked)
	innocent := a.enqueue("second", "")
	both := a.awaitCandidate(innocent)
	a.collect(web)
	a.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
	equal(t, "a fork's landings", len(get[Waits](a, "repos/ann/web/merges").Waits), 0)

	a.ok("POST tokens/revoke", fmt.Sprintf(`{"token": %q}`, token))
	a.tell(both, "success")
	testcluster.Eventually(t, "the change is dropped", func() bool { return a.outcome(revoked).State == "dropped" })
	alone := a.awaitCandidate(innocent)
	equal(t, "main", a.value("main"), tip.ID)
	equal(t, "the new candidate's parents", fmt.Sprint(get[CommitAt](a, "%s/commits/%s", web, alone).Parents), fmt.Sprint([]git.ID{tip.ID, second.ID}))

	// An undelete drops the landing.
	a.ok("DELETE "+web, "")
	a.ok("POST "+web+"/undelete", "{}")
	again := a.enqueue("first", "")
	a.testUntilIdle()
	equal(t, "the outcome", a.outcome(again).New, a.value("main"))
	equal(t, "the files", c.Clone(t, c.Servers[1].Remote("acme/web")).Git("ls-files"), "README\nahead\nfirst")
}

func TestAQueueAndItsRefsNeedFormat9(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: 8})
	a := caller{t, c.Servers[0], c.Token}
	a.create()
	bad := a.commit("main", "bad", "x")
	for request, body := range map[string]string{"PATCH " + web + "/settings": withQueue, reverts: revertOf(bad.ID, `, "wait_for_checks": true`)} {
		if status, answer := a.try(request, body); status/100 != 4 || !strings.Contains(answer, "9") {
			t.Errorf("%s at level 8: %d %s", request, status, answer)
		}
	}
	a.ok(reverts, revertOf(bad.ID, ""))
}

func TestAQueueBesideARestoreAMirrorAndAPurge(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	secret, plain := a.commit("secret", "secret", "hunter2"), a.commit("plain", "plain", "x")
	a.commit("main", "ahead", "x")
	a.ok("PATCH "+web+"/settings", withQueue)
	backup := a.ok("GET "+web+"/bundle", "")
	a.tell(secret.ID, "success")
	a.tell(plain.ID, "success")
	leak := a.enqueue("secret", "")
	a.awaitCandidate(leak)
	innocent := a.enqueue("plain", "")
	candidate := a.awaitCandidate(innocent)

	// The backup lacks the candidates' refs.
	a.ok("PUT "+web+"/bundle?since=any", backup)
	equal(t, "the candidate after a restore", a.awaitCandidate(innocent).IsZero(), false)
	mirror := func() {
		if out, err := c.Kedge("mirror", "acme/copy", c.Servers[0].Remote("acme/web"), "--server", c.Servers[0].URL, "--token", c.Token, "--work-dir", t.TempDir()); err != nil {
			t.Fatal(out, err)
		}
	}
	mirror()

	blob := secret.ID.Hash().Sum(git.TypeBlob, []byte("hunter2"))
	a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "secret", "old": "%s", "delete": true}]}`, secret.ID))
	equal(t, "the leak", a.outcome(leak).State, "dropped")
	a.awaitCandidate(innocent) // That step has deleted the old refs.
	if lines := a.ok("POST "+web+"/purge", fmt.Sprintf(`{"objects": ["%s"]}`, blob)); !strings.Contains(lines, `"report"`) {
		t.Fatal(lines)
	}
	a.try("POST "+web+"/checks", fmt.Sprintf(`{"commit": "%s", "name": "ci", "state": "success"}`, candidate))
	a.testUntilIdle()
	equal(t, "the files", c.Clone(t, c.Servers[0].Remote("acme/web")).Git("ls-files"), "README\nahead\nplain")
	mirror()
	if dropped := a.ok("GET repos/acme/copy/dropped", ""); strings.Contains(dropped, "refs/queue/") || !strings.Contains(dropped, "secret") {
		t.Errorf("the mirror keeps %s; want the branch's value, and no candidate's", dropped)
	}
	equal(t, "the mirror's candidates", len(get[Refs](a, "repos/acme/copy/refs?prefix=refs/queue/").Refs), 0)
}

func TestARepeatedPushKeepsItsCandidateAndTellsOfItsLanding(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	work := c.Clone(t, c.Servers[0].Remote("acme/web"))
	change := work.Commit(map[string]string{"change": "x"})
	a.commit("main", "ahead", "x")
	a.ok("PATCH "+web+"/settings", withQueue)
	waits := func() []browse.Wait { return get[Waits](a, "%s/merges", web).Waits }
	push := func(strategy string) string {
		return work.Git("-c", "alias.say=!git push \"$@\" 2>&1 #", "say", "-o", "wait", "-o", "strategy="+strategy, "origin", "HEAD:refs/for/main")
	}

	push("merge")
	a.tell(change, "success")
	first := waits()[0]
	a.awaitCandidate(Waiting{Position: first.Position, Source: first.Source})
	contains(t, push("merge"), fmt.Sprintf("since position %d,", first.Position))
	equal(t, "the landing after a repeat", waits()[0].Position, first.Position)
	push("squash")
	equal(t, "another strategy replaces it", a.outcome(Waiting{Position: first.Position, Source: first.Source}).State, "dropped")

	a.testUntilIdle()
	contains(t, push("squash"), "has already landed on main, as "+a.value("main").String())
	equal(t, "the landings that then wait", len(waits()), 0)
}

// The log would refuse each step, and each refusal would call for another. Only the release of format 9 makes such a ref.
func TestARefWithACandidatesNameCostsNoEntries(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Program: testcluster.Release(t, wal.Format9)})
	a := caller{t, c.Servers[0], c.Token}
	root, change := a.create(), a.commit("change", "change", "x")
	a.commit("main", "ahead", "x")
	a.tell(change.ID, "success")
	const sameCommit = `, "committer": {"name": "ann", "email": "ann@example.com", "time": "2020-01-01T00:00:00Z"}`
	a.ok("PATCH "+web+"/settings", withQueue)
	candidate := a.awaitCandidate(a.enqueue("change", sameCommit))
	a.ok("DELETE "+web+"/merges/change", "")
	a.testUntilIdle()
	a.ok("PATCH "+web+"/settings", `{"protections": []}`)
	a.ok("POST "+web+"/refs", creating(wal.CandidateRef("main", candidate), root.ID))
	a.server.Stop()
	c.Program = testcluster.Program(t)
	a.server.Start()
	a.ok("PATCH "+web+"/settings", withQueue)

	w := a.enqueue("change", sameCommit)
	testcluster.Eventually(t, "a server names the ref, or logs a step", func() bool {
		return strings.Contains(a.server.Log(), "is in the way") || get[Waits](a, "%s/merges", web).Position > w.Position+8
	})
	contains(t, a.server.Log(), wal.CandidateRef("main", candidate))
	a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": %q, "old": "%s", "delete": true}]}`, wal.CandidateRef("main", candidate), root.ID))
	a.testUntilIdle()
	equal(t, "main", a.value("main"), candidate)
}
