package wal

import (
	"testing"

	"kedge.dev/kedge/internal/git"
)

func valueIn(h git.Hash, content string) git.ID { return h.Sum(git.TypeBlob, []byte(content)) }

func (s story) wantHash(want git.Hash) {
	s.Helper()
	if s.HashIsOpen() || s.ObjectHash != want {
		s.Fatalf("the hash is %v, and open: %v; want %v", s.ObjectHash, s.HashIsOpen(), want)
	}
}

func inBothHashes(t *testing.T, test func(s story, own, other git.Hash)) {
	for _, h := range git.Hashes {
		t.Run(h.String(), func(t *testing.T) { test(newStory(t), h, h.Other()) })
	}
}

func TestOfTwoFirstPushesTheEarlierChoosesTheHash(t *testing.T) {
	inBothHashes(t, func(s story, own, other git.Hash) {
		for _, created := range []bool{false, true, false} {
			if created {
				s.log(Entry{Create: &Create{}}, Accepted)
				s.log(pushOf(set(topic, none, none)), Accepted) // It has no hash.
			}
			sameRef, otherRef := s.prepared(pushOf(set(main, none, valueIn(other, "a")))), s.prepared(pushOf(set(topic, none, valueIn(other, "a"))))
			s.log(pushOf(set(main, none, valueIn(own, "a"))), Accepted)
			s.lands(sameRef, OtherHash)
			s.lands(otherRef, OtherHash)
			s.wantRefs(map[string]git.ID{main: valueIn(own, "a")})
			s.wantHash(own)

			s.log(Entry{Delete: &Delete{}}, Accepted)
			own, other = other, own
		}
	})
}

func TestAHashOutlastsTheRefs(t *testing.T) {
	inBothHashes(t, func(s story, own, other git.Hash) {
		s.log(Entry{Create: &Create{Hash: &own}}, Accepted)
		s.log(pushOf(set(topic, none, valueIn(other, "a"))), OtherHash)
		s.log(pushOf(set("refs/tags/a", none, valueIn(own, "a"))), Accepted)
		s.log(pushOf(set("refs/tags/a", valueIn(own, "a"), none)), Accepted)
		s.log(pushOf(set(topic, none, valueIn(other, "a"))), OtherHash)
		s.wantHash(own)
	})
}

func TestAnUndeleteBringsBackItsOwnHash(t *testing.T) {
	inBothHashes(t, func(s story, own, other git.Hash) {
		for _, h := range []git.Hash{own, other} {
			s.log(pushOf(set(main, none, valueIn(h, "a"))), Accepted)
			s.log(Entry{Delete: &Delete{}}, Accepted)
		}
		s.log(Entry{Fork: &s.State.Log.Recoverable[0].Fork}, Accepted)
		s.wantHash(own)
	})
}

func TestARestoreKeepsOrChoosesTheHash(t *testing.T) {
	inBothHashes(t, func(s story, own, other git.Hash) {
		restore := func(h git.Hash) Entry {
			e := restoreOf(s.State, map[string]git.ID{main: valueIn(h, "a")}, nil)
			e.Restore.Hash = h
			return e
		}
		s.log(Entry{Create: &Create{}}, Accepted)
		s.log(restore(own), Accepted)
		s.log(restore(other), OtherHash)
		s.wantRefs(map[string]git.ID{main: valueIn(own, "a")})
		s.wantHash(own)
	})
}

func TestFormat8KnowsOnlySHA1(t *testing.T) {
	s := newStory(t)
	wide := pushOf(set(main, none, valueIn(git.SHA256, "a")))
	wide.Format = Format8
	if wide.validate() == nil {
		t.Error("an entry that an old server would misread is valid")
	}
	s.log(Entry{Format: Format8, Create: &Create{}}, Accepted)
	s.wantHash(git.SHA1)

	// A server may not yet have seen the level raised.
	s.log(Entry{Delete: &Delete{}}, Accepted)
	old := pushOf(set(topic, none, valueIn(git.SHA1, "a")))
	old.Format = Format8
	late := s.prepared(old)
	s.log(pushOf(set(main, none, valueIn(git.SHA256, "a"))), Accepted)
	s.lands(late, OtherHash)
}
