package maintain

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/segment"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A segment's large blobs get a pack of their own if they take a part in partShare of a full segment.
	partShare = wal.FullSegmentBytes / minLargeBlobPackBytes
	// A full segment has its own bases if they add no more than a part in basesShare to it.
	basesShare = 4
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
	blobs, lastBytes := d.contents.List(copied, segment.Blobs, segment.LargeBlobs), bytes
	if largeBytes >= max(d.config.SegmentBytes/partShare, 1) {
		part, err := w.writeChecked(w.copyOf(d.contents.List(copied, segment.LargeBlobs), largeBytes))
		if err != nil {
			return err
		}
		part.largeBlobs = true
		w.drafts, parts = append(w.drafts, part), append(parts, part.file)
		blobs, lastBytes = d.contents.List(copied, segment.Blobs), bytes-largeBytes
	}
	commits, trees := d.contents.List(copied, segment.Commits), d.contents.List(copied, segment.Trees)
	last, err := d.writeLast(w, commits.Then(trees).Then(blobs), parts, lastBytes)
	if err != nil {
		return err
	}
	// What it has had to make again has not been searched either.
	last.verbatim = unsearchedBytes+max(last.Len()-lastBytes, 0) > (bytes-largeBytes)/reversalShare
	if err := setCuts(sealing, last.file, commits.Len(), commits.Len()+trees.Len()); err != nil {
		return err
	}
	w.drafts = append(w.drafts, last)
	if err := w.addGraphs(); err != nil {
		return err
	}
	return d.log(w, seal, sealing, emptied, head)
}

// writeLast makes the last pack, of some objects that take so many bytes. That of a full segment has the bases of all its deltas, unless those are too large.
func (d *segmentDraft) writeLast(w *rewriter, objects segment.Listing, parts []*pack.File, bytes int64) (made draft, err error) {
	write := func(before *pack.Set, maxBytes int64) (draft, error) {
		job := w.copyOf(objects, bytes)
		job.Before, job.LosesBases, job.MaxBytes, job.Heirs = before, true, maxBytes, d.earlierHeirs
		d.heirs = map[pack.Object]git.ID{}
		job.OnHeir = func(lost pack.Object, heir git.ID) { d.heirs[lost] = heir }
		return w.writeChecked(job)
	}
	if d.full && len(d.kept) > 0 {
		if made, err = write(pack.NewSet(nil, parts...), bytes+bytes/basesShare); !errors.Is(err, rewrite.ErrCostly) {
			return made, err
		}
	}
	return write(d.sealed().With(parts...), 0)
}

// copyOf returns a job that copies some objects, which take so many bytes. It takes every base to lie in an earlier pack.
func (w *rewriter) copyOf(objects segment.Listing, bytes int64) rewrite.Job {
	return rewrite.Job{
		Forms: objects.All(w.ctx), Count: objects.Len(), Source: w.source, Budget: w.config.NewBudget(bytes, rewrite.AmpleWorkBytes), Verbatim: true,
	}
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
	defer func() { w.Replica.Withdraw(w.intended) }()
	return w.UntilNotStale(w.ctx, d.state, func(ctx context.Context, s *wal.State) (wal.Code, error) {
		if wanted, err := d.isStillWanted(ctx, s, head); err != nil || !wanted {
			return wal.Outdated, err
		}
		e := wal.Entry{Seal: seal}
		if code, err := w.upload(ctx, s, &e); err != nil || code != wal.Accepted {
			return code, err
		}
		last := len(w.outputs) - 1
		w.outputs[last].Sealing = withParts(*sealing, w.outputs[:last])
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
