package api

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/lab/e2e/testcluster"
)

// These changes start from any value of main, share a file, build on each other and pull main. So they conflict too.

// A drawnWait is a landing that waits, or has.
type drawnWait struct {
	Waiting
	drawnOrder
	way, state  string
	isWithdrawn bool
}

// A yard draws requests, and holds their answers against a referee.
type yard struct {
	referee
	gate    string
	random  *rand.Rand
	sources []git.ID
	all     []*drawnWait
	reports map[git.ID]string
	// asked has the last wait that Git began for each source.
	asked map[git.ID]wal.Position
	names int
}

func drawOne[T any](y *yard, some ...T) T { return some[y.random.IntN(len(some))] }

// drawLate prefers the last few.
func drawLate[T any](y *yard, some []T) T {
	return some[max(y.random.IntN(len(some)), len(some)-1-y.random.IntN(5))]
}

func (y *yard) name() string {
	y.names++
	return fmt.Sprint("n", y.names)
}

func (y *yard) waiting() []*drawnWait {
	return slices.DeleteFunc(slices.Clone(y.all), func(w *drawnWait) bool { return w.state != "waiting" })
}

func (y *yard) newSource() {
	from := drawLate(y, y.values)
	if waiting := y.waiting(); len(waiting) > 0 && y.random.IntN(4) == 0 {
		from = drawOne(y, waiting...).source
	} else if len(y.sources) > 0 && y.random.IntN(5) == 0 {
		from = drawLate(y, y.sources)
	}
	y.work.Git("checkout", "-qf", "--detach", from.String())
	for range drawOne(y, 1, 1, 2) {
		name := y.name()
		files := map[string]string{name: name + "\n"}
		if y.random.IntN(2) == 0 {
			rows := strings.Split(y.work.Git("show", "HEAD:rows"), "\n")
			rows[2*y.random.IntN(len(rows)/2)] = name
			files["rows"] = strings.Join(rows, "\n") + "\n"
		}
		y.sources = append(y.sources, y.work.Commit(files))
	}
	if y.random.IntN(4) == 0 && y.tryGit("merge", "--no-edit", y.tip().String()) {
		y.sources = append(y.sources, y.work.ID("HEAD"))
	}
	y.request(y.sources[len(y.sources)-1])
}

// request asks to land a source, in any way.
func (y *yard) request(source git.ID) {
	w := &drawnWait{way: drawOne(y, "git", "branch", "fork"), drawnOrder: drawnOrder{
		source: source, strategy: drawOne(y, "merge", "merge", "squash", "squash", "rebase", "rebase", "fast-forward"),
	}}
	waits := y.drawWaits() && !slices.ContainsFunc(y.waiting(), func(w *drawnWait) bool { return w.source == source })
	if !waits && y.gate == "checks" && y.random.IntN(4) > 0 {
		y.report(source, "success")
	}
	want, before := y.foretell(w.drawnOrder), y.tip()
	switch report := y.reports[source]; {
	case !waits && y.gate == "queue" && report == "success":
		want = foretold{refusal: "queue"}
	case !waits && y.gate != "open" && report != "success", report == "failure" && !want.isRepeat:
		want = foretold{refusal: "check"}
	}
	var got told
	if w.way == "git" {
		got = y.send(w, waits)
	} else {
		name, repo := y.name(), map[string]string{"branch": "acme/web", "fork": "ann/web"}[w.way]
		y.work.Git("push", y.server.Remote(repo), source.String()+":refs/heads/"+name)
		more := map[string]string{"fork": `, "source_repo": "ann/web"`}[w.way]
		got = y.post(merges, fmt.Sprintf(`{"source": %q, "target": "main", "strategy": %q, "wait_for_checks": %v%s}`, name, w.strategy, waits, more))
		w.branch = name
	}
	y.Logf("%s by %s, %s, waits = %v, on %s: %+v", source, w.way, w.strategy, waits, before, got)
	y.take(w, got, want, waits)
}

// foretell adds the one rule that rests on other waits.
func (y *yard) foretell(o drawnOrder) foretold {
	want := y.expect(o)
	if o.strategy == "squash" && want.commits == 0 && !want.tree.IsZero() {
		beneath := y.between(y.tip(), o.source)[1:]
		if slices.ContainsFunc(y.waiting(), func(w *drawnWait) bool { return slices.Contains(beneath, w.source) }) {
			return foretold{refusal: "which is waiting to land"}
		}
	}
	return want
}

func (y *yard) drawWaits() bool {
	return y.random.IntN(10) < map[string]int{"open": 2, "checks": 5, "queue": 9}[y.gate]
}

