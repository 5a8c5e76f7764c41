package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/knownbug"
)

// administer runs a command through the first server.
func administer(t *testing.T, c *cluster, args ...string) string {
	t.Helper()
	out, err := c.Kedge(append(args, "--server", c.Servers[0].URL, "--token", c.Token)...)
	if err != nil {
		t.Fatal(err)
	}
	return out
}

// sendKeyedCommit sends the same request each time.
func sendKeyedCommit(s *server, token string) (int, string) {
	body := strings.NewReader(`{"branch": "main", "message": "m", "files": [{"path": "keyed", "content": "2"}]}`)
	return s.Do(http.MethodPost, "/api/v1/repos/acme/web/commits", token, body, "Idempotency-Key", "k")
}

func TestCommandFollowsNoRedirectOfAChange(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	for _, status := range []int{http.StatusTemporaryRedirect, http.StatusPermanentRedirect} {
		moved := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, s.URL+r.URL.RequestURI(), status)
		}))
		_, err := c.Kedge("repo", "create", "acme/web", "--server", moved.URL, "--token", c.Token)
		moved.Close()
		if err == nil || !strings.Contains(err.Error(), s.URL) {
			t.Errorf("after %d the command gives %v, want a failure that names the other address", status, err)
		}
		if got, _ := s.Do(http.MethodGet, "/api/v1/repos/acme/web", c.Token, nil); got != http.StatusNotFound {
			t.Fatalf("after %d the repository answers %d, want that there is none", status, got)
		}
	}
}

// A test cannot set the machine's clock. So the server and the files are two days slow at first, and then right.
func TestClockThatIsSetForwardEndsNoRetentionInAFolder(t *testing.T) {
	const jump = 48 * time.Hour
	dir := t.TempDir()
	c := start(t, config{Bucket: "file://" + dir, Flags: []string{"--dev", fmt.Sprint("--clock-skew=", -jump)}})
	s := c.Servers[0]
	restartBackdated := func() {
		s.Stop()
		err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
			if err != nil || time.Since(info.ModTime()) > jump {
				return err
			}
			return os.Chtimes(path, time.Time{}, info.ModTime().Add(-jump))
		})
		if err != nil {
			t.Fatal(err)
		}
		s.Start()
	}
	kept := seed(t, c, s.Remote("acme/web"), files{"f": "forced away"})
	restartBackdated()
	forced := seed(t, c, s.Remote("acme/deleted"), files{"f": "other"})
	forced.Git("push", "--force", s.Remote("acme/web"), "main")
	administer(t, c, "repo", "delete", "acme/deleted")
	for _, flags := range [][]string{c.Flags, nil} {
		c.Flags = flags
		restartBackdated()
		for _, name := range []string{"acme/web", "acme/deleted"} {
			_, err := c.Kedge("repo", "gc", name, "--server", s.URL, "--token", c.Token)
			if err == nil || !strings.Contains(err.Error(), "by the store's clock their window has passed") {
				t.Fatalf("gc of %s gives %v, want it to doubt the clock", name, err)
			}
		}
	}
	restartWiped(c)
	administer(t, c, "repo", "restore", "acme/web", "main", "--at", "1")
	checkSame(t, c, kept, s.Remote("acme/web"))
	administer(t, c, "repo", "undelete", "acme/deleted")
	checkSame(t, c, forced, s.Remote("acme/deleted"))
}

func TestKeyOutlastsTheErasureOfItsRepository(t *testing.T) {
	for name, flags := range map[string][]string{"gc": {"--dev", "--retain", "1s"}, "purge": nil} {
		t.Run(name, func(t *testing.T) {
			c := start(t, config{Flags: flags})
			s := c.Servers[0]
			r := seed(t, c, s.Remote("acme/web"), files{"f": "secret"})
			_, first := sendKeyedCommit(s, c.Token)
			administer(t, c, "repo", "delete", "acme/web")
			if name == "gc" {
				time.Sleep(2 * time.Second)
				administer(t, c, "repo", "gc", "acme/web")
			} else {
				administer(t, c, "repo", "purge", "acme/web", r.Git("rev-parse", "main:f"), "--forget-deleted")
			}
			if _, err := c.Kedge("repo", "undelete", "acme/web", "--server", s.URL, "--token", c.Token); err == nil {
				t.Fatal("the repository was not erased")
			}
			restartWiped(c)
			next := seed(t, c, s.Remote("acme/web"), files{"f": "another"})
			if status, again := sendKeyedCommit(s, c.Token); status != http.StatusCreated || again != first {
				t.Errorf("the repeat gets %d %s, want %s", status, again, first)
			}
			checkRef(t, next, s.Remote("acme/web"), "refs/heads/main", "main")
		})
	}
}

