package flow

import (
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/credit"
)

// The store ends 25 pushes a second, and its credit is full whenever its line is short, or has only just grown. The clients soon repeat.
func TestMomentOfFullCreditInAnOverloadLetsInNoCrowd(t *testing.T) {
	const clients, each, lag, lasts = 300, 40 * time.Millisecond, 500 * time.Millisecond, 20 * time.Second
	var inLine, seen, finished, slowest atomic.Int64
	onRig(t, func(r *rig) {
		r.config.Credit = func(string) credit.Credit {
			return credit.Of(time.Duration(seen.Load())*each, 500*time.Millisecond, 20*time.Millisecond)
		}
		store, began := make(chan struct{}, 1), now()
		for i := range clients {
			r.running.Go(func() {
				time.Sleep(time.Duration(i) * 5 * time.Second / clients)
				for ; now() < began+lasts; time.Sleep(lag) {
					sent := now()
					push, err := r.push("acme", StartsPush)
					if err != nil {
						continue
					}
					inLine.Add(1)
					store <- struct{}{}
					time.Sleep(each)
					<-store
					inLine.Add(-1)
					end(push)
					finished.Add(1)
					slowest.Store(max(slowest.Load(), int64(now()-sent)))
				}
			})
		}
		for ; now() < began+lasts; time.Sleep(lag) {
			seen.Store(inLine.Load())
		}
		r.pass(time.Minute)
	})
	if wait := time.Duration(slowest.Load()); wait > 4*time.Second || finished.Load() < int64(lasts/each)*3/4 {
		t.Errorf("%d were finished, and the slowest took %v", finished.Load(), wait)
	}
}
