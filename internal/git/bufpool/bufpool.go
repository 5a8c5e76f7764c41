// Package bufpool keeps large working buffers between uses.
//
// A sync.Pool holds a value for each processor and drops it after two garbage
// collections. That suits what is used all the time. A buffer of a megabyte that
// is used a few times a second would instead be reallocated at most uses, which
// triggers the next collection sooner.
package bufpool

import "sync"

// keptValues bounds the values that a Pool never drops.
const keptValues = 3

// A Pool is a sync.Pool that never drops its first few values. It is safe for
// concurrent use.
type Pool[T any] struct {
	// New makes a value. If it is nil, the zero T will do.
	New func() *T

	mu       sync.Mutex
	kept     []*T // the last is the likeliest to be in the processor's cache
	overflow sync.Pool
}

// Get returns a value that nothing else is using, as its last user left it.
func (p *Pool[T]) Get() *T {
	p.mu.Lock()
	if last := len(p.kept) - 1; last >= 0 {
		defer p.mu.Unlock()
		value := p.kept[last]
		p.kept[last], p.kept = nil, p.kept[:last]
		return value
	}
	p.mu.Unlock()
	if value, ok := p.overflow.Get().(*T); ok {
		return value
	}
	if p.New == nil {
		return new(T)
	}
	return p.New()
}

// Put takes back a value.
func (p *Pool[T]) Put(value *T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.kept) < keptValues {
		p.kept = append(p.kept, value)
	} else {
		p.overflow.Put(value)
	}
}
