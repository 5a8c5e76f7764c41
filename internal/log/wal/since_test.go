package wal

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
)

// lateEntries has an entry of every kind that a repository could be asked for.
func (s story) lateEntries() []Entry {
	pack := s.pushPacks(1)
	s.log(Entry{Subscribe: &Subscribe{Hook: Hook{ID: "hook"}}}, Accepted)
	return []Entry{
		pushOf(set(topic, none, valueA)), {Touch: &Touch{Names: []string{main}}},
		{Create: &Create{}}, {Configure: &Configure{Settings: Settings{PublicRead: true}}}, {Delete: &Delete{}}, {Purge: &Purge{}},
		repackOf(pack, s.newPack()), {Condemn: &Condemn{Expire: 1 << 20}}, {Intend: &Intend{Key: s.newPack().Link.Key}},
		{Fork: &Fork{Ancestors: []Ancestor{{Incarnation: Incarnation{Repo: "acme/parent"}}}}},
		{Subscribe: &Subscribe{Hook: Hook{ID: "late"}}}, {Unsubscribe: &Unsubscribe{ID: "hook"}},
		{Acknowledge: &Acknowledge{ID: "hook", Through: 1 << 20}},
		{BeginUpload: &BeginUpload{}}, {FinishUpload: &FinishUpload{Stamp: s.Position}},
		{Ask: &Ask{Ticket: "late"}}, {Consent: &Consent{Seen: 1}},
	}
}

func TestLateEntryNeverActsOnALaterRepository(t *testing.T) {
	for i := range newStory(t).lateEntries() {
		for _, madeAgain := range []bool{false, true} {
			s := newStory(t)
			late := s.prepared(s.lateEntries()[i])
			s.log(Entry{Delete: &Delete{}}, Accepted)
			if madeAgain {
				s.log(pushOf(set(main, none, valueB)), Accepted)
				s.log(Entry{Subscribe: &Subscribe{Hook: Hook{ID: "hook"}}}, Accepted)
			}
			before := s.Clone()
			v := must(s.Apply(late))
			before.Generation = s.Generation
			if v.Code == Accepted || !reflect.DeepEqual(before.Facts, s.Facts) {
				t.Errorf("%T: %v, and the facts went from %+v to %+v", late.operation(), v.Code, before.Facts, s.Facts)
			}
		}
	}
}

func TestEntryForNoRepositoryDoesNotActOnTheNext(t *testing.T) {
	for _, e := range []Entry{{Delete: &Delete{}}, {Configure: &Configure{}}, {Subscribe: &Subscribe{}}} {
		s := newStory(t)
		late := s.prepared(e)
		s.pushPacks(1)
		s.lands(late, NoRepository)
	}
}

func TestRivalsThatCreateOneNameShareTheRepository(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	s.log(Entry{Delete: &Delete{}}, Accepted)
	first, second := s.prepared(pushOf(set(main, none, valueA))), s.prepared(pushOf(set(topic, none, valueB)))
	s.lands(first, Accepted)
	s.lands(second, Accepted)
}

func TestLatePushDoesNotApplyOnceItsRefHasChanged(t *testing.T) {
	for name, u := range map[string]Update{
		"creation": set(topic, none, valueB), "update": set(main, valueA, valueB), "deletion": set(main, valueA, none),
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			s.log(Entry{Push: &Push{Updates: []Update{set(main, none, valueA)}}}, Accepted)
			late := s.prepared(pushOf(u))
			s.log(pushOf(u), Accepted)                         // Its client repeats it,
			s.log(pushOf(set(u.Name, u.New, u.Old)), Accepted) // and then thinks better of it.
			s.lands(late, Stale)
			s.wantRefs(map[string]git.ID{main: valueA})
			s.log(pushOf(u), Accepted)
		})
	}
}

func TestPushIsNotTroubledByOtherRefsOrByUpdatesThatChangeNothing(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA), set("refs/heads/other", none, valueA)), Accepted)
	slow := s.prepared(pushOf(set(main, valueA, valueB), set(topic, none, valueB)))
	s.log(pushOf(set(main, valueA, valueA), set(topic, none, none), set("refs/heads/other", valueA, none)), Accepted)
	s.lands(slow, Accepted)
}

// creations returns a push of count new refs under a prefix.
func creations(prefix string, count int) Entry {
	updates := make([]Update, count)
	for i := range updates {
		updates[i] = set(fmt.Sprint(prefix, i), none, valueA)
	}
	return pushOf(updates...)
}

// churn creates and deletes more refs than a state remembers for long.
func (s story) churn() {
	s.log(creations("refs/many/", fewDeletedNames+1), Accepted)
	removal := creations("refs/many/", fewDeletedNames+1)
	for i, u := range removal.Push.Updates {
		removal.Push.Updates[i] = set(u.Name, u.New, none)
	}
	s.log(removal, Accepted)
}

// reload puts the remembered deletions through a checkpoint.
func (s story) reload() {
	m := &Manifest{Memory: bucket.Link{Key: "memory", Size: 1}}
	s.deletions = must(Load(testRepo, m, nil, s.EncodeMemory())).deletions
}

// wait lets the bucket's clock move on.
func (s story) wait(d time.Duration) {
	for _, step := range []time.Duration{0, d} {
		s.log(Entry{Revoke: &Revoke{}, Seen: TimeMark{Position: s.Position, Unix: s.Timeline.Latest.Unix + int64(step.Seconds())}}, Accepted)
	}
}

