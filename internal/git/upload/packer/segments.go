package packer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A Segment is stored packs that have exactly the objects which one commit adds to the Tip of the segment before, each once.
// Their deltas rest on nothing that Tip does not reach. So an answer can take their bytes with no plan.
type Segment struct {
	Tip   git.ID
	Level uint32
	// Files has blobs alone, but for the last. That has commits, trees and blobs, in that order.
	Files []*pack.File
	// Commits and Trees say where those end in the last file.
	Commits, Trees Cut
	// Reversed says that the newest version of each file is whole.
	Reversed bool
}

// A Cut is a place in a pack, after so many objects.
type Cut struct {
	Objects int
	Offset  int64
}

// A fetch turns to the segments if it lacks minJoinedBytes of them, or minJoinedLevels of commits in a line.
// Less than that is recent, and a replica has it in other packs.
const (
	minJoinedBytes  = 1 << 20
	minJoinedLevels = 256
)

// A join is the making of an answer in three parts: a plan for what the client lacks up to the tip of a segment,
// the bytes of the segments after that one, and a plan for the rest. A clone has no first part.
type join struct {
	*job
	// The segments from first up to end are joined. Before has the files of those before them, and joined their own.
	first, end     int
	before, joined *pack.Set
	// clientLevel is the highest of the haves'.
	clientLevel uint32
	// meetings is the sealed commits that are haves, or parents of the client's other commits.
	meetings []pack.Object
}

// writeFromSegments reports false, having written nothing, if the segments are of no use.
func (j *job) writeFromSegments(w io.Writer) (done bool, err error) {
	if len(j.Segments) == 0 || !j.suitsSegments() {
		return false, nil
	}
	n := &join{job: j, end: len(j.Segments)}
	for _, narrow := range []func() error{n.narrowByLevels, n.open, n.narrowByHaves, n.narrowByWants, n.open} {
		if err := narrow(); err != nil || !n.isWorthwhile() {
			return false, err
		}
	}
	return true, n.write(w)
}

func (o *Spec) suitsSegments() bool {
	blobs, trees := setOf(git.TypeBlob), setOf(git.TypeTree)
	cutsCleanly := slices.Contains([]Filter{{}, {omitted: blobs}, {omitted: blobs | trees}}, o.Filter)
	if !cutsCleanly || !o.OffsetDeltas || len(o.Span.Shallow)+len(o.Span.Cut) > 0 {
		return false
	}
	// What is wanted by id is sent even if the client's commits reach it, so it could be in both plans.
	namesOnlyTags := !slices.ContainsFunc(o.Named, func(n Named) bool { return n.Type != git.TypeTag })
	return len(o.Span.Haves) == 0 || (o.Thin && namesOnlyTags)
}

func (n *join) isWorthwhile() bool {
	if n.end == 0 || n.first > n.end {
		return false
	}
	if n.first == 0 || n.Segments[n.end-1].Level >= n.clientLevel+minJoinedLevels {
		return true
	}
	var bytes int64
	for i := n.end - 1; i >= n.first && bytes < minJoinedBytes; i-- {
		for _, f := range n.Segments[i].Files {
			bytes += f.Size()
		}
	}
	return bytes >= minJoinedBytes
}

// narrowByLevels opens nothing, so a fetch of a few commits pays one lookup.
func (n *join) narrowByLevels() error {
	for i := 0; i < len(n.Span.Haves) && n.isWorthwhile(); i++ {
		have, err := n.Objects.Get(n.Span.Haves[i])
		if err = cmp.Or(err, n.step(0)); err != nil {
			return err
		}
		n.clientLevel = max(n.clientLevel, have.Level)
		n.first = 1 + n.segmentsBelow(n.clientLevel)
	}
	if !n.isWorthwhile() {
		return nil
	}
	var top uint32
	for i := 0; i < len(n.Span.Wants) && top < n.Segments[n.end-1].Level; i++ {
		want, err := n.Objects.Get(n.Span.Wants[i])
		if err = cmp.Or(err, n.step(0)); err != nil {
			return err
		}
		top = max(top, want.Level)
	}
	n.end = n.segmentsBelow(top + 1)
	return nil
}

func (n *join) segmentsBelow(level uint32) int {
	count, _ := slices.BinarySearchFunc(n.Segments, level, func(s Segment, level uint32) int { return cmp.Compare(s.Level, level) })
	return count
}

