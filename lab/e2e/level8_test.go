package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/routes"
	"kedge.dev/kedge/lab/target"
)

func includesJSON(got, want string) bool {
	var a, b any
	return json.Unmarshal([]byte(got), &a) == nil && json.Unmarshal([]byte(want), &b) == nil && includes(a, b)
}

// A release refuses any field that its format lacks, so it is the judge of what is written at its level.
// The lab's cases have every route and command.
func TestEachReleaseReadsAllThatIsWrittenAtItsLevel(t *testing.T) {
	testcluster.EachRelease(t, checkReleaseReadsAll)
}

func checkReleaseReadsAll(t *testing.T, level wal.Format, old string) {
	c := start(t, config{Level: int(level), Flags: []string{"--webhook-private"}})
	s := c.Servers[0]
	c.Program = old
	reader := c.Add() // It commits for about half of the repositories.
	useEveryRoute(t, c)
	useWhatFormat9Records(t, c)

	var names []string
	indexes, err := bucket.ListAll(t.Context(), buckettest.Open(t, c.Bucket, "test"), wal.IndexPrefix)
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range indexes {
		if name := strings.TrimPrefix(o.Key, wal.IndexPrefix); !wal.Repo(name).Reserved() {
			names = append(names, name)
		}
	}
	readAll := func() {
		for _, name := range names {
			checkReadAlike(t, s, reader, c.Token, name)
		}
		if _, err := c.Run(old, "bucket", "copy", c.Bucket, "file://"+t.TempDir(), "--work-dir", t.TempDir()); err != nil {
			t.Error(err)
		}
		if log := reader.Log(); strings.Contains(log, "newer Kedge") || strings.Contains(log, "unreadable") {
			t.Fatal("the last release has met something that it cannot read")
		}
	}
	readAll()

	// A checkpoint has the state, whose fields no entry need show.
	reader.Stop()
	for _, name := range names {
		if status, answer := s.Do(http.MethodPost, "/api/v1/repos/"+name+"/gc?break_clones=true", c.Token, nil); status != http.StatusOK && status != http.StatusNotFound {
			t.Errorf("gc of %s: %d %s", name, status, answer)
		}
	}
	reader.Wipe()
	reader.Start()
	readAll()
}

func checkReadAlike(t *testing.T, present, old *server, token, name string) {
	t.Helper()
	for _, path := range []string{"/refs?limit=10000", "/events?limit=1000", "/settings", "/merges"} {
		path = "/api/v1/repos/" + name + path
		var got, want string
		// A landing or a webhook may log an entry between the two reads.
		for before := "unread"; before != got; {
			_, before = present.Do(http.MethodGet, path, token, nil)
			_, want = old.Do(http.MethodGet, path, token, nil)
			_, got = present.Do(http.MethodGet, path, token, nil)
		}
		if !includesJSON(got, want) {
			t.Errorf("%s gives\n%.1500s\nand in the last release\n%.1500s", path, got, want)
		}
	}
	status, answer := old.Do(http.MethodPost, "/api/v1/repos/"+name+"/verify", token, nil)
	isGone := strings.Contains(answer, "repository not found")
	if !isGone && (status != http.StatusOK || strings.Contains(answer, `"error"`)) {
		t.Errorf("the last release's verify of %s: %d %s", name, status, answer)
	}
}

