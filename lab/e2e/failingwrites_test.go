package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// outlasts reports whether a call that must be refused has no answer after the 15 s that are promised, and two more.
func outlasts(t *testing.T, c *cluster, route, body string) bool {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 17*time.Second)
	defer cancel()
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, c.Servers[0].URL+"/api/v1/repos/acme/web/"+route, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	r.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := c.Client().Do(r)
	if errors.Is(err, context.DeadlineExceeded) {
		return true
	} else if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusInternalServerError {
		t.Fatalf("the fault did not strike: %s %s", response.Status, readAll(t, response))
	}
	return false
}

func TestForkIsRefusedInTimeWhileWritesFail(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	defer c.Fault("error,ops=put+swap+delete").End()
	if outlasts(t, c, "forks", `{"name": "ann/web"}`) {
		t.Error("it has no answer after 17 s")
	}
}

func TestUndeleteIsRefusedInTimeWhileSwapsAreHeld(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	seed(t, c, c.Servers[0].Remote("acme/web"), files{"f": "1"})
	administer(t, c, "repo", "delete", "acme/web")
	defer c.Fault("hold,ops=swap").End()
	if outlasts(t, c, "undelete", `{}`) {
		t.Error("it has no answer after 17 s")
	}
}

func TestForkOutlastsOneHungConnection(t *testing.T) {
	long.Test(t)
	c := start(t, config{})
	s := c.Servers[0]
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	hung := c.Fault("hang,ops=swap,key=pins/,count=1")
	defer hung.End()
	status, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/forks", c.Token, strings.NewReader(`{"name": "ann/web"}`))
	if status != http.StatusCreated {
		t.Fatal(status, answer)
	}
	hung.Await(1)
}

// The swap applies at once, and its reply never comes.
func TestSwapThatIsGivenUpIsLoggedAsSwapping(t *testing.T) {
	log := filepath.Join(t.TempDir(), "access")
	c := start(t, config{Flags: []string{"--access-log", log}})
	s := c.Servers[0]
	seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	defer c.Fault("hold-reply,ops=swap,key=index/acme/web").End()
	status, answer := sendKeyedCommit(s, c.Token, "X-Request-Id", "slow-one")
	if status != http.StatusCreated && status != http.StatusGatewayTimeout {
		t.Fatal(status, answer)
	}
	var line struct {
		ID             string
		Phases, Commit map[string]float64
	}
	testcluster.Eventually(t, "the commit's line", func() bool {
		text, _ := os.ReadFile(log)
		for each := range strings.Lines(string(text)) {
			if strings.Contains(each, `"slow-one"`) {
				return json.Unmarshal([]byte(each), &line) == nil
			}
		}
		return false
	})
	if line.Phases["committing"] == 0 {
		t.Fatalf("the line has no time for the commit: %+v", line)
	}
	if line.Commit["swapping"] == 0 {
		t.Errorf("the line has no time for the swap: %+v", line)
	}
}
