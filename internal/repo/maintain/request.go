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
}

type runKey struct {
	repo wal.Repo
	Options
}

// A sharedRun is one collection, for all who are waiting when it begins. It belongs to none of them.
type sharedRun struct {
	runKey
	cancel context.CancelFunc
	// joined has a value after each arrival. Report and err are set before done is closed.
	joined, done chan struct{}
	report       Report
	err          error

	// The rest is guarded by requests.mu.
	members   []*member
	begun     bool
	keptUntil time.Time
	// askedAt is that of the latest member. It does not change once the run has begun.
	askedAt time.Time
}

// A member is one request.
type member struct {
	askedAt  time.Time
	progress func(string)
	lines    chan string
	begun    chan struct{}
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
			return r.report, r.err
		case <-ctx.Done():
			if !s.requests.leaveBegun(r, m) {
				return Report{}, context.Cause(ctx)
			}
			<-r.done
			return r.report, r.err
		}
	}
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
		r = &sharedRun{runKey: key, cancel: cancel, joined: make(chan struct{}, 1), done: make(chan struct{})}
		q.next[key] = r
		entry := s.entry(key.repo, jobs.TaskCollect)
		entry.Place = jobs.NewPlace()
		s.work.Go(func() {
			defer close(r.done)
			defer cancel()
			r.err = guard.Run(func() error { return s.serve(ctx, r, entry) })
		})
	}
	r.members = append(r.members, m)
	if m.askedAt.After(r.askedAt) {
		r.askedAt = m.askedAt
	}
	select {
	case r.joined <- struct{}{}:
	default:
	}
	return r, nil
}

// serve waits for the run's turn, and makes it. If nobody is there at that moment, it lets others pass, but keeps its place.
func (s *Service) serve(ctx context.Context, r *sharedRun, entry jobs.Entry) (err error) {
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
	for j == nil && err == nil {
		select {
		case <-r.joined:
		case <-ctx.Done():
			return ctx.Err()
		}
		err = s.queue.Run(ctx, entry, func() (err error) {
			if progress, begun := s.requests.begin(r); begun {
				j = s.newJob(r.repo, jobs.RequestedAttempts, progress)
				j.askedAt = r.askedAt
				j.hasSlot = true
				plan, err = planRequested(ctx, j, r.Options)
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	return finishRequested(ctx, j, plan)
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
	r.remove(m)
	if err != nil {
		r.keptUntil = time.Now().Add(placeKept)
		time.AfterFunc(placeKept, func() {
			q.mu.Lock()
			defer q.mu.Unlock()
			q.dropIfUnwantedLocked(r)
		})
	}
	q.dropIfUnwantedLocked(r)
	return cmp.Or(err, context.Cause(ctx), context.Canceled)
}

func (q *requests) dropIfUnwantedLocked(r *sharedRun) {
	if q.next[r.runKey] == r && len(r.members) == 0 && !time.Now().Before(r.keptUntil) {
		delete(q.next, r.runKey)
		r.cancel()
	}
}

// leaveBegun ends the run if the member was its last.
func (q *requests) leaveBegun(r *sharedRun, m *member) (last bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	r.remove(m)
	if len(r.members) == 0 {
		r.cancel()
	}
	return len(r.members) == 0
}

func (r *sharedRun) remove(m *member) {
	r.members = slices.DeleteFunc(r.members, func(other *member) bool { return other == m })
}