// useEveryRoute lets a case fail only if it says to raise the level, or that the old server, which no call reaches, has not confirmed a revocation.
func useEveryRoute(t *testing.T, c *cluster) {
	input := routes.Input{Name: "small", Source: filepath.Join(t.TempDir(), "small.git"), LFSObjects: 3}
	model, err := gen.Open(t.Context(), gen.Spec{Seed: 1, Shape: gen.Real, Files: 100, Commits: 30}, t.TempDir())
	if err == nil {
		err = model.WriteBare(t.Context(), input.Source)
	}
	if err != nil {
		t.Fatal(err)
	}
	run := routes.Run{
		Cluster: &target.Cluster{Token: c.Token, Bucket: c.Bucket, Servers: []target.Process{{URL: c.Servers[0].URL}}},
		Binary:  testcluster.Program(t), Scratch: t.TempDir(),
	}
	_, noLFS := exec.LookPath("git-lfs")
	for _, one := range routes.Cases {
		if one.Name != "bucket-check" && (noLFS == nil || !strings.Contains(one.Before, "git lfs")) {
			run.Only = append(run.Only, one.Name)
		}
	}
	for _, failure := range unjoined(run.Time(t.Context(), input, func(routes.Row) {})) {
		unconfirmed := strings.HasPrefix(failure.Error(), "token-revoke") && strings.Contains(failure.Error(), "not confirmed by 1 of the servers")
		if !unconfirmed && !strings.Contains(failure.Error(), "kedge bucket format") {
			t.Error(failure)
		}
	}
}

func unjoined(err error) (all []error) {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, part := range joined.Unwrap() {
			all = append(all, unjoined(part)...)
		}
	} else if err != nil {
		all = append(all, err)
	}
	return all
}

// useWhatFormat9Records does the things after which a log of format 9 has a field that format 8 lacks.
func useWhatFormat9Records(t *testing.T, c *cluster) {
	s := c.Servers[0]
	kedge := func(args ...string) {
		t.Helper()
		if _, err := c.Kedge(append(args, "--server", s.URL, "--token", c.Token)...); err != nil && !strings.Contains(err.Error(), "kedge bucket format") {
			t.Error(err)
		}
	}
	remote := s.Remote("nine/web")
	work := seed(t, c, remote, files{".gitmodules": "[submodule \"lib\"]\n\tpath = lib\n\turl = ../lib\n"})
	kedge("repo", "set", "nine/web", `protections=[{"pattern": "main", "no_force": true}]`)
	for _, strategy := range []string{"merge", "squash", "rebase"} {
		work.Git("checkout", "-qb", strategy, "main")
		work.Commit(files{strategy: "1"})
		work.Git("push", remote, strategy)
		for range 2 {
			s.Do(http.MethodPost, "/api/v1/repos/nine/web/merges", c.Token, strings.NewReader(fmt.Sprintf(`{"source": %q, "target": "main", "strategy": %[1]q}`, strategy)))
		}
	}
	var many strings.Builder
	tip := work.Git("rev-parse", "main")
	for n := range wal.ActiveRefs + 1 {
		fmt.Fprintf(&many, `,{"ref": "many/%d", "new": %q}`, n, tip)
	}
	if status, answer := s.Do(http.MethodPost, "/api/v1/repos/nine/web/refs", c.Token, strings.NewReader(`{"updates": [`+many.String()[1:]+"]}")); status != http.StatusOK {
		t.Errorf("making many refs: %d %s", status, answer)
	}
	work.Git("fetch", remote+"/active", "many/1")
	work.Git("push", remote, ":many/1")
	work.Git("push", "--force", remote, "main:squash")
	kedge("repo", "restore", "nine/web", "squash")
	kedge("repo", "fork", "nine/web", "nine/fork", "--lifetime=1h")

	source := t.TempDir()
	work.Git("clone", "--bare", ".", source)
	kedge("mirror", "nine/mirror", source)
	work.Git("push", "--force", source, ":squash", "main:merge")
	kedge("mirror", "nine/mirror", source)
	kedge("repo", "fork", "nine/mirror", "nine/of-mirror")
	kedge("repo", "delete", "nine/mirror")
	kedge("repo", "undelete", "nine/mirror")

	// An LFS object comes before the push that takes a name again.
	seed(t, c, s.Remote("nine/reused"), files{"a": "1"})
	kedge("repo", "delete", "nine/reused")
	s.Do(http.MethodPut, fmt.Sprintf("/nine/reused.git/info/lfs/objects/%x", sha256.Sum256([]byte("x"))), c.Token, strings.NewReader("x"))
	work.Git("push", s.Remote("nine/reused"), "main")
	kedge("repo", "delete", "nine/reused")
}