// send pushes a landing.
func (y *yard) send(w *drawnWait, waits bool) (got told) {
	options := []string{"strategy=" + w.strategy}
	if last := y.asked[w.source]; waits && last != 0 {
		options = append(options, fmt.Sprint("wait-again=", last))
	} else if waits {
		options = append(options, "wait")
	}
	said := y.push(w.source, options...)
	got.Unchanged = strings.Contains(said, "Nothing was changed")
	_, as, _ := strings.Cut(said, " as ")
	id, _ := git.ParseID(as[:min(len(as), len(w.source.String()))])
	switch {
	case !strings.HasSuffix(said, "status 0"):
		got.refusal = said
	case got.Unchanged:
		got.ID, got.LandedAs = y.tip(), id
	case !waits:
		got.ID = id
	default: // It may be over already.
		for _, e := range get[Events](y.caller, "%s/events?limit=1000", web).Events {
			for _, begun := range e.Waits {
				if begun.Commit == w.source && begun.Position > got.Position {
					got.Position, got.Source = begun.Position, begun.Source
				}
			}
		}
		y.asked[w.source] = got.Position
	}
	return got
}

func (y *yard) post(request, body string) (got told) {
	if status, answer := y.try(request, body); status >= http.StatusInternalServerError {
		y.Fatal(answer)
	} else if status >= http.StatusBadRequest {
		got.refusal = answer
	} else if err := json.Unmarshal([]byte(answer), &got); err != nil {
		y.Fatal(err)
	}
	return got
}

// take holds the answer to a request against what was foretold.
func (y *yard) take(w *drawnWait, got told, want foretold, waits bool) {
	if !waits || got.Source == "" || want.refusal != "" {
		y.hold(w.drawnOrder, got, want)
		y.endOthers(w, got)
		return
	}
	w.Waiting, w.state = Waiting{Position: got.Position, Source: got.Source}, "waiting"
	y.all = append(y.all, w)
	equal(y.T, "the answer says that it has landed", got.Unchanged, want.isRepeat)
	if w.way == "revert" && !got.Unchanged {
		y.work.Git("fetch", "-q", "origin", y.value("main").String(), y.commitOf(w).String())
		w.source = y.commitOf(w)
		equal(y.T, "the revert's tree", y.work.ID(w.source.String()+"^{tree}"), want.tree)
	}
	switch {
	case got.Unchanged:
		testcluster.Eventually(y.T, "it ends", func() bool { return y.outcome(w.Waiting).State != "" })
		w.state = "landed"
	case y.gate == "open" || y.reports[w.source] == "success":
		y.settle(w)
	}
}

func (y *yard) commitOf(w *drawnWait) git.ID {
	for _, e := range get[Events](y.caller, "%s/events?ref=%s&after=%d", web, w.Source, w.Position-1).Events {
		if len(e.Waits) > 0 {
			return e.Waits[0].Commit
		}
	}
	return git.ID{}
}

// settle lets a landing that waits have its turn.
func (y *yard) settle(w *drawnWait) {
	want := y.foretell(w.drawnOrder)
	if w.isWithdrawn {
		want = foretold{refusal: "source"}
	}
	end := y.finish(w.Waiting)
	y.Logf("the wait at %d: %+v", w.Position, end)
	if y.gate != "open" {
		y.reports[w.source] = "success"
	}
	got := told{ID: end.New, refusal: end.Reason, NoChange: NoChange{Unchanged: end.Unchanged, LandedAs: want.landedAs}}
	y.hold(w.drawnOrder, got, want)
	w.state = end.State
	y.endOthers(w, got)
}

// endOthers ends the waits whose work a landing has done: reverts of the same landing, and commits beneath its source.
func (y *yard) endOthers(w *drawnWait, got told) {
	for _, other := range y.waiting() {
		if got.refusal != "" || got.Unchanged {
			return
		}
		isBeneath := w.way != "revert" && slices.Contains(y.between(y.values[len(y.values)-2], w.source), other.source)
		if isBeneath || (w.way == "revert" && other.undoes == w.undoes) {
			other.state = "landed"
		}
	}
}

func (y *yard) report(commit git.ID, state string) {
	if y.gate == "open" {
		return
	}
	y.work.Git("push", "-f", "origin", commit.String()+":refs/heads/for-ci")
	if state == "success" {
		y.pass(commit)
	} else {
		y.tell(commit, state)
	}
	y.reports[commit] = state
	for _, w := range y.waiting() {
		if w.source == commit && state == "success" {
			y.settle(w)
		} else if w.source == commit {
			w.state = "dropped"
		}
	}
}

func (y *yard) revert() {
	named := drawLate(y, y.landings).after
	w, waits := &drawnWait{way: "revert", drawnOrder: drawnOrder{strategy: "rebase", undoes: y.landingOf(named)}}, y.drawWaits()
	want := y.expectRevert(w.undoes)
	if want.refusal == "" && !waits && y.gate != "open" {
		if want.isRepeat {
			return // Its source is then main, whose checks may be anything.
		}
		want = foretold{refusal: "check"}
	}
	got := y.post(reverts, revertOf(named, fmt.Sprintf(`, "landing": true, "wait_for_checks": %v, "message": %q`, waits, y.name())))
	y.Logf("revert of %+v, waits = %v: %+v", w.undoes, waits, got)
	y.take(w, got, want, waits)
}

