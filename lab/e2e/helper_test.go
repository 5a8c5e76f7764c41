package e2e

import (
	"errors"
	"fmt"
	"net/url"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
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

	var wrong error
	helper := fmt.Sprintf(`credential.helper=!f() { echo username=x; echo password=%s; }; f`, c.Token)
	if _, err := r.Try(nil, "-c", helper, "push", remote.String(), "main"); err == nil {
		wrong = errors.New("the push has gone to the next repository of the name")
	}
	knownbug.Shows(t, "helper-push-has-no-position", wrong)
}
