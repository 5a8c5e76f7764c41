package packer

import (
	"cmp"
	"fmt"
	"math"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/checked"
	"kedge.dev/kedge/internal/git/upload/history"
)

// A lookahead has the entries of some spans read just before a reader, who goes through them in order, comes to them.
// So a cold server does not wait for each block, and reads none that it does not send.
type lookahead struct {
	*layer
	// rest is what has not been asked for.
	rest []span
	// askedBytes counts spanBytes more for each span, since even the shortest takes a block.
	askedBytes int
}

const spanBytes = 256 << 10

// reach is told how far the reader has come, counted as askedBytes is.
func (a *lookahead) reach(readBytes int) {
	const stepBytes = 1 << 20
	for a.blocks != nil && len(a.rest) > 0 && a.askedBytes < readBytes+int(a.blocks.AheadBytes()) {
		next := &a.rest[0]
		end := min(next.to, next.from+stepBytes)
		if end > next.from {
			a.blocks.Prefetch(a.Offset(sectionEntries, next.from), a.Offset(sectionEntries, end))
		}
		a.askedBytes += end - next.from
		if next.from = end; end == next.to {
			a.askedBytes += spanBytes
			a.rest = a.rest[1:]
		}
	}
}

// A layerWriter writes chosen objects of one layer.
type layerWriter struct {
	*job
	*layer
	out    *stream
	chosen history.Bitmap
}

// writeSelection writes the chosen objects in each layer's spans.
func (j *job) writeSelection(out *stream, s *selection, spans [][]span) error {
	for k, l := range s.snapshot {
		for _, other := range s.snapshot {
			other.Shrink()
		}
		if err := (&layerWriter{j, l, out, s.chosen[k]}).write(spans[k]); err != nil {
			return fmt.Errorf("send from the snapshot pack: %w", err)
		}
	}
	return nil
}

// write copies runs of entries, and writes whole what it cannot copy.
func (w *layerWriter) write(spans []span) error {
	ahead, doneBytes := lookahead{layer: w.layer, rest: append([]span(nil), spans...)}, 0
	for _, s := range spans {
		for i := s.first; i < s.stop; {
			if !w.chosen.Has(place(i)) {
				i++
				continue
			}
			end, from, to := w.runFrom(i, s.stop)
			ahead.reach(doneBytes + from - s.from)
			before, copied := w.out.offset, false
			var err error
			if end > i {
				copied, err = w.copyRun(from, to)
			}
			for end = max(end, i+1); !copied && i < end && err == nil; i++ {
				err = w.writeWholeAt(i)
			}
			if err = cmp.Or(err, w.step(w.out.offset-before)); err != nil {
				return err
			}
			i = end
		}
		doneBytes += s.to - s.from + spanBytes
	}
	return nil
}

// runRows bounds the entries of a run, whose rows are read at once.
const runRows = 64

// runFrom returns the objects from first up to stop that are chosen, and whose entries the client can use, and the range of those.
// That is at most [checked.RangeBytes] long, unless it is one entry.
func (w *layerWriter) runFrom(first, stop int) (end, from, to int) {
	rows := w.Bytes(sectionRows, first*rowBytes, (min(stop, first+runRows)+1)*rowBytes)
	for end = first; len(rows) >= 2*rowBytes; end, rows = end+1, rows[rowBytes:] {
		r := parseRow(rows)
		if end == first {
			from = r.start
		} else if r.end-from > checked.RangeBytes {
			break
		}
		if !w.chosen.Has(place(end)) || r.end <= r.start || !w.chosen.Has(place(r.base)) {
			break
		}
		to = r.end
	}
	return end, from, to
}

// copyRun writes a range of entries, or nothing if it is damaged. Part of an entry cannot be taken
// back, so one that is too long to hold is checked before it is copied, too.
func (w *layerWriter) copyRun(from, to int) (copied bool, err error) {
	if to-from > checked.RangeBytes {
		if !w.Intact(sectionEntries, from, to) {
			return false, nil
		}
		return true, w.Copy(w.out, sectionEntries, from, to)
	}
	entries, ok := w.Try(sectionEntries, from, to)
	if ok {
		_, err = w.out.Write(entries)
	}
	return ok, err
}

// writeWholeAt makes the i'th object from the layer, or failing that takes it from the stored packs.
func (w *layerWriter) writeWholeAt(i int) error {
	stored, ok := w.chosenID(i)
	if !ok {
		return checked.ErrDamaged
	}
	id, t := w.layer.hash.ID(stored), git.TypeBlob
	if i < w.trees {
		t = git.TypeTree
	}
	// The entries are asked for down the chain, which the rows give with no lookup.
	down := func(git.ID) []byte {
		r := w.row(i)
		i = r.base
		return w.entry(r)
	}
	written, err := w.writeMade(w.out, recipe{id: id, kind: t, limitBytes: math.MaxInt64, encode: func() ([]byte, bool, error) {
		body, ok, err := w.Objects.BodyFrom(down, id)
		if !ok && err == nil {
			err = errNoBase
		}
		return body, ok, err
	}})
	if written || err != nil {
		return err
	}
	object, err := w.Objects.Get(id)
	if err != nil {
		return err
	}
	entry, err := w.Objects.Entry(object)
	if err != nil {
		return err
	}
	return w.writeWhole(w.out, object, entry)
}
