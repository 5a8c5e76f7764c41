package bucket

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/base/phase"
)

// A Monitor counts time in ticks, so a pause of the process is not taken for
// silence of the store.
const (
	tick = 500 * time.Millisecond
	// After pingTicks without an answer, the Monitor asks for one at every tick, as far as the budget of spare requests allows.
	pingTicks = 3
	// After downTicks, storage is down. That is 9 s: an outage of 5 s passes
	// unnoticed even if the last answer came 2 s before it.
	downTicks = 18
	// While storage is down, each wait has graceTicks for it to come back. So the
	// first request after an outage succeeds, and one that waits twice more after
	// the 9 s still ends within 15 s.
	graceTicks = 4
	// Calls that have had no answer for outageTicks are in an outage, however brief.
	outageTicks = 2

	// A server that has made steadySwaps swaps finds it odd to hear nothing for as long as silentSwaps take, or minSilence.
	steadySwaps = 64
	silentSwaps = 6
	minSilence  = 180 * time.Millisecond

	// Reads are slow if each of the last timedReads, of up to maxTimedReadBytes, took slowRead.
	timedReads        = 3
	maxTimedReadBytes = 64 << 10
	slowRead          = 200 * time.Millisecond

	// A ping has the time that any call has, or a slow store would never be found to be back.
	pingTimeout = GiveUpAfter
	// readyTimeout is how long Ready waits for its ping.
	readyTimeout = graceTicks * tick
	readyGap     = 20 * time.Millisecond
	pingKey      = probePrefix + "ping" // never written
)

// GiveUpAfter is for how long a call may make no progress. That bounds a
// fault of one key or one kind of request, which a [Monitor] does not see.
const GiveUpAfter = downTicks * tick

// ErrUnavailable means that storage has not answered for longer than anyone
// should wait. A write that fails with it may still land.
var ErrUnavailable = errors.New("storage is unreachable")

// A Monitor is a Bucket that knows for how long storage has not answered, and is
// the one place where a server gives up on it. Once storage is down, every call
// and every other wait that depends on storage ends with [ErrUnavailable], and
// only pings are sent until one is answered. An idle Monitor has no timer and
// sends nothing.
type Monitor struct {
	inner     *hedger
	throttles throttles
	backlog   backlog
	failures  atomic.Int64
	past      atomic.Pointer[pastOutage]

	mu    sync.Mutex
	waits map[*wait]struct{}
	// silentTicks have passed since the last answer, and idleTicks since there
	// was anyone waiting.
	silentTicks, idleTicks int
	ticking                bool
	// calls are under way. UnansweredTicks is those of silentTicks at which any was.
	calls, unansweredTicks int
	// lastOutage is the latest tick that was in an outage.
	lastOutage time.Time
	// answered is when storage last answered, or zero if a call has failed since.
	answered time.Time
	// lastAnswer is the same, whatever has failed since.
	lastAnswer time.Time
	// lastGivenUp is when a call last ended with [ErrUnavailable].
	lastGivenUp time.Time
	// lastAsked is when [Monitor.AfterSilence] last sent a read.
	lastAsked time.Time
	// readTimes has how long the last small reads took, the latest first.
	readTimes [timedReads]time.Duration
	// recovered is nil unless storage is down. The next answer closes it.
	recovered chan struct{}
	// pings is nil unless a ping has been sent since the ticks began. Pings outlast the waits, which may each be shorter.
	pings     context.Context
	stopPings context.CancelFunc
}

var _ Bucket = (*Monitor)(nil)

type wait struct {
	ticks int
	// mostTicks, unless zero, is what the request's budget allows. So is writeTicks, while there is a [pastOutage].
	mostTicks, writeTicks int
	// cancel is nil for a request that only wants storage watched.
	cancel context.CancelCauseFunc
}

// A ProgressReporter tells one Monitor of long transfers that are moving.
type ProgressReporter interface{ OnProgress(func()) }

