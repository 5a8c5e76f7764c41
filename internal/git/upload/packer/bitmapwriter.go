package packer

import (
	"unsafe"

	"kedge.dev/kedge/internal/git/pack"
)

// maxRecentOffsets bounds the objects whose offsets are kept. A delta on any
// other names its base by id, which takes some 17 bytes more.
const maxRecentOffsets = 1 << 18

// A bitmapWriter writes marked objects in the order in which they are stored,
// which reads each pack from front to back and, since bases are stored first,
// meets each delta's base before the delta.
type bitmapWriter struct {
	*bitmapPlan
	out *stream
	// recent is a direct-mapped table, indexed by an object's number among the
	// rows of all files, which for each file start at firstRow.
	recent   []recentOffset
	firstRow []int
}

type recentOffset struct {
	at     place
	offset int64
}

// heapBytes estimates what the bitmapPlan uses while it is written: two bits for each
// stored object, and the recent offsets.
func (s *bitmapPlan) heapBytes() int64 {
	rows := s.Objects.Len()
	return int64(rows/4 + min(rows, maxRecentOffsets)*int(unsafe.Sizeof(recentOffset{})))
}

func (s *bitmapPlan) write(out *stream) error {
	w := &bitmapWriter{bitmapPlan: s, out: out}
	rows := 0
	for _, file := range s.packs.files {
		w.firstRow, rows = append(w.firstRow, rows), rows+file.Len()
	}
	w.recent = make([]recentOffset, min(rows, maxRecentOffsets))
	for at := range s.send.all() {
		if err := w.writeOne(at); err != nil {
			return err
		}
	}
	return nil
}

func (w *bitmapWriter) slot(at place) *recentOffset {
	return &w.recent[(w.firstRow[at.file]+int(at.row))%maxRecentOffsets]
}

func (w *bitmapWriter) writeOne(at place) error {
	if err := w.ctx.Err(); err != nil {
		return err
	}
	object, err := w.packs.at(at)
	if err != nil {
		return err
	}
	entry, err := object.Entry()
	if err != nil {
		return err
	}
	var from base
	if entry.IsDelta() {
		if from, err = w.base(at, entry); err != nil {
			return err
		}
	}
	*w.slot(at) = recentOffset{at, w.out.offset}
	if from.usable() {
		return w.out.writeDelta(from, entry.Size, entry.Data)
	}
	return w.writeWhole(w.out, object, entry)
}

// base says how the delta at a place can refer to its base, if it can.
func (w *bitmapWriter) base(delta place, entry pack.Entry) (_ base, err error) {
	at := place{delta.file, entry.BaseRow}
	if entry.Kind != pack.KindOffsetDelta || !w.send.has(at) {
		if at, err = w.packs.find(entry.BaseID); err != nil {
			return base{}, err
		}
	}
	switch recent := w.slot(at); {
	case w.Thin && w.clientHas.has(at):
		return base{id: entry.BaseID}, nil
	case !w.send.has(at) || !at.before(delta):
		return base{}, nil
	case w.OffsetDeltas && recent.at == at:
		return base{entry.BaseID, recent.offset}, nil
	}
	return base{id: entry.BaseID}, nil
}
