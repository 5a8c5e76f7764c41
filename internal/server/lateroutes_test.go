package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
	"kedge.dev/kedge/internal/log/wal"
)

// Every route that changes anything has a story here, or a reason to need none. A request names a position, and
// arrives after a newer change, for the first time or the second. Whatever else has happened, it must change nothing.

const revertTip = `{"commit": "{tip}", "target": "main"}`

type lateStory struct {
	// In target, {since} is the position of from, which defaults to the repository.
	from, target, body string
	// before, unless nil, comes before the position is read.
	before func(*scene)
	// newer is the change that the request must not undo, whether or not a copy of it has applied.
	newer func(*scene)
}

func (s *scene) call(method, path, body string) string {
	s.Helper()
	return s.do(s.other, method, s.expand(path), s.expand(body))
}

// force gives a branch a value, whatever it has.
func (s *scene) force(ref, to string) {
	s.Helper()
	var from string
	if answer, err := s.try(s.other, "GET", s.expand(apiRepo+"/refs/"+ref), ""); err == nil {
		from = idIn(answer)
	}
	s.move(ref, from, to)
}

func (s *scene) requireCheck() {
	s.configure(s.other, wal.Settings{Protections: []wal.Protection{{Pattern: "refs/heads/gated", Checks: []wal.RequiredCheck{{Name: "ci"}}}}})
}

func (s *scene) writeFile(branch, path, content string) string {
	return idIn(s.post("/commits", fmt.Sprintf(`{"branch": %q, "message": "m", "files": [{"path": %q, "content": %q}]}`, branch, path, content)))
}

func (s *scene) reportAs(subject, state string) {
	grant := s.grantFor(false)
	grant.Subject = subject
	admin := s.admin
	defer func() { s.admin = admin }()
	s.admin = must(s.keys.Mint(grant))
	s.post("/checks", `{"commit": "{first}", "name": "ci", "state": "`+state+`"}`)
}

const waitOnGated = `{"source": "topic", "target": "gated", "wait_for_checks": true}`

func withGate(s *scene) {
	s.move("gated", "", s.tip)
	s.requireCheck()
}

