package confirm

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/commit"
)

// maxOwnAge bounds how long after it was sent an earlier read can serve, however slow it was.
const maxOwnAge = 100 * time.Millisecond

// An ownRead is a read that no peer may make, or answer for by a later one.
type ownRead struct {
	// sent belongs to the reader's lock.
	sent bool
	done chan struct{}
	head commit.Head
	err  error
}

// OwnHead is Next and Head for a caller who takes no peer's word. Any read that this server makes for
// itself will do. If none comes, one is made as soon as the server's share of ownReads allows.
// The follower may have a later head already.
//
// So will a read that was sent before the call, if enough is true of its head: one that is in flight, or
// the last, if it was answered within a read's time. Thus a receiver's read can overlap the swap that it checks.
func (r *Reader) OwnHead(ctx context.Context, enough func(commit.Head) bool) (commit.Head, error) {
	var own *ownRead
	for {
		r.mu.Lock()
		last := r.lastAnswer
		r.mu.Unlock()
		if time.Now().Before(last.expires) && enough(last.head) {
			return last.head, nil
		}
		if own == nil {
			own = r.nextOwn()
			cost.Of(ctx).Pause()
		}
		select {
		case <-last.replaced:
		case <-own.done:
			return own.head, own.err
		case <-ctx.Done():
			return commit.Head{}, ctx.Err()
		case <-r.ctx.Done():
			return commit.Head{}, r.ctx.Err()
		}
	}
}

// An ownAnswer is what the bucket has told this server.
type ownAnswer struct {
	head commit.Head
	// sent is when the read was.
	sent, expires time.Time
	replaced      chan struct{}
}

func (r *Reader) noteOwnAnswer(head commit.Head, sent time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sent.Before(r.lastAnswer.sent) {
		return
	}
	close(r.lastAnswer.replaced)
	r.lastAnswer = ownAnswer{head: head, sent: sent, expires: sent.Add(min(2*time.Since(sent), maxOwnAge)), replaced: make(chan struct{})}
}

func (r *Reader) nextOwn() *ownRead {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.owed); n > 0 && !r.owed[n-1].sent {
		return r.owed[n-1]
	}
	own := &ownRead{done: make(chan struct{})}
	r.owed = append(r.owed, own)
	wait := r.router.ownGap() - time.Since(r.lastOwn)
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
