package s3

import (
	"slices"
	"sync"
	"time"
)

// surplusTimeout is how long a connection stays idle beside [maxIdleConnections] that were used later.
// So a busy server keeps as many as its bursts need, and one that a stall has left with hundreds soon closes them.
const surplusTimeout = time.Second

// A pool has idle connections. The zero value is empty, and an empty one has no timer.
type pool struct {
	// freed, unless nil, hands a connection to a request that is waiting for a dial.
	freed chan *connection

	mu sync.Mutex
	// idle is in order of last use.
	idle     []idleConnection
	trimming bool
}

type idleConnection struct {
	*connection
	since time.Time
}

// take returns the open connection that was used last, or nil.
func (p *pool) take() *connection {
	for {
		c := p.pop()
		if c == nil || c.isSilent() {
			return c
		}
		c.close()
	}
}

func (p *pool) pop() *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	c := p.idle[last].connection
	p.idle = slices.Delete(p.idle, last, last+1)
	return c
}

func (p *pool) put(c *connection) {
	select {
	case p.freed <- c:
		return
	default:
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, idleConnection{c, time.Now()})
	if !p.trimming {
		p.trimming = true
		time.AfterFunc(surplusTimeout, p.trim)
	}
}

func (p *pool) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	idleFor := func(d time.Duration) int {
		n, _ := slices.BinarySearchFunc(p.idle, time.Now().Add(-d), func(c idleConnection, t time.Time) int { return c.since.Compare(t) })
		return n
	}
	surplus := min(idleFor(surplusTimeout), len(p.idle)-maxIdleConnections)
	p.closeOldestLocked(max(surplus, idleFor(idleTimeout)))
	p.trimming = len(p.idle) > 0
	if p.trimming {
		time.AfterFunc(surplusTimeout, p.trim)
	}
}

func (p *pool) closeAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closeOldestLocked(len(p.idle))
}

func (p *pool) closeOldestLocked(n int) {
	for _, c := range p.idle[:n] {
		c.close()
	}
	p.idle = slices.Delete(p.idle, 0, n)
}
