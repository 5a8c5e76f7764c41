package maintain

import (
	"context"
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
}

type visited struct {
	repo      wal.Repo
	collected *Report
	err       error
}

func newVisits(ctx context.Context, report *SweepReport, progress func(string)) *visits {
	v := &visits{report: report, progress: progress, ended: make(chan visited, maxVisits)}
	v.ctx, v.cancel = context.WithCancel(ctx)
	return v
}

// run begins a visit, and reports whether it soon ended with nothing collected.
func (v *visits) run(repo wal.Repo, visit func(ctx context.Context, onWait func()) (*Report, error)) (clean bool) {
	if v.running == maxVisits {
		v.count(<-v.ended)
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

func (v *visits) awaitAll() {
	for v.running > 0 {
		v.count(<-v.ended)
	}
}

func (v *visits) abandon() {
	v.cancel()
	v.awaitAll()
}
