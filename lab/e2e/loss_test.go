package e2e

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/catalog"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// losePack pushes a branch "small", and then a main whose pack it deletes from the bucket.
func losePack(t *testing.T, c *cluster) (ann *repo, key string) {
	t.Helper()
	remote := c.Servers[0].Remote("acme/web")
	ann = seed(t, c, remote, files{"a": "1"})
	ann.Git("branch", "small")
	ann.Commit(files{"large": noise(1 << 20)})
	ann.Git("push", remote, "main", "small")
	ann.Commit(files{"a": "2"})
	ann.Git("push", remote, "main")
	checkSame(t, c, ann, remote)

	store := buckettest.Open(t, c.Bucket, "test")
	objects, err := bucket.ListAll(t.Context(), store, "data/acme/web/")
	for _, o := range objects {
		if o.Size > 1<<20 {
			key = o.Key
		}
	}
	if err := errors.Join(err, store.Delete(t.Context(), key)); err != nil {
		t.Fatal(err)
	}
	ann.Commit(files{"a": "3"})
	return ann, key
}

func TestLostPackIsNamedAndStopsPushesUntilItIsRepaired(t *testing.T) {
	c := start(t, config{})
	warm := c.Servers[0]
	ann, key := losePack(t, c)
	cold := c.Add()
	testcluster.Eventually(t, "the warm server hears of the loss", func() bool {
		said := ann.Fails(key, "clone", cold.Remote("acme/web"), t.TempDir())
		if strings.Contains(said, "try again") {
			t.Fatal(said)
		}
		return warm.Metric("kedge_lost_files") == 1
	})
	for _, s := range c.Servers {
		ann.Fails(key, "push", s.Remote("acme/web"), "main")
		body := `{"branch":"main","message":"m","files":[{"path":"b","content":"1"}]}`
		if status, answer := s.Do(http.MethodPost, "/api/v1/repos/acme/web/commits", c.Token, strings.NewReader(body)); status != http.StatusInternalServerError || !strings.Contains(answer, key) {
			t.Errorf("a commit got %d %s, want a 500 that names %s", status, answer, key)
		}
	}

	if _, err := c.Kedge("repair", "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir(), "--from", warm.Cache); err != nil {
		t.Fatal(err)
	}
	ann.Git("push", warm.Remote("acme/web"), "main")
	checkSame(t, c, ann, cold.Remote("acme/web"))
	testcluster.Eventually(t, "the alert ends", func() bool { return warm.Metric("kedge_lost_files")+cold.Metric("kedge_lost_files") == 0 })
}

func TestRestartedServerDoesNotBuildOnItsCache(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann, key := losePack(t, c)
	s.Kill()
	s.Start()
	ann.Fails(key, "push", s.Remote("acme/web"), "main")
	if _, err := c.Kedge("repair", "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir(), "--from", s.Cache); err != nil {
		t.Fatal(err)
	}
	ann.Git("push", s.Remote("acme/web"), "main")
}

func TestExportRescuesTheRefsThatAreWhole(t *testing.T) {
	c := start(t, config{})
	ann, key := losePack(t, c)
	c.Servers[0].Kill()
	dir := filepath.Join(t.TempDir(), "web.git")
	_, err := c.Kedge("export", "acme/web", dir, "--bucket", c.Bucket, "--work-dir", t.TempDir())
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
		t.Fatalf("got %v, want status 3", err)
	}
	checkSays(t, err.Error(), key)
	checkSays(t, err.Error(), "left out: refs/heads/main")
	ann.Git("-C", dir, "fsck", "--strict")
	checkRef(t, ann, dir, "refs/heads/small", "small")
	checkRef(t, ann, dir, "refs/heads/main", "")
}

