package maintain

import (
	"context"
	"fmt"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Work runs in two lanes, so that a long merge or collection never holds up the checkpoints that
// bound every replica's memory. These bound the repositories of one owner that each lane works on at
// once. A lane has half as many slots again, which that owner cannot take however long its work is.
const (
	lightSlots = 8
	heavySlots = 2
)

// Heavy work for which nobody asked gets minBudget, a second for each budgetBytesPerSecond that the repository
// has, and one for each file. Real histories take under a tenth of that.
const (
	minBudget            = 10 * time.Minute
	budgetBytesPerSecond = 50 << 10
)

type lanes struct {
	light, heavy sharedLane
	heavyByRepo  *lane
	// Snapshot packs have lanes of their own, since every depth-1 clone pays for a stale one.
	snapshots      sharedLane
	snapshotByRepo *lane
}

func newLanes() lanes {
	return lanes{
		light: newSharedLane(lightSlots), heavy: newSharedLane(heavySlots), heavyByRepo: newLane(1),
		snapshots: newSharedLane(1), snapshotByRepo: newLane(1),
	}
}

// runHeavy runs fn once this server is doing no other heavy work on the repository, and has a slot for it.
func (l lanes) runHeavy(ctx context.Context, repo wal.Repo, fn func() error) error {
	return l.heavyByRepo.run(ctx, string(repo), func() error { return l.heavy.run(ctx, repo, fn) })
}

// runOnBudget is runHeavy for work that must make way for others in the end, whatever was pushed.
func (j *job) runOnBudget(ctx context.Context, files int, fn func(context.Context) error) error {
	return j.lanes.runHeavy(ctx, j.repo, func() error { return j.onBudget(ctx, files, fn) })
}

func (j *job) onBudget(ctx context.Context, files int, fn func(context.Context) error) error {
	budget := minBudget
	err := j.confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error {
		budget += time.Duration(snap.Bytes()/budgetBytesPerSecond+int64(files+len(snap.Packs))) * time.Second
		return nil
	})
	if err != nil {
		return err
	}
	limited, cancel := context.WithTimeout(ctx, budget)
	defer cancel()
	err = fn(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("given up after %v; to go on for as long as it takes, run kedge repo gc %s: %w", budget, j.repo, err)
	}
	return err
}

type sharedLane struct{ byOwner, all *lane }

func newSharedLane(slots int64) sharedLane {
	return sharedLane{newLane(slots), newLane(slots + (slots+1)/2)}
}

func (l sharedLane) run(ctx context.Context, repo wal.Repo, fn func() error) error {
	return l.byOwner.run(ctx, path.Dir(string(repo)), func() error { return l.all.run(ctx, "", fn) })
}

// A lane bounds how many jobs with the same key run at once. It holds nothing for an idle key.
type lane struct {
	width int64

	mu     sync.Mutex
	queues map[string]*queue
}

type queue struct {
	slots *semaphore.Weighted
	// jobs counts those that run or wait.
	jobs int
}

func newLane(width int64) *lane { return &lane{width: width, queues: map[string]*queue{}} }

func (l *lane) run(ctx context.Context, key string, fn func() error) error {
	cost.Of(ctx).Pause()
	slots := l.count(key, 1)
	defer l.count(key, -1)
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return fn()
}

// count adds to a key's jobs, and returns its slots.
func (l *lane) count(key string, jobs int) *semaphore.Weighted {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.queues[key]
	if q == nil {
		q = &queue{slots: semaphore.NewWeighted(l.width)}
		l.queues[key] = q
	}
	q.jobs += jobs
	if q.jobs == 0 {
		delete(l.queues, key)
	}
	return q.slots
}
