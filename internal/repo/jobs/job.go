// Package jobs is what upkeep, forks and verification are built on. A [Job] works on one repository in
// steps. Each step starts from a confirmed snapshot and works out from it what is left to do, and its result
// applies only if the log still accepts it. So a job can stop anywhere, and a rival can only waste its work.
package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

const (
	// BackgroundAttempts is how often a step is tried in work for which nobody asked.
	BackgroundAttempts = 3
	// RequestedAttempts is how often otherwise.
	RequestedAttempts = 40

	// The longest random wait before a retry grows by backoffStep with each attempt.
	backoffStep = 50 * time.Millisecond

	// publishAttempts bounds the closed generations that one piece of work outlasts.
	publishAttempts = 16

	// maxScratchBytes bounds the scratch files of one step, and maxCacheBytes its resolved objects. It
	// has a cache of its own, so that it does not flush out what requests are using.
	maxScratchBytes = 1 << 40
	maxCacheBytes   = 192 << 20

	// Actor is the author that maintenance's entries are logged under.
	Actor = "kedge"
)

// ErrNoRepository means that a name has never had a repository.
var ErrNoRepository = errors.New("repository not found")

// ErrDamaged means that what is in the bucket breaks one of the log's rules.
var ErrDamaged = errors.New("repository is damaged")

// An Env is what all of a server's jobs share.
type Env struct {
	Bucket   bucket.Bucket
	Replicas *propose.Set
	// MemoryBytes is the server's budget, of which each step's cache gets a share. Zero is ample.
	MemoryBytes int64
	Log         *slog.Logger
	Metrics     Metrics
	// Processors bounds the goroutines that one job computes on. Zero is one.
	Processors int
	// TakeTurns, unless nil, gives a goroutine of upkeep the meter by which it shares the processors.
	TakeTurns func(_ context.Context, urgent bool) context.Context
}

// A Job is work on one repository, a step at a time. It can take steps and write to the log. What
// the steps are is up to the types that embed it.
type Job struct {
	*Env
	Repo    wal.Repo
	Replica *propose.Proposer
	// Take is where the job's snapshots come from.
	Take replica.Source
	// Admit, unless nil, can refuse each snapshot.
	Admit func(context.Context, *replica.Snapshot) error
	// Unasked says that the job is background work.
	Unasked bool
	// Task is the step under way.
	Task Task
	// WrittenBytes counts its uploads.
	WrittenBytes atomic.Int64

	// Urgent says that it has to keep up with the pushes.
	Urgent bool

	attempts int
	progress progress
}

// NewJob returns a job that tries each step so often. Tell, which may be nil, gets lines for a person.
func (e *Env) NewJob(repo wal.Repo, attempts int, tell func(string)) *Job {
	r := e.Replicas.Open(repo)
	return &Job{Env: e, Repo: repo, Replica: r, Take: r.Confirm, attempts: attempts, progress: progress{tell: tell}}
}

// Close ends the job.
func (j *Job) Close() {
	j.progress.end()
	j.Replica.Close()
}

// Width returns how many processors the job may use. Taking turns at them does not share the
// caches, the link or the garbage collector, so work for which nothing waits keeps to a few.
func (j *Job) Width() int {
	const leisurelyShare = 4
	if j.Unasked && !j.Urgent {
		return max(j.Processors/leisurelyShare, 1)
	}
	return max(j.Processors, 1)
}

// InParallel calls work for each number below n, on as many processors as it may. Each goroutine
// takes its own turns, so together they use only what requests leave free. The first error ends the others.
func (j *Job) InParallel(ctx context.Context, n int, work func(ctx context.Context, i int) error) error {
	return j.inParallel(ctx, j.Width(), n, work)
}

// WaitInParallel is InParallel for work that holds little memory, and may mostly wait for blocks.
func (j *Job) WaitInParallel(ctx context.Context, n int, work func(ctx context.Context, i int) error) error {
	const waitersPerProcessor = 4
	return j.inParallel(ctx, waitersPerProcessor*j.Width(), n, work)
}

