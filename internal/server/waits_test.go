package server

import (
	"bufio"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
)

func TestAWaitingLandingOutlastsItsTokensExpiryButNoRevocation(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		age    time.Duration
		revoke bool
		want   string
	}{{tokenLife, false, `"landed"`}, {tokenLife, true, "revoked"}, {tokenLife + wal.WaitGrace, false, "token expired"}} {
		s := newWorld(t).newScene(doorRow{effect: pushes, topic: true}, doorEvent{})
		withGate(s)
		token := must(s.keys.Mint(s.grantFor(false)))
		admin := s.admin
		s.admin = token
		s.post("/merges", waitOnGated)
		s.admin = admin
		s.clock.Add(int64(c.age))
		if c.revoke {
			s.do(s.other, "POST", "/api/v1/tokens/revoke", `{"token": "`+token+`"}`)
		}
		s.post("/checks", `{"commit": "`+s.valueOf("topic")+`", "name": "ci", "state": "success"}`)
		must(0, s.other.gate.Lander.LandReady(t.Context(), s.repo))
		events := s.call("GET", apiRepo+"/events", "")
		if landed := s.valueOf("gated") != s.tip; !strings.Contains(events, c.want) || landed != (c.want == `"landed"`) {
			t.Errorf("after %v the events are %s; want %s", c.age, events, c.want)
		}
	}
}

// The force-push is logged after the landing has been tried, and before its entry.
func TestLandingDoesNotBeginToWaitAcrossARewrite(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*scene){
		"rewrite":  func(s *scene) { s.force("gated", s.first) },
		"deletion": func(s *scene) { s.force("gated", "") },
		"advance":  func(s *scene) { s.force("gated", s.valueOf("main")) },
	} {
		row := doorRow{effect: pushes, topic: true, target: apiRepo + "/merges", body: text(waitOnGated)}
		h := &held{scene: newWorld(t).newScene(row, doorEvent{}), method: "POST", row: row}
		withGate(h.scene)
		for _, commit := range []string{h.first, h.writeFile("main", "other", "x")} {
			h.post("/checks", `{"commit": "`+commit+`", "name": "ci", "state": "success"}`)
		}
		release := h.holdWrites()
		meanwhile(h.scene)
		release()
		succeeded, answer := h.answer(bufio.NewReader(h.conn))
		waits := strings.Contains(h.call("GET", apiRepo+"/merges", ""), "topic")
		if want := name == "advance"; succeeded != want || waits != want {
			t.Errorf("after the target's %s, the landing waits: %v; its answer was %s", name, waits, answer)
		}
	}
}

func TestAWaitingLandingDoesNotOutlastItsSecret(t *testing.T) {
	t.Parallel()
	leaked, fresh := auth.NewSecret(), auth.NewSecret()
	for secrets, lands := range map[string]bool{fresh: false, fresh + "," + leaked: true} {
		w := newWorld(t)
		s := w.newScene(doorRow{effect: pushes, topic: true}, doorEvent{})
		withGate(s)
		grant := must(w.keys.Verify(w.admin))
		restart := func(secrets string) {
			w.keys = must(auth.ParseKeys(secrets))
			w.admin = must(w.keys.Mint(*grant))
			w.other = w.start(w.other.bucket.Client(), nil)
		}
		restart(leaked)
		s.post("/merges", waitOnGated)
		restart(secrets)
		s.post("/checks", `{"commit": "`+s.valueOf("topic")+`", "name": "ci", "state": "success"}`)
		must(0, w.other.gate.Lander.LandReady(t.Context(), s.repo))
		events := s.call("GET", apiRepo+"/events", "")
		if (s.valueOf("gated") != s.tip) != lands || strings.Contains(events, "no longer trusted") == lands {
			t.Errorf("the events are %s; want the landing to land: %v", events, lands)
		}
	}
}

// Both servers run before the landing waits, as in the middle of a change of the secret.
func TestAWaitingLandingIsDroppedOnlyForASecretThatWasRemoved(t *testing.T) {
	t.Parallel()
	for _, removed := range []bool{false, true} {
		w := newWorld(t)
		s := w.newScene(doorRow{effect: pushes, topic: true}, doorEvent{})
		withGate(s)
		stranger, grant := w.other.gate, must(w.keys.Verify(w.admin))
		w.keys = must(auth.ParseKeys(auth.NewSecret()))
		if removed {
			stranger.PreviousKeys = w.keys
		}
		first, firstToken := w.other, w.admin
		second, secondToken := w.start(w.other.bucket.Client(), nil), must(w.keys.Mint(*grant))
		w.other, w.admin = second, secondToken
		s.post("/merges", waitOnGated)
		w.other, w.admin = first, firstToken
		s.post("/checks", `{"commit": "`+s.valueOf("topic")+`", "name": "ci", "state": "success"}`)
		_ = stranger.Lander.LandReady(t.Context(), s.repo) // It fails if it cannot tell.
		w.other, w.admin = second, secondToken
		s.position() // No hint passes between them.
		must(0, second.gate.Lander.LandReady(t.Context(), s.repo))
		if dropped := s.valueOf("gated") == s.tip; dropped != removed {
			t.Errorf("the events are %s; want the landing to be dropped: %v", s.call("GET", apiRepo+"/events", ""), removed)
		}
	}
}

func TestExpiryEndsALandingWhoseSignerIsUnknown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	keys := must(auth.ParseKeys(auth.NewSecret()))
	grant := *must(keys.Verify(must(keys.Mint(*must(w.keys.Verify(w.admin))))))
	if reason, err := w.other.gate.Ended(t.Context(), &grant, grant.Signers(), time.Now()); err == nil {
		t.Errorf("got %q; want a live token to be left to another server", reason)
	}
	grant.Expires = time.Unix(1, 0)
	if reason, err := w.other.gate.Ended(t.Context(), &grant, grant.Signers(), time.Now()); reason != auth.ErrExpired.Error() || err != nil {
		t.Errorf("got %q, %v; want it to have expired", reason, err)
	}
}
