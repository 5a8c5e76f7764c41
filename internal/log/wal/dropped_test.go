package wal

import (
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
)

var testMirror = Mirror{Of: "https://old.example.com/app.git", State: MirrorActive}

func mirrorPush(updates ...Update) Entry {
	e := pushOf(updates...)
	e.Push.Options = []string{testMirror.Option()}
	return e
}

func forced(name string, from, to git.ID) Update {
	return Update{Name: name, Old: from, New: to, Forced: true}
}

func newMirrorStory(t *testing.T, protections ...Protection) story {
	s := newStory(t)
	s.log(Entry{Create: &Create{Settings: Settings{Mirror: &testMirror, Protections: protections}}}, Accepted)
	return s
}

func (s story) wantDropped(want ...git.ID) {
	s.Helper()
	var got []git.ID
	for value, err := range s.DroppedValues(DroppedValue{}) {
		got = append(got, must(value.ID, err))
	}
	if !slices.Equal(got, want) {
		s.Fatalf("the dropped values are %v; want %v", got, want)
	}
}

func TestMirrorsPushKeepsWhatItDropsUntilThatIsForgotten(t *testing.T) {
	const main, topic, slice = "refs/heads/main", "refs/heads/topic", SlicePrefix + "/import"
	s := newMirrorStory(t)
	s.log(mirrorPush(set(main, none, valueA), set(topic, none, valueC), set(slice, none, valueA)), Accepted)
	s.log(mirrorPush(set(main, valueA, valueB), set(slice, valueA, none)), Accepted)
	s.log(mirrorPush(forced(main, valueB, valueA), set(topic, valueA, none)), Moved)
	s.wantDropped()

	seen := s.log(mirrorPush(forced(main, valueB, valueA)), Accepted).Position
	s.log(mirrorPush(set(topic, valueC, none)), Accepted)
	s.wantDropped(valueB, valueC)
	s.wantRefs(map[string]git.ID{main: valueA})

	s.log(Entry{ForgetDropped: &ForgetDropped{Through: seen}}, Accepted)
	s.wantDropped(valueC)
	s.log(Entry{ForgetDropped: &ForgetDropped{Through: s.Position + 100}}, Accepted)
	s.wantDropped()
	s.log(mirrorPush(forced(main, valueA, valueB)), Accepted)
	s.wantDropped(valueA)
}

func TestOnlyProtectionsAgainstLossBindAMirror(t *testing.T) {
	const main = "refs/heads/main"
	s := newMirrorStory(t, Protection{
		Pattern: "refs/*", NoForce: true, NoDelete: true, LandingsOnly: true, Writers: []string{"nobody"}, Checks: []RequiredCheck{{Name: "ci"}},
	})
	s.log(mirrorPush(set(main, none, valueA), set(SlicePrefix+"/import", none, valueA)), Accepted)
	s.log(mirrorPush(set(main, valueA, valueB), set(SlicePrefix+"/import", valueA, none)), Accepted)
	s.log(mirrorPush(forced(main, valueB, valueA)), ProtectedFromForce)
	s.log(mirrorPush(set(main, valueB, none)), ProtectedFromDelete)

	// A logged entry keeps its verdict, and stores nothing that its release could not read.
	old := mirrorPush(forced(main, valueB, valueA))
	old.Format = Format8
	s.log(old, Accepted)
	s.wantDropped()
}

func TestAWithheldPackIsKeptOutsideTheList(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	withheld := s.newPack()
	rival := s.prepared(Entry{Withhold: &Withhold{Pack: s.newPack()}})
	s.log(Entry{Withhold: &Withhold{Pack: withheld}}, Accepted)
	s.lands(rival, Outdated)
	late := s.prepared(Entry{Withhold: &Withhold{Forgotten: s.Dropped.Forgotten}})
	s.log(Entry{Condemn: &Condemn{}}, Accepted)
	s.lands(late, Stale)
	has := func(packs []*Pack) bool { return slices.Contains(PackNames(packs), withheld.Link.Name()) }
	if has(s.Packs) || has(s.PacksToFork(Format10)) || !has(s.KeptPacks()) {
		t.Errorf("the list is %q, and %q are kept; want the withheld pack only among those", PackNames(s.Packs), PackNames(s.KeptPacks()))
	}
	s.log(Entry{Delete: &Delete{}}, Accepted)
	if s.Withheld != nil || !has(s.State.Log.Recoverable[0].Fork.Packs) {
		t.Error("an undelete would not bring the withheld pack")
	}
	if late.Format = Format9; late.validate() == nil {
		t.Error("it passes for an entry of format 9")
	}
}
