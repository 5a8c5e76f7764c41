package wal

import (
	"strconv"
	"testing"

	"kedge.dev/kedge/internal/bucket"
)

func TestRepackAppliesOnlyToARunThatIsStillThere(t *testing.T) {
	s := newStory(t)
	p, merged := s.pushPacks(4), s.newPack()
	s.log(repackOf([]*Pack{p[0], p[2]}, merged), Outdated)
	s.log(repackOf([]*Pack{p[1], p[0]}, merged), Outdated)
	s.log(repackOf(nil, merged), Outdated)
	rival := s.prepared(repackOf(p[2:], s.newPack()))
	s.log(repackOf(p[1:3], merged), Accepted)
	s.lands(rival, Outdated)
	s.wantPacks(p[0], merged, p[3])
}

func TestCollectionStagesCondemnsAndDrops(t *testing.T) {
	s := newStory(t)
	p, staged := s.pushPacks(4), s.newPack()
	stage := repackOf(p[1:3], staged)
	stage.Repack.Stage = true
	s.log(stage, Accepted)
	s.wantPacks(p[0], staged, p[1], p[2], p[3])

	before := s.Clone()
	push, merge := s.prepared(pushOf(set(main, none, valueA))), s.prepared(repackOf(p[2:], s.newPack()))
	s.log(condemnOf(p[1:3]...), Accepted)
	s.lands(push, Stale)
	s.lands(merge, Stale)
	if before.Collecting() {
		t.Fatal("an earlier state has changed")
	}

	// Until the run is dropped whole, nothing may take a part of it.
	s.log(condemnOf(p[3]), Outdated)
	s.log(repackOf(p[1:2]), Outdated)
	s.log(repackOf(p[1:], s.newPack()), Outdated)
	stage.Repack = &Repack{Inputs: namesOf(p[1:3]...), Outputs: []*Pack{s.newPack()}, Stage: true}
	s.log(stage, Outdated)

	rescued := s.newPack()
	s.log(repackOf(p[1:3], rescued), Accepted)
	s.wantPacks(p[0], staged, rescued, p[3])
	s.log(condemnOf(p[3]), Accepted)
}

func TestCollectionOfPacksThatAreApartKeepsEachObjectInItsPlace(t *testing.T) {
	s := newStory(t)
	p := s.pushPacks(6)
	apart := []*Pack{p[1], p[3], p[4]}
	placed := func(inputs []*Pack, stage bool, places ...int) Entry {
		e := repackOf(inputs)
		e.Repack.Stage, e.Repack.Places = stage, places
		for range places {
			e.Repack.Outputs = append(e.Repack.Outputs, s.newPack())
		}
		return e
	}
	s.log(placed(apart, false, 0, 1), Outdated) // That would be a merge.
	s.log(placed(apart, true, 1, 0), Outdated)
	s.log(placed(apart, true, 0, 3), Outdated)
	stage := placed(apart, true, 0, 1, 1)
	s.log(stage, Accepted)
	staged := stage.Repack.Outputs
	s.wantPacks(p[0], staged[0], p[1], p[2], staged[1], staged[2], p[3], p[4], p[5])

	s.log(condemnOf(p[3], p[1]), Outdated)
	s.log(condemnOf(apart...), Accepted)
	s.log(condemnOf(p[2]), Outdated)
	s.log(placed(apart[:1], false), Outdated)
	s.log(placed(apart[1:], false), Outdated)
	s.log(placed(append(apart, p[5]), false), Outdated)
	s.log(placed(apart, true, 0), Outdated)
	s.log(repackOf(apart, s.newPack()), Outdated) // It does not say where the output goes.
	between := s.newPack()
	s.log(repackOf(p[2:3], between), Accepted)

	drop := placed(apart, false, 1)
	s.log(drop, Accepted)
	s.wantPacks(p[0], staged[0], between, staged[1], staged[2], drop.Repack.Outputs[0], p[5])
}

