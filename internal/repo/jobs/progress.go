package jobs

import (
	"context"
	"fmt"
	"slices"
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
	// tallies are those of the step under way.
	tallies []*tally
}

// A tally counts one kind of item, for all of a step's goroutines.
type tally struct {
	what string
	done atomic.Int64
	// told is the count in the last line.
	total, told int64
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

// Remind is for a long loop that waits, and so does not report to its meter.
func (j *Job) Remind() { j.progress.remind() }

// remind keeps a long step from being silent.
func (p *progress) remind() {
	if p.tell == nil || !p.mu.TryLock() {
		return
	}
	defer p.mu.Unlock()
	if p.ended || p.last.IsZero() || time.Since(p.last) < progressGap {
		return
	}
	line := fmt.Sprintf("  %v so far", time.Since(p.began).Round(time.Second))
	for _, t := range p.tallies {
		switch done := t.done.Load(); {
		case done == t.told || done == t.total:
		case t.total == 0:
			line += fmt.Sprintf("; %d %s", done, t.what)
			t.told = done
		default:
			line += fmt.Sprintf("; %d of %d %s", done, t.total, t.what)
			t.told = done
		}
	}
	p.tell(line)
	p.last = time.Now()
}

func (p *progress) forgetTallies() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tallies = nil
}

// end silences any context that outlives the job.
func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = true
}

// during returns a context whose meter calls remind. Every long loop reports to its meter, so none has to do more.
func (p *progress) during(ctx context.Context) context.Context {
	if p.tell == nil {
		return ctx
	}
	meter := cost.Of(ctx)
	if outer, nested := meter.(*reminder); nested {
		meter = outer.Meter
	}
	return cost.With(ctx, &reminder{Meter: meter, progress: p})
}

type reminder struct {
	cost.Meter
	progress *progress
	checks   atomic.Int64
}

// Tally implements [cost.Tallier].
func (r *reminder) Tally(what string, total int) *atomic.Int64 {
	p := r.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.IndexFunc(p.tallies, func(t *tally) bool { return t.what == what })
	if i < 0 {
		i = len(p.tallies)
		p.tallies = append(p.tallies, &tally{what: what})
	}
	p.tallies[i].total += int64(total)
	return &p.tallies[i].done
}

func (r *reminder) Work(bytes int64) error {
	if r.checks.Add(1)%checksPerLook == 0 {
		r.progress.remind()
	}
	return r.Meter.Work(bytes)
}
