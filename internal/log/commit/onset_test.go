package commit

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket/buckettest"
)

// The committer is busy, and has learnt that the store is fast. The swap that it then gives up lands all the same.
func TestStoreThatTurnsSlowKeepsOneCommitter(t *testing.T) {
	for _, write := range []time.Duration{time.Second, 2 * time.Second} {
		for range 2 {
			inWorld(t, 3, func(w *world) {
				log := watchLog(w)
				for _, s := range w.servers {
					s.peerless.Store(false)
				}
				w.slowDownFrom(time.Now().Add(5*time.Second), write)
				var (
					pushes  sync.WaitGroup
					mu      sync.Mutex
					slowest time.Duration
				)
				for range 300 {
					time.Sleep(rand.N(120 * time.Millisecond))
					pushes.Go(func() {
						took := log.submit(w.servers[rand.N(len(w.servers))])
						mu.Lock()
						defer mu.Unlock()
						slowest = max(slowest, took)
					})
				}
				pushes.Wait()
				rivals := w.servers[1].swaps.Load() + w.servers[2].swaps.Load()
				if slowest > 4*write || rivals > 0 {
					t.Errorf("at %v a write, the slowest push took %v, and rivals made %d swaps", write, slowest, rivals)
				}
			})
		}
	}
}

// slowDownFrom is [world.slowDown] for writes alone, from a time on.
func (w *world) slowDownFrom(from time.Time, write time.Duration) {
	var before []buckettest.Hook
	for _, s := range w.servers {
		before = append(before, s.fault)
	}
	w.slowDown(write)
	for i, s := range w.servers {
		slow := s.fault
		s.fault = func(ctx context.Context, call buckettest.Call, apply func() error) error {
			if isWrite := call.Op == buckettest.Put || call.Op == buckettest.Swap; isWrite && time.Now().After(from) {
				return slow(ctx, call, apply)
			}
			return before[i](ctx, call, apply)
		}
	}
}
