package e2e

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/wire"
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
	t.Run("all routes fill the room", func(t *testing.T) { sendNoBodies(t, 0, unsentRoom+100) })
	t.Run("one route fills it first", func(t *testing.T) { sendNoBodies(t, 4096, 200) })
}

// unsentRoom is how many connections fit in a server with a budget of 1 GiB.
const unsentRoom = (192 << 20) / (64 << 10)

func sendNoBodies(t *testing.T, toOneRoute, toAllRoutes int) {
	c := start(t, config{Flags: []string{"--memory=1GiB"}})
	s, reader := c.Servers[0], c.Mint(auth.Grant{Subject: "greedy", Access: auth.Read})
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	object := "/acme/web.git/info/lfs/objects/" + strings.Repeat("0", 64)
	routes := []string{
		"GET /healthz", "GET /metrics", "POST /absent", "GET /api/v1/openapi.json", "POST /api/v1/tokens", "POST /-/sign-in",
		"GET " + object, "PUT " + object, "GET /acme/web" + pushListing, "POST /acme/web.git/git-upload-pack",
	}
	begun, ran := time.Now(), testcluster.Stopwatch()
	for range toOneRoute {
		sendRaw(t, s, "%s /api/v1/openapi.json HTTP/1.1\r\nHost: x\r\nContent-Length: 1\r\n\r\n", http.MethodGet)
	}
	for n := range toAllRoutes {
		token := []string{"", reader}[n/len(routes)%2]
		sendRaw(t, s, "%s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: 9\r\n\r\n",
			routes[n%len(routes)], token, fetchType)
	}
	testcluster.Eventually(t, "the excess has been dropped", func() bool {
		// A minute that passes while the machine stands still ends the connections for their stall, before the room is full.
		jumped := time.Since(begun)-ran() > 30*time.Second
		// A starved server turns some away before they take room, for want of a processor. That closes their connections too.
		dropped := s.Metric("kedge_shed_requests_total", `for="memory"`) + s.Metric("kedge_shed_requests_total", `for="time"`)
		return jumped || int(dropped) >= toOneRoute+toAllRoutes-unsentRoom
	})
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
		places := placesInUse(s)
		return openRequests(s) == rounds*(1+len(paths)) && places == 0
	}
	testcluster.Eventually(t, "all wait for their clients", allWait)
	c.Clone(t, "--depth=1", s.Remote("acme/big"))
	testcluster.Eventually(t, "they are still waiting", allWait)
}

func TestStalledLongRequestsAreChargedWhatTheySent(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	seed(t, c, s.Remote("acme/big"), files{"a": noise(6 << 20)})
	haves := append(wire.AppendPacket(nil, "command=fetch\n"), wire.Delim...)
	for range 6000 {
		haves = wire.AppendPacket(haves, "have "+zero+"\n")
	}
	const each = 4
	for range each {
		beginPost(t, s, "/acme/big.git/git-upload-pack", c.Token, fetchType, 16<<20, haves)
		beginPost(t, s, "/api/v1/repos/acme/big/commits", c.Token, "application/json", 16<<20, haves)
	}
	testcluster.Eventually(t, "they are charged", func() bool { return int(s.Metric("kedge_reserved_bytes")) >= each*len(haves) })
	c.Clone(t, s.Remote("acme/big"))
	if open, reserved := openRequests(s), s.Metric("kedge_reserved_bytes"); open < 2*each || reserved > 32<<20 {
		t.Errorf("%d requests are open, and have reserved %v bytes", open, reserved)
	}
}

func TestOneSubjectsUploadsCannotFillTheDisk(t *testing.T) {
	const maxPushBytes, shareBytes = 6 << 20, 96 << 20
	c := start(t, config{Flags: []string{"--max-push-bytes=6MiB", "--max-object-bytes=6MiB", "--cache-limit=96MiB"}})
	greedy, ann := c.Mint(auth.Grant{Subject: "greedy"}), makeBusy(t, c)
	warm := c.Servers[0]
	cold := startCold(t, c, warm)
	object := "/acme/web.git/info/lfs/objects/" + strings.Repeat("0", 64)
	for _, s := range []*server{cold, warm} {
		// These stop short of their ends, and take the whole share.
		const stalledBytes = 3 << 20
		for range shareBytes / stalledBytes {
			sendRaw(t, s, "PUT %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
				object, greedy, maxPushBytes, noise(stalledBytes))
		}
		testcluster.Eventually(t, "they are on the disk", func() bool { return s.Metric("kedge_spooled_bytes") == shareBytes })

		const refusal = "no more disk space to give to your uploads, so nothing was changed"
		check := unchanged(t, ann, warm.Remote("acme/web"))
		ann.Commit(files{"large": noise(maxPushBytes - 64<<10)})
		ann.Fails(refusal, "push", testcluster.WithToken(s.Remote("acme/web"), greedy), "main")
		_, answer := s.Do(http.MethodPut, object, greedy, strings.NewReader(noise(1<<20+1)))
		checkSays(t, answer, refusal)
		check()

		ann.Git("push", s.Remote("acme/web"), "main")
		// The push took no more than its room from the stalled uploads, and has given it back.
		testcluster.Eventually(t, "only stalled uploads are left", func() bool {
			left := int(s.Metric("kedge_spooled_bytes"))
			return left == openRequests(s)*stalledBytes && left >= shareBytes-4*maxPushBytes
		})
	}
}
