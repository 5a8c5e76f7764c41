package e2e

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/token"
)

// isConfirmed revokes a token through the first server, and reports whether the command succeeded.
func isConfirmed(t *testing.T, c *testcluster.Cluster, token string) bool {
	t.Helper()
	out, err := c.Kedge("token", "revoke", token, "--server", c.Servers[0].URL, "--token", c.Token)
	if err != nil {
		checkSays(t, err.Error(), "may still apply")
	}
	if strings.Contains(out, "Revoked") != (err == nil) {
		t.Errorf("the command says %q, and ends with %v", out, err)
	}
	return err == nil
}

const lateCommit = `{"branch": "main", "message": "m", "files": [{"path": "late", "content": "2"}]}`

func hasLateCommit(c *testcluster.Cluster) bool {
	status, _ := c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/files/late", c.Token, nil)
	return status == http.StatusOK
}

func TestChangeOnItsWayToTheStoreDoesNotOutliveARevocation(t *testing.T) {
	c := start(t, config{})
	s, token := c.Servers[0], c.Mint(auth.Grant{})
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	held := c.Fault("hold,ops=swap,key=index/acme/web")
	s.Do(http.MethodPost, "/api/v1/repos/acme/web/commits", token, strings.NewReader(lateCommit)) // Its outcome is unknown.
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); {
		if isConfirmed(t, c, token) {
			t.Fatal("the revocation was confirmed while the store held the change")
		}
	}
	held.End()
	testcluster.Eventually(t, "the revocation to be confirmed", func() bool { return isConfirmed(t, c, token) })
	applied := hasLateCommit(c)
	sendKeyedCommit(s, c.Token)
	if hasLateCommit(c) != applied {
		t.Error("the commit applied after the revocation was confirmed")
	}
}

func TestRevocationIsNotConfirmedWhileAChangeOfItsTokenIsInFlight(t *testing.T) {
	const index = "index/acme/web"
	for name, change := range map[string]struct{ method, path, body, swaps string }{
		"commit":  {"POST", "repos/acme/web/commits", `{"branch": "other", "message": "m", "files": [{"path": "g", "content": "2"}]}`, index},
		"landing": {"POST", "repos/acme/web/merges", `{"target": "main", "source": "topic"}`, index},
		"purge":   {"POST", "repos/acme/web/purge", `{"objects": ["` + hashtest.Hex("1") + `"]}`, index},
		"gc":      {"POST", "repos/acme/web/gc", "", index},
		"fork":    {"POST", "repos/acme/web/forks", `{"name": "acme/fork"}`, "index/acme/fork"},
		"limits":  {"PATCH", "limits", `{"account": "subject:x", "limits": {"refs": 1}}`, "limits/table"},
	} {
		for _, givenUp := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := start(t, config{Servers: 2})
				token := c.Mint(auth.Grant{Access: auth.Admin})
				r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
				r.Commit(files{"f": "2"})
				r.Git("push", c.Servers[1].Remote("acme/web"), "main:topic")
				if name == "gc" { // With no garbage it would only write a checkpoint, which changes nothing.
					r.Git("push", c.Servers[1].Remote("acme/web"), ":topic")
				}
				held := c.Fault("hold,ops=swap,key=" + change.swaps)
				ctx, giveUp := context.WithCancel(t.Context())
				defer giveUp()
				request, _ := http.NewRequestWithContext(ctx, change.method, c.Servers[1].URL+"/api/v1/"+change.path, strings.NewReader(change.body))
				request.Header.Set("Authorization", "Bearer "+token)
				var sending sync.WaitGroup
				sending.Go(func() {
					if answer, err := c.Client().Do(request); err == nil {
						_, _ = io.Copy(io.Discard, answer.Body)
						answer.Body.Close()
					}
				})
				held.Await(1)
				if givenUp {
					giveUp()
					sending.Wait()
				}
				if !isConfirmed(t, c, c.Mint(auth.Grant{})) {
					t.Error("another token's revocation waited for the change")
				}
				if isConfirmed(t, c, token) {
					t.Error("the revocation was confirmed while the change could still apply")
				}
				held.End()
				sending.Wait()
				if !isConfirmed(t, c, token) {
					t.Error("the revocation is not confirmed though the store answers")
				}
			})
		}
	}
}

