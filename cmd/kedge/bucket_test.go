package main

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/alecthomas/kong"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/level"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/trail"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A step is one use of a command. Its words in capitals stand for what [story.run] fills in.
type step struct {
	command, arguments string
	// needsServer says that it must refuse --bucket.
	needsServer bool
}

// steps uses every command that takes --bucket, in an order in which each succeeds.
var steps = []step{
	{command: "import", arguments: "OWNER/web WORK"},
	{command: "repo create", arguments: "OWNER/empty default_branch=trunk"},
	{command: "mirror", arguments: "OWNER/mirrored WORK"},
	{command: "repo set", arguments: `OWNER/web protections=[{"pattern":"main","required_checks":[{"name":"ci"},{"name":"lint"}]}]`},
	{command: "hook add", arguments: "OWNER/web RECEIVER", needsServer: true},
	{command: "hook add", arguments: "OWNER/* RECEIVER", needsServer: true},
	{command: "repo fork", arguments: "OWNER/web OWNER/hooked --hook RECEIVER", needsServer: true},
	{command: "repo fork", arguments: "OWNER/web OWNER/fork --lifetime 1h"},
	{command: "landing add", arguments: "OWNER/web topic main", needsServer: true},
	{command: "check report", arguments: "OWNER/web TIP ci success"},
	{command: "check list", arguments: "OWNER/web topic"},
	{command: "landing list", arguments: "OWNER/web"},
	{command: "landing candidates", arguments: "OWNER/web main"},
	{command: "landing cancel", arguments: "OWNER/web topic"},
	{command: "revert", arguments: "OWNER/web TIP topic --base TIP"},
	{command: "hook list", arguments: "OWNER/web"},
	{command: "hook delete", arguments: "OWNER/web HOOK"},
	{command: "repo restore", arguments: "OWNER/web topic --at NOW"},
	{command: "repo delete", arguments: "OWNER/empty"},
	{command: "repo undelete", arguments: "OWNER/empty --as OWNER/back"},
	{command: "repo purge", arguments: "OWNER/back 0123456789012345678901234567890123456789"},
	{command: "repo gc", arguments: "OWNER/web"},
	{command: "repo sweep"},
	{command: "limits", arguments: "owner:OWNER repositories=50"},
	{command: "token revoke", arguments: "TOKEN"},
	{command: "token mint", arguments: "--repo OWNER/web", needsServer: true},
	{command: "repo list"},
	{command: "repo show", arguments: "OWNER/web"},
	{command: "repo forks", arguments: "OWNER/web"},
	{command: "log", arguments: "OWNER/web"},
	{command: "audit", arguments: "OWNER/web"},
	{command: "usage"},
	{command: "verify", arguments: "OWNER/web"},
	{command: "export", arguments: "OWNER/web FOLDER"},
	{command: "repair", arguments: "OWNER/web --from FOLDER"},
	{command: "owner show", arguments: "OWNER"},
	{command: "owner export", arguments: "OWNER FOLDER"},
	{command: "owner suspend", arguments: "OWNER"},
	{command: "owner delete", arguments: "OWNER"},
	{command: "owner resume", arguments: "OWNER"},
}

// A story is the steps as one owner takes them.
type story struct {
	*testing.T
	c                      *testcluster.Cluster
	work                   *testcluster.Repo
	owner, receiver, token string
}

func newStory(t *testing.T, c *testcluster.Cluster, owner, receiver string) story {
	return story{T: t, c: c, owner: owner, receiver: receiver + "/" + owner, token: c.Mint(auth.Grant{Repos: []string{"*"}})}
}

func newWork(t *testing.T, c *testcluster.Cluster) *testcluster.Repo {
	work := c.Init(t)
	work.Commit(map[string]string{"a": "1"})
	work.Git("checkout", "-qb", "topic")
	work.Commit(map[string]string{"a": "2"})
	work.Git("checkout", "-q", "main")
	return work
}

// get returns what the server answers to an administrator.
func (s story) get(path string) string {
	_, answer := s.c.Servers[0].Do(http.MethodGet, "/api/v1/"+strings.ReplaceAll(path, "OWNER", s.owner), s.c.Token, nil)
	return answer
}