// A QuickRetrier can repeat at once a small call that the store has put off. That is for a server, whose bulk reads are paced.
type QuickRetrier interface{ RetryQuickly() }

// Monitored returns b if it is a Monitor, and otherwise wraps it in one.
func Monitored(b Bucket) *Monitor {
	if m, ok := b.(*Monitor); ok {
		return m
	}
	m := &Monitor{inner: newHedger(b), waits: map[*wait]struct{}{}}
	m.throttles.byPrefix = map[string]*throttle{}
	if retrier, ok := As[QuickRetrier](b); ok {
		retrier.RetryQuickly()
	}
	if transfers, ok := As[ProgressReporter](b); ok {
		// Progress counts as an answer. On a full link it may be the only one.
		transfers.OnProgress(func() { m.note(nil) })
	}
	return m
}

// Unwrap is for [As].
func (m *Monitor) Unwrap() any { return m.inner.Bucket }

// Watch keeps track of storage for the length of a request, so that an outage is
// counted from its start and not from the request's next call. It never ends the
// request, which may need nothing more from storage.
func (m *Monitor) Watch() (done func()) { return m.add(new(wait)) }

// Wait returns a context for a wait that depends on storage. It ends, with the
// cause [ErrUnavailable], if storage is down or the budget of ctx runs out. The request gives its processor back.
func (m *Monitor) Wait(ctx context.Context) (_ context.Context, done func()) {
	return m.waitUpTo(ctx, 0)
}

func (m *Monitor) waitUpTo(ctx context.Context, writeTicks int) (_ context.Context, done func()) {
	cost.Of(ctx).Pause()
	ctx, cancel := context.WithCancelCause(ctx)
	remove := m.add(&wait{cancel: cancel, mostTicks: ticksLeft(ctx), writeTicks: writeTicks})
	return ctx, func() {
		remove()
		cancel(nil)
	}
}

// Wait is [Monitor.Wait] if b is a Monitor. Otherwise it changes nothing.
func Wait(ctx context.Context, b Bucket) (_ context.Context, done func()) {
	if m, ok := b.(*Monitor); ok {
		return m.Wait(ctx)
	}
	return ctx, func() {}
}

func (m *Monitor) add(w *wait) (remove func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waits[w], m.idleTicks = struct{}{}, 0
	if !m.ticking {
		m.ticking = true
		time.AfterFunc(tick, m.tick)
	}
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.waits, w)
	}
}

func (m *Monitor) tick() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.silentTicks++
	if len(m.waits) == 0 {
		m.idleTicks++
	}
	if m.calls > 0 {
		m.unansweredTicks++
		if m.unansweredTicks >= outageTicks {
			m.lastOutage = time.Now()
		}
	}
	if m.idleTicks > graceTicks {
		// Nobody is asking, so further silence would say nothing of the store.
		m.ticking = false
		if m.pings != nil {
			m.stopPings()
			m.pings = nil
		}
		m.forgetSilenceLocked()
		return
	}
	time.AfterFunc(tick, m.tick)
	if m.silentTicks > pingTicks && len(m.waits) > 0 {
		m.pingLocked()
	}
	down := m.silentTicks > downTicks
	if down && m.recovered == nil {
		m.recovered = make(chan struct{})
	}
	for w := range m.waits {
		w.ticks++
		isSpent := (w.mostTicks > 0 && w.ticks > w.mostTicks) || (w.writeTicks > 0 && w.ticks > w.writeTicks && m.past.Load() != nil)
		if w.cancel != nil && (isSpent || (down && w.ticks >= graceTicks)) {
			w.cancel(ErrUnavailable)
		}
	}
}

func (m *Monitor) pingLocked() {
	if m.pings == nil {
		m.pings, m.stopPings = context.WithCancel(context.Background())
	}
	go func(ctx context.Context) { _ = m.ping(ctx, func() bool { return false }) }(m.pings) // The next tick looks at the outcome.
}

