package replica_test

import (
	"testing"

	"kedge.dev/kedge/internal/wal"
)

func TestPushOutlastsItsStampWhileItUploads(t *testing.T) {
	inWorld(t, func(t *testing.T, s, other *server) {
		base, b := s.confirm(), newBlob(1, 100)
		defer base.Release()
		e := wal.Entry{Push: &wal.Push{Updates: []wal.Update{{Name: b.ref(), New: b.id()}}}, Inline: b.pack()}
		verdict, err := s.ProposeAfter(t.Context(), base.State, e, func() error {
			other.flood(2*int(wal.Window) + 1)
			s.confirm().Release()
			return nil
		})
		if err != nil || verdict.Code != wal.Accepted {
			t.Errorf("%v, %v", verdict.Code, err)
		}
	})
}
