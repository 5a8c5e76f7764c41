package server

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/client"
)

// This test holds each route at each place where it can wait, makes an event happen meanwhile,
// and lets it go on. Then the request may show nothing that was written after the event, and may
// change nothing, unless the event leaves it that right.

// An effect is what a route does with its repository.
type effect int

const (
	// unrelated routes need no token and show no repository.
	unrelated effect = iota
	// tokenOnly routes need a token, but name no repository in their path.
	tokenOnly
	reads
	// streams go on until they are refused.
	streams
	// forks read one repository and make another.
	forks
	// undeletes are forks of an earlier repository of the name.
	undeletes
	// maintains has the server do its own work on whatever has the name, even a deleted repository.
	maintains
	changes
	// creates is for a name that is free.
	creates
	// pushes write refs/heads/main.
	pushes
)

// A doorRow is one request for a route. In its texts, {repo} and the like are filled in by scene.expand.
type doorRow struct {
	effect effect
	// target is the request's path and query.
	target string
	body   func(*scene) string
	// said is how many bytes of the body say what the request wants, if the rest is an upload.
	said    func(*scene) int
	headers []string
	// topic gives the repository a branch of that name, which is ahead of main.
	topic bool
	// waits has that branch wait for a check.
	waits bool
	// deletes says that the request ends the repository, and so may get there before the event.
	deletes bool
}

func text(body string) func(*scene) string { return func(s *scene) string { return s.expand(body) } }

const (
	apiRepo     = "/api/v1/repos/{repo}"
	consoleRepo = "/-/repos/{repo}"
)