func (m *Monitor) ping(ctx context.Context, mayRetry func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	sent := time.Now()
	_, _, err := m.inner.Get(ctx, pingKey, Absent, retryOnlyIf(mayRetry))
	// That a ping has timed out says nothing of the store if a later one was answered.
	m.mu.Lock()
	overtaken := m.lastAnswer.After(sent)
	m.mu.Unlock()
	if IsAnswer(err) || !overtaken {
		m.note(err)
	}
	if !IsAnswer(err) {
		return err
	}
	return nil
}

func (m *Monitor) forgetSilenceLocked() {
	m.silentTicks, m.unansweredTicks = 0, 0
	if m.recovered != nil {
		close(m.recovered)
		m.recovered = nil
	}
}

// note takes in how a call has ended.
func (m *Monitor) note(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case IsAnswer(err):
		m.answered = time.Now()
		m.lastAnswer = m.answered
		m.noteOutlastedLocked()
		m.forgetSilenceLocked()
	case errors.Is(err, ErrPutOff): // That was one attempt, and the read goes on.
	case !errors.Is(err, context.Canceled): // A caller that leaves says nothing of the store.
		m.answered = time.Time{}
	}
	if errors.Is(err, ErrUnavailable) {
		m.lastGivenUp = time.Now()
	}
}

func (m *Monitor) gaveUpSince(t time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.lastGivenUp.After(t)
}

// IsAnswer reports whether err is what a working store may say.
func IsAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrUnchanged) || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) ||
		errors.Is(err, ErrMismatch)
}

// LastCallFailed reports whether the latest call failed. It sends no request.
func (m *Monitor) LastCallFailed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.answered.IsZero()
}

// SinceOutage returns the time since storage last kept all calls waiting for about a second.
func (m *Monitor) SinceOutage() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.lastOutage)
}

// UsualRead returns how long a small read takes, or zero until several have been timed.
func (m *Monitor) UsualRead() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Min(m.readTimes[:])
}

// SlowRead is UsualRead, or zero unless that is long.
func (m *Monitor) SlowRead() time.Duration {
	if usual := m.UsualRead(); usual >= slowRead {
		return usual
	}
	return 0
}

