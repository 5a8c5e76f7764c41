package admin_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/admin"
	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/long"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/server/api"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// These test that an export or an import which says that it has succeeded has left nothing out.

func oidOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func lfsPointer(content string) string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oidOf(content), len(content))
}

func lfsFile(storage, content string) string {
	oid := oidOf(content)
	return filepath.Join(storage, "objects", oid[:2], oid[2:4], oid)
}

func write(t *testing.T, path, content string) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o700)); err != nil {
		t.Fatal(err)
	}
}

func (w way) hasLFS(repo, content string) bool {
	status, _ := w.c.Servers[0].Do(http.MethodGet, "/"+repo+".git/info/lfs/objects/"+oidOf(content), w.c.Token, nil)
	return status == http.StatusOK
}

func (w way) defaultBranch(repo string) string {
	return result[api.Repo](w, "repo", "show", repo).DefaultBranch
}

// fullDuplex keeps an early answer from closing a body that the proxy is still sending, after which it would cut that answer off.
func fullDuplex(proxy http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex()
		proxy.ServeHTTP(w, r)
	})
}

// behind returns a way through a proxy, which calls before for each request.
func behind(t *testing.T, c *testcluster.Cluster, token string, before func(*http.Request)) way {
	server, err := url.Parse(c.Servers[0].URL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httptest.NewServer(fullDuplex(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(server)
		before(r.Out)
	}}))
	t.Cleanup(proxy.Close)
	return way{t, c, []string{"--server", proxy.URL, "--token", token, "--work-dir", t.TempDir()}}
}

// oneCommit returns a cluster, and a repository with a commit that has not been pushed.
func oneCommit(t *testing.T) (*testcluster.Cluster, way, *testcluster.Repo) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	source := c.Init(t)
	source.Commit(map[string]string{"a": "1"})
	return c, viaServer(t, c), source
}

