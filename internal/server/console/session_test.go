package console_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func (s *site) signIn(token, next string, headers ...string) *http.Response {
	form := url.Values{"token": {token}, "next": {next}}.Encode()
	return s.send(http.MethodPost, "/-/sign-in", form, append(headers, "Content-Type", "application/x-www-form-urlencoded")...)
}

func TestSigningIn(t *testing.T) {
	s := newSite(t, testcluster.Config{TLS: true})
	cookies := s.signIn(" "+s.Token+"\n", "").Cookies()
	if len(cookies) != 1 {
		t.Fatalf("cookies: %v", cookies)
	}
	if c := cookies[0]; c.Value != s.Token || !c.HttpOnly || !c.Secure || c.SameSite != http.SameSiteLaxMode || c.Path != "/-/" {
		t.Errorf("cookie: %v", c)
	}
	for name, refused := range map[string]*http.Response{
		"a bad token":             s.signIn(s.Token+"x", ""),
		"no token":                s.signIn("", "", "Cookie", cookies[0].String()),
		"another site":            s.signIn(s.Token, "", "Sec-Fetch-Site", "cross-site"),
		"another port":            s.signIn(s.Token, "", "Sec-Fetch-Site", "same-site"),
		"an old browser":          s.signIn(s.Token, "", "Origin", "https://example.com"),
		"signing out from afar":   s.send(http.MethodPost, "/-/sign-out", "", "Sec-Fetch-Site", "cross-site"),
		"signing out with a link": s.send(http.MethodGet, "/-/sign-out", ""),
	} {
		if refused.StatusCode < 400 || len(refused.Cookies()) > 0 {
			t.Errorf("%s: status %d, cookies %v", name, refused.StatusCode, refused.Cookies())
		}
	}
	for next, want := range map[string]string{
		home + "?path=a": home + "?path=a", "https://example.com/-/x": "/-/x",
		"//example.com": "/-/", `/-/../\example.com`: "/-/", "/-/../api/v1/repos": "/-/", ":": "/-/",
	} {
		if got := s.signIn(s.Token, next).Header.Get("Location"); got != want {
			t.Errorf("next=%q leads to %q", next, got)
		}
	}
	for _, path := range []string{"/api/v1/repos/acme/web", "/acme/web.git/info/refs?service=git-upload-pack"} {
		if status, _ := s.visit(s.Token, path); status != http.StatusUnauthorized {
			t.Errorf("%s with the cookie: status %d", path, status)
		}
	}
}

func TestTokensDecideWhatIsSeen(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	pages := []string{"", "?path=src/main.go", "/raw?path=binary", "/branches", "/tags", "/commits", "/commits/" + s.commit, "/log", "/log/live"}
	reader := s.Mint(auth.Grant{Repos: []string{"acme/web"}, Access: auth.Read})
	outsider := s.Mint(auth.Grant{Repos: []string{"other/*"}, Access: auth.Admin})
	expired := s.Mint(auth.Grant{Expires: time.Now().Add(-time.Hour)})
	expect := func(who, token string, want int, paths ...string) {
		t.Helper()
		for _, path := range paths {
			if response := s.send(http.MethodGet, path, "", "Authorization", "Bearer "+token); response.StatusCode != want {
				t.Errorf("%s at %s: status %d, want %d", who, path, response.StatusCode, want)
			}
		}
	}
	for _, page := range pages {
		expect("reader", reader, http.StatusOK, home+page)
		expect("stranger", "", http.StatusUnauthorized, home+page)
		expect("expired", expired, http.StatusUnauthorized, home+page)
		expect("outsider", outsider, http.StatusForbidden, home+page)
		for _, token := range []string{"", outsider} {
			_, render := s.visit(token, home+page)
			if _, absent := s.visit(token, "/-/repos/acme/none"+page); strings.ReplaceAll(absent, "acme/none", "acme/web") != render {
				t.Errorf("%s tells whether a repository exists", page)
			}
		}
	}
	expect("stranger", "", http.StatusUnauthorized, "/-/", "/-/cluster", "/-/cluster/report")
	expect("admin of some", outsider, http.StatusForbidden, "/-/cluster", "/-/cluster/report")
	expect("admin of some refs", s.Mint(auth.Grant{Access: auth.Admin, RefPrefixes: []string{"refs/heads/a/"}}), http.StatusForbidden, "/-/cluster", "/-/cluster/report")
	expect("admin of a view", s.Mint(auth.Grant{Access: auth.Admin, View: "a/"}), http.StatusForbidden, "/-/cluster", "/-/cluster/report")
	expect("writer of all", s.Mint(auth.Grant{}), http.StatusForbidden, "/-/cluster", "/-/cluster/report")
	expect("operator", s.Token, http.StatusOK, "/-/cluster", "/-/cluster/report")
	expect("operator", s.Token, http.StatusForbidden, "/-/repos/_kedge/revocations")
	for token, want := range map[string]bool{reader: true, outsider: false} {
		if _, list := s.visit(token, "/-/"); strings.Contains(list, "acme/web") != want {
			t.Errorf("listed is not %v:\n%s", want, list)
		}
	}
	for _, page := range []string{"/branches", "/tags", "/log"} {
		if _, body := s.visit(s.Mint(auth.Grant{View: "agent/"}), home+page); strings.Contains(body, "pwned") {
			t.Errorf("%s shows a ref outside the token's view", page)
		}
	}
	s.setPublic("true")
	for _, page := range pages {
		expect("stranger, when public", "", http.StatusOK, home+page)
	}
}

func TestLiveTimelineEndsWithAccess(t *testing.T) {
	s := newSite(t, testcluster.Config{})
	s.setPublic("true")
	token := s.Mint(auth.Grant{ID: "to-revoke"})
	watchers := map[string]string{"stranger": "", "revoked": token}
	live := findAll(`data-live="([^"]+)"`, s.page(home+"/log"))[0]
	for who, token := range watchers {
		if status, _ := s.visit(token, live); status != http.StatusOK {
			t.Fatalf("%s: status %d", who, status)
		}
	}

	s.setPublic("false")
	if status, body := s.Do(http.MethodPost, "/api/v1/tokens/revoke", token, strings.NewReader(`{"token":"`+token+`"}`)); status >= 300 {
		t.Fatal(body)
	}
	s.push("main:refs/heads/secret")
	for who, token := range watchers {
		if status, body := s.visit(token, live); status != http.StatusUnauthorized || strings.Contains(body, "secret") {
			t.Errorf("%s was sent %d, %s", who, status, body)
		}
	}
	if !strings.Contains(s.page(live), "secret") {
		t.Error("the operator was not sent the push")
	}
}