func (j *Job) inParallel(ctx context.Context, width, n int, work func(ctx context.Context, i int) error) error {
	var next atomic.Int64
	worker := func(ctx context.Context) (err error) {
		ctx = j.progress.during(ctx)
		for i := int(next.Add(1) - 1); i < n && err == nil; i = int(next.Add(1) - 1) {
			if err = ctx.Err(); err == nil {
				err = work(ctx, i)
			}
			if err == nil {
				j.progress.remind()
			}
		}
		return err
	}
	width = min(n, width)
	if width <= 1 {
		return worker(ctx)
	}
	cost.Of(ctx).Pause()
	group, ctx := errgroup.WithContext(ctx)
	for range width {
		group.Go(func() error {
			ctx := j.WithTurns(ctx)
			defer cost.Of(ctx).Pause()
			return scratch.Guard(func() error { return worker(ctx) })
		})
	}
	return group.Wait()
}

// WithTurns returns a context for one goroutine of the job. Its meter must be paused in the end.
func (j *Job) WithTurns(ctx context.Context) context.Context {
	if j.TakeTurns == nil {
		return ctx
	}
	return j.TakeTurns(ctx, j.Urgent)
}

// Step runs fn on a fresh snapshot, and again on another if the log moved on or
// the disk failed it. So fn must work out from the snapshot what is left to do.
func (j *Job) Step(ctx context.Context, t Task, fn func(context.Context, *replica.Snapshot) error) error {
	j.Task = t
	defer pprof.SetGoroutineLabels(ctx)
	ctx = pprof.WithLabels(ctx, pprof.Labels(TaskLabel, string(t)))
	pprof.SetGoroutineLabels(ctx)
	defer func(start time.Time) {
		j.Metrics.seconds.WithLabelValues(string(t)).Add(time.Since(start).Seconds())
	}(time.Now())
	ctx = j.progress.during(ctx)
	for attempt := 1; ; attempt++ {
		j.progress.forgetTallies()
		err := j.Confirmed(ctx, fn)
		if err == nil {
			return nil
		}
		giveUp := !j.retryable(err) || attempt == j.attempts
		if giveUp || !clock.Sleep(ctx, random.Below(backoffStep*time.Duration(attempt))) {
			if abandoned := j.Unasked && errors.Is(ctx.Err(), context.Canceled); !abandoned {
				j.Metrics.Failures.WithLabelValues(string(t)).Inc()
			}
			return fmt.Errorf("%s %s: %w", t, j.Repo, err)
		}
		j.Metrics.overtaken.WithLabelValues(string(t)).Inc()
	}
}

