package packer

import (
	"context"
	"sync"
)

// A Turn is a lock around work that requests share. The zero Turn is free.
type Turn struct {
	once sync.Once
	held chan struct{}
}

// Take waits for the turn. Any wait goes through the account, so a request holds
// no processor while another does the work.
func (t *Turn) Take(ctx context.Context, account Account) error {
	t.once.Do(func() { t.held = make(chan struct{}, 1) })
	select {
	case t.held <- struct{}{}:
		return nil
	default:
	}
	taken := false
	err := account.Await(func() {
		select {
		case t.held <- struct{}{}:
			taken = true
		case <-ctx.Done():
		}
	})
	if !taken {
		return ctx.Err()
	}
	if err != nil {
		t.Release()
	}
	return err
}

// Release ends a turn that was taken.
func (t *Turn) Release() { <-t.held }
