package wal

import "testing"

func TestOnlyTheOldestUnfinishedUploadsAreForgotten(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	has := func(stamp Position) bool {
		_, ok := s.Lineage()[0].Has(LFSKey{Incarnation: s.Incarnation(), OID: "oid", Stamp: stamp}.String())
		return ok
	}
	first := s.Position + 1
	for range maxUnfinished + 1 {
		s.log(Entry{BeginUpload: &BeginUpload{}}, Accepted)
	}
	if len(s.Unfinished) != maxUnfinished || has(first+1) {
		t.Errorf("%d uploads are unfinished; want the latest %d", len(s.Unfinished), maxUnfinished)
	}
	for _, stamp := range []Position{first, first + 2} {
		s.log(Entry{FinishUpload: &FinishUpload{Stamp: stamp}}, Accepted)
		if !has(stamp) || has(first+1) {
			t.Errorf("finishing the upload at %d should add its object, and no other", stamp)
		}
	}
}
