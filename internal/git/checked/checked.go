// Package checked is a file format for tables that are searched where they lie, on a
// disk that may change any byte.
//
//	sections  any bytes
//	ends      where each section ends, and then their number
//	sums      a CRC-32C of each block of all that
//
// A reader copies the blocks that it uses, and checks the copy. So nothing that the disk
// does afterwards can reach an answer. All numbers are little-endian.
package checked

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"runtime/debug"
	"slices"
)

const (
	blockBytes = 4096
	sumBytes   = 4
	endBytes   = 8

	// CopyBytes is the most that [Reader.Copy] holds.
	CopyBytes = 4 * blockBytes
	// RangeBytes is the longest range for which [Reader.Try] holds no more than that.
	RangeBytes = CopyBytes - blockBytes
)

// ErrDamaged reports a file that is not as it was written.
var ErrDamaged = errors.New("damaged")

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A Writer writes the sections of one file, in order. It reports any error again at Close.
type Writer struct {
	out  *bufio.Writer
	size int
	ends []byte
	sums []uint32
}

// NewWriter begins the first section.
func NewWriter(out io.Writer) *Writer { return &Writer{out: bufio.NewWriterSize(out, 16*blockBytes)} }

// Len returns the bytes written so far.
func (w *Writer) Len() int { return w.size }

func (w *Writer) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		block, used := w.size/blockBytes, w.size%blockBytes
		if used == 0 {
			w.sums = append(w.sums, seed(block))
		}
		n := min(len(rest), blockBytes-used)
		w.sums[block] = crc32.Update(w.sums[block], castagnoli, rest[:n])
		w.size += n
		rest = rest[n:]
	}
	return w.out.Write(data)
}

// seed keeps zeros, and good bytes in the wrong place, from passing.
func seed(block int) uint32 { return uint32(block) }

// EndSection ends a section with data.
func (w *Writer) EndSection(data []byte) {
	_, _ = w.Write(data)
	w.ends = le.AppendUint64(w.ends, uint64(w.size))
}

// Close follows the last EndSection.
func (w *Writer) Close() error {
	_, _ = w.Write(le.AppendUint64(w.ends, uint64(len(w.ends)/endBytes)))
	if err := binary.Write(w.out, le, w.sums); err != nil {
		return err
	}
	return w.out.Flush()
}

// A Reader is one goroutine's view of a file. A read that meets damage gives zeros, and
// sets Err. So whatever is worked out from reads may be used only once Err is seen to be nil.
type Reader struct {
	Err error

	// size is that of all but the sums. It is read from data, unless readAt is set.
	size       int
	data, sums []byte
	readAt     func(dst []byte, offset int64) bool
	repair     func() bool
	isAsPut    Check
	starts     []int
	// windows has, for each section, the blocks that were read from it last.
	windows []window
}

// A window is a checked copy of whole blocks.
type window struct {
	start int
	bytes []byte
}

// A Check reports whether part is what was put at an offset of a file. The sums cannot tell that from
// what another file has at the same place, since they are on the disk too. So a reader that has a Check uses it instead.
type Check = func(part []byte, offset int64) bool

// Open returns a Reader of a file of so many sections. Repair is called when damage is met,
// and reports whether it has made the bytes right. It and isAsPut may be nil.
func Open(file []byte, sections int, repair func() bool, isAsPut Check) *Reader {
	size := withoutSums(len(file))
	return (&Reader{size: size, data: file[:size], sums: file[size:], repair: repair, isAsPut: isAsPut}).open(sections)
}

// OpenAt is Open for a file that is read in parts. ReadAt must give only right bytes, or report false.
func OpenAt(fileBytes int64, sections int, readAt func(dst []byte, offset int64) bool) *Reader {
	return (&Reader{size: withoutSums(int(fileBytes)), readAt: readAt}).open(sections)
}

func withoutSums(fileBytes int) int {
	blocks := (fileBytes + blockBytes + sumBytes - 1) / (blockBytes + sumBytes)
	return max(fileBytes-blocks*sumBytes, 0)
}

func (r *Reader) open(sections int) *Reader {
	r.starts, r.windows = make([]int, sections+1), make([]window, sections)
	ends, ok := r.read(&r.windows[sections-1], r.size-(sections+1)*endBytes, r.size)
	if !ok || le.Uint64(ends[sections*endBytes:]) != uint64(sections) {
		r.Err = ErrDamaged
		return r
	}
	for i := range sections {
		r.starts[i+1] = int(le.Uint64(ends[i*endBytes:]))
	}
	return r
}

// Len returns the length of a section.
func (r *Reader) Len(section int) int { return r.starts[section+1] - r.starts[section] }

