package bucket

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// The share that is refused is an average over about shareReads attempts.
	shareReads = 32
	// A round trip counts as no less than minRoundTrip, and no more than maxGap.
	minRoundTrip = 10 * time.Millisecond
	// With maxGap between its bulk reads, a server still finds out within seconds that the store has recovered.
	maxGap = time.Second
	// Urgent reads go urgentFactor times as fast, and at least one in each maxUrgentGap.
	urgentFactor = 64
	maxUrgentGap = maxGap / 8
	// A gap under minGap is not worth a timer.
	minGap = time.Millisecond
	// A prefix is forgotten when nobody waits for it, and it has refused nothing for forgetTime.
	forgetTime = 10 * time.Second
	// A prefix is not waited for once it has refused deadRefusals reads in a row, and answered none for deadTime.
	// If it has answered none since it began to refuse, urgent reads wait only for urgentRefusals and [GiveUpAfter].
	urgentRefusals = 32
	deadRefusals   = 96
	deadTime       = time.Minute
	// One that was answering most reads, and has then refused oddRefusals in a row, may be out and not overloaded.
	// Its bulk reads go as fast as urgent ones until deadRefusals and [GiveUpAfter] have shown that, and then give up.
	oddRefusals = 8
	// A store can also throttle one key. So one that is refused apartRefusals times in a row is paced
	// apart, as if it were a prefix. A prefix has up to maxApartKeys such keys, and counts for up to maxCountedKeys.
	apartRefusals  = 16
	maxApartKeys   = 4
	maxCountedKeys = 4096
)

// throttles has the prefixes of which the store is refusing reads.
type throttles struct {
	mu       sync.Mutex
	byPrefix map[string]*throttle
}

// A throttle spaces one server's reads of one prefix. The gap is half a round trip, times the cube of the refusals for each answer.
//
// The curve is steep, so a fleet of any size settles where the store still answers about one attempt in four, and the committer's
// quick retries get through. It has no memory beyond the share, since a server cannot tell whether slowing down helps: a gap
// that grew with each refusal would stop all reads of a store that refuses a steady part. See journal/bugs/fixed/blocks-starve-the-log.md.
type throttle struct {
	share     float64
	roundTrip time.Duration
	lines     [priorities]line
	// timer runs serveLocked when a line's gap is over, or the prefix may be forgotten.
	timer *time.Timer

	// byKey has the refusals of each key since its last answer. It is nil for a key that is paced apart.
	byKey map[string]int

	firstRefusal, lastRefusal time.Time
	// streak counts the refusals since silentSince, which is the time of the last answer, or else of the first refusal.
	streak      int
	silentSince time.Time
	hasAnswered bool

	// whole is the prefix's throttle, which is this one unless its key is paced apart.
	whole *throttle
	// silence is kept only there.
	silence silence
}

// A silence is the refusals since a prefix last answered for any key, paced apart or not.
type silence struct {
	refusals int
	since    time.Time
	// overloaded says that most reads were already being refused when it began.
	overloaded bool
}

// mayBeOutage holds even after deadRefusals, since all of those may have come in one moment.
func (s silence) mayBeOutage() bool {
	return !s.overloaded && s.refusals >= oddRefusals && !s.isOutage()
}

func (s silence) isOutage() bool {
	return !s.overloaded && s.refusals >= deadRefusals && time.Since(s.since) >= GiveUpAfter
}

// A line lets one read through in each gap. Each caller has one place in a round.
type line struct {
	// waiting is sorted by round.
	waiting []*place
	counts  map[*caller]int
	round   int
	// last is when a read was let through. The gap after it is longer or shorter by the fraction jitter, or servers would go in step.
	last   time.Time
	jitter float64
}

// A place is a read's in a line.
type place struct {
	priority Priority
	caller   *caller
	begun    time.Time
	round    int
	granted  chan bool
}

