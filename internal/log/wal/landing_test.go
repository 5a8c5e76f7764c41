package wal

import (
	"reflect"
	"testing"

	"kedge.dev/kedge/internal/git"
)

const landedOn = "refs/heads/main"

func newLandingStory(t *testing.T) story {
	s := newStory(t)
	s.log(pushOf(set(landedOn, none, valueA)), Accepted)
	return s
}

func (s story) landing(actor string, code Code, result git.ID) Landing {
	l := Landing{Since: s.Position, Code: code, Landed: Landed{Actor: actor, New: result}}
	nonce := NewNonce()
	copy(l.ID[:], nonce[:])
	return l
}

func stackOf(from, to git.ID, landings ...Landing) Entry {
	return Entry{Push: &Push{Updates: []Update{set(landedOn, from, to)}, Stack: &Stack{Landings: landings}}}
}

func (s story) wantAnswer(l Landing, want Code) {
	s.Helper()
	if outcome, receipt := s.Answer(&l); outcome != Decided || receipt.Verdict.Code != want {
		s.Fatalf("the landing's outcome is %d, %+v; want %q", outcome, receipt, want)
	}
}

func TestALandingIsAnsweredOnce(t *testing.T) {
	s := newLandingStory(t)
	landed, refused := s.landing("ann", Accepted, valueB), s.landing("bob", Conflict, valueB)
	s.log(stackOf(valueA, valueB, landed, landed), Outdated)
	s.log(stackOf(valueA, valueB, landed, refused), Accepted)
	s.log(stackOf(valueA, valueC, landed), Moved)

	// A successor has the right old value, and has merged them again.
	again := refused
	again.Code = Accepted
	s.log(stackOf(valueB, valueC, landed), Outdated)
	s.log(stackOf(valueB, valueC, again), Outdated)
	s.wantAnswer(landed, Accepted)
	s.wantAnswer(refused, Conflict)
	s.wantRefs(map[string]git.ID{landedOn: valueB})
	if events := s.Events(); len(events) != 2 || !reflect.DeepEqual(events[1].Landed, []Landed{landed.Landed}) {
		t.Errorf("want one event for the stack, with the one landing; got %+v", events)
	}

	loaded := story{t, must(Load(testRepo, &Manifest{Position: s.Position, Facts: s.Facts, Memory: must(fakeBucket{}.write(KindMemory, nil))}, nil, s.EncodeMemory()))}
	loaded.wantAnswer(landed, Accepted)
	loaded.wantAnswer(refused, Conflict)
}

func TestALandingIsTooOldBeforeItsAnswerIsForgotten(t *testing.T) {
	s := newLandingStory(t)
	l := s.landing("ann", Accepted, valueB)
	s.log(stackOf(valueA, valueB, l), Accepted)
	for second := range int64(3 * LandingLifetime.Seconds()) {
		e := stackOf(valueB, valueC, l)
		e.Seen = TimeMark{Position: s.Position, Unix: 1000 + second}
		s.log(e, Outdated)
	}
	if outcome, _ := s.Answer(&l); outcome != Forgotten || s.receipts.shelves[ofLandings] != (shelf{}) {
		t.Errorf("want the answer forgotten; the outcome is %d", outcome)
	}
}

func TestALandingIsNotForALaterRepository(t *testing.T) {
	s := newLandingStory(t)
	l := s.landing("ann", Accepted, valueB)
	s.log(Entry{Delete: &Delete{}}, Accepted)
	s.log(stackOf(none, none, l), NoRepository)
	s.log(pushOf(set(landedOn, none, valueA)), Accepted)
	s.log(stackOf(valueA, valueB, l), Outdated)
	s.wantAnswer(l, NoRepository)
}

func TestProtectionsBindEachActorOfAStack(t *testing.T) {
	s := newLandingStory(t)
	rule := Protection{Pattern: "refs/heads/*", Writers: []string{"", "ann"}, LandingsOnly: true}
	s.log(Entry{Configure: &Configure{Settings: Settings{Protections: []Protection{rule}}}}, Accepted)
	s.log(pushOf(set(landedOn, valueA, valueB)), ProtectedFromPush)
	s.log(pushOf(set(landedOn, valueA, none)), ProtectedFromPush)
	s.log(pushOf(set("refs/heads/new", none, valueA)), Accepted)

	ann := s.landing("ann", Accepted, valueB)
	s.log(stackOf(valueA, valueC, ann, s.landing("bob", Accepted, valueC)), Outdated)
	s.log(stackOf(valueA, valueA, s.landing("ann", ProtectedFromWriter, valueA)), Outdated)
	s.log(stackOf(valueA, valueB, ann, s.landing("bob", ProtectedFromWriter, valueB)), Accepted)
}

