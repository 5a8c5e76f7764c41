package maintain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// How often a step is tried, in background work and in work that was requested.
	backgroundAttempts = 3
	requestedAttempts  = 40

	// The longest random wait before a retry grows by backoffStep with each attempt.
	backoffStep = 50 * time.Millisecond

	// actor is the author that maintenance's entries are logged under.
	actor = "kedge"
)

// errOvertaken means that the log has moved on in a way that voids a step.
var errOvertaken = errors.New("overtaken by other maintenance")

// A job is one goroutine's work on one repository.
type job struct {
	*Service
	repo     wal.Repo
	replica  *replica.Replica
	attempts int
	progress func(string)
	// task is the step under way.
	task   task
	report Report
	// forked says that forks held some of the last snapshot's files.
	forked bool
}

func (s *Service) newJob(repo wal.Repo, attempts int, progress func(string)) *job {
	return &job{
		Service: s, repo: repo, replica: s.config.Replicas.Open(repo),
		attempts: attempts, progress: progress, report: Report{Repo: repo},
	}
}

func (j *job) close() { j.replica.Close() }

func (j *job) progressf(format string, args ...any) { j.progress(fmt.Sprintf(format, args...)) }

// step runs fn on a fresh snapshot, and again on another if the log moved on or
// the disk failed it. So fn must work out from the snapshot what is left to do.
func (j *job) step(ctx context.Context, t task, fn func(context.Context, *replica.Snapshot) error) error {
	j.task = t
	defer func(start time.Time) {
		j.metrics.seconds.WithLabelValues(string(t)).Add(time.Since(start).Seconds())
	}(time.Now())
	for attempt := 1; ; attempt++ {
		err := j.confirmed(ctx, fn)
		if err == nil {
			return nil
		}
		giveUp := !j.retryable(err) || attempt == j.attempts
		if giveUp || !clock.Sleep(ctx, random.Below(backoffStep*time.Duration(attempt))) {
			j.metrics.failures.WithLabelValues(string(t)).Inc()
			return fmt.Errorf("%s %s: %w", t, j.repo, err)
		}
		j.metrics.overtaken.WithLabelValues(string(t)).Inc()
	}
}

func (j *job) confirmed(ctx context.Context, fn func(context.Context, *replica.Snapshot) error) error {
	snap, err := j.replica.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	j.forked = len(snap.Holds) > 0
	return fn(ctx, snap)
}

// retryable reports whether a step that failed with err may succeed on a newer snapshot.
func (j *job) retryable(err error) bool {
	if errors.Is(err, bucket.ErrUnavailable) {
		return false // Someone may be waiting for the job.
	}
	return errors.Is(err, errOvertaken) || errors.Is(err, scratch.ErrDamaged) || errors.Is(err, replica.ErrUnknown) ||
		errors.Is(err, pack.ErrCollected) || j.replica.Recover(err)
}

// propose logs an entry that was prepared from base. A refusal is errOvertaken.
func (j *job) propose(ctx context.Context, base *wal.State, e wal.Entry) error {
	code, err := j.submit(ctx, base, e)
	if err == nil && code != wal.Accepted {
		err = fmt.Errorf("%w (%v)", errOvertaken, code)
	}
	return err
}

func (j *job) submit(ctx context.Context, base *wal.State, e wal.Entry) (wal.Code, error) {
	e.Actor = actor
	verdict, err := j.replica.Propose(ctx, base, e)
	return verdict.Code, err
}

func names(packs []*wal.Pack) []string {
	list := make([]string, len(packs))
	for i, p := range packs {
		list[i] = p.Link.Name()
	}
	return list
}

func sizes(packs []*wal.Pack) []int64 {
	list := make([]int64, len(packs))
	for i, p := range packs {
		list[i] = p.Link.Size
	}
	return list
}

func sum(values []int64) (total int64) {
	for _, v := range values {
		total += v
	}
	return total
}
