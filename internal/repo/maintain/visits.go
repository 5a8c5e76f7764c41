package maintain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// The sweep of all repositories waits up to visitPatience to learn whether a large one needs collecting. It waits for no
	// small one and no collection, and leaves up to maxVisits running.
	visitPatience = 10 * time.Second
	maxVisits     = 128
	// The cursor waits for a visit for maxCursorLag, so that interrupted sweeps get past one that never ends.
	maxCursorLag = 10 * time.Minute
)

// visits is those of one sweep. Only the sweep's goroutine changes it, but for what has its own lock.
type visits struct {
	ctx      context.Context
	cancel   context.CancelFunc
	report   *SweepReport
	progress func(string)
	// running is in order. Last is the cursor after the last visit that began.
	running []runningVisit
	last    string
	ended   chan visited
	// collects is set whenever a visit finds that it has to collect.
	collects atomic.Bool
	// asked says that a client is waiting for the sweep.
	asked   bool
	askedAt time.Time
	waits   *queueWaits
	// heavyTurns has a value for each of the sweep's collections that lately went to the heavy lane, and is still there.
	heavyTurns chan struct{}
}

type runningVisit struct {
	repo  wal.Repo
	began time.Time
	// before is the cursor from which it would be made again.
	before string
}

type visited struct {
	repo      wal.Repo
	collected *Report
	err       error
}

func newVisits(ctx context.Context, report *SweepReport, asked bool, cursor string, progress func(string)) *visits {
	v := &visits{
		report: report, progress: progress, ended: make(chan visited, maxVisits), asked: asked, askedAt: time.Now(),
		waits: newQueueWaits(), heavyTurns: make(chan struct{}, heavySlots), last: cursor,
	}
	v.ctx, v.cancel = context.WithCancel(ctx)
	return v
}

// run begins a visit, which calls collects before it does.
func (v *visits) run(inv inventory, visit func(ctx context.Context, collects func()) (*Report, error)) {
	if len(v.running) == maxVisits {
		v.awaitOne()
	}
	v.running = append(v.running, runningVisit{inv.repo, time.Now(), v.last})
	v.last = inv.repo.DataPrefix() + pastGenerations
	known := make(chan struct{})
	decided := sync.OnceFunc(func() { close(known) })
	go func() {
		defer decided()
		collected, err := visit(v.ctx, func() {
			v.collects.Store(true)
			decided()
		})
		v.ended <- visited{inv.repo, collected, err}
	}()
	if !inv.mayBeSmall() {
		select {
		case <-known:
		case <-time.After(visitPatience):
		}
	}
}

// cursor returns where the next sweep would resume.
func (v *visits) cursor() string {
	for len(v.ended) > 0 {
		v.awaitOne()
	}
	for _, r := range v.running {
		if time.Since(r.began) < maxCursorLag {
			return r.before
		}
	}
	return v.last
}

// inTurn keeps the sweep from filling the heavy lane's queue, in which requests and upkeep wait too. A turn ends with fn, or after visitPatience.
func (v *visits) inTurn(ctx context.Context, fn func() error) error {
	cost.Of(ctx).Pause()
	select {
	case v.heavyTurns <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	end := sync.OnceFunc(func() { <-v.heavyTurns })
	defer end()
	defer time.AfterFunc(visitPatience, end).Stop()
	return fn()
}

func (v *visits) count(ended visited) {
	i := slices.IndexFunc(v.running, func(r runningVisit) bool { return r.repo == ended.repo })
	v.running = slices.Delete(v.running, i, i+1)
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
	for len(v.running) > 0 {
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