var doorRows = map[string]doorRow{
	"GET /{owner}/{name}.git/info/refs?service=git-receive-pack": {effect: changes, target: "/{repo}.git/info/refs?service=git-receive-pack"},
	"GET /{owner}/{name}.git/info/refs?service=git-upload-pack":  {effect: reads, target: "/{repo}.git/info/refs?service=git-upload-pack"},
	"POST /{owner}/{name}.git/git-receive-pack": {
		effect: pushes, target: "/{repo}.git/~/git-receive-pack", body: (*scene).pushBody, said: func(s *scene) int { return len(s.pushCommands()) },
		headers: []string{"Content-Type: application/x-git-receive-pack-request"},
	},
	"POST /{owner}/{name}.git/git-upload-pack": {
		effect: reads, target: "/{repo}.git/git-upload-pack", body: text("0014command=ls-refs\n0000"),
		headers: []string{"Content-Type: application/x-git-upload-pack-request", "Git-Protocol: version=2"},
	},
	"POST /{owner}/{name}.git/active/git-upload-pack": {
		effect: reads, target: "/{repo}.git/active/git-upload-pack", body: text("0014command=ls-refs\n0000"),
		headers: []string{"Content-Type: application/x-git-upload-pack-request", "Git-Protocol: version=2"},
	},
	"POST /{owner}/{name}.git/info/lfs/objects/batch": {
		effect: reads, target: "/{repo}.git/info/lfs/objects/batch", headers: []string{"Content-Type: application/vnd.git-lfs+json"},
		body: text(`{"operation": "download", "objects": [{"oid": "{stored}", "size": 6}]}`),
	},
	"PUT /{owner}/{name}.git/info/lfs/objects/{oid}": {
		effect: changes, target: "/{repo}.git/info/lfs/objects/" + oidOf("uploaded"), body: text("uploaded"), said: func(*scene) int { return 0 },
	},
	"GET /{owner}/{name}.git/info/lfs/objects/{oid}":  {effect: reads, target: "/{repo}.git/info/lfs/objects/{stored}"},
	"HEAD /{owner}/{name}.git/info/lfs/objects/{oid}": {effect: reads, target: "/{repo}.git/info/lfs/objects/{stored}"},

	"GET /api/v1/repos":                              {effect: tokenOnly, target: "/api/v1/repos?owner={owner}"},
	"POST /api/v1/repos":                             {effect: tokenOnly, target: "/api/v1/repos", body: text(`{"name": "{other}"}`)},
	"PUT /api/v1/repos/{owner}/{name}":               {effect: creates, target: apiRepo, body: text(`{"settings": {"list_all_on_push": true}}`)},
	"GET /api/v1/repos/{owner}/{name}":               {effect: reads, target: apiRepo},
	"DELETE /api/v1/repos/{owner}/{name}":            {effect: changes, target: apiRepo, deletes: true},
	"GET /api/v1/repos/{owner}/{name}/audit":         {effect: maintains, target: apiRepo + "/audit"},
	"GET /api/v1/repos/{owner}/{name}/dropped":       {effect: maintains, target: apiRepo + "/dropped"},
	"DELETE /api/v1/repos/{owner}/{name}/dropped":    {effect: changes, target: apiRepo + "/dropped?through=1"},
	"GET /api/v1/repos/{owner}/{name}/deletions":     {effect: maintains, target: apiRepo + "/deletions"},
	"POST /api/v1/repos/{owner}/{name}/undelete":     {effect: undeletes, target: apiRepo + "/undelete", body: text(`{"name": "{other}"}`)},
	"GET /api/v1/repos/{owner}/{name}/name":          {effect: reads, target: apiRepo + "/name"},
	"GET /api/v1/repos/{owner}/{name}/settings":      {effect: reads, target: apiRepo + "/settings"},
	"PATCH /api/v1/repos/{owner}/{name}/settings":    {effect: changes, target: apiRepo + "/settings", body: text(`{"list_all_on_push": true}`)},
	"POST /api/v1/repos/{owner}/{name}/gc":           {effect: maintains, target: apiRepo + "/gc", body: text(`{"dry_run": true}`)},
	"POST /api/v1/repos/{owner}/{name}/purge":        {effect: maintains, target: apiRepo + "/purge", body: text(`{"objects": ["` + hashtest.Hex("1") + `"]}`)},
	"POST /api/v1/repos/{owner}/{name}/verify":       {effect: maintains, target: apiRepo + "/verify"},
	"POST /api/v1/repos/{owner}/{name}/skip":         {effect: tokenOnly, target: "/api/v1/repos/{other}/skip", body: text(`{"above": 20}`)},
	"POST /api/v1/sweep":                             {effect: tokenOnly, target: "/api/v1/sweep?rate=100000"},
	"GET /api/v1/repos/{owner}/{name}/refs":          {effect: reads, target: apiRepo + "/refs"},
	"GET /api/v1/repos/{owner}/{name}/refs/{ref...}": {effect: reads, target: apiRepo + "/refs/main"},
	"GET /api/v1/repos/{owner}/{name}/commits":       {effect: reads, target: apiRepo + "/commits"},

	"GET /api/v1/repos/{owner}/{name}/commits/{ref...}": {effect: reads, target: apiRepo + "/commits/main"},
	"GET /api/v1/repos/{owner}/{name}/tree":             {effect: reads, target: apiRepo + "/tree"},
	"GET /api/v1/repos/{owner}/{name}/tree/{path...}":   {effect: reads, target: apiRepo + "/tree/d"},
	"GET /api/v1/repos/{owner}/{name}/files/{path...}":  {effect: reads, target: apiRepo + "/files/d/f"},
	"GET /api/v1/repos/{owner}/{name}/diff":             {effect: reads, target: apiRepo + "/diff"},
	"GET /api/v1/repos/{owner}/{name}/compare":          {effect: reads, target: apiRepo + "/compare?source=main&target=main~1&source_repo={repo}"},
	"GET /api/v1/repos/{owner}/{name}/blame/{path...}":  {effect: reads, target: apiRepo + "/blame/d/f"},
	"GET /api/v1/repos/{owner}/{name}/grep":             {effect: reads, target: apiRepo + "/grep?pattern=."},
	"GET /api/v1/repos/{owner}/{name}/archive":          {effect: reads, target: apiRepo + "/archive"},
	"GET /api/v1/repos/{owner}/{name}/bundle":           {effect: reads, target: apiRepo + "/bundle"},
	"GET /api/v1/repos/{owner}/{name}/events":           {effect: streams, target: apiRepo + "/events?stream=true"},
	"POST /api/v1/repos/{owner}/{name}/refs": {
		effect: pushes, target: apiRepo + "/refs", body: text(`{"updates": [{"ref": "main", "old": "{tip}", "new": "{first}", "force": true}]}`),
	},
	"PUT /api/v1/repos/{owner}/{name}/bundle": {
		effect: pushes, target: apiRepo + "/bundle", body: text(bundleOfFirst), said: func(*scene) int { return 0 },
	},
	"POST /api/v1/repos/{owner}/{name}/bundle/consent": {effect: changes, target: apiRepo + "/bundle/consent?ticket=0123456789abcdef"},
	"POST /api/v1/repos/{owner}/{name}/commits": {
		effect: pushes, target: apiRepo + "/commits",
		body: text(`{"branch": "main", "message": "held", "files": [{"path": "held", "content": "x"}], "idempotency_key": "k"}`),
	},
	"POST /api/v1/repos/{owner}/{name}/merges": {
		effect: pushes, target: apiRepo + "/merges", topic: true,
		body: text(`{"source": "topic", "target": "main", "strategy": "squash", "idempotency_key": "k"}`),
	},
	"POST /api/v1/repos/{owner}/{name}/reverts": {
		effect: pushes, target: apiRepo + "/reverts", body: text(`{"commit": "{tip}", "target": "main", "idempotency_key": "k"}`),
	},
	"GET /api/v1/repos/{owner}/{name}/forks":              {effect: reads, target: apiRepo + "/forks"},
	"POST /api/v1/repos/{owner}/{name}/forks":             {effect: forks, target: apiRepo + "/forks", body: text(`{"name": "{other}"}`)},
	"GET /api/v1/repos/{owner}/{name}/merges":             {effect: reads, target: apiRepo + "/merges"},
	"DELETE /api/v1/repos/{owner}/{name}/merges/{ref...}": {effect: changes, target: apiRepo + "/merges/topic", topic: true, waits: true},
	"GET /api/v1/repos/{owner}/{name}/checks":             {effect: reads, target: apiRepo + "/checks?commit=main"},
	"POST /api/v1/repos/{owner}/{name}/checks":            {effect: changes, target: apiRepo + "/checks", body: text(`{"commit": "{tip}", "name": "ci", "state": "success"}`)},

	"GET /api/v1/repos/{owner}/{name}/hooks":         {effect: changes, target: apiRepo + "/hooks"},
	"POST /api/v1/repos/{owner}/{name}/hooks":        {effect: changes, target: apiRepo + "/hooks", body: text(`{"url": "http://example.com/"}`)},
	"DELETE /api/v1/repos/{owner}/{name}/hooks/{id}": {effect: changes, target: apiRepo + "/hooks/{hook}"},
	"POST /api/v1/tokens":                            {effect: tokenOnly, target: "/api/v1/tokens", body: text(`{"access": "read"}`)},
	"GET /api/v1/tokens/self":                        {effect: tokenOnly, target: "/api/v1/tokens/self"},
	"POST /api/v1/tokens/revoke":                     {effect: tokenOnly, target: "/api/v1/tokens/revoke", body: text(`{"id": "{owner}", "exact": true}`)},
	"GET /api/v1/hooks":                              {effect: tokenOnly, target: "/api/v1/hooks"},
	"POST /api/v1/hooks":                             {effect: tokenOnly, target: "/api/v1/hooks", body: text(`{"repos": "{owner}-none/*", "url": "http://127.0.0.1:1/"}`)},
	"DELETE /api/v1/hooks/{id}":                      {effect: tokenOnly, target: "/api/v1/hooks/{hook}"},
	"GET /api/v1/usage":                              {effect: tokenOnly, target: "/api/v1/usage?repos={owner}/*"},
	"GET /api/v1/owners/{owner}":                     {effect: tokenOnly, target: "/api/v1/owners/{owner}"},
	"PATCH /api/v1/owners/{owner}":                   {effect: tokenOnly, target: "/api/v1/owners/{owner}-none", body: text(`{"suspended": true}`)},
	"GET /api/v1/limits":                             {effect: tokenOnly, target: "/api/v1/limits"},
	"PATCH /api/v1/limits":                           {effect: tokenOnly, target: "/api/v1/limits", body: text(`{"account": "subject:{owner}", "limits": {"refs": 1}}`)},

	"GET /-/{$}":                               {effect: tokenOnly, target: "/-/?q={owner}"},
	"GET /-/usage":                             {effect: tokenOnly, target: "/-/usage?repos={owner}/*"},
	"GET /-/hooks":                             {effect: tokenOnly, target: "/-/hooks"},
	"GET /-/cluster":                           {effect: tokenOnly, target: "/-/cluster"},
	"GET /-/cluster/report":                    {effect: tokenOnly, target: "/-/cluster/report"},
	"GET /-/repos/{owner}/{name}":              {effect: reads, target: consoleRepo},
	"GET /-/repos/{owner}/{name}/raw":          {effect: reads, target: consoleRepo + "/raw?path=d/f"},
	"GET /-/repos/{owner}/{name}/branches":     {effect: reads, target: consoleRepo + "/branches"},
	"GET /-/repos/{owner}/{name}/tags":         {effect: reads, target: consoleRepo + "/tags"},
	"GET /-/repos/{owner}/{name}/commits":      {effect: reads, target: consoleRepo + "/commits"},
	"GET /-/repos/{owner}/{name}/commits/{id}": {effect: reads, target: consoleRepo + "/commits/{tip}"},
	"GET /-/repos/{owner}/{name}/compare":      {effect: reads, target: consoleRepo + "/compare?source=main&source_repo={repo}"},
	"GET /-/repos/{owner}/{name}/landings":     {effect: reads, target: consoleRepo + "/landings"},
	"GET /-/repos/{owner}/{name}/log":          {effect: reads, target: consoleRepo + "/log"},
	"GET /-/repos/{owner}/{name}/log/live":     {effect: reads, target: consoleRepo + "/log/live"},

	"GET /api/v1/openapi.json": {}, "GET /-/static/{file}": {}, "GET /-/sign-in": {}, "POST /-/sign-in": {}, "POST /-/sign-out": {},
	"GET /-/": {}, "GET /healthz": {}, "GET /readyz": {}, "GET /metrics": {}, "GET /{$}": {},
	"GET /{owner}/{name}.git": {}, "GET /{owner}/{name}/{package...}?go-get=1": {},
}

