package maintain

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/cluster"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// orderCall has an order for its body.
const orderCall = "upkeep"

// A fold that searches may take coldRounds before its server is replaced. The next one's cache would be colder still.
const coldRounds = 3

// An order is what a repository's committer tells its primary, which is often the same server.
// Unless it says otherwise, it asks for a round.
type order struct {
	Repo wal.Repo
	// Fast says that the log takes fastEntries a second.
	Fast bool
	// Quiet says that the pushes have stopped.
	Quiet bool
	// Stop says that the sender no longer commits, or has chosen another primary.
	Stop bool
}

// A primary is a server's background jobs on one repository, and lasts as long as they do. Each job queues those that follow from it:
//
//	round → fold → snapshot
//	             → collect → sweep
//	             → merge → merge ... → derive
//	quiet → fold → graph → merge → merge ... → close the generation → derive, sweep
type primary struct {
	*Service
	repo wal.Repo
	ctx  context.Context
	stop context.CancelFunc

	// The rest is guarded by Service.mu. Last is the latest order, and orders counts them.
	last   order
	from   cluster.Member
	orders int
	// queued has the jobs that have not begun. Jobs counts those and the running ones.
	queued map[queuedKey]*queuedJob
	jobs   int
	// folding has when each fold was queued that has not ended.
	folding map[*queuedJob]time.Time
	// mergeFailed keeps a merge from being tried again before the next order.
	mergeFailed bool
	// graphed needs no lock. It is done before the first quiet merge, and not between them, which would cost the square of their number.
	graphed sync.Once
	line    *rewrite.Line
}

type queuedKey struct {
	task  jobs.Task
	quiet bool
}

type queuedJob struct {
	// err is set before done is closed.
	done chan struct{}
	err  error
}

// answerOrder is the handler of an orderCall.
func (s *Service) answerOrder(ctx context.Context, from cluster.Member, body []byte) ([]byte, error) {
	var o order
	if err := json.Unmarshal(body, &o); err != nil {
		return nil, err
	}
	return nil, s.obey(ctx, from, o, urgentGap)
}

// obey starts what an order asks for, and waits a while for its fold. It fails if this server is no good as a primary.
func (s *Service) obey(ctx context.Context, from cluster.Member, o order, patience time.Duration) error {
	fold, err := s.begin(from, o)
	if fold == nil || err != nil {
		return err
	}
	select {
	case <-fold.done:
		if !errors.Is(fold.err, errOvertaken) && !errors.Is(fold.err, context.Canceled) {
			return fold.err
		}
	case <-time.After(patience):
	case <-ctx.Done():
	}
	return nil
}

func (s *Service) begin(from cluster.Member, o order) (fold *queuedJob, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.primaries[o.Repo]
	if o.Stop || s.ctx.Err() != nil {
		// An earlier committer's word does not count. A zero sender is this server, as the present one.
		if p != nil && (from == p.from || from == cluster.Member{}) {
			p.endLocked()
		}
		return nil, s.ctx.Err()
	}
	if p == nil {
		p = &primary{Service: s, repo: o.Repo, queued: map[queuedKey]*queuedJob{}, folding: map[*queuedJob]time.Time{}, line: rewrite.NewLine()}
		p.ctx, p.stop = context.WithCancel(s.ctx)
		s.primaries[o.Repo] = p
		s.work.Go(p.watch)
	}
	p.last = o
	p.from = from
	p.orders++
	p.mergeFailed = false
	patience := roundGap
	if !o.Fast {
		patience *= coldRounds
	}
	for _, since := range p.folding {
		if time.Since(since) > patience {
			err = errors.New("its folds are far behind")
		}
	}
	if o.Quiet {
		return p.startLocked(queuedKey{jobs.TaskFold, true}, p.foldLeftovers), err
	}
	return p.startLocked(queuedKey{task: jobs.TaskFold}, p.fold), err
}

func (p *primary) endLocked() {
	p.stop()
	if p.primaries[p.repo] == p {
		delete(p.primaries, p.repo)
	}
}

// watch ends a primary whose committer has gone without a word: a round is overdue, so its order has gone elsewhere.
func (p *primary) watch() {
	r := p.config.Replicas.Open(p.repo)
	defer r.Close()
	var (
		orders     int
		from       wal.Position
		overdueFor time.Duration
	)
	for age := urgentGap; clock.Sleep(p.ctx, urgentGap); age += urgentGap {
		if age%roundGap == 0 {
			_, _ = r.ConfirmHead(p.ctx) // A server with no peers hears of nothing.
		}
		at := heardOf(r)
		p.mu.Lock()
		patience := callTimeout
		if !p.last.Quiet {
			patience += roundGap
		}
		switch {
		case p.orders > orders || from == 0 || (p.from == p.self() && p.pacers[p.repo] != nil): // This server's own pacer will say when to stop.
			orders, from, overdueFor = p.orders, at, 0
		case overdueFor >= patience:
			p.endLocked()
		case at >= from+2*dueEntries:
			overdueFor += urgentGap
		}
		p.mu.Unlock()
	}
}

