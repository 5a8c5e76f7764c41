package lfs_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func exists(c *testcluster.Cluster, repo string) bool {
	status, _ := c.Servers[0].Do("GET", "/api/v1/repos/"+repo, c.Token, nil)
	return status != http.StatusNotFound
}

// putMany uploads enough for several tables, through all servers at once.
func putMany(t *testing.T, c *testcluster.Cluster, repo, label string) (contents []string) {
	var all sync.WaitGroup
	for i := range 140 {
		contents = append(contents, fmt.Sprint(label, i))
	}
	for i, part := range slices.Collect(slices.Chunk(contents, 10)) {
		all.Go(func() {
			for _, content := range part {
				if status, body := c.Servers[i%len(c.Servers)].Do("PUT", pathOf(repo, content), c.Token, strings.NewReader(content)); status != http.StatusOK {
					t.Errorf("upload to %s: %d %s", repo, status, body)
				}
			}
		})
	}
	all.Wait()
	return contents
}

func tablesOf(t *testing.T, b bucket.Bucket, repo string) (keys []string) {
	stored, err := bucket.ListAll(t.Context(), b, "data/"+repo+"/")
	for _, o := range stored {
		if strings.HasSuffix(o.Key, ".lfs") {
			keys = append(keys, o.Key)
		}
	}
	if err != nil || len(keys) == 0 {
		t.Fatalf("%s has no table: %v", repo, err)
	}
	return keys
}

func TestUploadsDoNotReviveADeletedName(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	pushAcrossDeletion(t, c, "deleted during the push", func() {})
	if exists(c, "acme/web") {
		t.Fatal("the uploads have revived the name")
	}
	admin(t, c, "repo", "undelete", "acme/web")
}

func TestCommitBeginsTheRepositoryThatObjectsWaitFor(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := c.Servers[0]
	commit := func(when string, want int) {
		t.Helper()
		request := fmt.Sprintf(`{"branch": "main", "message": "m", "files": [{"path": "x.bin", "content": %q}]}`, pointerTo("model"))
		if status, body := s.Do("POST", "/api/v1/repos/acme/web/commits", c.Token, strings.NewReader(request)); status != want {
			t.Errorf("%s, a commit gets %d %s; want %d", when, status, body, want)
		}
	}
	commit("before any upload", http.StatusNotFound)
	put(t, s, c.Token, "acme/web", "model", http.StatusOK)
	commit("after an upload", http.StatusCreated)
	get(t, s, c.Token, "acme/web", "model", http.StatusOK)
	change(t, c, "DELETE", "acme/web")
	put(t, s, c.Token, "acme/web", "model", http.StatusOK)
	commit("after a deletion and an upload", http.StatusNotFound)
}

func TestPendingObjectsExpire(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}})
	put(t, c.Servers[0], c.Token, "acme/web", "abandoned", http.StatusOK)
	testcluster.Eventually(t, "the sweep of idle repositories to take the object", func() bool {
		admin(t, c, "repo", "sweep")
		usage, err := c.Store.Usage(t.Context(), "kedge/data/acme/web/lfs/")
		return err == nil && usage.Objects == 0
	})
	change(t, c, "PUT", "acme/web")
	if !wanted(t, c.Servers[0], c.Token, "acme/web", "abandoned") {
		t.Error("a push would not send it again")
	}
}

func TestTablesOutlastForksDeletionsAndCollections(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	early, pending := putMany(t, c, "acme/web", "early"), putMany(t, c, "ann/web", "pending")
	admin(t, c, "repo", "gc", "acme/web")
	if exists(c, "acme/web") {
		t.Error("uploads have begun the repository")
	}
	get(t, c.Servers[0], "", "acme/web", early[0], http.StatusUnauthorized)
	change(t, c, "PUT", "acme/web")
	admin(t, c, "repo", "fork", "acme/web", "ann/web")
	late := putMany(t, c, "acme/web", "late")
	change(t, c, "DELETE", "acme/web")
	change(t, c, "PUT", "acme/web")
	admin(t, c, "repo", "gc", "acme/web")
	admin(t, c, "repo", "undelete", "acme/web", "--as", "acme/back")
	for repo, want := range map[string][]string{"acme/web": nil, "ann/web": slices.Concat(early, pending), "acme/back": slices.Concat(early, late)} {
		admin(t, c, "repo", "gc", repo)
		if right, all := served(c, repo, want), served(c, repo, slices.Concat(early, pending, late)); right != len(want) || all != right {
			t.Errorf("%s serves %d of its %d objects, and %d others", repo, right, len(want), all-right)
		}
		admin(t, c, "verify", repo)
	}
}

func TestLostTableStopsOnlyLFS(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work, b := c.Servers[0], c.Init(t), buckettest.Open(t, c.Bucket, "bad")
	contents := putMany(t, c, "acme/web", "model")
	work.Commit(map[string]string{".gitattributes": tracked, "x.bin": pointerTo(contents[0])})
	work.Git("push", s.Remote("acme/web"), "main")
	if err := b.Delete(t.Context(), tablesOf(t, b, "acme/web")...); err != nil {
		t.Fatal(err)
	}
	s.Kill() // It has parts of them in memory.
	s.Start()
	if status, body := s.Do("GET", pathOf("acme/web", contents[0]), c.Token, nil); status != http.StatusInternalServerError || !strings.Contains(body, "kedge repair") {
		t.Errorf("a download gets %d %s; want the advice to repair", status, body)
	}
	if _, err := c.Kedge("verify", "acme/web", "--server", s.URL, "--token", c.Token); err == nil {
		t.Error("verify has passed the loss")
	}
	work.Commit(map[string]string{"README": "x"})
	work.Git("push", s.Remote("acme/web"), "main")
	admin(t, c, "repo", "gc", "acme/web")
	admin(t, c, "repo", "fork", "acme/web", "ann/web")
	c.Clone(t, c.Add().Remote("ann/web"))

	if out, err := c.Kedge("repair", "acme/web", "--bucket", c.Bucket, "--from", t.TempDir()); err != nil {
		t.Fatalf("a repair with no copy says %s: %v", out, err)
	}
	for _, repo := range []string{"acme/web", "ann/web"} {
		if n := served(c, repo, contents); n != len(contents) {
			t.Errorf("after the repair, %s serves %d objects of %d", repo, n, len(contents))
		}
	}
}
