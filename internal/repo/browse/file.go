package browse

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"

	"kedge.dev/kedge/internal/base/cost"
)

// ErrOutOfRange means that a range begins beyond the end of its file. Errors that wrap it are fit to show to a client.
var ErrOutOfRange = errors.New("the range is beyond the file's end")

// ErrEnough ends a copy that has passed the part which is wanted.
var ErrEnough = errors.New("the rest is not wanted")

// Lines is a range of lines, counted from 1, with both its ends. The zero one is a whole file, even an empty one.
type Lines struct{ First, Last int }

// ParseLines reads "7", "7-9" or "7-". The last line need not exist.
func ParseLines(text string) (_ Lines, ok bool) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, errFirst := strconv.ParseUint(from, 10, 31)
	last, errLast := strconv.ParseUint(cmp.Or(to, strconv.Itoa(math.MaxInt32)), 10, 31)
	return Lines{int(first), int(last)}, errFirst == nil && errLast == nil && first >= 1 && first <= last
}

// check is given the number of a file's lines.
func (l Lines) check(count int) error {
	if l.First > count {
		return fmt.Errorf("%w: it has %d lines", ErrOutOfRange, count)
	}
	return nil
}

// A File is content of any size. To write it, or a part, needs no memory in proportion.
type File struct {
	Size int64
	// Hash names the content.
	Hash string

	r *Repository
	// copyFrom writes from an offset to the end.
	copyFrom func(w io.Writer, offset int64) error
}

// OpenFile returns a file as it is stored.
func OpenFile(r *Repository, e Entry) (File, error) {
	o, err := r.blob(e)
	return File{e.Size, e.ID.String(), r, func(w io.Writer, offset int64) error {
		return r.Objects().Stream(cost.Writer(r.ctx, &byteWindow{w, offset, e.Size - offset}), o)
	}}, err
}

// WriteBytes writes some bytes, which the file must have.
func (f File) WriteBytes(w io.Writer, offset, length int64) error {
	out := &heldTail{to: output{f.r, w}}
	return out.end(unlessEnough(f.copyFrom(&byteWindow{out, 0, length}, offset)))
}

// WriteLines writes some lines, with their newlines.
func (f File) WriteLines(w io.Writer, lines Lines) error {
	out := &heldTail{to: output{f.r, w}}
	window := &lineWindow{to: out, Lines: lines}
	err := unlessEnough(f.copyFrom(cost.Writer(f.r.ctx, window), 0))
	return out.end(cmp.Or(err, lines.check(window.begun)))
}

// heldTailBytes is the longest answer that begins only once it has been checked.
const heldTailBytes = 4 << 10

// A heldTail keeps back the last bytes of an answer. Damage can show after a part has been written, which must then not pass for whole.
type heldTail struct {
	to   io.Writer
	held []byte
}

func (w *heldTail) Write(p []byte) (int, error) {
	if len(w.held)+len(p) > heldTailBytes {
		if err := w.end(nil); err != nil {
			return 0, err
		}
	}
	sent := max(0, len(p)-heldTailBytes)
	w.held = append(w.held, p[sent:]...)
	_, err := writePart(w.to, p[:sent], 0, sent)
	return len(p), err
}

// end writes what is held, unless there has been an error.
func (w *heldTail) end(err error) error {
	if err == nil {
		_, err = writePart(w.to, w.held, 0, len(w.held))
	}
	w.held = w.held[:0]
	return err
}

func unlessEnough(err error) error {
	if errors.Is(err, ErrEnough) {
		return nil
	}
	return err
}

// A byteWindow skips some bytes, and passes on the next few.
type byteWindow struct {
	to         io.Writer
	skip, left int64
}

func (w *byteWindow) Write(p []byte) (int, error) {
	start := min(w.skip, int64(len(p)))
	end := start + min(w.left, int64(len(p))-start)
	w.skip -= start
	w.left -= end - start
	return writePart(w.to, p, int(start), int(end))
}

// A lineWindow passes on some lines.
type lineWindow struct {
	to io.Writer
	Lines
	// These count the lines so far.
	begun, ended int
}

func (w *lineWindow) Write(p []byte) (int, error) {
	start := w.pass(p, w.First-1)
	return writePart(w.to, p, start, start+w.pass(p[start:], w.Last))
}

// pass counts lines until a given one has ended, and returns how many bytes that took.
func (w *lineWindow) pass(p []byte, last int) (length int) {
	for line := range bytes.Lines(p) {
		if w.ended >= last {
			break
		}
		length += len(line)
		w.begun = w.ended + 1
		if line[len(line)-1] == '\n' {
			w.ended++
		}
	}
	return length
}

// writePart never writes nothing, since that would begin an answer which may yet be an error.
func writePart(w io.Writer, p []byte, start, end int) (_ int, err error) {
	if start < end {
		_, err = w.Write(p[start:end])
	}
	if err == nil && end < len(p) {
		err = ErrEnough
	}
	return end, err
}