func TestLimitsRefusalIsTheKeysAnswer(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	administer(t, c, "limits", "owner:acme", "bytes=1")
	if status, answer := sendKeyedCommit(s, c.Token); !strings.Contains(answer, "over_limit") {
		t.Fatalf("got %d %s, want the limit's refusal", status, answer)
	}
	administer(t, c, "limits", "owner:acme", "bytes=default")
	status, _ := sendKeyedCommit(s, c.Token)
	knownbug.ShowsIf(t, "key-forgets-some-refusals", status == http.StatusCreated, "the key got a second answer")
}

func TestCopyDoesNotApplyAfterItsTwinGot503(t *testing.T) {
	c := start(t, config{Servers: 2})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	outage := c.Fault("error,client=s1")
	if status, answer := sendKeyedCommit(c.Servers[1], c.Token); status != http.StatusServiceUnavailable {
		t.Fatalf("got %d %s, want 503", status, answer)
	}
	c.Servers[1].Kill()
	outage.End()
	status, _ := sendKeyedCommit(c.Servers[0], c.Token) // A proxy has held this copy.
	knownbug.ShowsIf(t, "copy-applies-after-a-503", status == http.StatusCreated, "the commit was made")
}

func TestChangeOnItsWayToTheStoreDoesNotOutliveARevocation(t *testing.T) {
	c := start(t, config{})
	s, token := c.Servers[0], c.Mint(auth.Grant{})
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	held := c.Fault("hold,ops=swap,key=index/acme/web")
	answered := make(chan int, 1)
	go func() {
		status, _ := sendKeyedCommit(s, token)
		answered <- status
	}()
	held.Await(1)
	administer(t, c, "token", "revoke", token)
	held.End()
	<-answered
	status, _ := s.Do(http.MethodGet, "/api/v1/repos/acme/web/files/keyed", c.Token, nil)
	knownbug.ShowsIf(t, "change-outruns-a-revocation", status == http.StatusOK, "the commit was made after its token had been revoked")
}

func TestRevocationIsNotConfirmedWhileAChangeOfItsTokenIsInFlight(t *testing.T) {
	changes := map[string]string{
		"commits": `{"branch": "other", "message": "m", "files": [{"path": "g", "content": "2"}]}`,
		"merges":  `{"target": "main", "source": "topic"}`,
	}
	for route, body := range changes {
		t.Run(route, func(t *testing.T) {
			c := start(t, config{Servers: 2})
			token := c.Mint(auth.Grant{})
			r := seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
			r.Commit(files{"f": "2"})
			r.Git("push", c.Servers[1].Remote("acme/web"), "main:topic")
			held := c.Fault("hold,ops=swap,key=index/acme/web")
			var sending sync.WaitGroup
			sending.Go(func() {
				c.Servers[1].Do(http.MethodPost, "/api/v1/repos/acme/web/"+route, token, strings.NewReader(body))
			})
			held.Await(1)
			isConfirmed := func(token string) bool {
				return !strings.Contains(administer(t, c, "token", "revoke", token), "may still apply")
			}
			if !isConfirmed(c.Mint(auth.Grant{})) {
				t.Error("another token's revocation waited for the change")
			}
			if isConfirmed(token) {
				t.Error("the revocation was confirmed while the change could still apply")
			}
			held.End()
			sending.Wait()
			if !isConfirmed(token) {
				t.Error("the revocation is not confirmed though the change has ended")
			}
		})
	}
}

