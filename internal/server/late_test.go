package server

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/git/pktline"
)

// In these tests a request lies waiting while its client gives it up, repeats it on another
// server, and then undoes it. The request must not undo that in its turn.

type lateCase struct {
	method string
	row    doorRow
	// moveOn is what the client does once it has given the request up.
	moveOn func(*scene)
	// slow says that only time tells the request from one that races.
	slow bool
}

func (s *scene) post(route, body string) string {
	return s.do(s.other, "POST", s.expand(apiRepo+route), s.expand(body))
}

func (s *scene) valueOf(ref string) string {
	return idIn(s.do(s.other, "GET", s.expand(apiRepo+"/refs/"+ref), ""))
}

// move gives a ref a value, by force. The empty value is the absent one.
func (s *scene) move(ref, from, to string) {
	update := map[string]any{"ref": ref, "delete": to == "", "force": true}
	if from != "" {
		update["old"] = from
	}
	if to != "" {
		update["new"] = to
	}
	s.post(fmt.Sprint("/refs?since=", s.position().Position), `{"updates": [`+string(must(json.Marshal(update)))+`]}`)
}

func pushRow(ref string, values func(*scene) (from, to string)) doorRow {
	return doorRow{
		effect: pushes, topic: true, target: "/{repo}.git/git-receive-pack", headers: []string{"Content-Type: application/x-git-receive-pack-request"},
		body: func(s *scene) string {
			from, to := values(s)
			return string(pktline.Appendf(nil, "%s %s %s\x00report-status", from, to, ref)) + pktline.Flush + string((&compose.Pack{Hash: hashtest.Hash}).Bytes())
		},
	}
}

func lateCases() map[string]lateCase {
	absent := hashtest.None
	api := func(route, body string) doorRow {
		return doorRow{effect: pushes, topic: true, target: apiRepo + route, body: text(body)}
	}
	thereAndBack := func(s *scene) {
		s.move("main", s.tip, s.first)
		s.move("main", s.first, s.tip)
	}
	madeAndDeleted := func(s *scene) {
		s.move("new", "", s.tip)
		s.move("new", s.tip, "")
	}
	const (
		squash  = `{"source": "topic", "target": "main", "strategy": "squash", "message": "squashed"}`
		write   = `{"branch": "main", "message": "m", "files": [{"path": "d/f", "content": "%s"}]}`
		hook    = `{"url": "http://example.com/late"}`
		protect = `{"protections": [{"pattern": "main", "landings_only": true}]}`
	)
	overwritten := func(s *scene) {
		s.post("/commits", fmt.Sprintf(write, "late"))
		s.post("/commits", fmt.Sprintf(write, "second"))
	}
	return map[string]lateCase{
		"push":         {"POST", pushRow("refs/heads/main", func(s *scene) (_, _ string) { return s.tip, s.first }), thereAndBack, false},
		"push creates": {"POST", pushRow("refs/heads/new", func(s *scene) (_, _ string) { return absent, s.tip }), madeAndDeleted, false},
		"push lands": {"POST", pushRow("refs/for/main", func(s *scene) (_, _ string) { return absent, s.valueOf("topic") }), func(s *scene) {
			s.move("main", idIn(s.post("/merges", `{"source": "topic", "target": "main"}`)), s.tip)
		}, false},
		"refs":            {"POST", api("/refs", `{"updates": [{"ref": "main", "old": "{tip}", "new": "{first}", "force": true}]}`), thereAndBack, false},
		"refs with a key": {"POST", api("/refs", `{"updates": [{"ref": "new", "new": "{tip}"}], "idempotency_key": "k"}`), madeAndDeleted, false},
		"commit with old": {"POST", api("/commits", `{"branch": "main", "old": "{tip}", "message": "m", "files": [{"path": "g", "content": "x"}]}`), thereAndBack, false},
		"commit":          {"POST", api("/commits", fmt.Sprintf(write, "late")), overwritten, true},
		"commit that lands": {"POST", api("/commits", fmt.Sprintf(write, "late")), func(s *scene) {
			s.do(s.other, "PATCH", s.expand(apiRepo+"/settings"), protect)
			overwritten(s)
		}, true},
		"merge": {"POST", api("/merges", squash), func(s *scene) {
			s.post("/merges", squash)
			s.post("/commits", `{"branch": "main", "message": "revert", "files": [{"path": "topic", "delete": true}]}`)
		}, false},
		"merge with old": {"POST", api("/merges", `{"source": "topic", "target": "main", "old": "{tip}"}`), thereAndBack, false},
		"settings": {"PATCH", api("/settings", `{"public_read": true}`), func(s *scene) {
			s.do(s.other, "PATCH", s.expand(apiRepo+"/settings"), `{"public_read": false}`)
		}, false},
		"hook": {"POST", api("/hooks", hook), func(s *scene) {
			s.do(s.other, "DELETE", s.expand(apiRepo+"/hooks/"+idIn(s.post("/hooks", hook))), "")
		}, false},
	}
}

