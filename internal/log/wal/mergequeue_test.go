package wal

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

// A platform is agents, CI and servers around one queue, with a fake clock. A commit is the changes that it has.
type platform struct {
	story
	now time.Duration
	// tops has the last change of each commit, and the commit that has the others.
	tops    map[git.ID]top
	changes []queuedChange
	byWait  map[Position]int
	// running has the runs of CI in the order in which they end.
	running []run
	runs    int
	// seen is the position of the last event that CI and the agents have read.
	seen Position
}

type top struct {
	change int
	on     git.ID
	fails  bool
}

type queuedChange struct {
	// It fails if it is bad, or beside one of its foes.
	bad          bool
	foes         []int
	begun, ended time.Duration
	outcome      string
}

type run struct {
	commit git.ID
	ends   time.Duration
}

const runTime = 10 * time.Second

func queueOn(s *State) Entry {
	e := gateOf(s, RequiredCheck{Name: "test"})
	e.Configure.Settings.Protections[0].Queue = true
	return e
}

func newPlatform(t *testing.T) *platform {
	p := &platform{story: newStory(t), tops: map[git.ID]top{}, byWait: map[Position]int{}}
	p.log(pushOf(set(main, none, valueA)), Accepted)
	p.log(queueOn(p.State), Accepted)
	return p
}

func (p *platform) merge(on git.ID, change int) git.ID {
	sum := sha256.Sum256(fmt.Append(nil, on, " ", change))
	id := hashtest.ID(sum[:16]...)
	c := p.changes[change]
	fails := c.bad || p.tops[on].fails
	for t, ok := p.tops[on]; ok && len(c.foes) > 0; t, ok = p.tops[t.on] {
		fails = fails || slices.Contains(c.foes, t.change)
	}
	p.tops[id] = top{change, on, fails}
	return id
}

func (p *platform) tip() git.ID {
	ref, _, _ := p.Refs.Get(main)
	return ref.ID
}

func (p *platform) passes(commit git.ID) bool { return !p.tops[commit].fails }

func (p *platform) submit(bad bool, foe int) {
	n := len(p.changes)
	p.changes = append(p.changes, queuedChange{bad: bad, begun: p.now})
	if foe >= 0 {
		p.changes[n].foes, p.changes[foe].foes = []int{foe}, append(p.changes[foe].foes, n)
	}
	commit := p.merge(none, n)
	begin := waitOf(KeptRef(main, commit, "ann"), commit).BeginWait
	p.byWait[p.log(Entry{Push: &Push{Updates: []Update{{Name: begin.Wait.Source, New: commit}}, Wait: begin}}, Accepted).Position] = n
}

// nextStep is what a server would propose, or nil.
func (p *platform) nextStep() *Entry {
	q, _ := p.QueueOf(main)
	k, branch := &QueueStep{}, Update{Name: main, Old: p.tip(), New: p.tip()}
	switch move := q.Next(); {
	case q.HasCulprits():
		for commit := range q.Culprits() {
			k.Blamed = append(k.Blamed, commit)
		}
	case move.Land > 0:
		for _, m := range q.Passed(move.Land) {
			k.Landed = append(k.Landed, QueuedLanding{Position: m.Position})
			branch.New = m.New
		}
	case move.Build:
		k.Onto = q.Tail(branch.Old)
		last := k.Onto
		for _, w := range must(p.Waits().Free(main, MaxMembers)) {
			last = p.merge(last, p.byWait[w.Position])
			k.Added = append(k.Added, Member{Position: w.Position, New: last})
		}
	case move.Tidy:
	case p.Gate.WaitCounts.Spent > 0:
		return p.prepared(Entry{Push: &Push{Updates: must(p.Waits().Spent(1000)), DeletesSpent: true}})
	default:
		return nil
	}
	return p.prepared(Entry{Push: &Push{Updates: append([]Update{branch}, must(p.CandidateUpdates(q.After(k, branch.New)))...), Queue: k}})
}

