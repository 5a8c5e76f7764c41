package console_test

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestLogsFilterFindsEveryNameAsItIsShown(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	for agent, ref := range map[string]string{"": "refs/tags/v1", "one": "refs/heads/v1", "two/sub": "refs/tags/v2", "three": "refs/notes/x"} {
		s.repo.Git("push", testcluster.WithToken(s.Remote("acme/web"), s.Mint(auth.Grant{Subject: "bob", Agent: agent})), "main:"+ref)
	}
	const refs, actors = `class="grow"[^>]*>([^<]+)`, `</span>\s*<b>([^<]+)`
	all := s.page(home + "/log")
	for parameter, pattern := range map[string]string{"of": refs, "by": actors} {
		names := findAll(pattern, all)
		if len(names) < 5 {
			t.Fatalf("the log has only %q", names)
		}
		for _, name := range names {
			page := s.page(home + "/log?" + parameter + "=" + url.QueryEscape(name))
			others := func(other string) bool { return other != name && (name != "bob" || !strings.HasPrefix(other, "bob (")) }
			got, want := findAll(pattern, page), slices.DeleteFunc(slices.Clone(names), others)
			if !slices.Equal(got, want) || strings.Contains(page, `id="nothing"`) {
				t.Errorf("%s=%s finds %q, want %q", parameter, name, got, want)
			}
		}
	}
	for query, want := range map[string]int{"of=v*": 3, "of=refs/tags/v1": 1, "of=v2&by=bob": 1, "of=v": 0, "by=bo": 0, "of=main&by=bob": 0} {
		page := s.page(home + "/log?" + query)
		if got := findAll(refs, page); len(got) != want || strings.Contains(page, "No change") != (want == 0) {
			t.Errorf("%s finds %q, want %d, or else a notice", query, got, want)
		}
	}
}

func TestBrowserTakesBackThatAFilterFindsNothing(t *testing.T) {
	b := newBrowser(t, testcluster.Config{}, home+"/log?of=v1")
	b.await(`text("#pulse") == "live" && text("#nothing code") == "v1"`)
	b.push("main:refs/tags/v1")
	b.await(`text("#timeline .grow") == "v1" && !all("#nothing").length`)
}
