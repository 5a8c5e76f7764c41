package revocation

import (
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
)

// answered holds the revocations that this server has answered lately, which its
// reading of the list may be too old to have. Every request looks here, so the cost
// of that must not grow with their number, or with how often one is repeated.
type answered struct {
	mu sync.RWMutex
	// times counts the answers for each revocation.
	times map[descent]int
}

// bind makes a revocation that has been logged hold at once, with or without
// storage, until every reading that is still in use must have it.
func (a *answered) bind(d descent) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.times == nil {
		a.times = map[descent]int{}
	}
	a.times[d]++
	time.AfterFunc(MaxAge+readTimeout, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.times[d]--
		if a.times[d] == 0 {
			delete(a.times, d)
		}
	})
}

func (a *answered) revokes(g *auth.Grant) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return len(a.times) > 0 && anyDescent(g, func(d descent) bool { return a.times[d] > 0 })
}
