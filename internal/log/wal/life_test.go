package wal

import (
	"testing"

	"kedge.dev/kedge/internal/git"
)

func TestNameIsUsedAgainWithNothingOfTheOldRepository(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{Settings: Settings{PublicRead: true}}}, Accepted)
	s.log(Entry{Create: &Create{}}, Exists)
	old := s.pushPacks(1)
	inFlight := s.prepared(pushOf(set(topic, none, valueA)))
	configure := s.prepared(Entry{Configure: &Configure{Settings: Settings{PublicRead: true}}})
	s.log(Entry{Delete: &Delete{}}, Accepted)
	s.log(Entry{Delete: &Delete{}}, NoRepository)

	// It was checked against objects that a successor will not have.
	s.lands(inFlight, Stale)
	// A refused push leaves the deleted repository there, to be exported.
	s.log(pushOf(set(main, valueA, valueB)), Moved)
	s.wantPacks(old...)

	s.log(pushOf(set(main, none, valueB)), Accepted)
	if s.Life != Alive || s.Born != s.Position || s.Settings.PublicRead || len(s.Past) > 0 {
		t.Fatalf("the successor is %+v", s.Facts)
	}
	s.wantRefs(map[string]git.ID{main: valueB})
	s.wantPacks()
	s.lands(configure, NoRepository)
}

func TestPurgeLeavesATombstoneThatNeedsNoFile(t *testing.T) {
	s := newStory(t)
	create := s.prepared(pushOf(set(main, none, valueA)))
	s.lands(create, Accepted)
	s.log(Entry{Purge: &Purge{Deleted: s.Changed}}, Outdated)
	deleted := s.log(Entry{Delete: &Delete{}}, Accepted).Position
	s.log(Entry{Purge: &Purge{Deleted: deleted - 1}}, Outdated)
	s.log(Entry{Purge: &Purge{Deleted: deleted}}, Accepted)
	if s.EncodeMemory() != nil || len(s.Events()) > 0 {
		t.Fatal("something is left")
	}
	// The first push is forgotten, and yet cannot apply again.
	s.wantOutcome(create, Forgotten)
	s.lands(create, Void)
	s.wantRefs(nil)
}

func TestLatePurgeSparesALaterDeletion(t *testing.T) {
	s := newStory(t)
	s.pushPacks(1)
	late := s.prepared(Entry{Purge: &Purge{Deleted: s.log(Entry{Delete: &Delete{}}, Accepted).Position}})
	packs := s.pushPacks(1)
	s.log(Entry{Delete: &Delete{}}, Accepted)
	s.lands(late, NoRepository)
	s.wantPacks(packs...)
}

func TestPurgeForgetsPushesThatWereStampedAheadOfIt(t *testing.T) {
	s := newStory(t)
	sent, create := s.Position, s.prepared(pushOf(set(main, none, valueA)))
	create.ID.Stamp += maxLead
	s.lands(create, Accepted)
	s.log(Entry{Purge: &Purge{Deleted: s.log(Entry{Delete: &Delete{}}, Accepted).Position}}, Accepted)
	if s.EncodeMemory() != nil {
		t.Fatal("the tombstone needs a file")
	}
	s.lands(create, Stale)
	s.wantRefs(nil)
	if outcome, verdict := s.OutcomeSince(create.ID, sent); outcome != Forgotten {
		t.Fatalf("the proposer of an accepted push is told %q", verdict.Code)
	}
}
