package wal

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/refs"
)

func gateOf(s *State, required ...RequiredCheck) Entry {
	return Entry{Configure: &Configure{Settings: Settings{Revision: s.Settings.Revision, Protections: []Protection{{Pattern: main, Checks: required}}}}}
}

func reportOf(actor string, commit git.ID, name string, state CheckState) Entry {
	return Entry{Actor: actor, Check: &Check{Commit: commit, Name: name, State: state}}
}

func waitOf(source string, commit git.ID) Entry {
	return Entry{BeginWait: &BeginWait{Wait: Wait{Source: source, Commit: commit, Branch: main}, Marker: "marker"}}
}

// newGatedStory has main at A, which needs "test" from ci, and topic at B.
func newGatedStory(t *testing.T) story {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA), set(topic, none, valueB)), Accepted)
	s.log(gateOf(s.State, RequiredCheck{Name: "test", Reporters: []string{"ci"}}), Accepted)
	return s
}

func (s story) attemptAt(waited Position, code Code) Landing {
	l := s.landing("ann", code, valueC)
	l.Source, l.Waited = valueB, waited
	if waited != 0 {
		l.Request = Wait{Position: waited}.Request()
	}
	return l
}

func (s story) wantWaits(all, ready int64) {
	s.Helper()
	if got := s.Gate.WaitCounts; got.All != all || got.Ready != ready {
		s.Fatalf("%d landings wait and %d are ready; want %d and %d", got.All, got.Ready, all, ready)
	}
}

func TestEveryWayToAGatedRefNeedsItsChecks(t *testing.T) {
	for name, way := range map[string]func(s story, want Code){
		"push":    func(s story, want Code) { s.log(pushOf(set(main, valueA, valueB)), want) },
		"restore": func(s story, want Code) { s.log(restoreOf(s.State, map[string]git.ID{main: valueB}, nil), want) },
		"creation": func(s story, want Code) {
			s.log(pushOf(set(main, refsOf(s.State)[main], none)), Accepted)
			s.log(pushOf(set(main, none, valueB)), want)
		},
		"a stacker that ignores them": func(s story, want Code) {
			if want != Accepted {
				want = Outdated
			}
			s.log(stackOf(valueA, valueC, s.attemptAt(0, Accepted)), want)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newGatedStory(t)
			s.log(reportOf("agent", valueB, "test", CheckSuccess), Accepted)
			s.log(reportOf("ci", valueB, "tests", CheckSuccess), Accepted)
			s.log(reportOf("ci", valueC, "test", CheckSuccess), Accepted)
			way(s, ChecksPending)
			s.log(reportOf("ci", valueB, "test", CheckSuccess), Accepted)
			late := s.prepared(reportOf("ci", valueB, "test", CheckSuccess))
			s.log(reportOf("ci", valueB, "test", CheckFailure), Accepted)
			s.lands(late, Superseded)
			way(s, ChecksFailed)
			s.log(reportOf("ci", valueB, "test", CheckSuccess), Accepted)
			s.log(reportOf("agent", valueB, "test", CheckFailure), Accepted)
			way(s, Accepted)
		})
	}
}

func TestAWaitLandsOnceAndOnlyWhileItIsReady(t *testing.T) {
	s := newGatedStory(t)
	at := s.log(waitOf(topic, valueB), Accepted).Position
	s.log(stackOf(valueA, valueC, s.attemptAt(at, Accepted)), Outdated)
	s.log(reportOf("ci", valueB, "test", CheckSuccess), Accepted)
	s.wantWaits(1, 1)
	s.log(reportOf("ci", valueB, "test", CheckPending), Accepted)
	s.log(stackOf(valueA, valueA, s.attemptAt(at, Withdrawn)), Accepted)
	s.wantWaits(1, 0)
	s.log(gateOf(s.State), Accepted)
	s.wantWaits(1, 1)
	s.log(stackOf(valueA, valueC, s.attemptAt(at, Accepted), s.attemptAt(at, Accepted)), Outdated)
	s.log(stackOf(valueA, valueC, s.attemptAt(at, Accepted)), Accepted)
	if got := s.events.last().Waits; len(got) != 1 || got[0].Position != at || got[0].New != valueC {
		t.Errorf("the event has %+v; want the landing", got)
	}
	s.wantWaits(0, 0)
	s.log(stackOf(valueC, valueB, s.attemptAt(at, Accepted)), Outdated)
}

