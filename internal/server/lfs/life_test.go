package lfs_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func admin(t *testing.T, c *testcluster.Cluster, args ...string) {
	t.Helper()
	if _, err := c.Kedge(append(args, "--server", c.Servers[0].URL, "--token", c.Token)...); err != nil {
		t.Fatal(err)
	}
}

// collectUntil collects a repository until it has that many LFS objects in the bucket.
func collectUntil(t *testing.T, c *testcluster.Cluster, repo string, objects int64) {
	t.Helper()
	testcluster.Eventually(t, "LFS objects to be swept", func() bool {
		admin(t, c, "repo", "gc", repo)
		usage, err := c.Store.Usage(t.Context(), "kedge/data/"+repo+"/lfs/")
		return err == nil && usage.Objects == objects
	})
}

func TestPublicRead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := c.Servers[0]
	put(t, s, c.Token, "acme/web", "content", http.StatusOK)
	admin(t, c, "repo", "create", "acme/web")
	admin(t, c, "repo", "set", "acme/web", "public_read=true")
	get(t, s, "", "acme/web", "content", http.StatusOK)
	put(t, s, "", "acme/web", "more", http.StatusUnauthorized)
	admin(t, c, "repo", "set", "acme/web", "public_read=false")
	get(t, s, "", "acme/web", "content", http.StatusUnauthorized)
}

func TestObjectsLastAsLongAsTheirRepository(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2, Flags: []string{"--retain", "1s"}})
	s := c.Servers[1]
	put(t, s, c.Token, "acme/web", "old", http.StatusOK)
	admin(t, c, "repo", "create", "acme/web")
	collectUntil(t, c, "acme/web", 1)
	get(t, s, c.Token, "acme/web", "old", http.StatusOK)

	admin(t, c, "repo", "delete", "acme/web")
	put(t, s, c.Token, "acme/web", "new", http.StatusOK)
	admin(t, c, "repo", "create", "acme/web")
	get(t, s, c.Token, "acme/web", "old", http.StatusNotFound)
	collectUntil(t, c, "acme/web", 1)
	get(t, s, c.Token, "acme/web", "new", http.StatusOK)

	admin(t, c, "repo", "delete", "acme/web")
	collectUntil(t, c, "acme/web", 0)
}

func TestUploadAgainstDeletion(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}})
	s := c.Servers[0]
	admin(t, c, "repo", "create", "acme/web")
	held, answered := c.Fault("hold,ops=put,key=/lfs/"), make(chan int, 1)
	go func() {
		status, _ := s.Do("PUT", pathOf("acme/web", "late"), c.Token, strings.NewReader("late"))
		answered <- status
	}()
	held.Await(1)
	admin(t, c, "repo", "delete", "acme/web")
	admin(t, c, "repo", "create", "acme/web")
	held.End()
	if status := <-answered; status != http.StatusNotFound {
		t.Errorf("an upload to a deleted repository was answered with %d", status)
	}
	get(t, s, c.Token, "acme/web", "late", http.StatusNotFound)
	collectUntil(t, c, "acme/web", 0)
}

func TestForksKeepTheirAncestorsObjects(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}})
	s, work := c.Servers[0], c.Init(t)
	put(t, s, c.Token, "acme/web", "shared", http.StatusOK)
	work.Commit(map[string]string{"a": "1"})
	work.Git("push", s.Remote("acme/web"), "main")
	admin(t, c, "repo", "fork", "acme/web", "ann/web")
	admin(t, c, "repo", "fork", "ann/web", "bob/web")
	put(t, s, c.Token, "bob/web", "own", http.StatusOK)
	get(t, s, c.Token, "acme/web", "own", http.StatusNotFound)

	for _, repo := range []string{"acme/web", "ann/web"} {
		admin(t, c, "repo", "delete", repo)
		admin(t, c, "repo", "create", repo)
		admin(t, c, "repo", "gc", repo)
		get(t, s, c.Token, repo, "shared", http.StatusNotFound)
	}
	for _, repo := range []string{"ann/web", "acme/web"} {
		testcluster.Eventually(t, "the deletion of "+repo+" to be forgotten", func() bool {
			admin(t, c, "repo", "gc", repo)
			_, deletions := s.Do("GET", "/api/v1/repos/"+repo+"/deletions", c.Token, nil)
			return strings.Contains(deletions, "[]")
		})
		admin(t, c, "repo", "gc", repo) // It may have been forgotten only after the last sweep.
	}
	get(t, s, c.Token, "bob/web", "shared", http.StatusOK)

	admin(t, c, "repo", "delete", "bob/web")
	collectUntil(t, c, "bob/web", 0)
	collectUntil(t, c, "acme/web", 0)
}