func (c lateCase) hold(w *world) *held {
	event := doorEvent{happen: func(s *scene, _ *testServer) {
		c.moveOn(s)
		if c.slow {
			time.Sleep(time.Second)
		}
	}}
	return &held{scene: w.newScene(c.row, event), method: c.method, row: c.row, event: event}
}

// holdWrites holds the tested server's writes of records, and returns once there is one.
func (h *held) holdWrites() (release func()) {
	reached, released := make(chan struct{}), make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	h.tested.bucket.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
		writes := call.Op == buckettest.Put || call.Op == buckettest.Swap
		if writes && strings.Contains(call.Key, "/"+h.name+"/") && !strings.HasPrefix(call.Key, "hooks/") {
			reach()
			<-released
		}
		return apply()
	})
	h.send(whole)
	<-reached
	release = sync.OnceFunc(func() { close(released) })
	h.Cleanup(release)
	return release
}

func (h *held) wantNoChange(where string) {
	h.Helper()
	succeeded, body := h.answer(bufio.NewReader(h.conn))
	if after := h.facts(); after != h.before {
		h.Errorf("held %s, it changes\n%s\nto\n%s\nand answers %v: %.600s", where, h.before, after, succeeded, body)
	}
}

func TestLateRequestIsNotPreparedAgainOverAChange(t *testing.T) {
	for name, c := range lateCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.tested.gate.Lander.LateAfter = time.Second
			c.hold(w).notAtAll()
			c.hold(w).inBody("inside its body", w.other, allButOne)

			h := c.hold(w)
			release := h.holdWrites()
			h.happen(w.other)
			release()
			h.wantNoChange("at its first write")
		})
	}
}

// deaf keeps a request's context from learning of anything, as that of a server which has just woken has yet to.
func deaf(r *http.Request) *http.Request {
	return r.WithContext(cost.With(context.WithoutCancel(r.Context()), cost.Free{}))
}

func TestRequestDoesNotApplyOnceItsClientHasClosed(t *testing.T) {
	cases := lateCases()
	cases["deletion with a body"] = lateCase{method: "DELETE", row: doorRow{effect: pushes, target: apiRepo, body: text("{}")}, moveOn: func(s *scene) {
		s.remove(s.other)
		s.fill(s.other)
	}}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.slow = false
			h, trap := c.hold(newWorld(t)), newTrap()
			defer trap.release()
			h.tested.wrapNext(func(r *http.Request) *http.Request {
				trap.spring()
				return deaf(r)
			})
			rest := h.send(func(int) int { return 0 })
			<-trap.sprung
			must(io.WriteString(h.conn, rest))
			must(0, h.conn.(*net.TCPConn).CloseWrite()) // The answer still shows when the server has finished.
			h.happen(h.other)
			trap.release()
			h.wantNoChange("unread")
		})
	}
}

func TestLandingIsNotMergedAgainOnceItsClientHasClosed(t *testing.T) {
	c := lateCases()["merge"]
	c.moveOn = func(s *scene) { s.commit(s.other, "third") }
	h := c.hold(newWorld(t))
	h.tested.wrapNext(deaf)
	release := h.holdWrites()
	must(0, h.conn.(*net.TCPConn).CloseWrite())
	h.happen(h.other)
	release()
	h.wantNoChange("in its stack")
}

func (s *scene) position() (now struct{ Position int }) {
	must(0, json.Unmarshal([]byte(s.do(s.other, "GET", s.expand(apiRepo), "")), &now))
	return now
}

// from gives the request the present position, in the way that its route takes one.
func (h *held) from() {
	if before, after, ok := strings.Cut(h.row.target, ".git/"); ok {
		h.row.target = fmt.Sprintf("%s.git/~%d/%s", before, h.position().Position, strings.TrimPrefix(after, "~/"))
	} else {
		h.row.target += fmt.Sprint("?since=", h.position().Position)
	}
}

func TestRequestWithAPositionMayLieUnread(t *testing.T) {
	all := lateCases()
	remade := func(s *scene) {
		s.remove(s.other)
		s.fill(s.other)
	}
	cases := map[string]lateCase{
		"deletion":            {method: "DELETE", row: doorRow{effect: pushes, target: apiRepo}, moveOn: remade},
		"push to the next":    {method: "POST", row: all["push creates"].row, moveOn: remade},
		"landing in the next": {method: "POST", row: moreDoorRows["POST /{owner}/{name}.git/git-receive-pack for main"], moveOn: remade},
	}
	for _, name := range []string{"push", "push creates", "push lands", "refs", "commit", "commit with old", "commit that lands", "merge", "merge with old", "settings", "hook"} {
		cases[name] = all[name]
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			h := c.hold(w)
			h.from()
			if name != "deletion" { // That would destroy it.
				h.post("/commits", `{"branch": "unrelated", "message": "m", "files": [{"path": "f", "content": "x"}]}`)
			}
			h.notAtAll()

			h = c.hold(w)
			h.from()
			h.happen(w.other)
			h.send(whole)
			h.wantNoChange("unread")
		})
	}
}

