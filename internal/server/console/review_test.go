package console_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cdp "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"kedge.dev/kedge/lab/e2e/testcluster"
)

func (s *site) call(method, route, body string) {
	s.t.Helper()
	if status, answer := s.Do(method, "/api/v1/repos/acme/web"+route, s.Token, strings.NewReader(body)); status >= http.StatusMultipleChoices {
		s.t.Fatalf("%s %s: %d %s", method, route, status, answer)
	}
}

func TestBrowserShowsWhatABranchsAttributesWouldHide(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	first := b.repo.Commit(map[string]string{".gitattributes": "*.go -diff\n", "src/main.go": "first()\n"})
	second := b.repo.Commit(map[string]string{"src/main.go": "second()\n"})
	b.push("main:refs/heads/topic")
	for path, line := range map[string]string{"/compare?source=topic": "second()", "/commits/" + first.String(): "first()", "/commits/" + second.String(): "second()"} {
		b.open(home + path)
		b.await(fmt.Sprintf(`text("tr.added td").includes(%q) && !text(".notice").includes("binary")`, line))
	}
}

func TestBrowserShowsWhetherAChangeMayLand(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	source := b.repo.Commit(map[string]string{"feature": "1"})
	b.push("main:refs/heads/topic")
	b.call(http.MethodPatch, "/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}, {"name": "lint"}]}]}`)
	report := func(name, state string) {
		b.call(http.MethodPost, "/checks", fmt.Sprintf(`{"commit": "%s", "name": %q, "state": %q}`, source, name, state))
	}
	want := func(checks, verdict string) {
		t.Helper()
		b.open(home + "/compare?source=topic")
		b.await(fmt.Sprintf(`text("#required .tag") == %q && new RegExp(%q).test(text("#prospect"))`, checks, verdict))
	}
	want("pending,pending", "cannot land.*: ci")
	report("ci", "success")
	report("lint", "failure")
	want("success,failure", "cannot land.*failed.*: lint")
	report("lint", "success")
	want("success,success", "^This may land")
	b.call(http.MethodPost, "/merges", `{"source": "topic", "target": "main", "strategy": "squash"}`)
	want("success,success", "already landed")
}

func TestBrowserDownloadsAnLFSFileAndNotItsPointer(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	content := strings.Repeat("a large file\n", 100_000)
	oid := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	if status, answer := b.Do(http.MethodPut, "/acme/web.git/info/lfs/objects/"+oid, b.Token, strings.NewReader(content)); status != http.StatusOK {
		t.Fatal(status, answer)
	}
	pointer := fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", oid, len(content))
	b.call(http.MethodPost, "/commits", fmt.Sprintf(`{"branch": "main", "message": "m", "files": [
		{"path": ".gitattributes", "content": "*.bin filter=lfs"}, {"path": "data.bin", "content": %q}, {"path": "pointer.txt", "content": %[1]q}]}`, pointer))

	folder := t.TempDir()
	if _, err := chromedp.Call(b.ctx, cdp.SetDownloadBehavior, cdp.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: folder}); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"data.bin": content, "pointer.txt": pointer} {
		b.open(home + "?path=" + name)
		b.await(fmt.Sprintf(`text(".notice").includes("Git LFS") == %v`, want == content))
		b.do(chromedp.Click(`header a[href*="/raw"]`))
		var got []byte
		testcluster.Eventually(t, "the download of "+name, func() bool {
			got, _ = os.ReadFile(filepath.Join(folder, name))
			return len(got) > 0
		})
		if string(got) != want {
			t.Errorf("%s was downloaded as %.200q", name, got)
		}
	}
}