func lateStories() map[string]map[string]lateStory {
	const (
		repoRoute = " /api/v1/repos/{owner}/{name}"
		since     = "?since={since}"
		free      = "?free_since={since}"
		otherRepo = "/api/v1/repos/{other}"
		squash    = `{"source": "topic", "target": "main", "strategy": "squash"}`
		write     = `{"branch": "main", "message": "m", "files": [{"path": "d/f", "content": "late"}]`
		hook      = `"url": "http://127.0.0.1:1/"}`
		success   = `{"commit": "{first}", "name": "ci", "state": "success"}`
	)
	newCommit := func(s *scene) { s.writeFile("main", "d/f", "newer") }
	thereAndBack := func(s *scene) {
		s.force("main", s.first)
		s.force("main", s.tip)
	}
	otherComesAndGoes := func(s *scene) {
		_, _ = s.try(s.other, "PUT", s.expand(otherRepo), "") // A copy may have made it.
		s.call("DELETE", otherRepo, "")
	}
	hookComesAndGoes := func(path, body string) func(*scene) {
		return func(s *scene) { s.call("DELETE", path+"/"+idIn(s.call("POST", path, body)), "") }
	}
	limit := func(value string) func(*scene) {
		return func(s *scene) {
			s.call("PATCH", "/api/v1/limits", `{"account": "subject:{owner}", "limits": {"refs": `+value+`}}`)
		}
	}
	suspend := func(s *scene) { s.call("PATCH", "/api/v1/owners/{owner}", `{"suspended": true}`) }
	waits := func(newer func(*scene)) lateStory {
		return lateStory{"", apiRepo + "/merges" + since, waitOnGated, withGate, newer}
	}
	wait := func(s *scene) { s.post("/merges", waitOnGated) }
	gitPush := func(command string) string {
		return string(pktline.Appendf(nil, "%s\x00report-status", command)) + pktline.Flush
	}
	emptyPack := string((&compose.Pack{Hash: hashtest.Hash}).Bytes())
	zero := hashtest.None

	return map[string]map[string]lateStory{
		"POST /{owner}/{name}.git/git-receive-pack": {
			"creation": {"", "/{repo}.git/~{since}/git-receive-pack", gitPush(zero+" "+strings.Repeat("@", len(zero))+" refs/heads/new") + emptyPack, nil, func(s *scene) {
				s.force("new", s.first)
				s.force("new", "")
			}},
		},
		"POST /api/v1/repos":             {"": {otherRepo, "/api/v1/repos" + free, `{"name": "{other}"}`, nil, otherComesAndGoes}},
		"PUT" + repoRoute:                {"": {otherRepo, otherRepo + free, "", nil, otherComesAndGoes}},
		"POST" + repoRoute + "/forks":    {"": {otherRepo, apiRepo + "/forks" + free, `{"name": "{other}"}`, nil, otherComesAndGoes}},
		"POST" + repoRoute + "/undelete": {"": {otherRepo, otherRepo + "/undelete" + free, `{}`, otherComesAndGoes, otherComesAndGoes}},
		"DELETE" + repoRoute: {"": {"", apiRepo + since, "", nil, func(s *scene) {
			if s.isAbsent() {
				s.post("/undelete", "{}")
			}
			newCommit(s)
		}}},
		"PATCH" + repoRoute + "/settings": {"": {"", apiRepo + "/settings" + since, `{"list_all_on_push": true}`, nil, func(s *scene) {
			s.configure(s.other, wal.Settings{})
		}}},
		"POST" + repoRoute + "/refs": {
			"": {"", apiRepo + "/refs" + since, `{"updates": [{"ref": "main", "old": "{tip}", "new": "{first}", "force": true}]}`, nil, thereAndBack},
		},
		"POST" + repoRoute + "/commits": {
			"no key":   {"", apiRepo + "/commits" + since, write + "}", nil, newCommit},
			"with key": {"", apiRepo + "/commits" + since, write + `, "idempotency_key": "k"}`, nil, newCommit},
			"landed, with key": {"", apiRepo + "/commits" + since, write + `, "idempotency_key": "k"}`, nil, func(s *scene) {
				s.configure(s.other, wal.Settings{Protections: []wal.Protection{{Pattern: "refs/heads/main", LandingsOnly: true}}})
				newCommit(s)
				s.configure(s.other, wal.Settings{})
			}},
		},
		"POST" + repoRoute + "/reverts": {
			"target rewritten": {"", apiRepo + "/reverts" + since, revertTip, nil, thereAndBack},
			"brought back": {"", apiRepo + "/reverts" + since, revertTip, nil, func(s *scene) {
				s.post("/reverts", `{"commit": "`+idIn(s.post("/reverts", revertTip))+`", "target": "main"}`)
			}},
		},
		"POST" + repoRoute + "/merges": {
			"target rewritten": {"", apiRepo + "/merges" + since, squash, nil, thereAndBack},
			"source moved":     {"", apiRepo + "/merges" + since, squash, nil, func(s *scene) { s.writeFile("topic", "later", "x") }},
			"wait cancelled": waits(func(s *scene) {
				wait(s)
				s.call("DELETE", apiRepo+"/merges/topic", "")
			}),
			"wait dropped": waits(func(s *scene) {
				wait(s)
				topic := s.valueOf("topic")
				s.force("topic", s.first)
				s.force("topic", topic)
			}),
			"wait's target rewritten": waits(func(s *scene) {
				s.post("/checks", success)
				s.force("gated", s.first)
			}),
		},
		"DELETE" + repoRoute + "/merges/{ref...}": {"": {"", apiRepo + "/merges/topic" + since, "", func(s *scene) {
			withGate(s)
			wait(s)
		}, wait}},
		"PUT" + repoRoute + "/bundle": {"": {"", apiRepo + "/bundle" + since, bundleOfFirst, nil, newCommit}},
		"POST" + repoRoute + "/checks": {
			"own failure":       {"", apiRepo + "/checks" + since, success, nil, func(s *scene) { s.reportAs(owner, "failure") }},
			"another's failure": {"", apiRepo + "/checks" + since, success, nil, func(s *scene) { s.reportAs("other", "failure") }},
		},
		"POST" + repoRoute + "/hooks": {"": {"", apiRepo + "/hooks" + since, "{" + hook, nil, hookComesAndGoes(apiRepo+"/hooks", "{"+hook)}},
		"POST /api/v1/hooks": {
			"": {"/api/v1/hooks", "/api/v1/hooks" + since, `{"repos": "{owner}-none/*", ` + hook, nil, hookComesAndGoes("/api/v1/hooks", `{"repos": "{owner}-none/*", `+hook)},
		},
		"PATCH /api/v1/owners/{owner}": {
			"": {"/api/v1/owners/{owner}", "/api/v1/owners/{owner}" + since, `{"suspended": false}`, suspend, suspend},
		},
		"PATCH /api/v1/limits": {
			"changed": {"/api/v1/limits", "/api/v1/limits" + since, `{"account": "subject:{owner}", "limits": {"refs": 1}}`, nil, limit("1000")},
			"cleared": {"/api/v1/limits", "/api/v1/limits" + since, `{"account": "subject:{owner}", "limits": {"refs": 1}}`, limit("5"), limit("null")},
		},
	}
}

