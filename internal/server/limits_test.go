package server

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
)

// ask sends a route's request with the scene's token, and returns all of the answer.
func (s *scene) ask(route string, row doorRow) (succeeded bool, answer string) {
	method, _, _ := strings.Cut(route, " ")
	h := &held{scene: s, method: method, row: row}
	h.send(whole)
	return h.answer(bufio.NewReader(h.conn))
}

func (s *scene) setLimits(account, limits string) {
	s.do(s.tested, "PATCH", "/api/v1/limits", s.expand(fmt.Sprintf(`{"account": %q, "limits": {%s}}`, account, limits)))
}

// useUpRate stops the limits' clock, so that a slow test gains no request.
func (s *scene) useUpRate() {
	s.setLimits("token:"+s.tokenID, `"requests": 1`)
	s.tested.gate.Limits.Now = func() time.Time { return stopped }
	for grant := s.grantFor(false); s.tested.gate.CountRequest(&grant) == nil; {
	}
}

var stopped = time.Now()

func TestEveryRouteIsLimitedInRate(t *testing.T) {
	neverRefused := []string{
		"POST /api/v1/tokens/revoke", "GET /api/v1/limits", "PATCH /api/v1/limits",
		"GET /{owner}/{name}.git/info/refs?service=git-receive-pack", // A deletion begins with it.
	}
	w := newWorld(t)
	for route, row := range doorRows {
		if row.effect == unrelated {
			continue
		}
		s := w.newScene(row, doorEvent{})
		before := s.facts()
		s.useUpRate()
		succeeded, answer := s.ask(route, row)
		switch {
		case slices.Contains(neverRefused, route) || strings.HasPrefix(route, http.MethodDelete):
			if !succeeded {
				t.Errorf("%s should pass any limit: %.400s", route, answer)
			}
		case succeeded || s.facts() != before:
			t.Errorf("%s should be refused, and change nothing: %.400s", route, answer)
		case !strings.Contains(answer, "requests limit of token:") && !strings.HasPrefix(route, http.MethodHead):
			t.Errorf("%s should name the limit: %.400s", route, answer)
		case !strings.Contains(route, "/git-") && !(strings.HasPrefix(answer, "429") && strings.Contains(answer, "Retry-After:[10]")):
			t.Errorf("%s should answer 429, and say when to try again: %.400s", route, answer)
		}
	}
}

const gitPush = "POST /{owner}/{name}.git/git-receive-pack"

