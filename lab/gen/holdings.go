package gen

import (
	"slices"

	"kedge.dev/kedge/lab/wire"
)

// holdings are the objects of a client: none, or the history of tip, or if it
// is shallow only that commit with its tree.
type holdings struct {
	*index
	tip     *Commit
	shallow bool
	// A shallow client's objects, once they were needed, and their reader.
	snapshot map[wire.ID]wire.Type
	in       reader
}

func (h *holdings) has(id wire.ID) bool {
	kind, _ := h.find(id)
	return kind != 0
}

// read is a wire.Held.
func (h *holdings) read(id wire.ID) (wire.Type, []byte, bool) {
	switch kind, made := h.find(id); {
	case kind == 0:
		return 0, nil, false
	case made != nil:
		return kind, made.body(h.index), true
	default:
		return kind, h.body(id), true
	}
}

// find returns an object's type, or zero if the client lacks it, and the object
// itself if Edit made it.
func (h *holdings) find(id wire.ID) (wire.Type, *object) {
	if h.tip == nil {
		return 0, nil
	}
	if h.shallow {
		if h.snapshot == nil {
			h.listSnapshot()
		}
		return h.snapshot[id], h.in.made[id]
	}
	if number, ok := h.numbers[id]; ok && int(number) < h.tip.objects {
		return h.objects[number].kind, nil
	}
	for c := h.tip; c.made != nil; c = c.Parent {
		if i := slices.IndexFunc(c.made, func(o *object) bool { return o.id == id }); i >= 0 {
			return c.made[i].kind, c.made[i]
		}
	}
	return 0, nil
}

func (h *holdings) listSnapshot() {
	h.snapshot, h.in = map[wire.ID]wire.Type{h.tip.ID: wire.Commit, h.tip.tree: wire.Tree}, h.newReader(h.tip)
	for _, o := range h.tip.made {
		h.in.made[o.id] = o
	}
	for trees := []wire.ID{h.tip.tree}; len(trees) > 0; trees = trees[1:] {
		for e := range wire.TreeEntries(h.in.body(trees[0])) {
			if e.Type() == wire.Tree && h.snapshot[e.ID] == 0 {
				trees = append(trees, e.ID)
			}
			if e.Type() != wire.Commit {
				h.snapshot[e.ID] = e.Type()
			}
		}
	}
}