// prefixOf returns the first three parts of a key, which name its repository.
func prefixOf(key string) string {
	parts := 0
	for i := range len(key) {
		if key[i] == '/' {
			parts++
		}
		if parts == 3 {
			return key[:i]
		}
	}
	return ""
}

func (t *throttle) gap(p Priority) time.Duration {
	odds := t.share / max(1-t.share, 0.001)
	gap := time.Duration(float64(t.roundTrip/2) * odds * odds * odds)
	if p == Urgent {
		gap = min(gap/urgentFactor, maxUrgentGap)
	} else if t.whole.silence.mayBeOutage() {
		gap = min(gap, maxUrgentGap)
	}
	return min(gap, maxGap).Truncate(minGap)
}

func (t *throttle) untilOpen(p Priority) time.Duration {
	l := &t.lines[p]
	return time.Until(l.last.Add(time.Duration(float64(t.gap(p)) * (1 + l.jitter))))
}

func (l *line) beginGap() {
	l.last = time.Now()
	l.jitter = rand.Float64() - 0.5
}

func (t *throttle) isHopeless(p *place) bool {
	patience, refusals := deadTime, deadRefusals
	if p.priority == Urgent && !t.hasAnswered {
		patience, refusals = GiveUpAfter, urgentRefusals
	}
	isDead := t.whole.silence.isOutage() || (t.streak >= refusals && time.Since(t.silentSince) >= patience)
	return isDead && time.Since(p.begun) >= GiveUpAfter
}

// with calls f under the lock if a key's prefix is being throttled, and then lets through whose turn it is.
func (ts *throttles) with(key string, f func(*throttle)) (throttled bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := cmp.Or(ts.byPrefix[key], ts.byPrefix[prefixOf(key)])
	if t != nil {
		f(t)
		t.serveLocked()
	}
	return t != nil
}

func (t *throttle) serveLocked() {
	next := time.Until(t.lastRefusal.Add(forgetTime))
	for p := range priorities {
		l := &t.lines[p]
		for len(l.waiting) > 0 {
			if wait := t.untilOpen(p); wait > 0 {
				if next <= 0 || wait < next {
					next = wait
				}
				break
			}
			first := l.waiting[0]
			l.waiting = l.waiting[1:]
			l.round = max(l.round, first.round)
			l.beginGap()
			l.release(first, true)
		}
	}
	t.timer.Reset(next)
}

// release tells a place that has been taken from the line whether it may read.
func (l *line) release(p *place, granted bool) {
	l.counts[p.caller]--
	if l.counts[p.caller] == 0 {
		delete(l.counts, p.caller)
	}
	p.granted <- granted
}

// turnAway ends the waits of some places.
func (l *line) turnAway(which func(*place) bool) {
	l.waiting = slices.DeleteFunc(l.waiting, func(p *place) bool {
		chosen := which(p)
		if chosen {
			l.release(p, false)
		}
		return chosen
	})
}

func (ts *throttles) shareOf(key string) (share float64) {
	ts.with(key, func(t *throttle) { share = t.share })
	return share
}

// admit reports whether a read may go without waiting in line.
func (ts *throttles) admit(key string, p Priority) bool {
	admitted := true
	ts.with(key, func(t *throttle) {
		admitted = len(t.lines[p].waiting) == 0 && t.untilOpen(p) <= 0
		if admitted {
			t.lines[p].beginGap()
		}
	})
	return admitted
}

// await waits in line. It returns false if ctx has ended, or the prefix answers nothing.
func (ts *throttles) await(ctx context.Context, key string, p *place) bool {
	p.granted = make(chan bool, 1)
	var l *line
	throttled := ts.with(key, func(t *throttle) {
		l = &t.lines[p.priority]
		l.counts[p.caller]++
		p.round = l.round + l.counts[p.caller]
		at := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].round > p.round })
		l.waiting = slices.Insert(l.waiting, at, p)
	})
	if !throttled {
		return true
	}
	select {
	case granted := <-p.granted:
		return granted
	case <-ctx.Done():
		ts.mu.Lock()
		defer ts.mu.Unlock()
		l.turnAway(func(other *place) bool { return other == p })
		return false
	}
}