func (n *join) open() error {
	setOf := func(segments []Segment) *pack.Set {
		var files []*pack.File
		for _, s := range segments {
			files = append(files, s.Files...)
		}
		return pack.NewSet(nil, files...).For(n.ctx, nil)
	}
	if _, err := setOf(n.Segments[:n.end]).Opened(); err != nil {
		return err
	}
	n.before = setOf(n.Segments[:n.first])
	n.joined = setOf(n.Segments[n.first:n.end])
	return nil
}

// narrowByHaves follows the client's commits, however many, to where they meet the segments. That can be in a late one, if a branch was merged much later.
func (n *join) narrowByHaves() error {
	sealed := n.joined.Or(n.before)
	return n.Graph.Walk(history.Span{Wants: n.Span.Haves}, func(s history.Step) error {
		commit, found, err := sealed.Find(s.ID)
		if err = cmp.Or(err, n.step(0)); !found || err != nil {
			return err
		}
		n.meetings = append(n.meetings, commit)
		n.first = max(n.first, 1+slices.IndexFunc(n.Segments, func(s Segment) bool { return s.Files[len(s.Files)-1] == commit.File }))
		return history.ErrSkipParents
	})
}

// narrowByWants ends the join at the last tip that a want reaches. The highest want is most likely the default branch, so that is tried alone first.
func (n *join) narrowByWants() error {
	var highest pack.Object
	for _, id := range n.Span.Wants {
		want, err := n.Objects.Get(id)
		if err = cmp.Or(err, n.step(0)); err != nil {
			return err
		}
		if want.Level > highest.Level {
			highest = want
		}
	}
	end, err := n.reachedBy([]git.ID{highest.ID})
	if err == nil && end < n.end && len(n.Span.Wants) > 1 {
		end, err = n.reachedBy(n.Span.Wants)
	}
	n.end = end
	return err
}

// reachedBy returns how many segments some commits reach, or zero if not even the client's.
func (n *join) reachedBy(commits []git.ID) (count int, err error) {
	err = n.Graph.Walk(history.Span{Wants: commits}, func(s history.Step) error {
		i := n.segmentsBelow(s.Level)
		if i < n.end && n.Segments[i].Tip == s.ID {
			count = i + 1
		}
		if count > 0 || s.Level < n.Segments[max(n.first, 1)-1].Level {
			return history.ErrStop
		}
		return nil
	})
	return count, err
}

func (n *join) write(w io.Writer) error {
	first, err := n.planLead()
	if err != nil {
		return err
	}
	rest, err := n.planRest()
	if err != nil {
		return err
	}
	prefixes, count := n.prefixes()
	return n.writePlan(w, plan{
		heapBytes: first.heapBytes + rest.heapBytes, count: first.count + count + rest.count,
		write: func(out *stream) error {
			if err := first.write(out); err != nil {
				return err
			}
			if err := out.join(n.ctx, prefixes); err != nil {
				return err
			}
			return rest.write(out)
		},
	})
}

// prefixes returns what passes the filter, and how many objects that is.
func (n *join) prefixes() (prefixes []pack.Prefix, count int) {
	for _, s := range n.Segments[n.first:n.end] {
		for i, cut := range n.passing(s) {
			if cut.Objects > 0 {
				prefixes = append(prefixes, pack.Prefix{File: s.Files[i], End: cut.Offset})
				count += cut.Objects
			}
		}
	}
	return prefixes, count
}

// passing returns, for each open file of a segment, where the entries end that pass the filter.
func (o *Spec) passing(s Segment) []Cut {
	cuts := make([]Cut, len(s.Files))
	switch {
	case o.Filter.omits(git.TypeTree):
		cuts[len(cuts)-1] = s.Commits
	case o.Filter.omits(git.TypeBlob):
		cuts[len(cuts)-1] = s.Trees
	default:
		for i, f := range s.Files {
			cuts[i] = Cut{f.Len(), f.EntriesEnd()}
		}
	}
	return cuts
}

