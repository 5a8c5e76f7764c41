package maintain

import (
	"context"
	"iter"
	"slices"
	"time"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// maxPackBytes caps what is written as one pack. One of over fullPackBytes is not joined with others again.
	maxPackBytes   = 1 << 30
	fullPackBytes  = maxPackBytes / 2
	largePackBytes = maxPackBytes / 8
	// maxSearchedBytes bounds the merges of a large repository that search for deltas. The others only copy.
	maxSearchedBytes = 16 << 20
	// behindPacks is more loose packs than a round has while folds keep up.
	behindPacks = urgentEntries * 3 / 4
	// behindObjects take about a round's gap to search.
	behindObjects = 1 << 16
	// maxFoldSearchTime leaves a fold time to copy before its server is taken to be far behind.
	maxFoldSearchTime = coldRounds * roundGap / 2

	// A merge's growth is how many times larger than its largest input it is. The more that is, the less
	// often a byte is rewritten. One is due once its growth and the number of packs add up to mergePatience.
	mergePatience = 40
	// While folds are far behind, up to maxRushPacks are left unmerged. Each costs every lookup a filter.
	maxRushPacks = 10 * mergePatience
	// Any merge that writes at most trivialBytes is worth a request saved on
	// each cold start.
	trivialBytes = 256 << 10
	// maxMergesAtOnce bounds those of one collection. Each has up to maxPackBytes of scratch files.
	maxMergesAtOnce = 8
	// A quiet repository is rewritten once one in reversalShare of its bytes has forward deltas.
	reversalShare = 5
)

// thresholds are the sizes at which merges change their ways.
type thresholds struct {
	// largeRepoBytes of packs, large blobs aside, make a repository large.
	largeRepoBytes                    int64
	searchedBytes, largeBlobPackBytes int64
}

func usualThresholds() thresholds {
	return thresholds{largeRepoBytes: largePackBytes, searchedBytes: maxSearchedBytes, largeBlobPackBytes: minLargeBlobPackBytes}
}

// A merger decides which packs to join.
type merger struct{ *job }

// fold turns the runs of loose packs into larger ones, side by side. That frees the
// records that carry them, and the memory that they take on every replica.
func (m merger) fold(ctx context.Context, snap *replica.Snapshot) error {
	// A search costs about what checking the pushes did, but on one processor.
	behind := m.fast || len(snap.Packs)-len(snap.Mergeable()) >= behindPacks
	runBytes := min(fullPackBytes-wal.StandaloneBytes, m.mergeBytes()/2)
	if behind {
		runBytes = urgentBytes
	}
	plan := func(taken []bool) []*repack { return planFolds(snap.Packs, taken, runBytes) }
	return m.withClaim(snap.State, plan, func(folds []*repack) error {
		var bytes []int64
		for _, r := range folds {
			bytes = append(bytes, sum(sizes(r.inputs)))
		}
		return m.InParallelWithin(ctx, max(m.cacheBytes()/segmentShare, m.mergeBytes()), bytes, func(ctx context.Context, i int) error {
			r := folds[i]
			files, err := snap.Files(ctx, r.inputs)
			if err != nil {
				return err
			}
			if !behind && jobs.CountObjects(files) < behindObjects && m.maySearch(snap.State, r.inputs) {
				if tooSlow, err := m.searchFold(ctx, snap, r); !tooSlow {
					return err
				}
				m.config.Log.Info("a fold takes too long to search for deltas, and only copies", "repo", m.Repo)
				r = &repack{inputs: r.inputs}
			}
			return copierOf(ctx, m.job, snap.State, r, files).merge()
		})
	})
}

// searchFold makes a fold that searches for deltas, unless that is too slow. Their bases lie all over the repository, and the
// primary of a large fleet has had too few requests to hold them. It would be replaced for that, by one that holds fewer still.
func (m merger) searchFold(ctx context.Context, snap *replica.Snapshot, r *repack) (tooSlow bool, _ error) {
	searching, giveUp := context.WithCancel(ctx)
	defer giveUp()
	drafted := func() bool { return true }
	if peers, _ := m.config.Replicas.Peers(); len(peers.Rank(string(m.Repo))) > smallFleet {
		drafted = time.AfterFunc(maxFoldSearchTime, giveUp).Stop
		defer drafted()
	}
	w, err := newRewriter(searching, m.job, snap, r)
	if err == nil {
		w.forFold(snap.Objects(ctx).Cache())
		w.drafted = drafted
		err = w.merge()
	}
	return err != nil && searching.Err() != nil && ctx.Err() == nil, err
}

// freeRuns yields the bounds of the longest runs of packs that suit, and are not taken.
func freeRuns(packs []*wal.Pack, taken []bool, suits func(*wal.Pack) bool) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) {
		var end int
		for start := 0; start < len(packs); start = end + 1 {
			for end = start; end < len(packs) && !taken[end] && suits(packs[end]); {
				end++
			}
			if end > start && !yield(start, end) {
				return
			}
		}
	}
}

