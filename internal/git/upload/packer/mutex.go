package packer

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
)

// A Mutex is a lock around work that requests share. A wait for it can be
// cancelled. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	sem  *semaphore.Weighted
}

// Acquire waits for the lock. A request holds no processor while another does the work.
func (l *Mutex) Acquire(ctx context.Context) error {
	l.once.Do(func() { l.sem = semaphore.NewWeighted(1) })
	if l.sem.TryAcquire(1) {
		return nil
	}
	cost.Of(ctx).Pause()
	defer phase.Begin(ctx, phase.OnOthers).End()
	return l.sem.Acquire(ctx, 1)
}

// Release unlocks l.
func (l *Mutex) Release() { l.sem.Release(1) }
