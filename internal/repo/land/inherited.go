package land

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A fork of one branch shares no table with its parent, and may have left its rows behind. Rows are true for good,
// so the parent is asked for them, while it lives. Only a source that left the branch before the fork needs them.

var errParentIsGone = errors.New("the fork's parent is gone")

// inheritedOf returns the successors of an order's commits that forks have left behind, and whether those are all.
func (k *stack) inheritedOf(d *draft, o *order, p parting) (_ successors, isWhole bool, _ error) {
	lacks, err := k.lacksRows(k.snapshot.State, d, p)
	if err != nil || !lacks {
		return nil, true, err
	}
	if o.inherited != nil {
		return o.inherited, true, nil
	}
	found := successors{}
	for ancestors := k.snapshot.Descent.Ancestors; lacks; {
		err := k.withParent(ancestors, func(s *wal.State) (err error) {
			for _, id := range o.commits(p) {
				more, err := k.recordedIn(s, id)
				if err != nil {
					return err
				}
				found[id] = append(found[id], more...)
			}
			ancestors = s.Descent.Ancestors
			lacks, err = k.lacksRows(s, d, p)
			return err
		})
		if errors.Is(err, errParentIsGone) {
			mayHave, err := k.mayHaveLandedBeforeFork(d, p)
			return found, !mayHave, err
		} else if err != nil {
			return nil, false, cmp.Or(context.Cause(k.ctx), unreadable("the fork's parent", err))
		}
	}
	o.inherited = found
	return found, true, nil
}

// mayHaveLandedBeforeFork is false if none of a source's files was changed between its leaving the branch and the fork.
func (k *stack) mayHaveLandedBeforeFork(d *draft, p parting) (bool, error) {
	var next []git.ID
	for forkedAt, err := range k.snapshot.SuccessorsOf(wal.Unrecorded) {
		if err != nil {
			return false, err
		}
		next = append(next, forkedAt)
	}
	// The search has a budget of its own, and one that gives up has found nothing out.
	search := newDraft(k.ctx, d.hash, d.all, nil, k.added)
	for seen := map[git.ID]bool{}; len(next) > 0; next = next[1:] {
		if seen[next[0]] {
			continue
		}
		seen[next[0]] = true
		if isLater, err := k.hasAlone(d, next[0], p); err != nil {
			return false, err
		} else if !isLater {
			continue
		}
		c, err := search.commit(next[0])
		var touches bool
		if err == nil {
			touches, err = search.touchesFilesOf(c, p.own)
		}
		if touches || errors.Is(err, errTooLarge) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		next = append(next, c.Parents...)
	}
	return false, nil
}

// touchesFilesOf reports whether a commit that may be a copy changes a file that one of some others does, or is empty as one of them is.
func (d *draft) touchesFilesOf(c commitAt, others []commitAt) (bool, error) {
	if len(c.Parents) != 1 {
		return false, nil
	}
	parent, err := d.commit(c.Parents[0])
	for i := 0; i < len(others) && err == nil; i++ {
		var before commitAt
		if len(others[i].Parents) > 0 {
			before, err = d.commit(others[i].Parents[0])
		}
		touches := c.Tree == parent.Tree && others[i].Tree == before.Tree
		if err == nil && !touches {
			touches, err = d.shareAFile(treeChange{parent.Tree, c.Tree}, treeChange{before.Tree, others[i].Tree})
		}
		if touches {
			return true, err
		}
	}
	return false, err
}

// lacksRows reports whether a repository has left behind rows that may concern a source.
func (k *stack) lacksRows(s *wal.State, d *draft, p parting) (bool, error) {
	for forkedAt, err := range s.SuccessorsOf(wal.Unrecorded) {
		if err != nil {
			return false, err
		}
		if isLater, err := k.hasAlone(d, forkedAt, p); isLater || err != nil {
			return isLater, err
		}
	}
	return false, nil
}

// withParent reads the parent among some ancestors, or what has been undeleted of it under its name.
func (k *stack) withParent(ancestors []wal.Ancestor, use func(*wal.State) error) error {
	parent, isFork := wal.ParentIn(ancestors)
	if !isFork {
		return errParentIsGone
	}
	r := k.replicas.Open(parent.Repo)
	defer r.Close()
	ctx, cancel := context.WithTimeout(k.ctx, maxOthersTime)
	defer cancel()
	return r.WithSnapshot(ctx, r.Confirm, nil, func(s *replica.Snapshot) error {
		line := s.Lineage()
		i := slices.IndexFunc(line, func(a wal.Ancestor) bool { return a.Incarnation == parent.Incarnation })
		if s.Life != wal.Alive || i < 0 || line[i].Through < parent.Through {
			return errParentIsGone
		}
		if _, isCopy := wal.ParentIn(line[1 : i+1]); isCopy {
			return errParentIsGone
		}
		return use(s.State)
	})
}
