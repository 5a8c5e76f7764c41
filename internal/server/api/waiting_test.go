package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/repo/browse"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// These tests hold each rule of landing against each way in which a landing can wait.

var gates = map[string]string{"queue": withQueue, "checks": strings.Replace(withQueue, `"queue": true, `, "", 1)}

// A gated is acme/web, an administrator, and an agent that may only land on main and has a clone.
type gated struct {
	caller
	c        *testcluster.Cluster
	settings string
	root     git.ID
	agent    caller
	work     *testcluster.Repo
}

func agentGrant(subject string) auth.Grant {
	return auth.Grant{Subject: subject, Repos: []string{"acme/web", "ann/web"}, Access: auth.Write, RefPrefixes: []string{"refs/for/main"}, View: subject}
}

// eachGate runs a test with each gate, which the test sets by [gated.shut].
func eachGate(t *testing.T, name string, test func(g gated)) {
	for gate, settings := range gates {
		t.Run(name+" "+gate, func(t *testing.T) {
			c, admins := start(t, 1)
			g := gated{caller: admins[0], c: c, settings: settings, root: admins[0].create().ID}
			g.agent = g.with(c.Mint(agentGrant("ann")))
			g.work = c.Clone(t, c.Servers[0].Remote("acme/web"))
			test(g)
		})
	}
}

func (g gated) shut() { g.ok("PATCH "+web+"/settings", g.settings) }

func (g gated) hasQueue() bool { return g.settings == withQueue }

// push returns all that Git says. Each has a token of its own, as an agent's would over time.
func (g gated) push(commit git.ID, options ...string) string {
	args := []string{"-c", "alias.say=!git push \"$@\" 2>&1; echo \"status $?\" #", "say"}
	for _, option := range options {
		args = append(args, "-o", option)
	}
	remote := testcluster.WithToken(g.server.Remote("acme/web"), g.c.Mint(agentGrant("ann")))
	return g.work.Git(append(args, remote, commit.String()+":refs/for/main")...)
}

func (c caller) waits() []browse.Wait { return get[Waits](c, "%s/merges", web).Waits }

// waitOf returns the last of the landings that wait with a commit.
func (c caller) waitOf(commit git.ID) (found Waiting) {
	c.Helper()
	for _, w := range c.waits() {
		if w.Commit == commit && w.Position > found.Position {
			found = Waiting{Position: w.Position, Source: w.Source}
		}
	}
	if found.Position == 0 {
		c.Fatalf("%s is not waiting", commit)
	}
	return found
}

// pass reports a success, whatever came before, unless the commit has been collected.
func (c caller) pass(commit git.ID) {
	since := get[Waits](c, "%s/merges", web).Position
	c.try(fmt.Sprintf("POST %s/checks?since=%d", web, since), fmt.Sprintf(`{"commit": "%s", "name": "ci", "state": "success"}`, commit))
}

// finish passes one landing and all candidates, until that landing has ended.
func (c caller) finish(w Waiting) (end browse.Wait) {
	tested := map[git.ID]bool{}
	testcluster.Eventually(c.T, "the landing ends", func() bool {
		for _, other := range c.waits() {
			for _, id := range []git.ID{other.Commit, other.Candidate} {
				if !id.IsZero() && !tested[id] && (other.Position == w.Position || id == other.Candidate) {
					tested[id] = true
					c.pass(id)
				}
			}
		}
		end = c.outcome(w)
		return end.State != ""
	})
	return end
}

func (c caller) has(path string) bool {
	status, _ := c.try("GET "+web+"/files/"+path, "")
	return status == http.StatusOK
}

// force moves a ref, or deletes it.
func (c caller) force(repo, ref string, to git.ID) {
	c.Helper()
	update := RefUpdate{Ref: ref, Old: get[RefAt](c, "%s/refs/%s", repo, ref).ID, New: to, Force: true, Delete: to.IsZero()}
	body, _ := json.Marshal(RefUpdates{Updates: []RefUpdate{update}, IdempotencyKey: fmt.Sprint(time.Now().UnixNano())})
	c.ok("POST "+repo+"/refs", string(body))
}

