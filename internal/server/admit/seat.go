package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

const (
	// graceTime is how long a request may wait for its client before it gives its
	// place back. Most reads and writes do not block, and so need not queue again.
	graceTime = 2 * time.Millisecond
	// A request waits for memory for up to maxMemoryWait. It tries again after memoryRetry
	// even if none was freed, since another request may have stalled and can be dropped.
	maxMemoryWait = time.Minute
	memoryRetry   = time.Second
	// maxLightBytes is how many bytes of objects a request may decompress before it is heavy.
	maxLightBytes = 4 << 20
)

// A Seat is one request's resources: memory in the [Room], and a place in at most
// one lane. Only the request's own goroutine may call its methods, but any that ends
// with the request may read its body, write its answer, or call Spend.
type Seat struct {
	ctx      context.Context
	room     *Room
	client   *Client
	admitted bool
	// account is guarded by room.mu, and is nil once the request has left the room.
	account *account
	// due is the deadline of the present wait, in Unix nanoseconds, or else zero.
	due atomic.Int64
	// expanded counts what has been spent. promotion is the one move to a heavy
	// lane, and errPromotion its outcome.
	expanded     atomic.Int64
	promotion    sync.Once
	errPromotion error

	mu   sync.Mutex
	name string
	// leave is nil while the request has given back its place in lane.
	lane  *Lane
	leave func()
	// pauses counts the waits under way, and spent is what they have used of graceTime.
	pauses int
	spent  time.Duration
	grace  *time.Timer
}

// SeatOf returns the seat of a request that came through [Room.Guard].
func SeatOf(ctx context.Context) *Seat { return ClientOf(ctx).seat }

// Admitted reports whether the room had space for the request.
func (s *Seat) Admitted() bool { return s.admitted }

// Identify says whose request it is. Until then it is anonymous.
func (s *Seat) Identify(account string) {
	s.mu.Lock()
	changed := s.name != account
	s.name = account
	s.mu.Unlock()
	if changed {
		s.room.move(s, account)
	}
}

// Take gives up the present place, and waits for one in the lane, and for the
// memory that goes with it.
func (s *Seat) Take(ctx context.Context, lane *Lane) error {
	if s.room.exceedsShare(s) {
		return ErrBusy
	}
	// The place comes first, so that those ahead have been charged what they really use.
	err := s.enter(ctx, lane)
	if err == nil {
		err = s.Reserve(ctx, lane.limits.Bytes)
	}
	if err != nil {
		s.Leave()
	}
	return err
}

// Spend moves a request that proves costly to its lane's Heavy, where few run at once.
// It reserves no memory, since the request may hold a turn for which others wait.
func (s *Seat) Spend(bytes int64) error {
	if s.expanded.Add(bytes) <= maxLightBytes {
		return nil
	}
	s.promotion.Do(func() {
		s.mu.Lock()
		lane := s.lane
		s.mu.Unlock()
		if lane != nil && lane.limits.Heavy != nil {
			s.errPromotion = s.enter(s.ctx, lane.limits.Heavy)
		}
	})
	return s.errPromotion
}

func (s *Seat) enter(ctx context.Context, lane *Lane) error {
	s.Leave()
	s.due.Store(time.Now().Add(lane.limits.MaxWait).UnixNano())
	leave, err := lane.Enter(ctx, s.name)
	s.due.Store(0)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lane, s.leave, s.spent = lane, leave, 0
	return nil
}

// Leave gives up the present place, if there is one.
func (s *Seat) Leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.releaseLocked()
	s.lane = nil
}

func (s *Seat) releaseLocked() {
	if s.leave != nil {
		s.leave()
		s.leave = nil
	}
}

// Reserve waits until the request may use bytes of memory in all, until it ends.
func (s *Seat) Reserve(ctx context.Context, bytes int64) error {
	if bytes == 0 || s.room.reserve(s, bytes, false) == nil {
		return nil
	}
	queue, holdsSome := s.room.enqueue(s)
	if queue == nil {
		return ErrBusy
	}
	defer s.room.dequeue(queue)
	ctx, done := bucket.Wait(ctx) // In an outage, no memory may come free.
	defer done()
	ctx, cancel := context.WithTimeoutCause(ctx, maxMemoryWait, ErrBusy)
	defer cancel()
	var err error
	atFront := false
	if !holdsSome { // Otherwise those ahead may be waiting for the memory that it holds.
		err = s.Await(func() {
			select {
			case queue.front <- struct{}{}:
				atFront = true
			case <-ctx.Done():
			}
		})
	}
	if atFront {
		defer func() { <-queue.front }()
	}
	for err == nil && ctx.Err() == nil {
		retry := s.room.reserve(s, bytes, true)
		if retry == nil {
			return nil
		}
		err = s.Await(func() {
			select {
			case <-retry:
			case <-time.After(memoryRetry):
			case <-ctx.Done():
			}
		})
	}
	return context.Cause(ctx)
}

// Charge records that the request uses bytes of memory in all, until it ends. It is
// for sizes that are known only after allocation, and makes later requests wait.
func (s *Seat) Charge(bytes int64) { s.room.charge(s, bytes) }

// Await gives the place back, runs wait, and waits for the place again.
func (s *Seat) Await(wait func()) error {
	s.pause(time.Now().Add(maxMemoryWait))
	s.yield()
	wait()
	return s.resume(0)
}

// pause begins a wait. If that outlasts the grace, the place is given back.
func (s *Seat) pause(due time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pauses++
	s.due.Store(due.UnixNano())
	switch {
	case s.leave == nil:
	case s.grace == nil:
		s.grace = time.AfterFunc(graceTime-s.spent, s.yield)
	default:
		s.grace.Reset(graceTime - s.spent)
	}
}

func (s *Seat) yield() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pauses > 0 && s.lane != nil && s.lane.limits.Yield {
		s.releaseLocked()
	}
}

// resume ends a wait, and takes a place again if it was given back. It fails only
// if the request has ended.
func (s *Seat) resume(waited time.Duration) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spent += waited
	s.pauses--
	if s.pauses == 0 {
		s.due.Store(0)
		if s.grace != nil {
			s.grace.Stop()
		}
	}
	lane, name := s.lane, s.name
	if lane == nil || s.leave != nil {
		return nil
	}
	s.mu.Unlock()
	leave, err := lane.enter(s.ctx, name, true)
	s.mu.Lock()
	switch {
	case err != nil:
	case s.lane != lane || s.leave != nil:
		leave() // Another goroutine of the request got there first.
	default:
		s.leave, s.spent = leave, 0
	}
	return err
}
