package commit

import (
	"fmt"
	"testing"

	"kedge.dev/kedge/internal/base/knownbug"
)

// It counts the swaps that a busy committer makes while another server commits ten entries in turn.
func TestServerWithoutPeersWaitsForAsFewSwapsAsOthers(t *testing.T) {
	swapsAwaited := func(peerless bool) (swaps int64) {
		inWorld(t, 2, func(w *world) {
			log, a, b := watchLog(w), w.servers[0], w.servers[1]
			a.peerless.Store(false)
			b.peerless.Store(peerless)
			defer a.keepBusy()()
			before := a.swaps.Load()
			for range 10 {
				log.wantCommitted(b)
			}
			swaps = a.swaps.Load() - before
		})
		return swaps
	}
	with, without := swapsAwaited(false), swapsAwaited(true)
	knownbug.ShowsIf(t, "costs-that-stay", without >= with*3/2, fmt.Sprintf("it waited for %d swaps, and with peers for %d", without, with))
}
