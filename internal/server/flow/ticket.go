package flow

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/credit"
	"kedge.dev/kedge/internal/base/phase"
)

const (
	// Work that cannot be interrupted gets a longer lease, at workBytesPerSecond.
	workBytesPerSecond = 1 << 30
	// A server takes one revocation in each revocationGap, which bounds the growth of the list.
	revocationGap = 4 * time.Millisecond
	// After maxBodySilence, a [cost.WaitingBody] gives its disk to a request that cannot do without.
	maxBodySilence = time.Second
)

// A Ticket is what one request has of the server, or one connection between requests.
// It is a [cost.Meter].
type Ticket struct {
	c    *Controller
	conn *Conn
	// idle says that there is no request: the connection is new, or between two.
	idle    bool
	arrived time.Duration
	// credit is that of the repository, if the request is of a push.
	credit credit.Credit
	// followsListing says that the connection's last request began a push.
	followsListing bool
	// large, unless zero, is the pool that it uses in place of largeMemory.
	large    poolKind
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timeline *phase.Timeline
	// sliceEnds is when Work has to ask again.
	sliceEnds atomic.Int64
	traffic   traffic
	// countsOwnBody is set once [cost.KeptBody] has been released.
	countsOwnBody atomic.Bool

	// The rest is guarded by c.mu. Account is nil once nothing is counted:
	// the ticket has ended, been cut off, or is a peer's.
	account   *account
	seat      *seat
	cut, peer bool
	// isPush says that it is a small push in progress, and isLargePush any other.
	isPush, isLargePush bool
	// isAsking lets one goroutine at a time wait for the request's turn, and the others for asked. A wait for a mutex would stop a fake clock.
	isAsking bool
	asked    sync.Cond
	// isChosen says that a [triage] means to finish it.
	isChosen bool
	// expectedBytes is the least that it holds of small memory, beside connBytes.
	expectedBytes int64
	turn          *turn
	longStep      *turn
	width         int
	sparing       sparing
	// entrance is where it waits for its first turn, until it has had that.
	entrance *entrance
	used     [queueCount]time.Duration
	held     [poolCount]int64
	purposes []reservation
	waiting  waitState
}

// traffic is the bytes that have passed between a ticket and its client.
type traffic struct {
	sending, reading pace
	// sent counts the bytes of the answer, and paced those that have had their turn at the link.
	sent, paced int64
	// While it is idle, received counts the bytes that arrive. Queued is the time that the server
	// has taken to get to them, which does not count against the client.
	received int64
	queued   time.Duration
}

// A waitState says whether a ticket waits, and for whom.
type waitState struct {
	// since is zero while it computes. OnClient counts its waits for the client, each of
	// which is taken to begin when the client falls behind the honest rate.
	since    time.Duration
	onClient int
	// silentSince is when the last of them really began.
	silentSince time.Duration
	// unreadUntil is zero unless a write is blocked. From then on only saved credit keeps the request.
	unreadUntil time.Duration
	// queued counts its waits for each queue, and onMemory those for a pool.
	queued   [queueCount]int
	onMemory int
	// inPool is that of the last.
	inPool poolKind
	// calls counts its reads of stored files that are under way, and allCalls all that it has begun.
	calls, allCalls int
}

type reservation struct {
	purpose string
	bytes   int64
}

var _ cost.Meter = (*Ticket)(nil)

// TicketOf returns the ticket of a request that came through [Controller.Guard].
func TicketOf(ctx context.Context) *Ticket { return ConnOf(ctx).ticket.Load() }

// Work implements [cost.Meter].
func (t *Ticket) Work(bytes int64) error {
	long := time.Duration(bytes) * (time.Second / 1000) / (workBytesPerSecond / 1000)
	if long < slice && now() < time.Duration(t.sliceEnds.Load()) {
		return nil
	}
	return t.work(0, 0, long)
}

