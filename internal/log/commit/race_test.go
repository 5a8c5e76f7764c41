package commit

import (
	"context"
	"errors"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// Ceph answers the loser of a close race with a 500. Only the next read shows that it was a race.
func TestServerThatIsNeverToldOfItsLossesStillAnnounces(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		defer w.servers[0].keepBusy()()
		loser := w.servers[1]
		loser.peerless.Store(true)
		loser.fault = func(_ context.Context, _ buckettest.Call, apply func() error) error {
			err := apply()
			if errors.Is(err, bucket.ErrConflict) {
				return errStore
			}
			return err
		}
		ctx, cancel := context.WithTimeout(w.Context(), 2*time.Second)
		defer cancel()
		p := newProposal()
		_, _, _ = loser.Submit(ctx, testRepo, p, Head{}) // Only a replica would see that it was adopted.
		if !w.logged(p) {
			w.Errorf("want the proposal adopted, got %d lost swaps", loser.swaps.Load())
		}
	})
}
