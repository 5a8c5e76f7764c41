package confirm

import "time"

// gapLocked returns how to wait until a read may be sent.
func (r *Reader) gapLocked(hops int) (wait func()) {
	if len(r.sent) == 0 && r.router.withinShare() {
		return func() {}
	}
	if r.slowGapLocked() > 0 {
		return r.awaitSlowGap
	}
	since, least := time.Since(r.lastSent), r.router.gap(hops, len(r.sent))
	excess := len(r.sent) - eagerReads*int(readGap/least)
	if excess <= 0 {
		return func() { time.Sleep(least - since) }
	}
	gap, oldest := readGap<<min(excess, maxGapDoublings), r.sent[0]
	return func() {
		select {
		case <-time.After(gap - since):
		case <-oldest.done:
			time.Sleep(readGap - r.SinceSent())
		}
	}
}

// slowGapLocked returns how much longer a slow store has before the next read.
func (r *Reader) slowGapLocked() time.Duration {
	if len(r.sent) == 0 {
		return 0
	}
	age := time.Since(r.sent[0].sentAt)
	if age < slowAge {
		return 0
	}
	return min(age>>max(slowReads-len(r.sent), 0), maxSlowGap) - time.Since(r.lastSent)
}

func (r *Reader) awaitSlowGap() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for left := r.slowGapLocked(); left > 0 && r.ctx.Err() == nil; left = r.slowGapLocked() {
		oldest := r.sent[0]
		r.mu.Unlock()
		select {
		case <-time.After(max(left, slowAge)):
		case <-oldest.done:
		case <-r.ctx.Done():
		}
		r.mu.Lock()
	}
}
