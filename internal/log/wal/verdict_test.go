package wal

import (
	"testing"
	"time"

	"kedge.dev/kedge/internal/git"
)

func TestEntryAppliesOnceThoughItsRefGoesBack(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	e := s.prepared(pushOf(set(main, valueA, valueB)))
	first := s.lands(e, Accepted)
	s.log(pushOf(set(main, valueB, valueA)), Accepted)
	if again := s.lands(e, Accepted); again != first {
		t.Fatalf("the verdict was %+v, and is now %+v", first, again)
	}
	s.wantRefs(map[string]git.ID{main: valueA})
}

func TestRefusalIsFinalThoughThePushWouldNowFit(t *testing.T) {
	s := newStory(t)
	e := s.prepared(pushOf(set(main, valueA, valueB)))
	s.lands(e, Moved)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	s.lands(e, Moved)
	s.wantRefs(map[string]git.ID{main: valueA})
}

func TestEdgesOfTheWindow(t *testing.T) {
	s := newStory(t)
	s.idleUntil(5)
	last, late := s.prepared(pushOf(set(main, none, valueA))), s.prepared(pushOf(set(topic, none, valueA)))

	s.idleUntil(5 + Window - 1)
	s.wantOutcome(late, Pending)
	s.lands(last, Accepted)
	if v := s.wantOutcome(late, Decided); v.Code != Void {
		t.Fatalf("an entry that can no longer land is %q", v.Code)
	}
	s.lands(late, Void)

	// A second window tells "void" from "applied long ago".
	s.idleUntil(5 + 2*Window)
	if s.wantOutcome(last, Decided).Code != Accepted || s.wantOutcome(late, Decided).Code != Void {
		t.Fatal("a verdict has changed")
	}
	s.log(pushOf(set(main, valueA, none)), Accepted)
	s.wantOutcome(last, Forgotten)
	s.wantOutcome(late, Forgotten)
	s.lands(last, Void)
	s.wantRefs(nil)
	if n := s.receipts.byID.Len(); n > int(2*Window) {
		t.Fatalf("%d verdicts are remembered", n)
	}
}

func TestWindowGrowsWithThePaceOfTheLog(t *testing.T) {
	const patience, perSecond = 4 * time.Second, Window / 2
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	leading := func(updates ...Update) *Entry {
		e := s.prepared(pushOf(updates...))
		e.Push.Lead = s.LeadFor(patience)
		e.ID.Stamp += e.Push.Lead
		return e
	}
	pass := func(d time.Duration, pace Position) {
		for range d / time.Second {
			s.lands(leading(set("refs/heads/other", none, valueA)), Accepted)
			s.lands(leading(set("refs/heads/other", valueA, none)), Accepted)
			s.idleUntil(s.Position + pace - 4)
			s.wait(time.Second)
			s.EndRecord(RecordRef{Nonce: NewNonce(), Entries: uint64(s.Position - s.Fingerprint().Position)})
		}
	}
	pass(patience+time.Second, perSecond)
	slow := leading(set(topic, none, valueA))
	pass(patience, perSecond)
	first := s.lands(slow, Accepted)
	s.log(pushOf(set(topic, valueA, none)), Accepted)
	if again := s.lands(slow, Accepted); again != first {
		t.Fatalf("the verdict was %+v, and is now %+v", first, again)
	}
	s.wantRefs(map[string]git.ID{main: valueA})

	pass(2*patience, 10)
	if lead := s.LeadFor(patience); lead != 0 {
		t.Fatalf("a quiet log still has a lead of %d", lead)
	}
}

// A committer counts generations from the records' form alone.
func TestGenerationClosesWhateverTheVerdict(t *testing.T) {
	s := newStory(t)
	e := s.prepared(Entry{Delete: &Delete{}})
	s.lands(e, NoRepository)
	s.lands(e, NoRepository)
	p := must(Propose(e))
	if record, _ := NewRecord(0, []Proposal{p, p}); s.Generation != 2 || record.Closes != 2 {
		t.Fatalf("the state is in generation %d, and the record closes %d", s.Generation, record.Closes)
	}
}

func TestEveryCodeHasWords(t *testing.T) {
	for code := Accepted; code <= TooOld; code++ {
		if code.String() == "" {
			t.Errorf("code %d has none", code)
		}
	}
}

func TestEntryWhoseFilesAreGoneIsStaleEvenAfterADeletion(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	s.log(Entry{Delete: &Delete{}}, Accepted)
	stale := must(Propose(s.prepared(pushOfPack(s.newPack())))).AsStale()
	e, _, err := cutEntry(stale.Bytes)
	s.lands(must(e, err), Stale)
}
