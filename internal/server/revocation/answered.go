package revocation

import (
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/auth"
)

// answered holds the revocations that this server has answered lately, which its
// reading of the list may be too old to have. Every request looks here, so the cost
// of that must not grow with their number, or with how often one is repeated.
type answered struct {
	mu  sync.RWMutex
	set set
	// times counts the answers for each pair of hashes in the set.
	times map[[2]string]int
}

// bind makes a revocation that has been logged hold at once, with or without
// storage, until every reading that is still in use must have it.
func (a *answered) bind(r Request) {
	id, under := hash(r.ID), hash(r.Under)
	pair := [2]string{id, under}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.set == nil {
		a.set, a.times = set{}, map[[2]string]int{}
	}
	if a.times[pair]++; a.times[pair] == 1 {
		a.set[id] = append(a.set[id], under)
	}
	time.AfterFunc(MaxAge+readTimeout, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.times[pair]--; a.times[pair] > 0 {
			return
		}
		delete(a.times, pair)
		if a.set[id] = slices.DeleteFunc(a.set[id], func(u string) bool { return u == under }); len(a.set[id]) == 0 {
			delete(a.set, id)
		}
	})
}

func (a *answered) revokes(g *auth.Grant) bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.set.revokes(g)
}
