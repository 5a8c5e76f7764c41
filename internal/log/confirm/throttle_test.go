package confirm

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// A throttlingDriver answers one read in each 200 ms.
type throttlingDriver struct {
	retry.Driver
	store              bucket.Bucket
	attempts, lastSlot atomic.Int64
}

func (d *throttlingDriver) Get(ctx context.Context, _ *retry.Attempt, key string, known bucket.Version, _ int) ([]byte, bucket.Info, bucket.Tag, error) {
	d.attempts.Add(1)
	time.Sleep(10 * time.Millisecond)
	slot := time.Now().UnixMilli() / 200
	if last := d.lastSlot.Swap(slot); last == slot {
		return nil, bucket.Info{}, "", retry.ErrNotNow
	}
	data, info, err := d.store.Get(ctx, key, known)
	if err != nil {
		err = retry.Final(err)
	}
	return data, info, "", err
}

func TestThrottledReadsThatALaterOneServesDoNotMultiply(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		const polls = 200
		w.swap()
		s, store := w.servers[0], &throttlingDriver{store: w.store}
		s.service.config.Bucket = retry.Wrap(store)
		var reads []*Read
		for range polls {
			reads = append(reads, s.Next())
			time.Sleep(50 * time.Millisecond)
		}
		for _, read := range reads {
			if _, err := read.Head(w.t.Context()); err != nil {
				t.Error(err)
			}
		}
		if attempts := store.attempts.Load(); attempts > 3*polls {
			t.Errorf("%d reads made %d attempts, want about two each", polls, attempts)
		}
	})
}
