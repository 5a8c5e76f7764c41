package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/client"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/token"
)

// mintAt mints as a platform does. The zero time leaves out the iat.
func mintAt(t *testing.T, c *cluster, subject string, issued time.Time) string {
	t.Helper()
	claims := &token.Claims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: subject, ExpiresAt: jwt.NewNumericDate(time.Now().Add(time.Hour))},
		Scope:            token.Scope{Repos: []string{"acme/*"}, Access: token.Write},
	}
	if !issued.IsZero() {
		claims.IssuedAt = jwt.NewNumericDate(issued)
	}
	keys, err := auth.ParseKeys(c.Secret)
	if err != nil {
		t.Fatal(err)
	}
	text, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(keys.Derive("token")[0])
	return text
}

func narrowedFrom(t *testing.T, s *server, parent string) string {
	t.Helper()
	var minted struct{ Token string }
	_, answer := s.Do(http.MethodPost, "/api/v1/tokens", parent, strings.NewReader("{}"))
	if err := json.Unmarshal([]byte(answer), &minted); err != nil || minted.Token == "" {
		t.Fatalf("narrowing gives %s", answer)
	}
	return minted.Token
}

func asOperator(c *cluster, args ...string) []string {
	return append(args, "--server", c.Servers[0].URL, "--token", c.Token)
}

// confirmed repeats a command until every server has confirmed it.
func confirmed(t *testing.T, c *cluster, args ...string) {
	t.Helper()
	testcluster.Eventually(t, "every server to confirm it", func() bool {
		_, err := c.Kedge(asOperator(c, args...)...)
		if err != nil && !strings.Contains(err.Error(), "may still apply") {
			t.Fatal(err)
		}
		return err == nil
	})
}

func refuses(t *testing.T, c *cluster, want string, args ...string) {
	t.Helper()
	if out, err := c.Kedge(asOperator(c, args...)...); err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("kedge %q says %q, %v; want %q", args, out, err, want)
	}
}

func TestSubjectsTokensEndOnEveryServer(t *testing.T) {
	c := start(t, config{Servers: 2})
	s := c.Servers[1]
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	own, undated, other := c.Mint(auth.Grant{Subject: "bot"}), mintAt(t, c, "bot", time.Time{}), mintAt(t, c, "bot2", time.Time{})
	ended := []string{own, undated, narrowedFrom(t, s, own), narrowedFrom(t, s, undated), mintAt(t, c, "bot", time.Now().Add(30*time.Minute))}
	for _, wrong := range []string{"subject:bot", "bot ", "bot*", own, "\ufeffbot", "\ufffdbot", "bot\r", "bot\nci", "bot\u00a0", "b\u200bot", `"bot"`, "bot,"} {
		refuses(t, c, "nothing was revoked", "token", "revoke", "--subject", wrong)
	}
	refuses(t, c, "more than a day", "token", "revoke", "--subject", "bot", "--clock-ahead", "48h")
	if status, _ := s.Do(http.MethodPost, "/api/v1/tokens/revoke", own, strings.NewReader(`{"subject": "bot"}`)); status != http.StatusForbidden {
		t.Errorf("an agent that revokes its subject gets %d", status)
	}
	confirmed(t, c, "token", "revoke", "--subject", "bot", "--clock-ahead", "0s")
	later := c.Mint(auth.Grant{Subject: "bot"})
	check := func() {
		t.Helper()
		for i, text := range ended {
			if status, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/web", text, nil); status != http.StatusUnauthorized {
				t.Errorf("token %d gets %s", i, answer)
			}
		}
		for i, text := range []string{other, later, narrowedFrom(t, s, later)} {
			if status, answer := s.Do(http.MethodGet, "/api/v1/repos/acme/web", text, nil); status != http.StatusOK {
				t.Errorf("valid token %d gets %s", i, answer)
			}
		}
	}
	check()
	s.Kill()
	s.Wipe()
	s.Start()
	check()
}

// A token whose iat has yet to come is refused for that too, so only the reason shows that it has ended for good.
func TestSubjectsRevocationCoversEveryTokenThatAServerAccepts(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	var accepted []string
	for _, ahead := range []time.Duration{0, 10 * time.Second, auth.MaxClockAhead - time.Second, 2 * auth.MaxClockAhead, 50 * time.Minute} {
		text := mintAt(t, c, "bot", time.Now().Add(ahead))
		if status, answer := s.Do(http.MethodGet, "/api/v1/tokens/self", text, nil); status == http.StatusOK {
			accepted = append(accepted, text, narrowedFrom(t, s, text))
		} else if ahead < auth.MaxClockAhead || !strings.Contains(answer, "set the minter's clock") {
			t.Errorf("a token from a clock that is %v ahead gets %s", ahead, answer)
		}
	}
	confirmed(t, c, "token", "revoke", "--subject", "bot")
	for _, text := range accepted {
		_, answer := s.Do(http.MethodGet, "/api/v1/tokens/self", text, nil)
		checkSays(t, answer, "with all that its subject had")
	}
}