func TestEveryWayInIsLimited(t *testing.T) {
	withBody := func(row doorRow, body func(*scene) string) doorRow {
		row.body = body
		return row
	}
	const (
		commits = "POST /api/v1/repos/{owner}/{name}/commits"
		refs    = "POST /api/v1/repos/{owner}/{name}/refs"
		restore = "PUT /api/v1/repos/{owner}/{name}/bundle"
		batch   = "POST /{owner}/{name}.git/info/lfs/objects/batch"
		upload  = "PUT /{owner}/{name}.git/info/lfs/objects/{oid}"
	)
	createsBranch := func(s *scene) string {
		return strings.Replace(strings.Replace(s.pushBody(), s.tip, hashtest.None, 1), "heads/main", "heads/next", 1)
	}
	toOther := func(row doorRow) doorRow {
		row.target = strings.Replace(row.target, "{repo}", "{other}", 1)
		return row
	}
	ways := []struct {
		resource, route string
		row             doorRow
	}{
		{"bytes", gitPush, doorRows[gitPush]},
		{"bytes", commits, doorRows[commits]},
		{"bytes", restore, doorRows[restore]},
		{"bytes", upload, doorRows[upload]},
		{"bytes", batch, withBody(doorRows[batch], text(`{"operation": "upload", "objects": [{"oid": "`+oidOf("new")+`", "size": 3}]}`))},
		{"refs", gitPush, withBody(doorRows[gitPush], createsBranch)},
		{"refs", commits, withBody(doorRows[commits], text(`{"branch": "next", "message": "m", "files": [{"path": "a", "content": "x"}]}`))},
		{"refs", refs, withBody(doorRows[refs], text(`{"updates": [{"ref": "next", "new": "{tip}"}]}`))},
		{"refs", restore, withBody(doorRows[restore], func(s *scene) string {
			return strings.Replace(doorRows[restore].body(s), "refs/heads/main\n", "refs/heads/main\n"+s.tip+" refs/heads/next\n", 1)
		})},
		{"repositories", gitPush, toOther(withBody(doorRows[gitPush], createsBranch))},
		{"repositories", upload, toOther(doorRows[upload])},
		{"repositories", "POST /api/v1/repos", doorRows["POST /api/v1/repos"]},
		{"repositories", "POST forks", doorRows["POST /api/v1/repos/{owner}/{name}/forks"]},
		{"repositories", "POST undelete", doorRows["POST /api/v1/repos/{owner}/{name}/undelete"]},
	}
	w := newWorld(t)
	for _, way := range ways {
		for _, account := range []string{"owner:{owner}", "subject:agent", "token:token-{owner}"} {
			s := w.newScene(way.row, doorEvent{})
			// The request's token is narrowed from the one that has the limit.
			parent := s.grantFor(false)
			s.token = must(w.keys.Mint(must(parent.Narrow(parent))))
			before := s.facts()
			s.setLimits(account, fmt.Sprintf(`%q: 0`, way.resource))
			succeeded, answer := s.ask(way.route, way.row)
			if want := s.expand(way.resource + " limit of " + account); succeeded || !strings.Contains(answer, want) || s.facts() != before {
				t.Errorf("%s should change nothing, and name the %s: %.400s", way.route, want, answer)
			}
			s.setLimits(account, fmt.Sprintf(`%q: null`, way.resource))
			if succeeded, answer := s.ask(way.route, way.row); !succeeded {
				t.Errorf("%s should succeed once the %s limit is lifted: %.400s", way.route, way.resource, answer)
			}
		}
	}
}

func TestNoLimitRefusesADeletion(t *testing.T) {
	const refs = "POST /api/v1/repos/{owner}/{name}/refs"
	byGit, byAPI := doorRows[gitPush], doorRows[refs]
	byGit.body = func(s *scene) string {
		return string(pktline.Appendf(nil, "%s %s refs/heads/main\x00report-status", s.tip, hashtest.None)) + pktline.Flush
	}
	byAPI.body = text(`{"updates": [{"ref": "main", "old": "{tip}", "delete": true}]}`)
	w := newWorld(t)
	for route, row := range map[string]doorRow{gitPush: byGit, refs: byAPI, "DELETE repository": {target: apiRepo}} {
		s := w.newScene(row, doorEvent{})
		before := s.facts()
		for _, account := range []string{"owner:{owner}", "token:token-{owner}"} {
			s.setLimits(account, `"bytes": 0, "refs": 0, "repositories": 0`)
		}
		s.useUpRate()
		if succeeded, answer := s.ask(route, row); !succeeded || s.facts() == before {
			t.Errorf("%s should delete: %.400s", route, answer)
		}
	}
}

func TestOwnerIsCountedAndADeletionMakesRoom(t *testing.T) {
	const create = "POST /api/v1/repos"
	s := newWorld(t).newScene(doorRows[create], doorEvent{})
	s.setLimits("owner:{owner}", `"repositories": 1`) // The other server made one.
	if _, answer := s.ask(create, doorRows[create]); !strings.HasPrefix(answer, "403") || !strings.Contains(answer, "over_limit") {
		t.Fatalf("want a second repository to be refused: %s", answer)
	}
	s.do(s.tested, "DELETE", s.expand(apiRepo), "")
	if succeeded, answer := s.ask(create, doorRows[create]); !succeeded {
		t.Fatalf("want room after a deletion: %s", answer)
	}
}

