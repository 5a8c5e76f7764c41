package api

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

const landingsOnly = `{"protections": [{"pattern": "main", "landings_only": true}]}`

// together sends n requests at once, and counts their statuses.
func together(n int, send func(i int) (int, string)) map[int]int {
	var (
		mu       sync.Mutex
		work     sync.WaitGroup
		statuses = map[int]int{}
	)
	for i := range n {
		work.Go(func() {
			status, _ := send(i)
			mu.Lock()
			defer mu.Unlock()
			statuses[status]++
		})
	}
	work.Wait()
	return statuses
}

// startStacking returns a repository whose commits are all landed, on a store so slow that those which race share a stack.
func startStacking(t *testing.T) caller {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.ok("PATCH "+web+"/settings", landingsOnly)
	c.Fault("slow,ops=put+swap,delay=100ms")
	return a
}

func TestOfCommitsThatNameOnePositionOneWritesAFile(t *testing.T) {
	a := startStacking(t)
	request := fmt.Sprintf("POST %s/commits?since=%d", web, get[Repo](a, web).Position)
	got := together(12, func(i int) (int, string) {
		// Every other one has a file to itself, so that some stack has several of the rivals.
		status, answer := a.try(request, commitBody("main", fmt.Sprint("file", i%2*i), fmt.Sprint(i)), keyHeader, fmt.Sprint(i))
		if status == http.StatusConflict && !strings.Contains(answer, `"overtaken":true`) {
			t.Errorf("got %s; want it to say that it was overtaken", answer)
		}
		return status, answer
	})
	equal(t, "the statuses", fmt.Sprint(got), fmt.Sprint(map[int]int{http.StatusCreated: 7, http.StatusConflict: 5}))
}

// Clients of the last release send these headers.
func TestPositionBindsWhateverHeadersComeWithIt(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	meant := a.commit("topic", "f", "meant")
	a.commit("topic", "f", "later")
	since := fmt.Sprint("?since=", meant.Position)
	headers := []string{"Kedge-May-Race", "true", "Kedge-Seen-At", time.Now().UTC().Format(http.TimeFormat)}
	moved := a.fails("moved", "POST "+web+"/merges"+since, `{"source": "topic", "target": "main"}`, headers...)
	equal(t, "the source that was meant", moved.Source, meant.ID.String())
	a.fails(CodeConflict, "POST "+web+"/commits"+since, commitBody("topic", "f", "x"), append(headers, keyHeader, "k")...)
	refused := a.fails(CodeConflict, "DELETE "+web+since, "", headers...)
	a.ok(fmt.Sprint("DELETE ", web, "?since=", refused.Position), "")
}

func TestPatchesThatRaceForAFileAllLand(t *testing.T) {
	a := startStacking(t)
	const n = 6
	lines := func(word string) (text string) {
		for i := range n {
			text += fmt.Sprint("above\n", word, i, "\nbelow\n")
		}
		return text
	}
	a.commit("main", "f", lines("old"))
	got := together(n+1, func(i int) (int, string) {
		i %= n // Two change the same line.
		patch := fmt.Sprintf("diff --git a/f b/f\n--- a/f\n+++ b/f\n@@ -%d,3 +%[1]d,3 @@\n above\n-old%d\n+new%[2]d\n below\n", 3*i+1, i)
		return a.try("POST "+web+"/commits", fmt.Sprintf(`{"branch": "main", "message": "m", "patch": %q}`, patch))
	})
	equal(t, "the statuses", fmt.Sprint(got), fmt.Sprint(map[int]int{http.StatusCreated: n, http.StatusConflict: 1}))
	equal(t, "the file", a.ok("GET "+web+"/files/f", ""), lines("new"))
}

func TestLandingOfPurgedContentIsRefusedAlone(t *testing.T) {
	a := startStacking(t)
	a.ok("POST "+web+"/purge", fmt.Sprintf(`{"objects": ["%s"]}`, hashtest.Sum(git.TypeBlob, []byte("0"))))
	got := together(6, func(i int) (int, string) {
		return a.try("POST "+web+"/commits", commitBody("main", fmt.Sprint("file", i), fmt.Sprint(i)))
	})
	equal(t, "the statuses", fmt.Sprint(got), fmt.Sprint(map[int]int{http.StatusCreated: 5, http.StatusUnprocessableEntity: 1}))
}

