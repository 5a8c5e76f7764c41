package ingest

import (
	"errors"
	"sync"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// maxNeeds bounds the list of needs. For a push with more, Result.Check
// always repeats the full check.
const maxNeeds = 1 << 17

// needs lists the live objects that a push relies on: those that it names, its
// delta bases, and its own objects that were left out. Their closures are not
// listed, because any live set that holds an object holds its closure.
type needs struct {
	mu       sync.Mutex
	ids      map[git.ID]struct{}
	overflow bool
}

func newNeeds() *needs { return &needs{ids: map[git.ID]struct{}{}} }

func (n *needs) add(id git.ID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.overflow = len(n.ids) == maxNeeds
	if !n.overflow {
		n.ids[id] = struct{}{}
	}
}

func (n *needs) metBy(live *pack.Set) (bool, error) {
	if n.overflow {
		return false, nil
	}
	for id := range n.ids {
		if _, ok, err := optional(live.Get(id)); !ok {
			return false, err
		}
	}
	return true, nil
}

// optional converts the result of Get, where a miss is an error, to that of Find.
func optional(o pack.Object, err error) (pack.Object, bool, error) {
	if errors.Is(err, pack.ErrMissing) {
		return o, false, nil
	}
	return o, err == nil, err
}