func TestOwnerWithNoRoomCannotForkAnothersRepository(t *testing.T) {
	const fork = "POST /api/v1/repos/{owner}/{name}/forks"
	w, own, foreign := newWorld(t), doorRows[fork], doorRows[fork]
	foreign.body = text(`{"name": "full/fork"}`)
	s := w.newScene(own, doorEvent{})
	s.token = w.admin
	s.setLimits("owner:full", `"bytes": 0`)
	s.setLimits("owner:{owner}", `"bytes": 0`)
	if _, answer := s.ask(fork, foreign); !strings.Contains(answer, "bytes limit of owner:full") {
		t.Errorf("want a fork under another owner to be refused: %.400s", answer)
	}
	if succeeded, answer := s.ask(fork, own); !succeeded {
		t.Errorf("want a fork under the same owner, which adds no bytes: %.400s", answer)
	}
}

func TestOnlyAnOperatorSeesOrChangesLimits(t *testing.T) {
	w := newWorld(t)
	for _, route := range []string{"GET /api/v1/limits", "PATCH /api/v1/limits"} {
		s := w.newScene(doorRows[route], doorEvent{})
		s.token = must(w.keys.Mint(s.grantFor(true)))
		if _, answer := s.ask(route, doorRows[route]); !strings.HasPrefix(answer, "403") {
			t.Errorf("%s by a tenant's administrator: want 403, got %s", route, answer)
		}
	}
}

// Otherwise a client could hang up on each landing, which applies all the same, and never be charged.
func TestALandingOfUnknownOutcomeStaysCharged(t *testing.T) {
	const commits = "POST /api/v1/repos/{owner}/{name}/commits"
	row := doorRows[commits]
	s := newWorld(t).newScene(row, doorEvent{})
	s.do(s.other, "PATCH", s.expand(apiRepo+"/settings"), `{"protections": [{"pattern": "main", "landings_only": true}]}`)
	s.setLimits("token:"+s.tokenID, `"bytes": 3000`)
	commit := func(letter string) string {
		row.body = text(`{"branch": "main", "message": "m", "files": [{"path": "` + letter + `", "content": "` + strings.Repeat(letter, 2000) + `"}]}`)
		_, answer := s.ask(commits, row)
		return answer
	}
	gone, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	s.tested.wrapNext(func(r *http.Request) *http.Request {
		ctx, cancel := context.WithCancel(r.Context())
		context.AfterFunc(gone, cancel)
		return r.WithContext(ctx)
	})
	answered := make(chan struct{})
	s.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		if call.Op == buckettest.Swap && call.Key == s.repo.IndexKey() {
			hangUp()
			<-answered
		}
		return apply()
	})
	first := commit("a")
	close(answered)
	if second := commit("b"); !strings.HasPrefix(first, "504") || !strings.Contains(second, "over_limit") {
		t.Errorf("want an unknown outcome and then no room, got %.300s and %.300s", first, second)
	}
}

// A busy server checks a push against the refs that it had before it read the index.
func TestRefsAreCountedAsOfThePush(t *testing.T) {
	s := newWorld(t).newScene(doorRows[gitPush], doorEvent{})
	s.setLimits("owner:{owner}", `"refs": 2`)
	creates := doorRows[gitPush]
	creates.body = func(s *scene) string {
		return strings.Replace(strings.Replace(s.pushBody(), s.tip, hashtest.None, 1), "heads/main", "heads/next", 1)
	}
	pushAfter := func(update string) (bool, string) {
		for i := range 8 {
			s.commit(s.other, fmt.Sprint(i))
			s.do(s.tested, "GET", s.expand(apiRepo), "")
		}
		s.do(s.other, "POST", s.expand(apiRepo+"/refs"), s.expand(`{"updates": [{"ref": "spare", `+update+`}]}`))
		return s.ask(gitPush, creates)
	}
	if _, answer := pushAfter(`"new": "{tip}"`); !strings.Contains(answer, "refs limit") {
		t.Errorf("want no room once another server has made a ref: %.400s", answer)
	}
	if succeeded, answer := pushAfter(`"old": "{tip}", "delete": true`); !succeeded {
		t.Errorf("want room once another server has deleted a ref: %.400s", answer)
	}
}
