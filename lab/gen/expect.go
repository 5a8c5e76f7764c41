package gen

import (
	"fmt"
	"iter"

	"kedge.dev/kedge/lab/wire"
)

// History yields the objects that tip has and its ancestor since has not.
// Since may be nil.
func History(since, tip *Commit) iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		for c := tip; c != since; c = c.Parent {
			if !yield(c.ID) {
				return
			}
			for node := range Diff(c.parentRoot(), c.Root) {
				if !yield(node.ID) {
					return
				}
			}
		}
	}
}

// Snapshot yields the objects of a depth-1 clone of c.
func Snapshot(c *Commit, withBlobs bool) iter.Seq[wire.ID] {
	return func(yield func(wire.ID) bool) {
		if !yield(c.ID) {
			return
		}
		for node := range Diff(nil, c.Root) {
			if (withBlobs || node.Type() == wire.Tree) && !yield(node.ID) {
				return
			}
		}
	}
}

// Held returns the objects of a client that has the history of have, and is
// fetching the commits after since up to tip, for completing a thin pack.
func Held(have, since, tip *Commit) wire.Held {
	return func(id wire.ID) (wire.Type, []byte, bool) {
		// The base is nearly always the version that was replaced, or an
		// object of the pack itself. Only otherwise search all of history.
		for added, replaced := range Diff(since.Root, tip.Root) {
			if replaced.ID == id {
				return replaced.Type(), replaced.appendBody(nil), true
			} else if added.ID == id {
				return 0, nil, false
			}
		}
		for fetched := range History(since, tip) {
			if fetched == id {
				return 0, nil, false
			}
		}
		return have.find(id)
	}
}

// find looks for an object in the whole history of c.
func (c *Commit) find(id wire.ID) (wire.Type, []byte, bool) {
	for ; c != nil; c = c.Parent {
		if c.ID == id {
			return wire.Commit, c.body, true
		}
		for node := range Diff(c.parentRoot(), c.Root) {
			if node.ID == id {
				return node.Type(), node.appendBody(nil), true
			}
		}
	}
	return 0, nil, false
}

// CheckPack checks that a pack is sound, holds every expected object, and
// holds no object twice. Like Git, it accepts objects that were not needed.
func CheckPack(pack []byte, expected iter.Seq[wire.ID], held wire.Held, memo *wire.Memo) error {
	ids, err := wire.IndexPack(pack, held, memo)
	if err != nil {
		return err
	}
	received := make(map[wire.ID]struct{}, len(ids))
	for i, id := range ids {
		if received[id] = struct{}{}; len(received) == i {
			return fmt.Errorf("object %s is in the pack twice", id)
		}
	}
	for id := range expected {
		if _, ok := received[id]; !ok {
			return fmt.Errorf("object %s is missing", id)
		}
	}
	return nil
}
