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
// A full clone of a repository that has a [Trunk] is a copy of that, and a listPlan of the rest.
//
// Both keep one rule for deltas: a base is either earlier in the pack, or not in
// the pack and known to be on the client. So no pack has a cycle, and none
// makes the client store an object twice.
package packer

import (
	"context"
	"errors"
	"io"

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
	Snapshot func() SnapshotFile
	Trunk    Trunk
	// Made, unless nil, remembers the entries that had to be made, for all repositories.
	Made *memo.Disk

	Span  history.Span
	Named []Named
	// Tags, in order of Target, are sent if their targets are.
	Tags   []Tag
	Filter Filter
	// Backfills means that the span holds ancestors of what the client has.
	Backfills          bool
	Thin, OffsetDeltas bool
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
	// trunk, unless nil, is sent before the plan, and trunkFailure the first error of a lookup in it.
	trunk        *pack.Set
	trunkFailure error
	// uncheckedBytes is how much it has gone through since step last asked for its turn.
	uncheckedBytes int64
}

// Write writes the pack that spec asks for.
func Write(ctx context.Context, w io.Writer, spec Spec) error {
	// A filter means a partial client, which may lack any tree or blob.
	spec.Thin = spec.Thin && spec.Filter == Filter{}
	j := &job{Spec: spec, ctx: ctx}
	if done, err := j.writeFromTrunk(w); done || err != nil {
		return err
	}
	if j.suitsListPlan() {
		p, err := j.listPlan()
		if err == nil {
			return j.writePlan(w, p.heapBytes(), p.kept.len()+len(p.ids), p.write)
		}
		if !errors.Is(err, errTooLarge) {
			return err
		}
	}
	s, err := j.bitmapPlan()
	if err != nil {
		return err
	}
	return j.writePlan(w, s.heapBytes(), s.count(), s.write)
}

// writePlan writes the count entries of a plan, which is all that is kept while the client reads.
func (j *job) writePlan(w io.Writer, heapBytes int64, count int, write func(*stream) error) error {
	meter := cost.Of(j.ctx)
	meter.Release(pack.HeldBodies)
	if err := meter.Reserve("plan", heapBytes); err != nil {
		return err
	}
	return writePack(w, count, write)
}

// isFullClone reports whether the span is everything behind its wants.
func (o *Spec) isFullClone() bool {
	return len(o.Span.Wants) > 0 && len(o.Span.Haves)+len(o.Span.Shallow)+len(o.Span.Cut) == 0
}

// suitsListPlan rules out what a listPlan would do badly: filters that look through
// objects that they leave out, and history that leads up to what the client
// has, most of whose changes the client therefore holds.
func (o *Spec) suitsListPlan() bool {
	f := o.Filter
	return !o.isFullClone() && !o.Backfills && f.depth == 0 &&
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
