package wal

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
)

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

// Uploads of the earliest builds were counted and not tallied, so they look like strays whose number is wrong.
func TestTallyFindsItsStraysOrChangesNothing(t *testing.T) {
	tag := func(kind string, i int) uint64 {
		return TagOf(fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, kind, i))))
	}
	want := make(Tally, MaxTallied+1)
	for left := range MaxTallied + 4 {
		tally := want
		for strays := range MaxTallied + 4 {
			n := int64(left - strays)
			got, count := tally.WithStrays(n)
			found, same := slices.Equal(got, want) && count == int64(left), slices.Equal(got, tally) && count == n
			if !found && (!same || (left < 16 && strays < 16)) {
				t.Errorf("with %d left and %d strays, it counts %d", left, strays, count)
			}
			if got, count := tally.WithStrays(n + 1); !slices.Equal(got, tally) || count != n+1 {
				t.Errorf("with %d left, %d strays and one that was never tallied, it counts %d", left, strays, count)
			}
			tally = tally.Without(tag("stray", strays))
		}
		want = want.With(tag("left", left))
	}
	for n := range int64(3) {
		if _, count := Tally(nil).WithStrays(n); count != n {
			t.Errorf("an empty tally of %d counts %d", n, count)
		}
	}
}