func TestRevocationIsNotConfirmedWhileAChangeThatWasGivenUpIsInFlight(t *testing.T) {
	c := start(t, config{})
	s, token := c.Servers[0], c.Mint(auth.Grant{})
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	held := c.Fault("hold,ops=swap,key=index/acme/web")
	defer held.End()
	ctx, giveUp := context.WithCancel(t.Context())
	body := strings.NewReader(`{"branch": "main", "message": "m", "files": [{"path": "g", "content": "2"}]}`)
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, s.URL+"/api/v1/repos/acme/web/commits", body)
	request.Header.Set("Authorization", "Bearer "+token)
	var sending sync.WaitGroup
	sending.Go(func() {
		if answer, err := c.Client().Do(request); err == nil {
			answer.Body.Close()
		}
	})
	held.Await(1)
	giveUp()
	sending.Wait()
	checkSays(t, administer(t, c, "token", "revoke", token), "may still apply")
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
	checkSays(t, administer(t, c, "token", "revoke", token), "may still apply")
}

func TestSlowClockAdmitsNoExpiredToken(t *testing.T) {
	c := start(t, config{Flags: []string{"--dev", "--clock-skew=-26h"}})
	s := c.Servers[0]
	if status, _ := s.Do(http.MethodGet, "/api/v1/tokens/self", c.Mint(auth.Grant{Expires: time.Now().Add(-time.Hour)}), nil); status != http.StatusUnauthorized {
		t.Errorf("a token gets %d an hour after it expired", status)
	}
	var minted struct{ Token string }
	_, answer := s.Do(http.MethodPost, "/api/v1/tokens", c.Token, strings.NewReader(`{"ttl_seconds": 600}`))
	if err := json.Unmarshal([]byte(answer), &minted); err != nil {
		t.Fatal(err)
	}
	if status, answer := s.Do(http.MethodGet, "/api/v1/tokens/self", minted.Token, nil); status != http.StatusOK {
		t.Errorf("a token that the server has just minted gets %d %s", status, answer)
	}
}

func TestFastClockRefusesNoGoodToken(t *testing.T) {
	c := start(t, config{Flags: []string{"--dev", "--clock-skew=10m"}})
	_, answer := c.Servers[0].Do(http.MethodGet, "/api/v1/tokens/self", c.Mint(auth.Grant{Expires: time.Now().Add(9 * time.Minute)}), nil)
	knownbug.ShowsIf(t, "fast-clock-refuses-a-good-token", strings.Contains(answer, "token expired"), "the token is refused before its time")
}

func TestRevocationEndsAnAnswerThatHasBegun(t *testing.T) {
	c := start(t, config{})
	s, token := c.Servers[0], c.Mint(auth.Grant{})
	seed(t, c, s.Remote("acme/web"), files{"f": strings.Repeat("x", 32<<20)}) // More than the sockets hold.
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+"/api/v1/repos/acme/web/files/f", nil)
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := c.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	administer(t, c, "token", "revoke", token)
	size, _ := io.Copy(io.Discard, answer.Body)
	knownbug.ShowsIf(t, "revoked-answer-is-finished", size == 32<<20, "the whole file came")
}

func TestInvalidRequestsKeyKeepsItsAnswer(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	create := func(field string) int {
		body := strings.NewReader(fmt.Sprintf(`{%q: "main", "message": "m", "files": [{"path": "f", "content": "2"}]}`, field))
		status, _ := s.Do(http.MethodPost, "/api/v1/repos/acme/web/commits", c.Token, body, "Idempotency-Key", "k")
		return status
	}
	if status := create("brunch"); status != http.StatusBadRequest {
		t.Fatalf("a bad field got %d", status)
	}
	knownbug.ShowsIf(t, "key-forgets-some-refusals", create("branch") == http.StatusCreated, "the key got a second answer")
}

func TestPushIsShownEarlierValuesAfterAnUndelete(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	base := seed(t, c, s.Remote("acme/web"), files{"f": "1"}).Git("rev-parse", "main")
	sendKeyedCommit(s, c.Token)
	isShown := func() bool {
		_, listing := s.Do(http.MethodGet, "/acme/web.git/~/info/refs?service=git-receive-pack", c.Token, nil)
		checkSays(t, listing, "refs/heads/main")
		return strings.Contains(listing, base+" .have")
	}
	if !isShown() {
		t.Fatal("the earlier value is not shown before the deletion")
	}
	administer(t, c, "repo", "delete", "acme/web")
	administer(t, c, "repo", "undelete", "acme/web")
	knownbug.ShowsIf(t, "undelete-forgets-shallow-bases", !isShown(), "the earlier value is not shown")
}
