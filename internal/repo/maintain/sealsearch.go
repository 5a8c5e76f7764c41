package maintain

import (
	"context"
	"errors"
	"io"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A seal only copies, since clones wait for it. A real history that came in slices is then half as large again as it need be,
// and each clone would pay for that. So once the pushes have stopped, each segment that is large enough is searched for deltas, once.

const (
	// searchedShare is the least part of a full segment that is worth a search.
	searchedShare = 32
	// A search may add a part in searchSlackShare, for the newest versions to be whole.
	searchSlackShare = 8
)

// planSegmentSearches returns a repack of the last pack of each segment that is due one.
func (e *env) planSegmentSearches(s *wal.State) (searches []*repack) {
	for _, sealed := range s.Segments() {
		if p := s.Packs[sealed.End-1]; p.Verbatim && !isLent(s, p) && p.Link.Size >= e.config.SegmentBytes/searchedShare && e.hasRoomFor(2*p.Link.Size) {
			searches = append(searches, &repack{inputs: s.Packs[sealed.End-1 : sealed.End]})
		}
	}
	return searches
}

// fewSegmentSearches is for a gc, which must end in minutes. It leaves the segments of a large import to the primary.
func (e *env) fewSegmentSearches(s *wal.State) []*repack {
	searches := e.planSegmentSearches(s)
	var bytes int64
	for _, r := range searches {
		bytes += r.inputs[0].Link.Size
	}
	if bytes > e.config.SegmentBytes/2 {
		return nil
	}
	return searches
}

// searchSegment replaces the last pack of a segment by one with the same objects, so its record holds but for the offsets.
// If a search is too costly or makes it larger, it only copies, so that none is tried again.
func (m merger) searchSegment(ctx context.Context, snap *replica.Snapshot, r *repack, s wal.Sealed) error {
	files, err := snap.Files(ctx, snap.Packs[:s.End])
	if err != nil {
		return err
	}
	first, bytes := s.End-1, r.inputs[0].Link.Size
	own := files[first:]
	w := copierOf(ctx, m.job, snap.State, r, own)
	defer w.close()
	if err := w.awaitRoom(bytes); err != nil {
		return err
	}
	w.source, w.hurried = m.NewSource(files), false
	m.Progressf("Searching a segment of %d objects for deltas", own[0].Len())
	write := func(job rewrite.Job) (draft, error) {
		job.Forms, job.Count = rewrite.All(own)
		job.Source, job.Tip, job.Budget = w.source, s.Tip, m.config.NewBudget(bytes, rewrite.AmpleWorkBytes)
		made, err := w.writeChecked(job)
		made.reversed = job.Reverse
		return made, err
	}
	maxBytes := bytes + bytes/searchSlackShare
	made, err := draft{}, rewrite.ErrCostly
	if s.Full || s.Start == 0 { // It mostly has a whole version of each of its files in any case.
		made, err = write(rewrite.Job{Before: pack.NewSet(nil, files[s.Start:first]...), Reverse: true, MaxBytes: maxBytes})
	}
	if errors.Is(err, rewrite.ErrCostly) && s.Start > 0 {
		made, err = write(rewrite.Job{Before: pack.NewSet(nil, files[:first]...), MaxBytes: maxBytes})
	}
	if errors.Is(err, rewrite.ErrCostly) {
		made, err = write(rewrite.Job{Verbatim: true})
	}
	if err != nil {
		return err
	}
	made.sealing = new(*s.Sealing)
	if err := setCuts(made.sealing, made.file, s.Commits.Objects, s.Trees.Objects); err != nil {
		return err
	}
	w.drafts = append(w.drafts, made)
	return w.logRepack()
}

// writeChecked returns the verified pack of a job.
func (w *rewriter) writeChecked(job rewrite.Job) (draft, error) {
	made, err := w.produce(func(out io.Writer, work *scratch.Space) error { return job.Write(w.ctx, out, work) })
	if err != nil {
		return made, err
	}
	return made, blame(job.Verify(w.ctx, made.file))
}
