package e2e

import (
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func awaitEntry(t *testing.T, s *testcluster.Server) {
	t.Helper()
	testcluster.Eventually(t, "the server writes", func() bool { return strings.Contains(s.Log(), "takes writes again") })
}

func TestServerStartsOnAFullStore(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"over its quota": "quota", "holding writes": "hold,ops=put+swap+delete"} {
		t.Run(name, func(t *testing.T) {
			if fault != "quota" {
				long.Test(t)
			}
			c := start(t, config{Servers: 1})
			s := c.Servers[0]
			remote := s.Remote("acme/web")
			ann := seed(t, c, remote, files{"a": "1"})
			s.Stop()
			s.Wipe()

			full := c.Fault(fault)
			s.Start()
			checkSame(t, c, ann, remote)
			ann.Fails("may be full", "push", remote, "main:refused")
			full.End()

			awaitEntry(t, s)
			ann.Commit(files{"a": "2"})
			ann.Git("push", remote, "main")
			checkRef(t, ann, remote, "refs/heads/main", "main")
			checkRef(t, ann, remote, "refs/heads/refused", "")
		})
	}
}

// The store has room again for the others, before it has for this server.
func TestRevocationBindsAServerThatCouldNotWriteItsEntry(t *testing.T) {
	c := start(t, config{Servers: 2})
	late := c.Servers[1]
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"a": "1"})
	late.Stop()
	c.Servers[0].Stop() // Beside a server that writes, it might never be ready.
	full := c.Fault("quota,client=" + late.Name)
	late.Start()
	c.Servers[0].Start()
	revoke := func(subject string) {
		token := c.Mint(auth.Grant{Subject: subject})
		for _, want := range []int{http.StatusOK, http.StatusUnauthorized} {
			if status, body := late.Do(http.MethodGet, "/api/v1/repos/acme/web/files/a", token, nil); status != want {
				t.Fatalf("%s got %d, want %d: %s", subject, status, want, body)
			}
			if want == http.StatusOK && !isConfirmed(t, c, token) {
				t.Fatalf("the revocation of %s was not confirmed", subject)
			}
		}
	}
	revoke("ann")
	full.End()
	awaitEntry(t, late)
	revoke("bob")
}

func TestServerThatAloneCannotWriteIsNotReady(t *testing.T) {
	c := start(t, config{Servers: 2, Flags: []string{"--retain=1m"}})
	other, late := c.Servers[0], c.Servers[1]
	ann := seed(t, c, other.Remote("acme/web"), files{"a": "1"})
	late.Stop()
	other.Stop()
	full := c.Fault("quota,client=" + late.Name)
	late.Start() // Nobody writes, so it is ready.

	other.Start()
	testcluster.Eventually(t, "the server says that it alone cannot write", func() bool {
		status, body := late.Do(http.MethodGet, "/readyz", "", nil)
		return status == http.StatusServiceUnavailable && strings.Contains(body, "other servers' writes")
	})

	full.End()
	awaitEntry(t, late)
	testcluster.Eventually(t, "the server is ready", late.Ready)
	ann.Git("push", late.Remote("acme/web"), "main:later")
}
