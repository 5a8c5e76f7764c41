package land

import (
	"bytes"
	"cmp"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
)

// maxInspected bounds the branch's latest commits whose files a revert looks at, whatever their messages say.
const maxInspected = 1000

// isRevert goes by the option, which a revert has at every format level.
func (o *order) isRevert(p parting) bool {
	options := o.Landing.Options
	return len(p.own) == 1 && len(options) > 0 && strings.HasPrefix(options[len(options)-1], revertOption)
}

// checkNotStale refuses a revert, which would change the branch, if its change has been taken out since it was made. It has then
// been brought back. The log ends such a revert only for another of the very same commits, and not for one that Git has made.
func (k *stack) checkNotStale(d *draft, revert commitAt) error {
	from, errFrom := d.commit(revert.Parents[0])
	floor, _, errFloor := d.all.Find(from.id)
	if err := cmp.Or(errFrom, errFloor); err != nil {
		return err
	}
	for n, c := 0, k.tip; c.id != from.id && len(c.Parents) > 0 && n < maxPrivateSteps; n++ {
		look := newDraft(k.ctx, d.hash, d.all, nil, k.added) // Each commit has a budget of its own.
		o, isStored, errFind := d.all.Find(c.id)
		parent, errParent := look.commit(c.Parents[0])
		if err := cmp.Or(errFind, errParent, cost.Check(k.ctx)); err != nil || (isStored && o.Level <= floor.Level) {
			return err
		}
		if n < maxInspected || bytes.Contains(c.Message, []byte("This reverts commit")) {
			if did, err := k.completes(look, treeChange{parent.Tree, c.Tree}, treeChange{from.Tree, revert.Tree}); err != nil {
				return err
			} else if did {
				return unlandable("since this revert was asked for, %s has taken the change out, and it has been brought back; ask again if you still mean it", c.id)
			}
		}
		c = parent
	}
	return nil
}

// completes reports whether a step of the branch leaves a change with nothing to do, which had something before.
func (k *stack) completes(d *draft, step, change treeChange) (bool, error) {
	if touches, err := d.shareAFile(step, change); !touches || err != nil {
		return false, err
	}
	isDone := func(tree git.ID) (bool, error) { return k.mergesTo(d, tree, change[0], tree, change[1]) }
	if after, err := isDone(step[1]); !after || err != nil {
		return false, err
	}
	before, err := isDone(step[0])
	return !before && err == nil, err
}