// planLead chooses nothing that a later part has, since it wants only what the tip before them reaches.
func (n *join) planLead() (plan, error) {
	if n.first == 0 {
		return plan{write: func(*stream) error { return nil }}, nil
	}
	var since git.ID
	if n.first > 1 {
		since = n.Segments[n.first-2].Tip
	}
	if p, ok, err := n.planRestOf(n.Segments[n.first-1], since, n.meetings); ok || err != nil {
		return p, err
	}
	far := &job{Spec: n.Spec, ctx: n.ctx}
	far.Span.Wants = []git.ID{n.Segments[n.first-1].Tip}
	far.Named, far.Tags = nil, nil
	return far.plan()
}

// planRest is as for a client that has the last tip.
func (n *join) planRest() (_ plan, err error) {
	rest := &job{Spec: n.Spec, ctx: n.ctx, sealed: n.joined.Or(n.before)}
	rest.Thin, rest.Snapshot = true, nil
	rest.Span.Haves = append(slices.Clip(n.Span.Haves), n.Segments[n.end-1].Tip)
	rest.Span.Wants = nil
	for _, id := range n.Span.Wants { // Or the plan would go back to each old tag, to find that the client has it.
		if !rest.isSealed(id) {
			rest.Span.Wants = append(rest.Span.Wants, id)
		}
		if err := n.step(0); err != nil {
			return plan{}, err
		}
	}
	if rest.Named, err = n.withTags(); err != nil {
		return plan{}, err
	}
	return rest.plan()
}

// withTags returns what is wanted by id, and the tags that point into the first two parts.
func (n *join) withTags() ([]Named, error) {
	named, wanted := slices.Clip(n.Named), &idList{}
	for _, object := range named {
		wanted.add(object.ID)
	}
	add := func(id git.ID) error {
		named = append(named, Named{id, git.TypeTag})
		return nil
	}
	for _, tag := range n.Tags {
		if wanted.has(tag.ID) {
			continue
		}
		isSent, err := n.sends(tag.Target)
		if isSent {
			err = n.followTag(tag.ID, add)
		}
		if err = cmp.Or(err, n.step(0)); err != nil {
			return nil, err
		}
	}
	return named, nil
}

// sends reports whether the first two parts have an object. Of the first, it knows only the commits that are above all the client's.
func (n *join) sends(id git.ID) (bool, error) {
	o, found, err := n.joined.Find(id)
	if found || err != nil {
		return found && n.Filter.passes(o.Type, o.Size), err
	}
	o, _, err = n.before.Find(id)
	return o.Level > n.clientLevel, err
}

// isSealed reports whether a plan must leave an object to the segments. After a failure, [job.plan] fails.
func (j *job) isSealed(id git.ID) bool {
	if j.sealed == nil {
		return false
	}
	o, found, err := j.sealed.Find(id)
	j.sealedFailure = cmp.Or(j.sealedFailure, err)
	return found && j.Filter.passes(o.Type, o.Size)
}

// dropSealed is the last step of marking.
func (p *bitmapPlanner) dropSealed() error {
	if p.sealed == nil {
		return nil
	}
	for at := range p.send.All() {
		object, err := p.places.At(at)
		if err = cmp.Or(err, p.step(0)); err != nil {
			return err
		}
		if p.isSealed(object.ID) {
			p.send.Clear(at)
			p.clientHas.Set(at)
		}
	}
	return nil
}

// Missing passes to add the first form of each object that a commit reaches and sealed lacks. It may
// leave out what since reaches, unless that is zero.
func Missing(ctx context.Context, objects *pack.Set, tip, since git.ID, sealed *pack.Set, add func(pack.Object)) error {
	j := &job{Spec: Spec{Objects: objects, Graph: history.NewGraph(ctx, objects, nil), Span: history.Span{Wants: []git.ID{tip}}}, ctx: ctx, sealed: sealed}
	visit := func(o pack.Object, err error) error {
		if err = cmp.Or(err, j.sealedFailure, j.step(0)); err == nil {
			add(o)
		}
		return err
	}
	if !since.IsZero() {
		j.Span.Haves = []git.ID{since}
		p, err := j.listPlan()
		for i := 0; err == nil && i < len(p.ids); i++ {
			err = visit(objects.Oldest(p.ids[i]))
		}
		if !errors.Is(err, errTooLarge) {
			return cmp.Or(err, j.sealedFailure)
		}
	}
	defer cost.Of(ctx).Release(planning)
	p, err := j.markPlaces()
	if err != nil {
		return err
	}
	for at := range p.send.All() {
		if err := visit(p.places.At(at)); err != nil {
			return err
		}
	}
	return j.sealedFailure
}
