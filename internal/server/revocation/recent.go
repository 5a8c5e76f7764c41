package revocation

import (
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
)

// recent has the revocations that this server has just acknowledged, which its
// cached list may not have yet. Every request looks here, so the cost of a lookup
// must not grow with their number, or with how often one is repeated.
type recent struct {
	mu sync.RWMutex
	// times counts the acknowledgements of each revocation.
	times map[descent]int
}

// add makes a logged revocation take effect at once, even if storage is down. It
// is kept until every cached list that is still in use must have it.
func (r *recent) add(d descent) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.times == nil {
		r.times = map[descent]int{}
	}
	r.times[d]++
	time.AfterFunc(MaxAge+readTimeout, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.times[d]--
		if r.times[d] == 0 {
			delete(r.times, d)
		}
	})
}

func (r *recent) revokes(g *auth.Grant) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return len(r.times) > 0 && anyDescent(g, func(d descent) bool { return r.times[d] > 0 })
}