// A doorEvent takes a right away from requests that are under way.
type doorEvent struct {
	name   string
	happen func(s *scene, on *testServer)
	// affects lists the routes that lose a right.
	affects []effect
	// ofToken says that the event is not in the repository's log, so it cannot stop an entry that has left.
	ofToken bool
}

var (
	withToken = []effect{tokenOnly, reads, streams, forks, undeletes, maintains, changes, creates, pushes}
	withRepo  = []effect{reads, streams, forks, changes, pushes}

	doorEvents = []doorEvent{
		{"revoked", func(s *scene, _ *testServer) { s.revoke() }, withToken, true},
		{"expired", func(s *scene, _ *testServer) { s.clock.Add(int64(tokenLife)) }, withToken, true},
		{"private", func(s *scene, on *testServer) { s.configure(on, wal.Settings{}) }, []effect{reads, streams, forks}, false},
		{"protected", func(s *scene, on *testServer) {
			s.configure(on, wal.Settings{Protections: []wal.Protection{{Pattern: "refs/heads/main", Writers: []string{owner}}}})
		}, []effect{pushes}, false},
		{"deleted", func(s *scene, on *testServer) { s.remove(on) }, withRepo, false},
		{"remade", func(s *scene, on *testServer) {
			s.remove(on)
			s.fill(on)
		}, withRepo, false},
	}
)

