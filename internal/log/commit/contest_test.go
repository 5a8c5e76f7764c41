package commit

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
	"kedge.dev/kedge/internal/log/wal"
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

// A committer that wakes from a pause loses to the one that stood in for it, and yields. Then the last peers
// turn to it, and the other has nothing left to commit.
func TestCommitterThatForgetsItsLossesDoesNotSitOutItsYield(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Swap && a.swaps.Load() <= maxPreferredLosses+1 {
				return bucket.ErrConflict
			}
			return apply()
		}
		go b.submit(newProposal())
		var yieldEnds time.Time
		for yieldEnds.IsZero() {
			time.Sleep(time.Millisecond)
			c := a.committerOf(testRepo)
			c.mu.Lock()
			yieldEnds = c.machine.contest.yieldUntil
			c.mu.Unlock()
		}
		time.Sleep(busyGap + time.Millisecond)
		if committer := b.submit(newProposal()); committer != "a" || !time.Now().Before(yieldEnds) {
			w.Errorf("%s committed %v after the yield's end, and %d markers are left", committer, time.Since(yieldEnds), len(w.markers()))
		}
	})
}

func TestPreferredCommitterAnnouncesWhileItRacesOn(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.servers[0], w.servers[1]
		var announced atomic.Bool
		a.fault = func(_ context.Context, call buckettest.Call, apply func() error) error {
			if call.Op == buckettest.Put && strings.HasPrefix(call.Key, wal.MarkerPrefix) {
				announced.Store(true)
			}
			if call.Op == buckettest.Swap && !announced.Load() {
				return bucket.ErrConflict
			}
			return apply()
		}
		b.submit(newProposal())
		const quietSwaps = 1
		if lost := a.swaps.Load() - quietSwaps; lost > announceLosses {
			w.Errorf("the push was announced after %d lost swaps", lost)
		}
		time.Sleep(time.Second)
		if left := w.markers(); len(left) > 0 {
			w.Errorf("%v is left", left)
		}
	})
}
