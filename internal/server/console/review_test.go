package console_test

import (
	"crypto/sha256"
	"fmt"
	"html"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cdp "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git/hashtest"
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
		b.call(http.MethodPost, "/checks?since=any", fmt.Sprintf(`{"commit": "%s", "name": %q, "state": %q}`, source, name, state))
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

func TestBrowserShowsTheChecksOfAForksCommit(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	b.call(http.MethodPost, "/forks", `{"name": "acme/fork"}`)
	b.call(http.MethodPatch, "/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}, {"name": "lint"}]}]}`)
	source := b.repo.Commit(map[string]string{"feature": "1"})
	b.repo.Git("push", b.Remote("acme/fork"), "main:refs/heads/topic")
	b.call(http.MethodPost, "/checks", fmt.Sprintf(`{"commit": "%s", "source_repo": "acme/fork", "name": "ci", "state": "success"}`, source))
	b.open(home + "/compare?source=topic&source_repo=acme/fork")
	b.follow(".commits a")
	b.await(`location.pathname.includes("/acme/fork/") && text("#required .tag") == "success,pending" && text("th").includes("Check in acme/web")`)

	forker := b.Mint(auth.Grant{Repos: []string{"acme/fork"}, Access: auth.Read})
	if status, _ := b.visit(forker, fmt.Sprintf("/-/repos/acme/fork/commits/%s?target_repo=acme/web", source)); status != http.StatusForbidden {
		t.Errorf("a token for the fork alone asks for its parent's checks: status %d", status)
	}
}

func TestBrowserFiltersTheLog(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home+"/log")
	bob := testcluster.WithToken(b.Remote("acme/web"), b.Mint(auth.Grant{Subject: "bob"}))
	b.push("main:refs/heads/topic/a")
	b.repo.Git("push", bob, "main:refs/heads/topic/b", "main:refs/heads/other")
	b.do(chromedp.SendKeys("[name=of]", "topic/*"))
	b.follow("#filter button")
	b.await(`text("#timeline .grow") == "topic/b,topic/a"`)
	b.do(chromedp.SendKeys("[name=by]", "bob"))
	b.follow("#filter button")
	b.push("main:refs/heads/topic/c")
	b.repo.Git("push", bob, "main:refs/heads/topic/d")
	b.await(`text("#timeline .grow") == "topic/d,topic/b"`)
}

func TestBrowserOnAPhoneHidesNothing(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	b.do(chromedp.EmulateViewport(380, 800))
	b.repo.Commit(map[string]string{"a": "1"})
	b.push("main")
	var checks []string
	for i := range 6 {
		checks = append(checks, fmt.Sprintf(`{"name": "integration-tests-on-linux-%d"}`, i))
	}
	b.call(http.MethodPatch, "/settings", `{"protections": [{"pattern": "main", "required_checks": [`+strings.Join(checks, ",")+`]}]}`)
	b.repo.Commit(map[string]string{"a": "2"})
	b.push("main:refs/heads/topic")
	b.call(http.MethodPost, "/merges", `{"source": "topic", "target": "main", "wait_for_checks": true}`)
	const inView = `.every(e => e.checkVisibility() && e.getBoundingClientRect().right <= innerWidth)`
	b.open(home + "/log")
	b.await(`all("#timeline .id").length > 4 && all("#timeline .id")` + inView)
	b.open(home + "/commits")
	b.await(`all(".commits .grow").length == 2 && all(".commits .grow").every(e => e.offsetWidth > 300) && all(".commits td")` + inView)
	b.open(home + "/landings")
	b.await(`all(".landings .pending").length == 6 && all(".landings .pending")` + inView)
}

func TestCommandForAnEmptyRepositoryWorksFromADetachedHead(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	s.repo.Git("checkout", "--detach")
	for name, branch := range map[string]string{"plain": "main", "hostile": "a';exit;'b"} {
		s.Do(http.MethodPut, "/api/v1/repos/acme/"+name, s.Token, strings.NewReader(fmt.Sprintf(`{"object_format": "%v"}`, hashtest.Hash)))
		s.Do(http.MethodPatch, "/api/v1/repos/acme/"+name+"/settings?since=any", s.Token, strings.NewReader(fmt.Sprintf(`{"default_branch": %q}`, branch)))
		refspec := html.UnescapeString(findAll(`<pre>git push \S+ (.*)</pre>`, s.page("/-/repos/acme/"+name))[0])
		s.repo.Git("-c", "alias.paste=!git push "+s.Remote("acme/"+name)+" "+refspec, "paste")
		if got := s.repo.Listed(s.Remote("acme/" + name))["refs/heads/"+branch]; got != s.commit {
			t.Errorf("after a push of %s, %s is %q", refspec, branch, got)
		}
	}
}
