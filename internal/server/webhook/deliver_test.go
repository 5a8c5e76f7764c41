package webhook

import (
	"testing"

	"kedge.dev/kedge/internal/git/hashtest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestOnlyAnExpiredEventIsMissed(t *testing.T) {
	s := wal.NewState("team/app")
	apply := func(e wal.Entry) {
		t.Helper()
		e.ID, e.Generation = wal.EntryID{Stamp: s.Position, Nonce: wal.NewNonce()}, s.Generation
		e.Since = s.Position
		e.Format = wal.NewestFormat
		if v, err := s.Apply(&e); err != nil || v.Code != wal.Accepted {
			t.Fatal(v, err)
		}
	}
	push := func(name string) {
		apply(wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: name, New: hashtest.ID(1)}}}})
	}
	expireAll := func() { apply(wal.Entry{Condemn: &wal.Condemn{Expire: s.Position}}) }
	next := func() Delivery {
		t.Helper()
		d, err := collect(t.Context(), s, nil, s.Hooks[0])
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	push("refs/heads/a")
	apply(wal.Entry{Subscribe: &wal.Subscribe{Hook: wal.Hook{ID: "h"}}})
	cursor := s.Position
	expireAll()
	expireAll()
	push("refs/heads/b")
	if d := next(); d.Missed || d.After != cursor || len(d.Events) != 1 {
		t.Errorf("after a quiet spell, with the cursor at %d: %+v", cursor, d)
	}
	expireAll()
	push("refs/heads/c")
	if d := next(); !d.Missed || len(d.Events) != 1 {
		t.Errorf("after an undelivered event expired: %+v", d)
	}
}
