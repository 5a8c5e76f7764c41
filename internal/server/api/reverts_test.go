package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/gittest"
)

const reverts = "POST " + web + "/reverts"

func revertOf(commit git.ID, more string) string {
	return fmt.Sprintf(`{"commit": "%s", "target": "main"%s}`, commit, more)
}

func TestGeneratedRevertsAreGits(t *testing.T) {
	r, a, names := generate(t, func(g gittest.Generator, s *gittest.Script, name string) {
		tree := g.Tree("merge=union", "-merge", "binary", "merge=text")
		s.Commit(name, "", "", tree)
		changed := g.Change(tree, 2)
		s.Commit(name, "", "undone", changed)
		s.Commit(name, "", "", g.Change(changed, 4))
	})
	clean, refused := 0, 0
	for _, name := range names {
		r.Git("checkout", "-qf", "--detach", name)
		r.Git("clean", "-qffd")
		want := "a conflict"
		if _, err := r.Try(nil, "revert", "--no-commit", name+"^"); err == nil {
			want = r.Git("write-tree")
			clean++
		}
		r.Git("revert", "--quit")
		status, body := a.try(reverts, fmt.Sprintf(`{"commit": "%s", "target": %q, "dry_run": true}`, r.ID(name+"^"), name))
		var got Mergeable
		if status != http.StatusConflict {
			json.Unmarshal([]byte(body), &got)
			equal(t, name+": "+body, got.Tree.String(), want)
		} else if want != "a conflict" {
			refused++
		}
	}
	if clean < len(names)/3 || refused > 3+clean/20 {
		t.Errorf("Git reverted %d of %d, and %d of those were refused; want many, and at most 5%%", clean, len(names), refused)
	}
}

func TestRevertsOfLandings(t *testing.T) {
	c, admins := start(t, 2)
	a := admins[0]
	root := a.create()
	a.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "no_force": true, "landings_only": true}]}`)
	agent := admins[1].with(c.Mint(auth.Grant{Repos: []string{"acme/web"}, Access: auth.Write, RefPrefixes: []string{"refs/for/main"}}))
	tree := func(ref any) git.ID { return get[CommitAt](a, "%s/commits/%s", web, ref).Tree }
	for _, strategy := range []string{"fast-forward", "merge", "rebase", "squash"} {
		a.commit(strategy, strategy+"1", "x")
		source := a.commit(strategy, strategy+"2", "x")
		if strategy != "fast-forward" {
			a.commit("main", "before", strategy)
		}
		before := a.value("main")
		landed := call[Committed](a, merges, fmt.Sprintf(`{"source": %q, "target": "main", "strategy": %[1]q}`, strategy))
		for _, body := range []string{
			revertOf(landed.ID, `, "landing": true`), revertOf(source.ID, `, "landing": true`), revertOf(landed.ID, fmt.Sprintf(`, "base": "%s"`, before)),
		} {
			undone := call[Committed](agent, reverts, body)
			equal(t, strategy+" undone by "+body, tree("main"), tree(before))
			equal(t, "a repeat changes nothing", call[Committed](agent, reverts, body).NoChange, NoChange{Unchanged: true})
			agent.ok(reverts, revertOf(undone.ID, ""))
			equal(t, strategy+" brought back", tree("main"), tree(landed.ID))
		}
		if strategy == "merge" {
			clone := c.Clone(t, c.Servers[0].Remote("acme/web"))
			clone.Git("revert", "--no-edit", "-m1", landed.ID.String())
			got := get[CommitAt](a, "%s/commits/%s", web, call[Committed](agent, reverts, revertOf(landed.ID, "")).ID)
			equal(t, "a merge's revert", fmt.Sprint(got.Tree, " ", strings.TrimSpace(got.Message)), strings.TrimSpace(clone.Git("log", "-1", "--format=%T %B")))
		}
	}

	edit, side := a.commit("main", "README", "first\n"), a.commit("side", "side", "x")
	tip := a.commit("main", "README", "second\n")
	equal(t, "the paths", fmt.Sprint(agent.fails("conflict", reverts, revertOf(edit.ID, "")).Paths), "[README]")
	agent.fails("conflict", reverts, revertOf(root.ID, ""))
	agent.fails("refused", reverts, revertOf(side.ID, ""))
	agent.fails("refused", reverts, revertOf(side.ID, `, "landing": true`))
	agent.fails("refused", reverts, revertOf(edit.ID, fmt.Sprintf(`, "base": "%s"`, tip.ID)))
	agent.fails("invalid", reverts, `{"commit": "main", "target": "main"}`)
	agent.fails("forbidden", reverts, fmt.Sprintf(`{"commit": "%s", "target": "side"}`, side.ID))
	a.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "main", "required_checks": [{"name": "ci"}]}]}`)
	a.fails("protected", reverts, revertOf(tip.ID, ""))
	equal(t, "main after the refusals", a.value("main"), tip.ID)
}
