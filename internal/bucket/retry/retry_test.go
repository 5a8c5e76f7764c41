package retry

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A pausing context stops whoever first waits on it.
type pausing struct {
	context.Context
	once sync.Once
}

func (p *pausing) Done() <-chan struct{} {
	p.once.Do(func() { time.Sleep(time.Minute) })
	return p.Context.Done()
}

func TestPauseBetweenAttemptsIsNotSilenceOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attempts := 0
		err := new(Bucket).retry(&pausing{Context: t.Context()}, briefStallTimeout, nil, func(*Attempt) error {
			attempts++
			if attempts <= 2 {
				return io.ErrUnexpectedEOF
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}
