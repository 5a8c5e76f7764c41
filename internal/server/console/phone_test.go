package console_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/console"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// layoutFaults is a script that lists the text which is hidden, clipped, or squeezed into a narrow column. It is not
// clipped if it can be scrolled to within its own box, or if it ends in an ellipsis and is a link to the whole.
const layoutFaults = `{
	const faults = [], walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
	if (document.documentElement.scrollWidth > document.documentElement.clientWidth) faults.push("the page is wider than the screen");
	while (walker.nextNode()) {
		const node = walker.currentNode, text = node.data.trim(), range = document.createRange();
		if (!text || node.parentElement.closest("[hidden], noscript, script, svg, thead")) continue;
		range.selectNodeContents(node);
		const box = range.getBoundingClientRect(), lines = new Set([...range.getClientRects()].map(r => r.top)).size;
		const report = fault => faults.push(fault + ": " + node.parentElement.outerHTML.slice(0, 100));
		if (!node.parentElement.checkVisibility()) report("hidden");
		if (lines > 2 && box.width < 90) report("squeezed");
		for (let e = node.parentElement; e; e = e.parentElement) {
			const style = getComputedStyle(e), frame = e.getBoundingClientRect();
			if (style.overflowX == "auto" || (style.textOverflow == "ellipsis" && e.href)) break;
			if (style.overflowX != "visible" && (box.right > frame.right + 1 || box.left < frame.left - 1)) report("clipped");
		}
	}
	[...new Set(faults)].slice(0, 8)
}`

func TestBrowserFitsEveryPageToTheScreen(t *testing.T) {
	b := newBrowser(t, testcluster.Config{Flags: []string{"--webhook-private"}}, home)
	long := func(word string) string { return strings.Repeat(word, 90/len(word)) }
	branch, target, check, path := "agent/"+long("branch"), "release/"+long("target"), long("check"), long("folder")+"/"+long("file")+".md"
	actor := b.Mint(auth.Grant{Subject: long("subject"), Agent: long("agent"), Access: auth.Admin})
	remote := testcluster.WithToken(b.Remote("acme/web"), actor)
	commit := func(files map[string]string) string {
		b.repo.Commit(files)
		b.repo.Git("commit", "--amend", "--author", long("Author")+" <a@example.com>", "-m", "fix: a subject of many words "+long("subject")+"\n\n"+long("body "))
		return b.repo.ID("HEAD").String()
	}
	landed := commit(map[string]string{path: "# " + long("title") + "\n", "code.go": long("code") + "\n"})
	b.repo.Git("push", remote, "main", "main:refs/heads/"+target, "main:refs/tags/"+long("tag"))
	b.repo.Git("mv", "code.go", long("renamed")+".go")
	b.repo.Git("update-index", "--chmod=+x", long("renamed")+".go")
	os.Chmod(b.repo.Dir+"/"+long("renamed")+".go", 0o755)
	id := commit(map[string]string{path: long("changed") + "\n"})
	b.repo.Git("push", remote, "main:refs/heads/"+branch)
	b.call(http.MethodPatch, "/settings", fmt.Sprintf(`{"protections": [{"pattern": "release/*", "required_checks": [{"name": %q, "reporters": [%q]}, {"name": "lint"}]}]}`,
		check, long("subject")))
	for route, body := range map[string]string{
		"/repos/acme/web/checks": fmt.Sprintf(`{"commit": %q, "name": %q, "state": "pending"}`, id, check),
		"/repos/acme/web/merges": fmt.Sprintf(`{"source": %q, "target": %q, "wait_for_checks": true}`, branch, target),
		"/repos/acme/web/forks":  fmt.Sprintf(`{"name": "acme/%s"}`, long("name")),
		"/hooks":                 fmt.Sprintf(`{"repos": "unused/*", "url": "%s/healthz?%s", "ref": "refs/heads/%s", "secret": "strictly confidential"}`, b.URL, long("hook"), branch),
	} {
		if status, answer := b.Do(http.MethodPost, "/api/v1"+route, actor, strings.NewReader(body)); status >= http.StatusMultipleChoices {
			t.Fatal(route, answer)
		}
	}
	b.open("/-/sign-in")
	b.do(chromedp.SendKeys("#token", actor))
	b.follow("button.main")

	const repo = "repos/{owner}/{name}"
	file := home + "?path=" + url.QueryEscape(path)
	pages := map[string][]string{
		"{$}": {"/-/"}, "sign-in": {"/-/sign-in"}, "usage": {"/-/usage"}, "hooks": {"/-/hooks"}, "cluster": {"/-/cluster"}, "": {home + "?ref=" + long("none")},
		repo:                   {home, "/-/repos/acme/" + long("name"), home + "?ref=" + branch, home + "?path=" + long("folder"), file, file + "&blame=1", file + "&source=1"},
		repo + "/branches":     {home + "/branches"},
		repo + "/tags":         {home + "/tags"},
		repo + "/commits":      {home + "/commits?ref=" + branch},
		repo + "/commits/{id}": {home + "/commits/" + id + "?target=" + target, home + "/commits/" + landed + "?target=" + target},
		repo + "/compare":      {home + "/compare?source=" + branch + "&target=" + target},
		repo + "/landings":     {home + "/landings"},
		repo + "/log":          {home + "/log", home + "/log?of=" + long("none")},
	}
	notPages := []string{"static/{file}", "cluster/report", repo + "/raw", repo + "/log/live"}
	for _, route := range console.Routes() {
		route, isPage := strings.CutPrefix(route, "GET "+console.Prefix)
		if isPage && pages[route] == nil && !slices.Contains(notPages, route) {
			t.Errorf("no page of the route %s is tried", route)
		}
	}
	for _, paths := range pages {
		for _, path := range paths {
			b.open(path)
			b.await(`!all("#servers").length || all("#servers tr").length`)
			for _, width := range []int64{320, 820, 1280} {
				b.do(chromedp.EmulateViewport(width, 800))
				b.await(fmt.Sprint("innerWidth == ", width, ` && all("figure svg").every(e => e.getBoundingClientRect().right <= innerWidth)`))
				faults, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](layoutFaults))
				if err != nil || len(faults) > 0 {
					t.Errorf("%.60s at %d px: %v\n%s", path, width, err, strings.Join(faults, "\n"))
				}
			}
		}
	}
}
