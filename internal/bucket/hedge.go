package bucket

import (
	"bytes"
	"context"
	"io"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A call is overdue once it is late by a quarter of the usual time, or by four times the usual
	// spread, as in TCP. HedgeMargin keeps the scheduler's noise from counting on a very fast store.
	hedgeMargin = 2 * time.Millisecond
	// A twin has to be earned by callsPerTwin calls of its kind, and maxSavedTwins can be saved up.
	// So when the store is overloaded and every call is late, hedging adds a sixteenth at most.
	callsPerTwin  = 16
	maxSavedTwins = 4
	// A kind's usual time is known after knownCalls.
	knownCalls = 4
	// Calls are of one kind if their sizes have as many bits. Those of up to briefCallBytes are all of one.
	briefCallBytes = 64 << 10
	sizeKinds      = 7 // up to 4 MiB
)

// A hedger learns how long each kind of call takes, and sends the twins.
type hedger struct {
	Bucket
	gets, swaps kind
	reads, puts [sizeKinds]kind
	twins       atomic.Int64
}

// newHedger starts with twins in hand for swaps and records, which hold up every push.
func newHedger(b Bucket) *hedger {
	h := &hedger{Bucket: b}
	h.swaps.credit = maxSavedTwins * callsPerTwin
	h.puts[0].credit = maxSavedTwins * callsPerTwin
	return h
}

// A kind is calls that should take about as long as each other.
type kind struct {
	mu sync.Mutex
	// spread is by how much calls differ from usual. One that is overdue counts as just so.
	usual, spread time.Duration
	// calls is how many have been answered, and credit how many of those have not been spent on a twin.
	calls, credit int
}

// ofSize returns nil for a call that is too large to hedge.
func ofSize(kinds *[sizeKinds]kind, bytes int64) *kind {
	if i := bits.Len64(uint64(max(bytes-1, 0) / briefCallBytes)); i < sizeKinds {
		return &kinds[i]
	}
	return nil
}

func (k *kind) learn(took time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.calls++
	k.credit = min(k.credit+1, maxSavedTwins*callsPerTwin)
	if k.calls > 1 {
		took = min(took, k.overdueLocked())
		k.spread += ((took - k.usual).Abs() - k.spread) / 16
	}
	k.usual += (took - k.usual) / time.Duration(min(k.calls, 8))
}

func (k *kind) overdueLocked() time.Duration {
	return k.usual + max(k.usual/4, 4*k.spread) + hedgeMargin
}

// times returns the usual time and that at which a call is overdue, and whether they rest on so many calls.
func (k *kind) times(calls int) (usual, overdue time.Duration, known bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.usual, k.overdueLocked(), k.calls >= calls
}

func (k *kind) payForTwin() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.credit < callsPerTwin {
		return false
	}
	k.credit -= callsPerTwin
	return true
}

// race makes a call, and reports whether its twin's results are the ones to use. Each function
// reports whether it has succeeded, and neither is running when race returns.
func (h *hedger) race(ctx context.Context, k *kind, opts []Option, call, twin func(context.Context) bool) (twinWon bool) {
	if k == nil {
		call(ctx)
		return false
	}
	begun, o := time.Now(), OptionsOf(opts)
	if _, overdue, known := k.times(knownCalls); known && o.hedge && !o.Background {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		succeeded := make(chan bool, 1)
		timer := time.AfterFunc(overdue, func() {
			defer close(succeeded)
			if !k.payForTwin() {
				return
			}
			h.twins.Add(1)
			if twin(ctx) {
				succeeded <- true
				cancel()
			}
		})
		first := call
		call = func(ctx context.Context) bool {
			ok := first(ctx)
			if ok {
				cancel()
			}
			twinWon = !timer.Stop() && <-succeeded && !ok
			return ok || twinWon
		}
	}
	if call(ctx) {
		k.learn(time.Since(begun))
	}
	return twinWon
}

// Get's twin is sent later than the call, so its answer is as fresh.
func (h *hedger) Get(ctx context.Context, key string, known Version, opts ...Option) ([]byte, Info, error) {
	type result struct {
		data []byte
		info Info
		err  error
	}
	into := func(r *result) func(context.Context) bool {
		return func(ctx context.Context) bool {
			r.data, r.info, r.err = h.Bucket.Get(ctx, key, known, opts...)
			return IsAnswer(r.err)
		}
	}
	var r, twin result
	if h.race(ctx, &h.gets, opts, into(&r), into(&twin)) {
		r = twin
	}
	return r.data, r.info, r.err
}

func (h *hedger) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...Option) (err error) {
	var spare []byte
	if h.race(ctx, ofSize(&h.reads, int64(len(dst))), opts, func(ctx context.Context) bool {
		err = h.Bucket.ReadAt(ctx, key, dst, offset, opts...)
		return err == nil
	}, func(ctx context.Context) bool {
		spare = make([]byte, len(dst))
		return h.Bucket.ReadAt(ctx, key, spare, offset, opts...) == nil
	}) {
		copy(dst, spare)
		return nil
	}
	return err
}

func (h *hedger) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...Option) (err error) {
	if h.race(ctx, ofSize(&h.puts, size), opts, func(ctx context.Context) bool {
		err = h.Bucket.Put(ctx, key, body, size, opts...)
		return err == nil
	}, func(ctx context.Context) bool { return h.Bucket.Put(ctx, key, body, size, opts...) == nil }) {
		return nil
	}
	return err
}

// Swap's twins have the same condition, so at most one lands, and the other's failure
// says nothing. A read tells then. One also comes first, since a late swap has often landed, and a
// read is quicker than a write. Whoever hedges a swap must write bytes that never recur.
func (h *hedger) Swap(ctx context.Context, key string, old Version, body []byte, opts ...Option) (version Version, err error) {
	twin := OptionsOf(opts).twin
	if twin == nil {
		twin = &Twin{Body: func() []byte { return body }}
	}
	var (
		twinVersion Version
		twinBody    []byte
		own         bool
	)
	landed := func(ctx context.Context) bool {
		data, info, err := h.Bucket.Get(ctx, key, old)
		twinVersion, own = info.Version, twinBody != nil && bytes.Equal(data, twinBody)
		return err == nil && (own || bytes.Equal(data, body))
	}
	if h.race(ctx, &h.swaps, opts, func(ctx context.Context) bool {
		version, err = h.Bucket.Swap(ctx, key, old, body, opts...)
		return err == nil
	}, func(ctx context.Context) bool {
		if landed(ctx) {
			return true
		}
		var err error
		twinBody, own = twin.Body(), true
		twinVersion, err = h.Bucket.Swap(ctx, key, old, twinBody, opts...)
		return err == nil || landed(ctx)
	}) {
		twin.Won = own
		return twinVersion, nil
	}
	return version, err
}
