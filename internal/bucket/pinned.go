package bucket

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The next check may leave checkGap after the last, though that has no answer yet. With eagerChecks
// unanswered, the store is slow or has lost them, and the gap is slowCheckGap.
const (
	checkGap     = 5 * time.Millisecond
	eagerChecks  = 4
	slowCheckGap = 100 * time.Millisecond
)

// A ConnectionChecker is a driver whose connections may each lead to another store.
type ConnectionChecker interface {
	// CheckConnections keeps later requests to connections that have passed the identity's check.
	CheckConnections(*Identity)
}

// A Pinned is a Bucket that notices when its address comes to lead to another store, as after a change of
// a name or a gateway. It checks the store's [Identity] after each answer that an
// empty store or another cluster's could give too, before each deletion, and on each new connection.
// Once the object is missing or different, every call fails until it is back.
type Pinned struct {
	// Hints, unless empty, is a prefix whose keys only make things faster. So a listing that finds none there needs no check.
	Hints string

	inner Bucket
	pin   atomic.Pointer[Identity]

	// begun counts the checks, and last is the latest that got an answer.
	begun atomic.Uint64
	last  atomic.Pointer[pinCheck]
	// turn is held for the gap after a check has left, so that those who come meanwhile share the next.
	turn chan struct{}
	// running has each check that is in flight, as a [runningCheck], by its number.
	running    sync.Map
	unanswered atomic.Int64
}

type pinCheck struct {
	number uint64
	// err is nil if the check was passed.
	err error
	// replaced is closed when a later check has been answered.
	replaced chan struct{}
}

// A runningCheck is of no more use once one that was begun after before has been answered.
type runningCheck struct {
	before uint64
	cancel context.CancelFunc
}

var _ Bucket = (*Pinned)(nil)

// NewPinned returns a Bucket that checks nothing until [Pinned.Pin] is called.
func NewPinned(b Bucket) *Pinned {
	p := &Pinned{inner: b, turn: make(chan struct{}, 1)}
	p.last.Store(&pinCheck{replaced: make(chan struct{})})
	return p
}

// Pin names the object, which has just been read.
func (p *Pinned) Pin(key, content string) {
	id := NewIdentity(key, content)
	if driver, ok := As[ConnectionChecker](p.inner); ok {
		driver.CheckConnections(id)
	}
	p.pin.Store(id)
}

// SetWitness takes most checks off the pinned object. It follows [Pinned.Pin].
func (p *Pinned) SetWitness(w Witness) { p.pin.Load().witness.Store(&w) }

// Unwrap is for [As].
func (p *Pinned) Unwrap() any { return p.inner }

// Astray reports whether the last check found another store.
func (p *Pinned) Astray() bool { return p.last.Load().err != nil }

// check relies only on a read that is sent after it is called. Callers share the next one.
func (p *Pinned) check(ctx context.Context, opts ...Option) error {
	pin, before := p.pin.Load(), p.begun.Load()
	if pin == nil {
		return nil
	}
	if hasTurn, err := p.awaitTurn(ctx, before); !hasTurn {
		return err
	}
	release := sync.OnceFunc(func() { <-p.turn })
	defer release()
	gap := checkGap
	if p.unanswered.Add(1) >= eagerChecks {
		gap = slowCheckGap
	}
	defer p.unanswered.Add(-1)
	defer time.AfterFunc(gap, release).Stop()
	this := &pinCheck{number: p.begun.Add(1), replaced: make(chan struct{})}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.running.Store(this.number, runningCheck{before, cancel})
	defer p.running.Delete(this.number)
	if last := p.last.Load(); last.number > before { // It may have ended too soon to cancel this one.
		return last.err
	}
	this.err = pin.Check(func(key string) ([]byte, error) {
		content, _, err := p.inner.Get(ctx, key, Absent, opts...)
		// A context can end because something else was not found, and a read that is cut off fails with that cause.
		if errors.Is(err, ErrNotFound) && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		return content, err
	})
	if this.err != nil && !errors.Is(this.err, ErrOtherStore) {
		if last := p.last.Load(); last.number > before {
			return last.err
		}
		return this.err
	}
	for last := p.last.Load(); last.number < this.number; last = p.last.Load() {
		if p.last.CompareAndSwap(last, this) {
			close(last.replaced)
		}
	}
	// This answers for all whose callers came before it. Their retries would only add to the load on the
	// one key. And after a wait through an outage, a caller's old answer would pass for the store's return.
	for _, value := range p.running.Range {
		if other := value.(runningCheck); other.before < this.number {
			other.cancel()
		}
	}
	return this.err
}

