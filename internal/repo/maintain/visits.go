package maintain

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/log/wal"
)

const (
	// A sweep has up to visitsPerServer running for each server, and maxVisits in all.
	visitsPerServer = 128
	maxVisits       = 1024
	// The cursor waits for a visit for maxCursorLag, so that interrupted sweeps get past one that never ends.
	maxCursorLag = 10 * time.Minute
)

// visits is those of one sweep. Only the sweep's goroutine changes it.
type visits struct {
	ctx      context.Context
	cancel   context.CancelFunc
	report   *SweepReport
	progress func(string)
	// running is in order. Last is the cursor after the last visit that began.
	running []runningVisit
	last    string
	ended   chan visited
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

func newVisits(ctx context.Context, report *SweepReport, servers int, cursor string, progress func(string)) *visits {
	v := &visits{report: report, progress: progress, ended: make(chan visited, min(servers*visitsPerServer, maxVisits)), last: cursor}
	v.ctx, v.cancel = context.WithCancel(ctx)
	return v
}

// run begins a visit, once there is room for it.
func (v *visits) run(repo wal.Repo, visit func(context.Context) (*Report, error)) {
	if len(v.running) == cap(v.ended) {
		v.awaitOne()
	}
	v.running = append(v.running, runningVisit{repo, time.Now(), v.last})
	v.last = repo.DataPrefix() + pastGenerations
	go func() {
		var collected *Report
		err := guard.Run(func() (err error) {
			collected, err = visit(v.ctx)
			return err
		})
		v.ended <- visited{repo, collected, err}
	}()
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

func (v *visits) awaitOne() {
	ended := <-v.ended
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

func (v *visits) awaitAll() {
	for len(v.running) > 0 {
		v.awaitOne()
	}
}

func (v *visits) abandon() {
	v.cancel()
	v.awaitAll()
}
