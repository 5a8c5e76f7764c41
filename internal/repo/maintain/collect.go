package maintain

import (
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A routine collection looks at twice the bytes of the packs that have newly expired, and at least
	// minSurveyBytes. One time in deeperOdds it looks deeperFactor times as far
	// back, and so on, so old garbage is found at a bounded cost on average.
	minSurveyBytes = 32 << 20
	deeperOdds     = 8
	deeperFactor   = 4

	// defaultBranchPackBytes is the size from which what the default branch reaches gets a
	// pack of its own.
	defaultBranchPackBytes = 1 << 20

	// hookGrace bounds how long undelivered webhook events outlast the retention window.
	hookGrace = 7 * 24 * time.Hour
)

// A collector removes what has expired.
type collector struct {
	*job
	now age.Moment
	// answering, unless zero, is how long before now the oldest answer began that is still being sent.
	answering time.Duration
	// storeTime is by the store's clock, and so is expected, the position up to which the window has passed. Neither ends any retention.
	storeTime time.Time
	expected  wal.Position
}

// horizon returns the position up to which nothing need be retained for readers.
func (c collector) horizon(s *wal.State) wal.Position { return max(history.Oldest(s), c.unread(s)) }

// condemning returns an entry that ends retention at a horizon. Events that a webhook has yet to deliver are kept for up to hookGrace longer.
func (c collector) condemning(s *wal.State, run []*wal.Pack, horizon wal.Position) wal.Entry {
	delivered := horizon
	for _, hook := range s.Hooks {
		if hook.Cursor < s.Changed {
			delivered = min(delivered, max(hook.Done(), c.olderThan(s, c.retain+hookGrace)))
		}
	}
	return wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(run), Expire: horizon, KeepForHooks: horizon - delivered}}
}

// collectYoung closes the generation, and begins a collection if one is worthwhile.
//
// A collection reads all that is retained, so it waits until the newly expired
// positions number half the retained ones. It writes no more than it frees, so all collections together
// write no more than was pushed.
func (c collector) collectYoung(ctx context.Context, snap *replica.Snapshot) error {
	horizon := c.horizon(snap.State)
	if 2*(horizon-snap.Expired) < snap.Position-horizon {
		return c.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
	}
	if snap.Collecting() {
		return errOvertaken
	}
	// Only the packs that began before the horizon can have garbage. The value that each ref then had is a root, so
	// the later packs need not be read to tell what is live. The rescue reads them, for whatever else they need.
	through := snap.Position
	if older := packsThrough(snap.State, horizon); len(older) < len(snap.Mergeable()) {
		through = snap.Packs[len(older)].Newest
	}
	if err := c.reserve(ctx, snap.State, through); err != nil {
		return err
	}
	packs := packsThrough(snap.State, through)
	v, err := c.survey(ctx, snap, surveyStart(packs, snap.Expired), len(packs), horizon)
	if err != nil {
		return err
	}
	start, end := v.mostlyGarbage()
	return c.condemn(ctx, v, start, end)
}

// surveyStart returns the oldest pack that a routine collection looks at.
func surveyStart(packs []*wal.Pack, expired wal.Position) int {
	var young int64
	for _, p := range slices.Backward(packs) {
		if p.Repacked && p.Newest <= expired {
			break
		}
		young += p.Link.Size
	}
	budget := max(2*young, minSurveyBytes)
	for all := sum(sizes(packs)); budget < all && random.Below(deeperOdds) == 0; {
		budget *= deeperFactor
	}
	start := len(packs)
	for start > 0 && packs[start-1].Link.Size <= budget {
		start, budget = start-1, budget-packs[start-1].Link.Size
	}
	return start
}

// condemn closes the generation. If the run of surveyed packs from start up to end is
// not empty, it first stages the run's live objects, and the same entry condemns it.
//
// Staging is only an optimisation: without it, each later push would have to copy
// the live objects that it needs from the run. What it has logged outlasts this job: a later survey
// finds those objects in the staged packs, and takes their forms in the run for garbage.
func (c collector) condemn(ctx context.Context, v *survey, start, end int) error {
	run := v.packs[start:end]
	if start < end {
		if err := c.stage(ctx, v, start, end); err != nil {
			return err
		}
	}
	if err := c.Propose(ctx, v.snap.State, c.condemning(v.snap.State, run, v.horizon)); err != nil {
		return err
	}
	c.report.addGarbage(v, start, end)
	return nil
}

// stage writes the live objects of some surveyed packs into new packs ahead of them.
// Large blobs come first, and then what the default branch reaches, so that a clone reads
// whole files. Each of the two gets its own pack only if it is large enough.
func (c collector) stage(ctx context.Context, v *survey, start, end int) error {
	live := v.live.Slice(start, end)
	if live.Len() == 0 {
		return nil
	}
	defer c.LendAmong(v.snap.Bytes() + live.Bytes())() // Each part is checked against those that are already staged.
	c.Progressf("Writing %d live objects", live.Len())
	var apart []prune.Selection
	rest, defaultBranch := live, v.defaultBranch.Slice(start, end)
	if large := live.LargeBlobs(); large.Bytes() >= minLargeBlobPackBytes {
		apart = append(apart, large)
		rest, defaultBranch = rest.Without(large), defaultBranch.Without(defaultBranch.LargeBlobs())
	}
	w := rewriterOf(ctx, c.job, v.snap, v.source, &repack{inputs: v.packs[start:end], stage: true})
	if w.defaultApart = defaultBranch.Bytes() >= defaultBranchPackBytes; w.defaultApart {
		apart = append(apart, defaultBranch)
		rest = rest.Without(defaultBranch)
	}
	err := w.collect(live, append(apart, rest)...)
	if hasNoGarbage := !w.copies || w.losesBases; hasNoGarbage {
		v.staged = slices.Concat(w.staged, w.outputs)
	}
	return err
}

// drop ends the open collection, if there is one, whoever began it. It rescues
// what the retained refs and the later packs need, and the earlier packs lack.
func (c collector) drop(ctx context.Context, snap *replica.Snapshot) error {
	start, end := snap.Condemned()
	if start == end {
		return nil
	}
	snap.NoteScan()
	defer c.LendForWalk(snap)()
	c.Progressf("Rescuing what is still needed from %d condemned packs", end-start)
	w, err := newRewriter(ctx, c.job, snap, &repack{inputs: snap.Packs[start:end]})
	if err != nil {
		return err
	}
	marker := c.newMarker(w.before, w.replaced, w.source)
	if err := marker.Reach(ctx, c.roots(ctx, snap.State, w.source, w.replaced, history.Oldest(snap.State))); err != nil {
		return err
	}
	if err := marker.Support(ctx, w.later); err != nil {
		return err
	}
	if err := w.collect(marker.Marked()); err != nil {
		return err
	}
	c.mayHaveMissed = marker.Marked().Len() > 0
	return nil
}
