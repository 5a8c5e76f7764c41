package maintain

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

// A turn is an event, and the jobs that it should start. A minus marks one that is abandoned.
type turn struct {
	event func(*state)
	want  string
}

var (
	someCommitter = cluster.Member{Name: "committer"}
	errSome       = errors.New("it failed")
)

func passes(d time.Duration) func(*state) { return func(s *state) { s.now = s.now.Add(d) } }

func gets(o order) func(*state) { return func(s *state) { s.ordered(someCommitter, o) } }

func together(events ...func(*state)) func(*state) {
	return func(s *state) {
		for _, event := range events {
			event(s)
		}
	}
}

// commits is a swap of the leading server, which leaves so many entries after a checkpoint.
func commits(checkpoint, entries wal.Position) func(*state) {
	return together(func(s *state) { s.committed(backlog{from: checkpoint, entries: entries}, commit.Added{}) }, hears(checkpoint+entries))
}

func hears(at wal.Position) func(*state) { return func(s *state) { s.heard(s.lastStamp, at, true) } }

func asks(job Job) func(*state) { return func(s *state) { s.runs = append(s.runs, &run{job: job}) } }

func begins(job Job) func(*state) { return func(s *state) { s.begin(s.waiting(job)) } }

// ends is of the oldest run of each job.
func ends(jobs ...Job) func(*state) {
	return func(s *state) {
		for _, job := range jobs {
			s.end(s.find(func(r *run) bool { return r.job == job }), nil)
		}
	}
}

func mergeEnds(outcome mergeOutcome, err error) func(*state) {
	return together(func(s *state) { s.merged(outcome, err, s.primary.order.Quiet) }, ends(jobMerge))
}

func mergeClaims(s *state) {
	s.begin(s.waiting(jobMerge))
	s.primary.packsChanged = s.stamp()
}

func sees(v sight) func(*state) {
	return together(func(s *state) {
		v := v
		v.at = s.now
		s.saw(v)
	}, ends(jobLook))
}

func seesAt(at wal.Position) func(*state) { return sees(sight{unstored: backlog{from: at}}) }

func awaits(after wal.Position) func(*state) {
	return func(s *state) { s.awaited = &awaited{after: after, since: s.now, done: make(chan struct{})} }
}

func plans(s *state) { s.planned(new(sweepPlan)) }

