package bucket_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/base/knownbug"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/bucket/buckettest"
)

// A crowd is pushes to many repositories, which begin by the store's credit. Each makes three gets, a swap and another get.
type crowd struct {
	monitor *bucket.Monitor
	mu      sync.Mutex
	// gap is the time between two.
	gap time.Duration
	tally
}

type tally struct {
	ended, refused int
	longest        time.Duration
}

// withCrowd has the store take the time that delay returns for each call.
func withCrowd(t *testing.T, delay func(isSwap bool) time.Duration, story func(*crowd)) {
	synctest.Test(t, func(t *testing.T) {
		store := buckettest.NewMemory()
		store.Intercept(func(_ context.Context, call buckettest.Call, apply func() error) error {
			time.Sleep(delay(call.Op == buckettest.Swap))
			return apply()
		})
		c := &crowd{monitor: bucket.Monitored(store), gap: time.Millisecond}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			var balance credit.Credit
			for i := 0; ctx.Err() == nil; i++ {
				c.mu.Lock()
				balance += c.monitor.Credit()
				if balance >= credit.Full {
					balance -= credit.Full
					running.Go(func() { c.push(t.Context(), fmt.Sprint("index/", i)) })
				} else {
					c.refused++
				}
				gap := c.gap
				c.mu.Unlock()
				time.Sleep(gap)
			}
		})
		story(c)
		stop()
		running.Wait()
		time.Sleep(time.Minute)
	})
}

func (c *crowd) push(ctx context.Context, key string) {
	begun := time.Now()
	for range 3 {
		c.monitor.Get(ctx, key, bucket.Absent)
	}
	c.monitor.Swap(ctx, key, bucket.Absent, nil)
	c.monitor.Get(ctx, key, bucket.Absent)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended++
	c.longest = max(c.longest, time.Since(begun))
}

func (c *crowd) offer(perSecond time.Duration, lasting time.Duration) tally {
	c.mu.Lock()
	c.gap, c.tally = time.Second/perSecond, tally{}
	c.mu.Unlock()
	time.Sleep(lasting)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tally
}

// inTurn returns the delays of a store that serves one call at a time. A kind that takes no time waits for no other.
func inTurn(get, swap time.Duration) func(bool) time.Duration {
	var (
		mu   sync.Mutex
		free time.Time
	)
	return func(isSwap bool) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		takes := get
		if isSwap {
			takes = swap
		}
		if takes == 0 {
			return time.Millisecond
		}
		wait := max(0, time.Until(free)) + takes
		free = time.Now().Add(wait)
		return wait
	}
}

func TestFullStoreIsKeptBusyAndItsWaitsShort(t *testing.T) {
	const capacity, period = 200, 10 * time.Second
	for name, delay := range map[string]func(bool) time.Duration{
		"all calls": inTurn(time.Millisecond, time.Millisecond), "swaps": inTurn(0, 5*time.Millisecond),
	} {
		withCrowd(t, delay, func(c *crowd) {
			c.offer(capacity/2, time.Second)
			onset, steady := c.offer(3*capacity, period), c.offer(3*capacity, period)
			t.Logf("%s: at first %+v, and then %+v", name, onset, steady)
			if max(onset.longest, steady.longest) > 6*time.Second || steady.ended < capacity*10*95/100 {
				t.Error("want 95% of the capacity, and no push to take over half of its 12 s")
			}
			c.offer(capacity/2, 2*time.Second)
			if after := c.offer(capacity/2, period); after.refused > 0 {
				t.Errorf("%s: %d pushes were refused 2 s after the overload", name, after.refused)
			}
		})
	}
}

func TestBurstOfCallsCostsNoCredit(t *testing.T) {
	withCrowd(t, inTurn(time.Millisecond/2, time.Millisecond/2), func(c *crowd) {
		for _, percent := range []time.Duration{35, 35, 35, 135, 35, 135, 35} {
			if got := c.offer(400*percent/100, time.Second); got.refused > 0 {
				t.Errorf("%d pushes were refused", got.refused)
			}
		}
	})
}

func TestSlowOrSilentStoreCostsNoCredit(t *testing.T) {
	const usual = 10 * time.Millisecond
	for name, c := range map[string]struct {
		get, swap time.Duration
		// isOutage makes those the time from the change until the store is back.
		isOutage bool
	}{
		"slow swaps": {usual, 2 * time.Second, false}, "slow gets too": {100 * time.Millisecond, 2 * time.Second, false},
		"no swaps": {usual, 5 * time.Second, true}, "no calls": {5 * time.Second, 5 * time.Second, true},
	} {
		var changed atomic.Pointer[time.Time]
		withCrowd(t, func(isSwap bool) time.Duration {
			at, takes := changed.Load(), c.get
			if isSwap {
				takes = c.swap
			}
			if at == nil {
				return usual
			}
			if c.isOutage {
				takes -= time.Since(*at)
			}
			return max(usual, takes)
		}, func(crowd *crowd) {
			crowd.offer(250, 2*time.Second)
			changed.Store(new(time.Now()))
			if got := crowd.offer(250, 10*time.Second); got.refused > 0 {
				t.Errorf("%s: %d pushes were refused", name, got.refused)
			}
		})
	}
}

// The store is not full: each call takes as long, however many there are.
func TestStoreWithVerySlowReadsCostsNoCredit(t *testing.T) {
	var got tally
	withCrowd(t, func(bool) time.Duration { return 800 * time.Millisecond }, func(c *crowd) {
		c.offer(250, 10*time.Second)
		got = c.offer(250, 10*time.Second)
	})
	knownbug.ShowsIf(t, "slow-store-is-taken-for-a-full-one", got.refused > 0, fmt.Sprintf("%+v", got))
}
