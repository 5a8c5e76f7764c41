package ingest

import (
	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// Each push gets one worker and a little heap. Beyond that it borrows from budgets
// that the whole process shares. No push waits for them: one that finds none left
// runs on one core, with its large buffers in mapped files. So a huge push can slow
// another but never block it, and a push that is still being uploaded uses neither.
const (
	// ownHeapBytes is what each worker may use without borrowing.
	ownHeapBytes    = 1 << 20
	sharedHeapBytes = 48 << 20
)

var (
	sharedHeap = semaphore.NewWeighted(sharedHeapBytes)
	// sharedWorkers is the workers that pushes have beyond their first.
	sharedWorkers = semaphore.NewWeighted(maxWorkers - 1)
)

// LimitMemory lowers the heap that pushes may borrow. A program calls it once, before any push.
func LimitMemory(bytes int64) { sharedHeap = semaphore.NewWeighted(min(bytes, sharedHeapBytes)) }

// borrowToKeep reports whether an entry is a whole blob that may stay on the heap once it has been
// scanned. It is then inflated once, where as a stream it would be inflated twice, at half the speed.
func (j *job) borrowToKeep(h pack.Header) bool {
	if h.Kind != pack.Kind(git.TypeBlob) || j.keptBytes+h.Size > workerHeapBytes || !sharedHeap.TryAcquire(h.Size) {
		return false
	}
	j.keptBytes += h.Size
	return true
}

func (j *job) releaseKept() { sharedHeap.Release(j.keptBytes) }

// startWorkers gives the push up to n workers, and one in any case.
func (r *resolver) startWorkers(n int) {
	r.workers = append(r.workers, newWorker(r, 0))
	for len(r.workers) < n && sharedWorkers.TryAcquire(1) {
		r.workers = append(r.workers, newWorker(r, len(r.workers)))
	}
	r.meter.Widen(len(r.workers))
}

// releaseWorkers returns what the workers have borrowed. Their spools stay readable.
func (r *resolver) releaseWorkers() {
	r.meter.Widen(1)
	sharedWorkers.Release(int64(len(r.workers) - 1))
	for _, w := range r.workers {
		sharedHeap.Release(int64(w.borrowedBytes))
		w.freeBuffers = nil
		for c := range w.compactBlobs {
			c.close()
		}
	}
}

// reserveHeap reports whether the worker may use size more bytes of heap, and
// borrows from sharedHeap if that is needed.
func (w *worker) reserveHeap(size int) bool {
	total := w.heapBytes + size
	lacks := total - ownHeapBytes - w.borrowedBytes
	if lacks <= 0 {
		return true
	}
	if total > workerHeapBytes || !sharedHeap.TryAcquire(int64(lacks)) {
		return false
	}
	w.borrowedBytes += lacks
	return true
}
