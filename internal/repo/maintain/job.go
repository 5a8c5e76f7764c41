package maintain

import (
	"context"
	"errors"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
	"kedge.dev/kedge/internal/repo/trail"
)

// errOvertaken means that the log has moved on in a way that voids a step.
var errOvertaken = replica.ErrOvertaken

// A job is a [jobs.Job] with what a collection has to remember.
type job struct {
	*jobs.Job
	*env
	// retain is the server's retention, or after readRetention the bucket's if that is longer.
	retain time.Duration
	// askedAt, unless zero, is when the collection was last asked for. What has expired since then may be left.
	askedAt time.Time
	report  Report
	// breaksClones is [Options.BreakClones].
	breaksClones bool
	// thorough says that someone asked for this very collection, perhaps to be rid of a secret.
	thorough bool
	// keptGarbage counts the unreachable objects that its repacks could not afford to drop.
	keptGarbage int
	// keptForPurge says that its last marking took everything for live, though something may have expired.
	keptForPurge bool
	// mayHaveMissed says that its last collection was not seen to drop all the garbage that it found.
	mayHaveMissed bool
	// mustWithholdAgain says that it has failed to withhold what a mirror has dropped.
	mustWithholdAgain bool
	// untidy is why a collection has left work that only saves cost.
	untidy error
	// hasSlot says that the queue is running it as the repository's collection.
	hasSlot bool
	// fast is [order.Fast].
	fast bool
	// abandon, unless nil, ends a background job. Reserved is its claim as a collection.
	abandon  context.CancelFunc
	reserved *claim
}

func (e *env) newJob(repo wal.Repo, attempts int, progress func(string)) *job {
	return &job{Job: e.jobs.NewJob(repo, attempts, progress), env: e, retain: e.config.Retain, report: Report{Repo: repo}}
}

func (e *env) trail() trail.Keeper {
	return trail.Keeper{Bucket: e.config.Bucket, Replicas: e.config.Replicas}
}

// derive brings the graphs and the derived files up to date, but for the snapshot pack.
func (j *job) derive(ctx context.Context, quiet bool) error {
	return errors.Join(j.addMissingGraphs(ctx, quiet), derive.All(ctx, j.Job, quiet))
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
