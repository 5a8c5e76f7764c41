package packer

import (
	"slices"

	"kedge.dev/kedge/internal/git"
)

// A change is an object that a tree has and its old versions lack.
type change struct {
	id git.ID
	// previous is the object that had its place in an old version, or zero.
	previous git.ID
	kind     git.Type
}

// changesOf returns at least every object under c.tree that is not under one of
// c.olds.
func (j *job) changesOf(c comparison) ([]change, error) {
	if c.unchanged() {
		return nil, nil
	}
	d := &differ{job: j}
	if err := d.descend(git.TypeTree, c, 0); err != nil {
		return nil, err
	}
	err := d.dropMoved()
	return d.found, err
}

type differ struct {
	*job
	found   []change
	seen    idList
	removed []Named
}

func (d *differ) descend(t git.Type, c comparison, depth int) error {
	if !d.seen.add(c.tree) {
		return nil
	}
	if len(d.found) == maxPlanChanges || len(d.removed) > maxPlanEntries || depth > maxPlanDepth || d.pathBytes > maxPathBytes {
		return errTooLarge
	}
	if d.rereads.Spent() {
		return errTooLarge
	}
	previous := c.olds[0]
	if previous.IsZero() {
		previous = c.olds[1]
	}
	d.found = append(d.found, change{c.tree, previous, t})
	if t == git.TypeBlob {
		return nil
	}
	return d.compare(c,
		func(e git.TreeEntry, c comparison) error { return d.descend(e.Mode.Type(), c, depth+1) },
		func(e git.TreeEntry) { d.removed = append(d.removed, Named{e.ID, e.Mode.Type()}) })
}

// dropMoved takes out of the changes whatever left one place as it appeared in
// another, so that renaming a large file or folder does not send it again.
func (d *differ) dropMoved() error {
	if len(d.removed) == 0 || !slices.ContainsFunc(d.found, func(c change) bool { return c.previous.IsZero() }) {
		return nil
	}
	gone := treeAdder{job: d.job, idList: &idList{}, limit: maxPlanObjects}
	for _, object := range d.removed {
		if object.Type == git.TypeBlob {
			gone.add(object.ID)
		} else if object.Type == git.TypeTree {
			if err := gone.addTree(object.ID, Filter{}); err != nil {
				return err
			}
		}
	}
	d.found = slices.DeleteFunc(d.found, func(c change) bool { return gone.has(c.id) })
	return nil
}