func TestRestoreMeetsTheRepositorysSizeLimits(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	a.commit("main", "large", strings.Repeat("x", 5000))
	bundle := a.ok("GET "+web+"/bundle", "")
	a.ok("PUT repos/acme/small", `{"settings": {"max_object_bytes": 2000}}`)
	a.fails("refused", "PUT repos/acme/small/bundle", bundle)
	a.ok("PATCH repos/acme/small/settings", `{"max_object_bytes": 6000}`)
	a.ok("PUT repos/acme/small/bundle", bundle)
}

func TestOptionsAndNewLogsAreChargedFor(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	first := a.create()
	a.commit("topic", "f", "x")
	noCreate := a.narrowed(`{"no_create": true}`)
	noCreate.fails(codeForbidden, "POST repos/acme/typo/commits", commitBody("main", "f", "x"), keyHeader, "k")

	small := call[Token](a, "POST tokens", `{}`)
	a.ok("PATCH limits", fmt.Sprintf(`{"account": "token:%s", "limits": {"bytes": 1000}}`, small.ID))
	limited := a.with(small.Token)
	options := fmt.Sprintf(`"options": [%q]}`, strings.Repeat("o", 1001))
	for _, r := range [][2]string{
		{"POST " + web + "/refs", fmt.Sprintf(`{"updates": [{"ref": "new", "new": "%s"}], `, first.ID) + options},
		{"POST " + web + "/merges", `{"source": "topic", "target": "main", ` + options},
		{"POST " + web + "/merges", `{"source": "topic", "target": "main", "wait_for_checks": true, ` + options},
		{"POST repos/acme/typo/commits", `{"branch": "main", "message": "m", "idempotency_key": "k"}`},
		{"POST repos/acme/typo/skip", `{}`},
	} {
		limited.fails(CodeOverLimit, r[0], r[1])
	}
	equal(t, "the position of the unused name", a.fails("not_found", "GET repos/acme/typo", "").Position, 0)
	limited.ok("POST "+web+"/merges", `{"source": "topic", "target": "main"}`)
}

func TestRightToLandNamesOneBranchAndStoresNothing(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	for _, branch := range []string{"maintenance", "release/1", "topic"} {
		a.commit(branch, branch, "x")
	}
	agent := a.narrowed(`{"ref_prefixes": ["refs/for/main", "refs/for/release/"]}`)
	merge := func(target string) string { return fmt.Sprintf(`{"source": "topic", "target": %q}`, target) }
	agent.fails(codeForbidden, "POST "+web+"/merges", merge("maintenance"))
	agent.fails(codeForbidden, "POST tokens", `{"ref_prefixes": ["refs/for/maintenance"]}`)
	agent.fails("refused", "POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "refs/for/main", "new": "%s"}]}`, a.value("main")))
	agent.fails("refused", "POST "+web+"/commits", commitBody("refs/for/main", "f", "x"))
	agent.ok("POST "+web+"/merges", merge("main"))
	agent.ok("POST "+web+"/merges", merge("release/1"))
}

func TestUndatedChangeThatCouldBeLateDropsNoCommits(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	first := a.create()
	create := fmt.Sprintf(`{"updates": [{"ref": "x", "new": "%s"}]}`, first.ID)
	remove := fmt.Sprintf(`{"updates": [{"ref": "x", "old": "%s", "delete": true}]}`, first.ID)
	const refs = "POST " + web + "/refs"
	a.ok(refs, create)
	a.ok(refs, remove)
	a.ok(refs, create)
	refusal := a.fails(CodeConflict, refs, remove)
	a.ok(fmt.Sprint(refs, "?since=", refusal.Position), remove)
	a.ok(refs, create)
	a.ok(refs, remove, keyHeader, "k")
}

func TestMergeLandsNoOtherSourceThanItsPositionHad(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	const squash = `{"source": "fix", "target": "main", "strategy": "squash"}`
	other := a.commit("other", "wip", "x")
	early := fmt.Sprint("POST ", web, "/merges?since=", other.Position)
	a.commit("fix", "a", "1")
	a.ok(early, squash)
	a.commit("fix", "wip", "unfinished")
	a.fails("moved", early, squash)

	a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "refs/tags/fix", "new": "%s"}]}`, other.ID))
	last := a.commit("fix", "b", "2")
	a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "refs/heads/fix", "old": "%s", "delete": true}]}`, last.ID))
	a.fails("moved", fmt.Sprint("POST ", web, "/merges?since=", last.Position), squash)
}

