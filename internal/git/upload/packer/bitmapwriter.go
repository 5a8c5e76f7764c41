package packer

import (
	"errors"
	"math"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/history"
)

// maxRuns bounds the runs whose offsets are kept. A delta on an object of an earlier
// one names its base by id, which takes some 17 bytes more.
const maxRuns = 2048

// A bitmapPlan is the objects to send, as a set of places.
type bitmapPlan struct {
	*job
	places  *history.Places
	scanner *pack.Scanner
	send    *roaring.Bitmap
	// clientHas is those of the client's objects that are bases. It is disjoint from send.
	clientHas *roaring.Bitmap
	// rebased is the objects that get a new delta, in order, each with its base as Previous.
	rebased []history.Change
}

// storedBase returns the place of an entry's base, or [history.Nowhere] if it has none, or that has not arrived or has been swept.
func (p *bitmapPlan) storedBase(at place, object pack.Object, entry pack.Entry) (place, error) {
	if !entry.IsDelta() {
		return history.Nowhere, nil
	}
	// A base in the same pack may not be its object's first form. If it is sent, it is.
	near := at - place(object.Row) + place(entry.BaseRow)
	if entry.Kind == pack.KindOffsetDelta && p.send.Contains(uint32(near)) {
		return near, nil
	}
	base, err := p.places.Find(entry.BaseID)
	if errors.Is(err, pack.ErrMissing) || errors.Is(err, pack.ErrGone) {
		return history.Nowhere, nil
	}
	return base, err
}

// step is [cost.Check] for a loop over objects, most of which are too small for one each.
func (j *job) step(bytes int64) error {
	const objectBytes, checkBytes = 256, 32 << 10
	j.uncheckedBytes += objectBytes + bytes
	if j.uncheckedBytes < checkBytes {
		return nil
	}
	j.uncheckedBytes = 0
	return cost.Check(j.ctx)
}

// heapBytes estimates what the plan holds while it is written.
func (p *bitmapPlan) heapBytes() int64 {
	return int64(p.send.GetSizeInBytes()+p.clientHas.GetSizeInBytes()) + int64(8*cap(p.rebased)+24*min(maxRuns, p.count())+pack.ScannerBytes)
}

func (p *bitmapPlan) count() int { return int(p.send.GetCardinality()) }

// A bitmapWriter writes a plan's objects in the order in which they are stored, which reads
// each pack from front to back and meets each delta's base before the delta.
type bitmapWriter struct {
	*bitmapPlan
	out *stream
	// runs is the latest ones, oldest first, and last the place that was written last.
	runs []run
	last place
	// The entries before gathered have been asked for, and the bodies of all but the last ungathered that are rebased.
	gathered   place
	ungathered int
}

// A run is objects that lie side by side in their stored pack, and as far apart in the answer.
type run struct {
	first place
	// Their entries start within so many bytes from start. Shift turns a stored offset into one in the answer.
	bytes        uint32
	start, shift int64
}

func (p *bitmapPlan) write(out *stream) error {
	w := &bitmapWriter{bitmapPlan: p, out: out, runs: make([]run, 0, min(maxRuns, p.count())), ungathered: len(p.rebased)}
	p.nextBodies = w.nextRebased
	var err error
	p.send.Iterate(func(at uint32) bool {
		err = w.writeOne(place(at))
		return err == nil
	})
	return err
}

func (w *bitmapWriter) writeOne(at place) error {
	object, err := w.places.At(at)
	if err != nil {
		return err
	}
	if err := w.step(object.Length); err != nil {
		return err
	}
	if err := w.gatherEntries(object, at, &w.gathered, isSmall); err != nil {
		return err
	}
	w.noteOffset(at, object)
	newBase := history.Nowhere
	if len(w.rebased) > 0 && w.rebased[0].At == at {
		newBase, w.rebased = w.rebased[0].Previous, w.rebased[1:]
		// If it cannot be read, the delta is made.
		if d, _ := w.Graph.Delta(object, func(base place) bool { return base == newBase }); d.Base == newBase {
			return w.writeDelta(object, d)
		}
	} else if copied, err := w.copyWithinRuns(at, object); copied {
		return err
	}
	entry, err := w.Objects.Entry(object)
	if err != nil {
		return err
	}
	base, err := w.storedBase(at, object, entry)
	storedWillDo := !entry.IsDelta() || w.usable(base, at)
	if err == nil && !storedWillDo && newBase == history.Nowhere {
		newBase, err = w.usableInChain(base, at)
	}
	if err != nil {
		return err
	}
	if written, err := w.writeRebased(object, newBase, storedWillDo); written || err != nil {
		return err
	}
	if entry.IsDelta() && storedWillDo {
		return w.writeDelta(object, history.Delta{Base: base, Size: entry.Size, Stream: entry.Data})
	}
	return w.writeWhole(w.out, object, entry)
}

