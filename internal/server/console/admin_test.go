package console_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

func TestAdministratorsSeeOnlyTheirOwnUsageAndHooks(t *testing.T) {
	s := newSite(t, testcluster.Config{Flags: []string{"--webhook-private"}})
	post := func(path, format string, args ...any) {
		t.Helper()
		if status, body := s.Do(http.MethodPost, "/api/v1/"+path, s.Token, strings.NewReader(fmt.Sprintf(format, args...))); status != http.StatusCreated {
			t.Fatal(body)
		}
	}
	for n := range 51 {
		post("repos", `{"name": "ann/r%d"}`, n)
	}
	for _, owner := range []string{"mine", "theirs"} { // They have no repositories, so nothing is posted.
		post("hooks", `{"repos": "%s/*", "url": "%s/healthz", "secret": "strictly confidential"}`, owner, s.URL)
	}
	const names = `class="grow">(?:<a[^>]*>)?([^<]+)`
	if found, pages := s.collect("/-/usage?repos=ann/*", names); len(slices.Compact(found)) != 51 || pages != 2 {
		t.Errorf("got %v on %d pages; want ann's 51 repositories on 2", found, pages)
	}
	if found := findAll(names, s.page("/-/usage?by=owner")); !slices.Equal(found, []string{"acme", "ann"}) {
		t.Errorf("the owners are %v; want acme and ann", found)
	}
	tenant := s.Mint(auth.Grant{Access: auth.Admin, Repos: []string{"acme/*", "mine/*"}})
	if _, page := s.visit(tenant, "/-/usage"); !slices.Equal(findAll(names, page), []string{"acme/web"}) {
		t.Errorf("want only acme/web in:\n%s", page)
	}
	if _, page := s.visit(tenant, "/-/hooks"); !slices.Equal(findAll(`(mine/\*|theirs|confidential)`, page), []string{"mine/*"}) {
		t.Errorf("want only the tenant's hook, and no secret, in:\n%s", page)
	}
	writer := s.Mint(auth.Grant{})
	for path, token := range map[string]string{"/-/usage": writer, "/-/hooks": writer, "/-/usage?repos=ann/*": tenant} {
		if status, _ := s.visit(token, path); status != http.StatusForbidden {
			t.Errorf("%s: status %d; want 403", path, status)
		}
	}
}
