package ingest

import "golang.org/x/sync/semaphore"

// Cores and heap belong to the process, so what pushes may take of them beyond a
// little each is bounded for the process. Nobody waits for either: a push that
// finds none left runs on one core, with its large buffers in mapped files. So a
// huge push can slow another but never stop it, and a push that is still being
// uploaded holds nothing at all.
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

// hire gives the job up to n workers, and one in any case.
func (j *job) hire(n int) {
	for len(j.workers) == 0 || len(j.workers) < n && sharedWorkers.TryAcquire(1) {
		j.workers = append(j.workers, newWorker(j, len(j.workers)))
	}
}

// dismiss gives back all that the workers have borrowed. Their notes stay.
func (j *job) dismiss() {
	sharedWorkers.Release(int64(len(j.workers) - 1))
	for _, w := range j.workers {
		sharedHeap.Release(int64(w.borrowedBytes))
		w.spares = nil
	}
}

// mayHold reports whether the worker may have size more bytes on the heap.
func (w *worker) mayHold(size int) bool {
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
