package jobs

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/internal/base/cost"
)

const (
	// progressGap is how often a long step says how far it has come.
	progressGap = 5 * time.Second
	// The clock is read once in checksPerLook calls of [cost.Check].
	checksPerLook = 256
)

// progress gives lines to whoever asked for a job.
type progress struct {
	// tell may be nil.
	tell func(string)

	// mu is held while tell is called. Began is the time of the last line that a step gave, and last that of any.
	mu          sync.Mutex
	began, last time.Time
	ended       bool
}

// parts counts those of some parallel work.
type parts struct {
	done atomic.Int64
	all  int
}

// Progressf tells whoever asked for the job how far it has come.
func (j *Job) Progressf(format string, args ...any) {
	p := &j.progress
	if p.tell == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tell(fmt.Sprintf(format, args...))
	p.began = time.Now()
	p.last = p.began
}

// remind keeps a long step from being silent.
func (p *progress) remind(count *parts) {
	if p.tell == nil || !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	if p.ended || p.last.IsZero() || time.Since(p.last) < progressGap {
		return
	}
	line := fmt.Sprintf("  %v so far", time.Since(p.began).Round(time.Second))
	if count.all > 1 {
		line += fmt.Sprintf(", and %d of %d parts", count.done.Load(), count.all)
	}
	p.tell(line)
	p.last = time.Now()
}

// end silences any context that outlives the job.
func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = true
}

// during returns a context whose meter calls remind. Every long loop reports to its meter, so none has to do more.
func (p *progress) during(ctx context.Context, count *parts) context.Context {
	if p.tell == nil {
		return ctx
	}
	meter := cost.Of(ctx)
	if outer, nested := meter.(*reminder); nested {
		meter = outer.Meter
	}
	return cost.With(ctx, &reminder{Meter: meter, progress: p, count: count})
}

type reminder struct {
	cost.Meter
	progress *progress
	count    *parts
	checks   atomic.Int64
}

func (r *reminder) Work(bytes int64) error {
	if r.checks.Add(1)%checksPerLook == 0 {
		r.progress.remind(r.count)
	}
	return r.Meter.Work(bytes)
}
