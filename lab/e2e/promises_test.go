package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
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
func sendKeyedCommit(s *server, token string, headers ...string) (int, string) {
	body := strings.NewReader(`{"branch": "main", "message": "m", "files": [{"path": "keyed", "content": "2"}]}`)
	return s.Do(http.MethodPost, "/api/v1/repos/acme/web/commits", token, body, append(headers, "Idempotency-Key", "k")...)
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

// A test cannot set the machine's clock. So the server and the files are eight days slow at first, and then right.
func TestClockThatIsSetForwardEndsNoRetentionInAFolder(t *testing.T) {
	const jump = 8 * 24 * time.Hour
	dir := t.TempDir()
	c := start(t, config{Bucket: "file://" + dir, Flags: []string{"--dev", fmt.Sprint("--clock-skew=", -jump)}})
	s := c.Servers[0]
	c.Token = c.Mint(auth.Grant{Subject: "admin", Access: auth.Admin, Issued: time.Now().Add(-jump).Unix()}) // That machine has minted it.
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
	forced := seed(t, c, s.Remote("acme/deleted"), files{"f": "other"})
	restartBackdated() // A later entry may log the time of an index, and a log's times never go back.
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
				time.Sleep(8 * time.Second)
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

func TestLimitsRefusalIsTheKeysAnswerOnlyIfAsked(t *testing.T) {
	for want, headers := range map[int][]string{http.StatusCreated: nil, http.StatusForbidden: {"Idempotency-Final", "true"}} {
		t.Run(fmt.Sprint(want), func(t *testing.T) {
			c := start(t, config{})
			s := c.Servers[0]
			seed(t, c, s.Remote("acme/web"), files{"f": "1"})
			administer(t, c, "limits", "owner:acme", "bytes=1")
			if status, answer := sendKeyedCommit(s, c.Token, headers...); !strings.Contains(answer, "over_limit") {
				t.Fatalf("got %d %s, want the limit's refusal", status, answer)
			}
			administer(t, c, "limits", "owner:acme", "bytes=default")
			checkSettles(t, s, c.Token, want)
		})
	}
}

// checkSettles checks that the keyed commit gets a status, and then the same answer again.
func checkSettles(t *testing.T, s *server, token string, want int) {
	t.Helper()
	status, first := sendKeyedCommit(s, token)
	if _, again := sendKeyedCommit(s, token); status != want || again != first {
		t.Errorf("got %d %s, and then %s; want %d, and the same answer", status, first, again, want)
	}
}

// The 503 is true of the request that got it. A copy that a proxy has held is another, and has no answer yet.
func TestCopyAppliesOnceAfterItsTwinGot503(t *testing.T) {
	c := start(t, config{Servers: 2})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	outage := c.Fault("error,client=s1")
	if status, answer := sendKeyedCommit(c.Servers[1], c.Token); status != http.StatusServiceUnavailable {
		t.Fatalf("got %d %s, want 503", status, answer)
	}
	c.Servers[1].Kill()
	outage.End()
	if status, _ := c.Servers[0].Do(http.MethodGet, "/api/v1/repos/acme/web/files/keyed", c.Token, nil); status != http.StatusNotFound {
		t.Errorf("after the 503 its file gives %d; want none", status)
	}
	checkSettles(t, c.Servers[0], c.Token, http.StatusCreated)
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

func TestMalformedRequestLeavesItsKeyUnused(t *testing.T) {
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
	if status := create("branch"); status != http.StatusCreated {
		t.Errorf("the corrected request got %d; want it to apply", status)
	}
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
	if !isShown() {
		t.Error("the earlier value is not shown after the undelete")
	}
}
