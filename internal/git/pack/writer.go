package pack

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/scratch"
)

// A Writer writes one stored pack as a stream. It needs up to 100 bytes of scratch
// space for each object. After any error the output is useless.
//
// Its methods describe an object by the ID, Type, Level, Extent, Weight and Size of an
// Object, and ignore the other fields unless they say otherwise.
type Writer struct {
	space  *scratch.Space
	count  int
	hash   git.Hash
	buffer *bufio.Writer
	blocks blockHasher
	out    sink
	ids    *scratch.IDs
	rows   []byte
	header [48]byte
}

// A sink counts and sums what passes through it, and remembers a failure.
type sink struct {
	w    io.Writer
	sha  hash.Hash // may be nil
	size int64
	crc  uint32
	err  error
}

func (s *sink) Write(p []byte) (int, error) {
	s.put(p)
	return len(p), s.err
}

func (s *sink) put(p []byte) {
	if s.err != nil {
		return
	}
	if s.sha != nil {
		s.sha.Write(p)
		s.crc = checksum(s.crc, p)
	}
	s.size += int64(len(p))
	_, s.err = s.w.Write(p)
}

var buffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 2*chunkBytes) }}

// NewWriter starts a pack of exactly count distinct objects, which have the hash of the first.
// With a nil space it works on the heap.
func NewWriter(out io.Writer, count int, space *scratch.Space) (*Writer, error) {
	if count > MaxObjects {
		return nil, fmt.Errorf("%d objects are too many for one pack", count)
	}
	w := &Writer{space: space, count: count}
	var err error
	if w.ids, err = scratch.NewIDs(space, count); err != nil {
		return nil, err
	}
	w.buffer = buffers.Get().(*bufio.Writer)
	w.blocks = blockHasher{to: out, hash: sha256.New()}
	w.buffer.Reset(&w.blocks)
	if count == 0 {
		return w, w.begin(git.SHA1)
	}
	return w, nil
}

func (w *Writer) begin(h git.Hash) (err error) {
	w.hash = h
	w.out = sink{w: w.buffer, sha: h.New()}
	w.out.put(AppendPackHeader(w.header[:0], w.count))
	w.rows, err = scratch.Make[byte](w.space, w.count*rowBytes(h)+offsetBytes)
	return err
}

func (w *Writer) row(n int) []byte { return w.rows[n*rowBytes(w.hash):] }

func (w *Writer) depthAt(n int) int { return int(afterID(w.hash, w.row(n))[rowForm] >> 2) }

// Depth returns the depth of id, if it has been added.
func (w *Writer) Depth(id git.ID) (depth int, ok bool) {
	n, ok := w.ids.Find(id)
	if !ok {
		return 0, false
	}
	return w.depthAt(n), true
}

// Add compresses body and stores it whole. It does not need o.Size.
func (w *Writer) Add(o Object, body []byte) error {
	o.Size = int64(len(body))
	return w.add(o, 0, Header{Kind: Kind(o.Type), Size: o.Size}, func() error { return Deflate(&w.out, body) })
}

// AddCompressed stores o whole, from a zlib stream that inflates to size bytes.
func (w *Writer) AddCompressed(o Object, size int64, stream []byte) error {
	return w.AddCompressedFrom(o, size, streamOf(stream))
}

// AddCompressedFrom is AddCompressed for a stream that a function writes.
func (w *Writer) AddCompressedFrom(o Object, size int64, stream func(io.Writer) error) error {
	o.Size = size
	return w.addStream(o, 0, Header{Kind: Kind(o.Type), Size: size}, stream)
}

// AddDelta stores o as a delta, from a zlib stream that inflates to size bytes.
// The base is the object base.ID of this pack if that has been added, and is no
// deeper than base.Depth. Otherwise the caller guarantees that a pack before this
// one holds it. Neither may exceed MaxDeltaBytes.
func (w *Writer) AddDelta(o, base Object, size int64, stream []byte) error {
	return w.AddDeltaFrom(o, base, size, streamOf(stream))
}

// AddDeltaFrom is AddDelta for a stream that a function writes.
func (w *Writer) AddDeltaFrom(o, base Object, size int64, stream func(io.Writer) error) error {
	h := Header{Kind: KindRefDelta, Size: size, BaseID: base.ID}
	if n, ok := w.ids.Find(base.ID); ok {
		if depth := w.depthAt(n); depth <= base.Depth {
			h.Kind, h.BaseDistance, base.Depth = KindOffsetDelta, w.out.size-getOffset(w.row(n)), depth
		}
	}
	if base.Depth >= MaxDepth || o.Size > MaxDeltaBytes {
		return fmt.Errorf("%v is too deep or too large to be a delta", o.ID)
	}
	return w.addStream(o, base.Depth+1, h, stream)
}

// Copy stores o, a form found in source. A delta's bytes are copied if its base has been
// added or is in before, the packs that will precede this one. Otherwise the object is stored whole.
func (w *Writer) Copy(o Object, source, before *Set) error {
	e, err := source.Entry(o)
	if err != nil {
		return err
	}
	if e.Raw == nil {
		return w.add(o, 0, e.Header, func() error {
			data, err := largeEntry{source, e}.data()
			if err == nil {
				_, err = data.WriteTo(&w.out)
			}
			return err
		})
	}
	if !e.IsDelta() {
		return cmp.Or(w.AddCompressed(o, e.Size, e.Data), o.recheck(e))
	}
	depth, ok := w.Depth(e.BaseID)
	base := Object{ID: e.BaseID, Depth: depth}
	if !ok {
		if base, ok, err = before.First(base.ID); err != nil {
			return err
		}
	}
	if ok && base.Depth < MaxDepth {
		return cmp.Or(w.AddDelta(o, base, e.Size, e.Data), o.recheck(e))
	}
	body, err := source.Body(o)
	if err != nil {
		return err
	}
	return w.Add(o, body)
}

