package console_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// The tests of this file show bugs that are open. Each moves to its subject's file once its bug is fixed.

func TestCommitOfABranchIsNotShownAsYetToLandOnIt(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	s.repo.Commit(map[string]string{"later": "1"})
	s.push("main")
	s.call(http.MethodPatch, "/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]}`)
	page := s.page(home + "/commits/" + s.commit)
	isPending := strings.Contains(page, "To land on main") && strings.Contains(page, ">pending<")
	knownbug.ShowsIf(t, "console-calls-a-landed-commit-pending", isPending, "the parent of main's tip is yet to land on main")
}

func TestLogsFilterFindsATagByItsName(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	s.push("main:refs/tags/v1")
	const event = "data-position="
	if !strings.Contains(s.page(home+"/log?of=refs/tags/v1"), event) {
		t.Fatal("the tag's full name finds nothing")
	}
	knownbug.ShowsIf(t, "console-misleads", !strings.Contains(s.page(home+"/log?of=v1"), event), "the name that the log shows finds nothing")
}

func TestBrowserOnAPhoneShowsTheLogsTimes(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home+"/log")
	b.await(`all("#timeline time").length > 0 && all("#timeline time").every(e => e.checkVisibility())`)
	b.do(chromedp.EmulateViewport(380, 800))
	b.await(`innerWidth < 720`)
	hidden, err := chromedp.Run(b.ctx, chromedp.Evaluate[int](`[...document.querySelectorAll("#timeline time")].filter(e => !e.checkVisibility()).length`))
	if err != nil {
		t.Fatal(err)
	}
	knownbug.ShowsIf(t, "console-on-a-phone", hidden > 0, fmt.Sprint(hidden, " events have no time"))
}
