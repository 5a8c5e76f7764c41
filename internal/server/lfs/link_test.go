package lfs_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// Git LFS passes a link's headers on to whichever host a front redirects it to.
func TestHeaderOfALinkIsGoodOnlyForThatLink(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Config{Servers: 2})
	s, token := c.Servers[1], c.Mint(auth.Grant{Subject: "agent"})
	for _, repo := range []string{"acme/web", "acme/other"} {
		change(t, c, "PUT", repo)
		put(t, s, token, repo, "stored", http.StatusOK)
	}
	put(t, s, token, "acme/web", "another", http.StatusOK)
	headerFor := func(operation, content string) string {
		_, body := c.Servers[0].Do("POST", "/acme/web.git/info/lfs/objects/batch", token, batchOf(operation, content), "Content-Type", mediaType)
		var answer struct {
			Objects []struct {
				Actions map[string]struct{ Header map[string]string }
			}
		}
		if err := json.Unmarshal([]byte(body), &answer); err != nil || strings.Contains(body, token[len(token)-20:]) {
			t.Fatalf("the answer is %s, %v; want a link without the token", body, err)
		}
		return answer.Objects[0].Actions[operation].Header[auth.LinkHeader]
	}
	download, upload := headerFor("download", "stored"), headerFor("upload", "new")
	for _, r := range []struct {
		header, method, path string
		want                 int
	}{
		{upload, "PUT", pathOf("acme/web", "new"), http.StatusOK},
		{download, "GET", pathOf("acme/web", "stored"), http.StatusOK},
		{download, "HEAD", pathOf("acme/web", "stored"), http.StatusOK},
		{upload, "GET", pathOf("acme/web", "new"), http.StatusUnauthorized},
		{download, "PUT", pathOf("acme/web", "stored"), http.StatusUnauthorized},
		{download, "GET", pathOf("acme/web", "another"), http.StatusUnauthorized},
		{download, "GET", pathOf("acme/other", "stored"), http.StatusUnauthorized},
		{download, "GET", "/api/v1/repos/acme/web", http.StatusUnauthorized},
	} {
		if status, _ := s.Do(r.method, r.path, "", strings.NewReader("new"), auth.LinkHeader, r.header); status != r.want {
			t.Errorf("%s %s gets %d, want %d", r.method, r.path, status, r.want)
		}
	}
	admin(t, c, "token", "revoke", token)
	if status, _ := c.Servers[0].Do("GET", pathOf("acme/web", "stored"), "", nil, auth.LinkHeader, download); status != http.StatusUnauthorized {
		t.Errorf("the link of a revoked token gets %d", status)
	}
}
