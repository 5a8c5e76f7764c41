package lfs_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

const mediaType = "application/vnd.git-lfs+json"

func noise(seed byte, size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func oidOf(content string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(content))) }

func pathOf(repo, content string) string {
	return "/" + repo + ".git/info/lfs/objects/" + oidOf(content)
}

func batchOf(operation, content string) *strings.Reader {
	return strings.NewReader(fmt.Sprintf(`{"operation":%q,"objects":[{"oid":%q,"size":%d}]}`, operation, oidOf(content), len(content)))
}

func put(t *testing.T, s *testcluster.Server, token, repo, content string, want int) {
	t.Helper()
	if status, body := s.Do("PUT", pathOf(repo, content), token, strings.NewReader(content)); status != want {
		t.Fatalf("upload to %s: %d %s, want %d", repo, status, body, want)
	}
}

func get(t *testing.T, s *testcluster.Server, token, repo, content string, want int) {
	t.Helper()
	status, body := s.Do("GET", pathOf(repo, content), token, nil)
	if status != want || (body == content) != (want == http.StatusOK) {
		t.Fatalf("download from %s: %d %.80q, want %d", repo, status, body, want)
	}
}

func TestStockClient(t *testing.T) {
	installed.Need(t, "git-lfs")
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2, TLS: true})
	files := map[string]string{"small.bin": noise(1, 1000), "many-parts.bin": noise(2, 20<<20), "other.bin": noise(3, 300<<10)}
	work := c.Init(t)
	work.Git("lfs", "install", "--local")
	work.Git("lfs", "track", "*.bin")
	work.Commit(files)
	work.Git("remote", "add", "origin", c.Servers[0].Remote("acme/web")+"/only/agent/42")
	work.Git("push", "origin", "main")
	work.Fails("does not support LFS locks", "lfs", "lock", "small.bin")

	c.Servers[0].Kill()
	reader := testcluster.WithToken(c.Servers[1].Remote("acme/web"), c.Mint(auth.Grant{Access: auth.Read}))
	clone := c.Clone(t, reader)
	clone.Git("lfs", "install", "--local")
	clone.Git("lfs", "pull")
	for name, want := range files {
		if got, err := os.ReadFile(filepath.Join(clone.Dir, name)); err != nil || string(got) != want {
			t.Errorf("%s came back with %d bytes, not its own %d: %v", name, len(got), len(want), err)
		}
	}
	clone.Commit(map[string]string{"new.bin": "new"})
	clone.Fails("does not give write access", "lfs", "push", "origin", "main")
}

func TestOnlyWholeObjectsAreStored(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Flags: []string{"--max-push-bytes", "1MiB"}})
	s, content := c.Servers[0], noise(1, 5000)
	for _, wrong := range []string{content[1:], content + "x", ""} {
		if status, body := s.Do("PUT", pathOf("acme/web", content), c.Token, strings.NewReader(wrong)); status != http.StatusUnprocessableEntity {
			t.Errorf("%d wrong bytes: %d %s", len(wrong), status, body)
		}
	}
	put(t, s, c.Token, "acme/web", noise(2, 1<<20+1), http.StatusRequestEntityTooLarge)
	if status, _ := s.Do("GET", "/acme/web.git/info/refs?service=git-upload-pack", c.Token, nil); status != http.StatusNotFound {
		t.Errorf("refused uploads created the repository: %d", status)
	}

	failing := c.Fault("error,ops=put,key=/lfs/")
	put(t, s, c.Token, "acme/web", content, http.StatusServiceUnavailable)
	failing.End()
	get(t, s, c.Token, "acme/web", content, http.StatusNotFound)
	put(t, s, c.Token, "acme/web", content, http.StatusOK)
	get(t, s, c.Token, "acme/web", content, http.StatusOK)

	if status, body := s.Do("GET", pathOf("acme/web", content), c.Token, nil, "Range", "bytes=1000-4999"); status != http.StatusPartialContent || body != content[1000:] {
		t.Errorf("resuming: %d, with %d bytes", status, len(body))
	}
	status, body := s.Do("POST", "/acme/web.git/info/lfs/objects/batch", c.Token, batchOf("upload", content), "Content-Type", mediaType)
	if status != http.StatusOK || strings.Contains(body, "actions") || strings.Contains(body, "error") {
		t.Errorf("a stored object is wanted again: %d %s", status, body)
	}
}

func TestScope(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, content := c.Servers[0], noise(1, 100)
	change(t, c, "PUT", "acme/web")
	put(t, s, c.Token, "acme/web", content, http.StatusOK)
	reader, stranger := c.Mint(auth.Grant{Access: auth.Read}), c.Mint(auth.Grant{Repos: []string{"rival/*"}})

	get(t, s, reader, "acme/web", content, http.StatusOK)
	put(t, s, reader, "acme/web", content, http.StatusForbidden)
	for _, repo := range []string{"acme/web", "acme/absent"} {
		for token, want := range map[string]int{"": http.StatusUnauthorized, stranger: http.StatusForbidden} {
			get(t, s, token, repo, content, want)
			put(t, s, token, repo, content, want)
			for _, operation := range []string{"upload", "download"} {
				if status, _ := s.Do("POST", "/"+repo+".git/info/lfs/objects/batch", token, batchOf(operation, content), "Content-Type", mediaType); status != want {
					t.Errorf("batch %s of %s: %d, want %d", operation, repo, status, want)
				}
			}
		}
	}
	// To know an object's hash is not to have it.
	put(t, s, stranger, "rival/web", "something else", http.StatusOK)
	get(t, s, stranger, "rival/web", content, http.StatusNotFound)
}

func TestResumedDownloadReadsOnlyWhatItSends(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, content := c.Servers[0], noise(1, 4<<20)
	put(t, s, c.Token, "acme/web", content, http.StatusOK)
	received := func() float64 { return s.Metric("kedge_storage_bytes_total", `direction="received"`) }
	before, last := received(), len(content)-1
	if status, body := s.Do("GET", pathOf("acme/web", content), c.Token, nil, "Range", fmt.Sprintf("bytes=%d-", last)); body != content[last:] {
		t.Fatalf("got %d %.80q; want the last byte", status, body)
	}
	if read := received() - before; read > 1<<20 {
		t.Errorf("one byte took %v from the bucket", read)
	}
}

func TestSmallObjectIsDownloadedWithNoListingUnlessItsSizeIsFalse(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 1})
	s, content := c.Servers[0], noise(1, 1000)
	put(t, s, c.Token, "acme/web", content, http.StatusOK)
	for _, size := range []string{"999", "1001", "0", "-1", "x"} {
		if status, body := s.Do("GET", pathOf("acme/web", content)+"?size="+size, c.Token, nil); body != content {
			t.Errorf("with the size %s: %d %.80q, want the object", size, status, body)
		}
	}
	_, batch := s.Do("POST", "/acme/web.git/info/lfs/objects/batch", c.Token, batchOf("download", content), "Content-Type", mediaType)
	var answer struct {
		Objects []struct {
			Actions struct{ Download struct{ Href string } }
		}
	}
	if err := json.Unmarshal([]byte(batch), &answer); err != nil || len(answer.Objects) != 1 {
		t.Fatalf("the batch's answer is %s: %v", batch, err)
	}
	_, query, _ := strings.Cut(answer.Objects[0].Actions.Download.Href, "?")
	defer c.Fault("error,ops=list,key=/lfs/").End()
	if status, body := s.Do("GET", pathOf("acme/web", content)+"?"+query, c.Token, nil); body != content {
		t.Errorf("while listings fail: %d %.80q, want the object", status, body)
	}
}
