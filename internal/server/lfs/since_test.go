package lfs_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// withFiles returns a client's repository with so many LFS objects, and their contents.
func withFiles(t *testing.T, c *testcluster.Cluster, n int) (work *testcluster.Repo, contents []string) {
	installed.Need(t, "git-lfs")
	files := map[string]string{}
	for i := range n {
		contents = append(contents, fmt.Sprint("secret ", i))
		files[fmt.Sprint(i, ".bin")] = contents[i]
	}
	work = c.Init(t)
	work.Git("lfs", "install", "--local")
	work.Git("lfs", "track", "*.bin")
	work.Commit(files)
	return work, contents
}

// balanced returns a remote whose requests go to each server in turn, after a call of before.
func balanced(t *testing.T, c *testcluster.Cluster, repo string, before func(*http.Request)) string {
	var turn atomic.Int64
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		before(r.In)
		to, _ := url.Parse(c.Servers[int(turn.Add(1))%len(c.Servers)].URL)
		r.SetURL(to)
		r.Out.Host = r.In.Host
		r.Out.Header.Set("X-Forwarded-Proto", "http")
	}}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Or an early answer closes the body that the proxy is still sending, and it then cuts that answer off.
		_ = http.NewResponseController(w).EnableFullDuplex()
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	return testcluster.WithToken(front.URL+"/"+repo+".git", c.Token)
}

func change(t *testing.T, c *testcluster.Cluster, method, repo string) {
	if status, body := c.Servers[0].Do(method, "/api/v1/repos/"+repo, c.Token, nil); status >= http.StatusMultipleChoices {
		t.Errorf("%s %s: %d %s", method, repo, status, body)
	}
}

func served(c *testcluster.Cluster, repo string, contents []string) int {
	return servedTo(c, c.Token, repo, contents)
}

// stranger returns the token of an administrator who has uploaded nothing.
func stranger(c *testcluster.Cluster) string {
	return c.Mint(auth.Grant{Subject: "stranger", Access: auth.Admin})
}

func servedTo(c *testcluster.Cluster, token, repo string, contents []string) (n int) {
	for _, content := range contents {
		if status, _ := c.Servers[0].Do("HEAD", pathOf(repo, content), token, nil); status == http.StatusOK {
			n++
		}
	}
	return n
}

func TestUploadsOfAPushEndWithItsRepository(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	work, contents := withFiles(t, c, 105) // That takes two batches.
	for _, repo := range []string{"acme/left-free", "acme/taken"} {
		change(t, c, "PUT", repo)
		var uploads atomic.Int64
		remote := balanced(t, c, repo, func(r *http.Request) {
			if r.Method == http.MethodPut && uploads.Add(1) == 3 {
				change(t, c, "DELETE", repo)
				if repo == "acme/taken" {
					change(t, c, "PUT", repo)
				}
			}
		})
		if _, err := work.Try(nil, "push", remote, "main"); err == nil {
			t.Errorf("%s: the push succeeded", repo)
		}
		if repo == "acme/taken" {
			if n := servedTo(c, stranger(c), repo, contents); n > 0 {
				t.Errorf("the successor shows %d objects that were meant for the deleted repository", n)
			}
			continue
		}
		if status, _ := c.Servers[0].Do("GET", "/api/v1/repos/"+repo, c.Token, nil); status != http.StatusNotFound {
			t.Errorf("the uploads revived the name: %d", status)
		}
		// A new push is welcome at once, and creates the repository.
		work.Git("push", remote, "main")
		if n := servedTo(c, stranger(c), repo, contents); n != len(contents) {
			t.Errorf("a new push left %d objects of %d", n, len(contents))
		}
	}
}

// Only the status keeps git-lfs from getting new links.
func TestRefusalOfALinkIsFinal(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work, contents := withFiles(t, c, 1)
	change(t, c, "PUT", "acme/web")
	var uploads atomic.Int64
	work.Git("remote", "add", "origin", balanced(t, c, "acme/web", func(r *http.Request) {
		if r.Method == http.MethodPut && uploads.Add(1) == 1 {
			change(t, c, "DELETE", "acme/web")
		}
	}))
	if _, err := work.Try(nil, "lfs", "push", "origin", "main"); err == nil || served(c, "acme/web", contents) > 0 {
		t.Errorf("after %d uploads, git lfs push says %v", uploads.Load(), err)
	}
}

// linkFor returns the link that a batch gives, without its host.
func linkFor(t *testing.T, c *testcluster.Cluster, operation, content string) string {
	t.Helper()
	s := c.Servers[0]
	status, body := s.Do("POST", "/acme/web.git/info/lfs/objects/batch", c.Token, batchOf(operation, content), "Content-Type", mediaType)
	var answer struct {
		Objects []struct {
			Actions map[string]struct{ Href string }
		}
	}
	if json.Unmarshal([]byte(body), &answer) != nil || len(answer.Objects) == 0 {
		t.Fatalf("the batch gets %d %s", status, body)
	}
	return strings.TrimPrefix(answer.Objects[0].Actions[operation].Href, s.URL)
}

