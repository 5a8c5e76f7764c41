package maintain

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kedge.dev/kedge/internal/log/wal"
)

const (
	// The sweep of all repositories goes on to the next after visitPatience, and leaves up to maxVisits running.
	visitPatience = 10 * time.Second
	maxVisits     = 64
)

// visits is those of one sweep. Only the sweep's goroutine uses it.
type visits struct {
	ctx      context.Context
	cancel   context.CancelFunc
	report   *SweepReport
	progress func(string)
	running  int
	ended    chan visited
	// asked says that a client is waiting for the sweep.
	asked bool
	waits *queueWaits
}

type visited struct {
	repo      wal.Repo
	collected *Report
	err       error
}

func newVisits(ctx context.Context, report *SweepReport, asked bool, progress func(string)) *visits {
	v := &visits{report: report, progress: progress, ended: make(chan visited, maxVisits), asked: asked, waits: newQueueWaits()}
	v.ctx, v.cancel = context.WithCancel(ctx)
	return v
}

// run begins a visit, and reports whether it soon ended with nothing collected.
func (v *visits) run(repo wal.Repo, visit func(ctx context.Context, onWait func()) (*Report, error)) (clean bool) {
	if v.running == maxVisits {
		v.awaitOne()
	}
	v.running++
	waits := make(chan struct{})
	go func() {
		collected, err := visit(v.ctx, sync.OnceFunc(func() { close(waits) }))
		v.ended <- visited{repo, collected, err}
	}()
	for patience := time.After(visitPatience); ; {
		select {
		case ended := <-v.ended:
			v.count(ended)
			if ended.repo == repo {
				return ended.collected == nil
			}
		case <-waits:
			return false
		case <-patience:
			return false
		}
	}
}

func (v *visits) count(ended visited) {
	v.running--
	switch {
	case ended.collected != nil:
		v.report.Collected++
		v.report.DeletedBytes += ended.collected.DeletedBytes
	case ended.err != nil && v.ctx.Err() == nil:
		v.report.Failed++
		v.progress(fmt.Sprintf("Skipping %s: %v", ended.repo, ended.err))
	}
}

// awaitOne gives up the visits that are queued, if the sweep was asked for and none of them has a turn for a while.
func (v *visits) awaitOne() {
	for {
		select {
		case ended := <-v.ended:
			v.count(ended)
			return
		case <-time.After(maxQueueWait):
			if v.asked {
				v.waits.giveUpIfAllWait()
			}
		}
	}
}

func (v *visits) awaitAll() {
	for v.running > 0 {
		v.awaitOne()
	}
}

func (v *visits) abandon() {
	v.cancel()
	v.awaitAll()
}

// queueWaits knows which of a sweep's collections are waiting for a slot, and how many have one.
type queueWaits struct {
	mu      sync.Mutex
	waiting map[context.Context]context.CancelCauseFunc
	begun   int
}

func newQueueWaits() *queueWaits {
	return &queueWaits{waiting: map[context.Context]context.CancelCauseFunc{}}
}

// run calls work, which calls begin once it has a slot.
func (q *queueWaits) run(ctx context.Context, work func(_ context.Context, begin func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	locked := func(f func()) {
		q.mu.Lock()
		defer q.mu.Unlock()
		f()
	}
	locked(func() { q.waiting[ctx] = cancel })
	end := func() { delete(q.waiting, ctx) }
	err := work(ctx, func() {
		locked(func() {
			delete(q.waiting, ctx)
			q.begun++
		})
		end = func() { q.begun-- }
	})
	locked(end)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrQueued) {
		return fmt.Errorf("%w; to wait for its turn, run kedge repo gc on it", cause)
	}
	return err
}

func (q *queueWaits) giveUpIfAllWait() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.begun == 0 {
		for _, cancel := range q.waiting {
			cancel(ErrQueued)
		}
	}
}