// giveBack passes on a turn that was not needed, since a peer or another read has brought the bytes.
func (ts *throttles) giveBack(key string, p Priority) {
	ts.with(key, func(t *throttle) { t.lines[p].last = time.Time{} })
}

func (ts *throttles) answered(key string, sent time.Time) {
	ts.with(key, func(t *throttle) {
		t.share -= t.share / shareReads
		t.streak = 0
		delete(t.byKey, key)
		t.silentSince = time.Now()
		t.hasAnswered = true
		// A read that was under way when the refusals began does not show that the store still answers.
		if sent.After(t.whole.firstRefusal) {
			t.whole.silence = silence{overloaded: t.share > 0.5}
		}
	})
}

// refused reports whether the read is to give up, and otherwise whether its prefix may be out.
func (ts *throttles) refused(key string, p *place, took time.Duration) (hopeless, mayBeOutage bool) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	t := ts.blamedLocked(key)
	t.share += (1 - t.share) / shareReads
	t.roundTrip += (min(max(took, minRoundTrip), maxGap) - t.roundTrip) / 8
	t.lastRefusal = time.Now()
	t.streak++
	t.whole.lastRefusal = t.lastRefusal // It must go on hearing of the other keys' answers.
	silence := &t.whole.silence
	if silence.refusals == 0 {
		silence.since = t.lastRefusal
	}
	silence.refusals++
	if t.streak >= urgentRefusals || silence.isOutage() {
		t.lines[Bulk].turnAway(t.isHopeless)
		t.lines[Urgent].turnAway(t.isHopeless)
	}
	t.serveLocked()
	// As when all storage is down, a request's next read has only a moment, so that two in a row end in time.
	hopeless = t.isHopeless(p) || (silence.isOutage() && time.Since(p.begun) >= graceTicks*tick)
	return hopeless, silence.mayBeOutage()
}

// blamedLocked returns the throttle that a key's refusal counts towards.
func (ts *throttles) blamedLocked(key string) *throttle {
	if own := ts.byPrefix[key]; own != nil {
		return own
	}
	t := ts.ofLocked(prefixOf(key))
	if t.byKey == nil || len(t.byKey) == maxCountedKeys {
		t.byKey = map[string]int{}
	}
	t.byKey[key]++
	if t.byKey[key] <= apartRefusals || ts.countApartLocked(prefixOf(key)) >= maxApartKeys {
		return t
	}
	delete(t.byKey, key)
	own := ts.ofLocked(key)
	own.whole = t
	own.share = t.share
	own.roundTrip = t.roundTrip
	own.streak = apartRefusals
	own.silentSince = t.silentSince
	// The prefix is left as if it had not had those refusals.
	t.share = max(0, 1-(1-t.share)/math.Pow(1-1.0/shareReads, apartRefusals))
	t.streak = max(0, t.streak-apartRefusals)
	t.serveLocked()
	return own
}

func (ts *throttles) countApartLocked(prefix string) (count int) {
	for name, t := range ts.byPrefix {
		if t.byKey == nil && prefixOf(name) == prefix {
			count++
		}
	}
	return count
}

func (ts *throttles) ofLocked(prefix string) *throttle {
	if t := ts.byPrefix[prefix]; t != nil {
		return t
	}
	t := &throttle{roundTrip: minRoundTrip, firstRefusal: time.Now(), silentSince: time.Now()}
	t.whole = t
	for p := range priorities {
		t.lines[p].counts = map[*caller]int{}
	}
	t.timer = time.AfterFunc(forgetTime, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		idle := len(t.lines[Bulk].waiting)+len(t.lines[Urgent].waiting) == 0
		switch {
		case ts.byPrefix[prefix] != t:
		case idle && time.Since(t.lastRefusal) >= forgetTime:
			delete(ts.byPrefix, prefix)
		default:
			t.serveLocked()
		}
	})
	ts.byPrefix[prefix] = t
	return t
}
