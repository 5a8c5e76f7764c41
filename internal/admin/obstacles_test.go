package admin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestImportAndExportWaitOutALimitOnRequests(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		const objects = 20
		source := c.Init(t)
		for i := range objects {
			name := fmt.Sprint("file", i)
			source.Commit(map[string]string{name: lfsPointer(name), lfsFile(".git/lfs", name): name})
		}
		w.run("limits", "owner:acme", "requests=10")
		w.run("import", "acme/art", source.Dir, "--slice-bytes=1")
		dir := t.TempDir()
		w.run("export", "acme/art", dir)
		checkExport(t, source, dir, refsOf(source, source.Dir))
		for i := range objects {
			name := fmt.Sprint("file", i)
			if got, err := os.ReadFile(lfsFile(filepath.Join(dir, "lfs"), name)); string(got) != name {
				t.Errorf("the export has %q for the LFS object %s: %v", got, name, err)
			}
		}
	})
}

func TestImportGoesOnPastARefThatIsInAnothersWay(t *testing.T) {
	c, w, source := oneCommit(t)
	source.Git("branch", "feature")
	source.Git("branch", "team/a/b")
	w.run("import", "acme/web", source.Dir)
	source.Git("branch", "-m", "feature", "feature/a")
	source.Git("branch", "-m", "team/a/b", "team")
	source.Git("branch", "feature-b")
	remote := c.Servers[0].Remote("acme/web")
	for i, flags := range [][]string{nil, {"--force"}} {
		tag := fmt.Sprint("refs/tags/v", i)
		source.Git("update-ref", tag, "HEAD")
		w.fails("left alone: refs/heads/feature/a refs/heads/team;", append([]string{"import", "acme/web", source.Dir}, flags...)...)
		got := source.Listed(remote)
		for _, name := range []string{tag, "refs/heads/feature-b", "refs/heads/feature", "refs/heads/team/a/b"} {
			if got[name] == "" {
				t.Errorf("after an import with %v, want %s among %v", flags, name, got)
			}
		}
	}
	source.Git("push", remote, ":feature", ":team/a/b")
	w.run("import", "acme/web", source.Dir)
}

func TestOneRepositorysLossHidesNoOtherFromTheList(t *testing.T) {
	bothWays(t, testcluster.Config{}, func(t *testing.T, c *testcluster.Cluster, w way) {
		names := []string{"a/damaged-index", "b/lost-records", "c/sound"}
		source := c.Init(t)
		for i := range 4 {
			source.Commit(map[string]string{"a": fmt.Sprint(i)})
			for _, name := range names {
				source.Git("push", c.Servers[0].Remote(name), "main")
			}
		}
		b := buckettest.Open(t, c.Bucket, "vandal")
		files, err := b.List(t.Context(), "data/"+names[1]+"/", "", 1000)
		for _, file := range files {
			if err == nil {
				err = b.Delete(t.Context(), file.Key)
			}
		}
		if err == nil {
			err = b.Put(t.Context(), wal.Repo(names[0]).IndexKey(), strings.NewReader("garbage"), int64(len("garbage")))
		}
		if err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(strings.Fields(w.run("repo", "list")), " "); got != strings.Join(names, " ") {
			t.Errorf("got %q, want %v", got, names)
		}
		// The server's upkeep may have given the second a checkpoint since.
		for name, want := range map[string]bool{names[0]: true, names[2]: false} {
			if got := result[browse.Listed](w, "repo", "list", name); got.Unreadable != want {
				t.Errorf("got %+v, want unreadable: %t", got, want)
			}
		}
	})
}

func TestImportDoesNotMakeABranchThatItLeftOutTheDefault(t *testing.T) {
	c, w, source := oneCommit(t)
	w.run("import", "acme/web", source.Dir)
	source.Git("branch", "-m", "main", "main/2")
	w.fails("left alone: refs/heads/main/2;", "import", "acme/web", source.Dir)
	if listed := source.Git("ls-remote", "--symref", c.Servers[0].Remote("acme/web")); !strings.Contains(listed, "ref: refs/heads/main\tHEAD") {
		t.Errorf("the listing is %q, want HEAD to be main still", listed)
	}
}
