package land

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A revert is what git revert and then git pull --rebase would make: its receiver commits the reverse on the
// branch as it is, and lands that commit by rebase.

// revertOption and the id of the undone commit are logged with a revert.
const revertOption = "reverts="

// An Undo is what a revert takes out of its branch: the difference between Base and Commit.
type Undo struct {
	Commit git.ID
	// Base defaults to the commit's parent. That of a merge is the one from which the branch moved to it.
	Base git.ID
	// Landing says that Commit is the result or the source of a landing, all of which is meant.
	Landing bool
}

// makeRevert gives a request the source and the pack of its Undo.
func (l *Lander) makeRevert(ctx context.Context, t Target, r *Request) error {
	return t.WithSnapshot(ctx, t.Recent, nil, func(s *replica.Snapshot) error {
		k, err := l.newStack(ctx, s, r.Branch)
		if err != nil {
			return err
		} else if k.tip.id.IsZero() {
			return k.errNoBranch()
		}
		// No condemned object is left out, since it may be gone before the pack is checked.
		d := newDraft(ctx, s.ObjectHash, s.Live(ctx), k.stored, nil)
		undone, base, err := k.ends(d, *r.Undo)
		if err != nil {
			return err
		}
		next := commitAt{Commit: git.Commit{Parents: []git.ID{k.tip.id}, Author: r.Author, Committer: r.Committer, Message: []byte(r.Message)}}
		if r.Message == "" {
			next.Message = revertMessage(undone, base.id)
		}
		next.Tree, err = merge.Trees(ctx, d, undone.Tree, k.tip.Tree, base.Tree)
		if err == nil && next.Tree == k.tip.Tree {
			next = k.tip // It then lands as a repeat does.
		} else if err == nil {
			next, err = d.addCommit(next)
		}
		if err == nil {
			err = d.collect(next.id)
		}
		if err != nil {
			return explain(err)
		}
		data, err := packOf(d.hash, d.objects)
		if err == nil {
			r.Strategy, r.Source, r.Pack = Rebase, next.id, bytes.NewReader(data)
			r.Options = append(slices.Clip(r.Options), revertOption+undone.id.String())
			r.undoes = wal.OnBranch(undone.id, "since "+base.id.String())
		}
		return err
	})
}

// ends returns the commits after and before what is to be undone. The second is zero if the first has no parent.
func (k *stack) ends(d *draft, u Undo) (undone, base commitAt, err error) {
	if u.Landing {
		if u, err = k.findLanding(u.Commit); err != nil {
			return undone, base, err
		}
	}
	if has, err := k.has(u.Commit); err != nil {
		return undone, base, err
	} else if !has {
		return undone, base, unlandable("%s is not in the history of %s; if it was squashed or rebased, name its result, or revert its landing",
			u.Commit, shortName(k.branch))
	}
	if undone, err = d.commit(u.Commit); err != nil {
		return undone, base, err
	}
	switch {
	case !u.Base.IsZero():
		err = k.requireAncestor(u.Base, u.Commit)
	case len(undone.Parents) == 0:
		return undone, base, nil
	case len(undone.Parents) == 1:
		u.Base = undone.Parents[0]
	default:
		u.Base, err = k.mainline(undone)
	}
	if err == nil {
		base, err = d.commit(u.Base)
	}
	return undone, base, err
}

func (k *stack) requireAncestor(base, commit git.ID) error {
	low, errLow := rank(k.stored, base)
	high, errHigh := rank(k.stored, commit)
	if err := cmp.Or(errLow, errHigh); err != nil {
		return err
	}
	line, err := k.lineFrom(high)
	if err != nil {
		return err
	}
	if has, err := line.has(k.ctx, k.stored, high, low); has || err != nil {
		return err
	}
	return unlandable("the base %s is not in the history of %s", base, commit)
}

// A move is one change of the branch's value. Source is zero unless a landing of one made it.
type move struct {
	from, to, source    git.ID
	isLanding, isForced bool
}