func TestExportHasTheObjectOfEveryFormOfPointer(t *testing.T) {
	_, w, source := oneCommit(t)
	const current = "https://git-lfs.github.com/spec/v1"
	forms := map[string]*strings.Replacer{
		"crlf": strings.NewReplacer("\n", "\r\n"), "blank": strings.NewReplacer("version", "\n version", "oid", "\noid"),
		"hawser": strings.NewReplacer("git-lfs.", "hawser."), "old": strings.NewReplacer(current, "http://git-media.io/v/2", " 3\n", " 3"),
		"padded":   strings.NewReplacer(" 6\n", " 6"+strings.Repeat("\n", 100_000)),
		"early":    strings.NewReplacer("version", "ext-0-zip sha256:"+oidOf("other")+"\nversion"),
		"extended": strings.NewReplacer("oid", "ext-0-zip sha256:"+oidOf("other")+"\noid"),
	}
	files := map[string]string{"empty": lfsPointer("")}
	for name, form := range forms {
		files[name], files[lfsFile(".git/lfs", name)] = form.Replace(lfsPointer(name)), name
	}
	source.Commit(files)
	w.run("import", "acme/art", source.Dir)
	dir := t.TempDir()
	w.run("export", "acme/art", dir)
	for name := range forms {
		if got, err := os.ReadFile(lfsFile(filepath.Join(dir, "lfs"), name)); string(got) != name {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestExportThatOutlivesItsRepositoryIsNotCalledWhole(t *testing.T) {
	c, w, source := oneCommit(t)
	source.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/art", source.Dir)
	reader := behind(t, c, c.Mint(auth.Grant{Access: auth.Read}), func(r *http.Request) {
		if strings.Contains(r.URL.Path, "/lfs/") {
			_, _ = c.Kedge(append([]string{"repo", "delete", "acme/art"}, w.flags...)...)
		}
	})
	reader.incomplete("left out: LFS object "+oidOf("logo"), "export", "acme/art", t.TempDir())
}

func TestFailedExportErasesOnlyItsOwn(t *testing.T) {
	c, w, source := oneCommit(t)
	source.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/art", source.Dir)
	for name, refusal := range map[string]string{"notes.txt": "token", "config": "meanwhile"} {
		dir := t.TempDir()
		behind(t, c, c.Token, func(r *http.Request) {
			if strings.Contains(r.URL.Path, "/lfs/") {
				_ = os.WriteFile(filepath.Join(dir, name), []byte("mine"), 0o600)
				if refusal == "token" {
					r.Header.Set("Authorization", "Bearer wrong")
				}
			}
		}).fails(refusal, "export", "acme/art", dir)
		left, _ := os.ReadDir(dir)
		if got, _ := os.ReadFile(filepath.Join(dir, name)); len(left) != 1 || string(got) != "mine" {
			t.Errorf("the folder has %v, and %s is %q", left, name, got)
		}
	}
}

// The format of refs matters only to Git 2.47 and later.
func TestCopiesIgnoreTheUsersRepositoryAndFormats(t *testing.T) {
	c, w, source := oneCommit(t)
	other, config := c.Init(t), filepath.Join(t.TempDir(), "config")
	other.Commit(map[string]string{"other": "1"})
	write(t, config, "[init]\ndefaultRefFormat = reftable\ndefaultObjectFormat = sha256\n[safe]\nbareRepository = explicit\n")
	c.Env = []string{"GIT_CONFIG_GLOBAL=" + config, "GIT_DEFAULT_HASH=sha256", "GIT_COMMON_DIR=" + other.Dir + "/.git", "GIT_NAMESPACE=hidden"}
	w.run("import", "acme/web", "file://"+source.Dir)
	dir := t.TempDir()
	w.run("export", "acme/web", dir)
	checkExport(t, source, dir, refsOf(source, "."))
	if _, err := other.Try(nil, "cat-file", "-e", source.ID("main").String()); err == nil || other.Git("config", "core.bare") != "false" {
		t.Error("the other repository was changed")
	}
}

func TestPositionOfADeletionIsNotItsSuccessors(t *testing.T) {
	_, w, source := oneCommit(t)
	w.run("import", "acme/web", source.Dir)
	at := fmt.Sprint(result[api.Logged](w, "repo", "delete", "acme/web").Position)
	w.run("export", "acme/web", t.TempDir(), "--at", at)
	w.run("repo", "create", "acme/web")
	w.fails("kedge repo undelete", "export", "acme/web", t.TempDir(), "--at", at)
}

func TestExportNamesALostIndex(t *testing.T) {
	c, w, source := oneCommit(t)
	w.run("import", "acme/web", source.Dir)
	w.run("repo", "gc", "acme/web")
	if err := buckettest.Open(t, c.Bucket, "test").Delete(t.Context(), "index/acme/web"); err != nil {
		t.Fatal(err)
	}
	w.fails("has lost this repository's index", "export", "acme/web", t.TempDir())
	w.fails("not found", "export", "acme/never", t.TempDir())
}

func TestImportRefusesASourceThatItCannotReadWhole(t *testing.T) {
	c, w, source := oneCommit(t)
	write(t, filepath.Join(source.Dir, "backups", "notes"), "")
	w.fails("not a Git repository", "import", "acme/web", filepath.Join(source.Dir, "backups"))

	source.Commit(nil)
	source.Git("branch", "pages", source.Git("commit-tree", "-m", "site", "main^{tree}"))
	shallow := c.Clone(t, "--bare", "--depth=1", "--no-single-branch", "file://"+source.Dir)
	w.fails("shallow", "import", "acme/web", "file://"+shallow.Dir)

	write(t, filepath.Join(source.Dir, ".git/refs/heads/release"), "")
	w.fails("refs/heads/release", "import", "acme/web", source.Dir)
	w.fails("not found", "repo", "show", "acme/web")
	w.run("repo", "create", "acme/web")
	w.fails("refs/heads/release", "import", "--replace", "acme/web", source.Dir)
}

func TestImportRefusesAFolderOfRefsThatItMayNotRead(t *testing.T) {
	if os.Getuid() == 0 {
		t.Skip("root may read anything")
	}
	_, w, source := oneCommit(t)
	source.Git("branch", "release/1")
	closed := filepath.Join(source.Dir, ".git/refs/heads/release")
	if err := os.Chmod(closed, 0); err != nil {
		t.Fatal(err)
	}
	defer os.Chmod(closed, 0o700)
	w.fails("refs/heads/release", "import", "acme/web", source.Dir)
}

func TestImportOfAPartialCloneNamesItsLFSObjects(t *testing.T) {
	c, w, source := oneCommit(t)
	source.Commit(map[string]string{"logo": lfsPointer("logo")})
	source.Git("config", "uploadpack.allowFilter", "true")
	partial := c.Clone(t, "--bare", "--filter=blob:none", "file://"+source.Dir)
	// Whether Git fetches what it lacks, or fails, depends on its version.
	if out, err := c.Kedge(append([]string{"import", "acme/art", partial.Dir}, w.flags...)...); err == nil {
		t.Errorf("without its LFS object, the import says %s", out)
	}
}

func TestImportCopiesASymbolicBranch(t *testing.T) {
	c, w, source := oneCommit(t)
	source.Git("symbolic-ref", "refs/heads/master", "refs/heads/main")
	source.Git("symbolic-ref", "refs/remotes/origin/HEAD", "refs/heads/main")
	w.run("import", "acme/web", source.Dir)
	if got, want := source.Listed(c.Servers[0].Remote("acme/web")), source.Listed(source.Dir); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestImportKeepsADefaultBranchThatHasNoCommit(t *testing.T) {
	c, w, source := oneCommit(t)
	w.run("repo", "create", "acme/replaced")
	source.Git("symbolic-ref", "HEAD", "refs/heads/trunk")
	w.run("import", "acme/replaced", source.Dir, "--replace")
	w.run("import", "acme/path", source.Dir)
	w.run("import", "acme/url", c.Servers[0].Remote("acme/path"))
	for _, repo := range []string{"acme/replaced", "acme/path", "acme/url"} {
		if got := w.defaultBranch(repo); got != "refs/heads/trunk" {
			t.Errorf("the default branch of %s is %s", repo, got)
		}
	}

	bundle := filepath.Join(t.TempDir(), "web.bundle")
	source.Git("switch", "-c", "next", "main")
	source.Commit(nil)
	source.Git("bundle", "create", bundle, "--all")
	w.run("import", "acme/bundle", bundle)
	if w.defaultBranch("acme/bundle") != "refs/heads/next" {
		t.Error("the HEAD of a bundle was lost")
	}

	// A repository that has branches of its own takes a HEAD once that has a commit.
	w.run("import", "acme/path", source.Dir, "--replace")
	if got := w.defaultBranch("acme/path"); got != "refs/heads/next" {
		t.Errorf("after --replace the default branch is %s", got)
	}
}

func TestHeadThatGitInitLeftIsNoDefaultBranch(t *testing.T) {
	c, w, source := oneCommit(t)
	want := func(repo, branch string) {
		t.Helper()
		if got := w.defaultBranch(repo); got != "refs/heads/"+branch {
			t.Errorf("the default branch of %s is %s, not %s", repo, got, branch)
		}
	}
	source.Git("symbolic-ref", "HEAD", "refs/heads/master")
	writer := way{t, c, []string{"--server", c.Servers[0].URL, "--token", c.Mint(auth.Grant{Access: auth.Write}), "--work-dir", t.TempDir()}}
	writer.run("import", "acme/web", source.Dir)
	want("acme/web", "main")

	source.Git("symbolic-ref", "HEAD", "refs/heads/unborn")
	w.run("import", "acme/web", source.Dir)
	want("acme/web", "main")
	w.run("import", "acme/web", source.Dir, "--replace")
	want("acme/web", "main")
	w.run("repo", "create", "acme/reserved", "default_branch=master")
	w.run("import", "acme/reserved", source.Dir)
	want("acme/reserved", "master")

	backup := t.TempDir()
	w.run("export", "acme/reserved", backup)
	w.run("import", "acme/restored", backup)
	want("acme/restored", "master")
}

func TestImportBringsOrNamesEveryLFSObject(t *testing.T) {
	_, w, source := oneCommit(t)
	shared := t.TempDir()
	source.Git("config", "lfs.storage", shared)
	source.Commit(map[string]string{"logo": lfsPointer("logo")})
	source.Pipe([]byte(lfsPointer("that no ref reaches")), "hash-object", "-w", "--stdin")
	write(t, lfsFile(shared, "logo"), "logo")
	write(t, lfsFile(shared, "another repository's"), "another repository's")
	w.run("import", "acme/art", source.Dir)
	if !w.hasLFS("acme/art", "logo") || w.hasLFS("acme/art", "another repository's") {
		t.Error("the wrong LFS objects came from a shared folder")
	}
	w.incomplete(oidOf("logo"), "import", "acme/url", "file://"+source.Dir)
	source.Commit(map[string]string{"icon": lfsPointer("icon")})
	w.incomplete(oidOf("icon"), "import", "acme/art", source.Dir, "--replace")
}

func TestRestoreFindsTheBackupsLFSObjectsWhereverTheUserKeepsTheirOwn(t *testing.T) {
	c, w, source := oneCommit(t)
	source.Commit(map[string]string{"logo": lfsPointer("logo"), lfsFile(".git/lfs", "logo"): "logo"})
	w.run("import", "acme/art", source.Dir)
	backup, config := t.TempDir(), filepath.Join(t.TempDir(), "config")
	write(t, config, "[lfs]\nstorage = "+t.TempDir()+"\n")
	c.Env = []string{"GIT_CONFIG_GLOBAL=" + config}
	w.run("export", "acme/art", backup)
	w.run("import", "acme/restored", backup)
	if !w.hasLFS("acme/restored", "logo") {
		t.Error("the object was left out")
	}

	// Other repositories may keep theirs in this one's folder.
	source.Git("config", "lfs.storage", filepath.Join(source.Dir, ".git", "lfs"))
	write(t, lfsFile(filepath.Join(source.Dir, ".git", "lfs"), "another's"), "another's")
	w.run("import", "acme/shared", source.Dir)
	if !w.hasLFS("acme/shared", "logo") || w.hasLFS("acme/shared", "another's") {
		t.Error("the wrong LFS objects came from a shared folder")
	}
}

func TestImportIsNotStoppedByDamageThatNoRefReaches(t *testing.T) {
	_, w, source := oneCommit(t)
	source.Commit(map[string]string{"logo": lfsPointer("logo")})
	write(t, filepath.Join(source.Dir, "draft"), strings.Repeat("y\n", 250))
	id := source.Git("hash-object", "-w", "draft")
	path := filepath.Join(source.Dir, ".git", "objects", id[:2], id[2:])
	data, err := os.ReadFile(path)
	if err := errors.Join(err, os.Remove(path)); err != nil {
		t.Fatal(err)
	}
	write(t, path, string(data[:len(data)-6]))
	w.incomplete(oidOf("logo"), "import", "acme/art", source.Dir)
}

func TestDefaultBranchMayEndInAnUnusualSpace(t *testing.T) {
	_, w, source := oneCommit(t)
	const name = "refs/heads/main\u00a0"
	source.Git("update-ref", name, "main")
	source.Git("symbolic-ref", "HEAD", name)
	w.run("import", "acme/web", source.Dir)
	if got := w.defaultBranch("acme/web"); got != name {
		t.Errorf("the default branch is %q", got)
	}
	w.run("export", "acme/web", t.TempDir())
}

func TestImportDoesNotMissWhatItsTokensViewHides(t *testing.T) {
	c, w, source := oneCommit(t)
	w.run("import", "acme/web", source.Dir)
	source.Git("branch", "agent/1/try")
	source.Git("tag", "v1")
	behind(t, c, c.Mint(auth.Grant{View: "agent/1/"}), func(*http.Request) {}).run("import", "acme/web", source.Dir)
	if got, want := source.Listed(c.Servers[0].Remote("acme/web")), source.Listed(source.Dir); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// A proxy sends the changes to another repository, so they succeed and this one lacks them.
func TestImportChecksWhatTheServerHas(t *testing.T) {
	c, w, source := oneCommit(t)
	w.run("import", "acme/web", source.Dir)
	w.run("import", "acme/other", source.Dir)
	astray := behind(t, c, c.Token, func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/git-receive-pack") || strings.HasSuffix(r.URL.Path, "/bundle") {
			r.URL.Path = strings.Replace(r.URL.Path, "acme/web", "acme/other", 1)
			r.URL.RawQuery = ""
		}
		if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/bundle") {
			r.URL.RawQuery = "since=any"
		}
	})
	source.Git("branch", "topic")
	astray.fails("refs/heads/topic", "import", "acme/web", source.Dir)
	for i := range 8 { // Its log must reach the position of the other's restore.
		w.run("repo", "set", "acme/web", fmt.Sprintf("max_push_bytes=%dGB", i+1))
	}
	astray.fails("differs from the source in 1 refs: refs/heads/topic", "import", "acme/web", source.Dir, "--replace")
}

// If Git were told of every tip that has arrived for each push, the work would grow as their square.
func TestImportTellsGitOfFewOfTheTipsThatHaveArrived(t *testing.T) {
	long.Test(t)
	c, w, source := oneCommit(t)
	const tips = 25_000
	var script, refs bytes.Buffer
	for i := range tips {
		fmt.Fprintf(&script, "commit refs/heads/main\ncommitter Ann <ann@example.com> 1700000001 +0000\ndata 6\n%06d\n", i)
		if i == 0 {
			fmt.Fprintln(&script, "from refs/heads/main^0")
		}
	}
	source.Pipe(script.Bytes(), "fast-import", "--quiet")
	for i, id := range strings.Fields(source.Git("rev-list", "main")) {
		fmt.Fprintf(&refs, "%s refs/pull/%06d/head\n", id, i)
	}
	write(t, filepath.Join(source.Dir, ".git", "packed-refs"), refs.String())
	w.run("import", "acme/web", source.Dir)

	git, err := exec.LookPath("git")
	if err != nil {
		t.Fatal(err)
	}
	spy := t.TempDir()
	write(t, filepath.Join(spy, "git.txt"), fmt.Sprintf(`#!/bin/sh
case "$*" in *rev-list*|*pack-objects*) cat >%[1]s/in; wc -l <%[1]s/in >>%[1]s/counts; exec %[2]s "$@" <%[1]s/in;; esac
exec %[2]s "$@"
`, spy, git))
	// A file that this process has written may be busy, since a child that is being started shares its descriptor.
	if out, err := exec.Command("cp", filepath.Join(spy, "git.txt"), filepath.Join(spy, "git")).CombinedOutput(); err != nil {
		t.Fatal(err, out)
	}
	c.Env = []string{"PATH=" + spy + ":" + os.Getenv("PATH")}
	source.Git("switch", "-c", "topic")
	source.Commit(map[string]string{"b": "2"})
	source.Git("switch", "main")
	if got := result[admin.Imported](w, "import", "acme/web", source.Dir); got.SentBytes > 1<<10 {
		t.Errorf("one commit took %+v", got)
	}
	counts, err := os.ReadFile(filepath.Join(spy, "counts"))
	for _, count := range strings.Fields(string(counts)) {
		if n, _ := strconv.Atoi(count); n > tips/2 {
			t.Errorf("Git was told of %d tips", n)
		}
	}
	if err != nil {
		t.Error(err)
	}
}
