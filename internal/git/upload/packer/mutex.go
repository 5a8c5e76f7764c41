package packer

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A Mutex is a lock around work that requests share. A wait for it can be
// cancelled. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	sem  *semaphore.Weighted
}

// Acquire waits for the lock. Any wait goes through the account, so a request holds
// no processor while another does the work.
func (l *Mutex) Acquire(ctx context.Context, account Account) error {
	l.once.Do(func() { l.sem = semaphore.NewWeighted(1) })
	if l.sem.TryAcquire(1) {
		return nil
	}
	acquired := false
	err := account.Await(func() { acquired = l.sem.Acquire(ctx, 1) == nil })
	if !acquired {
		return ctx.Err()
	}
	if err != nil {
		l.Release()
	}
	return err
}

// Release unlocks l.
func (l *Mutex) Release() { l.sem.Release(1) }
