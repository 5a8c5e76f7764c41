package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

// Its client has asked for no position, so only the old value binds it, as in stock Git.
func TestLatePushToAURLThatAsksForNoPositionIsJudgedByItsOldValue(t *testing.T) {
	c := start(t, config{})
	remote := c.Servers[0].Remote("acme/web")
	r := seed(t, c, remote, files{"f": "1"})
	r.Git("push", remote+"/~", "main:topic")
	late := holdPost(t, c, r, ":topic")
	late.request = seal.ReplaceAll(late.request, []byte("/~/"))
	r.Git("push", remote+"/~", ":topic")
	r.Git("push", remote+"/~", "main:topic")
	late.sendOn(late.upstream)
	if r.Listed(remote)["refs/heads/topic"] != "" {
		t.Error("the push has not applied, though its old value is right")
	}
}

func TestCopyOfAMergeFromAForksTagLandsNoLaterCommit(t *testing.T) {
	c := start(t, config{})
	s := c.Servers[0]
	r := seed(t, c, s.Remote("acme/web"), files{"f": "1"})
	s.Do(http.MethodPost, "/api/v1/repos/acme/web/forks", c.Token, strings.NewReader(`{"name": "acme/fork"}`))
	_, repo := s.Do(http.MethodGet, "/api/v1/repos/acme/web", c.Token, nil)
	path := "/api/v1/repos/acme/web/merges?since=" + regexp.MustCompile(`"position": ?(\d+)`).FindStringSubmatch(repo)[1]
	for i, want := range []int{http.StatusCreated, http.StatusConflict} {
		r.Commit(files{fmt.Sprint(i): "x"})
		r.Git("tag", "-fam", "m", "v1")
		r.Git("push", "-f", s.Remote("acme/fork"), "v1")
		merge := strings.NewReader(`{"source": "v1", "source_repo": "acme/fork", "target": "main", "strategy": "squash"}`)
		if status, body := s.Do(http.MethodPost, path, c.Token, merge); status != want {
			t.Fatalf("copy %d gets %d %s, want %d", i, status, body, want)
		}
	}
}
