package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/access"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestCommitIsTheOneGitWouldMake(t *testing.T) {
	c, admins := start(t, 2)
	r, a := c.Init(t), admins[0]
	old := r.Commit(map[string]string{"keep": "1", "gone/only": "2", "swap": "3", "dir/a": "4", "dir/b": "5"})
	r.Git("push", c.Servers[0].Remote("acme/web"), "main")
	made := call[Committed](a, "POST "+web+"/commits", fmt.Sprintf(`{
		"branch": "main", "old": "%s", "message": "work",
		"author": {"name": "Ann", "email": "ann@example.com", "time": "2020-01-02T03:04:05+01:00"},
		"files": [
			{"path": "swap/inner", "content": "6"}, {"path": "swap", "delete": true},
			{"path": "gone/only", "delete": true}, {"path": "dir.txt", "content": ""},
			{"path": "dir/b", "content_base64": "AAE=", "mode": "100755"}]}`, old))

	r.Git("rm", "-q", "swap", "gone/only")
	r.Commit(map[string]string{"swap/inner": "6", "dir.txt": "", "dir/b": "\x00\x01"})
	r.Git("update-index", "--chmod=+x", "dir/b")
	for _, who := range []string{"GIT_AUTHOR", "GIT_COMMITTER"} {
		r.Env = append(r.Env, who+"_NAME=Ann", who+"_EMAIL=ann@example.com", who+"_DATE=2020-01-02T03:04:05+01:00")
	}
	equal(t, "id", made.ID.String(), r.Git("commit-tree", "-p", old.String(), "-m", "work", r.Git("write-tree")))
	clone := c.Clone(t, c.Servers[1].Remote("acme/web"))
	clone.Git("fsck", "--strict")
	equal(t, "cloned", clone.ID("HEAD"), made.ID)

	branched := a.commit("topic", "new", "1")
	equal(t, "a new branch's parent", get[CommitAt](a, web+"/commits/topic").Parents[0], made.ID)
	for _, path := range []string{".git/config", "a/../b", "/a", "a//b", "keep/under", "dir"} {
		a.fails("refused", "POST "+web+"/commits", commitBody("main", path, "x"))
	}
	a.fails("refused", "POST "+web+"/commits", `{"branch": "main", "message": "m", "files": [{"path": "none", "delete": true}]}`)
	a.fails("refused", "POST "+web+"/commits", `{"branch": "main", "message": "m", "author": {"name": "a\nparent"}}`)
	a.fails("invalid", "POST "+web+"/commits", `{"branch": "main", "message": "m", "files": [{"path": "keep"}]}`)
	a.fails("invalid", "POST "+web+"/commits", `{"branch": "main", "message": "m", "expected": "misspelled"}`)
	a.fails("not_found", "POST repos/acme/none/commits", commitBody("main", "a", "1"))
	equal(t, "position", get[Repo](a, web).Position, branched.Position)
	a.fails("moved", "POST "+web+"/commits", fmt.Sprintf(`{"branch": "main", "message": "m", "old": "%s"}`, old))
}

func TestRacingCommitsAllLand(t *testing.T) {
	_, admins := start(t, 2)
	admins[0].create()
	var writers sync.WaitGroup
	for i := range 8 {
		writers.Go(func() {
			admins[i%2].try("POST "+web+"/commits", commitBody("main", fmt.Sprint(i), "1"), "Idempotency-Key", fmt.Sprint(i))
		})
	}
	writers.Wait()
	equal(t, "files", len(get[Tree](admins[0], web+"/tree").Entries), 9)
}

