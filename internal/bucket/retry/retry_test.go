package retry

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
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

// A slowBody is read from another store.
type slowBody struct{}

func (slowBody) ReadAt(p []byte, _ int64) (int, error) {
	time.Sleep(time.Minute)
	return len(p), nil
}

// A hashingDriver reads the body before it sends it, and its first request fails.
type hashingDriver struct {
	Driver
	puts int
}

func (d *hashingDriver) Put(_ context.Context, _ *Attempt, _ string, body *io.SectionReader, _ bucket.Tag) error {
	d.puts++
	if _, err := io.ReadAll(body); err != nil || d.puts > 1 {
		return err
	}
	return io.ErrUnexpectedEOF
}

func TestSlowBodyIsNotSilenceOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := Wrap(new(hashingDriver)).Put(t.Context(), "key", slowBody{}, 1); err != nil {
			t.Error(err)
		}
	})
}

type slowDriver struct {
	Driver
	requests int
}

func (d *slowDriver) Get(ctx context.Context, a *Attempt, key string, _ bucket.Version, _ int) ([]byte, bucket.Info, bucket.Tag, error) {
	return nil, bucket.Info{}, "", d.Put(ctx, a, key, nil, "")
}

func (d *slowDriver) Put(ctx context.Context, a *Attempt, _ string, _ *io.SectionReader, _ bucket.Tag) error {
	d.requests++
	ctx, finish := a.Watch(ctx, func() (time.Duration, bool) { return 0, false })
	defer finish()
	clock.Sleep(ctx, 2100*time.Millisecond)
	return context.Cause(ctx)
}

func TestCallsToAStoreThatIsAlwaysSlowAreSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := new(slowDriver)
		b := Wrap(driver)
		for range 3 {
			driver.requests = 0
			_, _, errGet := b.Get(t.Context(), "key", bucket.Absent)
			if _, err := bucket.Write(t.Context(), b, "key", []byte("x")); err != nil || errGet != nil {
				t.Fatal(err, errGet)
			}
		}
		if driver.requests != 2 {
			t.Errorf("the third read and write took %d requests", driver.requests)
		}
	})
}

// A silentDriver never answers a swap.
type silentDriver struct{ Driver }

func (silentDriver) Swap(ctx context.Context, _ string, _ bucket.Version, _ []byte) (bucket.Version, error) {
	<-ctx.Done()
	return "", ctx.Err()
}

func TestUnansweredSwapEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*bucket.GiveUpAfter)
		defer cancel()
		_, err := Wrap(silentDriver{}).Swap(ctx, "key", bucket.Absent, []byte("body"))
		if !errors.Is(err, bucket.ErrUnavailable) || !errors.Is(err, bucket.ErrUnanswered) || !errors.Is(err, bucket.ErrTransient) || ctx.Err() != nil {
			t.Errorf("it ended with %v; want it given up before its caller's deadline", err)
		}
	})
}
