package maintain

import (
	"context"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// maxPackBytes caps what is written as one pack, since every replica must
	// download it.
	maxPackBytes = 1 << 30
	// standaloneBytes is the size from which a pushed pack is not folded.
	standaloneBytes = 16 << 20

	// A merge must yield a pack mergeGrowth times the size of its largest
	// input, which bounds how often a byte is rewritten. Beyond manyPacks,
	// lookups matter more, and reducedGrowth will do.
	mergeGrowth   = 8
	reducedGrowth = 2
	manyPacks     = 48
	// A pack over largePackBytes can never grow by mergeGrowth. Smaller ones can, so
	// they are not merged early just because a repository has many large packs.
	largePackBytes = maxPackBytes / mergeGrowth
	// Any merge that writes at most trivialBytes is worth a request saved on
	// each cold start.
	trivialBytes = 256 << 10
)

// loose packs are those that a fold takes. Merges and collections leave them
// alone, so the two lanes never want the same pack.
func loose(p *wal.Pack) bool { return !p.Repacked && !p.Condemned && p.Link.Size < standaloneBytes }

// mergeable returns the packs that merges and collections may take: those before the first loose one.
func mergeable(s *wal.State) []*wal.Pack {
	if i := slices.IndexFunc(s.Packs, loose); i >= 0 {
		return s.Packs[:i]
	}
	return s.Packs
}

// fold turns each run of loose packs into one, which frees the records that
// carry them, and the memory that they take on every replica.
func (j *job) fold(ctx context.Context, snap *replica.Snapshot) error {
	for start := 0; start < len(snap.Packs); {
		end, total := start, int64(0)
		for end < len(snap.Packs) && loose(snap.Packs[end]) && total+snap.Packs[end].Link.Size <= maxPackBytes {
			end, total = end+1, total+snap.Packs[end].Link.Size
		}
		if end > start {
			if err := j.merge(ctx, snap, &repack{inputs: snap.Packs[start:end]}); err != nil {
				return err
			}
		}
		start = max(end, start+1)
	}
	return nil
}

// mergeAll merges until no merge is worthwhile, or a collection is found open.
func (j *job) mergeAll(ctx context.Context) error {
	for more := true; more; {
		err := j.step(ctx, taskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
			r := planMerge(mergeable(snap.State))
			more = r != nil && !collecting(snap.State)
			if !more {
				return nil
			}
			return j.merge(ctx, snap, r)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// planMerge returns a merge that is worthwhile, with no drafts yet, or nil.
func planMerge(packs []*wal.Pack) *repack {
	ordinary := withoutLargeBlobPacks(packs)
	if start, end := chooseMerge(sizes(ordinary)); start < end {
		run := packs[slices.Index(packs, ordinary[start]) : slices.Index(packs, ordinary[end-1])+1]
		return &repack{inputs: run, keepLargeBlobs: true}
	}
	if len(packs)-len(ordinary) > maxLargeBlobPacks {
		if start, end := longestRun(sizes(packs), mergeGrowth, 0); start < end {
			return &repack{inputs: packs[start:end]}
		}
	}
	return nil
}

func (j *job) merge(ctx context.Context, snap *replica.Snapshot, r *repack) error {
	rewritten := r.inputs
	if r.keepLargeBlobs {
		rewritten = withoutLargeBlobPacks(r.inputs)
	}
	j.progressf("Merging %d packs of %d bytes", len(rewritten), sum(sizes(rewritten)))
	files, err := snap.Files(ctx, rewritten)
	if err != nil {
		return err
	}
	space := j.newSpace()
	defer space.Close()
	omissions, err := r.divide(ctx, files, j.newSpace())
	if err != nil {
		return err
	}
	for _, omit := range omissions {
		_, err := r.add(space, func(w io.Writer, work *scratch.Space) error {
			merger, err := pack.NewMerger(ctx, files, work)
			if err != nil {
				return err
			}
			return merger.Write(ctx, w, omit)
		})
		if err != nil {
			return err
		}
	}
	return j.publish(ctx, snap.State, r)
}

// chooseMerge returns the longest run that is worth merging, or an empty one.
func chooseMerge(sizes []int64) (start, end int) {
	start, end = longestRun(sizes, mergeGrowth, 0)
	if start < end || len(sizes) <= manyPacks {
		return start, end
	}
	if small := slices.DeleteFunc(slices.Clone(sizes), func(n int64) bool { return n > largePackBytes }); len(small) > manyPacks {
		return longestRun(sizes, reducedGrowth, 0)
	}
	return longestRun(sizes, reducedGrowth, largePackBytes)
}

// longestRun looks only at runs that have a pack of more than overBytes.
func longestRun(sizes []int64, growth float64, overBytes int64) (start, end int) {
	for i, total := range sizes {
		largest := total
		for k := i + 1; k < len(sizes) && total+sizes[k] <= maxPackBytes; k++ {
			total, largest = total+sizes[k], max(largest, sizes[k])
			pays := float64(total) >= growth*float64(largest) || total <= trivialBytes
			if pays && largest > overBytes && k+1-i > end-start {
				start, end = i, k+1
			}
		}
	}
	return start, end
}
