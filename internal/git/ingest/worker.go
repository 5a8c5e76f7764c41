package ingest

import (
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
)

const (
	// workerHeapBytes bounds the buffers that a worker has in use on the heap.
	// Further ones are mapped files.
	workerHeapBytes = 16 << 20
	// A worker keeps maxFreeBuffers released buffers of up to maxFreeBufferBytes.
	maxFreeBuffers     = 8
	maxFreeBufferBytes = 512 << 10
)

// A worker resolves trees of deltas, one at a time.
type worker struct {
	*resolver
	number uint8
	hasher *git.Hasher
	// spool collects what the later steps need to know about the worker's entries.
	spool *scratch.Spool

	// heapBytes counts the buffers in use. Beyond ownHeapBytes it is borrowed.
	heapBytes, borrowedBytes int
	freeBuffers              [][]byte
	buf                      [git.MaxIDBytes + afterLinkIDBytes]byte
	// compactBlobs is those that are open.
	compactBlobs map[*compactBlob]bool
}

func newWorker(r *resolver, number int) *worker {
	w := &worker{resolver: r, number: uint8(number), spool: r.space.Spool()}
	w.hasher = git.NewHasher(r.Hash)
	if r.compact {
		w.compactBlobs = map[*compactBlob]bool{}
	}
	w.spool.Grow(2 * r.linkBytes() * len(r.entries))
	return w
}

// A buffer is the body of an object or a delta.
type buffer struct {
	data []byte
	// counted is set if data counts towards worker.heapBytes, and unmap if it
	// is a file. With neither, data belongs to someone else.
	counted bool
	unmap   func()
	// compact, unless nil, stands for data.
	compact *compactBlob
}

func (w *worker) alloc(size int) (buffer, error) {
	if !w.reserveHeap(size) {
		if size >= minCompactBytes {
			w.mappedLarge.Store(true)
		}
		data, unmap, err := w.space.Map(size)
		return buffer{data: data, unmap: unmap}, err
	}
	w.heapBytes += size
	for i, free := range w.freeBuffers {
		if size <= cap(free) && cap(free) <= 4*size+maxKeptBytes {
			last := len(w.freeBuffers) - 1
			w.freeBuffers[i], w.freeBuffers = w.freeBuffers[last], w.freeBuffers[:last]
			return buffer{data: free[:size], counted: true}, nil
		}
	}
	return buffer{data: append([]byte(nil), make([]byte, size)...), counted: true}, nil
}

func (w *worker) release(b buffer) {
	if b.unmap != nil {
		b.unmap()
	}
	if b.compact != nil {
		b.compact.close()
	}
	if !b.counted {
		return
	}
	w.heapBytes -= len(b.data)
	// The bodies of a small push may be in the cache, and cannot be reused.
	if w.isSmall() || len(b.data) > maxFreeBufferBytes || !w.reserveHeap(maxFreeBuffers*cap(b.data)) {
		return
	}
	if len(w.freeBuffers) == maxFreeBuffers {
		w.freeBuffers = append(w.freeBuffers[:0], w.freeBuffers[1:]...)
	}
	w.freeBuffers = append(w.freeBuffers, b.data)
}

// inflate returns the data of an entry: a body or a delta.
func (w *worker) inflate(ref entryRef) (buffer, error) {
	if w.isKept(ref) {
		return buffer{data: w.inflated[ref-1]}, nil
	}
	h, stream := w.parse(w.entry(ref))
	b, err := w.alloc(int(h.Size))
	if err == nil {
		_, err = pack.Inflate(b.data, stream)
	}
	return b, err
}

func (w *worker) readStored(o pack.Object) (buffer, error) {
	if w.reserveHeap(int(o.Size)) {
		data, err := w.stored.Body(o)
		return buffer{data: data}, err
	}
	b, out, err := w.newBody(o.Type, o.Size)
	if err == nil {
		err = w.stored.Stream(out, o)
	}
	return b, err
}
