package land

import (
	"cmp"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/log/wal"
)

// An earlier release wrote no marks, so its landing can be, to the byte, what someone makes with Git who picks a change. The first
// must not land again, and the second may. Where no row can tell them apart, which is in a [wal.Foreign] history, neither does.

// checkNotForeign refuses a source if such a commit has made its changes, and the branch has since lost them.
func (k *stack) checkNotForeign(d *draft, p parting) error {
	// A copy is made after its source, so a change that is younger than the move costs no search.
	began := slices.MinFunc(p.own, func(a, b commitAt) int { return cmp.Compare(a.Committer.Time(), b.Committer.Time()) }).Committer.Time() - maxSkewSeconds
	last, until := k.snapshot.ForeignOn(k.branch, k.start.ID)
	if k.level < wal.Format10 || began > until {
		return nil
	}
	isAbove, err := isAboveAll(d, last, p.bases)
	if !isAbove {
		return err
	}
	search := newDraft(k.ctx, d.hash, d.all, nil, k.added)
	err = k.eachAlone(search, p, []git.ID{last}, func(c commitAt) (goOn bool, err error) {
		if made := c.Committer.Time(); made < began || made-maxSkewSeconds > until {
			return made >= began, nil
		}
		original, err := k.lostCopyBy(search, p, c)
		if err == nil && !original.IsZero() {
			err = unlandable("%s has the changes of %s, and is from before this repository was moved or upgraded, so that may have already landed; "+
				"to land it again, fetch %s and cherry-pick it onto that", c.id, original, shortName(k.branch))
		}
		return true, err
	})
	if errors.Is(err, errTooLarge) || errors.Is(err, merge.ErrTooLarge) {
		return unlandable("the source left the branch long before this repository was moved or upgraded, and no record says what had landed by then; "+
			"rebase the source on %s, or merge that into it", shortName(k.branch))
	}
	return err
}

// isAboveAll reports whether a commit is still stored, and higher than some others. It spares the branch's line a long walk.
func isAboveAll(d *draft, id git.ID, others []git.ID) (bool, error) {
	o, isStored, err := d.all.Find(id)
	if !isStored {
		return false, err
	}
	for _, other := range others {
		if below, err := rank(d.all, other); err != nil || below.Level >= o.Level {
			return false, err
		}
	}
	return true, nil
}

// lostCopyBy returns the one of a source's commits whose changes a commit with no record has made, if the branch would take them anew.
func (k *stack) lostCopyBy(d *draft, p parting, c commitAt) (git.ID, error) {
	if touches, err := d.touchesFilesOf(c, p.own); !touches || err != nil {
		return git.ID{}, err
	}
	_, body, errBody := d.Read(c.id)
	recorded, errRow := k.recordedAs(k.snapshot.State, c.id)
	parent, err := d.commit(c.Parents[0])
	if err := errors.Join(errBody, errRow, err); err != nil || slices.Contains(recorded, c.id) {
		return git.ID{}, err
	}
	marks := marksIn(body)
	if len(marks) > 0 && !slices.ContainsFunc(p.own, func(own commitAt) bool { return slices.Contains(marks, markOf(own.id)) }) {
		return git.ID{}, nil // It says whose copy it is.
	}
	base, err := k.base(d, p.bases)
	if _, isRefusal := errors.AsType[*Refusal](err); isRefusal && !errors.Is(err, errTooLarge) {
		return git.ID{}, nil
	}
	for i := 0; i < len(p.own) && err == nil; i++ {
		// A squash has all that leads to a commit, and a rebase has each alone.
		own, before := p.own[i], base
		if len(own.Parents) == 1 {
			before, err = d.commit(own.Parents[0])
		}
		for _, from := range slices.Compact([]git.ID{base.Tree, before.Tree}) {
			var is bool
			if err == nil {
				is, err = k.isLostCopy(d, treeChange{parent.Tree, c.Tree}, treeChange{from, own.Tree})
			}
			if is {
				return own.id, err
			}
		}
	}
	return git.ID{}, err
}

// isLostCopy reports whether one change has made all of another, which would now merge and change the branch.
func (k *stack) isLostCopy(d *draft, made, of treeChange) (bool, error) {
	var results [3]git.ID // One that conflicts is zero.
	for i, ours := range []git.ID{made[0], made[1], k.tip.Tree} {
		tree, err := merge.Trees(k.ctx, d, of[0], ours, of[1])
		if err == nil {
			results[i] = tree
		} else if !errors.As(err, new(*merge.Conflict)) {
			return false, err
		}
	}
	hasMade := results[0] != made[0] && (results[0] == made[1] || results[1] == made[1])
	return hasMade && !results[2].IsZero() && results[2] != k.tip.Tree, nil
}
