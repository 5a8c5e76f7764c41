package e2e

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestHookThatCannotBePostedToSaysWhy(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	restart := func(flags ...string) {
		s.Stop()
		s.Flags = flags
		s.Start()
	}
	restart("--webhook-private")
	administer(t, c, "hook", "add", "acme/web", newInbox(t).URL)
	administer(t, c, "hook", "add", "acme/*", newInbox(t).URL)
	restart()
	r.Git("push", s.Remote("acme/web"), "main:topic")
	testcluster.Eventually(t, "the post to be refused", func() bool { return strings.Contains(s.Log(), "the address is private") })
	_, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/web/hooks", c.Token, nil)
	checkSays(t, answer, "private or unknown")
	for _, repos := range []string{"acme/web", "acme/*"} {
		checkSays(t, administer(t, c, "hook", "list", "--json", repos), "private or unknown")
	}
}
