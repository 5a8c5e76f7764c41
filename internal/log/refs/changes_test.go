package refs

import (
	"bytes"
	"testing"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func someChanges() *Map {
	m := NewMap()
	m.Set(Ref{Ref: git.Ref{Name: "refs/heads/a", ID: hashtest.ID(1)}, Version: 7, Written: 9}, 1)
	m.Delete("refs/heads/ab", 2)
	m.Set(Ref{Ref: git.Ref{Name: "refs/tags/v1", ID: hashtest.ID(2), Peeled: hashtest.ID(3)}, Version: 300}, 3)
	return m
}

func TestChangesMoveToAnotherMapWithTheirDeletions(t *testing.T) {
	from, to := someChanges(), NewMap()
	to.Set(Ref{Ref: git.Ref{Name: "refs/heads/ab", ID: hashtest.ID(4)}}, 1)
	to.SetChanges(from.EncodeChanges(), 5)
	for _, name := range []string{"refs/heads/a", "refs/heads/ab", "refs/tags/v1"} {
		want, wantFound, _ := from.Get(name)
		if got, found, err := to.Get(name); err != nil || found != wantFound || got != want {
			t.Errorf("%s is %v, %v, %v; want %v, %v", name, got, found, err, want, wantFound)
		}
	}
	if left := to.Rebase(nil, 5).Changes(); left != 0 {
		t.Errorf("%d changes outlast a checkpoint at their position", left)
	}
}

func FuzzChanges(f *testing.F) {
	whole := someChanges().EncodeChanges()
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if !ValidChanges(data) {
			return
		}
		first, second := NewMap(), NewMap()
		first.SetChanges(data, 1)
		second.SetChanges(first.EncodeChanges(), 1)
		if !bytes.Equal(first.EncodeChanges(), second.EncodeChanges()) {
			t.Error("the changes differ once they have been encoded again")
		}
	})
}