func TestDoor(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("holds hundreds of requests")
	}
	rows := maps.Clone(doorRows)
	maps.Copy(rows, moreDoorRows)
	for route, row := range rows {
		for _, event := range doorEvents {
			if !slices.Contains(event.affects, row.effect) {
				continue
			}
			t.Run(strings.ReplaceAll(route, "/", "|")+"/"+event.name, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				method, _, _ := strings.Cut(route, " ")
				hold := func() *held { return &held{scene: w.newScene(row, event), method: method, row: row, event: event} }
				hold().notAtAll()
				if row.body != nil {
					hold().inBody("before its body", w.tested, func(int) int { return 0 })
					hold().inBody("inside its body", w.tested, allButOne)
				}
				if strings.Contains(route, ".git/git-") {
					hold().inBody("inside its body, with the event on another server", w.other, allButOne)
				}
				if row.effect == streams {
					hold().betweenEvents()
				}
				if row.deletes {
					hold().afterItsWrite()
				}
				for call := 0; hold().atStorageCall(call); call++ {
				}
				for turn := 0; hold().forItsTurn(turn); turn++ {
				}
			})
		}
	}
}

// A held request is one case of the test.
type held struct {
	*scene
	method string
	row    doorRow
	event  doorEvent

	conn net.Conn
	body string
	// before is the scene's facts once the event has happened.
	before string
}

