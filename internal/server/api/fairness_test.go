package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// Before each run of CI ends, the agent withdraws one of its changes and adds it again.
func TestAnAgentThatKeepsCancellingStopsNoQueue(t *testing.T) {
	for _, changesItsName := range []bool{false, true} {
		t.Run(fmt.Sprint(changesItsName), func(t *testing.T) {
			c, admins := start(t, 1)
			a := admins[0]
			a.create()
			for _, name := range []string{"a", "b", "honest0", "honest1", "honest2"} {
				a.tell(a.commit(name, name, "x").ID, "success")
			}
			a.commit("main", "ahead", "x")
			a.ok("PATCH "+web+"/settings", withQueue)
			own, names := map[string]Waiting{}, 0
			add := func(name string) {
				if changesItsName {
					names++
				}
				agent := a.with(c.Mint(auth.Grant{Subject: fmt.Sprint("agent", names), Repos: []string{"acme/web"}, Access: auth.Write}))
				own[name] = agent.enqueue(name, `, "strategy": "squash"`)
			}
			add("a")
			add("b")
			for n := range 3 {
				honest, runs := a.enqueue(fmt.Sprint("honest", n), ""), 0
				for ; runs < 30 && a.outcome(honest).State == ""; runs++ {
					var first, candidate git.ID
					testcluster.Eventually(t, "there is a candidate", func() bool {
						first, candidate = a.firstCandidate(), git.ID{}
						for _, w := range a.waits() {
							if w.Position == honest.Position {
								candidate = w.Candidate
							}
						}
						return !first.IsZero()
					})
					tested := cmp.Or(candidate, first)
					files := a.ok(fmt.Sprintf("GET %s/tree?ref=%s", web, tested), "")
					if i := slices.IndexFunc([]string{"a", "b"}, func(name string) bool { return strings.Contains(files, `"`+name+`"`) }); i >= 0 {
						add([]string{"a", "b"}[i])
						continue
					}
					a.pass(tested)
					testcluster.Eventually(t, "main moves", func() bool { return a.value("main") == tested })
				}
				equal(t, fmt.Sprint("after ", runs, " runs, an honest change"), a.outcome(honest).State, "landed")
			}
		})
	}
}

// firstCandidate returns the one with the fewest files, or zero.
func (c caller) firstCandidate() (first git.ID) {
	fewest := math.MaxInt
	for _, w := range c.waits() {
		if w.Candidate.IsZero() {
			continue
		}
		if size := len(c.ok(fmt.Sprintf("GET %s/tree?ref=%s", web, w.Candidate), "")); size < fewest {
			first, fewest = w.Candidate, size
		}
	}
	return first
}

// Each server's writes fail in turn, so those of the repository's first-ranked one do.
func TestAQueueMovesWhileAServerCannotWrite(t *testing.T) {
	for broken := range 2 {
		t.Run(fmt.Sprint(broken), func(t *testing.T) {
			c, admins := start(t, 2)
			a := admins[1-broken]
			a.create()
			change := a.commit("change", "change", "x").ID
			a.ok("PATCH "+web+"/settings", withQueue)
			w := a.enqueue("change", "")
			c.Fault(fmt.Sprintf("error,ops=put+swap+delete,client=s%d", broken))
			equal(t, "main", a.finish(w).New, change)
		})
	}
}