// behindAnother sends the request behind one that the server is held in, so that it lies unread. It returns the answers to come.
func (h *held) behindAnother(meanwhile func()) *bufio.Reader {
	head, trap := h.head(), newTrap()
	defer trap.release()
	h.tested.wrapNext(func(r *http.Request) *http.Request {
		trap.spring()
		return r
	})
	h.conn = must(net.Dial("tcp", h.tested.address))
	h.Cleanup(func() { h.conn.Close() })
	must(io.WriteString(h.conn, "GET /api/v1/openapi.json HTTP/1.1\r\nHost: kedge\r\n\r\n"+head+h.body))
	<-trap.sprung
	meanwhile()
	time.Sleep(2 * h.tested.gate.MaxUnread)
	trap.release()
	answers := bufio.NewReader(h.conn)
	must(io.Copy(io.Discard, must(http.ReadResponse(answers, nil)).Body))
	return answers
}

func TestRequestThatLayUnreadForLongNeedsAKeyOrAPosition(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	all := lateCases()
	all["deletion"] = lateCase{method: "DELETE", row: doorRow{effect: pushes, target: apiRepo}, moveOn: func(s *scene) {
		s.remove(s.other)
		s.fill(s.other)
	}}
	for _, name := range []string{"push", "push lands", "refs", "commit", "merge", "settings", "hook", "deletion"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, w := all[name], newWorld(t)
			c.slow = false
			w.tested.gate.MaxUnread = 100 * time.Millisecond
			h := c.hold(w)
			_, body := h.answer(h.behindAnother(func() { h.happen(w.other) }))
			if h.facts() != h.before || !strings.Contains(body, "lay unread") {
				t.Errorf("it is not refused for its age: %.600s", body)
			}

			h = c.hold(w)
			h.from()
			if succeeded, body := h.answer(h.behindAnother(func() {})); !succeeded {
				t.Errorf("with a position, it fails: %.600s", body)
			}
			if name == "commit" {
				h = c.hold(w)
				h.row.headers = []string{"Idempotency-Key: k"}
				if succeeded, body := h.answer(h.behindAnother(func() {})); !succeeded {
					t.Errorf("with a key, it fails: %.600s", body)
				}
			}
		})
	}
}

func TestLandingThatLayInItsServerForItsLifetimeIsRefused(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	for _, name := range []string{"push lands", "merge"} {
		for where, lie := range map[string]func(*held) *bufio.Reader{
			"unread": func(h *held) *bufio.Reader { return h.behindAnother(func() {}) },
			"read":   (*held).afterItsArrival,
		} {
			t.Run(name+" "+where, func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				w.tested.gate.MaxUnread = 100 * time.Millisecond
				w.tested.gate.Lander.MaxAge = w.tested.gate.MaxUnread
				c := lateCases()[name]
				c.moveOn = func(*scene) {}
				h := c.hold(w)
				h.from()
				h.row.headers = append(h.row.headers, "Idempotency-Key: k")
				h.happen(w.other)
				if _, body := h.answer(lie(h)); h.facts() != h.before || !strings.Contains(body, "given it up") {
					t.Fatalf("it is not refused for its age: %.600s", body)
				}
				h.tested = w.other
				h.send(whole)
				if succeeded, body := h.answer(bufio.NewReader(h.conn)); !succeeded {
					t.Errorf("sent again with its key, it fails: %.600s", body)
				}
			})
		}
	}
}

// afterItsArrival sends the request, and holds the server once it has begun on it.
func (h *held) afterItsArrival() *bufio.Reader {
	trap := newTrap()
	defer trap.release()
	h.tested.wrapNext(func(r *http.Request) *http.Request {
		trap.spring()
		return r
	})
	head := h.head()
	h.conn = must(net.Dial("tcp", h.tested.address))
	h.Cleanup(func() { h.conn.Close() })
	must(io.WriteString(h.conn, head+h.body))
	<-trap.sprung
	time.Sleep(2 * h.tested.gate.Lander.MaxAge)
	return bufio.NewReader(h.conn)
}

