package lfs_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// hashesIn returns the hash of each member of a tar.
func hashesIn(t *testing.T, r io.Reader) map[string]string {
	t.Helper()
	hashes := make(map[string]string)
	for archive := tar.NewReader(r); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return hashes
		} else if err != nil {
			t.Fatal(err)
		}
		if content, _ := io.ReadAll(archive); header.Typeflag != tar.TypeXGlobalHeader {
			hashes[header.Name] = oidOf(string(content))
		}
	}
}

func TestFilesAndArchivesHaveWhatGitLFSGives(t *testing.T) {
	installed.Need(t, "git-lfs")
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	files := map[string]string{
		".gitattributes": "*.bin filter=lfs -text\n*.crlf filter=lfs eol=crlf\nhidden.bin export-ignore\n", "plain/.gitattributes": "*.bin -filter\n",
		"large.bin": strings.Repeat(noise(1, 1000), 17<<10), "medium.bin": noise(2, 300<<10), "twin.bin": noise(2, 300<<10), "empty.bin": "",
		"hidden.bin": "hidden", "a.crlf": "a\nb\n", "untracked": pointerTo("hidden"), "plain/a.bin": pointerTo("hidden"),
	}
	work.Git("lfs", "install", "--local")
	work.Commit(files)
	many := make(map[string]string)
	for i := range 40 {
		many[fmt.Sprint("icons/", i, ".bin")] = fmt.Sprint("icon ", i%7)
	}
	tip := work.Commit(many)
	work.Git("push", s.Remote("acme/web"), "main")

	reader := c.Mint(auth.Grant{Access: auth.Read})
	for name := range files {
		_, got := s.Do("GET", "/api/v1/repos/acme/web/files/"+name+"?lfs", reader, nil)
		if want := string(work.Pipe(nil, "cat-file", "--filters", "main:"+name)); got != want {
			t.Errorf("%s: got %.200q; want %.200q", name, got, want)
		}
	}
	for _, query := range []string{"?lfs", ""} {
		_, answer := s.Do("GET", "/api/v1/repos/acme/web/archive"+query, reader, nil)
		plain, err := gzip.NewReader(strings.NewReader(answer))
		if err != nil {
			t.Fatalf("%v: %.200s", err, answer)
		}
		if query == "" {
			work.Git("config", "--remove-section", "filter.lfs")
		}
		gits := work.Pipe(nil, "archive", fmt.Sprintf("--prefix=web-%.12s/", tip), "main")
		if got, want := hashesIn(t, plain), hashesIn(t, bytes.NewReader(gits)); !maps.Equal(got, want) {
			t.Errorf("archive%s:\n got %v\nwant %v", query, got, want)
		}
	}
}

func TestAPointerReachesOnlyWhatADownloadDoes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{})
	s, work := c.Servers[0], c.Init(t)
	reads := func(token, path string, want int, content string) {
		t.Helper()
		if status, body := s.Do("GET", "/api/v1/repos/"+path, token, nil); status != want || !strings.Contains(body, content) {
			t.Errorf("%s: got %d %.200q; want %d %.40q", path, status, body, want, content)
		}
	}
	own, later, foreign := noise(1, 1000), noise(2, 1000), noise(3, 1000)
	put(t, s, c.Token, "acme/web", own, http.StatusOK)
	put(t, s, c.Token, "else/web", foreign, http.StatusOK)
	sized := func(size string) string { return strings.Replace(pointerTo(own), "size 1000", "size "+size, 1) }
	work.Commit(map[string]string{".gitattributes": "[a-z]* filter=lfs\n", "own": pointerTo(own), "later": pointerTo(later), "foreign": pointerTo(foreign)})
	work.Git("checkout", "-b", "lies")
	work.Commit(map[string]string{"short": sized("999"), "huge": sized("9223372036854775807")})
	for _, repo := range []string{"acme/web", "else/web"} {
		work.Git("push", "--no-verify", "-o", "allow-missing-lfs", s.Remote(repo), "main", "lies")
	}
	if status, body := s.Do("POST", "/api/v1/repos/acme/web/forks", c.Token, strings.NewReader(`{"name": "ann/web"}`)); status != http.StatusCreated {
		t.Fatalf("fork: %d %s", status, body)
	}
	put(t, s, c.Token, "acme/web", later, http.StatusOK)

	reads(c.Token, "else/web/files/foreign?lfs", http.StatusOK, foreign)
	reads(c.Token, "acme/web/files/foreign?lfs", http.StatusNotFound, "git lfs push")
	reads(c.Token, "acme/web/archive?lfs", http.StatusNotFound, "foreign")
	reads(c.Token, "acme/web/files/later?lfs", http.StatusOK, later)
	reads(c.Token, "ann/web/files/own?lfs", http.StatusOK, own)
	reads(c.Token, "ann/web/files/later?lfs", http.StatusNotFound, "later")
	reads(c.Mint(auth.Grant{Repos: []string{"ann/*"}}), "acme/web/files/own?lfs", http.StatusForbidden, "")
	reads(c.Mint(auth.Grant{View: "agent/"}), "acme/web/files/own?lfs&ref=lies", http.StatusNotFound, "lies")

	reads(c.Token, "acme/web/files/short?lfs&ref=lies", http.StatusNotFound, "999 bytes")
	reads(c.Token, "acme/web/files/huge?lfs&ref=lies", http.StatusNotFound, "807 bytes")
	reads(c.Token, "acme/web/archive?lfs&ref=lies", http.StatusRequestEntityTooLarge, "")
	keys, err := bucket.ListAll(t.Context(), buckettest.Open(t, c.Bucket, "test"), wal.DataPrefix)
	for _, key := range keys {
		if strings.Contains(key.Key, oidOf(own)) && key.Size == 0 {
			t.Errorf("a false size had the object marked: %s", key.Key)
		}
	}
	if err != nil {
		t.Error(err)
	}
	damage(t, c, own, later)
	reads(c.Token, "ann/web/files/own?lfs", http.StatusInternalServerError, `"damaged"`)
}