func (s story) field(path, name string) string {
	if match := regexp.MustCompile(`"` + name + `":\s*"?([^",}]+)`).FindStringSubmatch(s.get(path)); match != nil {
		return match[1]
	}
	return "1"
}

func (s story) words(st step) []string {
	return strings.Fields(strings.NewReplacer(
		"OWNER", s.owner, "WORK", s.work.Dir, "RECEIVER", s.receiver, "TOKEN", s.token, "FOLDER", s.TempDir(),
		"TIP", s.work.Git("rev-parse", "topic"), "HOOK", s.field("repos/OWNER/web/hooks", "id"), "NOW", s.field("repos/OWNER/web", "position"),
	).Replace(st.command + " " + st.arguments))
}

func (s story) run(st step, where ...string) error {
	_, err := s.c.Kedge(slices.Concat(s.words(st), where, []string{"--work-dir", s.TempDir()})...)
	if err != nil && slices.Contains(where, "--bucket") && strings.Contains(err.Error(), unheard(len(s.c.Servers)).Error()) {
		return nil // The revocation is stored, and the command can ask no server.
	}
	return err
}

// lasting matches the fields of answers that must not depend on who asked, or when.
var lasting = regexp.MustCompile(`"(name|ref|source|target|state|url|repos|default_branch|pattern|refs|repositories|lifetime_seconds|code|suspended)":\s*[^,{}\[]+|\b[0-9a-f]{40,64}\b`)

// seen is the owner's things as a server shows them.
func (s story) seen() string {
	paths := []string{"owners/OWNER", "repos?prefix=OWNER/", "repos/OWNER/web/merges", "repos/OWNER/web/checks?commit=topic"}
	for _, name := range []string{"web", "empty", "mirrored", "fork", "hooked", "back"} {
		for _, part := range []string{"", "/refs", "/hooks", "/forks"} {
			paths = append(paths, "repos/OWNER/"+name+part)
		}
	}
	var lines []string
	for _, path := range paths {
		lines = append(lines, fmt.Sprint(path, lasting.FindAllString(s.get(path), -1)))
	}
	lines = append(lines, fmt.Sprint("shared hooks: ", strings.Count(s.get("hooks"), `"`+s.owner+`/*"`)))
	lines = append(lines, regexp.MustCompile(`"owner:`+s.owner+`":\{"limits":[^}]*\}`).FindString(s.get("limits")))
	return strings.ReplaceAll(strings.Join(lines, "\n"), s.owner, "OWNER")
}

func TestEveryCommandThatTakesABucketHasAStep(t *testing.T) {
	t.Parallel()
	for _, command := range newParser(t).Model.Leaves(false) {
		administers := slices.ContainsFunc(command.Flags, func(f *kong.Flag) bool { return f.Name == "cluster" })
		if administers && !slices.ContainsFunc(steps, func(s step) bool { return s.command == command.Path() }) {
			t.Errorf("add kedge %s to steps", command.Path())
		}
	}
}

func TestEachCommandHasTheSameEffectOnTheBucket(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--webhook-private"}})
	var posted sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { posted.Store(r.URL.Path, true) }))
	defer receiver.Close()
	viaServer, viaBucket := []string{"--server", c.Servers[0].URL, "--token", c.Token}, []string{"--bucket", c.Bucket}
	served, direct := newStory(t, c, "served", receiver.URL), newStory(t, c, "direct", receiver.URL)
	served.work = newWork(t, c)
	direct.work = served.work
	for _, st := range steps {
		var before string
		if st.needsServer {
			before = direct.seen()
		}
		err := direct.run(st, viaBucket...)
		if st.needsServer {
			if err == nil || !strings.Contains(err.Error(), "--server") || direct.seen() != before {
				t.Fatalf("kedge %s %s --bucket must ask for a server, and change nothing: %v", st.command, st.arguments, err)
			}
			err = direct.run(st, viaServer...)
		}
		if err != nil {
			t.Fatal(err)
		}
		where := viaServer
		if st.command == "repair" { // It has only the one way.
			where = viaBucket
		}
		if err := served.run(st, where...); err != nil {
			t.Fatal(err)
		}
		if got, want := direct.seen(), served.seen(); got != want {
			t.Fatalf("after kedge %s %s --bucket, a server shows\n%s\nwant\n%s", st.command, st.arguments, got, want)
		}
	}
}

func TestMistypedBucketOrNameChangesNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := newStory(t, c, "typo", "http://127.0.0.1:1")
	s.work = newWork(t, c)
	dir := t.TempDir()
	empty, used := filepath.Join(dir, "empty"), filepath.Join(dir, "used")
	if err := os.Mkdir(empty, 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Kedge("repo", "create", "acme/web", "--bucket", "file://"+used, "--work-dir", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	files := func() (names []string) {
		filepath.WalkDir(dir, func(name string, entry fs.DirEntry, _ error) error {
			// The note of a fork's lifetime comes before the fork, and means nothing without it.
			isKey := !entry.IsDir() && !strings.Contains(name, "/.kedge/") && !strings.Contains(name, "/expiring/")
			if isKey || !strings.HasPrefix(name, used) {
				names = append(names, name)
			}
			return nil
		})
		return names
	}
	before := files()
	check := func(what string, err error) {
		t.Helper()
		after := files()
		if err == nil || !slices.Equal(after, before) {
			t.Errorf("kedge %s must fail and change nothing: %v; the files were %q, and are %q", what, err, before, after)
		}
		before = after
	}
	for _, st := range steps {
		if slices.Contains([]string{"import", "mirror", "repo create"}, st.command) {
			continue
		}
		places := []string{empty, filepath.Join(dir, "absent")}
		if strings.HasPrefix(st.arguments, "OWNER/") {
			places = append(places, used)
		}
		for _, place := range places {
			check(fmt.Sprintln(st.command, st.arguments, place), s.run(st, "--bucket", "file://"+place))
		}
	}
	for _, args := range [][]string{{"bucket", "format", "file://" + empty}, {"bucket", "format", "file://" + empty, fmt.Sprint(int(wal.NewestFormat))}} {
		_, err := c.Kedge(args...)
		check(fmt.Sprint(args), err)
	}
}

func TestFormatOfAnUnusedCopyIsNotRaised(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: int(wal.Format8)})
	copied := "file://" + t.TempDir()
	pass := func() {
		t.Helper()
		if _, err := c.Kedge("bucket", "copy", c.Bucket, copied, "--work-dir", t.TempDir()); err != nil {
			t.Fatal(err)
		}
	}
	pass()
	if _, err := c.Kedge("bucket", "format", copied, "9"); err == nil || !strings.Contains(err.Error(), "is a copy") {
		t.Errorf("raising the copy's level gives %v; want a refusal", err)
	}
	pass()
}

func TestRepeatedRaiseWritesTheNotesThatTheFirstDidNot(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Level: int(wal.Format9), Flags: []string{"--dev", "--retain=1s"}})
	work := c.Init(t)
	work.Commit(map[string]string{"f": "1"})
	work.Git("push", c.Servers[0].Remote("acme/web"), "main")
	store, err := openUsedBucket(t.Context(), c.Bucket, false)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	count := func(prefix string) int {
		objects, _ := bucket.ListAll(t.Context(), store, prefix) // None fails the test.
		return len(objects)
	}
	testcluster.Eventually(t, "a file of the trail", func() bool {
		_, err := c.Kedge("repo", "gc", "acme/web", "--server", c.Servers[0].URL, "--token", c.Token)
		return err == nil && count(trail.Prefix) > 0
	})
	c.Servers[0].Stop()
	present, err := level.Open(t.Context(), store)
	if err == nil {
		err = present.Raise(t.Context(), wal.Format10) // The first got no further.
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Kedge("bucket", "format", c.Bucket, "10"); err != nil || count(trail.NotePrefix) != max(1, count(trail.Prefix)) {
		t.Errorf("its repeat gives %v, and %d notes for %d files", err, count(trail.NotePrefix), count(trail.Prefix))
	}
}