var harmlessIfLate = map[string]string{
	"POST /{owner}/{name}.git/git-upload-pack":         "reads",
	"POST /{owner}/{name}.git/active/git-upload-pack":  "reads",
	"POST /{owner}/{name}.git/info/lfs/objects/batch":  "reads",
	"PUT /{owner}/{name}.git/info/lfs/objects/{oid}":   "only adds content under its hash",
	"POST /api/v1/repos/{owner}/{name}/gc":             "takes only what the window has given up",
	"POST /api/v1/sweep":                               "takes only what the window has given up",
	"POST /api/v1/repos/{owner}/{name}/verify":         "reads",
	"POST /api/v1/repos/{owner}/{name}/purge":          "bans ids from the name for good, and is refused while a ref needs them",
	"POST /api/v1/repos/{owner}/{name}/skip":           "only leaves out positions",
	"POST /api/v1/repos/{owner}/{name}/bundle/consent": "names one restore's ticket",
	"DELETE /api/v1/repos/{owner}/{name}/hooks/{id}":   "names an id that is never used again",
	"DELETE /api/v1/repos/{owner}/{name}/dropped":      "names the position through which it forgets",
	"DELETE /api/v1/hooks/{id}":                        "names an id that is never used again",
	"POST /api/v1/tokens":                              "stores nothing",
	"POST /api/v1/tokens/revoke":                       "cannot be undone",
	"POST /-/sign-in":                                  "stores nothing",
	"POST /-/sign-out":                                 "stores nothing",
}

var afterTheNewerChange = map[string]func(*scene){
	"nothing":    func(*scene) {},
	"force-push": func(s *scene) { s.force("main", s.first) },
	"restore": func(s *scene) {
		bundle := s.call("GET", apiRepo+"/bundle", "")
		s.writeFile("mistake", "f", "x")
		s.do(s.other, "PUT", s.expand(apiRepo+"/bundle"), bundle)
	},
	"deletion": func(s *scene) { s.remove(s.other) },
	"reuse": func(s *scene) {
		s.remove(s.other)
		s.fill(s.other)
	},
}

var positionInAnswer = regexp.MustCompile(`"position":(\d+),?`)

// get returns even a refusal, less its position.
func (s *scene) get(path string) (answer, position string) {
	answer, err := s.try(s.other, "GET", s.expand(path), "")
	if err != nil {
		answer = err.Error()
	}
	position = "0"
	if found := positionInAnswer.FindStringSubmatch(answer); found != nil {
		position = found[1]
		answer = strings.Replace(answer, found[0], "", 1)
	}
	return answer, position
}

// allFacts is all that the routes with a story can change.
func (s *scene) allFacts() string {
	facts := []string{s.facts()}
	for _, path := range []string{apiRepo + "/refs", apiRepo + "/merges", apiRepo + "/checks?commit={first}", "/api/v1/hooks"} {
		answer, _ := s.get(path)
		facts = append(facts, answer)
	}
	var limits struct {
		Accounts map[string]struct{ Limits map[string]int }
	}
	must(0, json.Unmarshal([]byte(s.call("GET", "/api/v1/limits", "")), &limits))
	suspended := strings.Contains(s.call("GET", "/api/v1/owners/{owner}", ""), `"suspended":true`)
	return fmt.Sprint(facts, limits.Accounts["subject:"+s.name], suspended)
}

