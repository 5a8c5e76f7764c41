package console_test

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/base/installed"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A browser is one tab of Chromium.
type browser struct {
	*site
	ctx context.Context
	// origin is where it reaches the site.
	origin string
}

func findChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	installed.Missing(t, "Chromium is not installed")
	return ""
}

// newBrowser has been sent to a page, has signed in there, and has been led back.
func newBrowser(t *testing.T, config testcluster.Config, path string) *browser {
	findChromium(t)
	s := newSite(t, config)
	return s.browse(s.URL, path)
}

func (s *site) browse(origin, path string) *browser {
	t := s.t
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(findChromium(t)),
		chromedp.DisableGPU, chromedp.IgnoreCertErrors, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))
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
	b := &browser{site: s, origin: origin}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	b.ctx, stop = chromedp.NewContext(allocator)
	t.Cleanup(stop)
	b.open(path)
	b.await(`all("#token").length`) // SendKeys would wait for ever.
	b.do(chromedp.SendKeys("#token", b.Token))
	b.follow("button.main")
	return b
}

// window opens another, with the same cookies. Unlike a tab, it leaves the first visible.
func (b *browser) window(path string) *browser {
	ctx, stop := chromedp.NewContext(b.ctx)
	b.t.Cleanup(stop)
	other := &browser{site: b.site, ctx: ctx, origin: b.origin}
	other.open(path)
	b.await("!document.hidden")
	return other
}

func (b *browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func (b *browser) open(path string) {
	b.t.Helper()
	b.do(chromedp.Navigate(b.origin + path))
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
		if err != nil && !strings.Contains(err.Error(), "-32000") { // That is a page that is being replaced.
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

func TestBrowserFollowsALinkFromAnotherSiteAndStaysSignedIn(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home)
	b.do(chromedp.Navigate("data:text/html,<a href='" + b.origin + home + "/log'>review</a>"))
	b.await(`all("a").map(link => link.click()).length`)
	b.await(`all("#timeline li").length > 0`)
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

	b.Servers[1].Stop()
	testcluster.Eventually(t, "both have dropped out", func() bool { return strings.Count(b.page("/-/cluster/report"), "absentSeconds") == 2 })
	b.open("/-/cluster")
	b.await(`text("#summary.problem") == "1 of 2 servers answering" && text("#servers [data-age]") == "did not answer,stopped" && all("#servers .problem").length == 1`)
	b.Servers[1].Start()
	b.await(`text("#summary") == "2 of 3 servers answering"`)
}

func TestBrowserSaysWhenAPageIsOutOfDate(t *testing.T) {
	cluster := newBrowser(t, testcluster.Config{}, "/-/cluster")
	log := cluster.window(home + "/log")
	both := func(condition string) {
		t.Helper()
		cluster.await(condition)
		log.await(condition)
	}
	const live = `text("#pulse") == "live" && trouble.hidden`
	both(live)
	cluster.Signal(syscall.SIGSTOP)
	both(`text("#pulse") == "reconnecting" && trouble.checkVisibility() && text("#trouble").includes("does not answer")`)
	cluster.Signal(syscall.SIGCONT)
	both(live)

	cluster.Fault("hang")
	both(`text("#trouble, .tag.trouble").includes("storage is unreachable")`)
}

func TestBrowserPlotsRefusedPushesApart(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, "/-/cluster")
	remote := func(g auth.Grant) string { return testcluster.WithToken(b.Remote("acme/web"), b.Mint(g)) }
	b.repo.Fails("403", "push", remote(auth.Grant{Access: auth.Read}), "main:other")
	refused := 1.0
	testcluster.Eventually(t, "refusals are plotted", func() bool {
		refused++
		b.repo.Fails("rejected", "push", remote(auth.Grant{RefPrefixes: []string{"refs/heads/mine/"}}), "main:other")
		shown, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.querySelector("figcaption .series1 b").textContent > 0`))
		return shown
	})
	b.await(`text("figure:first-child figcaption .series0") == "accepted 0" && !all("[aria-label='Push latency'] .series0")[0].getAttribute("d")`)
	for outcome, want := range map[string]float64{"accepted": 1, "refused": refused, "failed": 0} {
		if got := b.Metric("kedge_push_seconds_count", `outcome="`+outcome+`"`); got != want {
			t.Errorf("%v pushes were counted as %s, want %v", got, outcome, want)
		}
	}
}

func TestBrowserBehindTLSAndAProxy(t *testing.T) {
	findChromium(t)
	s := newSite(t, testcluster.Config{Servers: 2})
	proxy := s.proxy(nil)
	b := s.browse(proxy.URL, "/acme/web.git")
	b.await(fmt.Sprintf(`text(".document h1") == "Welcome" && text(".clone code") == %q`, proxy.URL+"/acme/web.git"))
	b.open("/")
	b.do(chromedp.SendKeys(".search input", "WE"))
	b.await(`location.search == "?prefix=WE" && text("#results td.grow") == "acme/web"`)
	b.open("/-/cluster")
	b.await(`text("#summary") == "2 of 2 servers answering"`)

	b.open(home + "/log")
	b.await(`text("#pulse") == "live"`)
	name := strings.Repeat("agent", 20) + "-7"
	b.repo.Git("push", testcluster.WithToken(b.Remote("acme/web"), b.Mint(auth.Grant{Subject: name})), "main:refs/heads/"+name)
	b.await(fmt.Sprintf(`text("#timeline li:first-child :is(b, .grow)") == %q`, name+","+name))
	b.await(`all("html, #timeline :is(b, .grow)").every(e => e.scrollWidth <= e.clientWidth)`)

	b.window("/acme/web").follow(".top form button")
	b.await(`all("#token").length == 1 && !all("#timeline").length`)
}

func TestBrowserReachesWhatAListLeavesOut(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home+"/log")
	b.repo.Git("update-index", "--chmod=+x", "binary")
	b.repo.Git("commit", "-m", "mode")
	b.push("main", "main:z")
	b.push("main:a", "main:b", "main:c", "main:d", "main:e", "main:f", "+main~1:z")
	b.await(`text("#timeline li:first-child p").startsWith("forcedz") && text("#timeline .more") == "and 1 more ref"`)
	b.follow("#timeline .more")
	b.await(`text("#timeline .grow") == "z,a,b,c,d,e,f"`)
	b.follow("#timeline p:last-child a.id")
	b.await(`text(".mode") == "file (100644) → executable (100755)"`)
}