// A server that meets the damage in mid-answer can only break off.
func TestExportRescuesAfterItsBundleHasBegun(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": noise(300 << 10)})
	ann.Git("switch", "-c", "side")
	many := files{}
	for i := range 40 {
		many[fmt.Sprint(i)] = noise(300 << 10)
	}
	ann.Commit(many)
	ann.Git("push", s.Remote("acme/web"), "side")
	s.Kill()
	store := buckettest.Open(t, c.Bucket, "test")
	objects, err := bucket.ListAll(t.Context(), store, "data/acme/web/")
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range objects {
		data, _, err := store.Get(t.Context(), o.Key, bucket.Absent)
		if i := bytes.Index(data, []byte(many["20"][1000:1020])); i >= 0 {
			data[i]++
			err = store.Put(t.Context(), o.Key, bytes.NewReader(data), o.Size)
		}
		if err != nil {
			t.Fatal(err)
		}
	}

	dir := filepath.Join(t.TempDir(), "web.git")
	_, err = c.Kedge("export", "acme/web", dir, "--server", c.Add().URL, "--token", c.Token)
	checkSays(t, fmt.Sprint(err), "export with --bucket to rescue what is left")
	_, err = c.Kedge("export", "acme/web", dir, "--bucket", c.Bucket, "--work-dir", t.TempDir())
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
		t.Fatalf("got %v, want status 3", err)
	}
	checkSays(t, err.Error(), "the bucket has lost data/acme/web/")
	checkSays(t, err.Error(), "left out: refs/heads/side")
	ann.Git("-C", dir, "fsck", "--strict")
	checkRef(t, ann, dir, "refs/heads/main", "main")
}

func TestRestartedServerKeepsTheOnlyCopyOfAnUnusedRepository(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	losePack(t, c)
	s.Kill()
	s.Flags = append(s.Flags, "--idle-after=1s") // The first prune is due before the first check.
	s.Start()
	testcluster.Eventually(t, "the loss is found", func() bool { return s.Metric("kedge_lost_files") == 1 })
	if _, err := c.Kedge("repair", "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir(), "--from", s.Cache); err != nil {
		t.Fatal(err)
	}
}

func TestExportRescuesLFSObjectsWhoseTableIsLost(t *testing.T) {
	c := start(t, config{})
	s, pointers := c.Servers[0], files{}
	for i := range catalog.DueKeys + 8 {
		content := fmt.Sprint(i)
		pointers[content] = fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sha256.Sum256([]byte(content)), len(content))
	}
	seed(t, c, s.Remote("acme/web"), pointers)
	for content := range pointers {
		if status, text := s.Do(http.MethodPut, lfsPath("acme/web", content), c.Token, strings.NewReader(content)); status != http.StatusOK {
			t.Fatal(status, text)
		}
	}
	if status, text := s.Do(http.MethodPost, "/api/v1/repos/acme/web/gc", c.Token, nil); status != http.StatusOK {
		t.Fatal(status, text)
	}
	s.Stop()
	store := buckettest.Open(t, c.Bucket, "test")
	stored, err := bucket.ListAll(t.Context(), store, "data/acme/web/")
	tables := slices.DeleteFunc(stored, func(o bucket.Info) bool { return !strings.HasSuffix(o.Key, ".lfs") })
	for _, o := range tables {
		err = errors.Join(err, store.Delete(t.Context(), o.Key))
	}
	if err != nil || len(tables) == 0 {
		t.Fatalf("%d tables were deleted: %v", len(tables), err)
	}
	dir := filepath.Join(t.TempDir(), "web.git")
	_, err = c.Kedge("export", "acme/web", dir, "--bucket", c.Bucket, "--work-dir", t.TempDir())
	if saved, _ := filepath.Glob(filepath.Join(dir, "lfs/objects/*/*/*")); err != nil || len(saved) != len(pointers) {
		t.Errorf("the export has %d of %d LFS objects: %v", len(saved), len(pointers), err)
	}
}

