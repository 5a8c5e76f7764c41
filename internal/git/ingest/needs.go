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
	mu sync.Mutex
	// depths has the greatest depth that will do for each object.
	depths   map[git.ID]uint8
	overflow bool
}

func newNeeds() *needs { return &needs{depths: map[git.ID]uint8{}} }

func (n *needs) add(id git.ID, depth int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.overflow = len(n.depths) == maxNeeds
	if n.overflow {
		return
	}
	if old, ok := n.depths[id]; !ok || int(old) > depth {
		n.depths[id] = uint8(depth)
	}
}

func (n *needs) metBy(live *pack.Set) (bool, error) {
	if n.overflow {
		return false, nil
	}
	for id, depth := range n.depths {
		if _, ok, err := optional(live.GetBelow(id, int(depth)+1)); !ok {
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