func TestAQuestionTellsHowAWaitHasEndedAndBeginsNothing(t *testing.T) {
	rewind := func(g gated) {
		g.ok("PATCH "+web+"/settings", gates["checks"])
		g.tell(g.root, "success")
		g.force(web, "main", g.root)
		g.shut()
	}
	for name, c := range map[string]struct {
		end  func(g gated, w Waiting, change git.ID)
		want string
	}{
		"cancelled": {func(g gated, w Waiting, _ git.ID) { g.ok("DELETE "+web+"/merges/"+w.Source, "") }, "was dropped: it was cancelled"},
		"failed":    {func(g gated, _ Waiting, change git.ID) { g.tell(change, "failure") }, "was dropped: a check has failed"},
		"rewritten": {func(g gated, _ Waiting, _ git.ID) { rewind(g) }, "was dropped: the target has been rewritten"},
		"taken out": {func(g gated, w Waiting, _ git.ID) { g.finish(w); rewind(g) }, "has since been taken out"},
	} {
		eachGate(t, name, func(g gated) {
			change := g.work.Commit(map[string]string{"change": "x"})
			g.commit("main", "ahead", "x")
			g.shut()
			contains(g.T, g.push(change, "wait"), "Not yet landed")
			w := g.waitOf(change)
			contains(g.T, g.push(change, "wait"), fmt.Sprintf("since position %d,", w.Position))
			c.end(g, w, change)
			g.pass(change)
			g.collect(web)
			loseEverything(g.c)
			again := fmt.Sprint("wait-again=", w.Position)
			for _, options := range [][]string{{"wait"}, {"wait", "strategy=squash"}, {"wait-again=1"}, {"wait", "dry-run"}} {
				said := g.push(change, options...)
				for _, part := range []string{c.want, "add -o " + again, "status 1"} {
					contains(g.T, said, part)
				}
			}
			equal(g.T, "main has it, or it waits", g.has("change") || len(g.waits()) > 0, false)

			g.try("POST "+web+"/checks", fmt.Sprintf(`{"commit": "%s", "name": "ci", "state": "pending"}`, change))
			contains(g.T, g.push(change, "wait", again), "Not yet landed")
			next := g.waitOf(change)
			for _, options := range [][]string{{"wait", again}, {"wait"}} {
				contains(g.T, g.push(change, options...), fmt.Sprintf("since position %d,", next.Position))
			}
			equal(g.T, "the new landing", g.finish(next).State, "landed")
			contains(g.T, g.push(change, "wait", again), "has already landed")
		})
	}
}

func TestAQuestionTellsOfALandingThatChangedNothing(t *testing.T) {
	for _, strategy := range []string{"strategy=squash", "strategy=rebase"} {
		eachGate(t, strategy, func(g gated) {
			change := g.work.Commit(map[string]string{"fix": "x"})
			g.commit("main", "fix", "x")
			g.shut()
			g.push(change, "wait", strategy)
			equal(g.T, "it changed nothing", g.finish(g.waitOf(change)).Unchanged, true)
			contains(g.T, g.push(change, "wait", strategy), "Nothing was changed")
			equal(g.T, "the landings that wait", len(g.waits()), 0)
		})
	}
}

func TestAnAgentWithAViewSeesItsOwnLandingAndNoOther(t *testing.T) {
	eachGate(t, "", func(g gated) {
		change := g.work.Commit(map[string]string{"change": "x"})
		g.shut()
		g.push(change, "wait")
		bob := g.with(g.c.Mint(agentGrant("bob")))
		equal(g.T, "the landings that ann and bob see", fmt.Sprint(len(g.agent.waits()), len(bob.waits())), "1 0")
		equal(g.T, "ann's, under another prefix", len(get[Waits](g.agent, "%s/merges?prefix=refs/heads/", web).Waits), 0)
		g.tell(change, "failure")
		for _, query := range []string{"", "?ref=main", "?ref=refs/waits/*"} {
			equal(g.T, "ann is told by events"+query, strings.Contains(g.agent.ok("GET "+web+"/events"+query, ""), `"dropped"`), true)
			equal(g.T, "bob is told by events"+query, strings.Contains(bob.ok("GET "+web+"/events"+query, ""), `"dropped"`), false)
		}
	})
}

