package wal

import (
	"fmt"
	"slices"
	"testing"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/hashtest"
)

func TestBasesAreBoundedAndOutlastACheckpoint(t *testing.T) {
	s, ann := NewState("acme/web"), NewWriter("fleet", "ann", "token")
	s.Recent.addBase(ann, valueA, 1)
	greedy := NewWriter("fleet", "greedy", "token")
	for i := range maxBases {
		s.Recent.addBase(greedy, hashtest.ID(1, byte(i), byte(i>>8)), Position(2+i))
	}
	loaded, err := Load(s.Repo, &Manifest{Memory: bucket.Link{Key: "memory", Size: 1}}, nil, s.EncodeMemory())
	if err != nil {
		t.Fatal(err)
	}
	r := loaded.Recent
	if got := r.Bases(NewWriter("fleet", "ann", "renewed")); !slices.Equal(got, []git.ID{valueA}) {
		t.Errorf("after another's flood, Ann's bases are %v", got)
	}
	if got := r.Bases(greedy); len(got) != maxWriterBases || !r.HasBase(greedy, hashtest.ID(1, 255, 255)) {
		t.Errorf("one writer has %v, want its last %d", got, maxWriterBases)
	}
	for i := range maxBases {
		r.addBase(NewWriter(fmt.Sprint(i), "", ""), valueA, Position(2*maxBases+i))
	}
	if r.bases.Len() != maxBases || r.HasBase(ann, valueA) {
		t.Errorf("the state has %d bases, want the last %d", r.bases.Len(), maxBases)
	}
}
