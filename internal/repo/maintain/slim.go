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
	"kedge.dev/kedge/internal/repo/jobs"
)

// No search reads a pack of large blobs, and in a large repository none compares one pack with another. So many versions of a
// file can come to be stored whole. A gc that was asked for looks for those, and makes each a delta on the first, as on an heir.

// slim does that in the packs that it makes smaller by a part in trimShare.
func (j *job) slim(ctx context.Context) error {
	if _, s := j.Replica.Latest(); !j.thorough || (s != nil && sum(sizes(s.Packs)) < j.config.SegmentBytes/searchedShare) {
		return nil
	}
	defer j.unreserve()
	s := j.newSealer()
	if err := j.Step(ctx, jobs.TaskMerge, s.findRepeats); err != nil {
		return err
	}
	for more := len(s.heirs) > 0; more; {
		err := j.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			if more, err = s.slimSegment(ctx, snap); !more && err == nil {
				more, err = s.trim(ctx, snap)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *sealer) findRepeats(ctx context.Context, snap *replica.Snapshot) error {
	packs := snap.Mergeable()
	files, err := snap.Files(ctx, packs)
	if err != nil || snap.Life != wal.Alive {
		return err
	}
	places, segmentStart := map[*pack.File]int{}, make([]int, len(files))
	for i, f := range files {
		places[f] = i
	}
	for _, sealed := range snap.State.Segments() {
		for i := sealed.Start; i < sealed.End; i++ {
			segmentStart[i] = sealed.Start
		}
	}
	repeats, err := segment.FindRepeats(ctx, pack.NewSet(nil, files...).For(ctx, nil), func(o, on pack.Object) bool {
		i := places[o.File]
		// A full segment is meant to have a whole version of its smaller files.
		return !isLent(snap.State, packs[i]) && (o.IsLargeBlob() || places[on.File] >= segmentStart[i])
	})
	if err != nil || len(repeats) == 0 {
		return err
	}
	for _, r := range repeats {
		s.noteHeir(packs[places[r.File]], r.Object, r.Of)
	}
	return s.reserve(ctx, snap.State, snap.Position)
}

// slimSegment is [sealer.trim] for the packs of a segment. Its record holds for the new ones, but for the offsets and the parts.
func (s *sealer) slimSegment(ctx context.Context, snap *replica.Snapshot) (found bool, _ error) {
	for _, sealed := range snap.State.Segments() {
		for i := sealed.Start; i < sealed.End && !snap.Collecting(); i++ {
			run := s.runToTurn(snap.Packs[i:sealed.End])
			if run == nil || isLent(snap.State, run[len(run)-1]) {
				continue
			}
			files, err := snap.Files(ctx, snap.Packs[:sealed.End])
			if err == nil {
				err = s.turnSegment(ctx, snap.State, files, run, sealed)
			}
			if err != nil && !errors.Is(err, rewrite.ErrCostly) {
				return false, err
			}
			for _, name := range wal.PackNames(run) {
				delete(s.inherited, name)
			}
			return true, nil
		}
	}
	return false, nil
}

// turnSegment is given the files up to the end of the segment, and its last packs.
func (s *sealer) turnSegment(ctx context.Context, state *wal.State, files []*pack.File, run []*wal.Pack, sealed wal.Sealed) error {
	first, last := sealed.End-len(run), run[len(run)-1]
	own, contents := files[first:], segment.Contents{}
	if err := contents.AddFiles(own); err != nil {
		return err
	}
	w := copierOf(ctx, s.job, state, &repack{inputs: run}, own)
	defer w.close()
	if err := w.awaitRoom(sum(sizes(run))); err != nil {
		return err
	}
	w.source, w.hurried, w.postponed, w.reverse = s.NewSource(files), false, last.Verbatim, last.Reversed
	objects := contents.List(own, segment.Commits).Then(contents.List(own, segment.Trees)).Then(contents.List(own, segment.Blobs, segment.LargeBlobs))
	if err := w.turn(objects, files[:first], s.heirs); err != nil {
		return err
	}
	made := &w.drafts[len(w.drafts)-1]
	made.sealing = new(*sealed.Sealing)
	made.sealing.Parts = slices.Clip(sealed.Parts[:first-sealed.Start])
	if err := setCuts(made.sealing, made.file, sealed.Commits.Objects, sealed.Trees.Objects); err != nil {
		return err
	}
	return w.logRepack()
}

// turn drafts some objects of the inputs, which follow some packs. Those that have heirs become deltas on them.
// If that saves too little, it fails with [rewrite.ErrCostly].
func (w *rewriter) turn(objects segment.Listing, before []*pack.File, heirs map[git.ID]git.ID) error {
	var bytes int64
	for _, f := range w.replaced {
		bytes += f.Size() - f.GraphBytes()
	}
	w.Progressf("Making deltas of repeated files, in %d packs of %d bytes", len(w.replaced), bytes)
	job := w.copyOf(objects, bytes)
	job.Before, job.Heirs, job.MaxBytes = pack.NewSet(nil, before...), heirs, bytes-bytes/(2*trimShare)
	return w.addChecked(job)
}
