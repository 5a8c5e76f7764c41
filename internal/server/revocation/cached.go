package revocation

import (
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
	"kedge.dev/kedge/internal/log/refs"
	"kedge.dev/kedge/internal/replica"
)

// A cachedList has every revocation that was acknowledged before asOf.
type cachedList struct {
	mu   sync.RWMutex
	asOf time.Time
	// snapshot is nil if nothing was ever revoked. It keeps its ref tables on the disk,
	// even once the idle replica has been dropped.
	snapshot *replica.Snapshot
	// standings has those that have been looked up in the snapshot, so that a request pays for no search.
	standings map[party]standing
}

// maxStandings bounds those that are remembered.
const maxStandings = 1 << 14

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
	c.snapshot, c.standings = next, map[party]standing{}
	c.mu.Unlock()
	if last != nil {
		last.Release()
	}
}

// revokes fails only if a ref table is corrupt.
func (c *cachedList) revokes(g *auth.Grant) (revoked bool, err error) {
	err = c.look(func(list *refs.Map) (err error) {
		revoked, err = isListed(list, g)
		return err
	})
	return revoked, err
}

// standingOf fails only if a ref table is corrupt.
func (c *cachedList) standingOf(p party) (s standing, err error) {
	c.mu.RLock()
	of := c.snapshot
	s, known := c.standings[p]
	c.mu.RUnlock()
	if known || of == nil {
		return s, nil
	}
	err = c.look(func(list *refs.Map) (err error) {
		s, _, err = p.standingIn(list)
		return err
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.snapshot == of {
		if len(c.standings) == maxStandings {
			clear(c.standings)
		}
		c.standings[party{p.subject, strings.Clone(p.owner)}] = s // It may be a part of a long request.
	}
	return s, err
}

// look does nothing if nothing was ever revoked.
func (c *cachedList) look(lookup func(*refs.Map) error) error {
	s := c.borrow()
	if s == nil {
		return nil
	}
	defer s.Release()
	return lookup(s.Refs)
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
