package maintain

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/segment"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A segment's large blobs get a pack of their own if they take a part in partShare of a full segment.
	partShare = wal.FullSegmentBytes / minLargeBlobPackBytes
	// A pack is written again without its sealed objects if they take a part in trimShare of it. Fewer are left to collection.
	trimShare = 8
)

// publish writes the segment and logs it. Head is the commit of the branch that it was found from.
func (d *segmentDraft) publish(ctx context.Context, head segment.Mark) error {
	seal := &wal.Seal{Had: wal.LastSealed(d.state.Segments()).Tip, Forked: d.state.Log.Forked}
	sealing := &wal.Sealing{Since: wal.LastSealed(d.kept).Tip, Tip: d.tip.ID, Level: d.tip.Level, Full: d.full}
	var parts, copied []*pack.File
	var inputs, emptied []*wal.Pack
	var bytes, largeBytes, unsearchedBytes int64
	for i, f := range d.files {
		p, share := d.state.Packs[i], d.contents[f]
		if d.isMoved(i) {
			parts = append(parts, f)
			seal.Moved = append(seal.Moved, p.Link.Name())
			sealing.Parts = append(sealing.Parts, p.Content())
		} else if share != nil {
			copied, inputs = append(copied, f), append(inputs, p)
			bytes += share.Bytes()
			largeBytes += share.LargeBytes
			if wasSearched := p.Sealing != nil || p.Reversed; p.Verbatim || !wasSearched {
				unsearchedBytes += share.OrdinaryBytes
			}
			if d.contents.HasAllOf(f) && !p.Loose() && !d.claimed[i] {
				emptied = append(emptied, p)
			}
		}
	}
	w := copierOf(ctx, d.job, d.state, &repack{inputs: inputs}, copied)
	defer w.close()
	if err := w.awaitRoom(bytes); err != nil {
		return err
	}
	w.source, w.hurried = d.source, false
	blobs := d.contents.List(copied, segment.Blobs, segment.LargeBlobs)
	if largeBytes >= max(d.config.SegmentBytes/partShare, 1) {
		if err := w.copyListing(d.contents.List(copied, segment.LargeBlobs), nil, largeBytes); err != nil {
			return err
		}
		w.drafts[0].largeBlobs = true
		parts = append(parts, w.drafts[0].file)
		blobs = d.contents.List(copied, segment.Blobs)
	}
	commits, trees := d.contents.List(copied, segment.Commits), d.contents.List(copied, segment.Trees)
	if err := d.writeLast(w, commits.Then(trees).Then(blobs), parts, bytes); err != nil {
		return err
	}
	if err := w.addGraphs(); err != nil {
		return err
	}
	last := &w.drafts[len(w.drafts)-1]
	last.verbatim = unsearchedBytes > (bytes-largeBytes)/reversalShare
	if err := setCuts(sealing, last.file, commits.Len(), commits.Len()+trees.Len()); err != nil {
		return err
	}
	return d.log(w, seal, sealing, emptied, head)
}

// writeLast makes the last pack. That of a full segment has the bases of all its deltas, unless those are too large.
func (d *segmentDraft) writeLast(w *rewriter, objects segment.Listing, parts []*pack.File, bytes int64) error {
	if d.full {
		if err := w.copyListing(objects, pack.NewSet(nil, parts...), bytes); !errors.Is(err, rewrite.ErrCostly) {
			return err
		}
	}
	return w.copyListing(objects, d.sealed().With(parts...), bytes)
}

// copyListing adds a draft of some objects that take so many bytes. A delta is made whole
// if neither they nor before have its base. If before is nil, every base is taken to lie in an earlier pack.
func (w *rewriter) copyListing(objects segment.Listing, before *pack.Set, bytes int64) error {
	job := rewrite.Job{
		Forms: objects.All(w.ctx), Count: objects.Len(), Source: w.source, Before: before,
		Budget: w.config.NewBudget(bytes, rewrite.AmpleWorkBytes), Verbatim: true, LosesBases: before != nil,
	}
	made, err := w.writeChecked(job)
	if err == nil {
		w.drafts = append(w.drafts, made)
	}
	return err
}

// setCuts is given how many of the pack's objects are commits, and how many are commits or trees.
func setCuts(s *wal.Sealing, f *pack.File, commits, withTrees int) (err error) {
	if s.Commits, err = cutAfter(f, commits); err == nil {
		s.Trees, err = cutAfter(f, withTrees)
	}
	return err
}

