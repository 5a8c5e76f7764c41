package jobs

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
)

// A Pool is slots that some tasks share. Jobs of one pool never wait for those of another,
// so a merge that takes minutes holds up no checkpoint and no collection.
type Pool struct {
	// Slots bounds the jobs that run at once, and OwnerSlots those of one owner.
	Slots, OwnerSlots int
}

// A Place orders the jobs that wait. The lowest goes first.
type Place uint64

var lastPlace atomic.Uint64

// NewPlace returns the place behind all others.
func NewPlace() Place { return Place(lastPlace.Add(1)) }

// An Entry is a job in a [Queue].
type Entry struct {
	Repo wal.Repo
	// A repository has one job of each task at a time, but for folds and merges, which take separate packs.
	Task Task
	Pool *Pool
	// Slots is how many it takes, if that is more than one. They must not be more than its owner may have.
	Slots int
	// Place, unless zero, is one that the job had earlier.
	Place Place
}

// A Queue says when each of a server's jobs may begin. Owners take turns, and each
// owner's jobs begin in order. The zero value is empty, and it holds nothing for a job that has ended.
type Queue struct {
	mu sync.Mutex
	// owners has, for each pool, those with a job that is waiting or running.
	owners map[*Pool]map[string]*owner
	// exclusive has the running jobs beside which no other of their repository and task may run.
	exclusive map[repoTask]*waiter
}

type repoTask struct {
	repo wal.Repo
	task Task
}

type owner struct {
	// running counts slots.
	running int
	// waiting is in order of place.
	waiting []*waiter
	// served is a place from when its last job began. Among the owners, its next comes no earlier.
	served Place
}

type waiter struct {
	Entry
	began chan struct{}
}

// Run waits for a job's turn, and runs it.
func (q *Queue) Run(ctx context.Context, e Entry, job func() error) error {
	e.Place = cmp.Or(e.Place, NewPlace())
	e.Slots = max(1, e.Slots)
	w := &waiter{e, make(chan struct{})}
	defer q.change(e, func(o *owner) {
		o.withdraw(w)
		if key := (repoTask{e.Repo, e.Task}); q.exclusive[key] == w {
			delete(q.exclusive, key)
		}
	})
	if err := q.await(ctx, w); err != nil {
		return err
	}
	return job()
}

func (q *Queue) await(ctx context.Context, w *waiter) error {
	cost.Of(ctx).Pause()
	q.change(w.Entry, func(o *owner) {
		i, _ := slices.BinarySearchFunc(o.waiting, w.Place, func(w *waiter, at Place) int { return cmp.Compare(w.Place, at) })
		o.waiting = slices.Insert(o.waiting, i, w)
	})
	select {
	case <-w.began:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Aside is for a running job that has only to wait. Others have its slot until wait returns, and it then has its old place.
// After an error it has no slot, and should end.
func (q *Queue) Aside(ctx context.Context, repo wal.Repo, task Task, wait func() error) error {
	w := q.find(repo, task)
	if w == nil {
		return wait()
	}
	q.change(w.Entry, func(o *owner) {
		o.withdraw(w)
		w.began = make(chan struct{})
	})
	if err := wait(); err != nil {
		return err
	}
	return q.await(ctx, w)
}

func (q *Queue) find(repo wal.Repo, task Task) *waiter {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.exclusive[repoTask{repo, task}]
}

// IsRunning reports whether a repository has a job under way, of a task other than folds and merges.
func (q *Queue) IsRunning(repo wal.Repo, task Task) bool { return q.find(repo, task) != nil }

// IsEmpty reports whether no job is waiting or running.
func (q *Queue) IsEmpty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.owners) == 0 && len(q.exclusive) == 0
}

// withdraw takes a job's slots back, or its place among those that wait, if it has either.
func (o *owner) withdraw(w *waiter) {
	select {
	case <-w.began:
		o.running -= w.Slots
	default:
		o.remove(w)
	}
}

func (o *owner) remove(w *waiter) {
	o.waiting = slices.DeleteFunc(o.waiting, func(other *waiter) bool { return other == w })
}

// change edits the jobs of an entry's owner, and then begins all that may begin.
func (q *Queue) change(e Entry, edit func(*owner)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.owners == nil {
		q.owners = map[*Pool]map[string]*owner{}
		q.exclusive = map[repoTask]*waiter{}
	}
	if q.owners[e.Pool] == nil {
		q.owners[e.Pool] = map[string]*owner{}
	}
	owners, name := q.owners[e.Pool], path.Dir(string(e.Repo))
	o := cmp.Or(owners[name], new(owner))
	owners[name] = o
	edit(o)
	if o.running+len(o.waiting) == 0 {
		delete(owners, name)
	}
	for pool, owners := range q.owners {
		if len(owners) == 0 {
			delete(q.owners, pool)
		}
		for o, w := q.nextLocked(pool); w != nil; o, w = q.nextLocked(pool) {
			o.remove(w)
			o.running += w.Slots
			o.served = NewPlace()
			if w.Task != TaskFold && w.Task != TaskMerge {
				q.exclusive[repoTask{w.Repo, w.Task}] = w
			}
			close(w.began)
		}
	}
}

// nextLocked returns the job that is to have a pool's next slot, or nil.
func (q *Queue) nextLocked(pool *Pool) (of *owner, next *waiter) {
	running := 0
	for _, o := range q.owners[pool] {
		running += o.running
		if o.running >= pool.OwnerSlots {
			continue
		}
		i := slices.IndexFunc(o.waiting, func(w *waiter) bool { return cmp.Or(q.exclusive[repoTask{w.Repo, w.Task}], w) == w })
		if i < 0 {
			continue
		}
		if w := o.waiting[i]; next == nil || max(w.Place, o.served) < max(next.Place, of.served) {
			of, next = o, w
		}
	}
	if next != nil && running+next.Slots > pool.Slots {
		return nil, nil
	}
	return of, next
}