// Keep is Copy for a caller who guarantees that a delta's base has been added, or is in a pack
// before this one. It rebuilds nothing, so a chain may get longer than its depths say.
func (w *Writer) Keep(o Object, source *Set) error {
	if o.Depth == 0 {
		return w.Copy(o, source, nil)
	}
	e, err := source.Entry(o)
	if err != nil {
		return err
	}
	if !e.IsDelta() { // It had to be found again.
		return w.Copy(o, source, nil)
	}
	h, depth := Header{Kind: KindRefDelta, Size: e.Size, BaseID: e.BaseID}, o.Depth
	if n, ok := w.ids.Find(e.BaseID); ok {
		h.Kind = KindOffsetDelta
		h.BaseDistance = w.out.size - getOffset(w.row(n))
		depth = min(w.depthAt(n)+1, MaxDepth)
	}
	return cmp.Or(w.addStream(o, depth, h, streamOf(e.Data)), o.recheck(e))
}

// recheck follows each copy of an entry. The copy gets a new checksum, which would
// hide damage that came after the entry was first checked.
func (o Object) recheck(e Entry) error {
	if checksum(0, e.Raw) != e.crc {
		return o.corrupt()
	}
	return nil
}

func streamOf(data []byte) func(io.Writer) error {
	return func(out io.Writer) error {
		_, err := out.Write(data)
		return err
	}
}

func (w *Writer) addStream(o Object, depth int, h Header, stream func(io.Writer) error) error {
	return w.add(o, depth, h, func() error { return stream(&w.out) })
}

func (w *Writer) add(o Object, depth int, h Header, writeStream func() error) error {
	if w.ids.Len() == w.count {
		return fmt.Errorf("more than the %d objects declared", w.count)
	}
	if o.Size > MaxObjectBytes {
		return fmt.Errorf("%v is too large to store", o.ID)
	}
	if w.ids.Len() == 0 {
		if err := w.begin(o.ID.Hash()); err != nil {
			return err
		}
	}
	if err := w.hash.Admit(o.ID, h.BaseID); err != nil {
		return err
	}
	n, added := w.ids.Add(o.ID)
	if !added {
		return fmt.Errorf("%v added twice", o.ID)
	}
	row := w.row(n)
	putOffset(row[rowOffset:], w.out.size)
	copy(row[rowID:], o.ID.Bytes())
	row = afterID(w.hash, row)
	row[rowForm] = byte(depth)<<2 | byte(o.Type-1)
	if o.Type == git.TypeCommit {
		le.PutUint32(row[rowMeasure:], o.Level)
	} else {
		le.PutUint32(row[rowMeasure:], uint32(o.Size))
	}
	putTreeMeasures(row[rowExtent:], o.Extent, o.Weight)
	w.out.crc = 0
	w.out.put(h.Append(w.header[:0]))
	err := writeStream()
	le.PutUint32(row[rowEntryCRC:], w.out.crc)
	return err
}

// Close writes the trailer and the index. It must be called at most once.
func (w *Writer) Close() error {
	if w.ids.Len() != w.count {
		return fmt.Errorf("%d objects added of %d declared", w.ids.Len(), w.count)
	}
	if w.out.size+int64(w.hash.Size()) > MaxPackBytes {
		return errors.New("pack is too large")
	}
	putOffset(w.row(w.count), w.out.size)
	trailer := w.out.sha.Sum(w.header[:0])
	w.out.sha = nil
	w.out.put(trailer)
	if err := w.writeIndex(le.Uint64(trailer)); err != nil {
		return err
	}
	err := w.buffer.Flush()
	w.buffer.Reset(nil)
	buffers.Put(w.buffer)
	return err
}

func (w *Writer) writeIndex(salt uint64) error {
	packBytes := w.out.size
	l := layoutOf(w.hash, packBytes, w.count, 0)
	padded, err := scratch.Make[byte](w.space, int(l.sumsStart-l.rowsEnd))
	if err != nil {
		return err
	}
	buckets := padded[l.bucketsStart-l.rowsEnd : l.filterStart-l.rowsEnd]
	t := newTable(padded[l.filterStart-l.rowsEnd:], l, salt, w.count)
	for n := range w.count {
		row := w.row(n)
		le.PutUint32(row[rowCRC:], rowChecksum(w.hash, n, row))
		if t.buckets > 0 {
			t.insert(buckets, w.ids.At(n), n)
		}
	}
	t.seal(buckets)

	footer := w.header[:footerBytes]
	le.PutUint64(footer[footerLengths:], uint64(packBytes))
	le.PutUint64(footer[footerSalt:], salt)
	le.PutUint32(footer[footerCount:], uint32(w.count))
	copy(footer[footerVersion:], [...]string{git.SHA1: version, git.SHA256: wideVersion}[w.hash])
	le.PutUint32(footer[footerCRC:], checksum(0, footer[:footerCRC]))
	w.out.put(w.rows)
	w.out.put(padded)
	if l.footerStart > l.sumsStart && w.out.err == nil {
		w.out.err = w.buffer.Flush()
		w.blocks.endBlock()
		w.buffer.Reset(w.blocks.to)
		w.out.put(w.blocks.sums)
	}
	w.out.put(footer)
	return w.out.err
}
