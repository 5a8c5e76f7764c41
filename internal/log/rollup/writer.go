package rollup

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/commit"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// QuietTime is how long after a repository's last commit its rollup is written. So a burst of pushes costs one.
	QuietTime = time.Minute
	// A quiet index has the bytes of its last record, so a rollup lasts for gapPositions.
	gapPositions = 2
	// maxWaiting bounds the repositories that wait for a rollup, and writesAtOnce those that are getting one.
	maxWaiting   = 1 << 16
	writesAtOnce = 32
)

// A Writer writes the rollups of the repositories for which its server commits.
type Writer struct {
	bucket bucket.Bucket
	log    *slog.Logger
	ctx    context.Context
	stop   context.CancelFunc
	turns  *semaphore.Weighted

	mu      sync.Mutex
	waiting map[wal.Repo]*due
}

// A due is a rollup that is out of date.
type due struct {
	version    bucket.Version
	generation wal.Generation
	committed  time.Time
	timer      *time.Timer
}

// NewWriter returns a Writer, which must be closed.
func NewWriter(b bucket.Bucket, log *slog.Logger) *Writer {
	w := &Writer{bucket: b, log: log, turns: semaphore.NewWeighted(writesAtOnce), waiting: map[wal.Repo]*due{}}
	w.ctx, w.stop = context.WithCancel(context.Background())
	return w
}

// Close gives up the rollups that are due, and waits for those that are being written.
func (w *Writer) Close() {
	w.stop()
	w.mu.Lock()
	for _, d := range w.waiting {
		d.timer.Stop()
	}
	w.mu.Unlock()
	_ = w.turns.Acquire(context.Background(), writesAtOnce) // That context never ends.
}

// OnCommit is called for each swap that this server wins. It does not block.
func (w *Writer) OnCommit(repo wal.Repo, head commit.Head) {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := w.waiting[repo]
	if d == nil {
		if !outdates(head.Index) || len(w.waiting) == maxWaiting || w.ctx.Err() != nil {
			return
		}
		d = &due{timer: time.AfterFunc(QuietTime, func() { w.writeIfQuiet(repo) })}
		w.waiting[repo] = d
	}
	d.version = head.Version
	d.generation = head.Index.Generation
	d.committed = time.Now()
}

// outdates reports whether the swap that made an index calls for a new rollup. The log says nothing of the old one.
func outdates(ix *wal.Index) bool {
	if len(ix.Tail) == 0 || !isUseful(ix) {
		return false
	}
	before := ix.Position - wal.Position(ix.Tail[len(ix.Tail)-1].Entries)
	isCheckpointNew := ix.Checkpoint.Position+gapPositions > ix.Position
	return isCheckpointNew || before/gapPositions != ix.Position/gapPositions
}

func (w *Writer) writeIfQuiet(repo wal.Repo) {
	if w.turns.Acquire(w.ctx, 1) != nil {
		return
	}
	defer w.turns.Release(1)
	d, quiet := w.takeIfQuiet(repo)
	if !quiet {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, QuietTime) // Nothing else ends a swap that gets no answer.
	defer cancel()
	if err := guard.Run(func() error { return Write(ctx, w.bucket, repo, d.version, d.generation) }); err != nil {
		w.log.Debug("cannot write a rollup", "repo", repo, "error", err)
	}
}

func (w *Writer) takeIfQuiet(repo wal.Repo) (_ *due, quiet bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := w.waiting[repo]
	if left := QuietTime - time.Since(d.committed); left > 0 {
		d.timer.Reset(left)
		return nil, false
	}
	delete(w.waiting, repo)
	if len(w.waiting) == 0 {
		w.waiting = map[wal.Repo]*due{} // A map never shrinks by itself.
	}
	return d, true
}