// What a dead server has sent may still apply, whoever says that it is dead.
func TestRevocationIsUnconfirmedJustAfterAServerIsCalledStopped(t *testing.T) {
	c := start(t, config{Servers: 2})
	c.Servers[1].Kill()
	text := c.Mint(auth.Grant{})
	refuses(t, c, "--stopped", "token", "revoke", text)
	k := &client.Client{Server: c.Servers[0].URL, Token: c.Token}
	if err := k.Revoke(t.Context(), text); !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("the Go client says %v", err)
	}
	if _, err := c.Kedge("bucket", "format", c.Bucket, "--stopped", "s1"); err != nil {
		t.Fatal(err)
	}
	if err := k.Revoke(t.Context(), text); !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("once the server is called stopped, the Go client says %v", err)
	}
}

func TestRevocationIsConfirmedSoonAfterACrash(t *testing.T) {
	c := start(t, config{})
	c.Servers[0].Kill()
	c.Servers[0].Start()
	_, err := c.Kedge(asOperator(c, "token", "revoke", c.Mint(auth.Grant{Repos: []string{"acme/web"}}))...)
	knownbug.ShowsAs(t, "crash-leaves-revocations-unconfirmed", err, "may still apply")
}

var offboardings = map[string][]string{"revoked": {"token", "revoke", "--subject", "ann", "--clock-ahead", "0s"}, "suspended": {"owner", "suspend", "acme"}}

func TestOffboardingIsNotConfirmedWhileAChangeIsInFlight(t *testing.T) {
	for name, command := range offboardings {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{Servers: 2})
			r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
			r.Commit(files{"f": "2"})
			r.Git("push", c.Servers[1].Remote("acme/web"), "main:topic")
			tenant := c.Mint(auth.Grant{Repos: []string{"acme/*"}})
			held := c.Fault("hold,ops=swap,key=index/acme/web")
			var sending sync.WaitGroup
			sending.Go(func() {
				c.Servers[1].Do(http.MethodPost, "/api/v1/repos/acme/web/merges", tenant, strings.NewReader(`{"target": "main", "source": "topic"}`))
			})
			held.Await(1)
			refuses(t, c, "may still apply", command...)
			held.End()
			sending.Wait()
			confirmed(t, c, command...)
			r.Fails(name, "push", testcluster.WithToken(c.Servers[1].Remote("acme/web"), tenant), "main:other")
		})
	}
}

