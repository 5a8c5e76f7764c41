package admin_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/repo/verify"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestImportAndExportAgree(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		source := c.Init(t)
		source.Grow(2, 30, 120)
		source.Git("symbolic-ref", "HEAD", "refs/heads/side")
		source.Git("tag", "a-tree", "main^{tree}")
		source.Git("update-ref", "refs/for/main", "main~2")
		source.Git("replace", "main~3", "main~50")
		// These are more than one push takes, and than a push is usually shown.
		many := []byte("# pack-refs with: \n")
		for i, id := 0, source.ID("main~1"); i < 25_000; i++ {
			many = fmt.Appendf(many, "%s refs/pull/%d/head\n", id, i)
		}
		if err := os.WriteFile(filepath.Join(source.Dir, ".git", "packed-refs"), many, 0o600); err != nil {
			t.Fatal(err)
		}

		if got := result[admin.Imported](w, "import", "acme/web", source.Dir, "--slice-bytes", "16KiB"); got.Pushes < 5 {
			t.Errorf("the history was not sliced: %+v", got)
		}
		if got := result[api.Repo](w, "repo", "show", "acme/web").DefaultBranch; got != "refs/heads/side" {
			t.Errorf("the default branch is %s", got)
		}
		dir := t.TempDir()
		w.run("export", "acme/web", dir)
		checkExport(t, source, dir, refsOf(source, "."))
		if got := result[admin.Imported](w, "import", "acme/web", source.Dir); got.Pushes != 0 {
			t.Errorf("a second import did %+v", got)
		}
	})
}

func TestImportFromURL(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	source, w, url := c.Init(t), viaServer(t, c), c.Servers[0].Remote("old/web")
	source.Grow(3, 5, 10)
	source.Git("push", "--mirror", url)
	w.run("repo", "set", "old/web", "default_branch=side")
	if got := result[admin.Imported](w, "import", "acme/web", url); got.DefaultBranch != "refs/heads/side" {
		t.Errorf("import gives %+v", got)
	}
	source.Git("commit", "--allow-empty", "--amend", "-m", "rewritten")
	source.Git("push", "--force", url, "main")
	w.fails("give --force", "import", "acme/web", url)
	w.run("import", "acme/web", url, "--force")
	if got, want := source.Listed(c.Servers[0].Remote("acme/web")), source.Listed(url); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("imported %v, want %v", got, want)
	}
	w.fails("neither a folder nor a URL", "import", "acme/app", "no/such/path")
	w.fails("git fetch --unshallow", "import", "acme/app", c.Clone(t, "--depth", "1", url).Dir)
}

func TestImportFollowsItsSourceAndDropsNoCommit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	source, w, remote := c.Init(t), viaServer(t, c), c.Servers[0].Remote("acme/web")
	source.Commit(map[string]string{"a": "1"})
	source.Git("branch", "ahead")
	source.Git("branch", "diverges")
	w.run("import", "acme/web", source.Dir)
	here := c.Clone(t, remote)
	ours := here.Commit(map[string]string{"ours": "1"}).String()
	here.Git("push", "origin", "HEAD:ahead", "HEAD:diverges")
	source.Commit(map[string]string{"a": "2"})
	w.run("import", "acme/web", source.Dir)
	source.Git("branch", "-f", "diverges")
	source.Git("tag", "v1")
	w.fails("in 1 of its refs, which were left alone: refs/heads/diverges;", "import", "acme/web", source.Dir)

	if got := source.Listed(remote); got["refs/heads/ahead"] != ours || got["refs/heads/diverges"] != ours || got["refs/tags/v1"] == "" {
		t.Errorf("got %v, want the tag, and %s kept on both branches", got, ours)
	}
}

