// Package packer chooses the objects of a fetch and writes them as a pack,
// copying compressed bytes from stored packs wherever the client can use them.
//
// Start at Write. It has two ways to choose.
//
// A listPlan is a list of ids: what each commit changed and, for a shallow clone,
// one whole snapshot before that. Most of the snapshot is copied in runs from the
// repository's snapshot pack, if it has one. Its cost is proportional to what is sent.
//
// A bitmapPlan has one bit for each stored object, so it fits in memory whatever the
// size of the history. It serves full clones and long spans. It takes what each commit
// changed from the stored commit graph, so it reads no tree but those at which history is cut.
//
// A clone, or a fetch from far behind, takes the bytes of each [Segment] that it needs, and plans only the rest (segments.go).
//
// A sparse checkout has a listPlan of only some folders (folders.go).
//
// All keep one rule for deltas: a base is either earlier in the pack, or not in
// the pack and known to be on the client. So no pack has a cycle, and none
// makes the client store an object twice. A partial client is taken to have what passes its filter.
package packer

import (
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/memo"
)

// A Spec says what a pack must hold, and what the client can read.
type Spec struct {
	Objects *pack.Set
	Graph   *history.Graph
	// Snapshot, unless nil, returns the snapshot pack. It is called only if one is of use.
	Snapshot func() Snapshot
	Segments []Segment
	// Made, unless nil, remembers the entries that had to be made, for all repositories.
	Made *memo.Disk

	Span  history.Span
	Named []Named
	// Tags, in order of Target, are sent if their targets are.
	Tags   []Tag
	Filter Filter
	// Unshallow is those of the haves that cease to be shallow. The span then holds ancestors of what the client has.
	Unshallow          []git.ID
	Thin, OffsetDeltas bool
}

// hash is that of what is wanted. A pack of nothing goes to no client.
func (o *Spec) hash() git.Hash {
	switch {
	case len(o.Span.Wants) > 0:
		return o.Span.Wants[0].Hash()
	case len(o.Named) > 0:
		return o.Named[0].ID.Hash()
	}
	return git.SHA1
}

// A Named is a tag, tree or blob that is wanted by its id. What a tag points at
// must be wanted too.
type Named struct {
	ID   git.ID
	Type git.Type
}

// A Tag is an annotated tag and what it finally points at.
type Tag struct{ ID, Target git.ID }

// A job is the making of one pack.
type job struct {
	Spec
	ctx context.Context
	// pathBytes is the size of the trees that a comparison is now inside.
	pathBytes int
	// rereads counts the trees that are read, once there is a plan.
	rereads *pack.Rereads
	// guide, unless nil, is told of each tree that is read. See [selection.followPaths].
	guide *selection
	// sealed, unless nil, has objects that the plan must leave out. SealedFailure is the first error of a lookup there.
	sealed        *pack.Set
	sealedFailure error
	// uncheckedBytes is how much it has gone through since step last asked for its turn.
	uncheckedBytes int64
	thrift         thrift
	// nextBodies, unless nil, returns objects whose bodies will soon be made, and that it has not returned before.
	nextBodies func() ([]pack.Object, error)
	// gatheredEntries counts those that were asked for because they were not here.
	gatheredEntries int64
	// isRehearsal is for [Rehearse].
	isRehearsal bool
}

// Write writes the pack that spec asks for.
func Write(ctx context.Context, w io.Writer, spec Spec) error {
	j := &job{Spec: spec, ctx: ctx}
	if p, err := j.sparsePlan(); err != nil {
		return err
	} else if p != nil {
		return j.writePlan(w, p.plan())
	}
	if done, err := j.writeFromSegments(w); done || err != nil {
		return err
	}
	p, err := j.plan()
	if err != nil {
		return err
	}
	return j.writePlan(w, p)
}

// A plan is all that is kept while the client reads.
type plan struct {
	heapBytes int64
	// write writes count entries.
	count int
	write func(*stream) error
}

func (p *listPlan) plan() plan { return plan{p.heapBytes(), p.kept.len() + len(p.ids), p.write} }

func (j *job) plan() (plan, error) {
	if j.suitsListPlan() {
		p, err := j.listPlan()
		if err == nil {
			return p.plan(), j.sealedFailure
		}
		if !errors.Is(err, errTooLarge) {
			return plan{}, err
		}
	}
	p, err := j.bitmapPlan()
	if err != nil {
		return plan{}, err
	}
	return plan{p.heapBytes(), p.count(), p.write}, j.sealedFailure
}

func (j *job) writePlan(w io.Writer, p plan) error {
	meter := cost.Of(j.ctx)
	meter.Release(pack.HeldBodies)
	if err := meter.Reserve("plan", p.heapBytes); err != nil {
		return err
	}
	return writePack(j.hash(), w, p.count, p.write)
}

func (o *Spec) backfills() bool { return len(o.Unshallow) > 0 }

// isFullClone reports whether the span is everything behind its wants.
func (o *Spec) isFullClone() bool {
	return len(o.Span.Wants) > 0 && len(o.Span.Haves)+len(o.Span.Shallow)+len(o.Span.Cut) == 0
}

// suitsListPlan rules out what a listPlan would do badly: filters that look through
// objects that they leave out, and history that leads up to what the client
// has, most of whose changes the client therefore holds.
// Nor can it leave to the segments what is under a tree that is wanted by id.
func (j *job) suitsListPlan() bool {
	f := j.Filter
	if j.sealed != nil && slices.ContainsFunc(j.Named, func(n Named) bool { return n.Type == git.TypeTree }) {
		return false
	}
	return !j.isFullClone() && !j.backfills() && f.depth == 0 &&
		!f.omits(git.TypeCommit) && (!f.omits(git.TypeTree) || f.omits(git.TypeBlob))
}

// followTag passes to add each tag on the way from a tag to its target.
func (j *job) followTag(id git.ID, add func(git.ID) error) error {
	for {
		if err := add(id); err != nil {
			return err
		}
		_, body, err := j.Objects.Read(id)
		if err != nil {
			return err
		}
		tag, err := git.ParseTag(body)
		if err != nil || tag.Type != git.TypeTag {
			return err
		}
		id = tag.Object
	}
}
