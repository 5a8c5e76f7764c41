package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/guard"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// A request waits maxQueueWait for its work to begin. Its place is then kept for placeKept, so
	// a client that asks again loses nothing, and one that does not adds no work.
	maxQueueWait = 30 * time.Second
	placeKept    = 2 * time.Minute

	// maxUnsentLines is how far a client that shares a run can fall behind before it misses lines of progress.
	maxUnsentLines = 256
)

// ErrQueued means that a collection has not begun, and that nothing will be done unless it is asked for again.
var ErrQueued = errors.New("other collections are ahead of it")

// requests has the runs that have not begun. Only such a run can answer for a request that arrives now.
type requests struct {
	mu   sync.Mutex
	next map[runKey]*sharedRun
	// turnedAway has the last request that gave up waiting for each, while its place is kept.
	turnedAway map[runKey]*member
}

type runKey struct {
	repo wal.Repo
	Options
}

// A sharedRun is one collection, for all who are waiting when it begins. It belongs to none of them.
type sharedRun struct {
	runKey
	cancel context.CancelFunc
	place  jobs.Place
	// Report and err are set before done is closed.
	done   chan struct{}
	report Report
	err    error
	// undecided is a set of [*propose.Settle].
	undecided sync.Map

	// The rest is guarded by requests.mu.
	members []*member
	begun   bool
	// askedAt is that of the latest member. It does not change once the run has begun.
	askedAt time.Time
}

// A member is one request.
type member struct {
	askedAt  time.Time
	progress func(string)
	lines    chan string
	begun    chan struct{}
	// place is set if it is turned away.
	place jobs.Place
}

// shareRun returns the outcome of the next collection that begins.
func (s *Service) shareRun(ctx context.Context, key runKey, askedAt time.Time, progress func(string)) (Report, error) {
	if progress == nil {
		progress = func(string) {}
	}
	m := &member{askedAt: askedAt, progress: progress, lines: make(chan string, maxUnsentLines), begun: make(chan struct{})}
	r, err := s.join(key, m)
	if err == nil {
		err = s.requests.awaitBeginning(ctx, s.config.Bucket, r, m)
	}
	if err != nil {
		return Report{}, err
	}
	for {
		select {
		case line := <-m.lines:
			progress(line)
		case <-r.done:
			for len(m.lines) > 0 {
				progress(<-m.lines)
			}
			return r.outcome(ctx)
		case <-ctx.Done():
			if !s.requests.leave(r, m) {
				return Report{}, context.Cause(ctx)
			}
			<-r.done
			return r.outcome(ctx)
		}
	}
}

// outcome is for a member of a run that is done. What that has left undecided is the member's, as if the run had been its own.
func (r *sharedRun) outcome(ctx context.Context) (Report, error) {
	r.undecided.Range(func(settle, _ any) bool {
		propose.ReportUndecided(ctx, *settle.(*propose.Settle))
		return true
	})
	return r.report, r.err
}

func (s *Service) join(key runKey, m *member) (*sharedRun, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	q := &s.requests
	q.mu.Lock()
	defer q.mu.Unlock()
	r := q.next[key]
	if r == nil {
		ctx, cancel := context.WithCancel(s.ctx)
		r = &sharedRun{runKey: key, cancel: cancel, place: jobs.NewPlace(), done: make(chan struct{})}
		if earlier := q.turnedAway[key]; earlier != nil {
			r.place = earlier.place
		}
		q.next[key] = r
		ctx = propose.OnUndecided(ctx, func(settle propose.Settle) { r.undecided.Store(&settle, nil) })
		s.work.Go(func() {
			defer close(r.done)
			defer cancel()
			r.err = guard.Run(func() error { return s.serve(ctx, r) })
		})
	}
	r.members = append(r.members, m)
	if m.askedAt.After(r.askedAt) {
		r.askedAt = m.askedAt
	}
	return r, nil
}

// serve waits for the run's turn, and makes it.
func (s *Service) serve(ctx context.Context, r *sharedRun) error {
	if s.config.TakeTurns != nil {
		ctx = s.config.TakeTurns(ctx, false)
		defer cost.Of(ctx).Pause()
	}
	var (
		j    *job
		plan *sweepPlan
	)
	defer func() {
		if j != nil {
			r.report = j.report
			r.report.WrittenBytes = j.WrittenBytes.Load()
			j.Close()
		}
	}()
	kind := jobGC
	if r.DryRun {
		kind = jobDryRun
	}
	err := s.askToCollect(ctx, r.repo, kind, r.place, func(ctx context.Context) (err error) {
		progress, begun := s.requests.begin(r)
		if !begun {
			return context.Canceled
		}
		j = s.newJob(r.repo, jobs.RequestedAttempts, progress)
		j.askedAt = r.askedAt
		j.hasSlot = true
		plan, err = planRequested(ctx, j, r.Options)
		return err
	})
	if err != nil {
		return err
	}
	return finishRequested(ctx, j, plan)
}

// askToCollect does work that an operator has asked for, in the slot of the repository's collection. A place of zero is the last.
func (s *Service) askToCollect(ctx context.Context, repo wal.Repo, kind Job, place jobs.Place, work func(context.Context) error) error {
	entry := s.entry(repo, jobs.TaskCollect)
	entry.Place = place
	return s.askFor(ctx, repo, kind, func(ctx context.Context, begin func()) error {
		return s.queue.Run(ctx, entry, func() error {
			begin()
			return work(ctx)
		})
	})
}

// begin closes a run to later requests, unless it has none.
func (q *requests) begin(r *sharedRun) (progress func(string), begun bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(r.members) == 0 {
		return nil, false
	}
	r.begun = true
	delete(q.next, r.runKey)
	delete(q.turnedAway, r.runKey)
	members := slices.Clone(r.members)
	for _, m := range members {
		close(m.begun)
	}
	if len(members) == 1 {
		return members[0].progress, true // It holds up nobody else, and does not leave before the end.
	}
	return func(line string) {
		for _, m := range members {
			select {
			case m.lines <- line:
			default:
			}
		}
	}, true
}

// awaitBeginning takes a member out of its run if it returns an error.
func (q *requests) awaitBeginning(ctx context.Context, b bucket.Bucket, r *sharedRun, m *member) (err error) {
	cost.Of(ctx).Pause()
	ctx, done := bucket.Wait(ctx, b)
	defer done()
	select {
	case <-m.begun:
	case <-r.done:
	case <-ctx.Done():
	case <-time.After(maxQueueWait):
		err = fmt.Errorf("the collection has not begun, since %w; ask again within %v, and it keeps its place", ErrQueued, placeKept)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if r.begun {
		return nil
	}
	if err != nil {
		m.place, q.turnedAway[r.runKey] = r.place, m
		time.AfterFunc(placeKept, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			if q.turnedAway[r.runKey] == m {
				delete(q.turnedAway, r.runKey)
			}
		})
	}
	q.leaveLocked(r, m)
	return cmp.Or(err, context.Cause(ctx), context.Canceled)
}

func (q *requests) leave(r *sharedRun, m *member) (last bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.leaveLocked(r, m)
}

// leaveLocked ends the run if the member was its last.
func (q *requests) leaveLocked(r *sharedRun, m *member) (last bool) {
	r.members = slices.DeleteFunc(r.members, func(other *member) bool { return other == m })
	if len(r.members) > 0 {
		return false
	}
	if !r.begun {
		delete(q.next, r.runKey)
	}
	r.cancel()
	return true
}
