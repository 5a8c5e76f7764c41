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
		_, ok := s.Lineage()[0].HasUnnamed(LFSKey{Incarnation: s.Incarnation(), OID: oidOf(0), Stamp: stamp, Format4: true}.String())
		return ok
	}
	first := s.Position + 1
	for range maxUnfinished + 1 {
		s.log(Entry{BeginUpload: &BeginUpload{}}, Accepted)
	}
	if len(s.Uploads4.Unfinished) != maxUnfinished || has(first+1) {
		t.Errorf("%d uploads are unfinished; want the latest %d", len(s.Uploads4.Unfinished), maxUnfinished)
	}
	for _, stamp := range []Position{first, first + 2} {
		s.log(Entry{FinishUpload: &FinishUpload{Stamp: stamp}}, Accepted)
		if !has(stamp) || has(first+1) {
			t.Errorf("finishing the upload at %d should add its object, and no other", stamp)
		}
	}
}

func oidOf(n int) string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, n))) }

func (s story) uploadOf(n int) Entry {
	return Entry{AddLFS: &AddLFS{Key: s.NewLFSKey(oidOf(n)), Folder: s.LFSFolder()}}
}

func (s story) wantLFS(ns ...int) {
	s.Helper()
	got := s.LineageToPush()[0].LFS.Recent
	if !slices.EqualFunc(got, ns, func(key LFSKey, n int) bool { return key.OID == oidOf(n) && key.Born >= s.OldestLFSFolder() }) {
		s.Errorf("at position %d a push finds %v, and the sweep takes the folders before %d; want the objects %v", s.Position, got, s.OldestLFSFolder(), ns)
	}
}

func TestPendingLFSObjectsOutlastOnlyThePurgeOfAnEarlierRepository(t *testing.T) {
	s := newStory(t)
	purge := func() {
		must(s.Apply(s.prepared(Entry{Purge: &Purge{Deleted: s.Changed}})))
		if s.State.Log.Purged != s.Position {
			t.Fatal("the purge was refused")
		}
	}
	s.log(s.uploadOf(0), Accepted)
	late := s.prepared(s.uploadOf(1))
	s.log(Entry{Create: &Create{}}, Accepted)
	s.lands(late, Accepted)
	s.wantLFS(0, 1)

	late = s.prepared(s.uploadOf(2))
	s.log(Entry{Delete: &Delete{}}, Accepted)
	s.lands(late, NoRepository)
	s.log(s.uploadOf(3), Accepted)
	purge()
	s.wantLFS(3)

	early := s.prepared(Entry{Purge: &Purge{Deleted: s.Changed}})
	s.log(s.uploadOf(4), Accepted)
	s.lands(early, Outdated)
	s.wantLFS(3, 4)

	late = s.prepared(s.uploadOf(5))
	purge()
	late.ID.Stamp = s.Position // Its proposer does so if it is void.
	s.lands(late, Stale)
	s.wantLFS()
	if late.AddLFS.Folder >= s.OldestLFSFolder() {
		t.Error("no sweep would take the purged objects")
	}
}

func TestRecentLFSKeysAreBoundedAndAbsorbedOnce(t *testing.T) {
	s := newStory(t)
	s.log(Entry{Create: &Create{}}, Accepted)
	for n := range MaxRecentLFS {
		s.log(s.uploadOf(n), Accepted)
	}
	s.log(s.uploadOf(-1), Outdated)
	rewrite := func(absorbed uint32) *Entry {
		table, _ := NewLFSTable(testRepo.NewKey(s.Generation, KindLFSTable), s.State.LFS.Recent[:1])
		return s.prepared(Entry{RewriteLFS: &RewriteLFS{Old: s.State.LFS.TableKeys(), Absorbed: absorbed, New: []LFSTable{table}}})
	}
	rival := rewrite(1)
	s.lands(rewrite(MaxRecentLFS-1), Accepted)
	s.lands(rival, Outdated)
	swept := rewrite(1)
	s.log(Entry{Condemn: &Condemn{}}, Accepted)
	s.lands(swept, Stale)
	s.log(s.uploadOf(-1), Accepted)
	s.wantLFS(MaxRecentLFS-1, -1)
}
