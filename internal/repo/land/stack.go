package land

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/push"
)

const (
	// maxSourceCommits bounds the commits that a source has and its branch has not, and maxRebasedCommits those of a rebase.
	maxSourceCommits  = 10_000
	maxRebasedCommits = 250
	// maxMessageBytes bounds the message that is made for a squash. It leaves room for the rest within a commit's 4 MiB.
	maxMessageBytes = 3 << 20
)

// errNotNow means that a landing is refused on top of others, and may not be by itself.
var errNotNow = errors.New("the landing must wait for the next stack")

// A stack is landings that have been merged in memory, each onto the one before.
type stack struct {
	ctx      context.Context
	snapshot *replica.Snapshot
	// stored is the snapshot's objects, and uploaded.
	stored *pack.Set
	branch string
	// line returns the history of the branch as it was before the stack, when it was at start.
	line  func() (*line, error)
	start walk.Ranked
	// check, unless nil, is given all the stack's objects each time that a landing adds some.
	check func(uploaded *pack.Set, objects []object, tip git.ID) error

	// tip is zero if the branch does not exist.
	tip commitAt
	// trees has that of each value that the stack has given the branch, after the one that it had.
	trees []git.ID
	// merged is the commits that the stack has added to the history.
	merged map[git.ID]bool
	// sources is those of the landings that it has taken.
	sources moves
	// objects is what the repository lacks of that history. Added is the same by id, and bytes is about their stored size.
	objects []object
	added   map[git.ID]object
	bytes   int64
	// heldBytes is their memory, since each keeps its whole body.
	heldBytes int64
	// uploads are those of the landings that have changed the branch, and uploaded is their objects, or nil.
	uploads  []*push.Upload
	uploaded *pack.Set
	// opened is all the orders whose uploads have been read.
	opened []*order
}

// A commitAt is a commit with its id.
type commitAt struct {
	git.Commit
	id git.ID
	// unread names the encoding of its text, if that could not be recoded to UTF-8.
	unread string
}

// checkText fails unless the commit's author and message can go into a new commit, which is in UTF-8.
func (c commitAt) checkText() error {
	if c.unread != "" {
		return unlandable("the text of commit %s cannot be recoded from %.40q to UTF-8; land it by merge, or rebase it with Git first", c.id, c.unread)
	}
	return nil
}

func (l *Lander) newStack(ctx context.Context, s *replica.Snapshot, name string) (*stack, error) {
	k := &stack{ctx: ctx, snapshot: s, stored: s.Objects(ctx), branch: name, sources: moves{}, merged: make(map[git.ID]bool), added: make(map[git.ID]object)}
	ref, exists, err := s.Refs.Get(name)
	if err != nil || !exists {
		return k, err
	}
	if k.start, err = rank(k.stored, ref.ID); err != nil {
		return nil, err
	}
	k.line = once(func() (*line, error) { return l.lines.of(ctx, branch{s.Repo, name}, s.Position, k.stored, k.start) })
	k.tip, err = newDraft(ctx, k.stored, nil, nil).commit(ref.ID)
	k.trees = []git.ID{k.tip.Tree}
	return k, err
}

// once remembers the first success of f.
func once[T any](f func() (*T, error)) func() (*T, error) {
	var value *T
	return func() (_ *T, err error) {
		if value == nil {
			value, err = f()
		}
		return value, err
	}
}

func (k *stack) newDraft(o *order) (*draft, error) {
	if u := o.Upload; u != nil {
		if o.lost || !u.Suits(k.snapshot.State) {
			return nil, refusal(wal.Withdrawn) // Its receiver checks it again.
		}
		k.opened = append(k.opened, o)
		uploaded, err := k.snapshot.Unlisted(k.ctx, u.Pack, u.Tail)
		if err != nil {
			return nil, err
		}
		d := newDraft(k.ctx, k.stored.Or(uploaded), nil, k.added)
		d.uploaded = uploaded
		return d, nil
	}
	var brought *pack.Set
	if o.file != nil {
		brought = pack.NewSet(k.stored.Cache(), o.file).Metered(cost.Of(k.ctx))
	}
	return newDraft(k.ctx, k.stored, brought, k.added), nil
}

