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

// The source has pulled main, so its first parent is the change, and its second is what others have landed.
func TestRevertOfAMergeKeepsWhatTheBranchHad(t *testing.T) {
	c, admins := start(t, 1)
	a, remote := admins[0], c.Servers[0].Remote("acme/web")
	a.create()
	work := c.Clone(t, remote)
	pulled := func(name string) (merge, before git.ID) {
		work.Git("fetch", "-q", remote, "main")
		work.Git("checkout", "-q", "--detach", "FETCH_HEAD")
		work.Commit(map[string]string{name: "bad"})
		before = a.commit("main", "beside "+name, "good").ID
		work.Git("pull", "-q", "--no-rebase", "--no-edit", remote, "main")
		return work.ID("HEAD"), before
	}
	tree := func(ref any) git.ID { return get[CommitAt](a, "%s/commits/%s", web, ref).Tree }
	for name, ref := range map[string]string{"landed": "refs/for/main", "pushed": "refs/heads/main"} {
		merge, before := pulled(name)
		work.Git("push", "-q", remote, "HEAD:"+ref)
		a.ok(reverts, revertOf(merge, ""))
		equal(t, "main after the revert of what was "+name, tree("main"), tree(before))
	}

	merge, before := pulled("buried")
	work.Commit(map[string]string{"later": "x"})
	work.Git("push", "-q", remote, "HEAD:refs/for/main")
	if said := a.fails("refused", reverts, revertOf(merge, "")).Message; !strings.Contains(said, before.String()) {
		t.Errorf("the refusal of a merge that main never moved to says %q; want its parents", said)
	}
	a.ok(reverts, revertOf(merge, fmt.Sprintf(`, "base": "%s"`, before)))
	work.Git("revert", "--no-edit", "-m2", merge.String())
	equal(t, "main after a revert with a base", tree("main"), work.ID("HEAD^{tree}"))

	// The branch was at neither parent.
	pulled("twice")
	work.Commit(map[string]string{"more": "x"})
	side := a.commit("side", "side", "x")
	work.Git("pull", "-q", "--no-rebase", "--no-edit", remote, "side")
	work.Git("push", "-q", remote, "HEAD:refs/for/main")
	equal(t, "the second parent", work.ID("HEAD^2"), side.ID)
	a.fails("refused", reverts, revertOf(work.ID("HEAD"), ""))

	// The branch is forced to the change, and then comes back to the merge from there.
	goAndReturn := func(merge git.ID) {
		work.Git("push", "-q", "--force", remote, merge.String()+"^:refs/heads/main")
		work.Git("push", "-q", remote, merge.String()+":refs/heads/main")
	}
	merge, before = pulled("restored")
	work.Git("push", "-q", remote, "HEAD:refs/for/main")
	goAndReturn(merge)
	a.ok(reverts, revertOf(merge, ""))
	equal(t, "main after the revert of what was restored", tree("main"), tree(before))
	merge, _ = pulled("buried and restored")
	work.Commit(map[string]string{"on top": "x"})
	work.Git("push", "-q", remote, "HEAD:refs/for/main")
	goAndReturn(merge)
	a.fails("refused", reverts, revertOf(merge, ""))

	merge, before = pulled("queued")
	a.ok("PATCH "+web+"/settings", withQueue)
	work.Git("push", "-q", "-o", "wait", remote, "HEAD:refs/for/main")
	a.testUntilIdle()
	equal(t, "what the queue has landed", a.value("main"), merge)
	a.ok(reverts, revertOf(merge, `, "wait_for_checks": true`))
	a.testUntilIdle()
	equal(t, "main after the revert of what was queued", tree("main"), tree(before))
}