func TestALandingOnABranchThatIsNotInUTF8CanBeNamed(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	work := c.Clone(t, c.Servers[0].Remote("acme/web"))
	branches := []string{"caf\xe8", "caf\xe9"}
	for _, branch := range branches {
		work.Git("push", "origin", "HEAD:refs/heads/"+branch)
	}
	a.ok("PATCH "+web+"/settings", `{"protections": [{"pattern": "caf*", "required_checks": [{"name": "ci"}]}]}`)
	work.Commit(map[string]string{"change": "x"})
	for _, branch := range branches {
		work.Git("push", "-o", "wait", "origin", "HEAD:refs/for/"+branch)
	}
	var targets []string
	for _, w := range a.waits() {
		targets = append(targets, strings.TrimPrefix(string(w.ExactTarget), "refs/heads/"))
		a.ok("DELETE "+web+"/merges/"+w.Source, "")
	}
	slices.Sort(targets)
	equal(t, "the targets", fmt.Sprint(targets), fmt.Sprint(branches))
}

func TestAForksChangeIsDroppedWithItsSource(t *testing.T) {
	const fork, fromFork = forkPath, `, "source_repo": "ann/web"`
	for name, withdraw := range map[string]func(g gated, change git.ID){
		"forced":  func(g gated, _ git.ID) { g.force(fork, "fix", g.root) },
		"deleted": func(g gated, _ git.ID) { g.force(fork, "fix", git.ID{}) },
		"put back": func(g gated, change git.ID) {
			g.force(fork, "fix", g.root)
			g.force(fork, "fix", change)
		},
		"fork deleted": func(g gated, _ git.ID) { g.ok("DELETE "+fork, "") },
		"replaced": func(g gated, _ git.ID) {
			g.force(fork, "fix", g.root)
			g.ok("POST "+fork+"/commits", commitBody("fix", "meant", "x"))
			meant := g.agent.enqueue("fix", fromFork)
			equal(g.T, "the landings that wait", len(g.waits()), 1)
			equal(g.T, "the later one", g.finish(meant).State, "landed")
		},
	} {
		eachGate(t, name, func(g gated) {
			g.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
			g.ok("POST "+fork+"/refs", creating("fix", g.root))
			change := call[Committed](g.caller, "POST "+fork+"/commits", commitBody("fix", "notes", "x")).ID
			g.commit("main", "ahead", "x")
			g.shut()
			g.agent = g.with(g.c.Mint(auth.Grant{Subject: "ann", Repos: []string{"acme/web", "ann/web"}, Access: auth.Write}))
			w := g.agent.enqueue("fix", fromFork)
			if g.hasQueue() {
				g.tell(change, "success")
				g.awaitCandidate(w)
			}
			withdraw(g, change)
			equal(g.T, "the outcome, and whether main has it", fmt.Sprint(g.finish(w).State, " ", g.has("notes")), "dropped false")
		})
	}
}

func TestAnUndoOfAWaitingChangeIsNotCalledLanded(t *testing.T) {
	for _, firstWaitsFirst := range []bool{true, false} {
		eachGate(t, fmt.Sprint(firstWaitsFirst), func(g gated) {
			first := g.work.Commit(map[string]string{"debug": "on"})
			g.work.Git("revert", "--no-edit", "HEAD")
			undo := g.work.ID("HEAD")
			g.work.Git("push", "origin", "HEAD:refs/heads/undo")
			g.shut()
			if firstWaitsFirst {
				g.push(first, "wait", "strategy=squash")
				g.tell(undo, "success")
				contains(g.T, g.push(undo, "wait", "strategy=squash"), "which is waiting to land")
				if !g.hasQueue() {
					contains(g.T, g.push(undo, "strategy=squash"), "which is waiting to land")
				}
				return
			}
			w := g.enqueue("undo", `, "strategy": "squash"`)
			g.push(first, "wait", "strategy=squash")
			if g.hasQueue() {
				g.tell(first, "success")
				g.awaitCandidate(g.waitOf(first))
			}
			g.tell(undo, "success")
			testcluster.Eventually(g.T, "the undo ends", func() bool { return g.outcome(w).State != "" })
			contains(g.T, g.outcome(w).Reason, "which is waiting to land")
		})
	}
}

