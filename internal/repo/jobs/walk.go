package jobs

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
)

// BytesAtOnce returns how much of the packs a step may walk at a time. The other half of the cache's
// room is for their bases. Beyond that, each reader would evict what the others are about to need.
func (j *Job) BytesAtOnce() int64 { return max(j.Replicas.Config().Cache.Room()/2, 1) }

// WithBases returns source, for work that rebuilds the deltas of a run of its packs: those of one type, or of all if that is zero.
// If the packs before the run outgrow the room, the result has a copy of the bases in space. See [pack.Bases].
func (j *Job) WithBases(ctx context.Context, space *scratch.Space, source *pack.Set, run []*pack.File, only git.Type) *pack.Set {
	// The few bases of a smaller run cannot evict each other's blocks.
	const minRunShare = 32
	if len(run) == 0 {
		return source
	}
	files, roomBytes := source.Files(), j.BytesAtOnce()
	if walkedBytesOf(run) < roomBytes/minRunShare || walkedBytesOf(files[:max(slices.Index(files, run[0]), 0)]) <= roomBytes {
		return source
	}
	bases, err := copyBases(ctx, space, source, run, only, roomBytes)
	if err != nil {
		return source // The work can do without the copy, and will meet any damage itself.
	}
	return source.PreferringFiles([]*pack.File{bases})
}

func copyBases(ctx context.Context, space *scratch.Space, source *pack.Set, run []*pack.File, only git.Type, limitBytes int64) (*pack.File, error) {
	bases, err := source.FindBases(ctx, run, only, limitBytes)
	if err != nil {
		return nil, err
	}
	copied, err := space.Produce(bases.Write)
	if err != nil {
		return nil, err
	}
	if copied.Len() > scratch.HeapBytes {
		return pack.OpenMapped(copied.Bytes(), copied.Pieces)
	}
	return pack.Open(copied.Bytes())
}

func walkedBytesOf(files []*pack.File) (total int64) {
	for _, f := range files {
		if !f.Settled {
			total += f.Size()
		}
	}
	return total
}

// WalkedBytes returns the size of some packs, but for those of large blobs, in which no step goes to and fro.
func WalkedBytes(packs ...*wal.Pack) (total int64) {
	for _, p := range packs {
		if !p.LargeBlobs {
			total += p.Link.Size
		}
	}
	return total
}

// InParallelWithin is [Job.InParallel] for work of some sizes, which keeps within limitBytes at a time, or else to one piece.
func (j *Job) InParallelWithin(ctx context.Context, limitBytes int64, sizes []int64, work func(ctx context.Context, i int) error) error {
	room := semaphore.NewWeighted(limitBytes)
	// Pieces begin in order, since each pack's bases are mostly in the one before.
	begun := make([]chan struct{}, len(sizes))
	for i := range begun {
		begun[i] = make(chan struct{})
	}
	return j.InParallel(ctx, len(sizes), func(ctx context.Context, i int) error {
		cost.Of(ctx).Pause()
		if i > 0 {
			select {
			case <-begun[i-1]:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		bytes := min(sizes[i], limitBytes)
		if err := room.Acquire(ctx, bytes); err != nil {
			return err
		}
		defer room.Release(bytes)
		close(begun[i])
		return work(ctx, i)
	})
}