// Confirmed runs fn once, on a fresh snapshot.
func (j *Job) Confirmed(ctx context.Context, fn func(context.Context, *replica.Snapshot) error) error {
	snap, err := j.Take(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	return scratch.Guard(func() error {
		if j.Admit != nil {
			if err := j.Admit(ctx, snap); err != nil {
				return err
			}
		}
		return fn(ctx, snap)
	})
}

// retryable reports whether a step that failed with err may succeed on a newer snapshot.
func (j *Job) retryable(err error) bool {
	if errors.Is(replica.CauseOf(err), bucket.ErrUnavailable) {
		return false // Someone may be waiting for the job.
	}
	// The trees say all that a graph does, so its damage in the bucket need not stop a repack.
	isRepack := slices.Contains([]Task{TaskCollect, TaskRescue, TaskSeal, TaskMerge}, j.Task)
	if damage, ok := errors.AsType[*pack.GraphError](err); ok && isRepack && errors.Is(err, bucket.ErrMismatch) {
		damage.DoWithout()
		return true
	}
	return errors.Is(err, replica.ErrOvertaken) || errors.Is(err, scratch.ErrDamaged) || errors.Is(err, replica.ErrUnknown) || j.Replica.Recover(err)
}

// LogEntry is a step that proposes the entry that prepare returns, unless that is nil.
func (j *Job) LogEntry(ctx context.Context, t Task, prepare func(*wal.State) *wal.Entry) error {
	return j.Step(ctx, t, func(ctx context.Context, snap *replica.Snapshot) error {
		if e := prepare(snap.State); e != nil {
			return j.Propose(ctx, snap.State, *e)
		}
		return nil
	})
}

// Propose logs an entry that was prepared from base. A refusal is replica.ErrOvertaken.
func (j *Job) Propose(ctx context.Context, base *wal.State, e wal.Entry) error {
	code, err := j.Submit(ctx, base, e)
	if err == nil && code != wal.Accepted {
		err = fmt.Errorf("%w (%v)", replica.ErrOvertaken, code)
	}
	return err
}

// Submit logs an entry that was prepared from base, and returns its verdict. If a file that was stored for it has gone, it is stale, and is not logged.
func (j *Job) Submit(ctx context.Context, base *wal.State, e wal.Entry) (wal.Code, error) {
	e.Actor = Actor
	if !j.Unasked { // Or whoever has asked would wait for the verdict, and then for the trial before the next attempt.
		var done func()
		ctx, done = j.Replicas.WhileWritable(ctx, j.Repo)
		defer done()
	}
	if missing, err := j.Replica.Missing(ctx, e.Uploads()); err != nil || len(missing) > 0 {
		return wal.Stale, err
	}
	verdict, err := j.Replica.Propose(ctx, base, e)
	return verdict.Code, err
}

// UntilNotStale proposes work that was prepared from base, from one fresh state after another.
func (j *Job) UntilNotStale(ctx context.Context, base *wal.State, propose func(context.Context, *wal.State) (wal.Code, error)) (err error) {
	code := wal.Stale
	for attempt := 0; code == wal.Stale && attempt < publishAttempts && err == nil; attempt++ {
		err = j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			if !snap.Continues(base) {
				return replica.ErrOvertaken
			}
			code, err = propose(ctx, snap.State)
			return err
		})
	}
	if err == nil && code != wal.Accepted {
		err = replica.ErrOvertaken
	}
	return err
}

// NewSpace returns room for scratch files.
func (j *Job) NewSpace() *scratch.Space {
	return scratch.NewSpace(j.Replica.TempDir(), maxScratchBytes)
}

// Upload stores a file in the bucket, and in the cache.
func (j *Job) Upload(ctx context.Context, key string, content *scratch.Spool) (bucket.Link, error) {
	link, err := wal.LinkOf(key, content, content.Len())
	if err != nil {
		return bucket.Link{}, err
	}
	return link, j.store(ctx, link, content)
}

func (j *Job) store(ctx context.Context, link bucket.Link, content *scratch.Spool) error {
	if err := j.Replica.Store(ctx, link, content, bucket.BackgroundIf(j.Unasked)); err != nil {
		return err
	}
	j.WrittenBytes.Add(link.Size)
	j.Metrics.WrittenBytes.WithLabelValues(string(j.Task)).Add(float64(link.Size))
	return nil
}

// NewSource returns a Set for one step.
func (j *Job) NewSource(files []*pack.File) *pack.Set {
	return pack.NewSet(pack.NewRepackCache(min(maxCacheBytes, cmp.Or(j.MemoryBytes/32, maxCacheBytes))), files...)
}

// Needs returns the files that a snapshot needs.
func (j *Job) Needs(ctx context.Context, snap *replica.Snapshot) (wal.Needs, error) {
	return snap.Needs(ctx, snap.Head.Index, j.Replica.ReadFile)
}

// StoredLinks returns the required files, but for a carried record and the packs in it, which the bucket need not have yet.
func (j *Job) StoredLinks(ctx context.Context, snap *replica.Snapshot) ([]bucket.Link, error) {
	needs, err := j.Needs(ctx, snap)
	return slices.DeleteFunc(needs.Required(), func(link bucket.Link) bool { return snap.Head.Index.Carries(j.Repo, link.Key) }), err
}

// CountObjects returns how many some packs have.
func CountObjects(files []*pack.File) (total int) {
	for _, f := range files {
		total += f.Len()
	}
	return total
}

// Definite strips [replica.ErrUnknown] from the failure of a preparatory entry. That
// entry's outcome is unknown, but what it prepared has definitely not been done.
func Definite(err error) error {
	if errors.Is(err, replica.ErrUnknown) {
		return errors.New(err.Error())
	}
	return err
}