func TestAWaitIsDroppedWithItsReason(t *testing.T) {
	for reason, cause := range map[string]func(s story, at Position) Entry{
		"has failed: test": func(story, Position) Entry { return reportOf("ci", valueB, "test", CheckFailure) },
		"has moved":        func(story, Position) Entry { return pushOf(set(topic, valueB, valueC)) },
		"been deleted":     func(s story, _ Position) Entry { return restoreOf(s.State, map[string]git.ID{main: valueA}, nil) },
		"target":           func(story, Position) Entry { return pushOf(Update{Name: main, Old: valueA, New: valueB, Forced: true}) },
		"replaced":         func(story, Position) Entry { return waitOf(topic, valueB) },
		"cancelled":        func(_ story, at Position) Entry { return Entry{DropWait: &DropWait{topic, at, "cancelled"}} },
		"conflict: a, b": func(s story, at Position) Entry {
			l := s.attemptAt(at, Conflict)
			l.Refusal = []byte("conflict\x00a\x00b")
			return stackOf(valueA, valueA, l)
		},
	} {
		s := newGatedStory(t)
		s.log(reportOf("ci", valueB, "test", CheckSuccess), Accepted)
		at := s.log(waitOf(topic, valueB), Accepted).Position
		s.log(cause(s, at), Accepted)
		if got := s.events.last().Waits; len(got) == 0 || got[0].Position != at || !strings.Contains(got[0].Reason, reason) {
			t.Errorf("the event has %+v; want a drop that says %q", got, reason)
		}
		s.log(stackOf(refsOf(s.State)[main], valueC, s.attemptAt(at, Accepted)), Outdated)
	}
}

func TestOnlyTheLatestReportsCount(t *testing.T) {
	s := newGatedStory(t)
	s.log(reportOf("ci", valueB, "test", CheckSuccess), Accepted)
	for _, want := range []Code{Accepted, ChecksPending} {
		s.Gate.Reports.Count = KeptReports - 1
		s.log(reportOf("ci", valueC, "test", CheckSuccess), Accepted)
		if got, _, err := s.Checks().Judge(main, valueB); got != want || err != nil {
			t.Errorf("the old commit is judged %q, %v; want %q", got, err, want)
		}
	}
	s.log(pushOf(set(main, valueA, valueC)), Accepted)
}

func TestTheLongestWaitFitsItsRow(t *testing.T) {
	name, actor := "refs/heads/"+strings.Repeat("x", git.MaxRefNameBytes-len("refs/heads/")), strings.Repeat("a", 256)
	e := Entry{Actor: actor, Agent: actor, BeginWait: &BeginWait{Wait: Wait{Source: name, Commit: valueA, Branch: name, Order: make([]byte, MaxOrderBytes)}}}
	if err := e.validate(); err != nil {
		t.Error(err)
	}
	w, longest := e.BeginWait.Wait, git.SHA256.Sum(git.TypeBlob, nil)
	w.Actor, w.Agent, w.Position = actor, actor, 1<<62
	w.Commit, w.Undoes, w.LandedAs = longest, longest, longest
	if size := len(waitKey(name)) + len(must(encoding.Marshal(w))); size > refs.MaxRowBytes {
		t.Errorf("its row has %d bytes", size)
	}
}

// drawWithChecks is drawWithRecoveries with gates, checks and waits. It first checks that the state's waits are as its refs and checks say.
func drawWithChecks(t *rapid.T, s *State) *Entry {
	var counts WaitCounts
	for w, err := range s.Waits().Scan("", "") {
		code, _, _ := s.Checks().Judge(w.Branch, must(w.Commit, err))
		if code == ChecksFailed || refsOf(s)[w.Source] != w.Commit {
			t.Fatalf("%+v should have been dropped", w)
		}
		counts.All++
		if code == Accepted {
			counts.Ready++
		}
	}
	ready := must(s.Waits().Ready(0, 10))
	if counts.All != s.Gate.WaitCounts.All || counts.Ready != s.Gate.WaitCounts.Ready || int(counts.Ready) != len(ready) {
		t.Fatalf("the log counts %+v, and has %+v ready; want %+v", s.Gate.WaitCounts, ready, counts)
	}
	e := drawWithRecoveries(t, s)
	e.Format = formats(Format8, Format7, Format5).Draw(t, "format")
	if e.Delete != nil {
		e.Delete.Exclusive = e.Format >= Format7
	}
	source := rapid.SampledFrom([]string{topic, topic + "/x", "refs/tags/v1"}).Draw(t, "source")
	commit := refsOf(s)[source]
	var drawn Entry
	switch kind := rapid.IntRange(0, 4).Draw(t, "kind"); {
	case commit.IsZero() || kind > 2:
		return e
	case kind == 0:
		drawn = waitOf(source, commit)
	case kind == 1:
		drawn = reportOf("ci", commit, "test", rapid.SampledFrom([]CheckState{CheckSuccess, CheckPending, CheckFailure}).Draw(t, "state"))
	default:
		drawn = gateOf(s, RequiredCheck{Name: "test"})
	}
	return story{State: s}.prepared(in(e.Format, drawn))
}

func TestCheckpointsChangeNoCheckOrWait(t *testing.T) { checkCheckpoints(t, drawWithChecks) }
