package e2e

import (
	"fmt"
	"net/url"
	"testing"
)

// Git asks its helper only after a 401, and by then takes no redirect for its POST.
func TestPushWithACredentialHelperIsForTheRepositoryThatGitListed(t *testing.T) {
	c := start(t, config{Servers: 1})
	r := c.Init(t)
	r.Commit(files{"f": "1"})
	remote, err := url.Parse(beforePost(t, c, "acme/web", func(string, []byte) {
		for _, method := range []string{"PUT", "DELETE", "PUT"} {
			c.Servers[0].Do(method, "/api/v1/repos/acme/web", c.Token, nil)
		}
	}))
	if err != nil {
		t.Fatal(err)
	}
	remote.User = nil
	r.Fails("deleted", "-c", "http.extraHeader=Authorization: Bearer "+c.Token, "push", remote.String(), "main")

	helper := fmt.Sprintf(`credential.helper=!f() { echo username=x; echo password=%s; }; f`, c.Token)
	r.Fails("deleted", "-c", helper, "push", remote.String(), "main")
}
