package maintain

import (
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// heavySlots is how many collections one owner can have at once.
	heavySlots = 2

	// A merge or collection for which nobody asked gets minBudget, a second for each budgetBytesPerSecond
	// that the repository has, and one for each file. Real histories take under a tenth of that.
	minBudget            = 10 * time.Minute
	budgetBytesPerSecond = 50 << 10
)

// pools are those of a server's queue. In each but the last, no owner can take every slot.
type pools struct {
	// prompt is for folds, checkpoints and sweeps. The first two bound every replica's memory.
	prompt jobs.Pool
	// snapshots has its own, since every depth-1 clone pays for a stale snapshot pack.
	snapshots jobs.Pool
	// seals has its own too, since every full clone plans what is not sealed.
	seals jobs.Pool
	// merges also make the other derived files.
	merges      jobs.Pool
	collections jobs.Pool
	// small is for the sweep's collections of small repositories.
	small jobs.Pool
}

func newPools(memoryBytes int64) pools {
	small := int(smallSlots(memoryBytes))
	return pools{
		prompt:      jobs.Pool{Slots: 12, OwnerSlots: 8},
		snapshots:   jobs.Pool{Slots: 2, OwnerSlots: 1},
		seals:       jobs.Pool{Slots: 3, OwnerSlots: 2},
		merges:      jobs.Pool{Slots: 4, OwnerSlots: 3},
		collections: jobs.Pool{Slots: heavySlots + 1, OwnerSlots: heavySlots},
		small:       jobs.Pool{Slots: small, OwnerSlots: small},
	}
}

// entry returns a job's entry for the queue.
func (e *env) entry(repo wal.Repo, task jobs.Task) jobs.Entry {
	pool := &e.pools.prompt
	switch task {
	case jobs.TaskSnapshot:
		pool = &e.pools.snapshots
	case jobs.TaskSeal:
		pool = &e.pools.seals
	case jobs.TaskMerge, jobs.TaskDerive:
		pool = &e.pools.merges
	case jobs.TaskCollect:
		pool = &e.pools.collections
	}
	return jobs.Entry{Repo: repo, Task: task, Pool: pool}
}

// runOnBudget queues a collection that must make way for others in the end, whatever was pushed.
func (j *job) runOnBudget(ctx context.Context, inv inventory, fn func(context.Context) error) error {
	return j.queue.Run(ctx, j.entry(j.Repo, jobs.TaskCollect), func() error { return j.onBudget(ctx, inv.Keys, fn) })
}

func (j *job) onBudget(ctx context.Context, files int, fn func(context.Context) error) error {
	snap, err := j.Replica.Recent(ctx)
	if err != nil {
		return err
	}
	budget := minBudget + time.Duration(snap.Bytes()/budgetBytesPerSecond+int64(files+len(snap.Packs)))*time.Second
	snap.Release()
	limited, cancel := context.WithTimeout(ctx, budget)
	defer cancel()
	err = fn(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("given up after %v; to go on for as long as it takes, run kedge repo gc %s: %w", budget, j.Repo, err)
	}
	return err
}
