package admit

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"kedge.dev/kedge/internal/bucket"
)

// ErrBusy means that a request was turned away without being begun.
var ErrBusy = errors.New("the server is too busy; try again shortly")

// Limits describe a lane.
type Limits struct {
	// Running and Waiting bound the requests in the lane.
	Running, Waiting int
	// Share, unless zero, bounds the running requests of one account, so that
	// the others find room even if all of its requests have stalled.
	Share int
	// MaxWait is how long a request may wait.
	MaxWait time.Duration
	// ReleaseAfter, unless zero, is how long a request counts as running. One that
	// takes longer is probably waiting for something else, such as slow storage,
	// and carries on without keeping others out.
	ReleaseAfter time.Duration
	// Yield makes a [Seat] give its place back while it waits for its client.
	Yield bool
	// Bytes is the memory that a [Seat] reserves with its place, and keeps.
	Bytes int64
	// Heavy, unless nil, is where a [Seat] moves once it has proved costly.
	Heavy *Lane
}

// A Lane admits requests. It is safe for concurrent use.
type Lane struct {
	limits Limits

	mu               sync.Mutex
	running, waiting int // waiting leaves out the requests that resume
	// turns has each *queue with waiters, the next to be served first.
	turns  list.List
	queues map[string]*queue
	// runningBy counts the running requests of each account that has any.
	runningBy map[string]int
}

// A queue is one account's waiters, each a *waiter.
type queue struct {
	account string
	waiters list.List
	turn    *list.Element
	// arrivals counts the waiters that are new, not resuming.
	arrivals int
}

type waiter struct {
	// answer gets nil when the waiter is given a place, or else ErrBusy.
	answer chan error
	queue  *queue
	place  *list.Element
	// resumes marks a request that has had a place before. It is never refused,
	// since part of its answer may have been sent.
	resumes bool
}

// NewLane returns an empty lane.
func NewLane(limits Limits) *Lane {
	limits.Share = cmp.Or(limits.Share, limits.Running)
	return &Lane{limits: limits, queues: map[string]*queue{}, runningBy: map[string]int{}}
}

// Enter waits for a place in the lane. The caller must call leave.
func (l *Lane) Enter(ctx context.Context, account string) (leave func(), err error) {
	return l.enter(ctx, account, false)
}

func (l *Lane) enter(ctx context.Context, account string, resumes bool) (leave func(), err error) {
	if w := l.join(account, resumes); w != nil {
		if err := l.await(ctx, w); err != nil {
			return nil, err
		}
	}
	once := sync.OnceFunc(func() { l.leave(account) })
	if l.limits.ReleaseAfter == 0 {
		return once, nil
	}
	timer := time.AfterFunc(l.limits.ReleaseAfter, once)
	return func() {
		timer.Stop()
		once()
	}, nil
}

// Load returns the numbers of running and waiting requests.
func (l *Lane) Load() (running, waiting int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.running, l.waiting
}

// join takes a place and returns nil, or else joins the account's queue.
func (l *Lane) join(account string, resumes bool) *waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.running < l.limits.Running && l.runningBy[account] < l.limits.Share {
		l.running++
		l.runningBy[account]++
		return nil
	}
	q := l.queues[account]
	if q == nil {
		q = &queue{account: account}
		q.turn, l.queues[account] = l.turns.PushBack(q), q
	}
	w := &waiter{answer: make(chan error, 1), queue: q, resumes: resumes}
	w.place = q.waiters.PushBack(w)
	if resumes {
		return w
	}
	q.arrivals++
	l.waiting++
	if l.waiting > l.limits.Waiting {
		// Refuse the newest waiter of the account that has the most.
		for _, other := range l.queues {
			if other.arrivals > q.arrivals {
				q = other
			}
		}
		last := q.waiters.Back()
		for last.Value.(*waiter).resumes {
			last = last.Prev()
		}
		l.answerLocked(last.Value.(*waiter), ErrBusy)
	}
	return w
}

func (l *Lane) await(ctx context.Context, w *waiter) error {
	if !w.resumes {
		// Stop waiting if storage is down: no place may come free, and the work would fail.
		outage, done := bucket.Wait(ctx)
		defer done()
		limited, cancel := context.WithTimeoutCause(outage, l.limits.MaxWait, ErrBusy)
		defer cancel()
		ctx = limited
	}
	select {
	case err := <-w.answer:
		return err
	case <-ctx.Done():
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.place != nil {
		l.answerLocked(w, context.Cause(ctx))
	}
	return <-w.answer
}

// leave hands a place to the account whose turn it is.
func (l *Lane) leave(account string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.runningBy[account]--
	if l.runningBy[account] == 0 {
		delete(l.runningBy, account)
	}
	for turn := l.turns.Front(); turn != nil; turn = turn.Next() {
		if q := turn.Value.(*queue); l.runningBy[q.account] < l.limits.Share {
			l.runningBy[q.account]++
			l.turns.MoveToBack(turn)
			l.answerLocked(q.waiters.Front().Value.(*waiter), nil)
			return
		}
	}
	l.running--
}

func (l *Lane) answerLocked(w *waiter, err error) {
	q := w.queue
	q.waiters.Remove(w.place)
	if q.waiters.Len() == 0 {
		l.turns.Remove(q.turn)
		delete(l.queues, q.account)
	}
	if !w.resumes {
		q.arrivals--
		l.waiting--
	}
	w.place = nil
	w.answer <- err
}
