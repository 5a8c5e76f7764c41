package ingest

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// maxHeaderBytes is more than the header of any entry takes.
const maxHeaderBytes = 64

// A packWriter copies a closure into a stored pack.
type packWriter struct {
	*closure
	to *pack.Writer
	// These read the client's pack and the workers' spools.
	sentAt, rewrittenAt scratch.Cursor
	header              bytes.Buffer
}

// write stores the large blobs, then the other new objects in the client's order,
// and then the rescued ones. Nothing hashes them again, so it copies from no mapping:
// damage that had gone by the last check of the spool would stay in the copy.
func write(c *closure, out io.Writer) error {
	count := c.ids.Len() + len(c.rescued)
	if count == 0 {
		return nil
	}
	to, err := pack.NewWriter(out, count, c.space)
	if err != nil {
		return err
	}
	return (&packWriter{closure: c, to: to}).writeAll(count)
}

func (w *packWriter) writeAll(count int) error {
	if err := w.writeLargeBlobs(); err != nil {
		return err
	}
	for n, ref := range w.chosen[:w.ids.Len()] {
		if err := w.step("Storing objects", n, count); err != nil {
			return err
		}
		if err := w.writeEntry(w.entry(ref)); err != nil {
			return err
		}
	}
	if err := w.writeRescued(count); err != nil {
		return err
	}
	return w.to.Close()
}

func (w *packWriter) writeLargeBlobs() error {
	for _, ref := range w.chosen[:w.ids.Len()] {
		e := w.entry(ref)
		if e.typ != git.TypeBlob || e.isDelta || e.end-e.start < pack.MinLargeBlobBytes {
			continue
		}
		if err := cmp.Or(w.step("Storing objects", 0, w.ids.Len()), w.writeEntry(e)); err != nil {
			return err
		}
	}
	return nil
}

// writeEntry writes a chosen entry, after its base, unless it has been written.
func (w *packWriter) writeEntry(e *entry) error {
	if _, done := w.to.Depth(e.id); done {
		return nil
	}
	o := pack.Object{ID: e.id, Type: e.typ, Level: e.level, Extent: e.extent, Weight: e.weight, Size: int64(e.size)}
	if e.depth == 0 && e.isDelta {
		from := w.spools[e.worker]
		return w.to.AddCompressedFrom(o, o.Size, func(out io.Writer) error { return w.rewrittenAt.Copy(out, from, e.whole.start, e.whole.end) })
	}
	h, headerBytes, err := w.checkedHeader(e)
	if err != nil {
		return err
	}
	stream := func(out io.Writer) error { return w.sentAt.Copy(out, w.sent, e.start+int64(headerBytes), e.end) }
	if e.depth == 0 {
		return w.to.AddCompressedFrom(o, o.Size, stream)
	}
	base := pack.Object{ID: h.BaseID, Depth: int(e.depth) - 1}
	if e.base != 0 {
		b := w.entry(e.base)
		base.ID = b.id
		if !b.live {
			if err := w.writeEntry(w.pushed(b.id)); err != nil {
				return err
			}
		}
	}
	return w.to.AddDeltaFrom(o, base, h.Size, stream)
}

// checkedHeader is parse without the mapping.
func (w *packWriter) checkedHeader(e *entry) (pack.Header, int, error) {
	w.header.Reset()
	if err := w.sentAt.Copy(&w.header, w.sent, e.start, min(e.end, e.start+maxHeaderBytes)); err != nil {
		return pack.Header{}, 0, err
	}
	return pack.ParseHeader(w.Hash, w.header.Bytes())
}

// writeRescued goes from shallow to deep, so that bases come before deltas.
func (w *packWriter) writeRescued(count int) error {
	slices.SortStableFunc(w.rescued, func(a, b pack.Object) int { return cmp.Compare(a.Depth, b.Depth) })
	for n, o := range w.rescued {
		if err := w.step("Storing objects", w.ids.Len()+n, count); err != nil {
			return err
		}
		// With no packs before it, the copy has no outside bases to keep track of.
		if err := w.to.Copy(o, w.stored, nil); err != nil {
			return err
		}
	}
	return nil
}
