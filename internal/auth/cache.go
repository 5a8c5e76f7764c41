package auth

import (
	"crypto/sha256"
	"sync"
)

// These bound the cache. A grant takes a few times the length of its token.
const (
	maxCachedGrants     = 8192
	maxCachedTokenBytes = 4 << 20
)

// A grantCache remembers the tokens whose signatures were good, since Git sends
// the same one with every request. It is keyed by hash, so that the time a
// lookup takes says nothing about the tokens in it.
type grantCache struct {
	mu     sync.RWMutex
	grants map[[sha256.Size]byte]*Grant
	// tokenBytes is the length of the grants' tokens.
	tokenBytes int
}

func (c *grantCache) get(token string) (*Grant, bool) {
	key := sha256.Sum256([]byte(token))
	c.mu.RLock()
	defer c.mu.RUnlock()
	grant, ok := c.grants[key]
	return grant, ok
}

// put empties the cache when it is full: a miss costs only microseconds.
func (c *grantCache) put(token string, grant *Grant) {
	key := sha256.Sum256([]byte(token))
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.grants == nil || len(c.grants) == maxCachedGrants || c.tokenBytes > maxCachedTokenBytes {
		c.tokenBytes = 0
		c.grants = make(map[[sha256.Size]byte]*Grant)
	}
	c.grants[key] = grant
	c.tokenBytes += len(token)
}
