package wal

import (
	"fmt"
	"testing"
)

func (s story) labelled(label string, u Update) Entry {
	e := pushOf(u)
	e.Request = LabelledRequest("ann", label, s.Position, u)
	return e
}

func TestRequestIsAnsweredOnce(t *testing.T) {
	s, b := newStory(t), fakeBucket{}
	made, refused := s.labelled("one", set(topic, none, valueA)), s.labelled("one", set(topic+"/x", none, valueA))
	stale := s.prepared(made)
	s.log(condemnOf(), Accepted)
	s.lands(stale, Stale)
	s.log(made, Accepted)
	s.log(refused, Clash)
	s.log(pushOf(set(topic, valueA, none)), Accepted)
	unread := s.labelled("two", set(main, none, valueA))
	s.log(Entry{Request: unread.Request, Refuse: &Refuse{}}, Accepted)

	s.State = b.restore(b.checkpoint(s.State))
	s.log(Entry{Request: made.Request, Refuse: &Refuse{}}, Repeated)
	for _, again := range []Entry{made, refused, unread} {
		s.log(again, Repeated)
	}
	if !s.LabelIsUsed("ann", "one", 0) || s.LabelIsUsed("bob", "one", 0) || s.LabelIsUsed("ann", "one", 1) {
		t.Error("a label belongs to one actor and one position")
	}
	s.idleUntil(3 * Window)
	s.log(refused, Repeated)
	s.log(unread, Repeated)
	s.wantRefs(nil)
}

func TestRequestThatIsOlderThanAForgottenRefusalIsRefused(t *testing.T) {
	s := newStory(t)
	first, slow := s.labelled("first", set(main, valueA, valueB)), s.labelled("slow", set(topic, none, valueA))
	s.log(first, Moved)
	flood := func(count int) {
		for range count {
			s.log(s.labelled("flood", set(main, valueC, valueB)), Moved)
		}
	}
	flood(maxRefusals + 10)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	s.log(first, Repeated)
	s.log(slow, Accepted) // No flood shortens its hour.

	s.wait(refusalLifetime)
	s.wait(2 * refusalLifetime)
	recent := s.labelled("recent", set(topic, valueA, valueB))
	flood(1)
	s.log(first, TooOld)
	s.log(recent, Accepted)
	if n := s.receipts.shelves[ofRefusals].len(); n != maxRefusals {
		t.Errorf("%d refusals are remembered", n)
	}
}

// BenchmarkLabelledPush is what a push by Git costs a state, at 5,000 a second: the look for its label, and Apply.
func BenchmarkLabelledPush(b *testing.B) {
	const perRecord, lead = 200, 52_000
	s := story{State: NewState(testRepo)}
	push := func() {
		if s.Position%perRecord == 0 {
			s.State = s.Clone()
		}
		label, name := fmt.Sprint(s.Position), fmt.Sprint("refs/heads/", s.Position)
		s.LabelIsUsed("ann", label, s.Position)
		e := s.prepared(s.labelled(label, set(name, none, valueA)))
		e.ID.Stamp += lead
		must(s.Apply(e))
	}
	for range 100_000 {
		push()
	}
	for b.Loop() {
		push()
	}
}
