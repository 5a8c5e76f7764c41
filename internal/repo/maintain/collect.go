package maintain

import (
	"context"
	"io"
	"slices"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/base/random"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

const (
	// A routine collection looks at twice the young packs' bytes, and at least
	// minSurveyBytes. One time in deeperOdds it looks deeperFactor times as far
	// back, and so on, so old garbage is found at a bounded cost on average.
	minSurveyBytes = 32 << 20
	deeperOdds     = 8
	deeperFactor   = 4

	// defaultBranchPackBytes is the size from which what the default branch reaches gets a
	// pack of its own.
	defaultBranchPackBytes = 1 << 20

	// Replicas are given time to download staged packs at this rate, which is half the
	// rate at which they pass them on. Pushes to a slower replica have to wait for it.
	downloadBytesPerSecond = 24 << 20
	maxDownloadPause       = time.Minute

	// hookGrace bounds how long undelivered webhook events delay collection.
	hookGrace = 7 * 24 * time.Hour
)

func collecting(s *wal.State) bool {
	start, end := s.Condemned()
	return start < end
}

// horizon returns the position up to which events are older than the retention
// window, given a time that the bucket's clock has reached. Events that a
// webhook has yet to deliver are kept for up to hookGrace longer.
func (j *job) horizon(s *wal.State, now time.Time) wal.Position {
	horizon := s.Timeline.Reached(now.Add(-j.config.Retain))
	for _, hook := range s.Hooks {
		if hook.Cursor < s.Changed {
			horizon = min(horizon, max(hook.Done(), s.Timeline.Reached(now.Add(-j.config.Retain-hookGrace))))
		}
	}
	return max(history.Oldest(s), horizon)
}

// collectYoung closes the generation, and begins a collection if one is worthwhile.
//
// A collection reads all that is retained, so it waits until the newly expired
// positions number half the retained ones. It writes no more than it frees, so all collections together
// write no more than was pushed.
func (j *job) collectYoung(ctx context.Context, snap *replica.Snapshot, horizon wal.Position) error {
	if 2*(horizon-snap.Expired) < snap.Position-horizon {
		return j.propose(ctx, snap.State, wal.Entry{Condemn: &wal.Condemn{}})
	}
	if collecting(snap.State) {
		return errOvertaken
	}
	v, err := j.survey(ctx, snap, surveyStart(snap.State), len(mergeable(snap.State)), horizon)
	if err != nil {
		return err
	}
	start, end := v.mostlyGarbage()
	return j.condemn(ctx, v, start, end)
}

// surveyStart returns the oldest pack that a routine collection looks at.
func surveyStart(s *wal.State) int {
	packs := mergeable(s)
	var young int64
	for _, p := range slices.Backward(packs) {
		if p.Repacked && p.Newest <= s.Expired {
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
// the live objects that it needs from the run.
func (j *job) condemn(ctx context.Context, v *survey, start, end int) error {
	run := v.packs[start:end]
	if start < end {
		pause, err := j.stage(ctx, v, start, end)
		if err != nil {
			return err
		}
		if !clock.Sleep(ctx, min(pause, maxDownloadPause)) {
			return ctx.Err()
		}
	}
	if err := j.propose(ctx, v.state, wal.Entry{Condemn: &wal.Condemn{Packs: names(run), Expire: v.horizon}}); err != nil {
		return err
	}
	j.report.addGarbage(v, start, end)
	return nil
}

// stage writes the live objects of some surveyed packs into new packs ahead of them,
// and returns how long replicas need to download those. Large blobs come first, and
// then what the default branch reaches, so that a clone reads whole files. Each of
// the two gets its own pack only if it is large enough.
func (j *job) stage(ctx context.Context, v *survey, start, end int) (time.Duration, error) {
	rest := v.live.Slice(start, end)
	if rest.Len() == 0 {
		return 0, nil
	}
	j.progressf("Writing %d live objects", rest.Len())
	space := j.newSpace()
	defer space.Close()
	r := &repack{inputs: v.packs[start:end], stage: true, dependsOn: v.state.Packs[:v.first+start]}
	before := pack.NewSet(nil, v.files[:v.first+start]...)
	setApart := func(part prune.Selection, minBytes int64) error {
		size, err := part.Bytes()
		if err == nil && size >= minBytes {
			before, err = r.keep(ctx, space, before, v.source, part)
			rest = rest.Without(part)
		}
		return err
	}
	largeBlobs, err := rest.Only(pack.Object.IsLargeBlob)
	if err != nil {
		return 0, err
	}
	if err := setApart(largeBlobs, minLargeBlobPackBytes); err != nil {
		return 0, err
	}
	r.largeBlobDrafts = len(r.drafts)
	largeBlobBytes := r.bytes()
	if err := setApart(rest.Within(v.defaultBranch.Slice(start, end)), defaultBranchPackBytes); err != nil {
		return 0, err
	}
	if err := setApart(rest, 0); err != nil {
		return 0, err
	}
	pause := time.Duration(r.bytes()/(downloadBytesPerSecond/1000)) * time.Millisecond
	return pause + j.replica.DistributionLag(r.bytes()-largeBlobBytes), j.publish(ctx, v.state, r)
}

// drop ends the open collection, if there is one, whoever began it. It rescues
// what the retained refs and the later packs need, and the earlier packs lack.
func (j *job) drop(ctx context.Context, snap *replica.Snapshot) error {
	start, end := snap.Condemned()
	if start == end {
		return nil
	}
	j.progressf("Rescuing what is still needed from %d condemned packs", end-start)
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	before, source := pack.NewSet(nil, files[:start]...), newSource(files)
	marker := prune.NewMarker(before, files[start:end], source)
	if err := marker.Reach(ctx, history.Roots(ctx, snap.State, j.replica.ReadFile, history.Oldest(snap.State))); err != nil {
		return err
	}
	if err := marker.Support(ctx, files[end:]); err != nil {
		return err
	}
	space := j.newSpace()
	defer space.Close()
	// Nothing else can be condemned before this run is dropped, so the earlier
	// packs keep all their objects, and need not be listed in dependsOn.
	r := &repack{inputs: snap.Packs[start:end]}
	if _, err := r.keep(ctx, space, before, source, marker.Marked()); err != nil {
		return err
	}
	return j.publish(ctx, snap.State, r)
}

// keep writes a selection as draft packs that follow before, and returns before plus
// those packs.
func (r *repack) keep(ctx context.Context, space *scratch.Space, before, source *pack.Set, selection prune.Selection) (*pack.Set, error) {
	parts, err := selection.Split(maxPackBytes)
	if err != nil {
		return nil, err
	}
	for _, part := range parts {
		file, err := r.add(space, func(w io.Writer, work *scratch.Space) error {
			return part.Write(ctx, w, before, source, work)
		})
		if err != nil {
			return nil, err
		}
		before = before.With(file)
	}
	return before, nil
}
