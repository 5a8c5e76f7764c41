package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestUnlabelledPushThatMovesNoRefMakesNoEvent(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	tip := seed(t, c, s.Remote("acme/web"), files{"f": "1"}).ID("main").String()
	absent := strings.Repeat("0", len(tip))
	events := func() int { return strings.Count(administer(t, c, "log", "acme/web", "--json"), "\n") }
	send := func(from, to, ref string) {
		checkSays(t, postPush(s, c.Token, "acme/web", pushBody(nil, fmt.Sprint(from, " ", to, " ", ref))), "ok "+ref)
	}
	before := events()
	for range 2 {
		send(tip, tip, "refs/heads/main")
		send(absent, absent, "refs/heads/gone")
	}
	send(absent, tip, "refs/heads/new")
	if made := events() - before; made != 1 {
		t.Errorf("there are %d new events; want only that of the new branch", made)
	}
}
