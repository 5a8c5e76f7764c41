package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPurgedSecretLeavesByNoRouteAndReturnsByNone(t *testing.T) {
	c := start(t, config{Servers: 3})
	first, paused := c.Servers[0], c.Servers[2]
	try := func(args ...string) string {
		out, err := c.Kedge(append(args, "--server", first.URL, "--token", c.Token)...)
		return fmt.Sprint(out, err)
	}
	run := func(args ...string) string {
		t.Helper()
		out, err := c.Kedge(append(args, "--server", first.URL, "--token", c.Token)...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	remote, secret := first.Remote("acme/web"), noise(200)
	seed(t, c, first.Remote("acme/other"), files{"a": "1"})
	ann := seed(t, c, remote, files{"a": "1"})
	ann.Commit(files{"conf/env": secret})
	ann.Git("tag", "-am", "v1", "v1")
	ann.Git("push", remote, "main", "v1")
	bad, id := ann.Git("rev-parse", "HEAD"), ann.Git("rev-parse", "HEAD:conf/env")
	var leaked struct{ Position int }
	if err := json.Unmarshal([]byte(run("repo", "show", "acme/web", "--json")), &leaked); err != nil {
		t.Fatal(err)
	}
	backup := filepath.Join(t.TempDir(), "backup")
	run("export", "acme/web", backup)
	run("repo", "fork", "acme/web", "ann/web")
	names := []string{"acme/web", "ann/web"}

	most := slices.Repeat([]string{id}, wal.MaxBanned)
	checkSays(t, try(append([]string{"repo", "purge", "acme/web"}, most...)...), "reached from refs/heads/main")
	checkSays(t, try("repo", "purge", "acme/web", id[:8]), "not a full object id")
	checkSays(t, try("repo", "purge", "acme/web", id), "ann/web: reached from refs/heads/main, refs/tags/v1")
	at := fmt.Sprint("at=", leaked.Position)
	routes := []string{"acme/web/files/conf/env?" + at, "acme/web/archive?" + at, "acme/web/bundle?" + at, "acme/web/commits?" + at, "acme/web/tree?" + at}
	for _, name := range names {
		ann.Git("push", "--force", first.Remote(name), "main~1:refs/heads/main", ":v1")
		routes = append(routes, name+"/files/conf/env?ref="+bad, name+"/archive?ref="+bad, name+"/diff?to="+bad, name+"/commits/"+bad, name+"/grep?pattern=a&ref="+bad, name+"/blame/a?ref="+bad)
	}
	checkRoutes := func(allowed ...int) {
		t.Helper()
		for _, s := range c.Servers {
			for _, route := range routes {
				if status, answer := s.Do(http.MethodGet, "/api/v1/repos/"+route, c.Token, nil); !slices.Contains(allowed, status) {
					t.Errorf("%s: %d %.200q, want one of %v", route, status, answer, allowed)
				}
			}
		}
	}
	checkRoutes(http.StatusOK)
	c.Init(t).Git("fetch", paused.Remote("acme/web"), bad)

	paused.Signal(syscall.SIGSTOP)
	checkSays(t, run("repo", "purge", "acme/web", id), "Purged acme/web\nPurged ann/web")
	store := buckettest.Open(t, c.Bucket, "test")
	for o, err := range bucket.Objects(t.Context(), store, "", "") {
		if data, _, _ := store.Get(t.Context(), o.Key, bucket.Absent); err != nil || bytes.Contains(data, []byte(secret)) {
			t.Errorf("the secret is still in %s: %v", o.Key, err)
		}
	}
	paused.Signal(syscall.SIGCONT)
	for _, name := range names {
		c.Init(t).Fails("not our ref", "fetch", paused.Remote(name), bad)
		c.Init(t).Fails("not our ref", "fetch", first.Remote(name), id)
		run("verify", name)
	}
	checkRoutes(http.StatusNotFound, http.StatusGone)
	for route, want := range map[string]string{"refs?": `"refs/tags/v1"`, "refs/v1?": `"refs/tags/v1"`, "files/a?": "has been purged", "commits/v1?": "has been purged"} {
		_, answer := first.Do(http.MethodGet, "/api/v1/repos/acme/web/"+route+at, c.Token, nil)
		checkSays(t, answer, want)
	}

	run("repo", "delete", "ann/web")
	run("repo", "undelete", "ann/web", "--as", "ann/back")
	for _, name := range []string{"acme/web", "ann/back"} {
		ann.Fails("has been purged", "push", first.Remote(name), "main")
		ann.Fails("has been purged", "push", first.Remote(name), "main:refs/for/main")
		commit := fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "x", "content_base64": %q}]}`, base64.StdEncoding.EncodeToString([]byte(secret)))
		_, answer := first.Do(http.MethodPost, "/api/v1/repos/"+name+"/commits", c.Token, strings.NewReader(commit), "Content-Type", "application/json")
		checkSays(t, answer, "has been purged")
	}
	checkSays(t, try("import", "acme/web", backup), "has been purged")
	checkSays(t, try("import", "--replace", "acme/web", backup), "has been purged")
	checkSays(t, try("repo", "restore", "acme/web", "main"), "has been purged")
	checkRef(t, ann, remote, "refs/heads/main", "main~1")
}

func TestPurgePrintsNoControlCharacterOfARef(t *testing.T) {
	c := start(t, config{Servers: 1})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "1"})
	ann.Git("push", s.Remote("acme/web"), "main:refs/heads/é\u009b2J\u202e", "main:refs/heads/raw\x9b2J")
	out, err := c.Kedge("repo", "purge", "acme/web", ann.Git("rev-parse", "HEAD:a"), "--server", s.URL, "--token", c.Token)
	if said := fmt.Sprint(out, err); !strings.Contains(said, `é\u009b2J\u202e`) || strings.Contains(said, "\x9b") {
		t.Errorf("the purge says %q; want the names with their controls escaped", said)
	}
}
