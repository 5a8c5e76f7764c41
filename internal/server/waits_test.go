package server

import (
	"strings"
	"testing"
)

func TestAWaitingLandingDoesNotOutlastItsToken(t *testing.T) {
	t.Parallel()
	row := doorRow{effect: pushes, topic: true, target: apiRepo + "/merges", body: text(`{"source": "topic", "target": "main", "wait_for_checks": true}`)}
	s := newWorld(t).newScene(row, doorEvent{})
	s.do(s.other, "PATCH", s.expand(apiRepo+"/settings"), `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]}`)
	(&held{scene: s, method: "POST", row: row}).notAtAll()
	s.clock.Add(int64(tokenLife))
	s.post("/checks", `{"commit": "`+s.valueOf("topic")+`", "name": "ci", "state": "success"}`)
	must(0, s.other.gate.Lander.LandReady(t.Context(), s.repo))
	if events := s.do(s.other, "GET", s.expand(apiRepo+"/events"), ""); !strings.Contains(events, "token expired") || s.valueOf("main") != s.tip {
		t.Errorf("the events are %s; want the landing to be dropped", events)
	}
}