// read follows the feed, and holds the queue to its promises.
func (p *platform) read() {
	events := p.Events()
	first, _ := slices.BinarySearchFunc(events, p.seen+1, func(e Event, at Position) int { return int(e.Position) - int(at) })
	for _, e := range events[first:] {
		for _, u := range e.Updates {
			if u.Name == main && !u.Old.IsZero() && !p.passes(u.New) {
				p.Fatalf("position %d gives main a commit that fails", e.Position)
			}
			if u.Name != main && !u.New.IsZero() {
				p.running = append(p.running, run{u.New, p.now + runTime})
				p.runs++
			}
		}
		for _, w := range e.Waits {
			c := &p.changes[p.byWait[w.Position]]
			if w.Reason == "" && w.New.IsZero() {
				continue
			} else if c.outcome != "" {
				p.Fatalf("position %d ends a change again", e.Position)
			}
			if c.ended, c.outcome = p.now, w.Reason; w.Reason == "" {
				c.outcome = "landed"
			}
		}
	}
	p.seen = p.Position
}

func (p *platform) finishRun(i int) {
	commit, state := p.running[i].commit, CheckFailure
	p.running = slices.Delete(p.running, i, i+1)
	if p.passes(commit) {
		state = CheckSuccess
	}
	p.log(reportOf("ci", commit, "test", state), Accepted)
}

// tick passes the time that a server takes for one step.
func (p *platform) tick() {
	p.now += 200 * time.Millisecond
	for len(p.running) > 0 && p.running[0].ends <= p.now {
		p.finishRun(0)
	}
	if e := p.nextStep(); e != nil {
		p.lands(e, Accepted)
	}
	p.read()
}

// drain checks that every change ends, that main has those that landed and no other, and that nothing is left behind.
func (p *platform) drain() {
	p.Helper()
	for p.read(); len(p.running) > 0 || p.HasReadyLandings(); {
		p.tick()
	}
	times := map[int]int{}
	for t, ok := p.tops[p.tip()]; ok; t, ok = p.tops[t.on] {
		times[t.change]++
	}
	for i, c := range p.changes {
		if want := map[bool]int{true: 1}[c.outcome == "landed"]; c.outcome == "" || times[i] != want {
			p.Fatalf("change %d has the outcome %q, and main has it %d times", i, c.outcome, times[i])
		}
		if strings.HasPrefix(c.outcome, "a check") && !c.bad && c.foes == nil {
			p.Fatalf("change %d is innocent, and was dropped: %s", i, c.outcome)
		}
	}
	p.wantRefs(map[string]git.ID{main: p.tip()})
	for row := range p.Refs.Rows("", "") {
		if row.Key[:1] != checkRows && row.Key[:1] != endRows {
			p.Fatalf("the row %q is left", row.Key)
		}
	}
	if p.Gate.Queues != nil || p.Gate.WaitCounts != (WaitCounts{Marker: "marker"}) {
		p.Fatalf("an idle repository has %+v", p.Gate)
	}
}

// One change in a hundred fails alone, and one in a thousand beside another.
func TestAQueueKeepsUpWithFiftyChangesASecond(t *testing.T) {
	t.Parallel()
	const changes = 15_000
	p, random := newPlatform(t), rand.New(rand.NewPCG(1, 0))
	for len(p.changes) < changes {
		for range 10 {
			foe := -1
			if random.IntN(1000) == 0 {
				foe = len(p.changes) - 1 - random.IntN(100)
			}
			p.submit(random.IntN(100) == 0, foe)
		}
		p.tick()
	}
	p.drain()
	var waits []time.Duration
	outcomes := map[string]int{}
	for _, c := range p.changes {
		outcomes[c.outcome[:min(len(c.outcome), 23)]]++
		if c.outcome == "landed" {
			waits = append(waits, c.ended-c.begun)
		}
	}
	slices.Sort(waits)
	runs, median, p99 := float64(p.runs)/changes, waits[len(waits)/2], waits[len(waits)*99/100]
	t.Logf("%v; %.3f runs of CI for each change; a change waits %v, and %v at p99", outcomes, runs, median, p99)
	if runs > 1.1 || median > 6*runTime || p99 > 15*runTime || len(outcomes) != 3 {
		t.Error("want both kinds of failure, at most 1.1 runs for each change, and no growing backlog")
	}
}