func (t *Ticket) work(handicap, maxWait, long time.Duration) error {
	return t.workUnless(t.ctx, handicap, maxWait, long)
}

// workUnless gives up the wait for a processor if ctx ends.
func (t *Ticket) workUnless(ctx context.Context, handicap, maxWait, long time.Duration) error {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if t.asked.L == nil {
		t.asked.L = &t.c.mu
	}
	for t.isAsking {
		t.asked.Wait()
	}
	if long < slice && now() < time.Duration(t.sliceEnds.Load()) {
		return nil // Another goroutine of the request has asked.
	}
	t.isAsking = true
	defer func() {
		t.isAsking = false
		t.asked.Broadcast()
	}()
	t.pauseLocked()
	var step *turn
	rank := t.used[processors] + handicap
	if t.isPush && t.c.ledger.isOverloaded() {
		// Credit alone then bounds pushes, and they go in one line behind the fetches. Were their starts
		// to wait for a quiet moment, they would all go in it, and then all wait for storage.
		rank = max(rank, startRank+time.Duration(StartsPush))
	}
	if long >= 2*slice {
		step, _ = t.awaitTurnLocked(t.ctx, longSteps, 1, t.used[longSteps]+long, 0) // If it fails, so does the next.
		// Other accounts may be waiting for that place, so it goes first in its own.
		rank = -1
	}
	turn, err := t.awaitTurnLocked(ctx, processors, t.width, rank, maxWait)
	t.longStep = step
	if err != nil {
		t.pauseLocked()
	}
	if turn != nil {
		turn.due += long
		t.turn = turn
	}
	if err == nil {
		t.waiting.since = 0
		t.sliceEnds.Store(int64(now() + slice))
	}
	return err
}

var waitIn = [queueCount]phase.Phase{
	processors: phase.OnProcessor, longSteps: phase.OnProcessor, bucketCalls: phase.OnBucket, linkTime: phase.OnLink, revocations: phase.OnOthers,
}

// awaitTurnLocked returns a turn that has begun, or nil if the ticket is not counted. It releases the lock meanwhile.
func (t *Ticket) awaitTurnLocked(ctx context.Context, kind queueKind, width int, rank, maxWait time.Duration) (*turn, error) {
	if t.account == nil || ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if t.account == t.c.leisurely {
		// A sweep's short jobs never run out. So the oldest request's part goes to whichever job has waited longest for a turn.
		t.arrived = now()
	}
	q := t.c.queues[kind]
	next := &turn{ticket: t, account: t.account, width: min(width, q.places), rank: rank}
	next.heavy = kind == processors && t.used[kind] > startRank
	next.opens = t.entrance
	q.join(t.c.root, next)
	if next.started {
		t.c.watchLocked()
		return next, nil
	}
	t.c.wakeLocked()
	next.granted = make(chan struct{})
	if t.isPush && kind == processors {
		t.c.ledger.queue(1)
		defer t.c.ledger.queue(-1)
	}
	defer t.timeline.Begin(waitIn[kind]).End()
	t.waiting.queued[kind]++
	defer func() { t.waiting.queued[kind]-- }()
	var timeout <-chan time.Time
	if maxWait > 0 {
		timeout = time.After(maxWait)
	}
	if err := t.awaitLocked(ctx, next.granted, timeout, "time"); err != nil {
		if t.ctx.Err() != nil {
			next.account.shares[kind].triage.noteLeft(kind, next)
		}
		q.leave(t.c.root, next)
		return nil, err
	}
	return next, nil
}

// awaitLocked releases the lock until granted is closed, the request ends, or the timeout comes.
func (t *Ticket) awaitLocked(ctx context.Context, granted <-chan struct{}, timeout <-chan time.Time, short string) (err error) {
	t.c.mu.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	case <-t.ctx.Done():
	case <-timeout:
		t.c.cuts.WithLabelValues(short).Inc()
		err = cost.ErrBusy
	}
	t.c.mu.Lock()
	return cmp.Or(err, context.Cause(ctx), context.Cause(t.ctx))
}

