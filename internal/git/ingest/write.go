package ingest

import (
	"cmp"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// maxHeaderBytes is more than the header of any entry takes.
const maxHeaderBytes = 64

// write stores the large blobs, then the other new objects in the client's order,
// and then the rescued ones. Nothing hashes them again, so it copies from no mapping:
// damage that had gone by the last check of the spool would stay in the copy.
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
	o := pack.Object{ID: e.id, Type: e.typ, Level: e.level, Extent: e.extent, Weight: e.weight, Size: int64(e.size)}
	if e.depth == 0 && e.isDelta {
		from := j.workers[e.worker].spool
		return w.AddCompressedFrom(o, o.Size, func(out io.Writer) error { return j.rewrittenAt.Copy(out, from, e.whole.start, e.whole.end) })
	}
	h, headerBytes, err := j.checkedHeader(e)
	if err != nil {
		return err
	}
	stream := func(out io.Writer) error { return j.sentAt.Copy(out, j.sent, e.start+int64(headerBytes), e.end) }
	if e.depth == 0 {
		return w.AddCompressedFrom(o, o.Size, stream)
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
	return w.AddDeltaFrom(o, base, h.Size, stream)
}

// checkedHeader is parse without the mapping.
func (j *job) checkedHeader(e *entry) (pack.Header, int, error) {
	j.header.Reset()
	if err := j.sentAt.Copy(&j.header, j.sent, e.start, min(e.end, e.start+maxHeaderBytes)); err != nil {
		return pack.Header{}, 0, err
	}
	return pack.ParseHeader(j.header.Bytes())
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
