package confirm

import (
	"bytes"
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/phase"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// maxOwnAge bounds how long after it was sent an earlier read can serve.
	maxOwnAge = 100 * time.Millisecond
	// A log's pace is measured over paceTime.
	paceTime = 500 * time.Millisecond
	// With over maxSought entries under way, every record is taken to have one.
	maxSought = 4
	// A feed's lag is a mean of about lagSamples, and the gap between its records of gapSamples.
	lagSamples = 4
	gapSamples = 16
	// A read that was timed for a swap, and came too early, is made again up to maxRereads times before the swap's answer.
	maxRereads = 3
)

// ownReading is a Reader's state for the reads that no peer may make.
type ownReading struct {
	// owed is what callers of OwnHead wait for, oldest first. All but the last have been sent.
	owed []*ownRead
	// lastOwn is when a read was last sent for them alone, and lastToBucket when one was for anyone.
	lastOwn, lastToBucket time.Time
	lastAnswer            ownAnswer
	pace                  pace
	// lastExpected is when this server last expected a swap of its own entries, and timed when it last sent a read for one.
	lastExpected, timed time.Time
	// expected has the entries of this server that are under way.
	expected map[wal.Nonce]*expectation
	// A swap takes swapTime, of which feedLag has passed when its record comes.
	swapTime, feedLag time.Duration
}

// An expectation is zero until the entry's record has come.
type expectation struct {
	record string
	// seen is when it came. A read that is sent after due should find it in the index.
	seen, due time.Time
	rereads   int
}

// An ownRead is a read that no peer may make, or answer for by a later one.
type ownRead struct {
	// sent belongs to the reader's lock.
	sent bool
	done chan struct{}
	head commit.Head
	err  error
}

// A pace is how fast the log has lately grown.
type pace struct {
	since     time.Time
	position  wal.Position
	perSecond float64
}

func (p *pace) note(position wal.Position) {
	if took := time.Since(p.since); took >= paceTime {
		*p = pace{time.Now(), position, float64(position-min(position, p.position)) / took.Seconds()}
	}
}

// ExpectSwap says that another server's swap, with an entry of this one, should end after so long. A read is timed
// to end with it, since a write lands well before it is answered. If that is too early, [Reader.OwnHead] reads again.
func (r *Reader) ExpectSwap(after time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expectSwapLocked(after)
}

// ExpectSwapOf is ExpectSwap for the swap whose record has an entry. The caller calls ended when it has heard of that swap's end, or given up.
func (r *Reader) ExpectSwapOf(entry wal.Nonce, takes time.Duration) (ended func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.swapTime = takes
	if r.expected == nil {
		r.expected = map[wal.Nonce]*expectation{}
	}
	e := new(expectation)
	r.expected[entry] = e
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !e.seen.IsZero() {
			r.feedLag += (min(max(takes-time.Since(e.seen), 0), takes/2) - r.feedLag) / lagSamples
		} else if len(r.expected) <= maxSought && r.feedIsLateLocked() {
			r.expectSwapLocked(time.Microsecond) // The read then runs beside those of the records that are missing.
		}
		delete(r.expected, entry)
	}
}

// NoteRecord is told of each record that this server is sent on its way to the bucket.
func (r *Reader) NoteRecord(key string, data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if gap := time.Since(r.lastRecordAt); gap < paceTime {
		r.recordGap += (gap - r.recordGap) / gapSamples
	}
	r.lastRecord, r.lastRecordAt = key, time.Now()
	hasOurs := len(r.expected) > maxSought
	after := r.swapTime - min(r.feedLag, r.swapTime/2)
	for entry, e := range r.expected {
		if len(r.expected) > maxSought {
			break
		}
		if e.seen.IsZero() && bytes.Contains(data, entry[:]) {
			*e, hasOurs = expectation{record: key, seen: time.Now(), due: time.Now().Add(after - r.leadLocked(after)*5/4)}, true
		}
	}
	if hasOurs {
		r.expectSwapLocked(after)
	}
}

// leadLocked returns how long before a swap's end a read is sent for it.
func (r *Reader) leadLocked(after time.Duration) time.Duration {
	return min(r.lastAnswer.took*5/4, after/2) // Timers fire late.
}

// rereadLocked follows a read that was due to find an entry's record, and has not. So the swap is slow, and
// its answer would be followed by a whole read. The share pays for one that ends about when the swap does.
func (r *Reader) rereadLocked(last ownAnswer) {
	if r.lastToBucket.After(last.sent) || len(r.expected) > maxSought {
		return
	}
	for _, e := range r.expected {
		missed := e.record != "" && !last.sent.Before(e.due) && !last.head.Index.Carries(r.repo, e.record)
		if missed && e.rereads < maxRereads && r.router.spend() {
			e.rereads++
			r.timed = time.Now()
			r.nextWithinLocked(outsideShare)
			return
		}
	}
}