func TestARevertEndsWhenAnotherOfItsCommitLands(t *testing.T) {
	eachGate(t, "", func(g gated) {
		feature := g.commit("main", "feature", "x").ID
		g.shut()
		revert := func(c caller, commit git.ID, message string) Waiting {
			return call[Waiting](c, reverts, revertOf(commit, fmt.Sprintf(`, "wait_for_checks": true, "message": %q`, message)))
		}
		stale := []Waiting{revert(g.agent, feature, "hangs"), revert(g.caller, feature, "hangs too")}
		undone := g.finish(revert(g.agent, feature, "lands")).New
		equal(g.T, "the change is brought back", g.finish(revert(g.agent, undone, "back")).State, "landed")
		for _, w := range stale {
			equal(g.T, "a stale revert changes nothing", g.finish(w).Unchanged, true)
		}
		equal(g.T, "main has the change", g.has("feature"), true)
	})
}

func TestOneStepOfAQueueLandsOneRevertOfACommit(t *testing.T) {
	c, admins := start(t, 1)
	a := admins[0]
	a.create()
	feature := a.commit("main", "feature", "x").ID
	work := c.Clone(t, c.Servers[0].Remote("acme/web"))
	// One change of the settings frees them all at once.
	a.ok("PATCH "+web+"/settings", strings.Replace(withQueue, `"ci"`, `"held"`, 1))
	revert := func(message string) Waiting {
		return call[Waiting](a, reverts, revertOf(feature, fmt.Sprintf(`, "wait_for_checks": true, "message": %q`, message)))
	}
	work.Git("fetch", "origin", revert("first").Source)
	work.Git("checkout", "-q", "FETCH_HEAD")
	work.Commit(map[string]string{"feature": "x"})
	work.Git("push", "origin", "HEAD:refs/heads/back")
	a.enqueue("back", "")
	revert("second")
	for _, w := range a.waits() {
		a.tell(w.Commit, "success")
	}
	a.ok("PATCH "+web+"/settings", withQueue)
	a.testUntilIdle()
	equal(t, "main has the change that was brought back", a.has("feature"), true)
}

func TestALandingWithNothingToDoNeedsNoChecks(t *testing.T) {
	eachGate(t, "", func(g gated) {
		feature := g.commit("main", "feature", "x").ID
		g.ok("POST "+web+"/refs", creating("old", feature))
		tip := call[Committed](g.caller, reverts, revertOf(feature, "")).ID
		g.shut()
		g.tell(tip, "failure")
		const keyed = `, "wait_for_checks": true, "idempotency_key": "k"`
		for _, w := range []Waiting{call[Waiting](g.agent, reverts, revertOf(feature, keyed)), g.enqueue("old", "")} {
			equal(g.T, "the answer says so", w.Unchanged, true)
			testcluster.Eventually(g.T, "the landing ends", func() bool { return g.outcome(w).State != "" })
			equal(g.T, "its end", fmt.Sprint(g.outcome(w).Unchanged, g.outcome(w).New), fmt.Sprint(true, tip))
		}
		equal(g.T, "a key's repeat says so", call[Waiting](g.agent, reverts, revertOf(feature, keyed)).Unchanged, true)
	})
}

func TestALandingIsDatedWhenItIsMade(t *testing.T) {
	eachGate(t, "", func(g gated) {
		const given = `, "committer": {"name": "ann", "email": "ann@example.com", "time": "2020-01-01T00:00:00Z"}`
		bad := g.commit("main", "bad", "x").ID
		orders := map[string]string{"merge": "", "squash": "", "rebase": "", "named": `, "author": {"name": "ann"}`, "dated": given}
		for name := range orders {
			g.commit(name, name, "x")
		}
		pushed := g.work.Commit(map[string]string{"pushed": "x"})
		ahead := g.commit("ahead", "ahead", "x").ID
		g.shut()
		waits := map[string]Waiting{"revert": call[Waiting](g.agent, reverts, revertOf(bad, `, "wait_for_checks": true`))}
		for name, more := range orders {
			if more == "" {
				more = fmt.Sprintf(`, "strategy": %q`, name)
			}
			waits[name] = g.enqueue(name, more)
		}
		g.push(pushed, "wait")
		waits["pushed"] = g.waitOf(pushed)
		asked := time.Now().Unix()
		testcluster.Eventually(g.T, "a second has passed", func() bool { return time.Now().Unix() > asked })
		equal(g.T, "main", g.finish(g.enqueue("ahead", "")).New, ahead)
		for name, w := range waits {
			dated := get[CommitAt](g.caller, "%s/commits/%s", web, g.finish(w).New).Committer.Time
			equal(g.T, name+" is dated after its request", dated.Unix() > asked, name != "dated")
		}
	})
}