// Steps are late or repeated, CI answers in any order, and people interfere.
func TestAQueueKeepsItsPromisesInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		p, random := newPlatform(t), rand.New(rand.NewPCG(seed, 1))
		var late []*Entry
		for range 600 {
			switch n := random.IntN(100); {
			case n < 25 && len(p.changes) < 200:
				foe := -1
				if random.IntN(8) == 0 && len(p.changes) > 0 {
					foe = random.IntN(len(p.changes))
				}
				p.submit(random.IntN(10) == 0, foe)
			case n < 60 && len(p.running) > 0:
				p.finishRun(random.IntN(len(p.running)))
			case n < 80:
				if e := p.nextStep(); e != nil {
					late = append(late, e)
				}
			case n < 96 && len(late) > 0:
				e := *late[max(0, len(late)-1-random.IntN(3))]
				must(0, e.validate())
				must(p.Apply(p.prepared(e)))
			case n == 96 && len(p.changes) > 0:
				w := must(p.Waits().At(main, slices.Sorted(maps.Keys(p.byWait))[random.IntN(len(p.changes))]))
				must(p.Apply(p.prepared(Entry{DropWait: &DropWait{Source: w.Source, Position: w.Position, Reason: "cancelled"}})))
			case n == 97:
				for ref := range p.Refs.Scan(CandidatePrefix, "") {
					p.log(pushOf(set(ref.Name, ref.ID, none)), Accepted)
					break
				}
			case n == 98:
				p.log(queueOn(p.State), Accepted)
			case n == 99:
				b := fakeBucket{}
				p.State = b.restore(b.checkpoint(p.State))
			}
			p.read()
		}
		p.drain()
	}
}

func TestOnlyATestedCandidateMovesABranchWithAQueue(t *testing.T) {
	p := newPlatform(t)
	for range 2 {
		p.submit(false, -1)
	}
	p.read()
	p.finishRun(0)
	p.finishRun(0)
	p.lands(p.nextStep(), Accepted)
	q, _ := p.QueueOf(main)
	members, source := q.Chain[0].Members, p.merge(none, 0)
	landing := func(members Members) Entry {
		k := &QueueStep{}
		for _, m := range members {
			k.Landed = append(k.Landed, QueuedLanding{Position: m.Position})
		}
		return Entry{Push: &Push{Updates: []Update{set(main, valueA, members.Commit())}, Queue: k}}
	}
	p.log(landing(members), ChecksPending)
	p.log(reportOf("ci", members[0].New, "test", CheckSuccess), Accepted)
	p.log(landing(members[:1]), Outdated)
	p.log(landing(Members{{Position: members[0].Position, New: source}}), Outdated)

	p.log(pushOf(set(main, valueA, source)), Queued)
	p.log(pushOf(set(main, valueA, none)), Queued)
	p.log(restoreOf(p.State, map[string]git.ID{main: source}, nil), Queued)
	stacked := p.landing("ann", Accepted, valueC)
	stacked.Source = source
	p.log(stackOf(valueA, valueC, stacked), Outdated)
	for _, name := range []string{"refs/queue", CandidateRef(main, source)} {
		p.log(pushOf(set(name, none, source)), Queued)
	}

	p.log(reportOf("ci", members.Commit(), "test", CheckSuccess), Accepted)
	late := p.nextStep()
	p.log(reportOf("ci", members.Commit(), "test", CheckPending), Accepted)
	p.lands(late, ChecksPending)
	p.log(reportOf("ci", members.Commit(), "test", CheckSuccess), Accepted)
	p.log(landing(members), Accepted)
	p.log(landing(members), Moved)

	for _, e := range []Entry{queueOn(p.State), landing(members)} {
		e.Format = Format8
		if e.validate() == nil {
			t.Errorf("%+v passes for an entry of format 8", e)
		}
	}
}