// Each version is stored whole, so a few bytes of deltas cost the server too much at once.
func TestImportOfManyEditsOfALargeFile(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	source, w, large := c.Init(t), viaServer(t, c), noise(1, pack.MaxDeltaBytes+1)
	source.Git("config", "core.compression", "0")
	source.Commit(map[string]string{"large": large})
	w.run("import", "acme/web", source.Dir)
	source.Git("switch", "-c", "side")
	for i := range 4 {
		source.Commit(map[string]string{"large": fmt.Sprint(large, i)})
	}
	source.Git("switch", "main")
	source.Commit(nil)
	source.Git("merge", "--no-ff", "side")
	source.Git("branch", "-d", "side")
	if got := result[admin.Imported](w, "import", "acme/web", source.Dir, "--force"); got.Pushes < 2 {
		t.Errorf("the history was not sliced: %+v", got)
	}
	if got := source.Listed(c.Servers[0].Remote("acme/web"))["refs/heads/main"]; got != source.Git("rev-parse", "main") {
		t.Errorf("main is at %s", got)
	}
}

func TestImportNamesAnUnusableRefBeforeItSendsAnything(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	source, w := c.Init(t), viaServer(t, c)
	source.Commit(map[string]string{"a": "1"})
	source.Git("update-ref", "refs/heads/HEAD", "main")
	w.fails("git update-ref -d", "import", "acme/web", source.Dir)
	w.fails("not found", "repo", "show", "acme/web")
	source.Git("update-ref", "-d", "refs/heads/HEAD")
	w.run("import", "acme/web", source.Dir)
}

// Each run is stopped in the middle of an upload, outlasts a whole collection
// there, goes on to a later upload, and is killed.
func TestImportOutlastsCollectionsAndKills(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}})
	source, w, collector := c.Init(t), viaBucket(t, c), viaServer(t, c)
	const commits, commitBytes = 16, 200 << 10
	for i := range commits {
		source.Commit(map[string]string{fmt.Sprint(i): noise(byte(i), commitBytes)})
	}
	collector.run("repo", "create", "acme/web")
	arguments := []string{"import", "acme/web", source.Dir, "--slice-bytes", "200KiB"}
	const uploads = "client=admin,ops=put,key=.pack"
	history := strings.Fields(source.Git("rev-list", "--reverse", "main"))
	arrived := func() int {
		return 1 + slices.Index(history, source.Listed(c.Servers[0].Remote("acme/web"))[admin.ImportRef])
	}
	for range 3 {
		before := arrived()
		// A request is struck by the oldest fault that still has a count.
		first, passed, last := c.Fault("hold,count=1,"+uploads), c.Fault("slow,delay=1ms,count=3,"+uploads), c.Fault("hold,"+uploads)
		run := w.command(arguments...)
		run.Stderr = t.Output() // It says why, if it ends by itself.
		startStoppable(t, run)
		defer func() {
			// If the test gave up on it, its stacks say what it was waiting for.
			if run.Process.Signal(syscall.SIGQUIT) == nil && run.Process.Signal(syscall.SIGCONT) == nil {
				t.Logf("the import ended with: %v", run.Wait())
			}
		}()
		signal := func(s syscall.Signal) {
			if err := run.Process.Signal(s); err != nil {
				t.Fatal(err)
			}
		}
		first.Await(1)
		signal(syscall.SIGSTOP) // Otherwise it would give the upload up after a second, and go on with another.
		collector.awaitExpiry("acme/web", uint64(result[api.Repo](collector, "repo", "show", "acme/web").Position))
		first.End()
		signal(syscall.SIGCONT)
		last.Await(1)
		// On a slow machine, the uploads that passed may all have been attempts at one.
		for arrived() == before {
			passed.End()
			held := last
			passed, last = c.Fault("slow,delay=1ms,count=1,"+uploads), c.Fault("hold,"+uploads)
			held.End()
			last.Await(1)
		}
		if run.Process.Kill() != nil || run.Wait() == nil {
			t.Fatal("the import ended before it was killed")
		}
		passed.End()
		last.End()
		if now := arrived(); now < before {
			t.Fatalf("the import went back from %d commits to %d", before, now)
		}
	}
	if refs := source.Listed(c.Servers[0].Remote("acme/web")); len(refs) != 1 || refs[admin.ImportRef] == "" {
		t.Fatalf("half way, the refs are %v", refs)
	}
	collector.awaitExpiry("acme/web", uint64(result[api.Repo](collector, "repo", "show", "acme/web").Position))

	// Half a commit covers the packs' overhead, and not one commit that is sent again.
	left := int64(commits - arrived())
	if got := result[admin.Imported](w, arguments...); left > commits-3 || got.SentBytes > left*commitBytes+commitBytes/2 {
		t.Errorf("with %d commits left, the import began again: %+v", left, got)
	}
	dir := t.TempDir()
	collector.run("export", "acme/web", dir)
	checkExport(t, source, dir, refsOf(source, "."))
	result[verify.Verification](collector, "verify", "acme/web")
}

