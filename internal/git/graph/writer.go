package graph

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"hash/maphash"
	"io"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Writer writes the graph of one pack as a stream. It holds only the outside ids. After any error the output is useless.
type Writer struct {
	ctx     context.Context
	out     io.Writer
	written int64
	file    *pack.File
	digest  Digest

	// page has the records from firstKey to lastKey.
	page, record, directory []byte
	firstKey, lastKey       uint32

	// outside is as it is stored, but for the pages. Numbers says where it has each id.
	outside []byte
	numbers map[git.ID]uint32
	// changed is the rows that are changes.
	changed roaring.Bitmap
}

// NewWriter starts the graph of an open pack.
func NewWriter(ctx context.Context, out io.Writer, f *pack.File) *Writer {
	return &Writer{ctx: ctx, out: out, file: f, numbers: map[git.ID]uint32{}}
}

// Add writes the record of the pack's next commit or tag, and returns its changes as they are stored. Use the room of changes.
func (w *Writer) Add(e *Entry, changes []Change) (_ []Change, err error) {
	w.digest.add(e)
	refOf := func(id git.ID, need byte) (ref Ref) {
		if err == nil {
			ref, err = w.refOf(id, need)
		}
		return ref
	}
	kind, refs := byte(kindUnlisted), newRefCoder(w.file.Len(), e.Row)
	if e.Tag {
		kind = kindTag
	} else if e.Listed {
		kind = kindListed
	}
	r := binary.AppendUvarint(append(w.record[:0], kind), uint64(e.Time))
	r = refs.append(r, refOf(e.Target, isNamed))
	r = binary.AppendUvarint(r, uint64(len(e.Parents)))
	for _, parent := range e.Parents {
		r = refs.append(r, refOf(parent, isNamed))
	}
	changes = changes[:0]
	for _, c := range e.Changes {
		stored := Change{At: refOf(c.At, isNamed), Previous: refOf(c.Previous, 0)}
		r = refs.append(refs.append(r, stored.At), stored.Previous)
		w.changed.Add(uint32(stored.At))
		changes = append(changes, stored)
	}
	if err != nil {
		return nil, err
	}
	return changes, w.addRecord(e.Row, r)
}

func (w *Writer) refOf(id git.ID, need byte) (Ref, error) {
	if id.IsZero() {
		return None, nil
	}
	if o, own, err := w.file.Find(id); own || err != nil {
		return Ref(o.Row), err
	}
	return w.addOutside(id, need), nil
}

func (w *Writer) addOutside(id git.ID, need byte) Ref {
	hash := w.file.Hash()
	n, known := w.numbers[id]
	if !known {
		n = uint32(len(w.numbers))
		w.numbers[id] = n
		w.outside = hash.Append(append(w.outside, 0), id)
	}
	w.outside[int(n)*(1+hash.Size())] |= need
	return Ref(w.file.Len()) + Ref(n)
}

// AddDeltas writes those of the next row that has any, after all commits and tags.
func (w *Writer) AddDeltas(row uint32, deltas []Delta) error {
	r := append(w.record[:0], kindDeltas)
	for _, d := range deltas {
		for _, number := range [...]uint64{uint64(d.Base), uint64(d.Size), uint64(len(d.Stream))} {
			r = binary.AppendUvarint(r, number)
		}
		r = append(r, d.Stream...)
	}
	return w.addRecord(uint32(w.file.Len())+row, r)
}

func (w *Writer) addRecord(key uint32, record []byte) error {
	w.record = record
	if len(w.page) == 0 {
		w.firstKey = key
		w.lastKey = key
	}
	w.page = binary.AppendUvarint(w.page, uint64(key-w.lastKey))
	w.page = append(binary.AppendUvarint(w.page, uint64(len(record))), record...)
	w.lastKey = key
	if len(w.page) < pageBytes {
		return nil
	}
	return w.endPage()
}

func (w *Writer) endPage() error {
	if len(w.page) == 0 {
		return nil
	}
	err := w.write(w.page)
	w.page = w.page[:0]
	w.directory = le.AppendUint32(le.AppendUint32(w.directory, w.firstKey), uint32(w.written))
	return err
}

// write adds a part, and its CRC.
func (w *Writer) write(part []byte) error {
	sum := le.AppendUint32(nil, checksum(w.written, part))
	w.written += int64(len(part) + len(sum))
	if w.written > pack.MaxGraphBytes {
		return errors.New("the pack's graph is too large")
	}
	if _, err := w.out.Write(part); err != nil {
		return err
	}
	_, err := w.out.Write(sum)
	return err
}

// Close ends the graph, and returns what [Reader.ReadBack] must find.
func (w *Writer) Close() (Digest, error) {
	if err := w.endPage(); err != nil {
		return Digest{}, err
	}
	t := trailer{Pages: uint32(len(w.directory) / directoryRowBytes), RecordBytes: uint32(w.written)}
	var strays []byte
	var last uint32
	err := eachRow(w.ctx, w.file, func(o pack.Object, base git.ID) error {
		if !base.IsZero() {
			w.addOutside(base, isBase)
		}
		if o.Type == git.TypeTree && !w.changed.Contains(o.Row) {
			strays = binary.AppendUvarint(strays, uint64(o.Row-last))
			last = o.Row
		}
		return nil
	})
	if err != nil {
		return Digest{}, err
	}
	parts := slices.Collect(slices.Chunk(w.outside, idsPerPage*(1+w.file.Hash().Size())))
	for _, part := range append(parts, strays, w.directory) {
		if err := w.write(part); err != nil {
			return Digest{}, err
		}
	}
	t.Outside = uint32(len(w.numbers))
	t.StrayBytes = uint32(len(strays) + crc32.Size)
	padding := -(w.written + trailerBytes) & (pack.GraphUnitBytes - 1)
	w.written += padding
	if _, err := w.out.Write(make([]byte, padding)); err != nil {
		return Digest{}, err
	}
	end, _ := binary.Append(nil, le, t) // It has a fixed size.
	return w.digest, w.write(end)
}

// eachRow visits the objects of a pack. Base is zero unless one is a delta that names its base by id.
func eachRow(ctx context.Context, f *pack.File, visit func(o pack.Object, base git.ID) error) error {
	objects := pack.NewSet(nil).For(ctx, nil)
	scanner := objects.Scan()
	for o, err := range cost.Each(ctx, f.Rows(ctx, 0, f.Len())) {
		var h pack.Header
		if err == nil && o.Depth > 0 {
			if h, _, err = pack.ParseHeader(f.Hash(), scanner.Raw(o)); err != nil {
				var e pack.Entry
				e, err = o.Entry()
				h = e.Header
			}
		}
		if h.Kind != pack.KindRefDelta {
			h.BaseID = git.ID{}
		}
		if err == nil {
			err = visit(o, h.BaseID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// A Digest stands for the entries of a graph, within one process.
type Digest struct{ sum uint64 }

var digestSeed = maphash.MakeSeed()

func (d *Digest) add(e *Entry) {
	type head struct {
		row              uint32
		tag, listed      bool
		time             int64
		parents, changes int
	}
	mix(d, head{e.Row, e.Tag, e.Listed, e.Time, len(e.Parents), len(e.Changes)})
	mix(d, e.Target)
	for _, parent := range e.Parents {
		mix(d, parent)
	}
	for _, c := range e.Changes {
		mix(d, c)
	}
}

func mix[T comparable](d *Digest, value T) {
	d.sum = maphash.Comparable(digestSeed, [2]uint64{d.sum, maphash.Comparable(digestSeed, value)})
}