// Widen implements [cost.Meter].
func (t *Ticket) Widen(goroutines int) {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	t.width = goroutines
}

// Pause implements [cost.Meter].
func (t *Ticket) Pause() {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	t.pauseLocked()
}

func (t *Ticket) pauseLocked() {
	t.sliceEnds.Store(0)
	if t.turn != nil {
		t.c.queues[processors].leave(t.c.root, t.turn)
		t.turn = nil
	}
	if t.longStep != nil {
		t.c.queues[longSteps].leave(t.c.root, t.longStep)
		t.longStep = nil
	}
	if t.waiting.since == 0 {
		t.waiting.since = now()
	}
}

func (t *Ticket) waited() time.Duration {
	if t.waiting.since == 0 {
		return 0
	}
	return max(0, now()-t.waiting.since)
}

// UseBucket implements [cost.Meter].
func (t *Ticket) UseBucket(ctx context.Context) (done func(), err error) {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	return t.useLocked(ctx, bucketCalls, t.used[bucketCalls], 0)
}

// AwaitTurnToRevoke paces revocations. One of the caller's own token goes before its
// others, or the thief of a token could keep the owner waiting with a flood.
func (t *Ticket) AwaitTurnToRevoke(ownToken bool) error {
	rank := slice
	if ownToken {
		rank = 0
	}
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	done, err := t.useLocked(t.ctx, revocations, rank, maxStartWait)
	if err == nil {
		time.AfterFunc(revocationGap, done)
	}
	return err
}

func (t *Ticket) useLocked(ctx context.Context, kind queueKind, rank, maxWait time.Duration) (done func(), err error) {
	t.pauseLocked()
	turn, err := t.awaitTurnLocked(ctx, kind, 1, rank, maxWait)
	calls := 0
	if turn != nil && kind == bucketCalls {
		calls = 1
	}
	t.waiting.calls += calls
	t.waiting.allCalls += calls
	return func() {
		if turn != nil {
			t.c.mu.Lock()
			defer t.c.mu.Unlock()
			t.waiting.calls -= calls
			t.c.queues[kind].leave(t.c.root, turn)
		}
	}, err
}

// Reserve implements [cost.Meter].
func (t *Ticket) Reserve(purpose string, bytes int64) error {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	i := slices.IndexFunc(t.purposes, func(r reservation) bool { return r.purpose == purpose })
	if i < 0 {
		i = len(t.purposes)
		t.purposes = append(t.purposes, reservation{purpose: purpose})
	}
	before := t.purposes[i].bytes
	if bytes <= before {
		return nil
	}
	t.purposes[i].bytes = bytes
	for kind, bytes := range t.needsLocked() {
		if err := t.awaitHoldLocked(poolKind(kind), bytes); err != nil {
			t.purposes[i].bytes = before
			return err
		}
	}
	return nil
}

// needsLocked returns what the ticket's reservations take of each pool of memory. No request
// is counted as more than half of the large one, or it might never run.
func (t *Ticket) needsLocked() (needs [stackMemory + 1]int64) {
	var total int64
	for _, r := range t.purposes {
		total += r.bytes
	}
	small := min(total, smallBytes)
	large := cmp.Or(t.large, largeMemory)
	needs[smallMemory] = connBytes + max(small, t.expectedBytes)
	needs[large] = min(total-small, t.c.pools[large].capacity/2)
	return needs
}

