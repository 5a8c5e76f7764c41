package wal

import (
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/git"
)

const main, topic = "refs/heads/main", "refs/heads/topic"

func TestPushAppliesAllOfItsUpdatesOrNone(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)

	stale := pushOf(set(topic, none, valueB), set(main, valueB, valueC))
	stale.Push.Pack = s.newPack()
	if v := s.log(stale, Moved); v.Update != 1 || v.Position != 2 {
		t.Fatalf("the verdict is %+v", v)
	}
	s.wantRefs(map[string]git.ID{main: valueA})
	s.wantPacks()

	s.log(pushOf(set(main, none, valueB)), Moved)
	s.log(pushOf(set(main, none, none)), Moved)
	s.log(pushOf(set(topic, none, valueB), set(main, valueA, none)), Accepted)
	s.wantRefs(map[string]git.ID{topic: valueB})
	if len(s.Events()) != 2 || s.Changed != s.Position {
		t.Fatalf("the events are %v", s.Events())
	}
}

func TestRefusedFirstPushCreatesNoRepository(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, valueA, valueB)), Moved)
	if s.Life != Unborn {
		t.Fatal("the repository exists")
	}
}

func TestNamesClashAsThePushWouldLeaveThem(t *testing.T) {
	const x, xy = "refs/heads/x", "refs/heads/x/y"
	s := newStory(t)
	s.log(pushOf(set(x, none, valueA), set(xy, none, valueA)), Clash)
	s.log(pushOf(set(x, none, valueA)), Accepted)
	s.log(pushOf(set(xy, none, valueA)), Clash)
	s.log(pushOf(set(xy, none, valueB), set(x, valueA, none)), Accepted)
	s.log(pushOf(set(x, none, valueA)), Clash)
	s.wantRefs(map[string]git.ID{xy: valueB})
}

func TestProtectionBindsThePushesOrderedAfterIt(t *testing.T) {
	s := newStory(t)
	by := func(actor string, u Update) Entry { return Entry{Actor: actor, Push: &Push{Updates: []Update{u}}} }
	protect := Entry{Configure: &Configure{Settings: Settings{Protections: []Protection{
		{Pattern: main, NoForce: true, NoDelete: true},
		{Pattern: "refs/tags/*", Writers: []string{"release"}},
	}}}}
	s.log(protect, NoRepository)
	s.log(pushOf(set(main, none, valueA), set(main+"line", none, valueA)), Accepted)
	inFlight := s.prepared(pushOf(Update{Name: main, Old: valueA, New: valueB, Forced: true}))
	s.log(protect, Accepted)
	s.log(protect, Outdated)

	s.lands(inFlight, ProtectedFromForce)
	s.log(pushOf(set(main, valueA, none)), ProtectedFromDelete)
	s.log(pushOf(set(main, valueA, valueB), set(main+"line", valueA, none)), Accepted)
	s.log(by("agent", set("refs/tags/v1", none, valueA)), ProtectedFromWriter)
	untagged := s.RefStats.TagsVersion
	s.log(by("release", set("refs/tags/v1", none, valueA)), Accepted)
	if s.RefStats.TagsVersion == untagged {
		t.Fatal("the change of a tag was not noted")
	}
}

func TestDefaultTipsAreOnlyAncestors(t *testing.T) {
	s := newStory(t)
	s.log(pushOf(set(main, none, valueA)), Accepted)
	s.log(pushOf(set(main, valueA, valueB), set(topic, none, valueC)), Accepted)
	s.log(pushOf(set(topic, valueC, valueB)), Accepted)
	if !slices.Equal(s.Recent.DefaultTips, []git.ID{valueA}) {
		t.Fatalf("the tips are %v", s.Recent.DefaultTips)
	}
	s.log(pushOf(Update{Name: main, Old: valueB, New: valueA, Forced: true}), Accepted)
	if len(s.Recent.DefaultTips) > 0 {
		t.Fatal("the tips outlive a force-push, though their commits may be collected")
	}
}

func TestTouchListsARefAndChangesNone(t *testing.T) {
	s := newStory(t)
	var bulk []Update
	for range MaxNotedUpdates + 1 {
		bulk = append(bulk, set("refs/heads/"+NewNonce().String(), none, valueA))
	}
	s.log(pushOf(bulk...), Accepted)
	s.log(Entry{Touch: &Touch{Names: []string{bulk[7].Name, "refs/heads/absent"}}}, Accepted)
	if ref, ok := s.Recent.Get(bulk[7].Name); !ok || ref.ID != valueA || s.Recent.Len() != 1 || s.Changed != 1 {
		t.Fatalf("%d refs are recent, and the last change is at %d", s.Recent.Len(), s.Changed)
	}
}

// A client can choose its entry's nonce, and so use one twice.
func TestTagsVersionDoesNotRecur(t *testing.T) {
	s := newStory(t)
	first := s.prepared(pushOf(set("refs/tags/v1", none, valueA)))
	s.lands(first, Accepted)
	version := s.RefStats.TagsVersion
	s.log(pushOf(set("refs/tags/v1", valueA, none), set("refs/tags/v2", none, valueB)), Accepted)
	again := s.prepared(pushOf(first.Push.Updates...))
	again.ID.Nonce = first.ID.Nonce
	s.lands(again, Accepted)
	if s.RefStats.TagsVersion == version {
		t.Error("two sets of tags have one version")
	}
}

func TestForgottenDefaultBranchIsNotGuessed(t *testing.T) {
	s := NewState("acme/web")
	for s.Position = 1; s.Position <= 2*maxFormerDefaults; s.Position++ {
		s.noteFormerDefault(fmt.Sprint(s.Position - 1))
	}
	for at := range Position(2 * maxFormerDefaults) {
		if name, known := s.DefaultBranchAt(at); known != (at > maxFormerDefaults) || (known && name != fmt.Sprint(at)) {
			t.Errorf("at %d the default branch is %q, and known: %v", at, name, known)
		}
	}
}