func TestLargeDeletionsCostAnotherPushNothing(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	for round, count := range []int{1, 1000, fewDeletedNames + 1} {
		attempt := s.prepared(creations(fmt.Sprint("refs/heads/", round, "/"), count))
		s.churn()
		s.wait(deletionLifetime)
		s.reload()
		s.lands(attempt, Accepted)
		s.wait(time.Second)
		if s.deletions.names > fewDeletedNames {
			t.Errorf("%d names are remembered beyond their time", s.deletions.names)
		}
	}
}

func TestLateCreationDoesNotApplyAmongLargeDeletions(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	create := func() *Entry { return s.prepared(pushOf(set(topic, none, valueB))) }
	remembered, forgotten := create(), create()
	s.lands(create(), Accepted)
	s.log(pushOf(set(topic, valueB, none)), Accepted)
	s.churn()
	s.reload()
	s.lands(remembered, Stale)
	updates := []Update{set("refs/heads/untouched", none, valueB), set(topic, none, valueB)}
	if i := must(s.FirstChanged(remembered.Since, updates)); i != 1 {
		t.Errorf("update %d is the first to have changed; want 1", i)
	}
	s.wait(2 * deletionLifetime)
	s.lands(forgotten, Stale)
	if i := must(s.FirstChanged(forgotten.Since, updates)); i >= 0 {
		t.Errorf("update %d counts as changed, though nothing is known of it", i)
	}
	s.lands(create(), Accepted)
}

func TestLateHookIsNotAddedBesideItsRepeat(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	late := s.prepared(Entry{Subscribe: &Subscribe{Hook: Hook{ID: "first"}}})
	s.log(Entry{Subscribe: &Subscribe{Hook: Hook{ID: "repeat"}}}, Accepted)
	s.lands(late, Outdated)
}

func TestDefaultBranchIsChosenOnce(t *testing.T) {
	const master, trunk = "refs/heads/master", "refs/heads/trunk"
	s := newStory(t)
	want := func(branch string) {
		t.Helper()
		if s.DefaultBranch != branch {
			t.Fatalf("the default branch is %q; want %q", s.DefaultBranch, branch)
		}
	}
	s.log(Entry{Push: &Push{Updates: []Update{set("refs/heads/agent/1", none, valueA)}}}, Accepted)
	s.log(pushOf(set("refs/tags/v1", none, valueA)), Accepted)
	want("")
	s.log(pushOf(set(topic, none, valueA), set(master, none, valueA), set(trunk, none, valueA)), Accepted)
	want(master)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	s.log(Entry{Push: &Push{Updates: []Update{set(master, valueA, none)}, Rights: MayChooseDefault}}, DeletesDefault)
	s.log(pushOf(set(master, valueA, none)), Accepted)
	s.log(pushOf(set(main, valueA, valueB)), Accepted)
	s.log(Entry{Configure: &Configure{Settings: Settings{PublicRead: true}}}, Accepted)
	want(master)
	s.log(Entry{Configure: &Configure{Settings: Settings{Revision: s.Settings.Revision, DefaultBranch: trunk}}}, Accepted)
	want(trunk)
	s.log(pushOf(set(trunk, valueA, none), set(master, none, valueB), set("refs/heads/renamed", none, valueA)), Accepted)
	want("refs/heads/renamed")
}

// Every replica applies this push before it can apply the next.
func BenchmarkSlowLargePushAmongDeletions(b *testing.B) {
	s := NewState(testRepo)
	apply := func(s *State, since Position, updates ...Update) {
		e := pushOf(updates...)
		e.ID, e.Since = EntryID{Stamp: s.Position, Nonce: NewNonce()}, since
		if v := must(s.Apply(&e)); v.Code != Accepted {
			b.Fatal(v.Code)
		}
	}
	var updates []Update
	for i := range 250_000 {
		updates = append(updates, set(fmt.Sprint("refs/many/", i), none, valueA))
	}
	apply(s, 0, updates[:Window]...)
	since := s.Position
	for _, u := range updates[:Window] {
		apply(s, s.Position, set(u.Name, valueA, none))
	}
	for b.Loop() {
		apply(s.Clone(), since, updates[Window:]...)
	}
}

func TestNameThatIsDeletedTwiceIsRememberedFromTheSecondTime(t *testing.T) {
	s := newStory(t)
	createAndDelete := func() {
		s.log(pushOf(set(topic, none, valueA)), Accepted)
		s.log(pushOf(set(topic, valueA, none)), Accepted)
	}
	s.log(pushOf(set(main, none, valueA), set("refs/heads/other", none, valueA)), Accepted)
	createAndDelete()
	s.log(pushOf(set("refs/heads/other", valueA, none)), Accepted)
	s.idleUntil(Window / 2)
	late := s.prepared(pushOf(set(topic, none, valueB)))
	createAndDelete()
	s.idleUntil(Window + 10)
	s.log(pushOf(set(main, valueA, valueB)), Accepted)
	if s.RefStats.ForgottenDeletion == 0 {
		t.Fatal("the first deletions are still remembered")
	}
	s.lands(late, Stale)
}

func TestMainThatANarrowTokenMadeIsTheDefault(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Push: &Push{Updates: []Update{set(main, none, valueA)}}}, Accepted)
	s.log(Entry{Push: &Push{Updates: []Update{set(topic, none, valueA)}, Rights: MayChooseDefault}}, Accepted)
	if s.DefaultBranch != main {
		t.Errorf("the default branch is %q", s.DefaultBranch)
	}
}