func TestRefsChangeTogetherOrNotAtAll(t *testing.T) {
	_, admins := start(t, 2)
	a := admins[0]
	first, second := a.create().ID, a.commit("main", "a", "1").ID
	update := func(old any) string {
		return fmt.Sprintf(`{"updates": [{"ref": "new", "new": "%s"}, {"ref": "main", "old": "%s", "new": "%[1]s", "force": true}]}`, first, old)
	}
	equal(t, "the ref at fault", a.fails("moved", "POST "+web+"/refs", update(first)).Ref, "refs/heads/main")
	admins[1].fails("not_found", "GET "+web+"/refs/new", "")
	a.ok("POST "+web+"/refs", update(second))
	equal(t, "new", admins[1].value("new"), first)
	equal(t, "main", admins[1].value("main"), first)
	a.fails("invalid", "POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "new", "old": "%s"}]}`, first))
	a.fails("conflict", "POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "new/under", "new": "%s"}]}`, first))
}

func TestCommitFromAStaleBaseOverwritesNothing(t *testing.T) {
	_, admins := start(t, 1)
	a, commits := admins[0], "POST "+web+"/commits"
	a.create()
	body := func(base any, files ...string) string {
		return fmt.Sprintf(`{"branch": "main", "base": "%s", "message": "m", "files": [%s]}`, base, strings.Join(files, ","))
	}
	write := func(path string) string { return fmt.Sprintf(`{"path": %q, "content": "1"}`, path) }
	remove := func(path string) string { return fmt.Sprintf(`{"path": %q, "delete": true}`, path) }
	base := call[Committed](a, commits, body("main",
		write("dir/edited"), write("dir/kept"), write("mode"), write("gone"), write("was-file"), write("was-folder/a"))).ID
	tip := call[Committed](a, commits, body(base,
		`{"path": "dir/edited", "content": "2"}`, `{"path": "mode", "content": "1", "mode": "100755"}`, remove("gone"),
		write("added"), remove("was-file"), write("was-file/a"), remove("was-folder"), write("was-folder"))).ID

	for _, path := range []string{"dir/edited", "dir", "mode", "gone", "added", "added/a", "was-file", "was-file/b", "was-folder/a", "was-folder/b"} {
		for _, edit := range []string{write(path), remove(path)} {
			e := a.fails("conflict", commits, body(base, write("README"), edit))
			equal(t, edit, strings.Join(e.Paths, " "), path)
		}
	}
	a.fails("conflict", commits, fmt.Sprintf(`{"branch": "main", "old": "%s", "base": "%s", "message": "m", "files": [%s]}`, tip, base, write("gone")))
	a.fails("not_found", commits, body(hashtest.Hex("1"), write("new")))
	equal(t, "main", a.value("main"), tip)

	a.ok(commits, body(base, remove("dir/kept"), write("dir/new"), write("README")))
	equal(t, "the parent", get[CommitAt](a, web+"/commits/main").Parents[0], tip)
	equal(t, "the other's edit", a.ok("GET "+web+"/files/dir/edited", ""), "2")
}

func TestRefMovesOnlyForwardUnlessForced(t *testing.T) {
	_, admins := start(t, 1)
	a, refs := admins[0], "POST "+web+"/refs"
	first, second := a.create().ID, a.commit("main", "a", "1").ID
	move := func(ref string, from, to any, force bool) string {
		return fmt.Sprintf(`{"updates": [{"ref": %q, "old": "%s", "new": "%s", "force": %t}]}`, ref, from, to, force)
	}
	equal(t, "the ref at fault", a.fails("needs_force", refs, move("main", second, first, false)).Ref, "refs/heads/main")
	a.ok(refs, move("main", second, first, true))
	a.fails("moved", refs, move("main", second, first, true))
	a.ok(refs, move("main", first, second, false))

	a.ok(refs, fmt.Sprintf(`{"updates": [{"ref": "refs/tags/v1", "new": "%s"}]}`, first))
	a.fails("needs_force", refs, move("refs/tags/v1", first, second, false))
	a.fails("needs_force", "POST "+web+"/commits", commitBody("refs/tags/v1", "a", "2"))
	a.ok(refs, move("refs/tags/v1", first, second, true))
	a.ok(refs, fmt.Sprintf(`{"updates": [{"ref": "refs/tags/v1", "old": "%s", "delete": true}]}`, second))
}

func TestNoParameterIsIgnored(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	created := a.create()
	refused := func(why, request string, headers ...string) {
		t.Helper()
		if e := a.fails("invalid", request, "", headers...); !strings.Contains(e.Message, why) {
			t.Errorf("%s: %s", request, e.Message)
		}
	}
	for _, r := range routes {
		request := r.request("acme/web")
		refused("unknown query parameter", request+"?branch=main")
		refused("unknown query parameter", request+"?"+keyHeader+"=k")
		refused("malformed query", request+"?at=1;x")
		for name := range strings.FieldsSeq(r.parameters) {
			if name != keyHeader && !slices.Contains(mayRepeat, name) {
				refused("more than once", request+"?"+name+"=1&"+name+"=1")
			}
		}
		if r.method != "GET" && !strings.Contains(r.parameters, keyHeader) {
			refused(keyHeader, request, keyHeader, "k")
		}
	}
	refused("dry_run", "POST "+web+"/gc?dry_run=yes")
	refused("order", "GET "+web+"/events?order=newest")
	refused("limit", "GET "+web+"/refs?limit=all")
	equal(t, "position", get[Repo](a, web).Position, created.Position)
}

func TestBodyThatDecodingWouldChangeIsRefused(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	created := a.create()
	for _, files := range []string{
		`[{"path": "a", "content": "caf` + "\xe9" + `"}]`,
		`[{"path": "a", "content": "caf\udce9"}]`,
		`[{"path": "caf\udce9", "content": "1"}]`,
		`[{"path": "a", "content": "1"}], "files": [{"path": "b", "content": "2"}]`,
		`[]}], "files": [{"path": "b", "content": "2"}]`,
	} {
		a.fails("invalid", "POST "+web+"/commits", `{"branch": "main", "message": "m", "files": `+files+`}`)
	}
	equal(t, "position", get[Repo](a, web).Position, created.Position)
	a.ok("POST "+web+"/commits", `{"branch": "main", "message": "m", "files": [{"path": "a", "content": "é\ud83d\ude00\ufffd"}]}`)
	equal(t, "content", a.ok("GET "+web+"/files/a", ""), "é\U0001f600\ufffd")
}

func TestTokenWithAViewCannotRenameTheDefaultBranch(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	rename := fmt.Sprintf(`{"updates": [{"ref": "main", "old": "%s", "delete": true}, {"ref": "agents/a", "new": "%[1]s"}]}`, a.create().ID)
	a.with(c.Mint(auth.Grant{Access: auth.Admin, View: "agents/"})).fails("protected", "POST "+web+"/refs", rename)
	a.ok("POST "+web+"/refs", rename)
}

func TestIdempotencyKeyGetsItsFirstAnswer(t *testing.T) {
	c, admins := start(t, 2)
	a, b := admins[0], admins[1]
	first := a.create().ID
	commits, body := "POST "+web+"/commits", commitBody("topic", "a", "1")

	var racers sync.WaitGroup
	answers := make([]string, 8)
	for i := range answers {
		racers.Go(func() { _, answers[i] = admins[i%2].try(commits, body, "Idempotency-Key", "k") })
	}
	racers.Wait()
	for _, answer := range answers {
		equal(t, "a racer's answer", answer, answers[0])
	}
	equal(t, "commits", len(get[Commits](a, web+"/commits?ref=topic").Commits), 2)

	// A refusal stands too, even once the request would succeed.
	refs := "POST " + web + "/refs"
	recreate := fmt.Sprintf(`{"idempotency_key": "r", "updates": [{"ref": "topic", "new": "%s"}]}`, first)
	refused := *a.fails("moved", refs, recreate)
	a.ok(refs, fmt.Sprintf(`{"updates": [{"ref": "topic", "old": "%s", "delete": true}]}`, a.value("topic")))
	unstored := fmt.Sprintf(`{"idempotency_key": "u", "branch": "main", "old": "%040d", "message": "m"}`, 1)
	refusedUnstored := *a.fails("moved", commits, unstored)
	a.ok(commits, commitBody("later", "a", "1"))
	a.collect(web)
	loseEverything(c)
	equal(t, "the refusal of a value that is not stored", fmt.Sprint(*b.fails("moved", commits, unstored)), fmt.Sprint(refusedUnstored))
	equal(t, "the repeated refusal", fmt.Sprint(*b.fails("moved", refs, recreate)), fmt.Sprint(refused))
	equal(t, "the repeat", b.ok(commits, body, "Idempotency-Key", "k"), answers[0])
	b.fails("not_found", "GET "+web+"/refs/topic", "")

	b.fails("key_reused", commits, commitBody("topic", "a", "2"), "Idempotency-Key", "k")
	b.with(c.Mint(auth.Grant{Subject: "bob"})).ok(commits, body, "Idempotency-Key", "k")
	b.value("topic")
}

func TestEveryRefusalIsTheKeysAnswer(t *testing.T) {
	c, admins := start(t, 2)
	a, b := admins[0], admins[1]
	commits, refs := "POST "+web+"/commits", "POST "+web+"/refs"
	type attempt struct{ request, body, answer string }
	var attempts []attempt
	refused := func(code, request, body string) {
		t.Helper()
		key := fmt.Sprint(len(attempts))
		_, answer := a.try(request, body, keyHeader, key)
		if e := a.fails(code, request, body, keyHeader, key); e.Position == 0 {
			t.Errorf("the refusal of %s has no place in the log", body)
		}
		attempts = append(attempts, attempt{request, body, answer})
	}
	repeatAll := func(when string) {
		t.Helper()
		for i, first := range attempts {
			_, answer := b.try(first.request, first.body, keyHeader, fmt.Sprint(i))
			equal(t, when, answer, first.answer)
		}
	}
	refused("not_found", commits, commitBody("early", "a", "1"))
	a.collect(web) // This must not purge a log that has only just answered a key.
	base := a.create().ID
	tip := a.commit("main", "README", "changed").ID
	a.ok("PATCH "+web+"/settings", `{"max_object_bytes": 1000}`)
	r := c.Init(t)
	unpushed := r.Commit(map[string]string{"a": "1"})

	refused("not_found", commits, `{"branch": "new", "base": "later", "message": "m"}`)
	refused("conflict", commits, fmt.Sprintf(`{"branch": "main", "base": "%s", "message": "m", "files": [{"path": "README", "content": ""}]}`, base))
	refused("refused", commits, `{"branch": "main", "message": "m", "files": [{"path": "later", "delete": true}]}`)
	refused("refused", commits, commitBody("main", "large", strings.Repeat("x", 2000)))
	refused("refused", refs, fmt.Sprintf(`{"updates": [{"ref": "new", "new": "%s"}]}`, unpushed))
	refused("needs_force", refs, fmt.Sprintf(`{"updates": [{"ref": "main", "old": "%s", "new": "%s"}]}`, tip, base))

	a.ok("PATCH "+web+"/settings", `{"max_object_bytes": 0}`)
	r.Git("push", c.Servers[0].Remote("acme/web"), "main:later")
	a.commit("main", "README", "hello\n")
	a.commit("main", "later", "1")
	repeatAll("once the causes are gone")

	body := commitBody("accepted", "a", "1")
	attempts = append(attempts, attempt{commits, body, a.ok(commits, body, keyHeader, fmt.Sprint(len(attempts)))})
	a.ok("DELETE "+web, "")
	repeatAll("after a deletion")
	a.create()
	a.collect(web)
	loseEverything(c)
	repeatAll("in the next repository of the name")
	equal(t, "its refs", len(get[Refs](a, web+"/refs").Refs), 1)
	a.fails("invalid", commits, `{"branch": "main", "message": "m", "idempotency_key": "a"}`, keyHeader, "b")
}

func TestKeysBelongToAnAgentAcrossItsTokens(t *testing.T) {
	_, admins := start(t, 1)
	root := admins[0]
	root.create()
	mint := func(from caller, scope string) caller {
		return from.with(call[Token](from, "POST tokens", scope).Token)
	}
	commit := func(who caller) Committed {
		return call[Committed](who, "POST "+web+"/commits", commitBody("agent/1/x", "a", "1"), keyHeader, "job-7")
	}
	seen := map[Committed]bool{commit(root): true}
	for _, scope := range []string{
		`{"agent": "one"}`, `{"agent": "two"}`, `{"ref_prefixes": ["refs/heads/agent/"]}`, `{"ref_prefixes": ["refs/heads/agent/1/"]}`,
	} {
		first := commit(mint(root, scope))
		if seen[first] {
			t.Errorf("%s got another's answer", scope)
		}
		seen[first] = true
		equal(t, "the answer to a fresh token for "+scope, commit(mint(root, scope)), first)
	}
	if seen[commit(mint(mint(root, `{"agent": "one"}`), `{"agent": "two"}`))] {
		t.Error("an agent took its sibling's name")
	}
}

func TestKeysAreRefusedRatherThanForgotten(t *testing.T) {
	_, admins := start(t, 1)
	root, commits := admins[0], "POST "+web+"/commits"
	mint := func(from caller, scope string) caller {
		return from.with(call[Token](from, "POST tokens", scope).Token)
	}
	// A conflict over many long paths makes a large receipt, so a few hundred fill the room.
	var files []string
	for i := range 40 {
		files = append(files, fmt.Sprintf(`{"path": "%d%s", "content": ""}`, i, strings.Repeat("&", 200)))
	}
	body := fmt.Sprintf(`{"branch": "main", "base": "%s", "message": "m", "files": [%s]}`, root.create().ID, strings.Join(files, ","))
	team := root
	for range auth.MaxParents - 1 {
		team = mint(team, "{}")
	}
	flooder, sibling := mint(team, `{"agent": "flooder"}`), mint(team, `{"agent": "sibling"}`)
	first := flooder.ok(commits, body, keyHeader, "first")
	for i, status := 0, http.StatusConflict; status == http.StatusConflict; i++ {
		if i == 1000 {
			t.Fatal("there is no end to the room for keys")
		}
		status, _ = flooder.try(commits, body, keyHeader, fmt.Sprint(i))
	}
	flooder.fails("too_many_keys", commits, body, keyHeader, "last")
	equal(t, "the first key's answer", flooder.ok(commits, body, keyHeader, "first"), first)
	sibling.fails("conflict", commits, body, keyHeader, "last")
	team.fails("conflict", commits, body, keyHeader, "last")
}

func TestOneOwnersKeysTakeOnlyAShareOfAServersMemory(t *testing.T) {
	_, admins := start(t, 1, "--memory=256MiB")
	a, commits, small := admins[0], "POST "+web+"/commits", commitBody("main", "a", "1")
	files := make([]string, 40)
	for i := range files {
		files[i] = fmt.Sprintf(`{"path": "%d%s", "content": ""}`, i, strings.Repeat("&", 200))
	}
	base := a.create()
	large := fmt.Sprintf(`{"branch": "main", "base": "%s", "message": "m", "files": [%s]}`, base.ID, strings.Join(files, ","))
	a.watch("", base.Position) // An idle replica of this weight would be dropped, and its room be free.
	a.ok("PUT repos/acme/other", "")
	a.ok("PUT repos/acme2/web", "")
	first := a.ok(commits, large, keyHeader, "first")
	for i, status := 0, http.StatusConflict; status == http.StatusConflict; i++ {
		if i == 1000 {
			t.Fatal("there is no end to the room for keys")
		}
		status, _ = a.try(commits, large, keyHeader, fmt.Sprint(i))
	}
	for _, repo := range []string{"repos/acme/other", "repos/acme/missing", web} {
		refused := a.fails("too_many_keys", "POST "+repo+"/commits", small, keyHeader, "last")
		equal(t, "the position of the refusal in "+repo, refused.Position, 0)
	}
	equal(t, "the first key's answer", a.ok(commits, large, keyHeader, "first"), first)
	a.fails("conflict", commits, large, keyHeader, "0")
	a.ok(commits, small)
	a.ok("POST repos/acme2/web/commits", small, keyHeader, "last")
}

func TestMintingGainsNoRoomForKeys(t *testing.T) {
	of := func(subject string, line ...string) []wal.Account {
		return access.AccountsOf(&auth.Grant{Subject: subject, Parents: line[:len(line)-1], ID: line[len(line)-1]})
	}
	agent := of("platform", "root", "agent")
	for shared, other := range [][]wal.Account{
		of("bob", "root", "agent"), of("platform", "another"), of("platform", "root", "sibling"), of("platform", "root", "agent", "child"),
	} {
		if !slices.Equal(agent[:shared], other[:shared]) || agent[shared] == other[shared] {
			t.Errorf("%x and %x should share just %d accounts", agent, other, shared)
		}
	}
}

func TestUnknownOutcomeIsSaidToBeUnknown(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	commits, body := "POST "+web+"/commits", commitBody("main", "a", "1")
	held := c.Fault("hold,ops=swap,key=index/acme/")
	a.fails(CodeUnknown, commits, body, "Idempotency-Key", "k")
	held.End()
	made := call[Committed](a, commits, body, "Idempotency-Key", "k")
	equal(t, "main", a.value("main"), made.ID)
	equal(t, "commits", len(get[Commits](a, web+"/commits").Commits), 2)
}

func TestRepositoriesAreCreatedListedAndDeleted(t *testing.T) {
	c, admins := start(t, 2)
	a, b := admins[0], admins[1]
	for _, name := range []string{"acme/a", "acme/b", "acme/c", "acme/d", "acme/web", "other/a", "other/b"} {
		a.ok("POST repos", fmt.Sprintf(`{"name": %q}`, name))
	}
	b.fails("exists", "PUT repos/acme/a", "")
	b.fails("invalid", "POST repos", `{"name": "no-owner"}`)
	b.fails("not_found", "DELETE repos/acme/none", "")
	b.collect("repos/acme/a")
	b.collect("repos/acme/b")
	for _, name := range []string{"b", "c", "d"} {
		b.ok("DELETE repos/acme/"+name, "")
	}
	a.fails("not_found", "GET repos/acme/c", "")
	r := c.Init(t)
	r.Commit(map[string]string{"a": "1"})
	r.Git("push", c.Servers[0].Remote("acme/d"), "main")

	limited := a.with(c.Mint(auth.Grant{Access: auth.Read, Repos: []string{"other/b", "acme/*", "acme/a", "other/none"}}))
	var names []string
	for after, more := "", true; more; more = after != "" {
		page := get[Repos](limited, "repos?limit=2&after=%s", after)
		for _, repo := range page.Repos {
			names = append(names, string(repo.Name))
		}
		after = page.Next
	}
	equal(t, "names", strings.Join(names, " "), "acme/a acme/d acme/web other/b")
}

func TestPolicyAppliesToLaterPushes(t *testing.T) {
	c, admins := start(t, 2)
	a, settings := admins[0], "PATCH "+web+"/settings"
	a.create()
	a.commit("main", "a", "1")
	a.commit("agent/old", "a", "2")
	ann := c.Clone(t, c.Servers[1].Remote("acme/web"))
	first := call[SettingsAt](a, settings, `{"protections": [
		{"pattern": "main", "no_force": true, "no_delete": true}, {"pattern": "release/*", "writers": ["bob"]}]}`)
	ann.Fails("force-pushes are not allowed", "push", "-f", "origin", "main~:main")
	ann.Fails("may not be deleted", "push", "origin", ":main")
	a.fails("protected", "POST "+web+"/commits", commitBody("release/1", "a", "2"))
	a.with(c.Mint(auth.Grant{Subject: "bob"})).commit("release/1", "a", "2")

	next := call[SettingsAt](a, settings, `{"protections": [{"pattern": "main"}], "max_object_bytes": 1000, "default_branch": "release/1"}`)
	equal(t, "a replaced rule", next.Protections[0].NoForce, false)
	ann.Git("push", "-f", "origin", "main~:main")
	a.fails("refused", "POST "+web+"/commits", commitBody("main", "a", strings.Repeat("x", 2000)))
	equal(t, "HEAD", ann.Listed("origin")["HEAD"], a.value("release/1").String())
	a.fails("conflict", settings, fmt.Sprintf(`{"revision": %d, "public_read": true}`, first.Revision))
	for _, bad := range []string{
		`{"public": true}`, `null`, `{"max_push_bytes": -1}`, `{"default_branch": "refs/tags/v1"}`,
		`{"protections": [{"pattern": "a*b"}]}`, `{"expiries": [{"prefix": "refs/tags/", "seconds": 1}]}`,
		`{"expiries": [{"prefix": "agent/"}]}`, `{"expiries": [{"seconds": 1}]}`,
	} {
		a.fails("invalid", settings, bad)
	}

	a.ok(settings, `{"expiries": [{"prefix": "agent/", "seconds": 1}]}`)
	testcluster.Eventually(t, "the branch has expired", func() bool {
		a.collect(web)
		return len(ann.Listed("origin")) == 3
	})
	equal(t, "who deleted it", get[Events](a, web+"/events?order=desc&limit=1").Events[0].Actor, "kedge")
}

func TestForkOutlivesItsParent(t *testing.T) {
	c, admins := start(t, 2, "--retain=1s")
	r, a, b := c.Init(t), admins[0], admins[1]
	r.Grow(2, 300, 40)
	r.Git("push", "--mirror", c.Servers[0].Remote("acme/web"))
	b.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
	b.fails("exists", "POST "+web+"/forks", `{"name": "ann/web"}`)
	equal(t, "parent", get[Repo](a, "repos/ann/web").Parent, "acme/web")
	own := call[Committed](a, "POST repos/ann/web/commits", commitBody("main", "own", "1"))
	equal(t, "the parent's main", a.value("main"), r.ID("main"))
	a.ok("POST repos/ann/web/forks", `{"name": "bob/web"}`)

	for _, repo := range []string{web, "repos/ann/web"} {
		a.ok("DELETE "+repo, "")
		testcluster.Eventually(t, "it is purged", func() bool {
			return strings.Contains(a.ok("POST "+repo+"/gc", ""), `"purged":true`)
		})
	}
	a.collect(web)
	loseEverything(c)
	clone := c.Clone(t, "--mirror", c.Servers[1].Remote("bob/web"))
	clone.Git("fsck", "--strict")
	equal(t, "main", clone.ID("main"), own.ID)
	equal(t, "tags", gitRefs(clone, "refs/tags"), gitRefs(r, "refs/tags"))
	equal(t, "repositories", len(get[Repos](a, "repos").Repos), 1)
}
