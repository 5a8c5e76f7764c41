package console_test

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A browser is one tab of Chromium.
type browser struct {
	*site
	ctx context.Context
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	// With this set, the test is not skipped unseen. The gain was not measured. It is off because not every machine
	// has Chromium. Set it where that is installed, as CI does. No journal entry covers it.
	if os.Getenv("KEDGE_TEST_ALL_CLIENTS") != "" {
		t.Fatal("no Chromium")
	}
	t.Skip("no Chromium")
	return ""
}

// newBrowser has been sent to a page, has signed in there, and has been led back.
func newBrowser(t *testing.T, config testcluster.Config, path string) *browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	// Chromium leaves a socket behind, whose path would be too long under t.TempDir.
	scratch, err := os.MkdirTemp("", "browser")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(scratch) })
	options = append(options, chromedp.Env("TMPDIR="+scratch))
	b := &browser{site: newSite(t, config)}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	b.ctx, stop = chromedp.NewContext(allocator)
	t.Cleanup(stop)
	b.open(path)
	b.do(chromedp.SendKeys("#token", b.Token))
	b.follow("button.main")
	return b
}

func (b *browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func (b *browser) open(path string) {
	b.t.Helper()
	b.do(chromedp.Navigate(b.URL + path))
}

// follow clicks on something that leads to another page.
func (b *browser) follow(selector string) {
	b.t.Helper()
	if _, err := chromedp.RunResponse(b.ctx, chromedp.Click(selector)); err != nil {
		b.t.Fatal(err)
	}
}

// await waits for a JavaScript condition. In it, all(selector) finds elements, and
// text(selector) joins their text with commas.
func (b *browser) await(condition string) {
	b.t.Helper()
	script := `{
		const all = selector => [...document.querySelectorAll(selector)];
		const text = selector => all(selector).map(e => e.textContent).join();
		Boolean(` + condition + `)
	}`
	testcluster.Eventually(b.t, condition, func() bool {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script))
		if err != nil {
			b.t.Fatal(err)
		}
		return holds
	})
}

func TestBrowserWalksThroughARepository(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	b.await(`text(".document h1") == "Welcome" && document.cookie == ""`)
	b.do(chromedp.ScrollIntoView(".document img"))
	b.await(`all(".document img").map(i => i.naturalWidth).join() == "3"`)
	b.follow(`.document a[href*="main.go"]`)
	b.await(`text(".code .keyword") == "package,func"`)

	b.push("main:refs/heads/topic/a", "main:refs/heads/topic/b")
	b.follow(`nav a[href$="branches"]`)
	b.await(`all("#results td.grow").length == 4`)
	b.do(chromedp.SendKeys(".search input", "top"))
	b.await(`text("#results td.grow") == "topic/a,topic/b" && location.search == "?prefix=top"`)

	b.follow(`nav a[href$="log"]`)
	b.await(`text("#pulse") == "live" && all("#timeline li").length == 2`)
	b.push(":topic/a")
	b.await(`all("#timeline li").length == 3 && text("#timeline li:first-child p").startsWith("deletedtopic/a")`)

	b.Stop()
	b.await(`text("#pulse") == "reconnecting"`)
	b.Start()
	b.push(":topic/b")
	b.await(`all("#timeline li").length == 4 && text("#timeline li:first-child p").startsWith("deletedtopic/b")`)

	b.follow(".top form button")
	b.open(home)
	b.await(`all("#token").length == 1`)
}

// Each of the two defences must hold without the other.
func TestBrowserRunsNothingFromARepository(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	b.await(`!document.body.insertAdjacentHTML("beforeend",
		"<img src=/none id=planted onerror='window.pwned = 1' style='position: fixed'>") &&
		!document.body.append(Object.assign(document.createElement("script"), {text: "window.pwned = 1"}))`)
	b.await(`planted.complete && getComputedStyle(planted).position == "static" && !window.pwned`)

	if _, err := chromedp.Call(b.ctx, page.SetBypassCSP, page.SetBypassCSPParams{Enabled: true}); err != nil {
		t.Fatal(err)
	}
	const clean = `!window.pwned && !all("[onload], [onerror], main script, [href^=javascript]").length`
	escaped := url.QueryEscape(attack)
	for _, path := range []string{
		"", "?path=evil.html", "?path=evil.svg", "?path=src/main.go", "?path=" + escaped, "?ref=" + escaped, "?ref=x" + escaped,
		"/branches", "/tags", "/tags?prefix=" + escaped, "/commits", "/commits/" + b.commit, "/log",
	} {
		b.open(home + path)
		b.await(`text("main").includes("pwned") && ` + clean)
	}
	actor := testcluster.WithToken(b.Remote("acme/web"), b.Mint(auth.Grant{Subject: attack}))
	b.repo.Git("push", actor, "main:refs/heads/live"+attack)
	b.await(fmt.Sprintf(`text("#timeline li:first-child b") == %q && %s`, attack, clean))
}

func TestBrowserWatchesTheCluster(t *testing.T) {
	b := newBrowser(t, testcluster.Config{Servers: 3}, "/-/cluster")
	b.await(`text("#summary") == "3 of 3 servers answering" && text("#repos a").includes("acme/web")`)
	pushes := 0
	testcluster.Eventually(t, "roles and plots", func() bool {
		pushes++
		b.repo.Git("push", b.Servers[pushes%3].Remote("acme/web"), fmt.Sprint("main:refs/heads/b", pushes))
		shown, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`
			document.querySelectorAll("#servers .primary").length == 1 &&
			document.querySelectorAll("#servers .follower").length == 2 &&
			document.querySelector("[aria-label='Push latency'] .series0").getAttribute("d") != "" &&
			document.querySelector("figcaption .series0 b").textContent > 0`))
		return shown
	})
	b.Servers[2].Kill()
	b.await(`text("#summary") == "2 of 3 servers answering" && text("#servers tr:last-child") == "s2did not answer"`)
}
