package maintain

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// small stands in for heavy when a sweep collects a small repository.
	small *lane
	// Snapshot packs have lanes of their own, since every depth-1 clone pays for a stale one.
	snapshots      sharedLane
	snapshotByRepo *lane
}

func newLanes(memoryBytes int64) lanes {
	return lanes{
		light: newSharedLane(lightSlots), heavy: newSharedLane(heavySlots), heavyByRepo: newLane(1),
		snapshots: newSharedLane(1), snapshotByRepo: newLane(1), small: newLane(smallSlots(memoryBytes)),
	}
}

// runHeavy runs fn once this server is doing no other heavy work on the repository, and has a slot for it.
// It has the same place in both queues, so waiting for the first does not let the owner's later work pass it.
func (l lanes) runHeavy(ctx context.Context, repo wal.Repo, at place, fn func() error) error {
	return l.heavyByRepo.runAt(ctx, string(repo), at, func() error { return l.heavy.runAt(ctx, repo, at, fn) })
}

// runOnBudget is runHeavy for work that must make way for others in the end, whatever was pushed.
func (j *job) runOnBudget(ctx context.Context, files int, fn func(context.Context) error) error {
	return j.lanes.runHeavy(ctx, j.Repo, newPlace(), func() error { return j.onBudget(ctx, files, fn) })
}

func (j *job) onBudget(ctx context.Context, files int, fn func(context.Context) error) error {
	budget := minBudget
	err := j.Confirmed(ctx, func(_ context.Context, snap *replica.Snapshot) error {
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
		return fmt.Errorf("given up after %v; to go on for as long as it takes, run kedge repo gc %s: %w", budget, j.Repo, err)
	}
	return err
}

type sharedLane struct{ byOwner, all *lane }

func newSharedLane(slots int64) sharedLane {
	return sharedLane{newLane(slots), newLane(slots + (slots+1)/2)}
}

func (l sharedLane) run(ctx context.Context, repo wal.Repo, fn func() error) error {
	return l.runAt(ctx, repo, newPlace(), fn)
}

// runAt takes a new place among all owners, or one owner's long queue would come before all that another asks for.
func (l sharedLane) runAt(ctx context.Context, repo wal.Repo, at place, fn func() error) error {
	return l.byOwner.runAt(ctx, path.Dir(string(repo)), at, func() error { return l.all.run(ctx, "", fn) })
}

// A place orders the jobs that wait. The lowest goes first.
type place uint64

var lastPlace atomic.Uint64

func newPlace() place { return place(lastPlace.Add(1)) }

// A lane bounds how many jobs with the same key run at once. It holds nothing for an idle key.
type lane struct {
	width int64

	mu     sync.Mutex
	queues map[string]*queue
}

// A queue has waiters only while all its slots are taken.
type queue struct {
	running int64
	waiting []*waiter
}

type waiter struct {
	at      place
	granted chan struct{}
}

func newLane(width int64) *lane { return &lane{width: width, queues: map[string]*queue{}} }

func (l *lane) run(ctx context.Context, key string, fn func() error) error {
	return l.runAt(ctx, key, newPlace(), fn)
}

func (l *lane) runAt(ctx context.Context, key string, at place, fn func() error) error {
	cost.Of(ctx).Pause()
	w := &waiter{at, make(chan struct{})}
	l.change(key, func(q *queue) {
		i, _ := slices.BinarySearchFunc(q.waiting, at, func(w *waiter, at place) int { return cmp.Compare(w.at, at) })
		q.waiting = slices.Insert(q.waiting, i, w)
	})
	defer l.change(key, func(q *queue) {
		select {
		case <-w.granted:
			q.running--
		default:
			q.waiting = slices.DeleteFunc(q.waiting, func(other *waiter) bool { return other == w })
		}
	})
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return fn()
}

// change edits a key's queue, and then hands out its free slots.
func (l *lane) change(key string, edit func(*queue)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	q := l.queues[key]
	if q == nil {
		q = new(queue)
		l.queues[key] = q
	}
	edit(q)
	for ; q.running < l.width && len(q.waiting) > 0; q.running++ {
		close(q.waiting[0].granted)
		q.waiting = q.waiting[1:]
	}
	if q.running == 0 {
		delete(l.queues, key)
	}
}