func TestChangesGoOnWaitingWhenTheQueueIsTurnedOffAndOn(t *testing.T) {
	p := newPlatform(t)
	p.submit(false, -1)
	p.read()
	p.finishRun(0)
	p.lands(p.nextStep(), Accepted)
	p.log(gateOf(p.State, RequiredCheck{Name: "test"}), Accepted)
	p.wantWaits(1, 1)
	p.log(queueOn(p.State), Accepted)
	p.wantWaits(1, 0)
	p.drain()

	p.submit(false, -1)
	closed := queueOn(p.State)
	closed.Configure.Settings.Protections[0].Writers = []string{"bob"}
	p.log(closed, Accepted)
	p.drain()
	if got := p.changes[0].outcome + ", " + p.changes[1].outcome; got != "landed, "+ProtectedFromWriter.String() {
		t.Errorf("the outcomes are: %s", got)
	}
}

// A rescue may have lost all the rows and settings that the entries rest on.
func TestAQueuesEntriesCanBeBelieved(t *testing.T) {
	p := newPlatform(t)
	p.submit(false, -1)
	p.read()
	p.finishRun(0)
	build := p.nextStep()
	p.lands(build, Accepted)
	p.read()
	p.finishRun(0)
	kept := waitOf(KeptRef(main, valueB, "ann"), valueB).BeginWait
	kept.Marker = ""

	lost := newStory(t)
	lost.log(pushOf(set(main, none, valueA)), Accepted)
	for _, push := range []*Push{{Updates: []Update{set(kept.Wait.Source, none, valueB)}, Wait: kept}, build.Push, p.nextStep().Push} {
		push.Believe()
		lost.log(Entry{Push: push}, Accepted)
	}
	if got := refsOf(lost.State); got[main] != build.Push.Queue.Added.Commit() || got[kept.Wait.Source] != valueB {
		t.Errorf("the refs are %v", got)
	}
}

// Changes 0 and 3 fail only together. The first round of the search clears changes 0 and 1.
func TestASearchEndsIfAChangeBeneathItsSuspectsIsCancelled(t *testing.T) {
	for _, cancels := range []bool{true, false} {
		p := newPlatform(t)
		for n := range 8 {
			p.submit(false, map[bool]int{true: 0, false: -1}[n == 3])
		}
		for range 3 { // The changes are tested alone, then their candidate, and then its beginnings.
			for p.read(); len(p.running) > 0; {
				p.finishRun(0)
			}
			for e := p.nextStep(); e != nil; e = p.nextStep() {
				p.lands(e, Accepted)
			}
		}
		p.read()
		b := fakeBucket{}
		p.State = b.restore(b.checkpoint(p.State))
		if w := must(p.Waits().At(main, slices.Min(slices.Collect(maps.Keys(p.byWait))))); cancels {
			p.log(Entry{DropWait: &DropWait{Source: w.Source, Position: w.Position, Reason: "cancelled"}}, Accepted)
		}
		p.drain()
		if got := p.changes[3].outcome; (got == "landed") != cancels {
			t.Errorf("with its foe cancelled (%v), the change's outcome is %q", cancels, got)
		}
	}
}

func TestALandingWaitsForRoomForItsQueue(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	settings := queueOn(s.State)
	settings.Configure.Settings.Protections[0].Pattern = "refs/heads/rel/*"
	s.log(settings, Accepted)
	s.log(reportOf("ci", valueB, "test", CheckSuccess), Accepted)
	var waits []Wait
	for n := range maxQueues + 3 {
		e := waitOf(fmt.Sprint("refs/heads/fix/", n), valueB)
		w := &e.BeginWait.Wait
		w.Branch = fmt.Sprint("refs/heads/rel/", n)
		s.log(pushOf(set(w.Source, none, valueB)), Accepted)
		w.Position = s.log(e, Accepted).Position
		waits = append(waits, *w)
	}
	for _, w := range []Wait{waits[maxQueues], waits[0]} {
		s.log(Entry{DropWait: &DropWait{Source: w.Source, Position: w.Position, Reason: "cancelled"}}, Accepted)
	}
	next, _ := s.QueueOf(waits[maxQueues+1].Branch)
	if counts := s.Gate.WaitCounts; next.Free != 1 || counts.All != maxQueues+1 || counts.Deferred != 1 {
		t.Errorf("the next queue is %+v, and the counts are %+v", next, counts)
	}
}
