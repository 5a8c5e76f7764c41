package maintain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/bucket"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
)

const (
	// How often a step is tried, in background work and in work that was requested.
	backgroundAttempts = 3
	requestedAttempts  = 40

	// The longest random wait before a retry grows by backoffStep with each attempt.
	backoffStep = 50 * time.Millisecond

	// publishAttempts bounds the closed generations that one piece of work outlasts.
	publishAttempts = 16

	// maxScratchBytes bounds the scratch files of one step, and maxCacheBytes its resolved objects. It
	// has a cache of its own, so that it does not flush out what requests are using.
	maxScratchBytes = 1 << 40
	maxCacheBytes   = 192 << 20

	// actor is the author that maintenance's entries are logged under.
	actor = "kedge"
)

// errOvertaken means that the log has moved on in a way that voids a step.
var errOvertaken = replica.ErrOvertaken

// A job is one goroutine's work on one repository. It can take steps and write to the log. What
// the steps are is up to the types that embed it.
type job struct {
	*env
	repo    wal.Repo
	replica *propose.Proposer
	// take is where the job's snapshots come from.
	take     replica.Source
	attempts int
	// retain is the server's retention, or after readRetention the bucket's if that is longer.
	retain   time.Duration
	progress func(string)
	// admit, unless nil, can refuse each snapshot.
	admit func(context.Context, *replica.Snapshot) error
	// askedAt, unless zero, is when the collection was last asked for. What has expired since then may be left.
	askedAt time.Time
	// task is the step under way.
	task   task
	report Report
	// forked says that forks held some of the last snapshot's files.
	forked bool
	// large says that its packs came to over largeTreeBytes.
	large bool
	// breaksClones is [Options.BreakClones].
	breaksClones bool
	// unasked says that the job is background work.
	unasked bool
	// thorough says that someone asked for this very collection, perhaps to be rid of a secret.
	thorough bool
	// keptGarbage counts the unreachable objects that its repacks could not afford to drop.
	keptGarbage int
	// mayHaveMissed says that its last collection was not seen to drop all the garbage that it found.
	mayHaveMissed bool
}

func (e *env) newJob(repo wal.Repo, attempts int, progress func(string)) *job {
	r := e.config.Replicas.Open(repo)
	if progress == nil {
		progress = func(string) {}
	}
	return &job{
		env: e, repo: repo, replica: r, take: r.Confirm, attempts: attempts, retain: e.config.Retain,
		progress: progress, report: Report{Repo: repo},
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
	snap, err := j.take(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	j.forked = len(snap.Holds) > 0
	j.large = snap.Bytes() > largeTreeBytes
	return scratch.Guard(func() error {
		if j.admit != nil {
			if err := j.admit(ctx, snap); err != nil {
				return err
			}
		}
		return fn(ctx, snap)
	})
}

// retryable reports whether a step that failed with err may succeed on a newer snapshot.
func (j *job) retryable(err error) bool {
	if errors.Is(err, bucket.ErrUnavailable) {
		return false // Someone may be waiting for the job.
	}
	return errors.Is(err, errOvertaken) || errors.Is(err, scratch.ErrDamaged) || errors.Is(err, replica.ErrUnknown) || j.replica.Recover(err)
}

// log is a step that proposes the entry that prepare returns, unless that is nil.
func (j *job) log(ctx context.Context, t task, prepare func(*wal.State) *wal.Entry) error {
	return j.step(ctx, t, func(ctx context.Context, snap *replica.Snapshot) error {
		if e := prepare(snap.State); e != nil {
			return j.propose(ctx, snap.State, *e)
		}
		return nil
	})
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

// untilNotStale proposes work that was prepared from base, from one fresh state after another.
func (j *job) untilNotStale(ctx context.Context, base *wal.State, propose func(context.Context, *wal.State) (wal.Code, error)) (err error) {
	code := wal.Stale
	for attempt := 0; code == wal.Stale && attempt < publishAttempts && err == nil; attempt++ {
		err = j.confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			if !snap.Continues(base) {
				return errOvertaken
			}
			code, err = propose(ctx, snap.State)
			return err
		})
	}
	if err == nil && code != wal.Accepted {
		err = errOvertaken
	}
	return err
}

func (j *job) newSpace() *scratch.Space {
	return scratch.NewSpace(j.replica.TempDir(), maxScratchBytes)
}

func (j *job) upload(ctx context.Context, key string, content *scratch.Spool) (bucket.Link, error) {
	link, err := wal.LinkOf(key, content, content.Len())
	if err != nil {
		return bucket.Link{}, err
	}
	if err := j.replica.StoreWith(ctx, link, content, bucket.BackgroundIf(j.unasked)); err != nil {
		return bucket.Link{}, err
	}
	j.report.WrittenBytes += link.Size
	j.metrics.writtenBytes.WithLabelValues(string(j.task)).Add(float64(link.Size))
	return link, nil
}

// newSource returns a Set for one step.
func (j *job) newSource(files []*pack.File) *pack.Set {
	return pack.NewSet(pack.NewCache(min(maxCacheBytes, cmp.Or(j.config.MemoryBytes/16, maxCacheBytes))), files...)
}

// links returns all that a cold start from the snapshot's index would read.
func (j *job) links(ctx context.Context, snap *replica.Snapshot) ([]bucket.Link, error) {
	links, err := snap.Head.Index.Links(ctx, j.repo, j.replica.ReadFile)
	if snap.Head.Index.Checkpoint.Position < snap.Forked {
		links = append(links, snap.Tables...)
	}
	return slices.Concat(links, snap.PackLinks(), snap.TablesToReplay(snap.Head.Index.Checkpoint.Position)), err
}

// storedLinks leaves out a carried record and the packs in it, which the bucket need not have yet.
func (j *job) storedLinks(ctx context.Context, snap *replica.Snapshot) ([]bucket.Link, error) {
	links, err := j.links(ctx, snap)
	return slices.DeleteFunc(links, func(link bucket.Link) bool { return snap.Head.Index.Carries(j.repo, link.Key) }), err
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
