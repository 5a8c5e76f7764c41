package revocation

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/server/admit"
)

const (
	// A server takes up to subjectBurst revocations from one subject at once, and
	// then subjectRate a second.
	subjectRate  = 100
	subjectBurst = 1000
	refillTime   = subjectBurst / subjectRate * time.Second
	// maxTurnWait is how long a revocation may wait for its turn.
	maxTurnWait = 5 * time.Second
)

// A limiter bounds each subject's rate of revocations, and shares it among its tokens.
//
// A token has its parent's subject and can mint any number of children, so neither one
// queue for the subject nor one for each token would protect a flooder's relatives.
// The queues form the same tree as the tokens. A request must reach the front of its
// caller's own queue, and then of each one above, up to the subject's. So a token and
// all its descendants together have at most one request in its parent's queue.
type limiter struct {
	mu sync.Mutex
	// queues has those that are in use, by their path from the subject.
	queues map[string]*queue
}

type queue struct {
	path string
	// front is given out in order of arrival.
	front *semaphore.Weighted
	// rate is nil except in a subject's queue.
	rate *rate.Limiter
	// users is guarded by limiter.mu.
	users int
}

// AwaitTurn waits until the holder of a grant may call [List.Revoke]. It fails with
// [admit.ErrBusy] if too many requests are ahead.
func (l *List) AwaitTurn(ctx context.Context, caller *auth.Grant) error {
	return l.awaitTurn(ctx, caller, "others")
}

// AwaitTurnForSelf is AwaitTurn for a caller that revokes its own token. It has its own
// queue, or the thief of a token could keep the owner waiting with a flood.
func (l *List) AwaitTurnForSelf(ctx context.Context, caller *auth.Grant) error {
	return l.awaitTurn(ctx, caller, "self")
}

func (l *List) awaitTurn(ctx context.Context, caller *auth.Grant, target string) error {
	ctx, cancel := context.WithTimeout(ctx, maxTurnWait)
	defer cancel()
	if l.limiter.wait(ctx, caller, target) != nil {
		return admit.ErrBusy
	}
	return nil
}

func (l *limiter) wait(ctx context.Context, caller *auth.Grant, target string) error {
	// No id is empty, so the last two queues have only the caller's own requests.
	queues := l.join(slices.Concat([]string{caller.Subject}, caller.Lineage(), []string{"", target}))
	defer l.leave(queues)
	for _, q := range slices.Backward(queues) {
		if err := q.front.Acquire(ctx, 1); err != nil {
			return err
		}
		defer q.front.Release(1)
	}
	if err := queues[0].rate.Wait(ctx); err != nil {
		return err
	}
	// Forgetting the subject any sooner would give it a new burst.
	subject := l.join([]string{caller.Subject})
	time.AfterFunc(refillTime, func() { l.leave(subject) })
	return nil
}

// join returns the queue of each prefix of a path. The caller must leave them.
func (l *limiter) join(names []string) (queues []*queue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queues == nil {
		l.queues = map[string]*queue{}
	}
	for i := range names {
		path := fmt.Sprintf("%q", names[:i+1])
		q := l.queues[path]
		if q == nil {
			q = &queue{path: path, front: semaphore.NewWeighted(1)}
			if i == 0 {
				q.rate = rate.NewLimiter(subjectRate, subjectBurst)
			}
			l.queues[path] = q
		}
		q.users++
		queues = append(queues, q)
	}
	return queues
}

func (l *limiter) leave(queues []*queue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, q := range queues {
		q.users--
		if q.users == 0 {
			delete(l.queues, q.path)
		}
	}
}
