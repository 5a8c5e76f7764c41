package api

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// A drawnChange adds or reverts one file of its own, so no two conflict.
type drawnChange struct {
	file, way, strategy string
	// commit is zero for a revert, which undoes the landing whose result is undoes.
	commit, undoes git.ID
	wait           Waiting
	// state is what the model says: waiting, landed or dropped. A withdrawn one is to be dropped at its turn.
	state     string
	withdrawn bool
	landedAs  git.ID
}

// A model is what main must have, given the answers so far.
type model struct {
	gated
	random  *rand.Rand
	changes []*drawnChange
	files   map[string]bool
}

const forkPath = "repos/ann/web"

func (m *model) pick(among func(*drawnChange) bool) *drawnChange {
	some := slices.DeleteFunc(slices.Clone(m.changes), func(c *drawnChange) bool { return !among(c) })
	if len(some) == 0 {
		return nil
	}
	return some[m.random.IntN(len(some))]
}

func (m *model) add() {
	c := &drawnChange{
		file: fmt.Sprint("change", len(m.changes)), state: "waiting",
		way: []string{"git", "branch", "fork"}[m.random.IntN(3)], strategy: []string{"merge", "squash", "rebase"}[m.random.IntN(3)],
	}
	m.changes = append(m.changes, c)
	m.work.Git("checkout", "-q", "--detach", m.root.String())
	c.commit = m.work.Commit(map[string]string{c.file: c.file})
	switch order := fmt.Sprintf(`, "strategy": %q`, c.strategy); c.way {
	case "git":
		contains(m.T, m.push(c.commit, "wait", "strategy="+c.strategy), "Not yet landed")
		c.wait = m.waitOf(c.commit)
	case "branch":
		m.work.Git("push", "origin", "HEAD:refs/heads/"+c.file)
		c.wait = m.enqueue(c.file, order)
	default:
		m.work.Git("push", m.server.Remote("ann/web"), "HEAD:refs/heads/"+c.file)
		c.wait = m.enqueue(c.file, order+`, "source_repo": "ann/web"`)
	}
}

func (m *model) revert(of *drawnChange) {
	c := &drawnChange{file: of.file, way: "revert", undoes: of.landedAs, state: "waiting"}
	more := fmt.Sprintf(`, "landing": true, "wait_for_checks": true, "message": "revert %d"`, len(m.changes))
	c.wait = call[Waiting](m.agent, reverts, revertOf(c.undoes, more))
	equal(m.T, "a revert has nothing to undo", c.wait.Unchanged, !m.files[c.file])
	m.changes = append(m.changes, c)
	if c.wait.Unchanged {
		c.state = "landed"
		testcluster.Eventually(m.T, "it ends", func() bool { return m.outcome(c.wait).State != "" })
	}
}

// land passes a change, and holds the tip against the merge that stock Git makes.
func (m *model) land(c *drawnChange) {
	before := m.value("main")
	end := m.finish(c.wait)
	c.state, c.landedAs = "landed", end.New
	if c.withdrawn {
		c.state = "dropped"
		return
	}
	m.work.Git("fetch", "-q", "origin", "main")
	if c.way != "revert" {
		m.files[c.file] = true
		equal(m.T, "the tree of "+c.file, m.work.Git("rev-parse", end.New.String()+"^{tree}"), m.work.Git("merge-tree", "--write-tree", before.String(), c.commit.String()))
		return
	}
	delete(m.files, c.file)
	for _, other := range m.changes {
		if other.undoes == c.undoes && other.state == "waiting" {
			other.state = "landed"
		}
	}
}

func (m *model) drop(c *drawnChange) {
	switch n := m.random.IntN(3); {
	case n == 0 && c.way == "branch":
		m.force(web, c.file, m.root)
	case n == 0 && c.way == "fork" && !c.withdrawn:
		m.force(forkPath, c.file, m.root)
		c.withdrawn = true
		return
	case n == 1 && c.way != "revert":
		m.tell(c.commit, "failure")
		m.pass(c.commit)
	default:
		m.ok("DELETE "+web+"/merges/"+c.wait.Source, "")
	}
	c.state = "dropped"
}

func (m *model) ask(c *drawnChange) {
	said := m.push(c.commit, "wait", "strategy="+c.strategy)
	contains(m.T, said, map[string]string{"waiting": fmt.Sprintf("since position %d,", c.wait.Position), "landed": "has already landed", "dropped": "was dropped"}[c.state])
	if c.state == "dropped" && m.random.IntN(2) == 0 && !m.Failed() {
		m.tell(c.commit, "pending")
		m.push(c.commit, "strategy="+c.strategy, fmt.Sprint("wait-again=", c.wait.Position))
		c.wait, c.state = m.waitOf(c.commit), "waiting"
	}
}

func (m *model) check() {
	states, waiting := map[wal.Position]string{}, 0
	for _, e := range get[Events](m.caller, "%s/events?limit=1000", web).Events {
		for _, w := range e.Waits {
			states[w.Position] = w.State
		}
	}
	for _, c := range m.changes {
		equal(m.T, fmt.Sprintf("the state of %+v", *c), states[c.wait.Position], c.state)
		waiting += strings.Count(c.state, "waiting")
	}
	equal(m.T, "the landings that wait", len(m.waits()), waiting)
	m.work.Git("fetch", "-q", "origin", "main")
	equal(m.T, "main's files", m.work.Git("ls-tree", "--name-only", "FETCH_HEAD"), strings.Join(slices.Sorted(maps.Keys(m.files)), "\n"))
}

func TestDrawnLandingsAgreeWithAModelAndGit(t *testing.T) {
	waits := func(c *drawnChange) bool { return c.state == "waiting" }
	for seed := range uint64(3) {
		eachGate(t, fmt.Sprint("seed ", seed), func(g gated) {
			m := &model{gated: g, random: rand.New(rand.NewPCG(seed, 0)), files: map[string]bool{"README": true}}
			g.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
			g.shut()
			moves := []struct {
				among func(*drawnChange) bool
				make  func(*drawnChange)
			}{
				{waits, m.land},
				{waits, m.drop},
				{func(c *drawnChange) bool { return c.way == "git" }, m.ask},
				{func(c *drawnChange) bool { return c.way != "revert" && c.state == "landed" }, m.revert},
			}
			for step := 0; step < 60 && !g.Failed(); step++ {
				n := m.random.IntN(len(moves) + 1)
				if n == len(moves) || len(m.changes) == 0 {
					m.add()
				} else if c := m.pick(moves[n].among); c != nil {
					moves[n].make(c)
				}
				m.check()
			}
		})
	}
}
