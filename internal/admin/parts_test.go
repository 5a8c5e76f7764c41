package admin_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// Each history can be made by small pushes, and has one step along its first parents that is too large for one.
func TestImportOfAStepThatIsTooLargeForAPush(t *testing.T) {
	t.Parallel()
	const files, fileBytes = 8, 40 << 10
	for name, join := range map[string]func(*testcluster.Repo){
		"merge": func(r *testcluster.Repo) { r.Git("merge", "--no-ff", "-m", "all", "side") },
		"nested merges": func(r *testcluster.Repo) {
			for range 3 {
				r.Git("branch", "-f", "side", r.Git("commit-tree", "-p", "main", "-p", "side", "-m", "again", "side^{tree}"))
			}
			r.Git("merge", "side")
		},
		"octopus": func(r *testcluster.Repo) {
			merge := []string{"commit-tree", "-p", "main", "-m", "all", "side^{tree}"}
			for i := range files {
				merge = append(merge, "-p", r.Git("commit-tree", "-m", "root", fmt.Sprintf("side:d/%d", i)))
			}
			r.Git("merge", r.Git(merge...))
		},
		"squash": func(r *testcluster.Repo) {
			r.Git("merge", "--squash", "side")
			r.Git("update-index", "--add", "--cacheinfo", "160000,"+hashtest.Hex("1")+",module")
			r.Git("commit", "-m", "all")
		},
		"tag of a merge": func(r *testcluster.Repo) {
			r.Git("tag", "-m", "v1", "v1", r.Git("commit-tree", "-p", "main", "-p", "side", "-m", "all", "side^{tree}"))
		},
		"tag of a tree": func(r *testcluster.Repo) { r.Git("tag", "-m", "v1", "v1", "side^{tree}") },
		"a ref in the way": func(r *testcluster.Repo) {
			r.Git("merge", "--no-ff", "-m", "all", "side")
			r.Git("update-ref", admin.ImportRef+"-"+r.Git("rev-parse", "side"), "main~1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Config{Flags: []string{"--max-push-bytes", "100KiB"}})
			source, w := c.Init(t), viaServer(t, c)
			source.Commit(map[string]string{"old": noise(100, fileBytes)})
			source.Git("switch", "-c", "side")
			for i := range files {
				content := noise(byte(i), fileBytes)
				source.Commit(map[string]string{fmt.Sprintf("d/%d/a", i): content, fmt.Sprintf("d/%d/copy", i): content})
			}
			source.Git("switch", "main")
			join(source)
			source.Git("branch", "-D", "side")
			for _, slice := range []string{"32KiB", "1MiB"} {
				repo, dir := "acme/"+strings.ToLower(slice), t.TempDir()
				got := result[admin.Imported](w, "import", repo, source.Dir, "--slice-bytes", slice)
				// Only a tag of a tree does not say which files the server has.
				if got.SentBytes > (files+2)*fileBytes+fileBytes/2 {
					t.Errorf("files were sent more than once: %+v", got)
				}
				w.run("export", repo, dir)
				checkExport(t, source, dir, refsOf(source, "."))
			}
		})
	}
}

func TestImportResumesAmongTheParts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	source, w := c.Init(t), viaServer(t, c)
	const fileBytes = 40 << 10
	source.Commit(map[string]string{"a": "1"})
	source.Git("switch", "-c", "side")
	for i := range 4 {
		source.Commit(map[string]string{fmt.Sprint(i): noise(byte(i), fileBytes)})
	}
	source.Commit(map[string]string{"large": noise(9, 3*fileBytes)})
	source.Git("switch", "main")
	source.Git("merge", "--no-ff", "-m", "all", "side")
	source.Git("branch", "-D", "side")
	w.run("repo", "create", "acme/web")
	w.run("repo", "set", "acme/web", "max_push_bytes=100000")
	w.fails("over the limit", "import", "acme/web", source.Dir)

	w.run("repo", "set", "acme/web", "max_push_bytes=1000000")
	if got := result[admin.Imported](w, "import", "acme/web", source.Dir); got.SentBytes > 3*fileBytes+fileBytes/2 {
		t.Errorf("parts that had arrived were sent again: %+v", got)
	}
	dir := t.TempDir()
	w.run("export", "acme/web", dir)
	checkExport(t, source, dir, refsOf(source, "."))
}

func TestImportOfAMergeThatFitsAPushMakesNoRefOfItsOwn(t *testing.T) {
	c, w, source := oneCommit(t)
	w.run("import", "acme/web", source.Dir)
	w.run("repo", "set", "acme/web", `protections=[{"pattern": "refs/*", "no_delete": true}]`)
	source.Git("switch", "-c", "side")
	source.Commit(map[string]string{"large": noise(1, 100<<10)})
	source.Git("switch", "main")
	source.Git("merge", "--no-ff", "-m", "all", "side")
	source.Git("branch", "-D", "side")
	if got := result[admin.Imported](w, "import", "acme/web", source.Dir, "--slice-bytes", "32KiB"); got.Pushes != 1 {
		t.Errorf("got %+v and the refs %v, want one push", got, source.Listed(c.Servers[0].Remote("acme/web")))
	}
}

func TestImportOfACommitThatMakesADeepFolderTheRoot(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--max-push-bytes", "100KiB"}})
	source, w := c.Init(t), viaServer(t, c)
	for i := range 4 {
		source.Commit(map[string]string{fmt.Sprint("x/y/z/", i): noise(byte(i), 40<<10)})
	}
	w.run("import", "acme/web", source.Dir)
	source.Git("update-ref", "HEAD", source.Git("commit-tree", "-p", "HEAD", "-m", "up", "HEAD:x/y/z"))
	w.run("import", "acme/web", source.Dir)
}

// The second import deletes the first's refs of parts, which it takes for an earlier run's.
func TestImportOutlastsAnotherThatDeletesItsParts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--max-push-bytes", "100KiB"}})
	source, other, w := c.Init(t), c.Init(t), viaServer(t, c)
	other.Commit(map[string]string{"other": "1"})
	other.Git("branch", "-m", "other")
	files := map[string]string{}
	for i := range 6 {
		files[fmt.Sprint(i, "/a")] = noise(byte(i), 40<<10)
	}
	source.Commit(files)
	hasParts := func() bool {
		_, refs := c.Servers[0].Do("GET", "/api/v1/repos/acme/web/refs", c.Token, nil)
		return strings.Contains(refs, admin.ImportRef)
	}
	var interfered atomic.Bool
	w.intercepted(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost && hasParts() && !interfered.Swap(true) {
			if out, err := w.command("import", "acme/web", other.Dir).CombinedOutput(); err != nil || hasParts() {
				t.Errorf("the second import gives %v, or has left the parts: %s", err, out)
			}
		}
		return false
	}).run("import", "acme/web", source.Dir)
	if !interfered.Load() {
		t.Fatal("the import had no parts")
	}
	dir := t.TempDir()
	source.Git("fetch", other.Dir, "other:other")
	w.run("export", "acme/web", dir)
	checkExport(t, source, dir, refsOf(source, "."))
}