func TestAKeyIsLandedOnce(t *testing.T) {
	s := newLandingStory(t)
	keyed := func(key uint32, code Code) Landing {
		l := s.landing("ann", code, valueB)
		l.Request = keyFor(key)
		return l
	}
	s.log(stackOf(valueA, valueA, keyed(1, Withdrawn)), Accepted)
	s.log(stackOf(valueA, valueB, keyed(1, Accepted), keyed(1, Accepted)), Outdated)
	s.log(stackOf(valueA, valueB, keyed(1, Accepted), keyed(2, Conflict)), Accepted)
	s.log(stackOf(valueB, valueC, keyed(1, Accepted)), Outdated)
	s.log(stackOf(valueB, valueC, keyed(2, Accepted)), Outdated)
	s.log(stackOf(valueB, valueB, keyed(1, Repeated)), Accepted)
	s.log(keyedPush(keyFor(2), set(landedOn, valueB, valueC)), Repeated)
	if got := s.ReceiptsFrom(0); len(got) != 2 || got[0].Verdict.Code != Accepted || got[1].Verdict.Code != Conflict {
		t.Errorf("want both keys' first answers, from one position; got %+v", got)
	}
}

func TestOneTokenHasRoomForAnHourOfLandings(t *testing.T) {
	const keys = 200 * 3600
	accounts := []Account{1, 2, 3, 4} // A subject, a token, one narrowed from that, and its own use.
	var r shelf
	r.charge(accounts, (1+keys)*receiptBytes)
	if !r.hasRoom(&Receipt{Accounts: accounts}, maxKeyBytes) {
		t.Errorf("no room after %d keys", keys)
	}
}

func TestAStackWithNoUpdateOnlyStoresItsPack(t *testing.T) {
	s := newStory(t)
	store := func(p *Pack, want Code) {
		t.Helper()
		e, _, err := cutEntry(must(Propose(s.prepared(Entry{Push: &Push{Pack: p, Stack: &Stack{}}}))).Bytes)
		s.lands(must(e, err), want)
	}
	store(nil, NoRepository)
	s.log(Entry{Create: &Create{}}, Accepted)
	store(nil, Accepted)
	if len(s.Events()) != 1 {
		t.Errorf("want no event for it, got %+v", s.Events())
	}
}

func TestLandingsMindNamesakesButEarlierStacksKeepTheirVerdicts(t *testing.T) {
	s := newLandingStory(t)
	s.log(pushOf(set("refs/tags/main", none, valueA)), Accepted)
	earlier := func(from, to git.ID, l Landing) Entry {
		e := stackOf(from, to, l)
		e.Push.Stack.ignoresNamesakes = true
		return e
	}
	s.log(stackOf(valueA, valueA, s.landing("bob", ProtectedFromShadow, valueA)), Outdated)
	// The protection comes between the making of a stack and its entry.
	overtaken := stackOf(valueA, valueB, s.landing("bob", Accepted, valueB))
	s.log(Entry{Configure: &Configure{Settings: Settings{Protections: []Protection{{Pattern: "refs/tags/main", Writers: []string{"ann"}}}}}}, Accepted)
	s.log(overtaken, Outdated)
	s.log(stackOf(valueA, valueA, s.landing("bob", ProtectedFromShadow, valueA)), Accepted)
	s.log(stackOf(valueA, valueB, s.landing("ann", Accepted, valueB)), Accepted)
	admin := s.landing("bob", Accepted, valueC)
	admin.Administers = true
	s.log(stackOf(valueB, valueC, admin), Accepted)

	s.log(earlier(valueC, valueC, s.landing("bob", Conflict, valueC)), Accepted)
	s.log(earlier(valueC, valueA, s.landing("bob", Accepted, valueA)), Accepted)
}

// A receiver that gives up withdraws its intent, and a sweep may then delete its upload while the stack is on its way.
func TestStackLinksNoUploadThatMayBeSwept(t *testing.T) {
	s := newLandingStory(t)
	bare, protected, revoked := s.newPack(), s.newPack(), s.newPack()
	s.log(Entry{Intend: &Intend{Key: protected.Link.Key}}, Accepted)
	s.log(Entry{Intend: &Intend{Key: revoked.Link.Key}}, Accepted)
	s.log(condemnOf(), Accepted)
	s.log(Entry{Revoke: &Revoke{Keys: []string{revoked.Link.Key}}}, Accepted)

	stack := func(uploads ...*Pack) Entry {
		e := stackOf(valueA, valueB, s.landing("ann", Accepted, valueB))
		e.Push.Stack.Uploads = uploads
		return e
	}
	s.log(stack(protected, bare), Stale)
	s.log(stack(protected, revoked), Stale)
	s.log(stack(protected), Accepted)
	s.wantPacks(protected)
	if len(s.State.Log.Intents) > 0 {
		t.Errorf("intents are left: %v", s.State.Log.Intents)
	}
}

func TestLandingOfAServerThatHasYetToLearnOfARaiseIsUnrecorded(t *testing.T) {
	s := newLandingStory(t)
	lagging := stackOf(valueA, valueB, s.landing("ann", Accepted, valueB))
	lagging.Format = Format8
	s.log(lagging, Accepted)
	landed := s.Position
	s.log(pushOf(set(landedOn, valueB, valueC)), Accepted)
	if got := s.LastUnrecorded(); got != landed {
		t.Errorf("want the events read through %d, got %d", landed, got)
	}
}