// Storage takes no pack until a push has been refused for that.
func TestImportOutlastsAnOutageThatFailsAPush(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		source := c.Init(t)
		source.Commit(map[string]string{"large": noise(0, 200<<10)})
		outage, run := c.Fault("hold,ops=put,key=.pack"), w.command("import", "acme/web", source.Dir)
		said, err := run.StderrPipe()
		if err != nil || run.Start() != nil {
			t.Fatal("the import did not start")
		}
		var all strings.Builder
		for lines := bufio.NewScanner(io.TeeReader(said, &all)); lines.Scan(); {
			if outage != nil && strings.Contains(lines.Text(), "Trying again") {
				outage.End()
				outage = nil
			}
		}
		if err := run.Wait(); err != nil || outage != nil {
			t.Fatalf("the import ended with %v, and said:\n%s", err, &all)
		}
		if got := source.Listed(c.Servers[0].Remote("acme/web"))["refs/heads/main"]; got != strings.TrimSpace(source.Git("rev-parse", "main")) {
			t.Errorf("main is at %q", got)
		}
	})
}

func TestLFSObjectsGoInAndOut(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		pathOf := func(content string) string {
			sum := sha256.Sum256([]byte(content))
			return fmt.Sprintf("lfs/objects/%x/%x/%x", sum[:1], sum[1:2], sum)
		}
		pointerTo := func(content string) string {
			return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", filepath.Base(pathOf(content)), len(content))
		}
		source := c.Init(t)
		source.Commit(map[string]string{
			"kept.bin": pointerTo("kept"), "lost.bin": pointerTo("never uploaded"), "text": strings.Repeat("x", 130),
			".git/" + pathOf("kept"): "kept", ".git/" + pathOf("unused"): "unused",
		})
		lost := "left out: LFS object " + filepath.Base(pathOf("never uploaded"))
		w.incomplete(lost, "import", "acme/art", source.Dir)
		w.run("repo", "delete", "acme/art")
		dir := t.TempDir()
		var got admin.Exported
		if out := w.incomplete(lost, "export", "acme/art", dir, "--json"); json.Unmarshal([]byte(out), &got) != nil || got.LFSObjects != 1 || got.LFSMissing != 1 {
			t.Errorf("export gives %+v", got)
		}
		if got, err := os.ReadFile(filepath.Join(dir, pathOf("kept"))); string(got) != "kept" {
			t.Errorf("the object is %q: %v", got, err)
		}
	})
}

// Any writer may make such refs, and so they can be in a backup.
func TestImportOfRefsThatClashWithItsOwn(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	source, w := c.Init(t), viaServer(t, c)
	source.Grow(2, 5, 20)
	source.Git("update-ref", "refs/kedge-import-1", "main~1")
	for i, name := range []string{"refs/kedge", admin.ImportRef + "/x", admin.ImportRef} {
		repo := fmt.Sprint("acme/web", i)
		source.Git("update-ref", name, "main~2")
		w.run("import", repo, source.Dir, "--slice-bytes", "1KiB")
		dir := t.TempDir()
		w.run("export", repo, dir)
		checkExport(t, source, dir, refsOf(source, "."))
		source.Git("update-ref", "-d", name)
	}
}
