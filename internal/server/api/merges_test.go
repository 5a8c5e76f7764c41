package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const merges = "POST " + web + "/merges"

func TestMergesHaveKeysAndDryRuns(t *testing.T) {
	c, admins := start(t, 2)
	here, there := admins[0], admins[1]
	first := here.create()
	topic := here.commit("topic", "topic", "x")
	here.commit("clash", "README", "theirs\n")
	tip := here.commit("main", "README", "ours\n")

	dry := call[Mergeable](there, merges, `{"source": "topic", "target": "main", "dry_run": true}`, keyHeader, "k")
	equal(t, "main after a dry run", here.value("main"), tip.ID)
	there.fails("moved", merges, fmt.Sprintf(`{"source": "topic", "target": "main", "old": "%s"}`, first.ID))
	there.fails("needs_force", merges, `{"source": "topic", "target": "main", "strategy": "fast-forward"}`)
	there.fails("not_found", merges, `{"source": "none", "target": "main"}`)
	there.fails("invalid", merges, `{"source": "topic", "target": "refs/tags/v1"}`)

	const clash, land = `{"source": "clash", "target": "main"}`, `{"source": "topic", "target": "main", "options": ["why"]}`
	refused := there.fails("conflict", merges, clash, keyHeader, "clash")
	equal(t, "the paths", fmt.Sprint(refused.Status, refused.Paths), "409 [README]")
	landed := call[Committed](there, merges, land, keyHeader, "k")
	equal(t, "the tree", get[CommitAt](here, "%s/commits/main", web).Tree, dry.Tree)
	event := get[Events](here, "%s/events?after=%d", web, landed.Position-1).Events[0]
	equal(t, "the event", fmt.Sprint(event.Updates, event.Landings),
		fmt.Sprintf("[{refs/heads/main %s %s false []}] [{%s  %s %s %[2]s [why]}]", tip.ID, landed.ID, event.Actor, event.RequestName, topic.ID))

	here.commit("main", "README", "theirs\n")
	here.commit("topic", "topic", "later")
	loseEverything(c)
	equal(t, "a repeat", call[Committed](here, merges, land, keyHeader, "k"), landed)
	equal(t, "a refusal's repeat", fmt.Sprint(*here.fails("conflict", merges, clash, keyHeader, "clash")), fmt.Sprint(*refused))
	here.fails("key_reused", merges, clash, keyHeader, "k")
}

func TestMergeFromAFork(t *testing.T) {
	c, admins := start(t, 2)
	root := admins[0]
	root.create()
	root.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
	root.commit("main", "ours", "x")
	root.ok("POST repos/ann/web/commits", commitBody("main", "a/b", "first"))
	source := call[Committed](root, "POST repos/ann/web/commits", commitBody("main", "a/c", "second"))

	const body = `{"source": "main", "source_repo": "ann/web", "target": "main"}`
	root.with(c.Mint(auth.Grant{Repos: []string{"acme/web"}})).fails("forbidden", merges, body)
	root.fails("not_found", merges, fmt.Sprintf(`{"source": "%s", "target": "main"}`, source.ID))
	admins[1].ok(merges, body)
	root.ok("DELETE repos/ann/web", "")
	clone := c.Clone(t, c.Servers[0].Remote("acme/web"))
	equal(t, "the files", clone.Git("ls-files"), "README\na/b\na/c\nours")
	equal(t, "the second parent", clone.ID("HEAD^2"), source.ID)
}

// Of landings that clash only with each other, one wins, and the refusals touch nobody else in their stacks.
func TestConcurrentMerges(t *testing.T) {
	const agents = 24
	c, admins := start(t, 3)
	admins[0].create()
	var (
		group     sync.WaitGroup
		conflicts atomic.Int32
		answers   [agents][2]string
	)
	for i := range agents {
		path := fmt.Sprint("d/", i)
		if i%4 == 0 {
			path = "contested"
		}
		admins[0].commit(fmt.Sprint("topic/", i), path, fmt.Sprint(i))
	}
	for i := range 2 * agents {
		body := fmt.Sprintf(`{"source": "topic/%d", "target": "main", "strategy": "squash", "idempotency_key": "%[1]d"}`, i/2)
		group.Go(func() {
			var status int
			if status, answers[i/2][i%2] = admins[i%3].try(merges, body); status == http.StatusConflict {
				conflicts.Add(1)
			}
		})
	}
	group.Wait()
	for _, pair := range answers {
		equal(t, "a key's two answers", pair[0], pair[1])
	}
	equal(t, "the conflicts", conflicts.Load(), 2*(agents/4-1))
	equal(t, "the commits", c.Clone(t, c.Servers[0].Remote("acme/web")).Git("rev-list", "--count", "HEAD"), fmt.Sprint(1+agents*3/4+1))
}

