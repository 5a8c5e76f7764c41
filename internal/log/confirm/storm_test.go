package confirm

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/retry"
)

// A queueingDriver serves one read at a time, and cannot tell that a caller has left.
type queueingDriver struct {
	retry.Driver
	store     bucket.Bucket
	perSecond atomic.Int64

	mu         sync.Mutex
	free       time.Time
	open, most int
	requests   int
}

func (d *queueingDriver) Get(ctx context.Context, a *retry.Attempt, key string, known bucket.Version, _ int) ([]byte, bucket.Info, bucket.Tag, error) {
	ctx, finish := a.Watch(ctx, func() (time.Duration, bool) { return 0, false })
	defer finish()
	d.mu.Lock()
	wait := max(time.Until(d.free), 0) + time.Second/time.Duration(d.perSecond.Load())
	d.free = time.Now().Add(wait)
	d.open++
	d.requests++
	d.most = max(d.most, d.open)
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.open--
	}()
	if !clock.Sleep(ctx, wait+10*time.Millisecond) {
		return nil, bucket.Info{}, "", context.Cause(ctx)
	}
	data, info, err := d.store.Get(ctx, key, known)
	if err != nil {
		err = retry.Final(err)
	}
	return data, info, "", err
}

func (d *queueingDriver) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.requests
}

// The store has twice the capacity that the fleet needs, but for 15 s only two fifths. If each read were
// sent once, the backlog would be gone 9 s later.
func TestFleetRecoversSoonAfterASlowStore(t *testing.T) {
	const servers, wanted, slowSeconds, laterSeconds = 40, 200, 15, 30
	var (
		store = new(queueingDriver)
		err   error
	)
	inWorld(t, servers, func(w *world) {
		w.swap()
		store.store = w.store
		for _, s := range w.servers {
			s.service.config.Bucket = bucket.Monitored(retry.Wrap(store))
			s.service.config.DirectReads = DefaultDirectReads * servers / 400
		}
		load := func(capacity, seconds int) {
			store.perSecond.Store(int64(capacity))
			for i := range wanted * seconds {
				w.servers[i%servers].Next()
				time.Sleep(time.Second / wanted)
			}
		}
		load(2*wanted, 2)
		w.servers[0].sees(1)
		before := store.count()
		load(wanted*2/5, slowSeconds)
		if sent := store.count() - before; sent > wanted*slowSeconds*3/5 {
			t.Errorf("the slow store got %d requests a second", sent/slowSeconds)
		}
		load(2*wanted, laterSeconds)
		_, err = w.servers[0].Next().Head(w.t.Context())
		time.Sleep(time.Minute) // The monitors' timers end.
	})
	if open := store.most / servers; err != nil || open > 5 {
		t.Errorf("a server had up to %d requests open, on average, and the last read ended with %v", open, err)
	}
}
