package maintain

import (
	"cmp"
	"context"
	"slices"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// maxPackBytes caps what is written as one pack. One of over fullPackBytes is not joined with others again.
	maxPackBytes  = 1 << 30
	fullPackBytes = maxPackBytes / 2
	// largePackBytes is enough to be worth a whole copy of each file that has changed in it.
	largePackBytes = maxPackBytes / 8
	// behindPacks is more loose packs than a round has while folds keep up.
	behindPacks = urgentEntries * 3 / 4
	// behindObjects take about a round's gap to search.
	behindObjects = 1 << 16

	// A merge's growth is how many times larger than its largest input it is. The more that is, the less
	// often a byte is rewritten. One is due once its growth and the number of packs add up to mergePatience.
	mergePatience = 40
	// Any merge that writes at most trivialBytes is worth a request saved on
	// each cold start.
	trivialBytes = 256 << 10
	// A quiet repository is rewritten once one in reversalShare of its bytes has forward deltas.
	reversalShare = 5
)

// A merger decides which packs to join.
type merger struct{ *job }

// fold turns each run of loose packs into one, which frees the records that
// carry them, and the memory that they take on every replica.
func (m merger) fold(ctx context.Context, snap *replica.Snapshot) error {
	for start := 0; start < len(snap.Packs); {
		end, total := start, int64(0)
		for end < len(snap.Packs) && snap.Packs[end].Loose() && total+snap.Packs[end].Link.Size <= maxPackBytes {
			end, total = end+1, total+snap.Packs[end].Link.Size
		}
		if end > start {
			w, err := newRewriter(ctx, m.job, snap, &repack{inputs: snap.Packs[start:end]})
			if err == nil {
				w.forFold(snap.Objects(ctx).Cache())
				err = w.merge()
			}
			if err != nil {
				return err
			}
		}
		start = max(end, start+1)
	}
	return nil
}

// mergeAll merges until no merge is worthwhile, or a collection is found open. Quiet means that
// the pushes have stopped, or that gc was asked for. Work that was asked for leaves what has been
// pushed since it began, or it would never end where folds come faster than it merges.
func (m merger) mergeAll(ctx context.Context, quiet bool) error {
	var began wal.Position
	for more := true; more; {
		err := m.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
			began = cmp.Or(began, snap.Position)
			tip, _, err := snap.Refs.Get(snap.DefaultBranch)
			if err != nil {
				return err
			}
			quiet = quiet && !m.inHurry()
			r := planMerge(snap.Mergeable())
			if quiet {
				r = cmp.Or(r, planSearch(snap.State))
			}
			// An import brings the default branch with the last slice of its history. Until then no version is the newest.
			if quiet && !tip.ID.IsZero() {
				r = cmp.Or(planReversal(snap.State), r)
			}
			later := r != nil && min(snap.Changed, newest(snap.State, r.inputs[:1])) > began
			more = r != nil && !snap.Collecting() && (m.Unasked || !later)
			if !more {
				return nil
			}
			m.snapshotFirst(ctx, snap, quiet, r.inputs)
			more = !m.inHurry() // Another may be due by then, and the sweep must not wait for ever.
			return m.merge(ctx, snap, r)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// snapshotFirst comes before work on some packs. After a large import that takes
// many minutes, and without a snapshot pack a cold clone reads its files one by one.
func (j *job) snapshotFirst(ctx context.Context, snap *replica.Snapshot, quiet bool, packs []*wal.Pack) {
	if sum(sizes(packs)) >= largePackBytes {
		_ = j.updateSnapshotPack(ctx, snap, quiet) // It is tried again after the work.
	}
}

// reverses reports whether a run that follows some packs is written with its newest versions whole.
// If a young run were, a clone would have a whole copy of each busy file from each pack.
func reverses(before, run []*wal.Pack) bool {
	return len(withoutLargeBlobPacks(before)) == 0 || sum(sizes(withoutLargeBlobPacks(run))) >= largePackBytes
}

// planReversal cuts the list into runs that each fit in one pack, and returns a merge of the first in
// which enough has not been reversed. A fork's copy of a pack that it borrows would cost more than it saves.
func planReversal(s *wal.State) *repack {
	isDone := func(p *wal.Pack) bool {
		return borrowed(s, p) || (p.Reversed && !p.LargeBlobs && p.Link.Size > fullPackBytes)
	}
	packs := s.Mergeable()
	var end int
	for start := 0; start < len(packs); start = max(end, start+1) {
		var total, forward int64
		for end = start; end < len(packs) && !isDone(packs[end]); end++ {
			p := packs[end]
			if p.LargeBlobs {
				continue
			}
			if total > 0 && total+p.Link.Size > maxPackBytes {
				break
			}
			total += p.Link.Size
			if !p.Reversed {
				forward += p.Link.Size
			}
		}
		if forward > total/reversalShare && reverses(packs[:start], packs[start:end]) {
			return &repack{inputs: packs[start:end], keepLargeBlobs: true}
		}
	}
	return nil
}

// planSearch returns a merge of the first pack that a fold has only copied, or nil.
func planSearch(s *wal.State) *repack {
	for _, p := range s.Mergeable() {
		if p.Verbatim && !p.LargeBlobs && !borrowed(s, p) {
			return &repack{inputs: []*wal.Pack{p}}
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
		if start, end := chooseMerge(sizes(packs)); start < end {
			return &repack{inputs: packs[start:end]}
		}
	}
	return nil
}

func (m merger) merge(ctx context.Context, snap *replica.Snapshot, r *repack) error {
	w, err := newRewriter(ctx, m.job, snap, r)
	if err != nil {
		return err
	}
	return w.merge()
}

// chooseMerge returns the run that would grow most, if merging it is due, or else an empty one.
func chooseMerge(sizes []int64) (start, end int) {
	var best float64
	joinable := 0
	for i, total := range sizes {
		largest := total
		for k := i + 1; k < len(sizes) && max(largest, sizes[k]) <= fullPackBytes && total+sizes[k] <= maxPackBytes; k++ {
			total += sizes[k]
			largest = max(largest, sizes[k])
			growth := float64(total) / float64(largest)
			if total <= trivialBytes {
				growth = float64(mergePatience + k - i)
			}
			if growth > best {
				start, end, best = i, k+1, growth
			}
			if k == i+1 {
				joinable++
			}
		}
	}
	if best+float64(joinable) < mergePatience {
		return 0, 0
	}
	return start, end
}