// awaitTurn takes the turn, unless a check that was begun after before is answered first. One that is under way has slowCheckGap for that.
func (p *Pinned) awaitTurn(ctx context.Context, before uint64) (hasTurn bool, _ error) {
	var overdue <-chan time.Time
	for turn := p.turn; ; {
		last := p.last.Load()
		if last.number > before {
			return false, last.err
		}
		select {
		case turn <- struct{}{}:
			if overdue != nil || p.begun.Load() == before {
				return true, nil
			}
			<-turn
			turn = nil
			overdue = time.After(slowCheckGap)
		case <-overdue:
			turn = p.turn
		case <-last.replaced:
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), ErrNotFound) {
				return false, ctx.Err() // The caller would take the cause for the answer about its own key.
			}
			return false, context.Cause(ctx)
		}
	}
}

// evidence is how well an answer shows which store gave it.
type evidence int

const (
	// fromAny is what an empty store, or that of another cluster, could say too.
	fromAny evidence = iota
	// fromOurs is a match of a version, or of something else that is unique.
	fromOurs
)

// call makes a call that returns how good its answer is, should it get one.
func (p *Pinned) call(ctx context.Context, send func() (evidence, error)) error {
	if p.Astray() {
		if err := p.check(ctx); err != nil {
			return err
		}
	}
	shown, err := send()
	switch {
	case !IsAnswer(err), errors.Is(err, ErrUnchanged), errors.Is(err, ErrConflict), p.pin.Load() == nil:
		return err
	case errors.Is(err, ErrNotFound) && presumes(ctx):
		return err
	case errors.Is(err, ErrNotFound), shown == fromAny:
	default:
		return err
	}
	if errCheck := p.check(ctx); errCheck != nil {
		return errCheck
	}
	return err
}

// Get implements Bucket.
func (p *Pinned) Get(ctx context.Context, key string, known Version, opts ...Option) (data []byte, info Info, err error) {
	if key == pingKey && p.pin.Load() != nil {
		// The check is as good a ping, and a slow store has time for only one.
		if err := p.check(ctx, opts...); err != nil {
			return nil, Info{}, err
		}
		return nil, Info{}, ErrNotFound
	}
	if OptionsOf(opts).anyStore && !p.Astray() {
		return p.inner.Get(ctx, key, known, opts...)
	}
	err = p.call(ctx, func() (_ evidence, err error) {
		data, info, err = p.inner.Get(ctx, key, known, opts...)
		switch o := OptionsOf(opts); {
		case err != nil:
		case o.listed != Absent && o.listed == info.Version, o.isOurs != nil && o.isOurs(data):
			return fromOurs, nil
		}
		return fromAny, err
	})
	if err != nil {
		return nil, Info{}, err
	}
	return data, info, nil
}

// ReadAt implements Bucket. A key that is read in parts is never used twice.
func (p *Pinned) ReadAt(ctx context.Context, key string, dst []byte, offset int64, opts ...Option) error {
	return p.call(ctx, func() (evidence, error) {
		return fromOurs, p.inner.ReadAt(ctx, key, dst, offset, opts...)
	})
}

// Put implements Bucket.
func (p *Pinned) Put(ctx context.Context, key string, body io.ReaderAt, size int64, opts ...Option) error {
	if size == 0 && OptionsOf(opts).Erases {
		if err := p.check(ctx); err != nil {
			return err
		}
	}
	// What is put counts only once a swap has linked it.
	return p.call(ctx, func() (evidence, error) {
		return fromOurs, p.inner.Put(ctx, key, body, size, opts...)
	})
}

// Swap implements Bucket.
func (p *Pinned) Swap(ctx context.Context, key string, old Version, body []byte, opts ...Option) (version Version, err error) {
	err = p.call(ctx, func() (_ evidence, err error) {
		if version, err = p.inner.Swap(ctx, key, old, body, opts...); old != Absent {
			return fromOurs, err // [Probe] refuses a store that lets a missing object match.
		}
		return fromAny, err
	})
	if err != nil {
		return Absent, err
	}
	return version, nil
}

// List implements Bucket.
func (p *Pinned) List(ctx context.Context, prefix, after string, limit int) (found []Info, err error) {
	err = p.call(ctx, func() (_ evidence, err error) {
		found, err = p.inner.List(ctx, prefix, after, limit)
		isHints := p.Hints != "" && strings.HasPrefix(prefix, p.Hints)
		if len(found) == 0 && (isHints || presumes(ctx)) {
			return fromOurs, err
		}
		return fromAny, err
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Delete implements Bucket.
func (p *Pinned) Delete(ctx context.Context, keys ...string) error {
	if err := p.check(ctx); err != nil {
		return err
	}
	return p.inner.Delete(ctx, keys...)
}

// Uploads implements Bucket.
func (p *Pinned) Uploads(ctx context.Context, prefix string) (found []Upload, err error) {
	err = p.call(ctx, func() (_ evidence, err error) {
		found, err = p.inner.Uploads(ctx, prefix)
		return fromAny, err
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// Abort implements Bucket.
func (p *Pinned) Abort(ctx context.Context, upload Upload) error {
	return p.call(ctx, func() (evidence, error) { return fromOurs, p.inner.Abort(ctx, upload) })
}
