package maintain

import (
	"cmp"
	"context"
	"errors"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/derive"
	"kedge.dev/kedge/internal/repo/jobs"
)

// The collection of a small repository is some sixty calls to the bucket, one after another, and little else.
// So the sweep of idle repositories runs many at once, in a pool of their own.
const (
	// For each slot that it takes, a small repository stores at most smallStoredBytes. Its weight, which is its objects' bodies and objectWeight
	// for each, is at most smallWeight. Its collection may double both, since it stages a copy.
	smallStoredBytes = 512 << 10
	smallWeight      = 2 << 20
	objectWeight     = 256

	// Such collections share a sixteenth of the server's memory, at smallJobBytes a slot. None is so large that fewer than minSmallJobs would fit.
	smallJobBytes = 16 << 20
	maxSmallSlots = 64
	minSmallJobs  = 4
)

// errNotSmall means that a repository needs an ordinary collection.
var errNotSmall = errors.New("the repository is not small")

func smallSlots(memoryBytes int64) int64 {
	return min(max(1, cmp.Or(memoryBytes/16, maxSmallSlots*smallJobBytes)/smallJobBytes), maxSmallSlots)
}

// runSmall is runOnBudget in the small pool, with as many slots as the repository's size calls for. A listing cannot tell what a fork
// borrows, or what the objects expand to. So before any step that finds too much, it starts again with more, and in the end gives up with errNotSmall.
func (j *job) runSmall(ctx context.Context, inv inventory, fn func(context.Context) error) error {
	var factor int64
	weights := map[string]int64{}
	j.Admit = func(ctx context.Context, snap *replica.Snapshot) error { return checkSmall(ctx, snap, weights, factor) }
	defer func() { j.Admit = nil }()
	most := int64(max(1, j.pools.small.Slots/minSmallJobs))
	err := errNotSmall
	for slots := 1 + max(0, inv.Bytes-1)/smallStoredBytes; slots <= most && errors.Is(err, errNotSmall); slots = max(slots+1, min(4*slots, most)) {
		factor = slots
		err = j.queue.Run(ctx, jobs.Entry{Repo: j.Repo, Task: jobs.TaskCollect, Pool: &j.pools.small, Slots: int(slots)}, func() error {
			if err := j.Confirmed(ctx, func(context.Context, *replica.Snapshot) error { return nil }); err != nil {
				return err
			}
			factor = 2 * slots
			return j.onBudget(ctx, inv.Keys, fn)
		})
	}
	return err
}

// checkSmall remembers the weights of packs, by name. It leaves what it cannot read to an ordinary collection's steps, which know what to do.
func checkSmall(ctx context.Context, snap *replica.Snapshot, weights map[string]int64, factor int64) error {
	if snap.Bytes() > factor*smallStoredBytes {
		return errNotSmall
	}
	var total int64
	for i, name := range wal.PackNames(snap.Packs) {
		if _, known := weights[name]; !known {
			files, err := snap.Files(ctx, snap.Packs[i:])
			if err != nil {
				return errNotSmall
			}
			if weights[name], err = weigh(ctx, files[0]); err != nil {
				return errNotSmall
			}
		}
		total += weights[name]
		if total > factor*smallWeight {
			return errNotSmall
		}
	}
	return nil
}

// weigh fails for a history that gets changed-path filters, whose memory does not follow from the bodies.
func weigh(ctx context.Context, f *pack.File) (weight int64, err error) {
	set := pack.NewSet(nil, f).For(ctx, nil)
	for o, err := range f.All() {
		if err != nil || (o.Type == git.TypeCommit && o.Level >= derive.MinFilteredCommits) {
			return 0, cmp.Or(err, errNotSmall)
		}
		size, err := set.SizeOf(o)
		if err != nil {
			return 0, err
		}
		weight += objectWeight + size
	}
	return weight, nil
}
