package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const web = "repos/acme/web"

// A caller uses one real server with one token.
type caller struct {
	*testing.T
	server *testcluster.Server
	token  string
}

// start returns a cluster, and an administrator of each of its servers.
func start(t *testing.T, servers int, flags ...string) (c *testcluster.Cluster, admins []caller) {
	t.Parallel()
	c = testcluster.Start(t, testcluster.Config{Servers: servers, Flags: flags})
	for _, s := range c.Servers {
		admins = append(admins, caller{t, s, c.Token})
	}
	return c, admins
}

func (c caller) with(token string) caller { return caller{c.T, c.server, token} }

// try sends a request such as "GET repos".
func (c caller) try(request, body string, headers ...string) (int, string) {
	method, path, _ := strings.Cut(request, " ")
	return c.server.Do(method, Prefix+path, c.token, strings.NewReader(body), headers...)
}

func (c caller) ok(request, body string, headers ...string) string {
	c.Helper()
	status, answer := c.try(request, body, headers...)
	if status >= http.StatusMultipleChoices {
		c.Fatalf("%s: %d %s", request, status, answer)
	}
	return answer
}

func (c caller) fails(code, request, body string, headers ...string) *Error {
	c.Helper()
	status, answer := c.try(request, body, headers...)
	var failure Failure
	if json.Unmarshal([]byte(answer), &failure) != nil || failure.Error == nil ||
		failure.Error.Code != code || failure.Error.Status != status {
		c.Fatalf("%s %.200s: want %s, got %d %.300s", request, body, code, status, answer)
	}
	return failure.Error
}

func call[T any](c caller, request, body string, headers ...string) (answer T) {
	c.Helper()
	if err := json.Unmarshal([]byte(c.ok(request, body, headers...)), &answer); err != nil {
		c.Fatal(err)
	}
	return answer
}

func get[T any](c caller, format string, args ...any) T {
	c.Helper()
	return call[T](c, "GET "+fmt.Sprintf(format, args...), "")
}

// commitBody writes one file.
func commitBody(branch, path, content string) string {
	return fmt.Sprintf(`{"branch": %q, "message": "work", "files": [{"path": %q, "content": %q}]}`, branch, path, content)
}

func (c caller) commit(branch, path, content string) Committed {
	c.Helper()
	return call[Committed](c, "POST "+web+"/commits", commitBody(branch, path, content))
}

// create makes acme/web, with one commit on main.
func (c caller) create() Committed {
	c.Helper()
	c.ok("PUT "+web, fmt.Sprintf(`{"object_format": "%v"}`, hashtest.Hash))
	return c.commit("main", "README", "hello\n")
}

func (c caller) value(ref string) git.ID {
	c.Helper()
	return get[RefAt](c, "%s/refs/%s", web, ref).ID
}

func (c caller) collect(repo string) {
	c.Helper()
	if lines := c.ok("POST "+repo+"/gc", ""); !strings.Contains(lines, `"report"`) {
		c.Fatal(lines)
	}
}

// loseEverything kills all servers, wipes their disks, and starts them again.
func loseEverything(c *testcluster.Cluster) {
	for _, s := range c.Servers {
		s.Kill()
		s.Wipe()
	}
	for _, s := range c.Servers {
		s.Start()
	}
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s:\n got %.2000v\nwant %.2000v", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}
