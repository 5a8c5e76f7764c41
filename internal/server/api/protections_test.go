package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A mover gives the branch v1 a new value: that of the branch next, unless the way makes its own commit.
type mover struct {
	caller
	admin     caller
	r         *testcluster.Repo
	old, next git.ID
}

func (m mover) push(args ...string) string {
	remote := testcluster.WithToken(m.server.Remote("acme/web"), m.token)
	_, err := m.r.Try(nil, append([]string{"push", remote}, args...)...)
	return fmt.Sprint(err)
}

func (m mover) ask(request, body string) string {
	_, answer := m.try(request, body)
	return answer
}

func (m mover) merge(strategy string) string {
	return m.ask("POST "+web+"/merges", fmt.Sprintf(`{"source": "next", "target": "v1", "strategy": %q}`, strategy))
}

func (m mover) edit() string {
	return m.ask("POST "+web+"/commits", commitBody("v1", "edited", "x"))
}

// waysToMove each return what the mover was told.
var waysToMove = map[string]func(mover) string{
	"push": func(m mover) string { return m.push("next:refs/heads/v1") },
	"refs": func(m mover) string { return m.ask(postRefs, forcing("v1", m.old, m.next)) },
	"restore": func(m mover) string {
		m.r.Git("update-ref", "refs/heads/v1", "next")
		return m.ask("PUT "+web+"/bundle", string(m.r.Pipe(nil, "bundle", "create", "-", "main", "next", "rival", "refs/heads/v1", "refs/tags/v1")))
	},
	"commit": mover.edit,
	"contended commit": func(m mover) string {
		m.admin.try("POST "+web+"/merges", `{"source": "rival", "target": "v1"}`)
		return m.edit()
	},
	"refs/for":     func(m mover) string { return m.push("next:refs/for/v1") },
	"merge":        func(m mover) string { return m.merge("merge") },
	"rebase":       func(m mover) string { return m.merge("rebase") },
	"squash":       func(m mover) string { return m.merge("squash") },
	"fast-forward": func(m mover) string { return m.merge("fast-forward") },
}

func TestProtectionsBindEveryWayToWriteABranch(t *testing.T) {
	const tag, branch = `{"pattern": "refs/tags/v1", `, `{"pattern": "v1", `
	const bots, noForce, landings = `"writers": ["bot"]}`, `"no_force": true}`, `"landings_only": true}`
	for _, test := range []struct {
		name, protections, allowed string
		landingsOnly, absent       bool
	}{
		{name: "tag's writers", protections: tag + bots, allowed: "bot admin"},
		{name: "tags not forced", protections: `{"pattern": "refs/tags/v*", ` + noForce, allowed: "admin"},
		{name: "tag takes landings", protections: tag + landings, allowed: "admin"},
		{name: "tag not deleted", protections: tag + `"no_delete": true}`, allowed: "agent bot admin"},
		{name: "branch's writers", protections: branch + bots, allowed: "bot"},
		{name: "branch takes landings", protections: branch + landings, allowed: "agent bot admin", landingsOnly: true},
		{name: "both", protections: tag + bots + "," + branch + noForce, allowed: "agent bot admin"},
		{name: "no branch beside the tag", protections: tag + bots, allowed: "bot", absent: true},
		{name: "no branch behind the tag", protections: branch + `"no_delete": false, ` + noForce, absent: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			c, admins := start(t, 1)
			a, r := admins[0], c.Init(t)
			remote, old := a.server.Remote("acme/web"), r.Commit(map[string]string{"f": "1"})
			r.Git("tag", "v1")
			r.Git("checkout", "-b", "rival")
			r.Commit(map[string]string{"rival": "1"})
			r.Git("checkout", "-b", "next", "main")
			next := r.Commit(map[string]string{"f": "2"})
			r.Git("push", remote, "main", "next", "rival", "refs/tags/v1")
			if test.absent {
				old = git.ID{}
			}
			tip := func() git.ID {
				if status, _ := a.try("GET "+web+"/refs/refs/heads/v1", ""); status == http.StatusNotFound {
					return git.ID{}
				}
				return a.value("refs/heads/v1")
			}
			at := git.ID{}
			reset := func() {
				if at != old {
					a.ok(protecting, `{"protections": []}`)
					a.ok(postRefs, forcing("v1", at, old))
				}
				a.ok(keeping, `{"protections": [`+test.protections+`]}`)
				at = old
			}
			reset()
			for who, access := range map[string]auth.Access{"agent": auth.Write, "bot": auth.Write, "admin": auth.Admin} {
				m := mover{a.with(c.Mint(auth.Grant{Subject: who, Repos: []string{"*"}, Access: access})), a, r, old, next}
				for way, move := range waysToMove {
					if way == "restore" && who != "admin" {
						continue
					}
					told, pushes := move(m), way == "push" || way == "refs" || way == "restore"
					at = tip()
					moved := at != old && at != r.ID("rival")
					want := slices.Contains(strings.Fields(test.allowed), who) && (!pushes || !test.landingsOnly)
					want = want && (!test.absent || pushes || strings.HasSuffix(way, "commit")) // No landing makes a branch.
					// A restore chooses every ref, so it may bring a protected branch with its namesake.
					want = want || (way == "restore" && test.name == "no branch behind the tag")
					if moved != want || (!moved && !test.absent && !strings.Contains(told, "protected")) {
						t.Errorf("%s, by %s: moved is %t, want %t: %s", who, way, moved, want, told)
					}
					if at != old && test.absent {
						a.ok(postRefs, fmt.Sprintf(`{"updates": [{"ref": "v1", "old": "%s", "delete": true}]}`, at), keyHeader, who+way)
						at = old
					} else if at != old {
						reset()
					}
				}
			}
		})
	}
}