// send writes the headers, and some bytes of the body.
func (h *held) send(sent func(length int) int) (rest string) {
	head := h.head()
	h.conn = must(net.Dial("tcp", h.tested.address))
	h.Cleanup(func() { h.conn.Close() })
	n := sent(len(h.body))
	go io.WriteString(h.conn, head+h.body[:n]) // The server may answer without reading it all.
	return h.body[n:]
}

// head makes the request's body, and returns all that comes before that.
func (h *held) head() string {
	if h.row.body != nil {
		h.body = h.row.body(h.scene)
	}
	headers := slices.Concat(h.row.headers, []string{"Host: kedge", "Connection: close", "Authorization: Bearer " + h.token})
	target := client.AnySince(h.method, h.expand(h.row.target))
	return fmt.Sprintf("%s %s HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n", h.method, target, strings.Join(headers, "\r\n"), len(h.body))
}

func whole(length int) int     { return length }
func allButOne(length int) int { return length - 1 }

// answer reads to the end, or in a stream until there is something that should not be there.
func (h *held) answer(r *bufio.Reader) (succeeded bool, body string) {
	response, err := http.ReadResponse(r, &http.Request{Method: h.method})
	if err != nil {
		return false, err.Error()
	}
	defer response.Body.Close()
	var data bytes.Buffer
	fmt.Fprintln(&data, response.Status, response.Header)
	for err == nil && !h.showsSecret(data.String()) {
		_, err = io.CopyN(&data, response.Body, 1)
	}
	refusedInBand := strings.Contains(data.String(), "ng refs/") || strings.Contains(data.String(), "ERR ")
	return response.StatusCode < http.StatusBadRequest && !refusedInBand, data.String()
}

// notAtAll shows that the request is a good one, so that a refusal in the other cases is due to the event.
func (h *held) notAtAll() {
	if h.row.effect == streams {
		return // betweenEvents does.
	}
	h.send(whole)
	if succeeded, body := h.answer(bufio.NewReader(h.conn)); !succeeded {
		h.Fatalf("with no event, the request fails: %.600s", body)
	}
}

func (h *held) happen(on *testServer) {
	h.event.happen(h.scene, on)
	if h.row.effect != pushes && h.row.effect != creates {
		h.writeSecret(on) // A push would then be refused for its old value, whatever the door did.
	}
	h.before = h.facts()
}

// inBody holds the request while the server waits for its client.
func (h *held) inBody(where string, eventOn *testServer, sent func(int) int) {
	var rest string
	h.tested.awaitIdleRequest(h.repo, func() int {
		rest = h.send(sent)
		return len(h.body) - len(rest)
	})
	h.happen(eventOn)
	_, _ = io.WriteString(h.conn, rest) // The server may have answered already.
	succeeded, body := h.answer(bufio.NewReader(h.conn))
	uploading := h.row.said != nil && len(h.body)-len(rest) >= h.row.said(h.scene)
	// A read may be answered as of its arrival, if its server has not heard of the event.
	mayPrecede := eventOn != h.tested && h.row.effect == reads && !h.event.ofToken
	// A landing that has been repeated meanwhile succeeds, and must change nothing.
	isRepeat := strings.Contains(body, `"unchanged":true`)
	switch {
	case uploading && h.event.name == "expired":
		if !succeeded {
			h.Errorf("held %s, a slow upload should still land: %.600s", where, body)
		}
	case succeeded && !mayPrecede && !isRepeat:
		h.Errorf("held %s, it should be refused: %.600s", where, body)
	default:
		h.check(where, body, false)
	}
}

