package packer

import (
	"cmp"
	"context"
	"fmt"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

var errBadTables = fmt.Errorf("its tables are %w", checked.ErrDamaged)

// CheckLastLayer returns a [checked.ErrDamaged] unless the last layer has just what the others lack of a tree: its tables
// say what the stored trees do, and each entry gives the object that its id names. It passes one that no reader would reach.
func (s Snapshot) CheckLastLayer(ctx context.Context, objects *pack.Set, tree git.ID) error {
	last, layers := len(s.Layers)-1, s.open()
	if len(layers) < last {
		return nil
	}
	if len(layers) == last || layers[last].id(0) != tree {
		return errBadTables
	}
	c := layerCheck{job: &job{Spec: Spec{Objects: objects}, ctx: ctx}, layer: layers[last], all: layers}
	c.named = history.NewBitmap(c.count)
	c.named.Set(0)
	ahead := lookahead{layer: c.layer, rest: []span{{to: c.Len(sectionEntries)}}}
	var err error
	for i := 0; i < c.count && err == nil; i++ {
		ahead.reach(c.row(i).start)
		err = cmp.Or(c.checkObject(i), cost.Check(ctx))
	}
	switch {
	case layers[:last].isDamaged():
		return nil // That is their own check's to report.
	case err == nil && !c.isWhole():
		return errBadTables
	}
	return err
}

type layerCheck struct {
	*job
	*layer
	all snapshot
	// named is the root, and what the trees name. No tree is under itself, so all of that is under the root.
	named history.Bitmap
}

func (c *layerCheck) isWhole() bool {
	for i := range c.count {
		if !c.named.Has(place(i)) {
			return false
		}
	}
	return c.blocks != nil || c.AllIntact() // Blocks are checked against their link.
}

func (c *layerCheck) checkObject(i int) error {
	id, r := c.id(i), c.row(i)
	object, found, err := c.Objects.Find(id)
	if err != nil {
		return err
	}
	right := found && c.Err == nil && r.base <= i && c.all.number(id) == c.first+i && c.all[:len(c.all)-1].number(id) < 0
	switch {
	case !right:
	case i >= c.trees:
		right = object.Type == git.TypeBlob && r.size == int(uint32(object.Size))
	case object.Type != git.TypeTree:
		right = false
	default:
		if right, err = c.namesItsChildren(id, r); err != nil {
			return err
		}
	}
	if right && r.end != r.start {
		var base []byte
		if r.base < i {
			if _, base, err = c.Objects.Read(c.id(r.base)); err != nil {
				return err
			}
		}
		right = entryGives(c.Bytes(sectionEntries, r.start, r.end), object, c.id(r.base), base)
	}
	if !right {
		return fmt.Errorf("its object %s is %w", id, checked.ErrDamaged)
	}
	return nil
}

func (c *layerCheck) namesItsChildren(tree git.ID, r row) (right bool, err error) {
	children := c.children(r)
	right = true
	err = c.eachEntry(tree, func(id git.ID, t git.Type) error {
		if !c.lists(t) {
			return nil
		}
		if right = right && len(children) > 0 && int(le.Uint32(children)) < c.all.count(); right {
			k, i := c.all.locate(int(le.Uint32(children)))
			right, children = c.all[k].id(i) == id, children[4:]
			if c.all[k] == c.layer {
				c.named.Set(place(i))
			}
		}
		return nil
	})
	return right && len(children) == 0, err
}

// entryGives reports whether an entry builds an object, either whole or from the given base.
func entryGives(entry []byte, object pack.Object, baseID git.ID, base []byte) bool {
	h, n, err := pack.ParseHeader(object.ID.Hash(), entry)
	if err != nil || h.Size > object.Size {
		return false
	}
	body := make([]byte, h.Size)
	if used, err := pack.Inflate(body, entry[n:]); err != nil || n+used != len(entry) {
		return false
	}
	if baseID == object.ID {
		return h.Kind == pack.Kind(object.Type) && object.ID.Hash().Sum(object.Type, body) == object.ID
	}
	delta, body := body, make([]byte, object.Size)
	return h.BaseID == baseID && pack.ApplyDelta(body, base, delta) == nil && object.ID.Hash().Sum(object.Type, body) == object.ID
}
