package wal

import (
	"encoding/binary"
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/git"
)

func TestKeysAreForgottenOldestFirst(t *testing.T) {
	s := NewState("acme/web")
	create := func(n int) Code {
		once := new(Once)
		binary.LittleEndian.PutUint32(once.Key[:], uint32(n))
		v, err := s.Apply(&Entry{
			ID:   EntryID{Stamp: s.Position, Nonce: NewNonce()},
			Push: &Push{Once: once, Updates: []Update{{Name: fmt.Sprint("refs/heads/", n), New: git.ID{1}}}},
		})
		if err != nil {
			t.Fatal(err)
		}
		return v.Code
	}
	for n := range MaxReceipts {
		create(n)
	}
	before := s
	s = s.Clone()
	create(MaxReceipts)
	if second, first := create(1), create(0); second != Repeated || first != Moved {
		t.Errorf("the second key gets %q, and the first %q", second, first)
	}
	if r, ok := before.Receipt(Digest{}); !ok || r.Verdict.Position != 1 {
		t.Error("a clone changed its original")
	}
}