func TestLinksHaveTheProxysPrefix(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 1})
	s := c.Servers[0]
	put(t, s, c.Token, "acme/web", "old", http.StatusOK)
	for operation, content := range map[string]string{"download": "old", "upload": "new"} {
		for named, prefix := range map[string]string{"": "", "/": "", "/git": "/git", "a/b/": "/a/b", "//other/?": "/other/%3F"} {
			_, body := s.Do("POST", "/acme/web.git/info/lfs/objects/batch", c.Token, batchOf(operation, content), "Content-Type", mediaType, "X-Forwarded-Prefix", named)
			if want := s.URL + prefix + pathOf("acme/web", content); !strings.Contains(body, want) {
				t.Errorf("with the prefix %q, the answer is %s; want a link to %s", named, body, want)
			}
		}
	}
}

func TestLinksAreForOneRepository(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := c.Servers[0]
	put(t, s, c.Token, "acme/web", "both", http.StatusOK)
	change(t, c, "PUT", "acme/web")
	download, upload := linkFor(t, c, "download", "both"), linkFor(t, c, "upload", "late")
	change(t, c, "DELETE", "acme/web")
	put(t, s, c.Token, "acme/web", "both", http.StatusOK)
	change(t, c, "PUT", "acme/web")
	if status, _ := s.Do("GET", download, c.Token, nil); status != http.StatusNotFound {
		t.Errorf("an old link to download gets %d", status)
	}
	if status, _ := s.Do("PUT", upload, c.Token, strings.NewReader("late")); status != http.StatusNotFound {
		t.Errorf("an old link to upload gets %d", status)
	}
	if status, _ := s.Do("GET", pathOf("acme/web", "both")+"?since=x", c.Token, nil); status != http.StatusBadRequest {
		t.Errorf("a malformed position gets %d", status)
	}
}

// pushAcrossDeletion deletes acme/web just before the first batch of a push, and returns the contents of its objects.
func pushAcrossDeletion(t *testing.T, c *testcluster.Cluster, refusal string, then func()) []string {
	work, contents := withFiles(t, c, 1)
	change(t, c, "PUT", "acme/web")
	var batches atomic.Int64
	remote := balanced(t, c, "acme/web", func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/batch") && batches.Add(1) == 1 {
			change(t, c, "DELETE", "acme/web")
			then()
		}
	})
	work.Fails(refusal, "push", remote, "main")
	return contents
}

// A batch has only the token, the ref's name and the pointers. So this push's is,
// byte for byte, that of a new git lfs push, which must be let in.
func TestDeletionJustBeforeABatchEndsAPush(t *testing.T) {
	t.Parallel()
	for _, maker := range []string{"the pusher", "a stranger", "the pusher, afterwards"} {
		c := testcluster.Start(t, testcluster.Config{})
		s, token := c.Servers[0], c.Token
		if maker == "a stranger" {
			token = stranger(c)
		}
		create := func() {
			s.Do("PUT", "/api/v1/repos/acme/web", token, strings.NewReader(`{"settings": {"public_read": true}}`))
		}
		contents := pushAcrossDeletion(t, c, "deleted during the push", func() {
			if maker != "the pusher, afterwards" {
				create()
			}
		})
		create()
		other := c.Init(t)
		other.Commit(map[string]string{"f": "no pointer"})
		other.Git("push", s.Remote("acme/web"), "main")
		admin(t, c, "repo", "fork", "acme/web", "acme/fork")
		if servedTo(c, stranger(c), "acme/web", contents)+servedTo(c, "", "acme/web", contents)+servedTo(c, stranger(c), "acme/fork", contents) > 0 {
			t.Errorf("the successor that %s made shows an object that was meant for the deleted repository", maker)
		}
		if !wanted(t, s, stranger(c), "acme/web", contents[0]) {
			t.Errorf("%s: a batch of uploads tells a stranger of the object", maker)
		}
	}
}

func TestPushOfADamagedObjectFails(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	work, contents := withFiles(t, c, 1)
	oid := oidOf(contents[0])
	if err := os.WriteFile(filepath.Join(work.Dir, ".git/lfs/objects", oid[:2], oid[2:4], oid), []byte(strings.ToUpper(contents[0])), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := work.Try(nil, "-c", "lfs.transfer.maxretries=1", "push", c.Servers[0].Remote("acme/web"), "main"); err == nil {
		t.Error("the push succeeded without its object")
	}
}

func TestStalePushStopsNoOtherClientOfItsToken(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s := c.Servers[0]
	change(t, c, "PUT", "acme/web")
	stale := linkFor(t, c, "upload", "late")
	change(t, c, "DELETE", "acme/web")
	change(t, c, "PUT", "acme/web")
	s.Do("PUT", stale, c.Token, strings.NewReader("late"), "User-Agent", "git-lfs/3")
	status, _ := s.Do("POST", "/acme/web.git/info/lfs/objects/batch", c.Token, batchOf("upload", "new"), "Content-Type", mediaType, "User-Agent", "git-lfs/3")
	if status != http.StatusOK {
		t.Errorf("another client's new upload gets %d", status)
	}
}
