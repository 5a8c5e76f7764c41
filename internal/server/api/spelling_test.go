package api

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"testing"

	"kedge.dev/kedge/internal/auth"
)

func TestNoWayCreatesASecondSpelling(t *testing.T) {
	const why = "differs only in case"
	c, admins := start(t, 2)
	r, a, other := c.Init(t), admins[1], c.Servers[1]
	r.Commit(map[string]string{"f": "1"})
	a.ok("PUT repos/old/gone", "")
	a.ok("DELETE repos/old/gone", "")
	for _, pair := range [][2]string{{"acme/web", "Acme/Web"}, {"acme/API", "acme/api"}, {"acme/App", "acme/APP"}} {
		first, second := pair[0], pair[1]
		r.Git("push", c.Servers[0].Remote(first), "main")
		a.collect("repos/" + strings.ToLower(first))
		r.Fails(why+" from that of "+first, "push", other.Remote(second), "main")
		a.fails("exists", "PUT repos/"+second, "")
		for _, route := range []string{"repos", "repos/" + first + "/forks", "repos/old/gone/undelete"} {
			a.fails("exists", "POST "+route, fmt.Sprintf(`{"name": %q}`, second))
		}
		_, uploaded := other.Do("PUT", fmt.Sprintf("/%s.git/info/lfs/objects/%x", second, sha256.Sum256([]byte("x"))), c.Token, strings.NewReader("x"))
		imported, err := c.Kedge("import", second, r.Dir, "--server", other.URL, "--token", c.Token)
		for _, answer := range []string{uploaded, fmt.Sprint(imported, err)} {
			if !strings.Contains(answer, why) {
				t.Errorf("%s: want a refusal for its case, got %s", second, answer)
			}
		}
		narrow := a.with(c.Mint(auth.Grant{Repos: []string{second}, Access: auth.Write}))
		if e := narrow.fails("exists", "PUT repos/"+second, ""); strings.Contains(e.Message, first) {
			t.Errorf("a token that may not read %s was told its name", first)
		}
		a.fails("not_found", "GET repos/"+second, "")

		a.ok("DELETE repos/"+first, "")
		a.ok("POST repos/"+first+"/undelete", fmt.Sprintf(`{"name": %q}`, second))
		a.fails("exists", "POST repos/"+first+"/undelete", "")
		a.ok("DELETE repos/"+second, "")
		r.Git("push", c.Servers[0].Remote(first), "main")
	}
	a.fails("forbidden", "PUT repos/_Kedge/x", "")
}

func TestOneOfRacingSpellingsWins(t *testing.T) {
	_, admins := start(t, 3)
	for round := range 40 {
		var racers sync.WaitGroup
		owner := fmt.Sprint("o", round/2) // Every second round meets the claim of a deleted repository.
		for i, name := range []string{"Web", "WEB", "weB", "web"}[:3+round/20] {
			racers.Go(func() { admins[(round+i)%3].try("PUT repos/"+owner+"/"+name, "") })
		}
		racers.Wait()
		made := get[Repos](admins[0], "repos?owner=%s", owner).Repos
		if len(made) != 1 {
			t.Fatalf("round %d: want one repository, got %v", round, made)
		}
		admins[0].ok("DELETE repos/"+string(made[0].Name), "")
	}
}