func TestEntriesOfFormat8TakeOnlyRuns(t *testing.T) {
	s := newStory(t)
	p := s.pushPacks(3)
	old := func(e Entry) Entry {
		e.Format = Format8
		return e
	}
	s.log(old(condemnOf(p[0], p[2])), Outdated)
	s.log(condemnOf(p[0], p[2]), Accepted)
	s.log(old(repackOf(p[:1])), Outdated)
	s.log(old(repackOf([]*Pack{p[0], p[2]})), Outdated)
	s.log(repackOf([]*Pack{p[0], p[2]}), Accepted)
	s.wantPacks(p[1])
}

func TestStateTellsWhetherACollectionHasBegun(t *testing.T) {
	s := newStory(t)
	p := s.pushPacks(2)
	s.log(condemnOf(), Accepted)
	old := s.Clone()
	want := func(nothing bool, after string) {
		t.Helper()
		if got := s.HasCondemnedNothingSince(old); got != nothing {
			t.Errorf("after %s, it says that nothing was condemned: %t", after, got)
		}
	}
	s.log(condemnOf(), Accepted)
	s.log(condemnOf(), Accepted)
	want(true, "two closings")
	for i, format := range []Format{Format8, Format9} {
		old = s.Clone()
		e := condemnOf(p[i])
		e.Format = format
		s.log(e, Accepted)
		s.log(repackOf(p[i:i+1]), Accepted)
		for range 4 {
			want(false, "a collection")
			s.log(condemnOf(), Accepted)
		}
	}
}

func TestExpiryNeverGoesBackNorAhead(t *testing.T) {
	s := newStory(t)
	s.idleUntil(10)
	for _, step := range [][2]Position{{7, 7}, {3, 7}, {1000, 13}} {
		s.log(Entry{Condemn: &Condemn{Expire: step[0]}}, Accepted)
		if s.Expired != step[1] {
			t.Fatalf("asked to expire %d, it has expired %d", step[0], s.Expired)
		}
	}
}

func TestOnlyAnIntentCarriesAKeyIntoTheNextGeneration(t *testing.T) {
	s := newStory(t)
	input := s.pushPacks(1)
	bare, protected, revoked := s.newPack(), s.newPack(), s.newPack()
	s.log(Entry{Intend: &Intend{Key: protected.Link.Key}}, Accepted)
	s.log(Entry{Intend: &Intend{Key: revoked.Link.Key}}, Accepted)
	s.log(condemnOf(), Accepted)
	s.log(Entry{Revoke: &Revoke{Keys: []string{revoked.Link.Key}}}, Accepted)

	s.log(Entry{Intend: &Intend{Key: bare.Link.Key}}, Stale)
	foreign := &Pack{Link: bucket.NewLink(Repo("acme/other").NewKey(s.Generation, KindPack), []byte("pack"))}
	for _, p := range []*Pack{bare, revoked, foreign} {
		s.log(pushOfPack(p), Stale)
		s.log(repackOf(input, p), Stale)
	}
	s.log(pushOfPack(protected), Accepted)
	if len(s.State.Log.Intents) > 0 {
		t.Fatalf("intents are left: %v", s.State.Log.Intents)
	}
}

func TestIntentsAreBoundedAtTheCostOfWhoeverHasMost(t *testing.T) {
	s := newStory(t)
	intend := func(actor string, repack bool) string {
		key := s.newPack().Link.Key
		s.log(Entry{Actor: actor, Intend: &Intend{Key: key, Repack: repack}}, Accepted)
		return key
	}
	repacks := []string{intend("kedge", true), intend("kedge", true)}
	early := intend("ann", false)
	for range 2 * maxIntents {
		intend("mallory", false)
	}
	if late := intend("bob", false); !s.State.Log.Intends(early) || !s.State.Log.Intends(late) {
		t.Error("one actor's uploads displaced another's")
	}
	for i := range 2 * maxIntents {
		intend(strconv.Itoa(i), false)
		intend("kedge", false)
	}
	if !s.State.Log.Intends(repacks[0]) || !s.State.Log.Intends(repacks[1]) {
		t.Error("pushes displaced a repack")
	}
	if len(s.State.Log.Intents) != maxIntents+len(repacks) {
		t.Errorf("there are %d intents", len(s.State.Log.Intents))
	}
}
