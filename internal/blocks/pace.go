package blocks

import (
	"context"
	"math"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket"
)

// A store limits the reads under one prefix, for all servers together, and turns away the log's as readily as a clone's.
// So while it does, each server spaces its other attempts at that repository, by the share that has lately been turned away.
// The gap is 1 ms for an eighth, and 250 ms for a half. See journal/bugs/fixed/blocks-starve-the-log.md.
const (
	gapScale = 4 * time.Second
	gapPower = 4
	// Each attempt has one part in shareAttempts of the share.
	shareAttempts = 8
	// Below minShare a pace is forgotten, and so it is after keepTime without a refusal. MaxShare keeps short the slow spell after an outage.
	minShare = 0.05
	maxShare = 0.75
	// Only as many scans enter the lanes as can begin in scansTime.
	scansTime = 100 * time.Millisecond
	// prefixParts of a key name its repository.
	prefixParts = 3
)

// paces has a pace for each repository whose reads are being turned away.
type paces struct {
	mu       sync.Mutex
	byPrefix map[string]*pace
}

type pace struct {
	// A scan has scanTurn before it waits for turn, so a short read is behind one scan at most.
	turn, scanTurn *semaphore.Weighted
	// scans keeps those that must wait out of the lanes, which other reads need.
	scans *semaphore.Weighted

	// The rest is guarded by paces.mu.
	share       float64
	lastRefusal time.Time
	// taken counts the attempts that succeeded, and dry is the sum of the gaps since the last.
	taken int
	dry   time.Duration
	// failed counts the reads that have given up, the last of them when taken was takenAtFailure.
	failed, takenAtFailure int
}

func (p *pace) gapLocked() time.Duration {
	return time.Duration(float64(gapScale) * math.Pow(p.share, gapPower))
}

func (all *paces) expire() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for prefix, p := range all.byPrefix {
		if p.share < minShare || time.Since(p.lastRefusal) > keepTime {
			delete(all.byPrefix, prefix)
		}
	}
}

// A pacedRead is the [bucket.Pacer] of one read.
type pacedRead struct {
	*paces
	prefix string
	// A whole small file, such as a record, never waits.
	waits, isScan bool
}

func (all *paces) of(c call, l lane) pacedRead {
	parts := strings.SplitN(c.Piece.Key, "/", prefixParts+1)
	return pacedRead{
		paces: all, prefix: strings.TrimSuffix(c.Piece.Key, parts[len(parts)-1]),
		waits: !c.File.IsZero() || c.Piece.Offset > 0, isScan: l == forLater || len(c.Piece.Sums) > 1,
	}
}

// current returns nil unless reads are being turned away.
func (r pacedRead) current() (p *pace, taken int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p = r.byPrefix[r.prefix]; p == nil || p.share < minShare {
		return nil, 0
	}
	return p, p.taken
}

func (r pacedRead) isThrottled() bool {
	p, _ := r.current()
	return p != nil
}

// admit returns when the read may take room in a lane.
func (s *Store) admit(ctx context.Context, c call, l lane) (leave func(), err error) {
	r := s.paces.of(c, l)
	p, _ := r.current()
	if p == nil || !r.isScan {
		return func() {}, nil
	}
	r.mu.Lock()
	weight, failed := int64(min(p.gapLocked(), scansTime)), p.failed
	r.mu.Unlock()
	ctx, done := s.config.Bucket.Wait(ctx)
	defer done()
	if p.scans.Acquire(ctx, weight) != nil {
		return nil, context.Cause(ctx)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.failed > failed && p.taken == p.takenAtFailure { // Otherwise each in the line would take as long to give up.
		p.scans.Release(weight)
		return nil, bucket.ErrUnavailable
	}
	return func() { p.scans.Release(weight) }, nil
}

func (r pacedRead) noteFailure() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.byPrefix[r.prefix]; p != nil {
		p.failed++
		p.takenAtFailure = p.taken
	}
}

// Await implements [bucket.Pacer].
func (r pacedRead) Await(ctx context.Context) (moved bool, err error) {
	p, taken := r.current()
	if p == nil || !r.waits {
		return false, nil
	}
	if r.isScan {
		if p.scanTurn.Acquire(ctx, 1) != nil {
			return false, context.Cause(ctx)
		}
		defer p.scanTurn.Release(1)
	}
	if p.turn.Acquire(ctx, 1) != nil {
		return false, context.Cause(ctx)
	}
	defer p.turn.Release(1)
	clock.Sleep(ctx, r.nextGap(p))
	r.mu.Lock()
	defer r.mu.Unlock()
	return p.taken > taken, context.Cause(ctx)
}

func (r pacedRead) nextGap(p *pace) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.dry >= bucket.GiveUpAfter || r.byPrefix[r.prefix] != p {
		return 0 // A store that takes nothing fails the whole line at once.
	}
	p.dry += p.gapLocked()
	return p.gapLocked()
}

// Note implements [bucket.Pacer].
func (r pacedRead) Note(turnedAway bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.byPrefix[r.prefix]
	if p == nil {
		if !turnedAway {
			return
		}
		p = &pace{turn: semaphore.NewWeighted(1), scanTurn: semaphore.NewWeighted(1), scans: semaphore.NewWeighted(int64(scansTime))}
		r.byPrefix[r.prefix] = p
	}
	p.share -= p.share / shareAttempts
	if turnedAway {
		p.share = min(p.share+1.0/shareAttempts, maxShare)
		p.lastRefusal = time.Now()
	} else {
		p.taken++
		p.dry = 0
	}
}
