package maintain

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/age"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// A routine collection looks at twice the bytes of the packs that have newly expired, and at least
	// minSurveyBytes. One time in deeperOdds it looks deeperFactor times as far
	// back, and so on, so old garbage is found at a bounded cost on average.
	minSurveyBytes = 32 << 20
	deeperOdds     = 8
	deeperFactor   = 4

	// hookGrace bounds how long undelivered webhook events outlast the retention window.
	hookGrace = 7 * 24 * time.Hour
)

// A collector removes what has expired.
type collector struct {
	*job
	now age.Moment
	// answering, unless zero, is how long before now the oldest answer began that is still being sent.
	answering time.Duration
	// storeTime is by the store's clock. So are expected, the position up to which the window has passed, and
	// expectedDeletions, the same for deleted repositories. None of them ends any retention.
	storeTime                   time.Time
	expected, expectedDeletions wal.Position
	// inherited is the result of [collector.droppedByAncestors].
	inherited map[string]bool
}

// horizon returns the position up to which nothing need be retained for readers.
func (c collector) horizon(s *wal.State) wal.Position {
	return max(history.Oldest(s), c.sparingDeletion(s, c.unread(s)))
}

// expireAt condemns packs, and ends retention at a horizon. Events that a webhook has yet to deliver are kept for up to hookGrace longer.
func (c collector) expireAt(ctx context.Context, snap *replica.Snapshot, packs []*wal.Pack, horizon wal.Position) error {
	look, err := c.trail().KeepExpiring(ctx, snap, horizon)
	if err != nil {
		return err
	}
	s := snap.State
	delivered := horizon
	for _, hook := range s.Hooks {
		if hook.Cursor < s.Changed {
			delivered = min(delivered, max(hook.Done(), c.olderThan(s, c.retain+hookGrace)))
		}
	}
	err = c.Propose(ctx, s, wal.Entry{Condemn: &wal.Condemn{Packs: wal.PackNames(packs), Expire: horizon, KeepForHooks: horizon - delivered}})
	return cmp.Or(err, look(ctx))
}

// expiresEnough is about a routine collection. That reads all that is retained, so it waits until the newly expired positions number half the retained ones.
func expiresEnough(s *wal.State, horizon wal.Position) bool {
	return 2*(horizon-s.Expired) >= s.Position-horizon
}

func (c collector) isWorthwhile(s *wal.State) bool {
	return expiresEnough(s, c.horizon(s)) && !c.waitsForLevel(s)
}

// collectYoung closes the generation, and begins a collection if one is worthwhile. Unless it withholds, that writes no more
// than it frees, so all collections together write no more than was pushed.
func (c collector) collectYoung(ctx context.Context, snap *replica.Snapshot) error {
	if !c.isWorthwhile(snap.State) {
		return c.Propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
	}
	if !c.limits.isLarge(snap.State) {
		return c.condemnMostlyGarbage(ctx, snap)
	}
	c.graphFirst(ctx)
	return c.Step(ctx, jobs.TaskCollect, c.condemnMostlyGarbage)
}

// waitsForLevel reports whether a repository is too large to be marked without graphs, and cannot have them yet.
func (c collector) waitsForLevel(s *wal.State) bool {
	return c.Replica.Format() < wal.Format9 && sum(sizes(withoutLargeBlobPacks(s.Packs))) >= c.largeBytes()
}

func (c collector) condemnMostlyGarbage(ctx context.Context, snap *replica.Snapshot) error {
	if snap.Collecting() {
		return errOvertaken
	}
	horizon := c.horizon(snap.State)
	// Only the packs that began before the horizon can have garbage.
	through := snap.Position
	if older := packsThrough(snap.State, horizon); len(older) < len(snap.Mergeable()) {
		through = snap.Packs[len(older)].Newest
	}
	if err := c.reserve(ctx, snap.State, through); err != nil {
		return err
	}
	packs := packsThrough(snap.State, through)
	serving, err := stillServing(ctx, snap, packs)
	if err != nil {
		return err
	}
	start, firstServing := surveyStart(packs, snap.Expired), slices.Index(serving, true)
	if firstServing >= 0 {
		start = min(start, firstServing)
	}
	v, err := c.survey(ctx, snap, start, horizon)
	if err != nil {
		return err
	}
	var chosen []bool
	if firstServing >= 0 { // Those go whatever they cost to copy.
		chosen, err = v.choose(ctx, len(packs), func(n int) bool { return v.isMostlyGarbage(n) || (serving[n] && v.Dead[n] > 0) })
	} else {
		chosen, err = v.chooseMostlyGarbage(ctx, len(packs))
	}
	if err != nil {
		return err
	}
	return c.condemn(ctx, v, chosen)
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

// condemn closes the generation. If any packs are chosen, it first stages their live objects, and the same entry condemns them.
func (c collector) condemn(ctx context.Context, v *survey, chosen []bool) error {
	var packs []*wal.Pack
	for n, p := range v.snap.Packs {
		// Format 8 can condemn only a run.
		if len(packs) > 0 && c.Replica.Format() < wal.Format9 && slices.Contains(chosen[n:], true) {
			chosen[n] = true
		}
		if chosen[n] {
			packs = append(packs, p)
		}
	}
	if err := c.stage(ctx, v, chosen); err != nil {
		return err
	}
	if err := c.expireAt(ctx, v.snap, packs, v.horizon); err != nil {
		return err
	}
	c.report.addGarbage(v, func(n int) bool { return chosen[n] })
	return nil
}

// stage writes the live objects of the chosen packs into new packs ahead of them.
//
// That is only an optimisation: without it, each later push would have to copy the live objects that it needs from
// those packs. What it has logged outlasts this job: a later survey finds those objects in the staged packs first.
func (c collector) stage(ctx context.Context, v *survey, chosen []bool) error {
	var live int
	for n := range chosen {
		if chosen[n] {
			live += v.Live.Slice(n, n+1).Len()
		}
	}
	if live == 0 {
		return nil
	}
	c.Progressf("Writing %d live objects", live)
	k := c.newKeeper(ctx, v.snap, v.list, chosen, true)
	defer k.close()
	garbage, err := k.keep(v.Live)
	if garbage == 0 {
		v.staged = slices.Concat(k.staged, k.outputs)
	}
	return err
}

// drop ends the open collection, if there is one, whoever began it. It rescues
// what the retained refs and the other packs need, and no earlier pack has.
func (c collector) drop(ctx context.Context, snap *replica.Snapshot) error {
	if !snap.Collecting() {
		return nil
	}
	snap.NoteScan()
	c.Progressf("Rescuing what is still needed from %d condemned packs", len(snap.Condemned()))
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	list, condemned := c.listToCollect(ctx, files, snap), make([]bool, len(files))
	for n, p := range snap.Packs {
		condemned[n] = p.Condemned
	}
	k := c.newKeeper(ctx, snap, list, condemned, false)
	defer k.close()
	rescued, err := prune.Rescue(ctx, list, condemned, c.roots(ctx, snap, list.Source, k.replaced, history.Oldest(snap.State)))
	if err != nil {
		return err
	}
	if _, err := k.keep(rescued); err != nil {
		return err
	}
	c.mayHaveMissed = rescued.Len() > 0
	return nil
}