// Offset returns where a byte of a section is in the file.
func (r *Reader) Offset(section, at int) int64 { return int64(r.starts[section] + at) }

// Intact reports whether a range of a section is undamaged just now. It does not set Err, and counts as a read of the section.
func (r *Reader) Intact(section, from, to int) bool {
	ok := 0 <= from && to <= r.Len(section)
	if r.readAt == nil {
		return ok && r.check(nil, r.starts[section]+from, r.starts[section]+to)
	}
	for ; ok && from < to; from += RangeBytes {
		_, ok = r.Try(section, from, min(to, from+RangeBytes))
	}
	return ok
}

// AllIntact is Intact for the whole of a file that is not read in parts.
func (r *Reader) AllIntact() bool { return r.Err == nil && r.check(nil, 0, r.size) }

// Bytes returns a range of a section, or nothing. It is valid until the next read of that section.
func (r *Reader) Bytes(section, from, to int) []byte {
	data, ok := r.Try(section, from, to)
	if !ok {
		r.Err = ErrDamaged
	}
	return data
}

// Try is Bytes for a caller that can do without the range. It does not set Err.
func (r *Reader) Try(section, from, to int) ([]byte, bool) {
	if from < 0 || to > r.Len(section) {
		return nil, false
	}
	return r.read(&r.windows[section], r.starts[section]+from, r.starts[section]+to)
}

// Item returns the i'th of the items of one size, at most 64 bytes, that make up a section.
func (r *Reader) Item(section, i, size int) []byte {
	if item := r.Bytes(section, i*size, (i+1)*size); item != nil {
		return item
	}
	return zeros[:size]
}

var zeros [64]byte

// Number returns the i'th of the 32-bit numbers that make up a section.
func (r *Reader) Number(section, i int) int { return int(le.Uint32(r.Item(section, i, 4))) }

// Copy writes a range of a section to w. It does not set Err.
func (r *Reader) Copy(w io.Writer, section, from, to int) error {
	for from < to {
		end := min(to, from+CopyBytes-(r.starts[section]+from)%blockBytes)
		data, ok := r.Try(section, from, end)
		if !ok {
			return ErrDamaged
		}
		if _, err := w.Write(data); err != nil {
			return err
		}
		from = end
	}
	return nil
}

// Shrink frees the copies.
func (r *Reader) Shrink() { clear(r.windows) }

// read returns a range of the file, and moves w there if need be.
func (r *Reader) read(w *window, from, to int) ([]byte, bool) {
	if from < 0 || from > to || to > r.size {
		return nil, false
	}
	if from < w.start || to > w.start+len(w.bytes) {
		start := from &^ (blockBytes - 1)
		size := min((to+blockBytes-1)&^(blockBytes-1), r.size) - start
		var kept []byte // A scan checks no block twice.
		if start >= w.start {
			kept = w.bytes[min(start-w.start, len(w.bytes)):]
		}
		w.start = start
		w.bytes = append(slices.Grow(w.bytes[:0], size), kept...)[:size]
		if !r.check(w.bytes[len(kept):], start+len(kept), to) {
			w.bytes = nil
			return nil, false
		}
	}
	return w.bytes[from-w.start : to-w.start], true
}

// check tests the blocks that hold a range. Unless dst is nil, it tests copies of them, which it makes there.
func (r *Reader) check(dst []byte, from, to int) bool {
	if r.readAt != nil {
		return len(dst) == 0 || r.readAt(dst, int64(from))
	}
	if r.checkOnce(dst, from, to) {
		return true
	}
	if r.repair != nil && r.repair() && r.checkOnce(dst, from, to) {
		return true
	}
	r.repair = nil
	return false
}

// checkOnce fails, too, if the file is mapped and its disk cannot be read.
func (r *Reader) checkOnce(dst []byte, from, to int) (ok bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	start := from &^ (blockBytes - 1)
	data := r.data[start:min(len(r.data), (to+blockBytes-1)&^(blockBytes-1))]
	if dst != nil {
		data = dst[:copy(dst, data)]
	}
	for part := range slices.Chunk(data, CopyBytes) {
		if !r.isRight(start, part) {
			return false
		}
		start += len(part)
	}
	return true
}

// isRight takes whole blocks, but for the file's last.
func (r *Reader) isRight(offset int, part []byte) bool {
	if r.isAsPut != nil {
		return r.isAsPut(part, int64(offset))
	}
	block := offset / blockBytes
	for data := range slices.Chunk(part, blockBytes) {
		if crc32.Update(seed(block), castagnoli, data) != le.Uint32(r.sums[block*sumBytes:]) {
			return false
		}
		block++
	}
	return true
}