func TestForkHasOnlyTheObjectsThatItWasForkedWith(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2, Flags: []string{"--retain", "1s"}})
	s, other := c.Servers[0], c.Servers[1]
	admin(t, c, "repo", "create", "acme/web")
	put(t, other, c.Token, "acme/web", "before", http.StatusOK)
	admin(t, c, "repo", "fork", "acme/web", "ann/web")
	put(t, other, c.Token, "acme/web", "parent's secret", http.StatusOK)
	put(t, other, c.Token, "acme/web", "before", http.StatusOK)
	put(t, other, c.Token, "ann/web", "between", http.StatusOK)
	admin(t, c, "repo", "fork", "ann/web", "bob/web")
	put(t, other, c.Token, "ann/web", "fork's secret", http.StatusOK)

	verify := func() {
		t.Helper()
		for _, repo := range []string{"ann/web", "bob/web"} {
			get(t, s, c.Token, repo, "before", http.StatusOK)
			get(t, s, c.Token, repo, "between", http.StatusOK)
			get(t, s, c.Token, repo, "parent's secret", http.StatusNotFound)
			if !wanted(t, s, c.Token, repo, "parent's secret") {
				t.Errorf("a push to %s can tell what the parent has", repo)
			}
		}
		get(t, s, c.Token, "bob/web", "fork's secret", http.StatusNotFound)
		out, err := c.Kedge("verify", "bob/web", "--json", "--server", s.URL, "--token", c.Token)
		var verified struct {
			Objects int `json:"lfs_objects"`
		}
		if err != nil || json.Unmarshal([]byte(out), &verified) != nil || verified.Objects != 2 {
			t.Errorf("verify says %s: %v", out, err)
		}
	}
	verify()

	// What no fork can see goes with the repository that it was uploaded to.
	put(t, other, c.Token, "acme/web", "last", http.StatusOK)
	admin(t, c, "repo", "delete", "acme/web")
	testcluster.Eventually(t, "the parent's last object is swept", func() bool {
		admin(t, c, "repo", "gc", "acme/web")
		usage, err := c.Store.Usage(t.Context(), "kedge/data/acme/web/lfs/")
		return err == nil && usage.Objects < 3
	})
	verify()
}

// The mark is what keeps a deleted repository, and so its objects, from being purged under an answer.
func TestLongDownloadIsMarked(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--retain", "1s"}})
	s, content := c.Servers[0], noise(1, 24<<20) // That is more than sockets hold.
	put(t, s, c.Token, "acme/web", content, http.StatusOK)
	isMarked := func() bool {
		usage, err := c.Store.Usage(t.Context(), "kedge/"+wal.Repo("acme/web").AnswerPrefix())
		return err == nil && usage.Objects > 0
	}
	// If the machine stalls, the server may drop a client that takes nothing, so another tries.
	testcluster.Eventually(t, "a download to be marked", func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.URL+pathOf("acme/web", content), nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+c.Token)
		response, err := c.Client().Do(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		for range 100 {
			if isMarked() {
				return true
			}
			time.Sleep(50 * time.Millisecond)
		}
		return false
	})
}
