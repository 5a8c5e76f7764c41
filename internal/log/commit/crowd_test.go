package commit

import (
	"testing"

	"kedge.dev/kedge/internal/log/wal"
)

func TestServerInACrowdWritesNoRecordForItsOwnPushes(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		s := w.servers[0]
		s.warmUp()
		for _, c := range []struct{ peerless, forCrowd bool }{{true, true}, {true, false}, {false, true}} {
			s.peerless.Store(c.peerless)
			g := &gathering{ctx: w.Context(), known: w.head(), bytes: wal.MinStoredBytes, proposals: []wal.Proposal{newPush(wal.MinStoredBytes, nil)}}
			g.known.Index.ForCrowd = c.forCrowd
			if wrote := s.seal(testRepo, g).stored != nil; wrote == (c.peerless && c.forCrowd) {
				w.Errorf("%+v: wrote a record: %v", c, wrote)
			}
		}
	})
}
