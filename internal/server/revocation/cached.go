package revocation

import (
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/replica"
)

// A cachedList has every revocation that was acknowledged before asOf.
type cachedList struct {
	mu   sync.RWMutex
	asOf time.Time
	// snapshot is nil if nothing was ever revoked. It keeps its ref tables on the disk,
	// even once the idle replica has been dropped.
	snapshot *replica.Snapshot
}

func (c *cachedList) confirmedAt() time.Time {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.asOf
}

func (c *cachedList) confirm(asOf time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.asOf = asOf
}

// replace takes over a snapshot, which may be nil.
func (c *cachedList) replace(next *replica.Snapshot) {
	c.mu.Lock()
	last := c.snapshot
	c.snapshot = next
	c.mu.Unlock()
	if last != nil {
		last.Release()
	}
}

// revokes fails only if a ref table is corrupt.
func (c *cachedList) revokes(g *auth.Grant) (bool, error) {
	s := c.borrow()
	if s == nil {
		return false, nil
	}
	defer s.Release()
	return isListed(s.Refs, g)
}

// borrow lets a lookup run without the lock, since it may wait for a table's repair.
func (c *cachedList) borrow() *replica.Snapshot {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.snapshot == nil {
		return nil
	}
	return c.snapshot.Clone()
}
