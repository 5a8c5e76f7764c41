package server

import (
	"bufio"
	"fmt"
	"maps"
	"strings"
	"testing"
)

func (s *scene) suspend(suspended bool) {
	s.do(s.tested, "PATCH", "/api/v1/owners/"+s.name, fmt.Sprintf(`{"suspended": %v}`, suspended))
}

// The repository is public, so a stranger and someone with no token could read it.
func TestNoRouteReachesASuspendedOwner(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	rows := maps.Clone(doorRows)
	maps.Copy(rows, moreDoorRows)
	s := w.newScene(doorRow{effect: pushes, topic: true}, doorEvent{})
	s.suspend(true)
	s.writeSecret(w.tested) // The cluster's administrator is not shut out.
	before := s.facts()
	ask := func(route, token string) (succeeded bool, body string) {
		s.token = token
		h := &held{scene: s, row: rows[route]}
		h.method, _, _ = strings.Cut(route, " ")
		h.send(whole)
		return h.answer(bufio.NewReader(h.conn))
	}
	own, stranger := s.grantFor(false), s.grantFor(false)
	own.Repos, stranger.Repos = []string{s.name + "/*"}, []string{"stranger/*"}
	for who, token := range map[string]string{"the owner": must(w.keys.Mint(own)), "a stranger": must(w.keys.Mint(stranger)), "anyone": ""} {
		for route, row := range rows {
			if row.effect == unrelated || (row.effect == tokenOnly && !strings.HasPrefix(route, "POST /api/v1/repos")) {
				continue
			}
			succeeded, body := ask(route, token)
			isSignIn := token == "" && strings.HasPrefix(body, "303 ")
			if (succeeded && !isSignIn) || s.showsSecret(body) || (who == "the owner" && !strings.HasPrefix(body, "403 ")) {
				t.Errorf("%s answers %s with %.400s", route, who, body)
			}
		}
	}
	if after := s.facts(); after != before {
		t.Errorf("they have changed\n%s\nto\n%s", before, after)
	}
	s.suspend(false)
	if succeeded, body := ask("GET /api/v1/repos/{owner}/{name}/settings", ""); !succeeded {
		t.Errorf("after the suspension: %s", body)
	}
}
