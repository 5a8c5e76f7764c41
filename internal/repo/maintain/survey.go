package maintain

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A survey is the result of marking: which objects of the packs from first on are live. It is
// an estimate, which the rescue corrects, and is valid until its snapshot is released.
type survey struct {
	*prune.Survey
	snap    *replica.Snapshot
	list    prune.List
	horizon wal.Position
	first   int
	// staged is the packs that were made of the live objects, unless they have garbage too.
	staged []*wal.Pack
}

// survey marks what the refs have reached since the horizon, in the packs from first on. It skips the
// segments of the default branch, unless it finds that the branch has left them.
func (c collector) survey(ctx context.Context, snap *replica.Snapshot, first int, horizon wal.Position) (*survey, error) {
	if c.waitsForLevel(snap.State) {
		return nil, needsLevel{wal.Format9, "collecting so large a repository"}
	}
	snap.NoteScan()
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return nil, err
	}
	v := &survey{snap: snap, list: c.listToCollect(ctx, files, snap), horizon: horizon}
	mark := func(first int, tip git.ID) (err error) {
		v.first = first
		c.Progressf("Marking in %d packs of %d bytes", len(files)-first, sum(sizes(snap.Packs[first:])))
		v.Survey, err = prune.NewSurvey(ctx, v.list, first, tip, c.roots(ctx, snap, v.list.Source, files[first:], horizon))
		return err
	}
	if sealed := wal.LastSealed(snap.State.Segments()); sealed.End > first {
		if err := mark(sealed.End, sealed.Tip); !errors.Is(err, prune.ErrUnreached) {
			return v, err
		}
	}
	return v, mark(first, git.ID{})
}

func (c collector) listOf(files []*pack.File) prune.List {
	return prune.List{Source: c.NewSource(files), InParallel: c.WaitInParallel}
}

func (v *survey) liveBytes(n int) int64      { return v.Live.Slice(n, n+1).Bytes() }
func (v *survey) garbageBytes(n int) int64   { return v.snap.Packs[n].Link.Size - v.liveBytes(n) }
func (v *survey) isMostlyGarbage(n int) bool { return v.garbageBytes(n) > v.liveBytes(n) }

// choose says, for each pack, whether it is to be condemned: if it was surveyed and is wanted, or depends on the garbage
// of such a pack. It leaves those from end on.
func (v *survey) choose(ctx context.Context, end int, wanted func(n int) bool) ([]bool, error) {
	chosen := make([]bool, len(v.snap.Packs))
	for n := v.first; n < end; n++ {
		chosen[n] = wanted(n)
	}
	return chosen, v.AddDependents(ctx, chosen[:end])
}

// chooseMostlyGarbage is choose for the packs that free more than they cost to copy, with those that
// depend on them. Of these it keeps the last so many that gain most, since none depends on a later one.
func (v *survey) chooseMostlyGarbage(ctx context.Context, end int) ([]bool, error) {
	chosen, err := v.choose(ctx, end, v.isMostlyGarbage)
	var best, gain int64
	start := end
	for n, isChosen := range slices.Backward(chosen) {
		if isChosen {
			gain += v.garbageBytes(n) - v.liveBytes(n)
		}
		if gain > best {
			start, best = n, gain
		}
	}
	clear(chosen[:start])
	return chosen, err
}

// chooseAnyGarbage is choose for the packs that have a dead object, or that mostly repeat earlier ones. Unless
// it is thorough, a fork keeps a borrowed pack that is mostly live, since a copy of its own costs more.
func (v *survey) chooseAnyGarbage(ctx context.Context, thorough bool) ([]bool, error) {
	return v.choose(ctx, len(v.snap.Mergeable()), func(n int) bool {
		return v.isMostlyGarbage(n) || (v.Dead[n] > 0 && (thorough || !borrowed(v.snap.State, v.snap.Packs[n])))
	})
}