func TestNext(t *testing.T) {
	firstRound := []turn{{commits(0, dueEntries), "round"}, {ends(jobRound), "checkpoint"}, {together(commits(dueEntries, 1), ends(jobCheckpoint)), ""}}
	folded := []turn{{gets(order{}), "fold"}, {ends(jobFold), "snapshot, seal, collect, merge"}, {ends(jobSeal), ""}}
	quietMerge := []turn{
		{gets(order{Quiet: true}), "fold leftovers, snapshot"}, {ends(jobSnapshot, jobLeftovers), "seal"},
		{ends(jobSeal), "graph"}, {ends(jobGraph), "merge"},
	}
	overdue := func(s *state) { s.overdue(roundGap) }
	loose := sight{oldestLoose: "a"}
	changedAt := func(at wal.Position) func(*state) { return sees(sight{changed: at, stillAfter: busyGap}) }
	type story struct {
		after, turns []turn
		// isOver says that nothing is left to do, or to wait for.
		isOver bool
	}
	for name, c := range map[string]story{
		"a few pushes cost nothing": {nil, []turn{{commits(0, dueEntries-1), ""}}, true},
		"a server that does not lead leaves the round to another": {nil, []turn{{func(s *state) {
			s.committed(backlog{entries: dueEntries}, commit.Added{})
			s.heard(s.lastStamp, 0, false)
		}, ""}}, true},
		"a commit is not judged by what was heard before it": {nil, []turn{{func(s *state) {
			s.committed(backlog{entries: dueEntries}, commit.Added{})
			s.heard(s.lastStamp-1, 0, false)
		}, ""}, {hears(0), "round"}}, false},
		"rounds wait for their gap": {firstRound, []turn{
			{together(passes(roundGap-1), commits(dueEntries, 2*dueEntries)), ""},
			{passes(1), "round"},
		}, false},
		"an urgent round waits a second": {firstRound, []turn{{commits(dueEntries, urgentEntries), ""}, {passes(urgentGap), "round"}}, false},
		"so does a hurried one": {firstRound, []turn{
			{together(commits(dueEntries, dueEntries), gets(order{Hurry: true})), ""},
			{passes(urgentGap), "round"},
		}, false},
		"rounds go on beside a checkpoint": {firstRound[:2], []turn{
			{together(passes(roundGap), commits(0, 2*dueEntries)), "round"},
			{ends(jobRound), ""},
			{together(commits(2*dueEntries, 0), ends(jobCheckpoint)), ""},
		}, false},
		"a log is quiet once a look shows it": {firstRound, []turn{
			{passes(roundGap), "look"},
			{seesAt(dueEntries + 1), "quiet"},
			{ends(jobQuiet), ""},
		}, true},
		"a log that cannot be read is not quiet": {firstRound, []turn{{passes(roundGap), "look"}, {sees(sight{err: errSome}), ""}}, true},
		"commits of which a server is never told replace it": {firstRound, []turn{
			{hears(3 * dueEntries), ""},
			{passes(urgentGap), "resign"},
			{ends(jobResign), ""},
		}, true},
		"its own swap does not, though it hears of it before the answer": {firstRound, []turn{
			{hears(3 * dueEntries), ""},
			{together(passes(urgentGap/2), commits(2*dueEntries, dueEntries)), ""},
			{passes(urgentGap), ""},
		}, false},
		"a server that has taken over looks before its first round": {nil, []turn{
			{commits(0, 2*dueEntries), ""},
			{together(passes(urgentGap), commits(0, 2*dueEntries+1)), "look"},
			{seesAt(2*dueEntries + 1), "round"},
		}, false},
		"a stand-in for one swap runs none": {nil, []turn{
			{commits(0, 2*dueEntries), ""},
			{passes(urgentGap), "look"},
			{seesAt(3 * dueEntries), ""},
			{passes(urgentGap), "resign"},
		}, false},

		"merges go side by side, and derived files follow": {folded, []turn{
			{mergeClaims, "merge"},
			{mergeEnds(merged, nil), ""},
			{together(begins(jobMerge), mergeEnds(nothingToMerge, nil)), "derive"},
			{ends(jobDerive, jobSnapshot, jobCollect), ""},
		}, true},
		"folds go on beside every other job, and beside each other": {folded, []turn{
			{gets(order{}), "fold"},
			{gets(order{}), ""},
			{together(begins(jobFold), gets(order{})), "fold"},
			{ends(jobFold), "seal"},
			{ends(jobSnapshot), "snapshot"},
		}, false},
		"a job that was waiting for its slot is not repeated": {folded, []turn{
			{gets(order{}), "fold"},
			{ends(jobFold), "seal"},
			{together(begins(jobSnapshot), ends(jobSnapshot)), ""},
		}, false},
		"a merge that fails waits for the next order": {folded, []turn{
			{together(mergeClaims, mergeEnds(merged, errSome)), "derive"},
			{gets(order{}), "fold, merge"},
		}, false},
		"a sweep has its grace": {folded, []turn{
			{together(plans, ends(jobCollect, jobSnapshot), mergeEnds(nothingToMerge, nil)), "derive"},
			{together(ends(jobDerive), passes(sweepGrace-1)), "look"},
			{passes(1), "sweep"},
		}, false},
		"a quiet log is merged, closed and derived": {quietMerge, []turn{
			{mergeClaims, "merge"},
			{together(begins(jobMerge), func(s *state) { s.merged(othersAtWork, nil, true) }, ends(jobMerge)), ""},
			{mergeEnds(merged, nil), "merge"},
			{mergeEnds(nothingToMerge, nil), "close"},
			{ends(jobClose), "derive all"},
			{ends(jobDeriveAll), ""},
		}, true},
		"no quiet merge comes before the segments and the graph": {folded[:1], []turn{
			{gets(order{Quiet: true}), "fold leftovers, snapshot"},
			{ends(jobFold), "seal, collect"},
			{together(begins(jobSeal), ends(jobLeftovers)), ""},
			{ends(jobSeal), "seal"},
			{ends(jobSeal), "graph"},
			{ends(jobGraph), "merge"},
		}, false},
		"a primary stops when it is told": {folded, []turn{{together(plans, gets(order{Stop: true})), "-snapshot, -collect, -merge"}}, true},
		"but not by an earlier committer": {folded, []turn{{func(s *state) { s.ordered(cluster.Member{Name: "earlier"}, order{Stop: true}) }, ""}}, false},
		"nothing follows from its earlier time": {folded[:1], []turn{
			{together(ends(jobFold), gets(order{Stop: true})), ""},
			{gets(order{}), "fold"},
		}, false},
		"it steps down if the log goes on with no order": {folded, []turn{
			{hears(100), ""},
			{passes(roundGap), "look"},
			{seesAt(100 + 2*dueEntries), ""},
			{passes(roundGap + callTimeout), "look, step down, -snapshot, -collect, -merge"},
		}, false},

		"a gc takes the place of a routine collection": {folded, []turn{
			{asks(jobGC), "-collect, gc"},
			{gets(order{}), "fold"},
			{ends(jobFold), "seal"},
			{ends(jobGC), "collect"},
		}, false},
		"a dry run does not": {folded, []turn{{asks(jobDryRun), "dry run"}}, false},
		"a visit yields to a gc that has begun": {nil, []turn{
			{together(asks(jobVisit), asks(jobGC)), "visit, gc"},
			{begins(jobGC), "-visit"},
			{asks(jobVisit), "-visit"},
			{ends(jobGC), ""},
		}, true},

		"a replica stands in for a primary that has stalled": {nil, []turn{
			{overdue, "look"},
			{sees(loose), ""},
			{together(overdue, passes(roundGap)), "look"},
			{sees(loose), "stand in"},
			{ends(jobStandIn), "checkpoint"},
			{together(overdue, ends(jobCheckpoint)), ""},
		}, true},
		"and not for one that folds": {nil, []turn{{overdue, "look"}, {sees(loose), ""}, {passes(roundGap), "look"}, {sees(sight{oldestLoose: "b"}), ""}}, true},
		"missing derived files wait for a quiet log": {nil, []turn{
			{gets(order{Unprepared: true}), "check derived"},
			{together(func(s *state) { s.lacksDerived(500) }, ends(jobCheckDerived)), ""},
			{passes(roundGap), "look"},
			{seesAt(501), "quiet"},
		}, false},
		"a log that stands still gets the checkpoint that is awaited": {nil, []turn{
			{awaits(0), "look"},
			{changedAt(5), ""},
			{passes(busyGap), "look"},
			{changedAt(5), "awaited round"},
			{ends(jobAwaitedRound), ""},
		}, true},
		"a busy one gets its committer's": {nil, []turn{
			{awaits(0), "look"},
			{changedAt(5), ""},
			{passes(busyGap), "look"},
			{changedAt(6), ""},
			{passes(busyGap), "look"},
			{seesAt(6), ""},
		}, true},
		"unless that is late": {nil, []turn{{awaits(0), "look"}, {changedAt(5), ""}, {passes(2 * roundGap), "awaited round"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newState()
			s.now = time.Unix(1<<30, 0)
			for i, turn := range slices.Concat(c.after, c.turns) {
				turn.event(&s)
				var got []string
				s.advance(func(r *run) { got = append(got, string(r.job)) }, func(r *run) { got = append(got, "-"+string(r.job)) })
				if strings.Join(got, ", ") != turn.want {
					t.Fatalf("turn %d gave %q, want %q", i-len(c.after), got, turn.want)
				}
			}
			if s.isIdle() != c.isOver {
				t.Errorf("the state is idle: %t, want %t", s.isIdle(), c.isOver)
			}
		})
	}
}