// mergeFromAFork returns a request that names a position, its body, and a way to add a commit to its source.
func mergeFromAFork(a caller) (request, body string, gain func(path string)) {
	a.create()
	a.ok("POST "+web+"/forks", `{"name": "acme/fork"}`)
	gain = func(path string) {
		a.ok("POST "+strings.Replace(web, "web", "fork", 1)+"/commits", commitBody("fix", path, "x"))
	}
	gain("meant")
	since := a.commit("main", "f", "x").Position
	return fmt.Sprint("POST ", web, "/merges?since=", since), `{"source": "fix", "source_repo": "acme/fork", "target": "main", "strategy": "squash"}`, gain
}

func TestCopyOfAMergeFromAForkLandsNoLaterCommit(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	request, body, gain := mergeFromAFork(a)
	landed := call[Committed](a, request, body)
	gain("unfinished")
	a.fails("moved", request, body)
	a.fails("moved", request, body, sourcePositionHeader, fmt.Sprint(get[Repo](a, "%s", strings.Replace(web, "web", "fork", 1)).Position))
	a.fails("refused", fmt.Sprint("POST ", web, "/merges?since=", landed.Position), body) // It is not late, but builds on what has landed.
}

// A merge that names a fork's branch, and no position of the fork, has asked for whatever that has when it arrives.
func TestHeldMergeFromAForkLandsWhatItNames(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	request, body, gain := mergeFromAFork(a)
	meant := get[RefAt](a, "repos/acme/fork/refs/fix").ID
	gain("later")
	a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "pinned", "new": "%s"}]}`, a.value("main")))

	a.ok(request, body)
	a.ok("GET "+web+"/files/later", "")
	a.ok("POST "+web+"/merges", strings.NewReplacer("fix", meant.String(), "main", "pinned").Replace(body))
	a.ok("GET "+web+"/files/meant?ref=pinned", "")
	a.fails("not_found", "GET "+web+"/files/later?ref=pinned", "")
}

func TestMergeLandsNoRefThatHasTakenItsSourcesName(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	a.create()
	meant := a.commit("meant", "a", "x")
	a.commit("other", "b", "x")
	a.ok("POST "+web+"/refs", fmt.Sprintf(`{"updates": [{"ref": "refs/tags/v1", "new": "%s"}]}`, meant.ID))
	a.ok("PATCH "+web+"/settings", `{"default_branch": "meant"}`)
	request := fmt.Sprint("POST ", web, "/merges?since=", get[Repo](a, web).Position)
	short := meant.ID.String()[:10]
	a.commit("v1", "c", "x")
	a.commit(short, "d", "x")
	a.ok("PATCH "+web+"/settings", `{"default_branch": "other"}`)
	for _, source := range []string{"v1", short, "HEAD"} {
		a.fails("moved", request, fmt.Sprintf(`{"source": %q, "target": "main"}`, source))
	}
	equal(t, "the source that was meant", a.fails("moved", request, `{"source": "v1", "target": "main"}`).Source, meant.ID.String())
}

func TestCopyOfAMergeLandsNothingOfALaterFork(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	request, body, gain := mergeFromAFork(a)
	a.ok(request, body)
	a.ok("DELETE repos/acme/fork", "")
	a.ok("POST "+web+"/forks", `{"name": "acme/fork"}`)
	gain("unfinished")
	a.fails("moved", request, body)
	a.ok(fmt.Sprint("POST ", web, "/merges?since=", get[Repo](a, web).Position), body)
}

func TestCopyOfAMergeFromAForksAncestorLandsNoLaterCommit(t *testing.T) {
	_, admins := start(t, 1)
	a := admins[0]
	request, body, _ := mergeFromAFork(a)
	body = strings.Replace(body, "fix", "next~1", 1)
	a.ok("POST repos/acme/fork/commits", `{"branch": "next", "base": "fix", "message": "m", "files": [{"path": "unfinished", "content": "x"}]}`)
	landed := call[Committed](a, request, body)
	a.ok("POST repos/acme/fork/commits", commitBody("next", "more", "x"))
	a.fails("moved", request, body)
	equal(t, "main", a.value("main"), landed.ID)
}
