package cluster

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	sharedPurpose = "calls"
	// A connection that has brought nothing for maxSilence since a call was sent takes no more. Its
	// packets may be getting lost, and TCP would then wait ever longer to send them again.
	maxSilence = time.Second
)

var errRetired = errors.New("the connection was given up")

// A link is the connection that the small calls to one peer share. Callers never touch its socket,
// so any of them can leave at once, whatever the peer does.
type link struct {
	to Member
	// ctx ends with the link, and its cause says why.
	ctx context.Context
	end context.CancelCauseFunc
	// wire is set before opened is closed.
	wire   *wire
	opened chan struct{}
	queued signal

	mu sync.Mutex
	// waiting has the calls by their numbers.
	waiting map[uint32]*pendingCall
	last    uint32
	// unansweredSince is when the first call was sent after the last frame came, or zero.
	unansweredSince time.Time
	lastUsed        time.Time
	// A link that is retired takes no new call, and ends with its last.
	retired bool
}

// A pendingCall belongs to the link's reader until done is closed.
type pendingCall struct {
	number uint32
	answer []byte
	err    error
	done   chan struct{}
}

func (l *link) isOpen() bool { return isClosed(l.opened) && l.ctx.Err() == nil }

func (c *Cluster) sharesConnection(member Member) bool {
	found, ok := c.links.Load(member)
	return ok && found.(*link).isOpen()
}

func (c *Cluster) callShared(ctx context.Context, r request) ([]byte, error) {
	l, call, wasOpen := c.joinLink(r.to)
	defer l.leave(call)
	if err := l.await(ctx, l.opened); err != nil {
		return nil, err
	}
	l.send(r, call)
	switch err := l.await(ctx, call.done); {
	case err == nil:
		return call.answer, call.err
	case ctx.Err() != nil:
		l.wire.queue(frameCancel, call.number, "", nil)
		l.queued.raise()
		return nil, err
	case wasOpen:
		return nil, staleError{err}
	default:
		return nil, err
	}
}

// joinLink adds a call to a peer's link, which it makes if there is none that takes calls.
func (c *Cluster) joinLink(to Member) (_ *link, _ *pendingCall, wasOpen bool) {
	for {
		found, ok := c.links.Load(to)
		if !ok {
			l := &link{to: to, opened: make(chan struct{}), queued: newSignal(), waiting: map[uint32]*pendingCall{}}
			l.ctx, l.end = context.WithCancelCause(c.running)
			call := l.addLocked()
			if _, lost := c.links.LoadOrStore(to, l); !lost {
				go c.runLink(l)
				return l, call, false
			}
			l.end(errRetired)
			continue
		}
		l := found.(*link)
		wasOpen = l.isOpen()
		if call := l.join(wasOpen && !c.isCurrent(l.wire)); call != nil {
			return l, call, wasOpen
		}
		c.links.CompareAndDelete(to, l)
	}
}

// join returns nil if the link takes no more calls.
func (l *link) join(challenged bool) *pendingCall {
	l.mu.Lock()
	defer l.mu.Unlock()
	silent := !l.unansweredSince.IsZero() && time.Since(l.unansweredSince) >= maxSilence
	if challenged || silent || l.retired || l.ctx.Err() != nil {
		l.retireLocked()
		return nil
	}
	return l.addLocked()
}

func (l *link) addLocked() *pendingCall {
	l.last++
	call := &pendingCall{number: l.last, done: make(chan struct{})}
	l.waiting[call.number] = call
	return call
}

func (l *link) leave(call *pendingCall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiting, call.number)
	l.lastUsed = time.Now()
	if l.retired {
		l.retireLocked()
	}
}

func (l *link) retireLocked() {
	l.retired = true
	if len(l.waiting) == 0 {
		l.end(errRetired)
	}
}

func (l *link) send(r request, call *pendingCall) {
	l.mu.Lock()
	if l.unansweredSince.IsZero() {
		l.unansweredSince = time.Now()
	}
	l.mu.Unlock()
	l.wire.queue(r.kind, call.number, r.name, r.body)
	l.queued.raise()
}

// await prefers an event to the end of the link, which may follow it at once.
func (l *link) await(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
	case <-ctx.Done():
		return ctx.Err()
	case <-l.ctx.Done():
		if !isClosed(event) {
			return context.Cause(l.ctx)
		}
	}
	return nil
}

// runLink opens a link, and sends what is queued until it ends.
func (c *Cluster) runLink(l *link) {
	defer c.links.CompareAndDelete(l.to, l)
	w, err := c.connect(l.ctx, l.to, sharedPurpose)
	if err != nil {
		l.end(err)
		return
	}
	context.AfterFunc(l.ctx, w.close)
	l.wire = w
	close(l.opened)
	go func() { l.end(l.receive()) }()
	idle := time.NewTimer(maxIdleTime)
	defer idle.Stop()
	for l.ctx.Err() == nil {
		if await(l.ctx, l.queued, idle.C) {
			idle.Reset(l.retireIfIdle())
		} else if err := w.flush(); err != nil {
			l.end(err)
		}
	}
}

// retireIfIdle returns when to ask again.
func (l *link) retireIfIdle() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if left := maxIdleTime - time.Since(l.lastUsed); left > 0 {
		return left
	}
	if len(l.waiting) == 0 {
		l.retireLocked()
	}
	return maxIdleTime
}

// receive hands out answers until the connection breaks.
func (l *link) receive() error {
	for {
		f, err := l.wire.next()
		if err != nil {
			return err
		}
		payload, err := l.wire.take(f.size)
		if err != nil {
			return err
		}
		l.mu.Lock()
		call := l.waiting[f.call]
		l.unansweredSince = time.Time{}
		if f.kind == frameRefused {
			l.retireLocked()
		}
		l.mu.Unlock()
		if call != nil && !isClosed(call.done) {
			call.take(l.to, f, payload)
		}
	}
}

func (p *pendingCall) take(from Member, f frame, payload []byte) {
	switch p.err = f.ending(from, payload); {
	case p.err != nil:
		p.answer = nil
	case len(p.answer)+len(payload) > maxBodyBytes:
		p.answer, p.err = nil, errLongAnswer
	case p.answer == nil:
		p.answer = payload
	default:
		p.answer = append(p.answer, payload...)
	}
	if f.kind != frameMore || p.err != nil {
		close(p.done)
	}
}