// add lands a change on the stack. If it fails, the stack is as it was.
func (k *stack) add(o *order) error {
	switch {
	case o.Old != nil && *o.Old != k.tip.id:
		return refusal(wal.Moved)
	case k.tip.id.IsZero():
		return k.errNoBranch()
	}
	if err := k.checkStacked(o); err != nil {
		return err
	}
	if err := k.checkBase(o); err != nil {
		return err
	}
	d, err := k.newDraft(o)
	if err != nil {
		return err
	}
	tip, merged, err := k.make(d, o.Change)
	if err == nil && o.Overtaken && tip.id != k.tip.id {
		return o.tooLate()
	}
	if err == nil {
		err = d.collect(tip.id)
	}
	uploaded, links := k.uploaded, d.uploaded != nil && tip.id != k.tip.id
	if links && uploaded == nil {
		uploaded = d.uploaded
	} else if links {
		uploaded = uploaded.Or(d.uploaded)
	}
	if err == nil && k.check != nil {
		err = k.check(uploaded, slices.Concat(k.objects, d.objects), tip.id)
		if err != nil && len(k.objects) > 0 {
			return errNotNow
		}
	}
	heldBytes := k.heldBytes
	for _, o := range d.objects {
		heldBytes += int64(cap(o.body) + len(o.delta))
	}
	if err := cmp.Or(err, cost.Of(k.ctx).Reserve(stackPurpose, heldBytes)); err != nil {
		return explain(err)
	}
	k.sources.note(o.Source, move{old: k.tip.id, new: tip.id})
	k.tip = tip
	k.trees = append(k.trees, tip.Tree)
	k.heldBytes = heldBytes
	if links {
		k.stored = d.stored
		k.uploaded = uploaded
		k.uploads = append(k.uploads, o.Upload)
		k.bytes += int64(len(o.Upload.Tail))
	}
	for _, c := range merged {
		k.merged[c.id] = true
	}
	for _, o := range d.objects {
		k.objects = append(k.objects, o)
		k.added[o.id] = o
		k.bytes += int64(len(o.content()))
		if o.kind == git.TypeCommit {
			k.merged[o.id] = true
		}
	}
	return nil
}

func (k *stack) errNoBranch() error {
	return unlandable("the branch %s does not exist; push it first", k.branch)
}

// explain turns the errors that are a change's own fault into refusals.
func explain(err error) error {
	if c, ok := errors.AsType[*merge.Conflict](err); ok {
		return conflict(c.Paths)
	}
	if errors.Is(err, merge.ErrTooLarge) || errors.Is(err, compose.ErrEdit) {
		return unlandable("%v", err)
	}
	return err
}