func (story lateStory) tell(s *scene, method string, twice bool, after func(*scene)) {
	if story.before != nil {
		story.before(s)
	}
	from := story.from
	if from == "" {
		from = apiRepo
	}
	_, position := s.get(from)
	target := s.expand(strings.ReplaceAll(story.target, "{since}", position))
	body := s.expand(strings.ReplaceAll(story.body, strings.Repeat("@", len(s.tip)), s.tip))
	send := func() string {
		request := must(http.NewRequestWithContext(s.Context(), method, "http://"+s.tested.address+target, strings.NewReader(body)))
		request.SetBasicAuth("", s.admin)
		if strings.Contains(target, ".git/") {
			request.Header.Set("Content-Type", "application/x-git-receive-pack-request")
		}
		return answerTo(request)
	}
	if facts := s.allFacts(); twice {
		if answer := send(); s.allFacts() == facts {
			s.Fatalf("even on time the request changes nothing: %s", answer)
		}
	}
	story.newer(s)
	after(s)
	facts := s.allFacts()
	if answer, now := send(), s.allFacts(); now != facts {
		s.Errorf("the late request changes\n%s\nto\n%s\nand answers %s", facts, now, answer)
	}
}

func answerTo(request *http.Request) string {
	request.Close = true
	response := must(http.DefaultClient.Do(request))
	defer response.Body.Close()
	var answer strings.Builder
	must(0, response.Write(&answer))
	return answer.String()
}

func TestNoLateRequestUndoesANewerChange(t *testing.T) {
	t.Parallel()
	all := lateStories()
	for _, route := range Routes() {
		method, _, _ := strings.Cut(route, " ")
		if method != "GET" && method != "HEAD" && (all[route] == nil) == (harmlessIfLate[route] == "") {
			t.Errorf("%s needs either a story, or a reason in harmlessIfLate", route)
		}
	}
	for route, stories := range all {
		if !slices.Contains(Routes(), route) {
			t.Errorf("%s is no route", route)
		}
		method, _, _ := strings.Cut(route, " ")
		for name, story := range stories {
			t.Run(strings.ReplaceAll(route, "/", "|")+" "+name, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				for what, after := range afterTheNewerChange {
					for _, twice := range []bool{false, true} {
						story.tell(w.newScene(doorRow{effect: pushes, topic: true}, doorEvent{}), method, twice, after)
						if t.Failed() {
							t.Fatalf("that was after %s; sent twice: %v", what, twice)
						}
					}
				}
			})
		}
	}
}

func TestUnreadForcedUpdateWithNoKeyAndNoPosition(t *testing.T) {
	t.Parallel()
	h := lateCases()["refs"].hold(newWorld(t))
	h.happen(h.other)
	h.send(whole)
	h.wantNoChange("on its way")
}

// Only such a conflict has a client ask for a pause.
func TestDeletionThatRefusalsOvertakeIsAConflict(t *testing.T) {
	t.Parallel()
	s := newWorld(t).newScene(doorRow{effect: pushes}, doorEvent{})
	s.configure(s.other, wal.Settings{Protections: []wal.Protection{{Pattern: "refs/*", Writers: []string{"nobody"}}}})
	// The token is checked after each snapshot is taken.
	s.tested.gate.Revoked = func(context.Context, *auth.Grant) error {
		change := fmt.Sprintf(`{"updates": [{"ref": "new", "new": "{tip}"}], "idempotency_key": %q}`, rand.Text())
		_, _ = s.try(s.other, "POST", s.expand(apiRepo+"/refs"), s.expand(change)) // It is refused.
		return nil
	}
	_, err := s.try(s.tested, "DELETE", s.expand(fmt.Sprint(apiRepo, "?since=", s.position().Position)), "")
	if err == nil || !strings.Contains(err.Error(), `"conflict"`) || !strings.Contains(err.Error(), `"overtaken":true`) {
		t.Errorf("got %v, want a conflict that says it was overtaken", err)
	}
}