func TestOffboardingEndsWaitingLandingsAndRelayedWork(t *testing.T) {
	for name, command := range offboardings {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{Servers: 2})
			s := c.Servers[0]
			r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
			administer(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "test"}]}]`)
			// outcome has a landing wait, and lets its check pass after an event.
			outcome := func(branch, text string, event func()) string {
				commit := r.Commit(files{"f": branch}).String()
				r.Git("push", s.Remote("acme/web"), "main:"+branch)
				body := fmt.Sprintf(`{"target": "main", "source": %q, "wait_for_checks": true}`, branch)
				var begun struct{ Position int }
				if _, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/merges", text, strings.NewReader(body)); json.Unmarshal([]byte(answer), &begun) != nil || begun.Position == 0 {
					t.Fatal(answer)
				}
				event()
				administer(t, c, "check", "report", "acme/web", commit, "test", "success")
				_, events := s.Do(http.MethodGet, fmt.Sprintf("/api/v1/repos/acme/web/events?ref=%s&after=%d&wait=300", branch, begun.Position), c.Token, nil)
				return events
			}
			tenant := auth.Grant{Repos: []string{"acme/*"}, Access: auth.Admin}
			text := c.Mint(tenant)
			checkSays(t, outcome("first", text, func() {
				held, answered := c.Fault("hold,ops=list,key=acme/web"), make(chan string, len(c.Servers))
				defer held.End()
				for _, s := range c.Servers { // One of them relays it.
					go func() {
						_, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/purge", text, strings.NewReader(`{"objects": ["`+hashtest.Hex("1")+`"]}`))
						answered <- answer
					}()
				}
				held.Await(1)
				confirmed(t, c, command...)
				for range c.Servers {
					checkSays(t, <-answered, name)
				}
			}), name)
			confirmed(t, c, "owner", "resume", "acme")
			checkSays(t, outcome("second", c.Mint(tenant), func() {}), `"landed"`)
		})
	}
}

func TestSuspensionCutsAnAnonymousCloneShort(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	const size = 24 << 20 // That is more than the sockets hold.
	r := seed(t, c, s.Remote("acme/web"), files{"f": noise(size)})
	administer(t, c, "repo", "set", "acme/web", "public_read=true")
	clone := beginClone(t, s, "", "acme/web", r.ID("main")).headers()
	defer clone.Body.Close()
	confirmed(t, c, "owner", "suspend", "acme")
	if n, err := io.Copy(io.Discard, clone.Body); clone.StatusCode != http.StatusOK || err == nil {
		t.Errorf("the clone has the status %d, and ends after %d bytes with %v", clone.StatusCode, n, err)
	}
}

func TestOffboardingIsRefusedWhileOlderServersMayRun(t *testing.T) {
	c := start(t, config{Level: int(wal.Format8)})
	for _, command := range offboardings {
		refuses(t, c, "kedge bucket format", command...)
	}
	if _, err := c.Kedge("bucket", "format", c.Bucket, "9"); err != nil {
		t.Fatal(err)
	}
	confirmed(t, c, offboardings["suspended"]...)
}

func TestOwnersExportAndDeletionGoOnAfterACrash(t *testing.T) {
	c := start(t, config{Flags: []string{"--webhook-private"}})
	s := c.Servers[0]
	work := seed(t, c, s.Remote("acme/a"), files{"f": "1"})
	for _, name := range []string{"acme/stuck", "acme/z.json", "acme2/a"} {
		work.Git("push", s.Remote(name), "main")
	}
	administer(t, c, "repo", "fork", "acme/a", "ann/fork")
	administer(t, c, "repo", "set", "acme/a", "max_push_bytes=12345")
	refuses(t, c, "not suspended", "owner", "delete", "acme")
	confirmed(t, c, "owner", "suspend", "acme")
	tenant := c.Mint(auth.Grant{Repos: []string{"acme/*", "ann/*"}, Access: auth.Admin})
	for request, body := range map[string]string{
		"PATCH owners/acme": `{"suspended": false}`, "POST hooks": `{"repos": "acme/*", "url": "http://127.0.0.1:1/"}`,
		"POST repos/ann/fork/forks": `{"name": "acme/new"}`, "POST repos/ann/fork/merges": `{"source_repo": "acme/a", "source": "main", "target": "main"}`,
	} {
		method, path, _ := strings.Cut(request, " ")
		if status, answer := s.Do(method, "/api/v1/"+path, tenant, strings.NewReader(body)); status != http.StatusForbidden {
			t.Errorf("%s answers the tenant with %s", request, answer)
		}
	}

	// crash kills a command and its server once two repositories are done. The store holds up any change of the third.
	crash := func(done string, args ...string) {
		held, log := c.Fault("hang,ops=swap,key=index/acme/stuck"), filepath.Join(t.TempDir(), "log")
		command := c.Background(log, asOperator(c, args...)...)
		testcluster.Eventually(t, "two repositories to be done", func() bool {
			said, _ := os.ReadFile(log)
			return strings.Count(string(said), done) >= 2
		})
		command.Stop(syscall.SIGKILL, 0)
		s.Kill()
		s.Wipe()
		held.End()
		s.Start()
	}
	dir := t.TempDir()
	crash(" is exported", "owner", "export", "acme", dir)
	if err := os.MkdirAll(filepath.Join(dir, "stuck.draft", "unfinished-export"), 0o700); err != nil {
		t.Fatal(err)
	}
	work.Commit(files{"f": "2"})
	work.Git("push", s.Remote("acme/stuck"), "main")
	checkSays(t, administer(t, c, "owner", "export", "acme", dir), "the 3 repositories")
	for name, rev := range map[string]string{"a": "main~1", "stuck": "main", "z.json": "main~1"} {
		checkRef(t, work, filepath.Join(dir, name+".git"), "refs/heads/main", rev)
	}
	record, _ := os.ReadFile(filepath.Join(dir, "a.json"))
	checkSays(t, string(record), `"max_push_bytes": 12345`)
	testcluster.Eventually(t, "a run to find all exported", func() bool { // Upkeep moves a log too.
		return strings.Contains(administer(t, c, "owner", "export", "acme", dir), "3 of them in an earlier run")
	})
	refuses(t, c, "name a new folder", "owner", "export", "acme2", dir)

	for _, repos := range []string{"acme/*", "acme2/*"} {
		administer(t, c, "hook", "add", repos, newInbox(t).URL)
	}
	crash(" is deleted", "owner", "delete", "acme")
	checkSays(t, administer(t, c, "owner", "delete", "acme"), "and 1 webhooks")
	if left := administer(t, c, "repo", "list"); left != "acme2/a\nann/fork\n" {
		t.Errorf("these are left: %q", left)
	}
	checkSays(t, administer(t, c, "hook", "list", "acme2/*"), "acme2/*")
	fork := c.Clone(t, testcluster.WithToken(s.Remote("ann/fork"), tenant))
	fork.Git("fsck")
	administer(t, c, "repo", "undelete", "acme/stuck")
	confirmed(t, c, "owner", "resume", "acme")
	checkRef(t, work, testcluster.WithToken(s.Remote("acme/stuck"), tenant), "refs/heads/main", "main")
}
