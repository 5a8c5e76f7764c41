package wal

import (
	"slices"
	"strings"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func TestEveryFileThatMayHoldObjectsIsErasable(t *testing.T) {
	const repo = Repo("acme/app")
	for _, kind := range Kinds {
		// A rollup is only ever swapped for a version that was there, so no deletion is undone.
		if key := repo.NewKey(3, kind); bucket.IsErasable(key) != (MayHoldObjects(key) && kind != KindRollup) {
			t.Errorf("%s is erasable: %t", key, bucket.IsErasable(key))
		}
	}
	object := LFSKey{Incarnation: Incarnation{Repo: repo, Born: 1}, OID: strings.Repeat("a", 64), Stamp: 7}
	old, note, mark, empty, private := object, object, object, object, object
	private.Private = PrivateLFS{Uploader: UploaderOf("ann"), Size: 9}
	old.Format4 = true
	note.Format4, note.Note = true, true
	mark.Damaged = true
	empty.OID = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	for key, want := range map[LFSKey]bool{object: true, old: true, private: true, note: false, mark: false, empty: false} {
		if bucket.IsErasable(key.String()) != want {
			t.Errorf("%s is erasable: %t", key, !want)
		}
	}
}

func TestPurgeNoteOfFormat8StillNamesItsObjects(t *testing.T) {
	objects := []git.ID{hashtest.ID(1), hashtest.ID(2)}
	if note := DecodePurgeNote(seal(magicPurgeNote8, objects)); !slices.Equal(note.Objects, objects) || note.Open != 0 {
		t.Errorf("got %+v", note)
	}
}
