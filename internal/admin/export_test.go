package admin_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/repo/maintain"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestExportEveryPosition(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		work, remote := c.Init(t), c.Servers[0].Remote("acme/web")
		work.Grow(1, 20, 30)
		var positions []string
		for _, change := range [][]string{
			{"tag", "a-tree", "main^{tree}"},
			{"update-ref", "refs/heads/main", "main~5"},
			{"branch", "-D", "side"},
			{"branch", "zebra", "main~2"},
		} {
			work.Git(change...)
			work.Git("push", "--mirror", remote)
			positions = append(positions, refsOf(work, "."))
		}
		w.run("repo", "gc", "acme/web")
		w.run("repo", "delete", "acme/web")
		for i, refs := range positions {
			dir := filepath.Join(t.TempDir(), "web.git")
			w.run("export", "acme/web", dir, "--at", fmt.Sprint(i+1))
			checkExport(t, work, dir, refs)
		}
		dir := t.TempDir()
		w.fails("the log ends at", "export", "acme/web", dir, "--at", "1000")
		w.fails("not found", "export", "acme/absent", dir)
		w.run("export", "acme/web", dir)
		checkExport(t, work, dir, positions[len(positions)-1])
		w.fails("not empty", "export", "acme/web", dir)

		writer := way{t, c, []string{"--server", c.Servers[0].URL, "--token", c.Mint(auth.Grant{})}}
		writer.fails("not found", "export", "acme/web", t.TempDir())
	})
}

func TestExportNeedsOnlyToRead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work, w := c.Init(t), viaBucket(t, c)
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", c.Servers[0].Remote("acme/web"), "main:trunk")
	w.run("repo", "create", "acme/empty")
	c.Servers[0].Kill()
	for _, op := range []string{"put", "swap", "delete"} {
		c.Fault("error,ops=" + op)
	}
	dir := t.TempDir()
	w.run("export", "acme/web", dir)
	if clone := c.Clone(t, dir); clone.Git("branch", "--show-current") != "trunk" || clone.ID("HEAD") != work.ID("main") {
		t.Error("a clone of the export is not on the default branch")
	}
	w.run("verify", "acme/web")
	if got := result[admin.Exported](w, "export", "acme/empty", t.TempDir()); got.Refs != 0 {
		t.Errorf("an empty repository gives %+v", got)
	}
}

func packBytes(t *testing.T, c *testcluster.Cluster) (total int64) {
	found, err := buckettest.Open(t, c.Bucket, "test").List(t.Context(), "data/", "", 1000)
	if err != nil {
		t.Fatal(err)
	}
	for _, object := range found {
		if strings.HasSuffix(object.Key, ".pack") {
			total += object.Size
		}
	}
	return total
}

// The export's downloads are held while a collection replaces and deletes the very
// packs that they ask for.
func TestExportOfOlderPositionAgainstCollection(t *testing.T) {
	t.Parallel()
	for _, retain := range []string{"1h", "1s"} {
		t.Run("retain "+retain, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", retain}})
			// The server does not hear of the repository until the export waits, so it replaces no pack before then.
			work, direct, collector := c.Init(t), viaBucket(t, c), viaServer(t, c)
			for i := range 3 {
				work.Commit(map[string]string{fmt.Sprint(i): noise(byte(i), 200<<10)})
				direct.run("import", "acme/web", work.Dir)
			}
			older, at := refsOf(work, "."), result[api.Repo](direct, "repo", "show", "acme/web").Position
			work.Git("update-ref", "refs/heads/main", "main~2")
			direct.run("import", "acme/web", work.Dir, "--force")
			asked := packKeys(t, c)

			held, dir := c.Fault("hold,client=admin,key=.pack"), t.TempDir()
			var said bytes.Buffer
			export := viaBucket(t, c).command("export", "acme/web", dir, "--at", fmt.Sprint(at))
			export.Stderr = &said
			if export.Start() != nil {
				t.Fatal("cannot start")
			}
			held.Await(3)
			if retain == "1s" {
				// A sweep spares what an answer reads, so the position may expire before its objects are gone.
				testcluster.Eventually(t, "only the first commit's file is stored", func() bool {
					collector.awaitExpiry("acme/web", uint64(at))
					return packBytes(t, c) < 300<<10
				})
			} else {
				report := result[maintain.Report](collector, "repo", "gc", "acme/web")
				if left := packKeys(t, c); slices.ContainsFunc(asked, func(key string) bool { return slices.Contains(left, key) }) {
					t.Fatalf("the packs were not replaced: %+v", report)
				}
			}
			held.End()

			switch err := export.Wait(); {
			case retain == "1h" && err == nil:
				checkExport(t, work, dir, older)
			case retain == "1s" && err != nil && bytes.Contains(said.Bytes(), []byte("no longer retained")):
				if left, _ := os.ReadDir(dir); len(left) > 0 {
					t.Errorf("a failed export left %v", left)
				}
			default:
				t.Errorf("export ended with %v:\n%s", err, &said)
			}
		})
	}
}
