package pack

import (
	"context"
	"math/bits"
	"sync/atomic"

	"kedge.dev/kedge/internal/git"
)

const (
	// MaxOpenings bounds the tails that are read at once.
	MaxOpenings = 32
	// YoungBytes of the newest packs are opened before the others. Their tails are at most a fortieth of that.
	YoungBytes = 1 << 30
	// sieveWidth is how many filters are tested together.
	sieveWidth = 64
	// Fewer lookups than minSortedLookups are not worth opening every pack for.
	minSortedLookups = 256
)

// A shelf is the packs of a Set that are in no group, oldest first.
//
// A miss in a large pack's filter is a miss in the processor's cache, and little else. So the
// shelf keeps the filters side by side, and a lookup has the blocks of all of them on their way at once.
type shelf struct {
	members []member
	// sieve is set once all the members are open.
	sieve atomic.Pointer[[]filter]
}

// filters returns those of the members. One that is empty rules out nothing.
func (h *shelf) filters() (all []filter, allOpen bool) {
	if known := h.sieve.Load(); known != nil {
		return *known, true
	}
	all, allOpen = make([]filter, len(h.members)), true
	for i, m := range h.members {
		switch {
		case !m.IsOpen():
			allOpen = false
		case m.source != nil: // Its tail is on the heap, so it can neither fault nor be damaged.
			all[i] = m.table.filter
		}
	}
	if allOpen {
		h.sieve.Store(new(all))
	}
	return all, allOpen
}

// each calls try with the members that may hold id, oldest first, until it returns false.
func (h *shelf) each(filters []filter, id *git.ID, try func(member) bool) {
	for start := 0; start < len(filters); start += sieveWidth {
		some := filters[start:min(len(filters), start+sieveWidth)]
		for passed := sift(some, id); passed != 0; passed &= passed - 1 {
			if i := bits.TrailingZeros64(passed); some[i].mayHave(id) && !try(h.members[start+i]) {
				return
			}
		}
	}
}

// SortByPack puts items in the order of the packs that seem to hold their ids. Lookups in that
// order read each index once, even if the cache cannot take them all. It reads only the packs' tails.
func SortByPack[T any](s *Set, items []T, idOf func(T) git.ID) {
	h := s.finder.shelf
	if len(h.members) < 2 || len(items) < minSortedLookups {
		return
	}
	_ = openAll(s.context(), h.members) // Whoever needs a pack will meet its error.
	filters, _ := h.filters()
	byPlace := make([][]T, s.finder.count+1)
	for _, item := range items {
		id, place := idOf(item), s.finder.count
		h.each(filters, &id, func(m member) bool {
			place = m.place
			return false
		})
		byPlace[place] = append(byPlace[place], item)
	}
	sorted := items[:0]
	for _, some := range byPlace {
		sorted = append(sorted, some...)
	}
}

// young returns the number of the first member that is among the newest YoungBytes.
func (h *shelf) young() (first int) {
	first = len(h.members)
	for bytes := int64(0); first > 0 && bytes < YoungBytes; first-- {
		if m := h.members[first-1]; !m.Settled {
			bytes += m.size
		}
	}
	return first
}

func openAll(ctx context.Context, members []member) error {
	var files []*File
	for _, m := range members {
		if !m.IsOpen() {
			files = append(files, m.File)
		}
	}
	return OpenAll(ctx, files)
}
