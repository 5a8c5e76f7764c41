package e2e

import (
	"fmt"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
)

func TestUnlabelledPushThatMovesNoRefMakesOneEvent(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	tip := seed(t, c, s.Remote("acme/web"), files{"f": "1"}).ID("main").String()
	absent := strings.Repeat("0", len(tip))
	events := func() int { return strings.Count(administer(t, c, "log", "acme/web", "--json"), "\n") }
	send := func(token, from, to, ref string) {
		checkSays(t, postPush(s, token, "acme/web", pushBody(nil, fmt.Sprint(from, " ", to, " ", ref))), "ok "+ref)
	}
	before := events()
	for round := range 2 {
		send(c.Token, tip, tip, "refs/heads/main")
		send(c.Token, absent, absent, "refs/heads/gone")
		send(c.Mint(auth.Grant{Subject: "bob"}), tip, tip, "refs/heads/main")
		if got := events() - before; got != 3 {
			t.Errorf("after round %d there are %d new events; want one for each of the three pushes", round, got)
		}
		s.Kill()
		s.Start()
	}
	before = events()
	send(c.Token, absent, tip, "refs/heads/new")
	if got := events() - before; got != 1 {
		t.Errorf("a push that makes a branch has %d events; want one", got)
	}
}