func TestContendedCommitsAreLanded(t *testing.T) {
	const agents, each = 16, 5
	c, admins := start(t, 2)
	first := admins[0].create()
	var (
		group sync.WaitGroup
		ids   [agents * each]git.ID
	)
	for i := range agents {
		group.Go(func() {
			for n := range each {
				ids[i*each+n] = admins[i%2].commit("main", "shared", fmt.Sprint(i, " ", n)).ID
			}
		})
	}
	group.Wait()
	history := strings.Fields(c.Clone(t, c.Servers[0].Remote("acme/web")).Git("rev-list", first.ID.String()+"..HEAD"))
	lost := slices.ContainsFunc(ids[:], func(id git.ID) bool { return !slices.Contains(history, id.String()) })
	if lost || len(history) != len(ids) {
		t.Errorf("main has %d commits, want just the %d that were answered", len(history), len(ids))
	}
	if c.Servers[0].Metric("kedge_stacked_landings_total")+c.Servers[1].Metric("kedge_stacked_landings_total") == 0 {
		t.Error("want the commits that lost a race to be landed")
	}

	admins[0].ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "landings_only": true}]}`)
	tip := admins[1].commit("main", "other", "x")
	stale := fmt.Sprintf(`{"branch": "main", "message": "m", "old": "%s", "files": [{"path": "f", "content": ""}]}`, first.ID)
	admins[1].fails("moved", "POST "+web+"/commits", stale)
	admins[1].fails("refused", "POST "+web+"/commits", commitBody("main", ".git/config", "x"))
	admins[1].fails("protected", "POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "main", "old": "%s", "new": "%s", "force": true}]}`, tip.ID, first.ID))
}

func TestAKeyOutlastsTheForkThatItLanded(t *testing.T) {
	c, admins := start(t, 1)
	root := admins[0]
	root.create()
	root.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
	root.ok("POST repos/ann/web/commits", commitBody("main", "a", "x"))
	bot := root.with(c.Mint(auth.Grant{Repos: []string{"acme/web"}}))
	const body = `{"source": "main", "source_repo": "ann/web", "target": "main", "idempotency_key": "k"}`
	bot.fails("forbidden", merges, body)

	root.ok("PATCH repos/ann/web/settings", `{"public_read": true}`)
	landed := call[Committed](bot, merges, body)
	root.ok("DELETE repos/ann/web", "")
	equal(t, "a repeat", call[Committed](bot, merges, body), landed)
}

// Only branches take landings, so these must go on racing.
func TestCommitsRaceForARefThatIsNoBranch(t *testing.T) {
	_, admins := start(t, 2)
	admins[0].create()
	admins[0].commit("refs/notes/ci", "first", "x")
	var group sync.WaitGroup
	for i := range 6 {
		group.Go(func() {
			status, answer := admins[i%2].try("POST "+web+"/commits", commitBody("refs/notes/ci", fmt.Sprint(i), "x"))
			if status != http.StatusCreated {
				t.Errorf("want a commit, got %d %s", status, answer)
			}
		})
	}
	group.Wait()
}

// The files that it replaces are more than a landing may read, but it needs none of them.
func TestASmallCommitOverLargeFilesIsLanded(t *testing.T) {
	_, admins := start(t, 1)
	root := admins[0]
	root.create()
	root.commit("main", "large", strings.Repeat("x", 4<<20))
	var files []string
	for range 2 {
		var patch string
		for range 9 {
			name := fmt.Sprint(len(files))
			patch += fmt.Sprintf("diff --git a/large b/%s\ncopy from large\ncopy to %[1]s\n", name)
			files = append(files, fmt.Sprintf(`{"path": %q, "content": %[1]q}`, name))
		}
		root.ok("POST "+web+"/commits", fmt.Sprintf(`{"branch": "main", "message": "m", "patch": %q}`, patch))
	}
	root.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "landings_only": true}]}`)
	root.ok("POST "+web+"/commits", `{"branch": "main", "message": "m", "files": [`+strings.Join(files, ",")+`]}`)
}

// Even a pack of no objects is over such a limit, so the stack that logs a refusal must have none.
func TestLandingIsAnsweredUnderAnyLimitOnPushes(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("topic", "topic", "x")
	a.commit("main", "README", "ours\n")
	ahead := a.commit("ahead", "ahead", "x")
	a.ok("PATCH "+web+"/settings", `{"max_push_bytes": 1}`)
	a.fails("refused", merges, `{"source": "topic", "target": "main"}`)
	equal(t, "a landing that adds no object", call[Committed](a, merges, `{"source": "ahead", "target": "main"}`).ID, ahead.ID)
}

func TestAnySubjectCanBeTheDefaultAuthor(t *testing.T) {
	c, admins := start(t, 1)
	admins[0].create()
	for subject, name := range map[string]string{"Ann <ann@example.com>": "Ann ann@example.com", "<\n>": "Kedge"} {
		a := admins[0].with(c.Mint(auth.Grant{Subject: subject, Repos: []string{"*"}, Access: auth.Write}))
		topic := fmt.Sprint("topic", len(name))
		a.commit(topic, topic, "x")
		equal(t, "the author", get[CommitAt](a, "%s/commits/%s", web, topic).Author.Name, name)
		a.commit("main", "README", name)
		a.ok(merges, fmt.Sprintf(`{"source": %q, "target": "main"}`, topic))
		equal(t, "the committer", get[CommitAt](a, "%s/commits/main", web).Committer.Name, name)

		clone := c.Clone(t, testcluster.WithToken(a.server.Remote("acme/web"), a.token))
		clone.Commit(map[string]string{"pushed": name})
		clone.Git("push", "origin", "HEAD:refs/for/main")
		clone.Git("fsck", "--strict")
	}
}
