package e2e

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// sendRaw sends some text on a connection of its own, and reads nothing.
func sendRaw(t *testing.T, s *server, format string, args ...any) {
	t.Helper()
	conn, err := net.Dial("tcp", s.Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	conn.(*net.TCPConn).SetReadBuffer(4 << 10)
	fmt.Fprintf(conn, format, args...)
}

func TestUnsentBodiesOnAnyRouteKeepNobodyOut(t *testing.T) {
	c := start(t, config{})
	s, reader := c.Servers[0], c.Mint(auth.Grant{Subject: "greedy", Access: auth.Read})
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	object := "/acme/web.git/info/lfs/objects/" + strings.Repeat("0", 64)
	routes := []string{
		"GET /healthz", "GET /metrics", "POST /absent", "GET /api/v1/openapi.json", "POST /api/v1/tokens", "POST /-/sign-in",
		"GET " + object, "PUT " + object, "GET /acme/web" + pushListing, "POST /acme/web.git/git-upload-pack",
	}
	const room, excess = 4096, 200
	for range room {
		sendRaw(t, s, "%s /api/v1/openapi.json HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n", http.MethodGet)
	}
	for n := range excess {
		token := []string{"", reader}[n/len(routes)%2]
		sendRaw(t, s, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: 9\r\n\r\n",
			routes[n%len(routes)], token, fetchType)
	}
	testcluster.Eventually(t, "the excess has been dropped", func() bool { return s.Metric("kedge_displaced_requests_total") >= excess })
	ann.Commit(files{"a": "2"})
	ann.Git("push", s.Remote("acme/web"), "main")
	checkSame(t, c, ann, s.Remote("acme/web"))
}

func TestUnreadAnswersHoldNoPlace(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	big := seed(t, c, s.Remote("acme/big"), files{"a": noise(6 << 20)})
	paths := []string{"files/a", "archive", "archive?format=zip", "bundle"}
	const rounds = 4
	tip := big.ID("main")
	for range rounds {
		beginClone(t, s, c.Token, "acme/big", tip)
		for _, path := range paths {
			sendRaw(t, s, "%s /api/v1/repos/acme/big/%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\n\r\n", http.MethodGet, path, c.Token)
		}
	}
	allWait := func() bool {
		places := inLane(s, "bulk", "running") + inLane(s, "bulk", "waiting")
		return inLane(s, "open", "running") == rounds*(1+len(paths)) && places == 0
	}
	testcluster.Eventually(t, "all wait for their clients", allWait)
	c.Clone(t, "--depth=1", s.Remote("acme/big"))
	testcluster.Eventually(t, "they are still waiting", allWait)
}