func TestRevocationIsNotConfirmedWhileItsWaitingLandingIsBeingLanded(t *testing.T) {
	c := start(t, config{})
	s, token := c.Servers[0], c.Mint(auth.Grant{})
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	commit := r.Commit(files{"f": "2"}).String()
	r.Git("push", s.Remote("acme/web"), "main:topic")
	administer(t, c, "repo", "set", "acme/web", `protections=[{"pattern": "main", "required_checks": [{"name": "test"}]}]`)
	if _, err := c.Kedge("landing", "add", "acme/web", "topic", "main", "--server", s.URL, "--token", token); err != nil {
		t.Fatal(err)
	}
	report := c.Fault("hold,ops=swap,key=index/acme/web")
	var reporting sync.WaitGroup
	defer reporting.Wait()
	reporting.Go(func() {
		_, _ = c.Kedge("check", "report", "acme/web", commit, "test", "success", "--server", s.URL, "--token", c.Token)
	})
	report.Await(1)
	landing := c.Fault("hold,ops=swap,key=index/acme/web")
	defer landing.End()
	report.End()
	landing.Await(1)
	if isConfirmed(t, c, token) {
		t.Error("the revocation was confirmed while the landing could still apply")
	}
}

func TestRevocationEndsAPurge(t *testing.T) {
	c := start(t, config{Servers: 2})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	for _, s := range c.Servers { // One of them relays it.
		token := c.Mint(auth.Grant{Access: auth.Admin})
		held, answered := c.Fault("hold,ops=list,key=acme/web"), make(chan string, 1)
		go func() {
			_, answer := s.Do("POST", "/api/v1/repos/acme/web/purge", token, strings.NewReader(`{"objects": ["`+hashtest.Hex("1")+`"]}`))
			answered <- answer
		}()
		held.Await(1)
		if !isConfirmed(t, c, token) {
			t.Error("the purge went on")
		}
		checkSays(t, <-answered, "token revoked")
		held.End()
	}
}

func TestRevocationIsConfirmedOnlyIfEveryServerHasStoppedCleanly(t *testing.T) {
	c := start(t, config{Servers: 2})
	s, token := c.Servers[1], c.Mint(auth.Grant{})
	if _, err := c.Kedge("token", "revoke", token, "--bucket", c.Bucket); err == nil {
		t.Error("a command that can ask no server succeeded")
	}
	s.Stop()
	if !isConfirmed(t, c, token) {
		t.Error("a server that has stopped is counted")
	}
	s.Start()
	if !isConfirmed(t, c, token) {
		t.Error("a server that has started again is counted")
	}
	s.Kill()
	if isConfirmed(t, c, token) {
		t.Error("a server that has died is not counted")
	}
	s.Start()
	if isConfirmed(t, c, token) {
		t.Error("a server vouches for its earlier run")
	}
	s.Stop()
	if isConfirmed(t, c, token) {
		t.Error("a clean stop makes the crash before it forgotten")
	}
}

func TestOnlyATokenOrItsIDIsRevoked(t *testing.T) {
	c := start(t, config{})
	token := c.Mint(auth.Grant{Subject: "bot"})
	id, _ := auth.IDOf(token)
	for _, wrong := range []string{"bot", "subject:bot", "acme/web", "token:" + id, id[1:], id[:len(id)-1], "0" + id[1:], strings.ToLower(id), id + "."} {
		out, err := c.Kedge("token", "revoke", wrong, "--server", c.Servers[0].URL, "--token", c.Token)
		if err == nil || !strings.Contains(err.Error(), "nothing was revoked") {
			t.Errorf("%q: the command says %q, %v", wrong, out, err)
		}
	}
	if !isConfirmed(t, c, id) {
		t.Error("the id is not taken")
	}
	if status, _ := c.Servers[0].Do(http.MethodGet, "/api/v1/tokens/self", token, nil); status != http.StatusUnauthorized {
		t.Errorf("the token gets %d", status)
	}
}

// Two clocks that differ cannot say which is right, so a token must be valid by both.
func TestFastClockBeginsNoTokenEarly(t *testing.T) {
	c := start(t, config{Flags: []string{"--dev", "--clock-skew=10m"}})
	keys, err := auth.ParseKeys(c.Secret)
	if err != nil {
		t.Fatal(err)
	}
	for _, life := range []struct {
		from, to time.Duration
		want     string
	}{{0, time.Hour, `"subject"`}, {9 * time.Minute, time.Hour, "not valid yet"}, {0, 9 * time.Minute, "token expired"}} {
		at := func(d time.Duration) *jwt.NumericDate { return jwt.NewNumericDate(time.Now().Add(d)) }
		text, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, &token.Claims{
			RegisteredClaims: jwt.RegisteredClaims{Subject: "s", NotBefore: at(life.from), ExpiresAt: at(life.to)},
			Scope:            token.Scope{Repos: []string{"*"}, Access: token.Read},
		}).SignedString(keys.Derive("token")[0])
		_, answer := c.Servers[0].Do(http.MethodGet, "/api/v1/tokens/self", text, nil)
		checkSays(t, answer, life.want)
	}
}
