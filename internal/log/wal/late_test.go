package wal

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

func in(format Format, e Entry) Entry {
	e.Format = format
	return e
}

// inBothFormats tells a story whose last verdict is one thing from format 7 on, and stays another before that.
func inBothFormats(t *testing.T, now, before Code, tell func(s story, format Format) *Entry) {
	for format, want := range map[Format]Code{NewestFormat: now, Format7: now, Format5: before} {
		s := newGatedStory(t)
		late := tell(s, format)
		m := &Manifest{Memory: bucket.Link{Key: "memory", Size: 1}}
		s.setbacks = must(Load(testRepo, m, nil, s.EncodeMemory())).setbacks
		s.lands(late, want)
	}
}

func TestLateReportOutranksNoNewerOne(t *testing.T) {
	for name, c := range map[string]struct {
		reporters []string
		newer     Entry
		want      Code
	}{
		"another's failure":  {nil, reportOf("other", valueB, "test", CheckFailure), Superseded},
		"another's success":  {nil, reportOf("other", valueB, "test", CheckSuccess), Accepted},
		"another check":      {nil, reportOf("other", valueB, "lint", CheckFailure), Accepted},
		"one who is ignored": {[]string{"ci"}, reportOf("other", valueB, "test", CheckFailure), Accepted},
		"its own other URL":  {nil, Entry{Actor: "ci", Check: &Check{Commit: valueB, Name: "test", State: CheckSuccess, URL: "u"}}, Superseded},
	} {
		t.Run(name, func(t *testing.T) {
			inBothFormats(t, c.want, Accepted, func(s story, format Format) *Entry {
				s.log(gateOf(s.State, RequiredCheck{Name: "test", Reporters: c.reporters}), Accepted)
				decided := s.Position
				s.log(in(format, c.newer), Accepted)
				late := s.prepared(in(format, reportOf("ci", valueB, "test", CheckSuccess)))
				late.Request.Since = &decided
				return late
			})
		})
	}
}

func TestCopyOfAReportChangesNothing(t *testing.T) {
	s := newGatedStory(t)
	report := in(Format7, reportOf("ci", valueB, "test", CheckSuccess))
	again := s.prepared(report)
	first := s.log(report, Accepted)
	s.lands(again, Outdated)
	if s.Changed != first.Position {
		t.Error("the copy made an event")
	}
}

func TestWaitIsStaleAfterASetback(t *testing.T) {
	rewrite := Update{Name: main, Old: valueA, New: valueC, Forced: true}
	for name, c := range map[string]struct {
		happen func(story, Format)
		want   Code
	}{
		"rewrite":  {func(s story, f Format) { s.log(in(f, pushOf(rewrite)), Accepted) }, Stale},
		"deletion": {func(s story, f Format) { s.log(in(f, pushOf(set(main, valueA, none))), Accepted) }, Stale},
		"advance":  {func(s story, f Format) { s.log(in(f, pushOf(set(main, valueA, valueC))), Accepted) }, Accepted},
		"landing":  {func(s story, f Format) { s.log(in(f, stackOf(valueA, valueC, s.attemptAt(0, Accepted))), Accepted) }, Stale},
		"cancellation": {func(s story, f Format) {
			began := s.log(in(f, waitOf(topic, valueB)), Accepted).Position
			s.log(in(f, Entry{DropWait: &DropWait{Source: topic, Position: began}}), Accepted)
		}, Stale},
		"rewrite that is forgotten": {func(s story, f Format) {
			s.log(in(f, pushOf(rewrite)), Accepted)
			s.idleUntil(s.Position + Window + 1)
		}, Stale},
	} {
		t.Run(name, func(t *testing.T) {
			inBothFormats(t, c.want, Accepted, func(s story, format Format) *Entry {
				s.log(gateOf(s.State), Accepted)
				since := s.Position
				c.happen(s, format)
				late := s.prepared(in(format, waitOf(topic, valueB)))
				late.Since = since
				return late
			})
		})
	}
}

