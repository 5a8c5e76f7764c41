package pack

import (
	"errors"
	"io"
	"runtime/debug"
	"sort"

	"kedge.dev/kedge/internal/git"
)

// ErrNoParts means that a pack cannot be put together from what is at hand.
var ErrNoParts = errors.New("the pack's parts are not at hand")

// TailBytes returns how much of its end [Assemble] needs of a stored pack that has
// at most count objects.
func TailBytes(count int) int64 {
	return TrailerBytes + layoutOf(0, count).footerStart + bucketBytes + footerBytes
}

// Assemble returns the bytes of a stored pack, given only its size, its tail, and
// other packs that hold the same entries. An object can be compressed in many
// ways, so they are a guess that the caller must check.
func Assemble(size int64, tail []byte, from *Set) (io.ReaderAt, error) {
	f, err := parseFooter(tail, size)
	if err != nil {
		return nil, err
	}
	tailStart := size - int64(len(tail))
	if tailStart > f.packBytes-TrailerBytes {
		return nil, ErrNoParts
	}
	return assembly{count: f.count, tail: tail, tailStart: tailStart, rows: tail[f.packBytes-tailStart:], from: from}, nil
}

type assembly struct {
	count      int
	tail, rows []byte
	tailStart  int64
	from       *Set
}

// start returns where entry n starts, and so where the one before it ends.
func (a assembly) start(n int) int64 { return getOffset(a.rows[n*rowBytes+rowOffset:]) }

// ReadAt must not be asked for what lies beyond the end.
func (a assembly) ReadAt(dst []byte, offset int64) (int, error) {
	w := window{dst, offset}
	w.place(0, AppendPackHeader(nil, a.count))
	w.place(a.tailStart, a.tail)
	first := sort.Search(a.count, func(n int) bool { return a.start(n+1) > offset })
	for n := first; n < a.count && a.start(n) < offset+int64(len(dst)); n++ {
		o, ok, err := a.from.Shallowest(git.ID(a.rows[n*rowBytes+rowID:]))
		if !ok || o.Length != a.start(n+1)-a.start(n) {
			return 0, errors.Join(ErrNoParts, err)
		}
		if err := w.placeEntry(a.start(n), o); err != nil {
			return 0, err
		}
	}
	return len(dst), nil
}

// A window is the part of a stored pack that starts at offset.
type window struct {
	data   []byte
	offset int64
}

// place copies as much of part, which starts at offset, as falls in the window.
func (w window) place(offset int64, part []byte) {
	start := max(offset, w.offset)
	if start-offset < int64(len(part)) && start-w.offset < int64(len(w.data)) {
		copy(w.data[start-w.offset:], part[start-offset:])
	}
}

func (w window) placeEntry(offset int64, o Object) (err error) {
	defer o.File.survive(debug.SetPanicOnFault(true), &err)
	w.place(offset, o.File.pack[o.Offset:o.Offset+o.Length])
	return nil
}