func TestLFSObjectsAreRescuedAndRepairedFromAFolder(t *testing.T) {
	c := start(t, config{})
	s, contents := c.Servers[0], []string{"sound", "damaged", "missing", noise(9 << 20)}
	pointers := files{}
	for i, content := range contents {
		pointers[fmt.Sprint(i)] = fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%x\nsize %d\n", sha256.Sum256([]byte(content)), len(content))
	}
	ann := seed(t, c, s.Remote("acme/web"), pointers)
	for _, content := range contents {
		if status, text := s.Do(http.MethodPut, lfsPath("acme/web", content), c.Token, strings.NewReader(content)); status != http.StatusOK {
			t.Fatal(status, text)
		}
	}
	store, backup := buckettest.Open(t, c.Bucket, "test"), t.TempDir()
	objects, err := bucket.ListAll(t.Context(), store, "data/acme/web/lfs/")
	for _, o := range objects {
		data, _, errGet := store.Get(t.Context(), o.Key, bucket.Absent)
		path := filepath.Join(backup, o.Key)
		err = errors.Join(err, errGet, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, data, 0o600))
		switch string(data) {
		case "sound":
		case "missing":
			err = errors.Join(err, store.Delete(t.Context(), o.Key))
		default:
			data[0]++
			err = errors.Join(err, store.Put(t.Context(), o.Key, bytes.NewReader(data), o.Size))
		}
	}
	if err != nil {
		t.Fatal(err)
	}

	export := func() {
		dir := filepath.Join(t.TempDir(), "web.git")
		_, err = c.Kedge("export", "acme/web", dir, "--bucket", c.Bucket, "--work-dir", t.TempDir())
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
			t.Fatalf("got %v, want status 3", err)
		}
		for _, damaged := range []string{contents[1], contents[3]} {
			checkSays(t, err.Error(), fmt.Sprintf("left out: LFS object %x", sha256.Sum256([]byte(damaged))))
		}
		if saved, _ := filepath.Glob(filepath.Join(dir, "lfs/objects/*/*/*")); len(saved) != 1 {
			t.Errorf("the export has %v, want the one sound object", saved)
		}
	}
	export()

	// With a pack lost too, the rescue takes over.
	ann.Git("switch", "-c", "large")
	ann.Commit(files{"large": noise(1 << 20)})
	ann.Git("push", s.Remote("acme/web"), "large")
	packs, err := bucket.ListAll(t.Context(), store, "data/acme/web/0/")
	large := packs[slices.IndexFunc(packs, func(o bucket.Info) bool { return o.Size > 1<<20 })].Key
	data, _, errGet := store.Get(t.Context(), large, bucket.Absent)
	if err := errors.Join(err, errGet, store.Delete(t.Context(), large)); err != nil {
		t.Fatal(err)
	}
	export()
	if _, err := bucket.Write(t.Context(), store, large, data); err != nil {
		t.Fatal(err)
	}

	if _, err := c.Kedge("repair", "acme/web", "--bucket", c.Bucket, "--work-dir", t.TempDir(), "--from", backup); err != nil {
		t.Fatal(err)
	}
	for _, content := range contents {
		if status, text := s.Do(http.MethodGet, lfsPath("acme/web", content), c.Token, nil); status != http.StatusOK || text != content {
			t.Errorf("got %d %.80q, want %.80q", status, text, content)
		}
	}
}

func TestRescueMakesAGuessedRefOnlyWhenItIsTold(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	ann := seed(t, c, s.Remote("acme/web"), files{"a": "one"})
	ann.Git("push", s.Remote("acme/web"), "main:in-the-lost-record")
	ann.Git("switch", "-c", "later")
	for i := range 4 {
		ann.Commit(files{"b": fmt.Sprint(i)})
		ann.Git("push", s.Remote("acme/web"), "later")
	}
	s.Kill()
	store := buckettest.Open(t, c.Bucket, "test")
	objects, err := bucket.ListAll(t.Context(), store, "data/acme/web/")
	for i := 0; i < len(objects) && err == nil; i++ {
		var data []byte
		if data, _, err = store.Get(t.Context(), objects[i].Key, bucket.Absent); bytes.Contains(data, []byte("in-the-lost-record")) {
			err = store.Delete(t.Context(), objects[i].Key)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(t.TempDir(), "web.git")
	_, err = c.Kedge("export", "acme/web", dir, "--bucket", c.Bucket, "--work-dir", t.TempDir())
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 3 {
		t.Fatalf("got %v, want status 3", err)
	}
	const advice = "git update-ref --stdin < unproven-refs"
	checkSays(t, err.Error(), advice)
	checkRef(t, ann, dir, "refs/heads/main", "main")
	checkRef(t, ann, dir, "refs/heads/later", "")
	ann.Git("-C", dir, "-c", "alias.advised=!"+advice, "advised")
	ann.Git("-C", dir, "fsck", "--strict")
	checkRef(t, ann, dir, "refs/heads/later", "later")
}