// make returns the branch's next value, and the commits of the source that become part of its history.
func (k *stack) make(d *draft, c Change) (tip commitAt, merged []commitAt, err error) {
	if c.Strategy == Edit {
		tip, err = k.edit(d, c)
		return tip, nil, err
	}
	p, err := k.part(d, c.Source)
	if err != nil || len(p.own) == 0 {
		return k.tip, nil, err
	}
	source := p.own[0]
	earlier := &sourcePast{stack: k, source: source.id, base: p.bases[0]}
	earlier.expired = sync.OnceValues(func() (move, error) { return earlier.expiredLanding(d, p.own) })
	isMerge := func(c commitAt) bool { return len(c.Parents) != 1 }
	switch {
	case c.Strategy == Rebase && slices.ContainsFunc(p.own, isMerge):
		return tip, nil, unlandable("a merge commit cannot be rebased; land it by merge or squash")
	case slices.Contains(p.bases, k.tip.id) && c.Strategy != Squash:
		return source, p.own, nil
	case c.Strategy == FastForward:
		r := refusal(wal.NotForward)
		r.Reason = "the source does not descend from the branch, so it is not a fast-forward"
		return tip, nil, r
	case c.Strategy == Rebase:
		tip, err = k.rebase(d, c, p.own, earlier)
		return tip, nil, err
	}
	base, err := k.base(d, p.bases)
	if err != nil {
		return tip, nil, err
	}
	earlier.base = base.id
	if c.Strategy == Squash {
		earlier.flat = sync.OnceValues(func() (git.ID, error) { return k.flatCommit(newDraft(k.ctx, d.all, nil, k.added), c, p) })
	}
	next := commitAt{Commit: git.Commit{Parents: []git.ID{k.tip.id}, Author: c.Author, Committer: c.Committer, Message: []byte(c.Message)}}
	if next.Tree, err = merge.TreesOnce(k.ctx, d, base.Tree, k.tip.Tree, source.Tree, earlier); err != nil {
		return tip, nil, err
	}
	if c.Strategy == Squash {
		if next.Tree == k.tip.Tree {
			return k.tip, nil, nil
		}
		tip, err = squash(d, next, p.own)
		return tip, nil, err
	}
	next.Parents = append(next.Parents, source.id)
	if c.Message == "" {
		next.Message = fmt.Appendf(nil, "Merge commit '%s' into %s", source.id, strings.TrimPrefix(k.branch, "refs/heads/"))
	}
	tip, err = d.addCommit(next)
	return tip, p.own, err
}

func (k *stack) edit(d *draft, c Change) (next commitAt, err error) {
	if !c.Base.IsZero() {
		paths, err := compose.Conflicts(d, c.Base, k.tip.Tree, c.Edits)
		if err == nil && len(paths) > 0 {
			c.Edits, err = k.patchAgain(d, c, paths)
		}
		if err != nil {
			return next, err
		}
	}
	next.Commit = git.Commit{Parents: []git.ID{k.tip.id}, Author: c.Author, Committer: c.Committer, Message: []byte(c.Message)}
	if next.Tree, err = compose.Tree(d, k.tip.Tree, c.Edits); err != nil {
		return next, err
	}
	return d.addCommit(next)
}

// patchAgain returns the edits of a change, some of whose paths differ from its base's.
func (k *stack) patchAgain(d *draft, c Change, paths []string) ([]compose.Edit, error) {
	if c.Patch == "" {
		return nil, conflict(paths)
	}
	patch, err := compose.ParsePatch(k.ctx, c.Patch)
	if err != nil {
		return nil, err
	}
	edits, err := patch.Edits(k.ctx, d, k.tip.Tree)
	if errors.Is(err, compose.ErrPatch) {
		r := conflict(paths)
		r.Reason = err.Error()
		return nil, r
	}
	return append(edits, c.Edits[c.Patched:]...), err
}

func (k *stack) rebase(d *draft, c Change, own []commitAt, earlier *sourcePast) (commitAt, error) {
	if len(own) > maxRebasedCommits {
		return commitAt{}, unlandable("over %d commits cannot be rebased; land them by merge or squash", maxRebasedCommits)
	}
	tip := k.tip
	if repeats, err := k.isRepeat(d, own, earlier); repeats || err != nil {
		return tip, err
	}
	for _, next := range slices.Backward(own) {
		parent, err := d.commit(next.Parents[0])
		if err := cmp.Or(err, next.checkText()); err != nil {
			return tip, err
		}
		wasEmpty := next.Tree == parent.Tree
		if next.Tree, err = merge.TreesOnce(k.ctx, d, parent.Tree, tip.Tree, next.Tree, earlier); err != nil {
			return tip, err
		}
		if next.Tree == tip.Tree && !wasEmpty {
			continue
		}
		next.Parents = []git.ID{tip.id}
		next.Committer = c.Committer
		if tip, err = d.addCommit(next); err != nil {
			return tip, err
		}
	}
	return tip, nil
}

