package access

import (
	"testing"

	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
)

func TestPurgeDoesNotBreakOffTheRefusalOfAKey(t *testing.T) {
	withTwins(t, "refs/tags/v1", func(w *twins) {
		log := func(e wal.Entry) wal.Position {
			s, err := w.replicas[0].Confirm(w.Context())
			if err != nil {
				w.Error(err)
				return 0
			}
			defer s.Release()
			verdict, _ := w.replicas[0].Propose(w.Context(), s.State, e) // A purge forgets its own verdict.
			return verdict.Position
		}
		deleted := log(wal.Entry{Delete: &wal.Delete{}})
		w.before(buckettest.Swap, func() { log(wal.Entry{Purge: &wal.Purge{Deleted: deleted}}) })
		request := wal.Request{ID: wal.RequestID{1}, Key: &wal.Key{Digest: wal.Digest{2}}}
		if answer, _, err := w.caller(1).Keys().Refuse(w.Context(), request, []byte("no such repository")); err != nil || answer.Digest != request.Key.Digest {
			w.Errorf("got %v, %v; want the refusal as the key's answer", answer, err)
		}
	})
}