func (m *Monitor) noteRead(begun time.Time, size int, err error) {
	if !IsAnswer(err) || size > maxTimedReadBytes {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	copy(m.readTimes[1:], m.readTimes[:])
	m.readTimes[0] = time.Since(begun)
}

// Twins returns how many calls have been sent a second time. See [Hedge].
func (m *Monitor) Twins() int64 { return m.inner.twins.Load() }

// AfterSilence calls f if, before stop is called, storage answers nothing at all for many times as long as
// a swap or a slow read takes. It is for a caller who is waiting for writes. Those may only have turned slow, so halfway
// a read is sent. A server that has made few swaps cannot tell, and never calls f.
func (m *Monitor) AfterSilence(f func()) (stop func()) {
	usual, _, known := m.inner.swaps.times(steadySwaps)
	if !known {
		return func() {}
	}
	var (
		limit   = max(minSilence, silentSwaps*max(usual, m.SlowRead()))
		timer   *time.Timer
		stopped bool
		asked   bool
	)
	m.mu.Lock()
	defer m.mu.Unlock()
	timer = time.AfterFunc(limit/2, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		switch left := limit - time.Since(m.lastAnswer); {
		case stopped:
		case left > limit/2:
			asked = false
			timer.Reset(left - limit/2)
		case !asked:
			if m.ticking && time.Since(m.lastAsked) > limit/2 {
				m.lastAsked = time.Now()
				m.pingLocked()
			}
			timer.Reset(limit / 2)
			asked = true
		default:
			go f()
		}
	})
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

// call makes one call of the inner Bucket, unless storage is down and stays so.
func (m *Monitor) call(ctx context.Context, name, key string, send func(context.Context) error) error {
	return m.callUpTo(ctx, name, key, 0, send)
}

func (m *Monitor) callUpTo(ctx context.Context, name, key string, writeTicks int, send func(context.Context) error) (err error) {
	guard.GrowStack()
	timed := phase.BeginCall(ctx, phase.OnBucket, name, key)
	defer func() {
		if IsAnswer(err) {
			timed.End(nil)
		} else {
			timed.End(err)
		}
	}()
	ctx, done := m.waitUpTo(ctx, writeTicks)
	defer done()
	defer func(begun time.Time) { Spend(ctx, begun, err) }(time.Now())
	m.mu.Lock()
	recovered := m.recovered
	m.calls++
	m.mu.Unlock()
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.calls--
	}()
	if recovered != nil {
		select {
		case <-recovered:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	leave, err := cost.Of(ctx).UseBucket(ctx)
	if err != nil {
		return err
	}
	defer leave()
	sent := time.Now()
	err = send(ctx)
	cutOff := errors.Is(context.Cause(ctx), ErrUnavailable) && !IsAnswer(err)
	if cutOff && !errors.Is(err, ErrUnavailable) {
		err = ErrUnavailable
	}
	m.note(err)
	m.countFailure(sent, err)
	return err
}

// Get implements Bucket.
func (m *Monitor) Get(ctx context.Context, key string, known Version, opts ...Option) (data []byte, info Info, err error) {
	err = m.call(ctx, "store.get", key, func(ctx context.Context) (err error) {
		begun, leave := time.Now(), m.backlog.enter(&m.backlog.gets)
		defer func() { leave(err) }()
		data, info, err = m.inner.Get(ctx, key, known, opts...)
		m.noteRead(begun, len(data), err)
		return err
	})
	return data, info, err
}

// ReadAt implements Bucket.
func (m *Monitor) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...Option) error {
	if len(dst) == 0 {
		return nil
	}
	return m.call(ctx, "store.read", key, func(ctx context.Context) error { return m.inner.ReadAt(ctx, key, dst, offset, opts...) })
}

// Put implements Bucket.
func (m *Monitor) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...Option) error {
	return m.write(ctx, "store.put", key, size, func(ctx context.Context) error { return m.inner.Put(ctx, key, body, size, opts...) })
}

// Swap implements Bucket.
func (m *Monitor) Swap(ctx context.Context, key string, old Version, body []byte, opts ...Option) (version Version, err error) {
	err = m.write(ctx, "store.swap", key, int64(len(body)), func(ctx context.Context) (err error) {
		leave := m.backlog.enter(&m.backlog.swaps)
		defer func() { leave(err) }()
		version, err = m.inner.Swap(ctx, key, old, body, opts...)
		return err
	})
	return version, err
}

// List implements Bucket.
func (m *Monitor) List(ctx context.Context, prefix, after string, limit int) (found []Info, err error) {
	err = m.call(ctx, "store.list", prefix, func(ctx context.Context) (err error) {
		found, err = m.inner.List(ctx, prefix, after, limit)
		return err
	})
	return found, err
}

// Delete implements Bucket.
func (m *Monitor) Delete(ctx context.Context, keys ...string) error {
	if len(keys) == 0 {
		return nil
	}
	return m.write(ctx, "store.delete", keys[0], 0, func(ctx context.Context) error { return m.inner.Delete(ctx, keys...) })
}

// Uploads implements Bucket.
func (m *Monitor) Uploads(ctx context.Context, prefix string) (found []Upload, err error) {
	err = m.call(ctx, "store.uploads", prefix, func(ctx context.Context) (err error) {
		found, err = m.inner.Uploads(ctx, prefix)
		return err
	})
	return found, err
}

// Abort implements Bucket.
func (m *Monitor) Abort(ctx context.Context, upload Upload) error {
	return m.call(ctx, "store.abort", upload.Key, func(ctx context.Context) error { return m.inner.Abort(ctx, upload) })
}
