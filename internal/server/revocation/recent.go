package revocation

import (
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
)

// recent has the revocations that this server has just acknowledged, which its
// snapshot may not have yet. Every request looks here, so the cost of a lookup
// must not grow with their number, or with how often one is repeated.
type recent struct {
	mu sync.RWMutex
	// times counts the acknowledgements of each revocation.
	times map[key]int
}

// add makes a logged revocation take effect at once, even if storage is down. It
// is kept until every snapshot that is still in use must have it.
func (r *recent) add(k key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.times == nil {
		r.times = map[key]int{}
	}
	r.times[k]++
	time.AfterFunc(MaxAge+readTimeout, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.times[k]--
		if r.times[k] == 0 {
			delete(r.times, k)
		}
	})
}

func (r *recent) revokes(g *auth.Grant) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.times) == 0 {
		return false
	}
	for k := range keysOf(g) {
		if r.times[k] > 0 {
			return true
		}
	}
	return false
}
