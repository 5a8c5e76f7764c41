package ingest

import (
	"cmp"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// write stores the large blobs, then the other new objects in the client's order,
// and then the rescued ones.
func (j *job) write(out io.Writer) error {
	count := j.ids.Len() + len(j.rescued)
	if count == 0 {
		return nil
	}
	w, err := pack.NewWriter(out, count, j.space)
	if err != nil {
		return err
	}
	if err := j.writeLargeBlobs(w); err != nil {
		return err
	}
	for n, ref := range j.chosen[:j.ids.Len()] {
		if err := j.step("Storing objects", n, count); err != nil {
			return err
		}
		if err := j.writeEntry(w, j.entry(ref)); err != nil {
			return err
		}
	}
	if err := j.writeRescued(w, count); err != nil {
		return err
	}
	return w.Close()
}

func (j *job) writeLargeBlobs(w *pack.Writer) error {
	for _, ref := range j.chosen[:j.ids.Len()] {
		e := j.entry(ref)
		if e.typ != git.TypeBlob || e.isDelta || e.end-e.start < pack.MinLargeBlobBytes {
			continue
		}
		if err := cmp.Or(j.step("Storing objects", 0, j.ids.Len()), j.writeEntry(w, e)); err != nil {
			return err
		}
	}
	return nil
}

// writeEntry writes a chosen entry, after its base, unless it has been written.
func (j *job) writeEntry(w *pack.Writer, e *entry) error {
	if _, done := w.Depth(e.id); done {
		return nil
	}
	o := pack.Object{ID: e.id, Type: e.typ, Level: e.level, Extent: e.extent, Size: int64(e.size)}
	h, stream := j.parse(e)
	if e.depth == 0 {
		if e.isDelta {
			stream = j.workers[e.worker].spooled[e.whole.start:e.whole.end]
		}
		return w.AddCompressed(o, o.Size, stream)
	}
	base := pack.Object{ID: h.BaseID, Depth: int(e.depth) - 1}
	if e.base != 0 {
		b := j.entry(e.base)
		base.ID = b.id
		if !b.live {
			if err := j.writeEntry(w, j.pushed(b.id)); err != nil {
				return err
			}
		}
	}
	return w.AddDelta(o, base, h.Size, stream)
}

// writeRescued goes from shallow to deep, so that bases come before deltas.
func (j *job) writeRescued(w *pack.Writer, count int) error {
	slices.SortStableFunc(j.rescued, func(a, b pack.Object) int { return cmp.Compare(a.Depth, b.Depth) })
	for n, o := range j.rescued {
		if err := j.step("Storing objects", j.ids.Len()+n, count); err != nil {
			return err
		}
		// With no packs before it, the copy has no outside bases to keep track of.
		if err := w.Copy(o, j.stored, nil); err != nil {
			return err
		}
	}
	return nil
}