func (w *bitmapWriter) writeDelta(object pack.Object, d history.Delta) error {
	from, err := w.refer(d.Base)
	if err != nil {
		return err
	}
	return w.out.writeEntry(object.Type, from, d.Size, d.Stream)
}

func (w *bitmapWriter) noteOffset(at place, object pack.Object) {
	next := run{first: at, bytes: 1, start: object.Offset, shift: w.out.offset - object.Offset}
	if len(w.runs) > 0 && object.Row > 0 && at == w.last+1 {
		last := &w.runs[len(w.runs)-1]
		if bytes := object.Offset - last.start + 1; last.shift == next.shift && bytes <= math.MaxUint32 {
			w.last = at
			last.bytes = uint32(bytes)
			return
		}
	}
	if len(w.runs) == maxRuns {
		w.runs = append(w.runs[:0], w.runs[maxRuns/8:]...)
	}
	w.last = at
	w.runs = append(w.runs, next)
}

// copyWithinRuns is the way that nearly all objects take. It writes one that is whole, or whose
// base lies in a run, without looking the base up. It reports false for any other.
func (w *bitmapWriter) copyWithinRuns(at place, object pack.Object) (bool, error) {
	raw := w.scanner.Raw(object)
	h, headerBytes, err := pack.ParseHeader(object.ID.Hash(), raw)
	if err != nil {
		return false, nil //nolint:nilerr // The other way repairs the entry, or reports it.
	}
	if !h.IsDelta() {
		_, err := w.out.Write(raw)
		return true, err
	}
	if h.Kind != pack.KindOffsetDelta || !w.OffsetDeltas {
		return false, nil
	}
	stored, ofPack := object.Offset-h.BaseDistance, at-place(object.Row)
	i := len(w.runs) - 1
	if w.runs[i].start > stored {
		i = sort.Search(i, func(i int) bool { return w.runs[i].first >= ofPack && w.runs[i].start > stored }) - 1
	}
	if i < 0 || w.runs[i].first < ofPack || stored >= w.runs[i].start+int64(w.runs[i].bytes) {
		return false, nil
	}
	return true, w.out.writeEntry(object.Type, base{offset: stored + w.runs[i].shift}, h.Size, raw[headerBytes:])
}

func (w *bitmapWriter) usable(base, delta place) bool {
	return (base < delta && w.send.Contains(uint32(base))) || w.clientHas.Contains(uint32(base))
}

// usableInChain goes from a base that is not usable towards the whole object on which it
// rests. It returns the first that is usable, or [history.Nowhere].
func (w *bitmapWriter) usableInChain(base, delta place) (place, error) {
	for i := 0; i < pack.MaxDepth && base != history.Nowhere; i++ {
		object, err := w.places.At(base)
		if errors.Is(err, pack.ErrGone) {
			break
		}
		if err != nil || object.Depth == 0 {
			return history.Nowhere, err
		}
		entry, err := w.Objects.Entry(object)
		if errors.Is(err, pack.ErrCollected) {
			break // It is not sent, so it may have been garbage.
		}
		if err == nil {
			base, err = w.storedBase(base, object, entry)
		}
		if err != nil || w.usable(base, delta) {
			return base, err
		}
	}
	return history.Nowhere, nil
}

// writeRebased is [job.writeNew], unless base is [history.Nowhere].
func (w *bitmapWriter) writeRebased(object pack.Object, base place, storedWillDo bool) (bool, error) {
	if base == history.Nowhere {
		return false, nil
	}
	from, err := w.refer(base)
	if err != nil {
		return false, err
	}
	return w.writeNew(w.out, object, from, storedWillDo)
}

// refer says how a delta can name a usable base.
func (w *bitmapWriter) refer(at place) (base, error) {
	object, err := w.places.At(at)
	from := base{id: object.ID}
	if w.OffsetDeltas && at >= w.runs[0].first && !w.clientHas.Contains(uint32(at)) {
		i := len(w.runs) - 1
		if w.runs[i].first > at {
			i = sort.Search(i, func(i int) bool { return w.runs[i].first > at }) - 1
		}
		from.offset = object.Offset + w.runs[i].shift
	}
	return from, err
}
