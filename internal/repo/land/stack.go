package land

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/compose"
	"kedge.dev/kedge/internal/git/merge"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/walk"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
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

// NoReviewAdvice is for someone who takes [RefPrefix] to mean what it does in Gerrit or Gitea.
const NoReviewAdvice = "a push to " + RefPrefix + "BRANCH merges at once here; to have the change reviewed, push it to a branch of its own; " +
	"to merge it now, leave out the review's options"

// errNotNow means that a landing is refused on top of others, and may not be by itself.
var errNotNow = errors.New("the landing must wait for the next stack")

// A stack is landings that have been merged in memory, each onto the one before.
type stack struct {
	ctx      context.Context
	snapshot *replica.Snapshot
	replicas *propose.Set
	now      func() time.Time
	// stored is the snapshot's objects, and uploaded.
	stored *pack.Set
	branch string
	// line returns the history of the branch as it was before the stack, when it was at start.
	line  func() (*line, error)
	start walk.Ranked
	// recordedCopies is [stack.searchRows].
	recordedCopies func() (*map[git.ID]bool, error)
	// check, unless nil, is given all the stack's objects each time that a landing adds some.
	check func(uploaded *pack.Set, objects []object, tip git.ID) error
	// target is nil in a trial, which checks its LFS objects itself.
	target push.Target

	// tip is zero if the branch does not exist.
	tip commitAt
	// trees has that of each value that the stack has given the branch, after the one that it had.
	trees []git.ID
	// merged is the commits that the stack has added to the history.
	merged map[git.ID]bool
	// undone has the [wal.Landed.Undoes] of its reverts.
	undone map[git.ID]bool
	// included is the waiting landings whose commits it has landed beneath others.
	included []wal.Included
	// successors is what its squashes and rebases have made, and last is what its latest landing did.
	successors successors
	last       outcome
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

// An outcome is what one landing does to its branch.
type outcome struct {
	tip commitAt
	// merged is the commits of the source that become part of the branch's history, and made stands for the others.
	merged []commitAt
	made   []wal.Successor
	// included is the waiting landings of the source's other commits.
	included []wal.Included
	// noChange is nil unless the tip stays as it was.
	noChange *wal.NoChange
}

// landedAs is zero unless the branch already had the source.
func (o outcome) landedAs() git.ID { return cmp.Or(o.noChange, new(wal.NoChange)).LandedAs }

// A commitAt is a commit with its id.
type commitAt struct {
	git.Commit
	id git.ID
	// unread names the encoding of its text, if that could not be recoded to UTF-8.
	unread string
	// marks are for [draft.addCommit]. A commit that has been read has none.
	marks []likeness
}

// checkText fails unless the commit's author and message can go into a new commit, which is in UTF-8.
func (c commitAt) checkText() error {
	if c.unread != "" {
		return unlandable("the text of commit %s cannot be recoded from %.40q to UTF-8; land it by merge, or rebase it with Git first", c.id, c.unread)
	}
	return nil
}

func (l *Lander) newStack(ctx context.Context, s *replica.Snapshot, name string) (*stack, error) {
	ref, _, err := s.Refs.Get(name)
	if err != nil {
		return nil, err
	}
	return l.newStackOn(ctx, s, name, ref.ID)
}

// newStackOn begins at a commit that the branch has, or may come to have.
func (l *Lander) newStackOn(ctx context.Context, s *replica.Snapshot, name string, start git.ID) (_ *stack, err error) {
	k := &stack{
		ctx: ctx, snapshot: s, replicas: l.Replicas, now: l.Now, stored: s.Objects(ctx), branch: name,
		successors: successors{}, merged: map[git.ID]bool{}, undone: map[git.ID]bool{}, added: map[git.ID]object{},
	}
	if start.IsZero() {
		return k, nil
	}
	if k.start, err = rank(k.stored, start); err != nil {
		return nil, err
	}
	k.line = once(func() (*line, error) { return l.lines.of(ctx, branch{s.Repo, name}, s.Position, k.stored, k.start) })
	k.recordedCopies = once(k.searchRows)
	k.tip, err = newDraft(ctx, k.snapshot.ObjectHash, k.stored, nil, nil).commit(start)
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
		d := newDraft(k.ctx, k.snapshot.ObjectHash, k.stored.Or(uploaded), nil, k.added)
		d.uploaded = uploaded
		return d, nil
	}
	brought := o.from
	if o.file != nil {
		brought = pack.NewSet(k.stored.Cache(), o.file).Metered(cost.Of(k.ctx))
	}
	return newDraft(k.ctx, k.snapshot.ObjectHash, k.stored, brought, k.added), nil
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
	result, err := k.make(d, o)
	tip := result.tip
	if err == nil && o.Overtaken && tip.id != k.tip.id {
		return o.tooLate()
	}
	if err == nil {
		err = d.collect(tip.id)
	}
	if err == nil {
		err = k.requireLFSAgain(d, o, tip.id)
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
	if undone := o.Landing.Undoes; !undone.IsZero() && result.noChange == nil {
		k.undone[undone] = true
	}
	k.last, k.included = result, append(k.included, result.included...)
	k.tip = tip
	k.trees = append(k.trees, tip.Tree)
	k.heldBytes = heldBytes
	if links {
		k.stored = d.stored
		k.uploaded = uploaded
		k.uploads = append(k.uploads, o.Upload)
		k.bytes += int64(len(o.Upload.Tail))
	}
	for _, c := range result.merged {
		k.merged[c.id] = true
	}
	for _, next := range result.made {
		k.merged[next.Commit] = true // The repository may have it already, from a landing that was undone.
		for _, id := range next.Of {
			k.successors[id] = append(k.successors[id], next.Commit)
			k.bytes += successorBytes
		}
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
	// Gerrit takes options after a %, and Gitea a topic after the branch's name.
	other, err := k.snapshot.Refs.Conflict(k.branch, "")
	switch {
	case err != nil:
		return err
	case strings.Contains(k.branch, "%"), other != "" && len(other) < len(k.branch):
		return unlandable("the branch %s does not exist; if you meant to open a review, %s", k.branch, NoReviewAdvice)
	}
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

// make works out a landing, and leaves the stack as it is.
func (k *stack) make(d *draft, o *order) (_ outcome, err error) {
	if o.Undated { // Git takes a commit that is older than its parents for the end of a history.
		name, email, _ := o.Committer.Split()
		if o.Committer, err = compose.Ident(string(name), string(email), k.now().UTC()); err != nil {
			return outcome{}, err
		}
	}
	if o.Strategy == Edit {
		tip, err := k.edit(d, o.Change)
		return outcome{tip: tip}, err
	}
	p, err := k.part(d, o.Source)
	if err != nil || len(p.own) == 0 {
		return k.unchanged(o.Source), err
	}
	if as, err := k.landedAs(d, o, p); err != nil || !as.IsZero() {
		return k.unchanged(as), err
	}
	result, err := k.makeNew(d, o, p)
	if err == nil && result.noChange == nil {
		result.included, err = k.snapshot.Waits().AppendIncluded(nil, wal.Included{New: result.tip.id}, k.branch, o.commits(p)[1:]...)
	}
	return result, err
}

// makeNew is for a source that has yet to land.
func (k *stack) makeNew(d *draft, o *order, p parting) (outcome, error) {
	isMerge := func(c commitAt) bool { return len(c.Parents) != 1 }
	switch {
	case o.Strategy == Rebase && slices.ContainsFunc(p.own, isMerge):
		return outcome{}, unlandable("a merge commit cannot be rebased; land it by merge or squash")
	case slices.Contains(p.bases, k.tip.id) && o.Strategy != Squash:
		return outcome{tip: p.own[0], merged: p.own}, nil
	case o.Strategy == FastForward:
		r := refusal(wal.NotForward)
		r.Reason = "the source does not descend from the branch, so it is not a fast-forward"
		return outcome{}, r
	case o.Strategy == Rebase:
		result, err := k.rebase(d, o.Change, p.own)
		if err == nil && result.noChange == nil && o.isRevert(p) {
			err = k.checkNotStale(d, o, p.own[0], result.tip.Tree)
		}
		return result, err
	}
	return k.mergeOrSquash(d, o, p)
}

func (k *stack) unchanged(landedAs git.ID) outcome {
	return outcome{tip: k.tip, noChange: &wal.NoChange{LandedAs: landedAs}}
}

func (k *stack) mergeOrSquash(d *draft, o *order, p parting) (result outcome, _ error) {
	base, err := k.base(d, p.bases)
	if err != nil {
		return result, err
	}
	source := p.own[0]
	next := commitAt{Commit: git.Commit{Parents: []git.ID{k.tip.id}, Author: o.Author, Committer: o.Committer, Message: []byte(o.Message)}}
	if next.Tree, err = d.merge(base.Tree, k.tip.Tree, source.Tree); err != nil {
		return result, err
	}
	if o.Strategy == Squash {
		if next.Tree == k.tip.Tree {
			return k.unchanged(git.ID{}), k.checkUndoesNoWait(o.commits(p))
		}
		next.marks = marksOf(o.commits(p))
		result.tip, err = squash(d, next, p.own)
		result.made = []wal.Successor{k.squashedInto(result.tip.id, o.commits(p))}
		return result, err
	}
	next.Parents = append(next.Parents, source.id)
	if o.Message == "" {
		next.Message = fmt.Appendf(nil, "Merge commit '%s' into %s", source.id, shortName(k.branch))
	}
	result.tip, err = d.addCommit(next)
	result.merged = p.own
	return result, err
}

func (k *stack) edit(d *draft, c Change) (next commitAt, err error) {
	if !c.Base.IsZero() && c.Base != k.tip.Tree {
		if c.Edits, err = k.editsAtTip(d, c); err != nil {
			return next, err
		}
	}
	next.Commit = git.Commit{Parents: []git.ID{k.tip.id}, Author: c.Author, Committer: c.Committer, Message: []byte(c.Message)}
	if next.Tree, err = compose.Tree(d.hash, d, k.tip.Tree, c.Edits); err != nil {
		return next, err
	}
	return d.addCommit(next)
}

// editsAtTip returns the edits of a change whose base is not the tip. A patch is applied again if any path that it reads or writes differs.
func (k *stack) editsAtTip(d *draft, c Change) (_ []compose.Edit, err error) {
	var patch compose.Patch
	if c.Patch != "" {
		if patch, err = compose.ParsePatch(k.ctx, c.Patch); err != nil {
			return nil, err
		}
	}
	paths, err := compose.Conflicts(d, c.Base, k.tip.Tree, slices.Concat(c.Edits, patch.Copied()))
	if err != nil || len(paths) == 0 {
		return c.Edits, err
	} else if c.Patch == "" {
		return nil, conflict(paths)
	}
	edits, err := patch.Edits(k.ctx, d, k.tip.Tree)
	if errors.Is(err, compose.ErrPatch) {
		r := conflict(paths)
		r.Reason = err.Error()
		return nil, r
	}
	return append(edits, c.Edits[c.Patched:]...), err
}

// rebase gives a commit that it drops the successor of the next one that it keeps, or else of the last.
func (k *stack) rebase(d *draft, c Change, own []commitAt) (outcome, error) {
	if len(own) > maxRebasedCommits {
		return outcome{}, unlandable("over %d commits cannot be rebased; land them by merge or squash", maxRebasedCommits)
	}
	result := outcome{tip: k.tip}
	// taken is the commits that the next copy stands for, and last is those of the latest. The newest is first.
	var taken, last []git.ID
	addCopy := func(next commitAt, of []git.ID) (err error) {
		next.marks = marksOf(of)
		result.tip, err = d.addCommit(next)
		result.made = append(result.made, wal.Successor{Commit: result.tip.id, Of: append(slices.Clip(of), result.tip.id)})
		return err
	}
	for _, next := range slices.Backward(own) {
		parent, err := d.commit(next.Parents[0])
		if err := cmp.Or(err, next.checkText()); err != nil {
			return result, err
		}
		taken = slices.Insert(taken, 0, next.id)
		wasEmpty := next.Tree == parent.Tree
		if next.Tree, err = d.merge(parent.Tree, result.tip.Tree, next.Tree); err != nil {
			return result, err
		}
		if next.Tree == result.tip.Tree && !wasEmpty {
			continue
		}
		next.Parents = []git.ID{result.tip.id}
		next.Committer = c.Committer
		if err := addCopy(next, taken); err != nil {
			return result, err
		}
		last, taken = taken, nil
	}
	if len(result.made) == 0 {
		return k.unchanged(git.ID{}), nil
	}
	var err error
	if len(taken) > 0 { // The last copy is made again, with their marks too.
		result.made = result.made[:len(result.made)-1]
		err = addCopy(result.tip, append(taken, last...))
	}
	return result, err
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
