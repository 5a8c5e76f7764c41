package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
)

// postAs posts once, as a client that has given up, and so follows no redirect.
func postAs(t *testing.T, c *cluster, agent, path, kind, body string) string {
	request := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: kedge\r\nUser-Agent: %s\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s",
		path, agent, c.Token, kind, len(body), body)
	return heldPost{request: []byte(request)}.sendOn(dial(t, c.Servers[0]))
}

// postAndFollow posts as Go's own client does.
func postAndFollow(t *testing.T, c *cluster, path, kind, body string) (int, string) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Servers[0].URL+path, strings.NewReader(body))
	request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "Content-Type": {kind}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(answer)
}

func TestPushWithNoPositionAppliesOnlyIfItsClientStillWaits(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Commit(files{"f": "2"})
	r.Git("push", remote, "main", "main~:refs/heads/topic")
	r.Git("push", remote, ":topic")
	creation := pushBody(nil, fmt.Sprint(zero, " ", r.ID("main"), " refs/heads/topic"))
	const path = "/acme/web.git/git-receive-pack"
	checkSays(t, postAs(t, c, "Go-http-client/1.1", path, pushType, string(creation)), "follow this redirect")
	for _, agent := range []string{"curl/8.0", "node"} {
		checkSays(t, postAs(t, c, agent, path, pushType, string(creation)), "ng refs/heads/topic")
	}
	checkRef(t, r, remote, "refs/heads/topic", "")
	_, answer := postAndFollow(t, c, path, pushType, string(creation))
	checkSays(t, answer, "ok refs/heads/topic")

	t.Log("a copy of it does not apply, though its client waits")
	r.Git("push", remote, ":topic")
	_, answer = postAndFollow(t, c, path, pushType, string(creation))
	checkSays(t, answer, "ng refs/heads/topic this could be a late copy")
}

func TestUndatedDeletionAppliesOnlyIfItsClientStillWaits(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Commit(files{"f": "2"})
	for _, value := range []string{"main", "main~", "main"} {
		r.Git("push", "-f", remote, value+":refs/heads/topic")
	}
	const path = "/api/v1/repos/acme/web/refs"
	deletion := fmt.Sprintf(`{"updates": [{"ref": "topic", "old": "%s", "delete": true}]}`, r.ID("main"))
	checkSays(t, postAs(t, c, "Go-http-client/1.1", path, "application/json", deletion), "could be a late copy")
	for _, want := range []int{http.StatusOK, http.StatusConflict} { // The second may be a copy of the first.
		checkRef(t, r, remote, "refs/heads/topic", "main")
		if status, answer := postAndFollow(t, c, path, "application/json", deletion); status != want {
			t.Errorf("the deletion gets %d %s; want %d", status, answer, want)
		}
		r.Git("push", remote, "main:topic")
	}
}

func TestOldValueShowsThatAPushIsNotForADeletedRepository(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	remote := s.Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	for i := range 3 {
		r.Commit(files{"g": fmt.Sprint(i)})
	}
	r.Git("push", remote, "main~2:main")
	s.Do(http.MethodDelete, "/api/v1/repos/acme/web", c.Token, nil)
	r.Git("push", remote, "main:other")
	s.Do(http.MethodPost, "/api/v1/repos/acme/web/gc", c.Token, nil)
	for _, step := range [][2]string{{"main~3", "late copy"}, {"main~2", "late copy"}, {"main~", "ok refs/heads/main"}} {
		r.Git("push", remote, step[0]+":refs/heads/main")
		checkSays(t, postPush(s, c.Token, "acme/web", pushBody(nil, fmt.Sprint(r.ID(step[0]), " ", r.ID("main"), " refs/heads/main"))), step[1])
	}
	checkSays(t, postPush(s, c.Token, "acme/web", pushBody(nil, fmt.Sprint(zero, " ", r.ID("main"), " refs/heads/new"))), "late copy")
}