func (h *held) betweenEvents() {
	h.send(whole)
	r := bufio.NewReader(h.conn)
	if status := must(r.Peek(len("HTTP/1.1 200"))); !bytes.HasSuffix(status, []byte("200")) {
		h.Fatalf("with no event, the stream fails: %s", status)
	}
	h.happen(h.tested)
	_, body := h.answer(r)
	h.check("between two events", body, false)
}

// atStorageCall holds the request at one of its calls to the bucket, while the event happens on
// another server. That covers its waits for a confirmation, an upload, a checkpoint and a commit.
// It reports whether the request made that many calls.
func (h *held) atStorageCall(n int) (reached bool) {
	trap := h.trap(n)
	return h.inTrap(trap, func() string {
		if !strings.HasSuffix(trap.call.Key, string(h.repo)) {
			// A request is bound by a read that it sends on arrival. Until that is made, it has not begun.
			h.tested.awaitReads(h.repo)
		}
		return fmt.Sprint("at storage call ", n, " ", trap.call)
	})
}

// forItsTurn holds the request at one of the places where it may wait for a processor or for
// memory. The first is before it is routed. It reports whether the request has that many.
func (h *held) forItsTurn(n int) (reached bool) {
	if n == 0 && (h.event.name == "deleted" || h.event.name == "remade") {
		return true // It has not begun, so it is for whatever has the name by then.
	}
	trap := newTrap()
	h.tested.wrapNext(func(r *http.Request) *http.Request {
		meter := &slowMeter{Meter: cost.Of(r.Context()), trap: trap, n: n, places: map[[3]uintptr]bool{}}
		meter.await()
		return r.WithContext(cost.With(r.Context(), meter))
	})
	return h.inTrap(trap, func() string {
		h.tested.awaitReads(h.repo)
		return fmt.Sprint("for its turn ", n)
	})
}

// inTrap makes the event happen while the request is in the trap. Sprung is called first, and says where that is.
func (h *held) inTrap(trap *trap, sprung func() string) (reached bool) {
	defer trap.release()
	release, reached := h.sendInto(trap)
	if !reached {
		return false
	}
	where := sprung()
	h.happen(h.other)
	if _, left := h.submitted.Load(h.written()); left && trap.call.Key != "" {
		trap.committing = true
	}
	_, body := release()
	if h.row.effect == maintains {
		return false // The rest of its calls are the server's own work.
	}
	// Expiry is judged once an upload has said what it wants, which is before its first call.
	uploading := h.event.name == "expired" && (h.row.said != nil || h.row.effect == pushes)
	h.check(where, body, uploading || h.mayStillLand(trap))
	return true
}

// mayStillLand reports whether the request was past the last point at which the event could stop it.
func (h *held) mayStillLand(t *trap) bool {
	if h.row.effect == forks && !h.event.ofToken {
		// A fork of what its caller was allowed to see may finish.
		return true
	}
	return h.event.ofToken && t.committing
}

func (h *held) check(where, body string, mayLand bool) {
	if h.showsSecret(body) {
		h.Errorf("held %s, it shows what was written afterwards: %.600s", where, body)
	}
	after := h.facts()
	if h.showsSecret(h.factsOf(h.otherRepo)) {
		h.Errorf("held %s, it forks what was written afterwards", where)
	}
	if after != h.before && !mayLand {
		h.Errorf("held %s, it changes\n%s\nto\n%s\nand answers %.600s", where, h.before, after, body)
	}
}

const (
	owner     = "owner"
	tokenLife = time.Hour
)

// grantFor returns the token of the held request. A stranger's does not cover the repository.
func (s *scene) grantFor(stranger bool) auth.Grant {
	grant := auth.Grant{ID: "token-" + s.name, Subject: "agent", Repos: []string{"*"}, Access: auth.Admin, Expires: s.now().Add(tokenLife)}
	if stranger {
		grant.Repos = []string{string(s.otherRepo)}
	}
	return grant
}
