package wal

import (
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
)

// newLargeBlobs returns a pack of large blobs that is like no other.
func (s story) newLargeBlobs() *Pack {
	key := testRepo.NewKey(s.Generation, KindPack)
	return &Pack{Link: bucket.NewLink(key, []byte(key)), Repacked: true, LargeBlobs: true}
}

// repacked returns the packs of n pushes, once each has been folded.
func (s story) repacked(n int) (packs []*Pack) {
	for range n {
		p := s.newLargeBlobs()
		p.LargeBlobs = false
		s.log(repackOf(s.pushPacks(1), p), Accepted)
		packs = append(packs, p)
	}
	return packs
}

// sealOf returns the entry for a segment that has some listed packs of large blobs, and its one new pack.
func (s story) sealOf(since, tip git.ID, moved ...*Pack) (Entry, *Pack) {
	p := s.newPack()
	p.Repacked, p.Sealing = true, &Sealing{Since: since, Tip: tip}
	for _, part := range moved {
		p.Sealing.Parts = append(p.Sealing.Parts, part.Content())
	}
	return Entry{Seal: &Seal{Had: LastSealed(s.Segments()).Tip, Moved: namesOf(moved...), Outputs: []*Pack{p}, Forked: s.State.Log.Forked}}, p
}

func (s story) wantTips(want ...git.ID) {
	s.Helper()
	var tips []git.ID
	for _, segment := range s.Segments() {
		tips = append(tips, segment.Tip)
	}
	if !slices.Equal(tips, want) {
		s.Fatalf("the segments end at %v; want %v", tips, want)
	}
}

func TestSealMovesPacksOnlyTowardsTheFront(t *testing.T) {
	s := newStory(t)
	p, large := s.repacked(2), s.newLargeBlobs()
	s.log(repackOf(s.pushPacks(1), large), Accepted)
	loose := s.pushPacks(1)[0]

	e, first := s.sealOf(none, valueA, large)
	e.Seal.Emptied = namesOf(p[1])
	rival, _ := s.sealOf(none, valueB)
	s.log(e, Accepted)
	s.log(rival, Outdated)
	s.wantPacks(large, first, p[0], loose)

	e, second := s.sealOf(valueA, valueB)
	s.log(e, Accepted)
	s.wantTips(valueA, valueB)

	e, forced := s.sealOf(valueA, valueC)
	s.log(e, Accepted)
	s.wantPacks(large, first, forced, second, p[0], loose)
	s.wantTips(valueA, valueC)
}

func TestSealIsRefusedUnlessItsSegmentFollowsOn(t *testing.T) {
	s := newStory(t)
	p := s.repacked(2)
	e, first := s.sealOf(none, valueA)
	s.log(e, Accepted)
	loose := s.pushPacks(1)[0]
	s.log(condemnOf(p[1]), Accepted)
	for _, spoil := range []func(*Entry){
		func(e *Entry) { e.Format = Format8 },
		func(e *Entry) { e.Seal.Forked++ },
		func(e *Entry) { e.Seal.sealing().Since = valueC },
		func(e *Entry) { e.Seal.sealing().Parts = []bucket.Sum{p[0].Content()} },
		func(e *Entry) { e.Seal.Moved = namesOf(p[0]) },
		func(e *Entry) { e.Seal.Emptied = namesOf(first) },
		func(e *Entry) { e.Seal.Emptied = namesOf(p[1]) },
		func(e *Entry) { e.Seal.Emptied = namesOf(loose) },
		func(e *Entry) { e.Seal.Emptied = namesOf(s.newPack()) },
	} {
		e, _ := s.sealOf(valueA, valueB)
		spoil(&e)
		s.log(e, Outdated)
	}
	e, _ = s.sealOf(valueA, valueB)
	late := s.prepared(e)
	s.log(condemnOf(), Accepted)
	s.lands(late, Stale)

	e, second := s.sealOf(valueA, valueB)
	s.log(e, Accepted) // An open collection does not keep it out.
	s.wantPacks(first, second, p[0], p[1], loose)
}

func TestSegmentsEndAtAPackThatIsCondemnedOrReplaced(t *testing.T) {
	for name, disturb := range map[string]func(s story, large *Pack){
		"condemned": func(s story, large *Pack) { s.log(condemnOf(large), Accepted) },
		"replaced":  func(s story, large *Pack) { s.log(repackOf([]*Pack{large}, s.newLargeBlobs()), Accepted) },
		"staged": func(s story, large *Pack) {
			e := repackOf([]*Pack{large}, s.newLargeBlobs())
			e.Repack.Stage = true
			s.log(e, Accepted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			large := s.newLargeBlobs()
			s.log(repackOf(s.pushPacks(1), large), Accepted)
			for _, e := range []func() (Entry, *Pack){
				func() (Entry, *Pack) { return s.sealOf(none, valueA) },
				func() (Entry, *Pack) { return s.sealOf(valueA, valueB, large) },
				func() (Entry, *Pack) { return s.sealOf(valueB, valueC) },
			} {
				entry, _ := e()
				s.log(entry, Accepted)
			}
			copied := *large
			copied.Link.Key = s.newPack().Link.Key
			s.log(repackOf([]*Pack{large}, &copied), Accepted)
			s.wantTips(valueA, valueB, valueC)
			if fork := (PackList{Packs: s.PacksToFork(NewestFormat)}); len(fork.Segments()) != 3 {
				t.Errorf("a fork has %d segments, want all three", len(fork.Segments()))
			}

			disturb(s, &copied)
			s.wantTips(valueA)
		})
	}
}
