package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// pinTrust is for how long, after a check, answers that show something are taken to be our store's.
	pinTrust = 2 * time.Second
	// maxTurnWait keeps a check whose answer is lost from holding up the others.
	maxTurnWait = 100 * time.Millisecond
)

// ErrOtherStore is an [ErrUnavailable] of a server whose bucket is no longer the one that it started on.
var ErrOtherStore = fmt.Errorf("%w: the bucket's address now leads to another store, or to one that was emptied", ErrUnavailable)

// A Pinned is a Bucket that notices when its address comes to lead to another store, as after a change of
// a name or a gateway. It tells by one object that never changes. It reads that after each answer that an
// empty store would give too, before each deletion, and now and then after other answers.
// Once the object is missing or different, every call fails until it is back.
type Pinned struct {
	inner Bucket
	pin   atomic.Pointer[pin]

	astray atomic.Bool
	// begun counts the checks, and passed is the last that was passed.
	begun  atomic.Uint64
	passed atomic.Pointer[pinCheck]
	// turn is held during a check, so that those who come meanwhile share the next.
	turn chan struct{}
}

type pin struct{ key, content string }

type pinCheck struct {
	number uint64
	at     time.Time
}

var _ Bucket = (*Pinned)(nil)

// NewPinned returns a Bucket that checks nothing until [Pinned.Pin] is called.
func NewPinned(b Bucket) *Pinned { return &Pinned{inner: b, turn: make(chan struct{}, 1)} }

// Pin names the object, which has just been read.
func (p *Pinned) Pin(key, content string) {
	p.passed.Store(&pinCheck{at: time.Now()})
	p.pin.Store(&pin{key, content})
}

// Astray reports whether the last check found another store.
func (p *Pinned) Astray() bool { return p.astray.Load() }

// check relies only on a read that is sent after it is called. Callers share the next one.
func (p *Pinned) check(ctx context.Context) error {
	pin, before := p.pin.Load(), p.begun.Load()
	if pin == nil {
		return nil
	}
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-time.After(maxTurnWait):
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if p.passed.Load().number > before && !p.Astray() {
		return nil
	}
	this := &pinCheck{number: p.begun.Add(1), at: time.Now()}
	content, _, err := p.inner.Get(ctx, pin.key, Absent)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	p.astray.Store(err != nil || string(content) != pin.content)
	if p.Astray() {
		return fmt.Errorf("%w (%s is missing or has changed)", ErrOtherStore, pin.key)
	}
	p.passed.Store(this)
	return nil
}

// evidence is how well an answer shows which store gave it.
type evidence int

const (
	// fromAny is what an empty store would say too.
	fromAny evidence = iota
	// fromSome is what the store of another cluster could say.
	fromSome
	// fromOurs is a match of a version.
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
	case !isAnswer(err), errors.Is(err, ErrUnchanged), errors.Is(err, ErrConflict), p.pin.Load() == nil:
		return err
	case errors.Is(err, ErrNotFound), shown == fromAny:
	case shown == fromOurs, time.Since(p.passed.Load().at) < pinTrust && !p.Astray():
		return err
	}
	if errCheck := p.check(ctx); errCheck != nil {
		return errCheck
	}
	return err
}

// Get implements Bucket.
func (p *Pinned) Get(ctx context.Context, key string, known Version) (data []byte, info Info, err error) {
	if key == pingKey && p.pin.Load() != nil {
		// The check is as good a ping, and a slow store has time for only one.
		if err := p.check(ctx); err != nil {
			return nil, Info{}, err
		}
		return nil, Info{}, ErrNotFound
	}
	err = p.call(ctx, func() (_ evidence, err error) {
		data, info, err = p.inner.Get(ctx, key, known)
		return fromSome, err
	})
	if err != nil {
		return nil, Info{}, err
	}
	return data, info, nil
}

// ReadAt implements Bucket. A key that is read in parts is never used twice.
func (p *Pinned) ReadAt(ctx context.Context, key string, dst []byte, offset int64) error {
	return p.call(ctx, func() (evidence, error) { return fromOurs, p.inner.ReadAt(ctx, key, dst, offset) })
}

// Put implements Bucket.
func (p *Pinned) Put(ctx context.Context, key string, body io.ReaderAt, size int64) error {
	// What is put counts only once a swap has linked it.
	return p.call(ctx, func() (evidence, error) { return fromOurs, p.inner.Put(ctx, key, body, size) })
}

// Swap implements Bucket.
func (p *Pinned) Swap(ctx context.Context, key string, old Version, body []byte) (version Version, err error) {
	err = p.call(ctx, func() (_ evidence, err error) {
		if version, err = p.inner.Swap(ctx, key, old, body); old == Absent {
			return fromAny, err
		}
		return fromOurs, err
	})
	if err != nil {
		return Absent, err
	}
	return version, nil
}

// List implements Bucket.
func (p *Pinned) List(ctx context.Context, prefix, after string, limit int) (found []Info, err error) {
	err = p.call(ctx, func() (_ evidence, err error) {
		if found, err = p.inner.List(ctx, prefix, after, limit); len(found) == 0 {
			return fromAny, err
		}
		return fromSome, err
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
		return fromSome, err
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