// moves yields the branch's within the retention window, the latest first. It stops after an error.
func (k *stack) moves(yield func(move, error) bool) {
	s := k.snapshot
	q := history.Query{After: history.Oldest(s.State), Through: s.Position, Refs: history.NamesIn(history.Exactly(k.branch)), Backward: true}
	for e, err := range history.Select(k.ctx, s.State, s.ReadFile, q) {
		if err := cmp.Or(err, cost.Check(k.ctx)); err != nil {
			yield(move{}, err)
			return
		}
		for _, m := range slices.Backward(movesOf(e, k.branch)) {
			if !yield(m, nil) {
				return
			}
		}
	}
}

// movesOf returns those that an event has made of a branch, in order.
func movesOf(e wal.Event, branch string) (moves []move) {
	i := slices.IndexFunc(e.Updates, func(u wal.Update) bool { return u.Name == branch })
	if i < 0 {
		return nil
	}
	from := e.Updates[i].Old
	if i > 0 || len(e.Landed) == 0 { // Landings are on the first ref.
		return []move{{from: from, to: e.Updates[i].New, isForced: e.Updates[i].Forced}}
	}
	for _, l := range e.Landed {
		moves = append(moves, move{from: from, to: l.New, source: l.Source, isLanding: true})
		from = l.New
	}
	return moves
}

// maxEarlierMoves bounds the search for an earlier arrival at a merge.
const maxEarlierMoves = 10_000

// mainline returns the parent from which the branch first moved to a merge. The order of the parents does not say:
// after git pull and a fast-forward, the first is the change, and the second is the branch.
// Nor does a move from a value to which it was forced, since it may have had the merge before that.
func (k *stack) mainline(c commitAt) (git.ID, error) {
	var from git.ID
	searched := -1 // It counts from the earliest move so far that came to the merge, or left it.
	for m, err := range k.moves {
		switch {
		case err != nil:
			return git.ID{}, err
		case m.from == m.to:
		case m.to == c.id:
			from, searched = m.from, 0
		case searched < 0:
		case m.from == c.id || (searched == 0 && m.isForced):
			from, searched = git.ID{}, 1
		default:
			searched++
		}
		if searched > maxEarlierMoves {
			break
		}
	}
	if slices.Contains(c.Parents, from) {
		return from, nil
	}
	return git.ID{}, unlandable("%s is a merge, and the log does not show that %s moved to it from one of its parents, such as %s or %s; "+
		"name the parent to keep as the base, or revert the whole landing", c.id, shortName(k.branch), c.Parents[0], c.Parents[1])
}

// findLanding returns the branch's values after and before the latest landing that has a commit as its result or its source.
func (k *stack) findLanding(commit git.ID) (Undo, error) {
	for m, err := range k.moves {
		if err != nil || (m.isLanding && (m.to == commit || m.source == commit)) {
			return Undo{Commit: m.to, Base: m.from}, err
		}
	}
	return Undo{}, unlandable("no landing on %s within the retention window has %s as its result or its source; name the commits before and after it",
		shortName(k.branch), commit)
}

// revertMessage is the one that Git writes.
func revertMessage(undone commitAt, base git.ID) []byte {
	subject, _, _ := strings.Cut(strings.ToValidUTF8(string(bytes.TrimSpace(undone.Message)), "\ufffd"), "\n")
	message := fmt.Appendf(nil, `Revert "%s"`, subject)
	if inner, isRevert := strings.CutPrefix(subject, `Revert "`); isRevert && !strings.HasPrefix(inner, `Revert "`) {
		message = fmt.Appendf(nil, `Reapply "%s`, inner)
	}
	switch {
	case base.IsZero() || slices.Equal(undone.Parents, []git.ID{base}):
		return fmt.Appendf(message, "\n\nThis reverts commit %s.", undone.id)
	case slices.Contains(undone.Parents, base):
		return fmt.Appendf(message, "\n\nThis reverts commit %s, reversing\nchanges made to %s.", undone.id, base)
	}
	return fmt.Appendf(message, "\n\nThis reverts commits %s..%s.", base, undone.id)
}

// repeats reports whether a landing has made the same change as the order would. Each copy of a revert has a source of its own.
func (o *order) repeats(l wal.Landed) bool {
	undoesTheSame := func(option string) bool {
		return strings.HasPrefix(option, revertOption) && slices.Contains(l.Options, option)
	}
	return l.Source == o.Landing.Source || slices.ContainsFunc(o.Landing.Options, undoesTheSame)
}
