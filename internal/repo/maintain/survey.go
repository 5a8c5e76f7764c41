package maintain

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/prune"
	"kedge.dev/kedge/internal/log/history"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A survey is the result of marking: which objects of a run of packs are live. It is
// an estimate, which the rescue corrects, and is valid until its snapshot is released.
type survey struct {
	snap    *replica.Snapshot
	horizon wal.Position
	// files are those of all the state's packs, and source reads them.
	files  []*pack.File
	source *pack.Set

	// packs are the surveyed ones, which start at snap.Packs[first].
	packs []*wal.Pack
	first int
	// defaultBranch is the part of live that the default branch reaches.
	live, defaultBranch prune.Selection
	// staged is the packs that were made of live, unless they have garbage too.
	staged []*wal.Pack
}

// survey marks what the refs have reached since the horizon, in the packs from
// first up to end.
func (c collector) survey(ctx context.Context, snap *replica.Snapshot, first, end int, horizon wal.Position) (v *survey, err error) {
	v = &survey{snap: snap, horizon: horizon, packs: snap.Packs[first:end], first: first}
	snap.NoteScan()
	defer c.LendForWalk(snap)()
	c.Progressf("Marking in %d packs of %d bytes", len(v.packs), sum(sizes(v.packs)))
	if v.files, err = snap.Files(ctx, snap.Packs); err != nil {
		return nil, err
	}
	v.source = c.NewSource(v.files)
	marker := c.newMarker(pack.NewSet(nil, v.files[:first]...), v.files[first:end], v.source)
	tips, err := c.defaultBranchValues(ctx, snap.State, v)
	if err != nil {
		return nil, err
	}
	if err := marker.ReachLine(ctx, tips); err != nil {
		return nil, err
	}
	v.defaultBranch = marker.Marked()
	if err := marker.Reach(ctx, c.roots(ctx, snap.State, v.source, v.files[first:end], horizon)); err != nil {
		return nil, err
	}
	v.live = marker.Marked()
	return v, nil
}

func (c collector) newMarker(before *pack.Set, run []*pack.File, source *pack.Set) *prune.Marker {
	m := prune.NewMarker(before, run, source)
	m.KeepWithin(c.BytesAtOnce(1))
	m.WithBases = func(ctx context.Context, source *pack.Set, packs []*pack.File) (*pack.Set, func()) {
		space := c.NewSpace()
		return c.WithBases(ctx, space, source, packs, git.TypeTree), space.Close
	}
	m.InParallel = c.WaitInParallel
	m.ScanInParallel = c.InParallel
	return m
}

// defaultBranchValues yields the default branch's value after some earlier ones, since
// the latest may be in a pack that is not surveyed.
func (c collector) defaultBranchValues(ctx context.Context, s *wal.State, v *survey) ([]git.ID, error) {
	values := slices.Clone(s.Recent.DefaultTips)
	if isOld := v.first+len(v.packs) < len(s.Mergeable()); isOld {
		// None of the recent ones may be there, so it takes the value from when the last of those packs was made.
		then, err := c.valueAt(ctx, s, s.DefaultBranch, max(v.horizon, newest(s, v.packs)))
		if err != nil {
			return nil, err
		}
		values = append(values, then)
	}
	ref, _, err := s.Refs.Get(s.DefaultBranch)
	return append(values, ref.ID), err
}

// valueAt returns the value that a ref had at a position, or zero if it has not changed since.
func (c collector) valueAt(ctx context.Context, s *wal.State, name string, at wal.Position) (git.ID, error) {
	for e, err := range history.After(ctx, s, c.Replica.ReadFile, at) {
		if err != nil {
			return git.ID{}, err
		}
		if i := slices.IndexFunc(e.Updates, func(u wal.Update) bool { return u.Name == name }); i >= 0 {
			return e.Updates[i].Old, nil
		}
	}
	return git.ID{}, nil
}

func (v *survey) liveBytes(i int) int64    { return v.live.Slice(i, i+1).Bytes() }
func (v *survey) garbageBytes(i int) int64 { return v.packs[i].Link.Size - v.liveBytes(i) }

// mostlyGarbage returns the run whose garbage outweighs its live bytes by most,
// or an empty one.
//
// Large blobs are named by the ordinary packs that follow them, and would be rescued
// for those packs, even for their dead trees. So a run with large blobs takes in the
// ordinary packs that follow.
func (v *survey) mostlyGarbage() (start, end int) {
	var best, gain int64
	from, hasLargeBlobs := 0, false
	for i, p := range v.packs {
		if gain <= 0 {
			from, gain, hasLargeBlobs = i, 0, false
		}
		hasLargeBlobs = hasLargeBlobs || p.LargeBlobs
		isLast := i+1 == len(v.packs)
		endsOrdinaryPacks := !isLast && !p.LargeBlobs && v.packs[i+1].LargeBlobs
		mayEnd := !hasLargeBlobs || isLast || endsOrdinaryPacks
		gain += v.garbageBytes(i) - v.liveBytes(i)
		if gain > best && mayEnd {
			start, end, best = from, i+1, gain
		}
	}
	return start, end
}

// anyGarbage returns the run from the first pack that has garbage to the last
// pack of all, since even a clean one may hold deltas on the garbage. Unless it is
// thorough, a fork keeps a borrowed pack that is mostly live, since a copy of its own costs more.
func (v *survey) anyGarbage(thorough bool) (start, end int) {
	for ; start < len(v.packs); start++ {
		garbage := v.garbageBytes(start)
		worthSharing := !thorough && borrowed(v.snap.State, v.packs[start]) && garbage < v.liveBytes(start)
		if garbage != 0 && !worthSharing {
			break
		}
	}
	return start, len(v.packs)
}