func TestWaitEndsWhenAnotherRequestLandsItsCommit(t *testing.T) {
	for format, left := range map[Format]int64{Format7: 0, Format5: 1} {
		s := newGatedStory(t)
		s.log(in(format, waitOf(topic, valueB)), Accepted)
		s.log(in(format, reportOf("ci", valueB, "test", CheckSuccess)), Accepted)
		s.log(in(format, stackOf(valueA, valueC, s.attemptAt(0, Accepted))), Accepted)
		s.wantWaits(left, left)
	}
}

func TestSharedHookIsLateOnlyForItsOwnPattern(t *testing.T) {
	add := func(format Format, repos string) Entry {
		return in(format, Entry{ShareHook: &ShareHook{Add: &SharedHook{Repos: repos, Hook: Hook{ID: repos}}}})
	}
	for others, want := range map[int]Code{1: Accepted, maxSharedChanges: Superseded} {
		inBothFormats(t, want, Accepted, func(s story, format Format) *Entry {
			late := s.prepared(add(format, "acme/*"))
			for i := range others {
				s.log(add(format, fmt.Sprint(i, "/*")), Accepted)
			}
			return late
		})
	}
	inBothFormats(t, Superseded, Accepted, func(s story, format Format) *Entry {
		s.log(add(format, "acme/*"), Accepted)
		late := s.prepared(add(format, "acme/*"))
		s.log(in(format, Entry{ShareHook: &ShareHook{Remove: "acme/*"}}), Accepted)
		return late
	})
}

func TestExclusiveDeletionFollowsNothing(t *testing.T) {
	s := newGatedStory(t)
	deletion := in(Format7, Entry{Delete: &Delete{Exclusive: true}})
	late := s.prepared(deletion)
	s.log(pushOf(set(topic, valueB, valueC)), Accepted)
	s.lands(late, Stale)
	s.log(deletion, Accepted)
}

func TestWriterGivesNoRefTheNameByWhichClonesKnowAProtectedBranch(t *testing.T) {
	for name, want := range map[string]Code{
		"refs/tags/HEAD": ProtectedFromShadow, "refs/tags/origin": ProtectedFromShadow, "refs/tags/origin/HEAD": ProtectedFromShadow,
		"refs/heads/origin/main": ProtectedFromShadow, "refs/heads/remotes/origin/main": ProtectedFromShadow,
		"refs/heads/origin/topic": Accepted, "refs/remotes/origin/HEAD": Accepted, "refs/heads/original": Accepted,
	} {
		for rights, want := range map[DefaultBranchRights]Code{MayChooseDefault: want, MayChangeDefault: Accepted} {
			inBothFormats(t, want, Accepted, func(s story, format Format) *Entry {
				return s.prepared(in(format, Entry{Push: &Push{Updates: []Update{set(name, none, valueB)}, Rights: rights}}))
			})
		}
	}
}

func TestAdministratorNeedsNoOptionBehindAnAliasInFormat7(t *testing.T) {
	for format, want := range map[Format]Code{Format8: ProtectedFromShadow, Format7: Accepted} {
		s := newGatedStory(t)
		protect := gateOf(s.State)
		protect.Configure.Settings.Protections = []Protection{{Pattern: "refs/heads/stable-*", NoForce: true}}
		s.log(protect, Accepted)
		s.log(in(format, pushOf(set("refs/heads/origin/stable-1", none, valueA))), Accepted)
		branch := in(format, pushOf(set("refs/heads/stable-1", none, valueB)))
		branch.Push.Rights = MayChangeDefault
		s.log(branch, want)
	}
}

// A build of format 7 could not read the field.
func TestListingsAreNotedOnlyFromFormat8(t *testing.T) {
	for format, want := range map[Format]Listings{Format8: ListingsWhole, Format7: ListingsUnknown} {
		s := newStory(t)
		s.log(in(format, pushOf(set(main, none, valueA))), Accepted)
		if s.Listings != want {
			t.Errorf("in format %d the listings are %d; want %d", format, s.Listings, want)
		}
	}
}
