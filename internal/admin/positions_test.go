package admin_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const webAPI = "/api/v1/repos/acme/web"

// commitMany returns the position of the last commit.
func commitMany(t *testing.T, c *testcluster.Cluster, count int) wal.Position {
	t.Helper()
	var answer struct{ Position wal.Position }
	c.Servers[0].Do(http.MethodPut, webAPI, c.Token, nil) // Unless it exists.
	for i := range count {
		body := fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "f", "content": "%d of %d"}]}`, i, count)
		status, text := c.Servers[i%len(c.Servers)].Do(http.MethodPost, webAPI+"/commits", c.Token, strings.NewReader(body))
		if status >= http.StatusBadRequest || json.Unmarshal([]byte(text), &answer) != nil {
			t.Fatal(status, text)
		}
	}
	return answer.Position
}

func TestImportedLogSharesNoPositionWithTheExportedOne(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(w way, backup string){
		"to a free name": func(w way, backup string) { w.run("import", "acme/web", backup) },
		"by the bucket":  func(w way, backup string) { viaBucket(w.t, w.c).run("import", "acme/web", backup) },
		"created first": func(w way, backup string) {
			w.run("repo", "create", "acme/web")
			w.run("import", "acme/web", backup)
		},
		"pushed to first": func(w way, backup string) {
			commitMany(w.t, w.c, 1)
			w.run("import", "acme/web", backup, "--replace")
		},
		"from an earlier release": func(w way, backup string) {
			if err := os.WriteFile(filepath.Join(backup, "config"), []byte("[core]\nbare = true\n"), 0o600); err != nil {
				w.t.Fatal(err)
			}
			w.run("import", "acme/web", backup)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost, backup := testcluster.Start(t, testcluster.Config{}), filepath.Join(t.TempDir(), "web.git")
			exported := commitMany(t, lost, 3)
			viaServer(t, lost).run("export", "acme/web", backup)
			held := []wal.Position{exported, commitMany(t, lost, 2)}
			for range 2 { // The second bucket is lost too, with no newer backup.
				c := testcluster.Start(t, testcluster.Config{Servers: 2})
				w := viaServer(t, c)
				story(w, backup)
				first := commitMany(t, c, 1)
				commitMany(t, c, 6)
				for _, old := range held {
					if first <= old {
						t.Errorf("a receiver that has handled %d would ignore the new event at %d", old, first)
					}
					checkRefused(t, c, old)
				}
				w.run("repo", "gc", "acme/web")
				viaBucket(t, c).run("verify", "acme/web")
				if _, text := c.Servers[1].Do(http.MethodGet, fmt.Sprint(webAPI, "/events?after=", first), c.Token, nil); strings.Count(text, `"push"`) != 6 {
					t.Errorf("a new cursor should be given 6 pushes: %s", text)
				}
				held = append(held, first)
			}
		})
	}
}

func checkRefused(t *testing.T, c *testcluster.Cluster, old wal.Position) {
	t.Helper()
	s := c.Servers[1]
	for _, query := range []string{"/events?after=", "/events?order=desc&after=", "/refs?at=", "/bundle?at="} {
		if status, text := s.Do(http.MethodGet, fmt.Sprint(webAPI, query, old), c.Token, nil); status != http.StatusGone {
			t.Errorf("%s%d gives %d, want 410: %.200s", query, old, status, text)
		}
	}
	body := strings.NewReader(`{"branch": "main", "message": "late", "files": [{"path": "f", "content": "late"}]}`)
	if status, text := s.Do(http.MethodPost, fmt.Sprint(webAPI, "/commits?since=", old), c.Token, body); status/100 != 4 {
		t.Errorf("a commit since %d gives %d, want a refusal: %s", old, status, text)
	}
	if status, text := s.Do(http.MethodDelete, fmt.Sprint(webAPI, "?since=", old), c.Token, nil); status/100 != 4 {
		t.Fatalf("a deletion since %d gives %d, want a refusal: %s", old, status, text)
	}
}

func skip(t *testing.T, c *testcluster.Cluster, above wal.Position) {
	t.Helper()
	body := strings.NewReader(fmt.Sprintf(`{"above": %d}`, above))
	if status, text := c.Servers[0].Do(http.MethodPost, webAPI+"/skip", c.Token, body); status != http.StatusOK {
		t.Fatal(status, text)
	}
}

func TestPositionsRiseWhenARepositoryMovesBackAndForth(t *testing.T) {
	t.Parallel()
	from, to := testcluster.Start(t, testcluster.Config{Servers: 2}), testcluster.Start(t, testcluster.Config{Servers: 2})
	last := commitMany(t, from, 1)
	held := map[*testcluster.Cluster][]wal.Position{from: {last}}
	for move := range 3 {
		backup := filepath.Join(t.TempDir(), "web.git")
		viaServer(t, from).run("export", "acme/web", backup)
		viaServer(t, to).run("import", "acme/web", backup)
		next := commitMany(t, to, move+2)
		if next <= last {
			t.Fatalf("after move %d, a receiver that has handled %d would ignore the new event at %d", move, last, next)
		}
		for _, old := range held[from] {
			checkRefused(t, to, old)
		}
		last = next
		held[to] = append(held[to], next)
		from, to = to, from
	}
}

// Skips that race add up, so a log can be far ahead of the clock. A writer can also send it to the limit.
func TestExportOfALogThatIsAheadOfTheClockIsImported(t *testing.T) {
	t.Parallel()
	for _, above := range []wal.Position{wal.MaxSkip / 2, wal.MaxSkip} {
		lost, backup := testcluster.Start(t, testcluster.Config{}), filepath.Join(t.TempDir(), "web.git")
		commitMany(t, lost, 1)
		skip(t, lost, above)
		viaServer(t, lost).run("repo", "gc", "acme/web")
		viaServer(t, lost).run("export", "acme/web", backup)
		cursor := commitMany(t, lost, 5)
		c := testcluster.Start(t, testcluster.Config{Servers: 2})
		viaServer(t, c).run("import", "acme/web", backup)
		checkRefused(t, c, cursor)
	}
}

func TestImportOfALogAtTheLimitSharesNoPosition(t *testing.T) {
	t.Parallel()
	lost, backup := testcluster.Start(t, testcluster.Config{}), filepath.Join(t.TempDir(), "web.git")
	commitMany(t, lost, 1)
	skip(t, lost, wal.MaxSkip)
	viaServer(t, lost).run("export", "acme/web", backup)
	cursor := commitMany(t, lost, 50)
	c := testcluster.Start(t, testcluster.Config{})
	writer := way{t, c, []string{"--server", c.Servers[0].URL, "--token", c.Mint(auth.Grant{Access: auth.Write})}}
	writer.fails("needs admin access", "import", "acme/web", backup)
	viaServer(t, c).run("import", "acme/web", backup)
	if next := commitMany(t, c, 1); next <= cursor {
		t.Errorf("a new event is at %d; want it after the old log's %d", next, cursor)
	}
	work := c.Init(t)
	work.Git("-C", backup, "config", "kedge.position", fmt.Sprint(wal.MaxPassed+1))
	viaServer(t, c).fails("no later position", "import", "acme/last", backup)
	work.Git("-C", backup, "config", "kedge.position", fmt.Sprint(wal.MaxPassed))
	viaServer(t, c).run("import", "acme/last", backup)
	if at := viaServer(t, c).show("acme/last").Position; at <= wal.MaxPassed {
		t.Errorf("the import is at %d; want it after %d", at, wal.MaxPassed)
	}
}

func TestSkippedPositionsAreNoBacklog(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	commitMany(t, c, 1)
	skip(t, c, 1)
	skip(t, c, wal.MaxSkip/2) // The first has used up the checkpoint that comes at once.
	commitMany(t, c, 2)
}
