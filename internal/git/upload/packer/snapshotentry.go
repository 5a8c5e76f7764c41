package packer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/compress/zlib"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

const (
	// snapshotLevel is of compression. An entry is made once, and sent many times.
	snapshotLevel = 7
	// maxBasesTried is how many of the most similar blobs a delta is made against.
	maxBasesTried = 3
)

// A newEntry is an object as a snapshot pack is to hold it. Entries are planned in order, which reads all
// that they need, and then compressed in any order. So the file does not depend on the number of processors.
type newEntry struct {
	number int
	object pack.Object
	sketch sketch
	// data is the shortest form so far, and base is number if that is whole.
	data []byte
	base int
	// body is nil if there is nothing to compress.
	body  []byte
	tried []triedBase
}

type triedBase struct {
	number int
	body   []byte
}

// nextBatch returns the entries that follow those which have been written.
func (w *snapshotWriter) nextBatch(ctx context.Context, parallel Parallel) (batch []*newEntry, _ error) {
	var unfinished []*newEntry
	for held := 0; len(w.sketches) < w.count() && len(batch) < batchEntries && held < batchBytes; {
		e, err := w.plan(len(w.sketches))
		if err = cmp.Or(err, cost.Check(ctx)); err != nil {
			return nil, err
		}
		w.sketches = append(w.sketches, e.sketch)
		for _, hash := range e.sketch {
			w.latest[int(hash)%len(w.latest)] = int32(e.number)
		}
		held += len(e.data) + len(e.body)
		for _, base := range e.tried {
			held += len(base.body)
		}
		batch = append(batch, e)
		if e.body != nil {
			unfinished = append(unfinished, e)
		}
	}
	return batch, parallel(ctx, len(unfinished), func(ctx context.Context, i int) error {
		unfinished[i].compress(w.outline)
		return cost.Check(ctx)
	})
}

func (w *snapshotWriter) plan(i int) (*newEntry, error) {
	object, err := w.objects.Get(w.id(i))
	e := &newEntry{number: i, object: object, base: i}
	if err != nil || isLeftOut(object) {
		return e, err
	}
	if w.reuse(e) {
		return e, nil
	}
	if err := w.readWhole(e); err != nil {
		return nil, err
	}
	if object.Type == git.TypeBlob && len(e.body) <= maxDerivedDeltaBytes {
		e.sketch = sketchOf(e.body)
	}
	for _, base := range w.mostLike(&e.sketch, w.firstBase(i)) {
		_, body, err := w.objects.Read(w.id(base))
		if err != nil {
			return nil, err
		}
		e.tried = append(e.tried, triedBase{base, body})
	}
	return e, nil
}

// reuse takes an object's entry from a replaced layer, if its base is still before it in its part.
func (w *snapshotWriter) reuse(e *newEntry) bool {
	number := w.replaced.number(e.object.ID)
	if number < 0 {
		return false
	}
	k, at := w.replaced.locate(number)
	old := w.replaced[k]
	r := old.row(at)
	if k == 0 {
		w.ahead.reach(r.start)
	}
	base, data := w.index(old.id(r.base)), old.entry(r)
	stored := old.Item(sectionSketches, at, sketchBytes)
	if old.Err != nil || len(data) == 0 || base < w.firstBase(e.number) || base > e.number {
		return false
	}
	e.data, e.base = data, base
	_, _ = binary.Decode(stored, le, e.sketch[:]) // The length is right.
	return true
}

// readWhole gives an entry its body, and its stored form if that is whole.
func (w *snapshotWriter) readWhole(e *newEntry) error {
	body, err := w.objects.Body(e.object)
	e.body = append([]byte{}, body...) // Even an empty one is not nil.
	e.data, e.base = nil, e.number
	if err != nil || e.object.Depth > 0 {
		return err
	}
	whole, err := w.objects.Whole(e.object)
	e.data = whole.Raw
	return err
}

// mostLike returns the earlier blobs, from first on, that are worth trying as bases.
func (w *snapshotWriter) mostLike(s *sketch, first int) (found []int) {
	for _, hash := range s {
		if i := int(w.latest[int(hash)%len(w.latest)]); hash != 0 && i >= first && s.likeness(&w.sketches[i]) > 0 && !slices.Contains(found, i) {
			found = append(found, i)
		}
	}
	slices.SortStableFunc(found, func(a, b int) int { return s.likeness(&w.sketches[b]) - s.likeness(&w.sketches[a]) })
	return found[:min(len(found), maxBasesTried)]
}

// compress chooses between the whole object and its shortest delta.
func (e *newEntry) compress(o *outline) {
	var (
		best, entry []byte
		base        int
	)
	for _, from := range e.tried {
		if delta := pack.Delta(from.body, e.body); len(delta) < len(e.body)*7/8 && (best == nil || len(delta) < len(best)) {
			best, base = delta, from.number
		}
	}
	if best != nil {
		entry = deflateEntry(pack.Header{Kind: pack.KindRefDelta, Size: int64(len(best)), BaseID: o.id(base)}, best)
	}
	clearlyShorter := best != nil && len(best) < len(e.body)/4
	if e.data == nil && !clearlyShorter {
		e.data = deflateEntry(pack.Header{Kind: pack.Kind(e.object.Type), Size: int64(len(e.body))}, e.body)
	}
	if clearlyShorter || (best != nil && len(entry) < len(e.data)) {
		e.data, e.base = entry, base
	}
}

// boundDepth notes the depth of the next entry to be written. It makes that whole if its chain would be too long.
func (w *snapshotWriter) boundDepth(e *newEntry) error {
	var depth uint8
	switch {
	case e.base == e.number:
	case w.depths[e.base] < pack.MaxDepth:
		depth = w.depths[e.base] + 1
	default:
		if err := w.readWhole(e); err != nil {
			return err
		}
		e.tried = nil
		e.compress(w.outline)
	}
	w.depths = append(w.depths, depth)
	return nil
}

var snapshotDeflaters = sync.Pool{New: func() any {
	z, _ := zlib.NewWriterLevel(nil, snapshotLevel) // The level is valid.
	return z
}}

func deflateEntry(h pack.Header, data []byte) []byte {
	out, z := bytes.NewBuffer(h.Append(nil)), snapshotDeflaters.Get().(*zlib.Writer)
	defer snapshotDeflaters.Put(z)
	z.Reset(out)
	_, _ = z.Write(data) // A buffer takes anything.
	_ = z.Close()
	return out.Bytes()
}