func TestADryRunIsRefusedAsItsLandingIs(t *testing.T) {
	eachGate(t, "", func(g gated) {
		g.shut()
		for _, state := range []string{"pending", "failure", "success"} {
			for _, options := range [][]string{nil, {"wait"}} {
				g.work.Git("checkout", "-q", "--detach", g.root.String())
				change := g.work.Commit(map[string]string{fmt.Sprint(state, len(options)): "x"})
				g.work.Git("push", "-f", "origin", "HEAD:refs/heads/change")
				g.tell(change, state)
				_, dry, _ := strings.Cut(g.push(change, append(options, "dry-run")...), "refs/for/main")
				_, made, _ := strings.Cut(g.push(change, options...), "refs/for/main")
				equal(g.T, fmt.Sprint("the dry run's answer to ", state, options), dry, made)
			}
		}
	})
}

func TestASilentForkOrParentDropsNoChange(t *testing.T) {
	for _, silent := range []string{"parent", "fork"} {
		eachGate(t, silent, func(g gated) {
			// The parent has more records of landings than a fork of one branch copies.
			g.ok("PUT repos/old/web", fmt.Sprintf(`{"object_format": "%v"}`, g.root.Hash()))
			parent := g.server.Remote("old/web")
			g.work.Git("push", parent, "HEAD:refs/heads/main")
			g.work.Git("-c", "alias.many=!for i in $(seq 260); do git commit -q --allow-empty -m $i; done", "many")
			g.work.Commit(map[string]string{"squashed": "x"})
			g.work.Git("push", "-o", "strategy=squash", parent, "HEAD:refs/for/main")
			g.ok("DELETE "+web+"?free_name=true", "")
			g.ok("POST repos/old/web/forks", `{"name": "acme/web", "default_branch_only": true}`)
			g.ok("POST repos/old/web/forks", `{"name": "ann/web"}`)
			g.ok("POST repos/ann/web/refs", creating("fix", g.root))
			change := call[Committed](g.caller, "POST repos/ann/web/commits", commitBody("fix", "fix", "x")).ID
			g.shut()
			w := g.enqueue("fix", `, "source_repo": "ann/web"`)
			fault := g.c.Fault("error,key=index/" + map[string]string{"parent": "old", "fork": "ann"}[silent] + "/web")
			g.tell(change, "success")
			testcluster.Eventually(g.T, "the landing has been tried", func() bool {
				return strings.Contains(g.server.Log(), "cannot be read") || g.outcome(w).State != ""
			})
			fault.End()
			end := g.finish(w)
			equal(g.T, "the outcome", end.State+end.Reason, "landed")
		})
	}
}

func TestAnUndeleteEndsTheLandingsThatWereWaiting(t *testing.T) {
	eachGate(t, "", func(g gated) {
		change := g.work.Commit(map[string]string{"change": "x"})
		g.commit("main", "ahead", "x")
		g.commit("topic", "topic", "x")
		g.shut()
		g.push(change, "wait")
		waits := []Waiting{g.waitOf(change), g.enqueue("topic", "")}
		if g.hasQueue() {
			g.tell(change, "success")
			g.awaitCandidate(waits[0])
		}
		g.ok("DELETE "+web, "")
		g.ok("POST "+web+"/undelete", "{}")
		for range 2 {
			for _, w := range waits {
				equal(g.T, "why "+w.Source+" has ended", g.outcome(w).Reason, "the repository was deleted")
			}
			equal(g.T, "the refs", len(get[Refs](g.caller, "%s/refs?prefix=refs/", web).Refs), 2)
			equal(g.T, "the kept ref as it was", get[RefAt](g.caller, "%s/refs/%s?at=%d", web, waits[0].Source, waits[1].Position).ID, change)
			contains(g.T, g.push(change, "wait"), "was dropped: the repository was deleted")
			g.collect(web)
			loseEverything(g.c)
		}
	})
}