func (t *Ticket) awaitHoldLocked(kind poolKind, bytes int64) error {
	if t.account == nil || bytes <= t.held[kind] {
		return context.Cause(t.ctx)
	}
	if !t.c.mustQueueLocked(kind, t) && t.c.takeLocked(kind, t, bytes) {
		return nil
	}
	t.pauseLocked()
	p, w := t.c.pools[kind], &claim{ticket: t, bytes: bytes, made: now(), granted: make(chan struct{})}
	maxWait, place := p.maxWait, len(p.waiters)
	if kind == smallMemory && t.c.wasLatelyOut() {
		maxWait = catchUpWait
		// The oldest request goes first, or all would get part of what they need, and none enough to end.
		for place > 0 && p.waiters[place-1].ticket.arrived > t.arrived {
			place--
		}
	}
	w.timeout = time.NewTimer(maxWait)
	p.waiters = slices.Insert(p.waiters, place, w)
	t.c.wakeLocked()
	ctx, done := t.c.config.Wait(t.ctx)
	defer done()
	defer t.timeline.Begin(phase.OnMemory).End()
	t.waiting.onMemory++
	t.waiting.inPool = kind
	err := t.awaitLocked(ctx, w.granted, w.timeout.C, kind.String())
	t.waiting.onMemory--
	if slices.Contains(p.waiters, w) {
		p.waiters = without(p.waiters, w)
	}
	return err
}

// Release implements [cost.Meter].
func (t *Ticket) Release(purpose string) {
	if purpose == cost.KeptBody {
		t.countsOwnBody.Store(true)
	}
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	if i := slices.IndexFunc(t.purposes, func(r reservation) bool { return r.purpose == purpose }); i >= 0 {
		t.purposes[i].bytes = 0
		for kind, bytes := range t.needsLocked() {
			t.holdLocked(poolKind(kind), min(bytes, t.held[kind]))
		}
	}
}

// AddDisk implements [cost.Meter]. It never waits.
func (t *Ticket) AddDisk(bytes int64) error {
	var capacity int64
	if bytes > 0 {
		capacity = t.c.config.DiskBytes(t.c.SpooledBytes())
	}
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	switch {
	case t.account == nil:
		return context.Cause(t.ctx)
	case bytes <= 0:
		t.holdLocked(disk, t.held[disk]+bytes)
		return nil
	}
	t.c.pools[disk].capacity = capacity
	if !t.c.takeLocked(disk, t, t.held[disk]+bytes) {
		return cost.ErrDiskFull
	}
	return nil
}

// hasSilentBody reports whether it is collecting a body that has stopped coming. Git pauses in a push, but such a client has no reason to.
func (t *Ticket) hasSilentBody() bool {
	return t.isCollectingBody() && t.waiting.onClient > 0 && now()-t.waiting.silentSince > maxBodySilence
}

func (t *Ticket) isCollectingBody() bool {
	return slices.ContainsFunc(t.purposes, func(r reservation) bool { return r.purpose == cost.WaitingBody && r.bytes > 0 })
}

// FromPeer says that the request is another server's connection, which is never made to wait or cut off.
func (t *Ticket) FromPeer() {
	t.c.mu.Lock()
	defer t.c.mu.Unlock()
	t.peer = true
	t.endLocked()
}

// endLocked gives back all that the ticket has.
func (t *Ticket) endLocked() {
	t.endPushLocked()
	t.endExpectingLocked()
	t.pauseLocked()
	for kind := range t.held {
		t.holdLocked(poolKind(kind), 0)
	}
	t.account.remove(t)
	t.account = nil
}

// cutLocked ends a request before its time. Unless its client has stalled, or has yet to read,
// it can still say why, and its connection is closed after that.
func (t *Ticket) cutLocked(short string) {
	t.c.cuts.WithLabelValues(short).Inc()
	hasStalled := t.waiting.onClient > 0 && (t.waited() > time.Second || short == sockets.String())
	t.cut = true
	t.cancel(cost.ErrBusy)
	t.endLocked()
	switch {
	case t.idle, t.waiting.unreadUntil != 0, hasStalled:
		go t.conn.abort() // Closing waits for a write, which may need the lock.
	case t.waiting.onClient > 0:
		t.conn.stopReading()
		_ = t.conn.SetReadDeadline(time.Now()) // It fails only if the connection is closed.
	}
}
