package maintain

import (
	"context"
	"slices"
	"sync"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/repo/derive"
)

// A clone has to compare the trees of every commit that the graph lacks, before its first byte. Upkeep of a large repository
// can take hours, and be interrupted any number of times. So there the graph comes first, and merges carry it over.

// A pack is of an import if it has importedEntryBytes for each entry of the log.
const importedEntryBytes = 64 << 10

// graphFirst completes the commit graph of a large repository before work on its packs.
func (j *job) graphFirst(ctx context.Context) {
	if _, s := j.Replica.Latest(); s != nil && j.isLarge(s) {
		_ = derive.Graph(ctx, j.Job, j.lasting(false)) // It is tried again afterwards.
	}
}

func (e *env) isLarge(s *wal.State) bool {
	return sum(sizes(withoutLargeBlobPacks(s.Packs))) >= e.largeBytes()
}

// keepsGraph reports whether merges carry the graph over. That goes to and fro in the old
// indexes and the new, so on a small cache it reads several times more than a new graph would.
func (e *env) keepsGraph(s *wal.State) bool {
	return e.isLarge(s) && (e.config.CacheBytes == 0 || sum(sizes(withoutLargeBlobPacks(s.Packs))) <= 2*e.config.CacheBytes)
}

// largeBytes is largePackBytes, except in tests.
func (e *env) largeBytes() int64 { return max(e.stagedPackBytes/(maxPackBytes/largePackBytes), 1) }

// lasting returns a function that gives the first packs of a state, up to any whose layer would soon be wasted.
func (j *job) lasting(quiet bool) func(*wal.State) []*wal.Pack {
	return func(s *wal.State) []*wal.Pack {
		if j.carriers.has(j.Repo) {
			return nil // Its merge is followed by another update.
		}
		packs := s.Mergeable()
		if quiet {
			packs = s.Packs
		}
		isCarried := j.keepsGraph(s) && !j.claims.hasRivalCollection(j)
		if i := slices.Index(j.taken(s)[:len(packs)], true); i >= 0 && !isCarried {
			packs = packs[:i]
		}
		// In a fast log the packs after the last large one are merged within a minute or two. Unless it is an import, most of their commits are of short branches.
		for j.fast && len(packs) > 0 && packs[len(packs)-1].Link.Size < largePackBytes && (!isCarried || !endsWithImport(packs)) {
			packs = packs[:len(packs)-1]
		}
		return packs
	}
}

// endsWithImport reports whether the last of some repacked packs was made of few, large pushes.
func endsWithImport(packs []*wal.Pack) bool {
	var bytes int64
	newest, before := packs[len(packs)-1].Newest, wal.Position(0)
	for _, p := range slices.Backward(packs) {
		if p.Newest < newest {
			before = p.Newest
			break
		}
		bytes += p.Link.Size
	}
	return bytes >= importedEntryBytes*int64(newest-before)
}

// carriers lets one merge of a repository at a time land and carry the graph over. Otherwise the next would find none to carry.
type carriers struct {
	// ended has a channel for each repository that has one, which is closed when that ends.
	ended sync.Map
}

func (c *carriers) has(repo wal.Repo) bool {
	_, has := c.ended.Load(repo)
	return has
}

func (c *carriers) begin(ctx context.Context, repo wal.Repo) (end func(), err error) {
	for mine := make(chan struct{}); ; {
		other, taken := c.ended.LoadOrStore(repo, mine)
		if !taken {
			return func() {
				c.ended.Delete(repo)
				close(mine)
			}, nil
		}
		cost.Of(ctx).Pause()
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// submitCarryingGraph logs a merge, and then makes again the layers that it has dropped.
func (w *rewriter) submitCarryingGraph(ctx context.Context, s *wal.State, e wal.Entry) (wal.Code, error) {
	end, err := w.carriers.begin(ctx, w.Repo)
	if err != nil {
		return 0, err
	}
	defer end()
	before, err := w.Take(ctx)
	if err != nil {
		return 0, err
	}
	defer before.Release()
	var covered int
	for _, d := range before.DerivedOf(wal.KindGraph) {
		covered = max(covered, d.Packs)
	}
	code, err := w.Submit(ctx, s, e)
	if err != nil || code != wal.Accepted || covered <= w.startIn(before.State) {
		return code, err
	}
	w.space.Close() // The drafts have the room that the old layers need.
	carried := map[packID]bool{}
	for _, p := range slices.Concat(before.Packs[:covered], w.inputs, w.outputs) {
		carried[idOf(p)] = true
	}
	err = derive.CarryGraph(ctx, w.Job, before, func(s *wal.State) []*wal.Pack {
		if i := slices.IndexFunc(s.Packs, func(p *wal.Pack) bool { return !carried[idOf(p)] }); i >= 0 {
			return s.Packs[:i]
		}
		return s.Packs
	})
	if err != nil && ctx.Err() == nil {
		w.Log.Info("the commit graph was not carried over a merge, so it will be made anew", "repo", w.Repo, "error", err)
	}
	return code, nil
}
