package land

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A commit lands on a branch once. It has landed if the branch's history has it, or a [wal.Successor] of it.
// The branch's present content is never asked: it cannot tell a revert or a correction from a change that has yet to land.

// anyBranch is the name in a row that a squash on one branch leaves for the others.
const anyBranch = ""

// successorBytes is about what one commit's record takes, in the entry and in a table.
const successorBytes = 3 * git.MaxIDBytes

// successors has the successors of each commit.
type successors map[git.ID][]git.ID

// LandedAs is for a comparison, whose objects may be another repository's too. It returns the commit by which a branch
// has a source, or zero, or a [*Refusal] that the source's history would get.
func (l *Lander) LandedAs(ctx context.Context, s *replica.Snapshot, objects *pack.Set, branch string, source git.ID) (git.ID, error) {
	defer cost.Of(ctx).Release(draftPurpose)
	defer cost.Of(ctx).Release(linePurpose)
	k, err := l.newStack(ctx, s, branch)
	if err != nil || k.tip.id.IsZero() {
		return git.ID{}, err
	}
	return k.landingOf(newDraft(ctx, k.snapshot.ObjectHash, k.stored, objects, nil), &order{Change: Change{Source: source}})
}

// landingOf is landedAs for a source that the branch's history may have itself.
func (k *stack) landingOf(d *draft, o *order) (git.ID, error) {
	p, err := k.part(d, o.Source)
	switch {
	case err != nil:
		return git.ID{}, err
	case len(p.own) == 0:
		return o.Source, nil
	}
	return k.landedAs(d, o, p)
}

// landedAs returns the commit by which the branch has an order's source, or zero. It refuses a source that only builds
// on landed commits, since a merge would make their changes again.
func (k *stack) landedAs(d *draft, o *order, p parting) (git.ID, error) {
	if slices.Contains(p.bases, k.tip.id) {
		return git.ID{}, nil // The source has all that the branch has.
	}
	recent, err := k.unrecordedOf(d, o.commits(p), p)
	if err != nil {
		return git.ID{}, err
	}
	inherited, isWhole, err := k.inheritedOf(d, o, p)
	if err != nil {
		return git.ID{}, err
	}
	unseen := map[git.ID]bool{}
	for i, id := range o.commits(p) {
		found, err := k.recordedIn(k.snapshot.State, id)
		if err != nil {
			return git.ID{}, err
		}
		next, err := k.firstAlone(d, p, unseen, slices.Concat(found, k.successors[id], k.successors[wal.OnBranch(id, k.branch)], recent[id], inherited[id]))
		if err == nil && next.IsZero() {
			next, err = k.squashElsewhere(d, p, id)
		}
		switch {
		case err != nil:
			return git.ID{}, err
		case next.IsZero():
		case i == 0:
			return next, nil
		default:
			return git.ID{}, k.errBuildsOn(id, next)
		}
	}
	if !isWhole {
		return git.ID{}, unlandable("the source left the branch before this fork was made, and its parent can no longer say what had landed by then; "+
			"rebase the source on %s, or merge that into it", shortName(k.branch))
	}
	// A flattened order's receiver has looked, with the source's own commits. A revert was made here, so only a forgery could be its copy.
	if o.Flattened != nil || o.isRevert(p) {
		return git.ID{}, nil
	}
	return k.copyOf(d, p)
}

func (k *stack) errBuildsOn(id, landedAs git.ID) error {
	return unlandable("the source builds on %s, which has already landed as %s; fetch %s, and merge that into the source or run: git rebase --onto %s %[1]s",
		id, landedAs, shortName(k.branch), k.tip.id)
}

// firstAlone returns the first of some commits that the branch has and the source has not, or zero. It notes each answer in known.
func (k *stack) firstAlone(d *draft, p parting, known map[git.ID]bool, commits []git.ID) (_ git.ID, err error) {
	for _, id := range commits {
		if _, asked := known[id]; !asked {
			if known[id], err = k.hasAlone(d, id, p); err != nil {
				return git.ID{}, err
			}
		}
		if known[id] {
			return id, nil
		}
	}
	return git.ID{}, nil
}

func shortName(branch string) string { return strings.TrimPrefix(branch, "refs/heads/") }

// commits returns those that an order would land, the source first.
func (o *order) commits(p parting) (ids []git.ID) {
	if o.Flattened != nil {
		return slices.Clip(o.Flattened)
	}
	for _, c := range p.own {
		ids = append(ids, c.id)
	}
	return ids
}

// recordedIn returns the successors of a commit that count on the branch.
func (k *stack) recordedIn(s *wal.State, id git.ID) ([]git.ID, error) {
	return k.recordedAs(s, id, wal.OnBranch(id, k.branch))
}

func (k *stack) recordedAs(s *wal.State, names ...git.ID) (found []git.ID, _ error) {
	for _, of := range names {
		for next, err := range s.SuccessorsOf(of) {
			if err := cmp.Or(err, cost.Check(k.ctx)); err != nil {
				return nil, err
			}
			found = append(found, next)
		}
	}
	return found, nil
}

// squashedInto returns what a squash stands for. A later commit of its source may have undone an earlier one. So
// those count only on this branch, or any writer could have one of main's commits stand for another's change. On others,
// [stack.squashElsewhere] looks at the squash itself. Each successor stands for itself too, which shows that it is recorded.
func (k *stack) squashedInto(id git.ID, commits []git.ID) wal.Successor {
	next := wal.Successor{Commit: id, Of: []git.ID{id, commits[0]}}
	for _, earlier := range commits[1:] {
		next.Of = append(next.Of, wal.OnBranch(earlier, k.branch), wal.OnBranch(earlier, anyBranch))
	}
	return next
}

// hasAlone reports whether the branch has a commit, and the source has not. A source that has merged its own landing
// has a merge base after it.
func (k *stack) hasAlone(d *draft, id git.ID, p parting) (bool, error) {
	if has, err := k.has(id); !has {
		return false, err
	}
	o, found, err := d.all.Find(id)
	if !found {
		return true, err
	}
	for _, base := range p.bases {
		from, err := rank(d.all, base)
		if err != nil {
			return false, err
		}
		line, err := k.lineFrom(from)
		if err != nil {
			return false, err
		}
		if has, err := line.has(k.ctx, d.all, from, walk.Ranked{ID: id, Level: o.Level}); has || err != nil {
			return false, err
		}
	}
	return true, nil
}