// A landing that has no answer may apply at any later time. A repeat settles it, whatever then becomes of the change.
func TestLandingThatWasHeldOnItsWayAppliesUnlessARepeatHas(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	c := lateCases()["merge"]
	alone, repeated := c.hold(w), c.hold(w)

	alone.writeFile("main", "other", "x")
	before := alone.valueOf("main")
	alone.send(whole)
	if succeeded, body := alone.answer(bufio.NewReader(alone.conn)); !succeeded || alone.valueOf("main") == before {
		t.Errorf("want it to land on the branch as that now is, got %s", body)
	}

	c.moveOn(repeated.scene)
	repeated.before = repeated.facts()
	repeated.send(whole)
	repeated.wantNoChange("on its way, with no position, while its repeat landed and was reverted")
}

// This request was held on its way, so no server can tell it from a new one. It has asked for no condition, and takes effect as it arrives.
func TestUnreadRequestWithNoKeyAndNoPosition(t *testing.T) {
	for name, want := range map[string][2]string{"settings": {"/settings", `"public_read":true`}, "commit": {"/files/d/f", "late"}} {
		t.Run(name, func(t *testing.T) {
			c := lateCases()[name]
			c.slow = false
			h := c.hold(newWorld(t))
			h.happen(h.other)
			h.send(whole) // The settings go with since=any.
			succeeded, body := h.answer(bufio.NewReader(h.conn))
			if got := h.call("GET", apiRepo+want[0], ""); !succeeded || !strings.Contains(got, want[1]) {
				t.Errorf("it answers %s, and a read then gives %s; want a success, and %s", body, got, want[1])
			}
		})
	}
}

func TestPushMayHaveBeenShownMoreThanItsPosition(t *testing.T) {
	h := lateCases()["push"].hold(newWorld(t))
	h.move("main", h.tip, h.first)
	h.from()
	h.move("main", h.first, h.tip)
	h.notAtAll()
}

func TestSlowCommitLandsOverOtherFiles(t *testing.T) {
	c := lateCases()["commit"]
	c.moveOn = func(s *scene) {
		s.post("/commits", `{"branch": "main", "message": "m", "files": [{"path": "d/other", "content": "x"}]}`)
	}
	w := newWorld(t)
	w.tested.gate.Lander.LateAfter = time.Second
	h := c.hold(w)
	var rest string
	h.tested.awaitIdleRequest(h.repo, func() int {
		rest = h.send(allButOne)
		return len(h.body) - 1
	})
	h.happen(h.other)
	must(io.WriteString(h.conn, rest))
	if succeeded, body := h.answer(bufio.NewReader(h.conn)); !succeeded {
		t.Errorf("want it to land, got %s", body)
	}
}

// A store that takes a second for a write makes no commit late.
func TestCommitThatRacesForAFileLandsThoughTheStoreIsSlow(t *testing.T) {
	h := lateCases()["commit"].hold(newWorld(t))
	release := h.holdWrites()
	h.happen(h.other)
	release()
	if succeeded, body := h.answer(bufio.NewReader(h.conn)); !succeeded {
		t.Errorf("want it to land, got %s", body)
	}
}

func TestLateDeletionOfNothingSparesTheNextRepository(t *testing.T) {
	h := lateCase{method: "DELETE", row: doorRow{effect: pushes, target: apiRepo}, moveOn: func(s *scene) { s.fill(s.other) }}.hold(newWorld(t))
	h.remove(h.other)
	h.row.target += fmt.Sprint("?since=", h.lastDeletion())
	h.happen(h.other)
	h.send(whole)
	h.wantNoChange("unread")
}

func (s *scene) lastDeletion() int {
	var v struct{ Deletions []struct{ Position int } }
	must(0, json.Unmarshal([]byte(s.do(s.other, "GET", s.expand(apiRepo+"/deletions"), "")), &v))
	return v.Deletions[0].Position
}

func TestLargeLandingThatIsRefusedIsNotServed(t *testing.T) {
	var source git.ID
	c := lateCases()["push lands"]
	c.row.body = func(s *scene) string {
		p := compose.Pack{Hash: hashtest.Hash}
		who := must(compose.Ident("a", "", time.Now()))
		tree := must(p.Tree(nil, git.ID{}, []compose.Edit{{Path: "d/f", Content: make([]byte, 2<<20)}}))
		source = must(p.Add(git.TypeCommit, compose.CommitBody(git.Commit{Tree: tree, Parents: []git.ID{must(git.ParseID(s.tip))}, Author: who, Committer: who})))
		return string(pktline.Appendf(nil, "%s %s refs/for/main\x00report-status", hashtest.None, source)) + pktline.Flush + string(p.Bytes())
	}
	c.moveOn = func(s *scene) { s.commit(s.other, "third") }
	h := c.hold(newWorld(t))
	release := h.holdWrites()
	h.happen(h.other)
	release()
	h.wantNoChange("at its first write")

	read := &held{scene: h.scene, method: "GET", row: doorRow{target: apiRepo + "/commits/" + source.String()}}
	read.send(whole)
	if served, _ := read.answer(bufio.NewReader(read.conn)); served {
		t.Error("its commit is served")
	}
}
