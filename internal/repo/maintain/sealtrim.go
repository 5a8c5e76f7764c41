package maintain

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/rewrite"
	"kedge.dev/kedge/internal/git/segment"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// A pack is written again if the segments have a part in trimShare of its bytes. Fewer are left to collection.
const trimShare = 8

// trim replaces one pack, from which the segments have taken much, by the rest of it. It reports whether there was one.
// While more segments are to come, it leaves the packs that they may empty.
func (s *sealer) trim(ctx context.Context, snap *replica.Snapshot) (trimmed bool, _ error) {
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return false, err
	}
	source, start, end := s.NewSource(files), snap.SealedPacks(), len(files)
	if len(s.marks) > 0 {
		next, err := source.Oldest(s.marks[0].ID)
		if err != nil {
			return false, err
		}
		for end = slices.Index(files, next.File); end > start && snap.Packs[end-1].LargeBlobs; {
			end--
		}
	}
	var turns bool
	plan := func(taken []bool) (planned []*repack) {
		planned, turns = s.planTrim(snap.State, snap.Packs[start:max(start, end)], taken[start:])
		return planned
	}
	err = s.withClaim(snap.State, plan, func(r []*repack) error {
		err := s.writeRest(ctx, snap.State, source, r[0], turns)
		if err != nil && (!turns || !errors.Is(err, rewrite.ErrCostly)) {
			return err
		}
		for _, name := range wal.PackNames(r[0].inputs) {
			delete(s.inherited, name)
			if err == nil {
				delete(s.taken, name)
			}
		}
		trimmed = true
		return nil
	})
	return trimmed, err
}

// planTrim returns at most one repack of some packs, and whether that is for its objects that have heirs.
func (s *sealer) planTrim(state *wal.State, packs []*wal.Pack, taken []bool) (_ []*repack, turns bool) {
	mayTurn := !state.Collecting() // No pack may come to rest on an heir that is condemned.
	for start, end := range freeRuns(packs, taken, func(p *wal.Pack) bool { return !p.Loose() && !p.Condemned && !isLent(state, p) }) {
		for i := start; i < end; i++ {
			if run := s.runToTurn(packs[i:end]); run != nil && mayTurn {
				return []*repack{{inputs: run}}, true
			}
			if taken, size := s.taken[packs[i].Link.Name()], packs[i].Link.Size; taken*trimShare >= size && s.hasRoomFor(size-taken) {
				return []*repack{{inputs: packs[i : i+1]}}, false
			}
		}
	}
	return nil, false
}

// runToTurn returns the first of some packs, if it is worth writing again for its objects that have heirs.
//
// A pack of large blobs is taken with those up to the next ordinary one. Alone, it could be moved ahead of
// the heirs before its replacement is logged. This way it is then no longer in a run, and the log refuses that.
func (s *sealer) runToTurn(packs []*wal.Pack) []*wal.Pack {
	if s.inherited[packs[0].Link.Name()] == 0 {
		return nil
	}
	run := packs[:1+slices.IndexFunc(packs, func(p *wal.Pack) bool { return !p.LargeBlobs })]
	var saved int64
	for _, name := range wal.PackNames(run) {
		saved += s.taken[name] + s.inherited[name]
	}
	if len(run) == 0 || saved*trimShare < sum(sizes(run)) || !s.hasRoomFor(sum(sizes(run))-saved) {
		return nil
	}
	return run
}

// writeRest replaces a run by its objects that are not sealed. If it turns, those that have heirs become deltas on them.
func (s *sealer) writeRest(ctx context.Context, state *wal.State, source *pack.Set, r *repack, turns bool) error {
	files, first := source.Files(), slices.Index(state.Packs, r.inputs[0])
	own, sealed := files[first:first+len(r.inputs)], pack.NewSet(nil, files[:state.SealedPacks()]...)
	var rest segment.Listing
	for _, f := range own {
		more, err := segment.Without(f, sealed, func() error { return cost.Check(ctx) })
		if err != nil {
			return err
		}
		rest = rest.Then(more)
	}
	w, bytes, last := copierOf(ctx, s.job, state, r, own), sum(sizes(r.inputs)), r.inputs[len(r.inputs)-1]
	defer w.close()
	if err := w.awaitRoom(bytes); err != nil {
		return err
	}
	w.source, w.hurried = source, !own[len(own)-1].HasGraph()
	w.postponed, w.reverse = last.Verbatim || !last.Repacked, last.Reversed
	switch {
	case rest.Len() == 0:
	case turns:
		if err := w.turn(rest, files[:first], s.heirs); err != nil {
			return err
		}
	default:
		made, err := w.writeChecked(w.copyOf(rest, bytes))
		if err != nil {
			return err
		}
		made.largeBlobs, made.verbatim, made.reversed = last.LargeBlobs, w.postponed, w.reverse
		w.drafts = append(w.drafts, made)
	}
	return w.logRepack()
}
