package revocation

import (
	"maps"
	"slices"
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
	// awaited has the entries that no snapshot has been seen to have, however old they are.
	awaited map[entry]bool
}

// add makes a logged revocation take effect at once, even if storage is down. It
// is kept until every snapshot that is still in use must have it.
func (r *recent) add(k key, e entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.times == nil {
		r.times, r.awaited = map[key]int{}, map[entry]bool{}
	}
	r.awaited[e] = true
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

// await is for the entries of an earlier run. It must be the first call.
func (r *recent) await(entries []entry) {
	r.times, r.awaited = map[key]int{}, map[entry]bool{}
	for _, e := range entries {
		r.awaited[e] = true
	}
}

func (r *recent) unseen() []entry {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.Collect(maps.Keys(r.awaited))
}

func (r *recent) seen(entries []entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range entries {
		delete(r.awaited, e)
	}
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
