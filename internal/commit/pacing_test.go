package commit

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

// TestPacing prints what each pacing costs, on a fake clock.
func TestPacing(t *testing.T) {
	defer func(was string) { pacing = was }(pacing)
	for _, spread := range []float64{0.02, 0.1, 0.3} {
		for _, pacing = range []string{"in turns", "one at a time", "staggered", "in step", "in step, and halfway"} {
			inWorld(t, 1, func(w *world) {
				var (
					puts    atomic.Int64
					mu      sync.Mutex
					took    []time.Duration
					clients sync.WaitGroup
				)
				w.servers[0].config.Bucket.(*buckettest.Memory).Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
					if call.Op == buckettest.Put {
						puts.Add(1)
					}
					time.Sleep(time.Duration(30e6 * math.Exp(spread*rand.NormFloat64())))
					return apply()
				})
				for range 30_000 {
					time.Sleep(time.Duration(4e6 * rand.ExpFloat64()))
					clients.Go(func() {
						begun := time.Now()
						_, _, _ = w.servers[0].Submit(context.Background(), testRepo, newProposal(), Head{})
						mu.Lock()
						defer mu.Unlock()
						took = append(took, time.Since(begun).Round(time.Millisecond))
					})
				}
				clients.Wait()
				slices.Sort(took)
				t.Logf("spread %.2f  %-22s p50 %v  p99 %v  p99.9 %v  %d puts/s", spread, pacing, took[15000], took[29700], took[29970], puts.Load()/120)
			})
		}
	}
}