// planFolds cuts the loose packs into runs of between runBytes and twice that, where they have so many.
func planFolds(packs []*wal.Pack, taken []bool, runBytes int64) (folds []*repack) {
	for start, end := range freeRuns(packs, taken, (*wal.Pack).Loose) {
		left, size := sum(sizes(packs[start:end])), int64(0)
		for i := start; i < end; i++ {
			size += packs[i].Link.Size
			left -= packs[i].Link.Size
			if left == 0 || min(size, left) >= runBytes {
				folds = append(folds, &repack{inputs: packs[start : i+1]})
				start, size = i+1, 0
			}
		}
	}
	return folds
}

// A mergeOutcome says what mergeNext found to do.
type mergeOutcome int

const (
	nothingToMerge mergeOutcome = iota
	merged
	// othersAtWork is nothingToMerge while other jobs have packs, after which there may be more.
	othersAtWork
)

// mergeNext does the merge that is most worthwhile, among the packs that no other job has. It calls claimed before the work.
// In a quiet repository it also searches and reverses, but only once the others have finished, since that takes in their results.
func (m merger) mergeNext(ctx context.Context, quiet bool, claimed func()) (outcome mergeOutcome, err error) {
	err = m.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
		outcome = nothingToMerge
		tip, _, err := snap.Refs.Get(snap.DefaultBranch)
		if err != nil {
			return err
		}
		sealed := snap.SealedPacks()
		packs := snap.Mergeable()[sealed:]
		plan := func(taken []bool) []*repack {
			if m.fast && foldsComeFirst(snap.Packs, taken) {
				return nil
			}
			if slices.Contains(taken, true) {
				outcome = othersAtWork
			} else if quiet && !snap.Collecting() {
				all := m.limits.planQuietMerges(snap.State, packs, !tip.ID.IsZero(), m.mergeBytes(), m.maySearch)
				all = append(all, m.planSegmentSearches(snap.State)...)
				return all[:min(1, len(all))]
			}
			for start, end := range freeRuns(packs, taken[sealed:], func(p *wal.Pack) bool { return !p.Condemned }) {
				if r := planMerge(packs[start:end], m.mergeBytes()); r != nil {
					return []*repack{r}
				}
			}
			return nil
		}
		return m.withClaim(snap.State, plan, func(r []*repack) error {
			outcome = merged
			claimed()
			return m.advance(ctx, snap, r[0])
		})
	})
	return outcome, err
}

// foldsComeFirst reports whether merges should leave the primary's link to the folds, for which pushes wait.
// A merge sends each byte a second time, and can do that after the rush.
func foldsComeFirst(packs []*wal.Pack, taken []bool) bool {
	var looseBytes, unmerged int64
	for i, p := range packs {
		if p.Loose() {
			looseBytes += p.Link.Size
		} else if !taken[i] && !p.LargeBlobs && p.Link.Size <= fullPackBytes {
			unmerged++
		}
	}
	return looseBytes >= 2*urgentBytes && unmerged < maxRushPacks
}