// heardOf returns the last position that a replica knows of, which costs no request.
func heardOf(r *propose.Proposer) wal.Position {
	if head, _ := r.Latest(); head.Index != nil {
		return head.Index.Position
	}
	return 0
}

func (p *primary) start(key queuedKey, work func(context.Context, routine) error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.startLocked(key, work)
}

// startLocked queues a job, unless one of the kind has yet to begin. It returns nil if the primary has ended.
func (p *primary) startLocked(key queuedKey, work func(context.Context, routine) error) *queuedJob {
	if q := p.queued[key]; q != nil || p.ctx.Err() != nil {
		return q
	}
	q := &queuedJob{done: make(chan struct{})}
	p.queued[key] = q
	if key.task == jobs.TaskFold {
		p.folding[q] = time.Now()
	}
	p.goLocked(func() {
		defer close(q.done)
		dequeue := func() (last order) {
			p.mu.Lock()
			defer p.mu.Unlock()
			if p.queued[key] == q {
				delete(p.queued, key)
			}
			return p.last
		}
		q.err = p.inBackground(p.ctx, p.repo, key.task, func(ctx context.Context, r routine) error {
			r.fast = dequeue().Fast
			return work(ctx, r)
		})
		dequeue()
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.folding, q)
	})
	return q
}

// goLocked runs work, and ends the primary if nothing else is then left to do.
func (p *primary) goLocked(work func()) {
	p.jobs++
	p.work.Go(func() {
		work()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.jobs--
		if p.jobs == 0 {
			p.endLocked()
		}
	})
}

func (p *primary) fold(ctx context.Context, r routine) error {
	err := r.Step(ctx, jobs.TaskFold, merger(r).fold)
	p.start(queuedKey{task: jobs.TaskSnapshot}, func(ctx context.Context, r routine) error { return derive.SnapshotPack(ctx, r.Job, false) })
	p.start(queuedKey{task: jobs.TaskCollect}, p.collect)
	p.startMerge()
	return err
}

func (p *primary) foldLeftovers(ctx context.Context, r routine) error {
	defer p.startMerge()
	p.start(queuedKey{jobs.TaskSnapshot, true}, func(ctx context.Context, r routine) error { return derive.SnapshotPack(ctx, r.Job, true) })
	return r.foldLeftovers(ctx)
}

func (p *primary) collect(ctx context.Context, r routine) error {
	plan, err := r.collectIfDue(ctx)
	if r.unreserve() {
		p.startMerge()
	}
	p.sweepSoon(plan)
	return err
}

func (p *primary) startMerge() { p.start(queuedKey{task: jobs.TaskMerge}, p.merge) }

// merge does one, and has another job look for the next meanwhile. The job that finds none goes on to what follows merges.
func (p *primary) merge(ctx context.Context, r routine) error {
	p.mu.Lock()
	quiet, failed := p.last.Quiet, p.mergeFailed
	p.mu.Unlock()
	if quiet {
		cost.Of(ctx).Pause()
		p.graphed.Do(func() { r.graphFirst(ctx) })
	}
	var outcome mergeOutcome
	var err error
	if quiet { // While pushes come, no merge may wait for another's long walk.
		r.line = p.line
	}
	if !failed {
		outcome, err = merger(r).mergeNext(ctx, quiet, p.startMerge)
	}
	switch {
	case outcome == merged || err != nil:
		p.mu.Lock()
		p.mergeFailed = p.mergeFailed || err != nil
		p.mu.Unlock()
		p.startMerge()
	case !quiet:
		p.start(queuedKey{task: jobs.TaskDerive}, func(ctx context.Context, r routine) error { return r.derive(ctx, false) })
	case outcome != othersAtWork:
		p.start(queuedKey{jobs.TaskCollect, true}, p.close)
	}
	return err
}

func (p *primary) close(ctx context.Context, r routine) error {
	plan, err := r.closeIfChanged(ctx)
	p.start(queuedKey{jobs.TaskDerive, true}, func(ctx context.Context, r routine) error {
		return errors.Join(derive.DropBad(ctx, r.Job, derive.SeemsSound), r.derive(ctx, true))
	})
	p.sweepSoon(plan)
	return err
}

// sweepSoon carries out a plan, unless that is nil, after a grace.
func (p *primary) sweepSoon(plan *sweepPlan) {
	if plan == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.goLocked(func() {
		if clock.Sleep(p.ctx, sweepGrace) {
			_ = p.inBackground(p.ctx, p.repo, jobs.TaskSweep, func(ctx context.Context, r routine) error { // The next plan has the same keys.
				r.retain = plan.retain
				plan.job = r.job
				return plan.sweep(ctx)
			})
		}
	})
}
