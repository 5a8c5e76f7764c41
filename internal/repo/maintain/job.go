package maintain

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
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

// derive brings the derived files up to date, but for the snapshot pack.
func (j *job) derive(ctx context.Context, quiet bool) error {
	return derive.All(ctx, j.Job, quiet, j.lasting(quiet))
}

// graphFirst completes the commit graph of a large repository before work that will replace it. That work can take hours, and be
// interrupted any number of times, and until it ends a clone would have to compare the trees of every commit that the graph lacks.
func (j *job) graphFirst(ctx context.Context) {
	if _, s := j.Replica.Latest(); s != nil && sum(sizes(withoutLargeBlobPacks(s.Packs))) >= j.largeBytes() {
		_ = derive.Graph(ctx, j.Job, j.lasting(false)) // It is tried again afterwards.
	}
}

// largeBytes is largePackBytes, except in tests.
func (e *env) largeBytes() int64 { return max(e.stagedPackBytes/(maxPackBytes/largePackBytes), 1) }

// lasting returns a function that gives the first packs of a state, up to any that is about to be replaced.
func (j *job) lasting(quiet bool) func(*wal.State) []*wal.Pack {
	return func(s *wal.State) []*wal.Pack {
		packs := s.Mergeable()
		if quiet {
			packs = s.Packs
		}
		if i := slices.Index(j.taken(s)[:len(packs)], true); i >= 0 {
			packs = packs[:i]
		}
		// In a fast log the packs after the last large one are merged within a minute or two.
		for j.fast && len(packs) > 0 && packs[len(packs)-1].Link.Size < largePackBytes {
			packs = packs[:len(packs)-1]
		}
		return packs
	}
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