func (r *Reader) expectSwapLocked(after time.Duration) {
	r.lastExpected = time.Now()
	lead := r.leadLocked(after)
	if lead == 0 || r.ctx.Err() != nil {
		return
	}
	r.service.config.Work.Go(func() {
		clock.Sleep(r.ctx, after-lead)
		r.mu.Lock()
		defer r.mu.Unlock()
		switch {
		case time.Since(r.lastToBucket) <= lead/4:
			r.timed = r.lastToBucket
		case r.ownWaitLocked() <= 0:
			r.timed = time.Now()
			r.nextWithinLocked(outsideShare)
		}
	})
}

// OwnHead is Next and Head for a caller who takes no peer's word. Any read that this server makes for
// itself will do. If none comes, one is made as soon as the server's share of ownReads allows.
// The follower may have a later head already.
//
// So will a read that was sent between since and the call, if enough is true of its head: one that is in flight, or
// the last, if it was sent within maxOwnAge. Thus a receiver's read can overlap the swap that it checks.
func (r *Reader) OwnHead(ctx context.Context, since time.Time, enough func(commit.Head) bool) (commit.Head, error) {
	defer phase.Begin(ctx, phase.Confirming|phase.OnLog).End()
	var (
		own      *ownRead
		ownDone  <-chan struct{}
		overdue  <-chan time.Time
		inFlight time.Time
	)
	for first := true; ; first = false {
		r.mu.Lock()
		last := r.lastAnswer
		if first {
			inFlight = r.timed
		}
		r.mu.Unlock()
		if last.sent.After(since) && time.Now().Before(last.expires) && enough(last.head) {
			return last.head, nil
		}
		cost.Of(ctx).Pause()
		// A read that was timed for the swap will probably do, so it has its usual time before another is sent.
		if patience := time.Until(inFlight.Add(last.took * 5 / 4)); own == nil && last.sent.Before(inFlight) && patience > 0 {
			overdue = time.After(patience)
		} else if own == nil {
			own = r.nextOwn()
			ownDone, overdue = own.done, nil
		}
		select {
		case <-last.replaced:
		case <-overdue:
		case <-ownDone:
			return own.head, own.err
		case <-ctx.Done():
			return commit.Head{}, ctx.Err()
		case <-r.ctx.Done():
			return commit.Head{}, r.ctx.Err()
		}
	}
}

// ownWaitLocked returns how long a read outside the share must wait. An entry causes two at most, both on its proposer.
// So while the log is slow enough, proposers need no shares to stay within ownReads.
func (r *Reader) ownWaitLocked() time.Duration {
	if time.Since(r.lastExpected) < paceTime && 2*r.pace.perSecond <= ownReads {
		return 0
	}
	return r.router.ownGap() - time.Since(r.lastOwn)
}

// An ownAnswer is what the bucket has told this server.
type ownAnswer struct {
	head commit.Head
	// sent is when the read was.
	sent, expires time.Time
	took          time.Duration
	replaced      chan struct{}
}

func (r *Reader) noteOwnAnswer(head commit.Head, sent time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sent.Before(r.lastAnswer.sent) {
		return
	}
	close(r.lastAnswer.replaced)
	took := time.Since(sent)
	r.lastAnswer = ownAnswer{head: head, sent: sent, took: took, expires: sent.Add(maxOwnAge), replaced: make(chan struct{})}
	r.rereadLocked(r.lastAnswer)
}

func (r *Reader) nextOwn() *ownRead {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.owed); n > 0 && !r.owed[n-1].sent {
		return r.owed[n-1]
	}
	own := &ownRead{done: make(chan struct{})}
	r.owed = append(r.owed, own)
	wait := r.ownWaitLocked()
	if wait <= 0 {
		r.nextWithinLocked(outsideShare)
	} else if r.ctx.Err() == nil {
		r.service.config.Work.Go(func() {
			clock.Sleep(r.ctx, wait)
			r.mu.Lock()
			defer r.mu.Unlock()
			if !own.sent {
				r.nextWithinLocked(outsideShare)
			}
		})
	}
	return own
}

// takeOwnLocked returns the latest ownRead that a read will serve, if any. That read is about to go to the bucket.
func (r *Reader) takeOwnLocked(read *Read) *ownRead {
	r.lastToBucket = read.sentAt
	if read.hops == outsideShare {
		r.lastOwn = read.sentAt
	}
	if len(r.owed) == 0 {
		return nil
	}
	own := r.owed[len(r.owed)-1]
	own.sent = true
	return own
}

// answerOwn answers own, unless that is nil or has its answer. A success serves the earlier ones too.
func (r *Reader) answerOwn(own *ownRead, head commit.Head, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := slices.Index(r.owed, own)
	first := 0
	if err != nil {
		first = max(last, 0)
	}
	for _, answered := range r.owed[first : last+1] {
		answered.head, answered.err = head, err
		close(answered.done)
	}
	r.owed = slices.Delete(r.owed, first, last+1)
}