func cutAfter(f *pack.File, objects int) (wal.Cut, error) {
	if objects == f.Len() {
		return wal.Cut{Objects: objects, Offset: f.EntriesEnd()}, nil
	}
	next, err := f.At(objects)
	return wal.Cut{Objects: objects, Offset: next.Offset}, err
}

func (d *segmentDraft) log(w *rewriter, seal *wal.Seal, sealing *wal.Sealing, emptied []*wal.Pack, head segment.Mark) error {
	for _, made := range w.drafts {
		w.outputs = append(w.outputs, &wal.Pack{Repacked: true, LargeBlobs: made.largeBlobs, Verbatim: made.verbatim})
	}
	moved := slices.Clip(sealing.Parts)
	defer func() { w.Replica.Withdraw(w.intended) }()
	return w.UntilNotStale(w.ctx, d.state, func(ctx context.Context, s *wal.State) (wal.Code, error) {
		if wanted, err := d.isStillWanted(ctx, s, head); err != nil || !wanted {
			return wal.Outdated, err
		}
		e := wal.Entry{Seal: seal}
		if code, err := w.upload(ctx, s, &e); err != nil || code != wal.Accepted {
			return code, err
		}
		sealing.Parts = moved
		for _, part := range w.outputs[:len(w.outputs)-1] {
			sealing.Parts = append(sealing.Parts, part.Content())
		}
		w.outputs[len(w.outputs)-1].Sealing = sealing
		seal.Outputs = w.outputs
		seal.Emptied = wal.PackNames(slices.DeleteFunc(slices.Clone(emptied), func(p *wal.Pack) bool { return p.Condemned || !isListed(s, p) }))
		return w.Submit(ctx, s, e)
	})
}

func isListed(s *wal.State, p *wal.Pack) bool {
	return slices.ContainsFunc(s.Packs, func(other *wal.Pack) bool { return samePack(other, p) })
}

// isStillWanted keeps a slow segment from bringing back what a collection or a purge has removed meanwhile. Either
// closes the generation, and so does a deletion. So what holds in s does for as long as an entry that is prepared from it is valid.
func (d *segmentDraft) isStillWanted(ctx context.Context, s *wal.State, head segment.Mark) (wanted bool, err error) {
	if s.Generation == d.state.Generation {
		return true, nil
	}
	if s.Born != d.state.Born || s.Log.Banned.Position != d.state.Log.Banned.Position {
		return false, nil
	}
	err = d.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) (err error) {
		wanted, err = isOnBranch(ctx, snap, head)
		return err
	})
	return wanted, err
}

// trim replaces one pack, from which the segments have taken much, by the rest of it. It reports whether there was one.
// While more segments are to come, it leaves the packs that they may empty.
func (s *sealer) trim(ctx context.Context, snap *replica.Snapshot) (trimmed bool, _ error) {
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return false, err
	}
	source, start, end := s.NewSource(files), snap.SealedPacks(), len(files)
	if len(s.marks) > 0 {
		next, err := source.Oldest(s.marks[0].ID)
		if err != nil {
			return false, err
		}
		for end = slices.Index(files, next.File); end > start && snap.Packs[end-1].LargeBlobs; {
			end--
		}
	}
	plan := func(taken []bool) []*repack {
		for i := start; i < end; i++ {
			p := snap.Packs[i]
			isFree := !p.Loose() && !p.Condemned && !taken[i] && !isLent(snap.State, p)
			if s.taken[p.Link.Name()]*trimShare >= p.Link.Size && isFree {
				return []*repack{{inputs: snap.Packs[i : i+1]}}
			}
		}
		return nil
	}
	err = s.withClaim(snap.State, plan, func(r []*repack) error {
		p := r[0].inputs[0]
		f := files[slices.Index(snap.Packs, p)]
		rest, err := segment.Without(f, pack.NewSet(nil, files[:start]...), func() error { return cost.Check(ctx) })
		if err != nil {
			return err
		}
		w := copierOf(ctx, s.job, snap.State, r[0], []*pack.File{f})
		defer w.close()
		if err := w.awaitRoom(p.Link.Size); err != nil {
			return err
		}
		w.source, w.hurried = source, !f.HasGraph()
		if rest.Len() > 0 {
			if err := w.copyListing(rest, nil, p.Link.Size); err != nil {
				return err
			}
			w.drafts[0].largeBlobs, w.drafts[0].verbatim, w.drafts[0].reversed = p.LargeBlobs, p.Verbatim || !p.Repacked, p.Reversed
		}
		if err := w.logRepack(); err != nil {
			return err
		}
		delete(s.taken, p.Link.Name())
		trimmed = true
		return nil
	})
	return trimmed, err
}