// mergeAll is for a collection that was asked for. It merges until no merge is worthwhile, or a collection is found open.
// It leaves what has been pushed since it began, or it would never end where folds come faster than it merges.
func (m merger) mergeAll(ctx context.Context) error {
	defer m.unreserve()
	var began wal.Position
	for more := true; more; {
		err := m.Step(ctx, jobs.TaskMerge, func(ctx context.Context, snap *replica.Snapshot) error {
			more = false
			if began == 0 || snap.Changed <= began {
				began = snap.Position
			}
			tip, _, err := snap.Refs.Get(snap.DefaultBranch)
			if err != nil || snap.Collecting() {
				return err
			}
			if err := m.reserve(ctx, snap.State, began); err != nil {
				return err
			}
			packs := packsThrough(snap.State, began)
			merges := m.limits.planQuietMerges(snap.State, packs[min(snap.SealedPacks(), len(packs)):], !tip.ID.IsZero(), m.mergeBytes(), m.maySearch)
			merges = append(merges, m.fewSegmentSearches(snap.State)...)
			merges = merges[:min(len(merges), maxMergesAtOnce)]
			more = len(merges) > 0
			var walked []int64
			for _, r := range merges {
				walked = append(walked, jobs.WalkedBytes(r.inputs...))
			}
			return m.InParallelWithin(ctx, m.BytesAtOnce(), walked, func(ctx context.Context, i int) error {
				return m.advance(ctx, snap, merges[i])
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// planQuietMerges returns the next merges of the first packs of a quiet repository, which can go side by side.
// An import brings the default branch with the last slice of its history. Until then no version is the newest.
func (t thresholds) planQuietMerges(s *wal.State, packs []*wal.Pack, hasDefaultBranch bool, limitBytes int64, maySearch func(*wal.State, []*wal.Pack) bool) []*repack {
	if r := t.planReversal(s, packs); hasDefaultBranch && r != nil && maySearch(s, r.rewritten()) {
		return []*repack{r}
	}
	if r := planMerge(packs, limitBytes); r != nil {
		return []*repack{r}
	}
	var searches []*repack
	for i, p := range packs {
		if p.Verbatim && !p.LargeBlobs && !borrowed(s, p) && !t.onlyCopies(s, p) && maySearch(s, packs[i:i+1]) {
			searches = append(searches, &repack{inputs: packs[i : i+1]})
		}
	}
	return searches
}

// reverses reports whether a run that follows some packs is written with its newest versions whole.
// If a later run were, a clone would have a whole copy of each busy file from each pack.
func reverses(before []*wal.Pack) bool { return len(withoutLargeBlobPacks(before)) == 0 }

// planReversal returns a merge of the first packs of a small repository, if enough of them has not been reversed.
// A fork's copy of a pack that it borrows would cost more than it saves.
func (t thresholds) planReversal(s *wal.State, packs []*wal.Pack) *repack {
	if end := slices.IndexFunc(packs, func(p *wal.Pack) bool { return borrowed(s, p) }); end >= 0 {
		packs = packs[:end]
	}
	var total, forward int64
	for _, p := range withoutLargeBlobPacks(packs) {
		total += p.Link.Size
		if !p.Reversed {
			forward += p.Link.Size
		}
	}
	if t.isLarge(s) || forward <= total/reversalShare {
		return nil
	}
	return &repack{inputs: packs, keepLargeBlobs: true}
}

// isLarge is true of a repository whose clones take their bytes from segments, or will once those can be made.
func (t thresholds) isLarge(s *wal.State) bool {
	return s.SealedPacks() > 0 || sum(sizes(withoutLargeBlobPacks(s.Packs))) >= t.largeRepoBytes
}

// planMerge returns a merge of up to limitBytes that is worthwhile, with no drafts yet, or nil.
func planMerge(packs []*wal.Pack, limitBytes int64) *repack {
	ordinary := withoutLargeBlobPacks(packs)
	if start, end := chooseMerge(sizes(ordinary), limitBytes); start < end {
		run := packs[slices.Index(packs, ordinary[start]) : slices.Index(packs, ordinary[end-1])+1]
		return &repack{inputs: run, keepLargeBlobs: true}
	}
	if len(packs)-len(ordinary) > maxLargeBlobPacks {
		if start, end := chooseMerge(sizes(packs), limitBytes); start < end {
			return &repack{inputs: packs[start:end]}
		}
	}
	return nil
}

// onlyCopies reports whether a merge of some packs is not worth a search for deltas. See journal/decisions/segments.md.
func (t thresholds) onlyCopies(s *wal.State, packs ...*wal.Pack) bool {
	return sum(sizes(packs)) >= t.searchedBytes && t.isLarge(s)
}

func (m merger) merge(ctx context.Context, snap *replica.Snapshot, r *repack) error {
	for _, s := range snap.State.Segments() {
		if snap.Packs[s.End-1] == r.inputs[0] {
			return m.searchSegment(ctx, snap, r, s)
		}
	}
	if m.fast || m.limits.onlyCopies(snap.State, r.rewritten()...) || !m.maySearch(snap.State, r.rewritten()) {
		files, err := snap.Files(ctx, r.rewritten())
		if err != nil {
			return err
		}
		w := copierOf(ctx, m.job, snap.State, r, files)
		w.hurried = m.fast
		w.reached = snap.Objects(ctx).Through(m.NewSource(nil).Cache())
		return w.merge()
	}
	w, err := newRewriter(ctx, m.job, snap, r)
	if err != nil {
		return err
	}
	return w.merge()
}

// chooseMerge returns the run that would grow most, if merging it is due, or else an empty one.
func chooseMerge(sizes []int64, limitBytes int64) (start, end int) {
	var best float64
	joinable := 0
	for i, total := range sizes {
		largest := total
		for k := i + 1; k < len(sizes) && max(largest, sizes[k]) <= limitBytes/2 && total+sizes[k] <= limitBytes; k++ {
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
	// A pack that is large but not full would be written again for little growth, so that merge waits for more.
	// The output is a few percent smaller than the inputs, since deltas name their bases by offset.
	total := sum(sizes[start:end])
	nearlyFull := total > largePackBytes && total-total/8 <= limitBytes/2 && joinable < 2*mergePatience
	if nearlyFull || best+float64(joinable) < mergePatience {
		return 0, 0
	}
	return start, end
}

// borrowed reports whether a pack is another repository's.
func borrowed(s *wal.State, p *wal.Pack) bool { return wal.OwnerOf(p.Link.Key) != s.Repo }
