package ingest

import (
	"bytes"
	"errors"
	"io"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

// A few bytes of delta can need a base and a result of gigabytes. If those find no disk, the job is done again with
// each large blob kept compressed, in chunks. It then needs about as much disk as if the blobs had been sent whole.
// That is not the first choice, since a delta that jumps about in its base has a chunk inflated for each jump.
const (
	compactChunkBytes = 32 << 10
	// minCompactBytes is the size from which a blob is kept so.
	minCompactBytes = 4 << 20
	// compactHeapBytes is about the most that one takes of the heap.
	compactHeapBytes = 2 * scratch.HeapBytes
)

// A compactBlob is written once, in order, and then read anywhere.
type compactBlob struct {
	worker *worker
	space  *scratch.Space
	spool  *scratch.Spool
	size   int64
	// starts has the offset of each chunk in spool, and then the end of the last.
	starts []int64
	// chunk is being written, or else is the inflated one of number current. Reads counts how often one was inflated.
	chunk          []byte
	current, reads int
	compressed     bytes.Buffer
	cursor         scratch.Cursor
}

// newBody returns a buffer, and the writer that must fill it.
func (w *worker) newBody(t git.Type, size int64) (buffer, io.Writer, error) {
	if !w.compact || t != git.TypeBlob || size < minCompactBytes {
		b, err := w.alloc(int(size))
		return b, cost.Writer(w.ctx, bytes.NewBuffer(b.data[:0])), err
	}
	space := scratch.NewSpaceFor(w.ctx, w.TempDir, w.Limits.scratchBytes())
	c := &compactBlob{worker: w, space: space, spool: space.Spool(), size: size, starts: []int64{0}, chunk: make([]byte, 0, compactChunkBytes), current: -1}
	w.compactBlobs[c] = true
	err := w.meter.Reserve("compact blobs", compactHeapBytes*int64(len(w.compactBlobs)*len(w.workers)))
	return buffer{compact: c}, cost.Writer(w.ctx, c), err
}

func (c *compactBlob) close() {
	delete(c.worker.compactBlobs, c)
	c.space.Close()
}

func (c *compactBlob) chunkBytes(n int) int {
	return int(min(compactChunkBytes, c.size-int64(n)*compactChunkBytes))
}

func (c *compactBlob) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		full := c.chunkBytes(len(c.starts) - 1)
		if full <= 0 {
			return 0, io.ErrShortWrite
		}
		n := min(len(rest), full-len(c.chunk))
		c.chunk, rest = append(c.chunk, rest[:n]...), rest[n:]
		if len(c.chunk) < full {
			break
		}
		if err := pack.Deflate(c.spool, c.chunk); err != nil {
			return 0, err
		}
		c.starts = append(c.starts, c.spool.Len())
		c.chunk = c.chunk[:0]
	}
	return len(p), nil
}

func (c *compactBlob) inflate(n int) error {
	if n == c.current {
		return nil
	}
	// The blob's own size has paid for hashing it, storing it and going through it once as a base.
	const freePasses = 3
	c.reads++
	if c.reads > freePasses*len(c.starts) {
		if err := c.worker.spend(git.TypeBlob, compactChunkBytes); err != nil {
			return err
		}
	}
	c.compressed.Reset()
	if err := c.cursor.Copy(&c.compressed, c.spool, c.starts[n], c.starts[n+1]); err != nil {
		return err
	}
	c.current, c.chunk = n, c.chunk[:c.chunkBytes(n)]
	_, err := pack.Inflate(c.chunk, c.compressed.Bytes())
	return err
}

func (b buffer) size() int64 {
	if b.compact != nil {
		return b.compact.size
	}
	return int64(len(b.data))
}

func (b buffer) copyRange(w io.Writer, offset, length int64) (err error) {
	c := b.compact
	if c == nil {
		_, err = w.Write(b.data[offset : offset+length])
		return err
	}
	for end := offset + length; offset < end && err == nil; {
		if err := c.inflate(int(offset / compactChunkBytes)); err != nil {
			return err
		}
		part := c.chunk[offset%compactChunkBytes:]
		part = part[:min(int64(len(part)), end-offset)]
		offset += int64(len(part))
		_, err = w.Write(part)
	}
	return err
}

func (b buffer) copyAll(w io.Writer) error { return b.copyRange(w, 0, b.size()) }

// inflateBlob is inflate for a whole blob.
func (w *worker) inflateBlob(ref entryRef) (buffer, error) {
	if !w.compact {
		return w.inflate(ref)
	}
	h, stream := w.parse(w.entry(ref))
	body, out, err := w.newBody(git.TypeBlob, h.Size)
	if err == nil {
		_, err = pack.InflateTo(out, h.Size, stream)
	}
	return body, err
}

// patchAsStream is patch for a base or a result that may be compact.
func (w *worker) patchAsStream(ref entryRef, b *base) (body buffer, err error) {
	patcher := &pack.Patcher{BaseSize: b.body.size(), CopyBase: b.body.copyRange, Begin: func(size int64) (out io.Writer, err error) {
		if err = w.spend(b.typ, size); err == nil {
			body, out, err = w.newBody(b.typ, size)
		}
		return out, err
	}}
	h, stream := w.parse(w.entry(ref))
	if _, err = pack.InflateTo(patcher, h.Size, stream); err == nil {
		err = patcher.Close()
	}
	if errors.Is(err, pack.ErrDelta) {
		err = corruptAt(w.entry(ref).start, err)
	}
	return body, err
}
