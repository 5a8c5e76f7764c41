package flow

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/knownbug"
)

// Twice as many checkouts come as the processor can finish, and each client gives up after 3 s.
func TestOverloadOfLongRequestsFinishesWhatItCan(t *testing.T) {
	const each, patience, count = 100 * time.Millisecond, 3 * time.Second, 400
	var finished, refused atomic.Int64
	onRig(t, func(r *rig) {
		for range count {
			checkout := r.request("acme/ci")
			time.AfterFunc(patience, func() { end(checkout) })
			r.running.Go(func() {
				defer end(checkout)
				if checkout.begin(Starts, 0) != nil {
					refused.Add(1)
				} else if compute(checkout, each, new(atomic.Int64)) == nil {
					finished.Add(1)
				}
			})
			time.Sleep(each / 2)
		}
		r.pass(patience)
	})
	knownbug.ShowsIf(t, "overload-of-long-requests-finishes-few", finished.Load() < count/3,
		fmt.Sprintf("of %d, %d were finished and %d refused, with time for half", count, finished.Load(), refused.Load()))
}