// isRepeat reports whether this very source has been landed, and the branch still has all that its commits change together.
// By itself, a commit that a later one amends would look new.
func (k *stack) isRepeat(d *draft, own []commitAt, earlier *sourcePast) (bool, error) {
	if len(own) == 1 {
		return false, nil
	}
	trial := newDraft(k.ctx, d.all, nil, k.added) // The rebase keeps all of its own allowance.
	base, err := trial.commit(own[len(own)-1].Parents[0])
	if err != nil {
		return false, err
	}
	tree, err := merge.Trees(k.ctx, trial, base.Tree, k.tip.Tree, own[0].Tree)
	if _, refused := errors.AsType[*Refusal](explain(err)); refused {
		return false, nil
	} else if err != nil || tree != k.tip.Tree {
		return false, err
	}
	last, err := earlier.anyLanding()
	return last != move{}, err
}

// squash gives a commit the author of the source, and the messages of its commits, unless it has its own.
func squash(d *draft, next commitAt, own []commitAt) (commitAt, error) {
	if next.Author == nil {
		if err := own[0].checkText(); err != nil {
			return next, err
		}
		next.Author = own[0].Author
	}
	if len(next.Message) == 0 {
		for _, c := range slices.Backward(own) {
			if err := c.checkText(); err != nil {
				return next, err
			}
			if len(next.Message)+len(c.Message) > maxMessageBytes {
				return next, unlandable("the messages of a squash may have %d MiB together; give it a message of its own", maxMessageBytes>>20)
			}
			next.Message = fmt.Appendf(next.Message, "%s\n\n", bytes.TrimSpace(c.Message))
		}
		next.Message = bytes.TrimSpace(next.Message)
	}
	return d.addCommit(next)
}

// A parting is how a source differs from the branch.
type parting struct {
	// own is the commits that only the source has. The first is the source, and each comes before its first parent.
	own []commitAt
	// bases is their parents that the branch has.
	bases []git.ID
}

func (k *stack) part(d *draft, source git.ID) (p parting, err error) {
	seen := map[git.ID]bool{source: true}
	for next := []git.ID{source}; len(next) > 0; next = next[1:] {
		has, err := k.has(next[0])
		switch {
		case err != nil:
			return p, err
		case has:
			p.bases = append(p.bases, next[0])
			continue
		case len(p.own) == maxSourceCommits:
			return p, unlandable("a landing may have up to %d commits", maxSourceCommits)
		}
		c, err := d.commit(next[0])
		if err != nil {
			return p, err
		}
		p.own = append(p.own, c)
		for _, parent := range c.Parents {
			if !seen[parent] {
				seen[parent] = true
				next = append(next, parent)
			}
		}
	}
	if len(p.bases) == 0 {
		return p, unlandable("the source has no history in common with the branch")
	}
	return p, nil
}

// has reports whether a commit is in the history of the stack's tip.
func (k *stack) has(id git.ID) (bool, error) {
	if k.merged[id] {
		return true, nil
	}
	o, stored, err := k.stored.Find(id)
	if !stored || o.Type != git.TypeCommit {
		return false, err
	}
	line, err := k.line()
	if err != nil {
		return false, err
	}
	return line.has(k.ctx, k.stored, k.start, walk.Ranked{ID: id, Level: o.Level})
}

// base returns the one of some commits that has all the others in its history.
func (k *stack) base(d *draft, candidates []git.ID) (commitAt, error) {
	var ranks []walk.Ranked
	for _, id := range candidates {
		r, err := rank(d.all, id)
		if err != nil {
			return commitAt{}, err
		}
		ranks = append(ranks, r)
	}
	best := slices.MaxFunc(ranks, func(a, b walk.Ranked) int { return cmp.Compare(a.Level, b.Level) })
	line, err := k.line()
	if err != nil {
		return commitAt{}, err
	}
	// A source that has merged the branch now and then has bases that were all values of it.
	if !line.wasValue(k.ctx, best) {
		line = newLine(best, maxPrivateSteps)
	}
	for _, other := range ranks {
		if has, err := line.has(k.ctx, d.all, best, other); err != nil {
			return commitAt{}, err
		} else if !has {
			r := refusal(wal.Conflict)
			r.Reason = "the source and the branch have several merge bases; merge the branch into the source, and land that"
			return commitAt{}, r
		}
	}
	return d.commit(best.ID)
}