// undoByHand lands what a waiting revert would, made with Git, and may then bring the change back.
func (y *yard) undoByHand(revert *drawnWait) {
	y.work.Git("checkout", "-qf", "--detach", y.tip().String())
	if !y.tryGit("cherry-pick", "-x", revert.source.String()) {
		return
	}
	if y.random.IntN(4) > 0 {
		y.work.Git("revert", "--no-edit", "HEAD")
		y.work.Commit(map[string]string{y.name(): y.name() + "\n"})
	}
	source := y.work.ID("HEAD")
	y.sources = append(y.sources, source)
	y.request(source)
	y.report(source, "success")
	y.report(revert.source, "success")
}

func (y *yard) disturb(w *drawnWait) {
	switch n := y.random.IntN(3); {
	case n == 0 && w.way == "branch":
		y.force(web, w.branch, y.root)
		w.state = "dropped"
	case n == 0 && w.way == "fork" && !w.isWithdrawn:
		y.force(forkPath, w.branch, y.root)
		w.isWithdrawn = true
	case n == 1:
		y.report(w.source, "failure")
	default:
		y.ok("DELETE "+web+"/merges/"+w.Source, "")
		w.state = "dropped"
	}
}

// rewind forces main back to one of its values.
func (y *yard) rewind() {
	y.values = y.values[:max(1, len(y.values)-1-y.random.IntN(3))]
	y.Logf("rewind to %s", y.tip())
	y.report(y.tip(), "success")
	if y.hasQueue() {
		y.ok("PATCH "+web+"/settings", gates["checks"])
		defer y.shut()
	}
	y.force(web, "main", y.tip())
	for _, w := range y.waiting() {
		w.state = "dropped"
	}
}

func (y *yard) step() {
	switch n, waiting := y.random.IntN(20), y.waiting(); {
	case n < 1 && len(y.values) > 2 && !slices.ContainsFunc(waiting, func(w *drawnWait) bool { return slices.Contains(y.values, w.source) }):
		y.rewind()
	case n < 5 && len(y.landings) > 0:
		y.revert()
	case n < 9 && len(y.sources) > 0:
		y.request(drawLate(y, y.sources))
	case n < 13 && len(waiting) > 0:
		y.report(drawOne(y, waiting...).source, "success")
	case n < 15 && len(waiting) > 0:
		y.disturb(drawOne(y, waiting...))
	case n < 17 && len(waiting) > 0 && waiting[len(waiting)-1].way == "revert":
		y.undoByHand(waiting[len(waiting)-1])
	default:
		y.newSource()
	}
	states := map[wal.Position]string{}
	for _, e := range get[Events](y.caller, "%s/events?limit=1000", web).Events {
		for _, w := range e.Waits {
			states[w.Position] = w.State
		}
	}
	for _, w := range y.all {
		equal(y.T, fmt.Sprintf("the state of %+v", *w), states[w.Position], w.state)
	}
	equal(y.T, "the landings that have waited", len(states), len(y.all))
	equal(y.T, "main", y.value("main"), y.tip())
}

func TestDrawnLandingsByEveryWayAgreeWithAModelAndGit(t *testing.T) {
	for i, gate := range []string{"open", "checks", "queue"} {
		for seed := uint64(2 * i); seed < uint64(2*i+2); seed++ {
			t.Run(fmt.Sprint(gate, " ", seed), func(t *testing.T) {
				c, admins := start(t, 1)
				g := gated{caller: admins[0], c: c, settings: cmp.Or(gates[gate], "{}"), root: admins[0].create().ID}
				var rows strings.Builder
				for row := range 12 {
					fmt.Fprintln(&rows, "row", row)
				}
				first := g.commit("main", "rows", rows.String()).ID
				g.work = c.Clone(t, c.Servers[0].Remote("acme/web"))
				g.work.Env = append(g.work.Env, "GIT_COMMITTER_DATE=") // Git's walks go wrong if a commit is older than its parent.
				g.ok("POST "+web+"/forks", `{"name": "ann/web"}`)
				g.shut()
				y := &yard{
					referee: referee{gated: g, values: []git.ID{first}, copies: map[git.ID][]pastLanding{}},
					gate:    gate, random: rand.New(rand.NewPCG(seed, 1)), reports: map[git.ID]string{}, asked: map[git.ID]wal.Position{},
				}
				for step := 0; step < 70 && !t.Failed(); step++ {
					y.step()
				}
			})
		}
	}
}
