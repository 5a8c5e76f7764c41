package derive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/upload/history"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// The commit graph is kept in layers, each for a run of packs. A repack drops the layers from
// its inputs on, and they are made again. After a large repository's merge that is done at once, from the old ones: see [CarryGraph].
//
// Most of a busy repository's young commits are on short branches, which no long walk reads and which are collected
// when they expire. So until then, or until the pushes stop, a large run's layer has only the default branch's commits.
const (
	// MinGraphObjects is the size of the smallest repository that gets a graph. A layer ends with
	// the pack that brings it to that size, so that a large one is not made again for a small repack.
	MinGraphObjects = 4096
	// MinLayerObjects must lie beyond those that are covered, for a layer to be added.
	MinLayerObjects = 256

	// maxLayersAtOnce bounds the memory of making them. One processor adds about 5,000 commits a second.
	maxLayersAtOnce = 4

	// scanCacheBytes bounds the resolved objects of the making of one derived file.
	scanCacheBytes = 64 << 20
)

// updateGraph adds layers for the first packs that have none, which it makes side by side.
func (r deriver) updateGraph(ctx context.Context) error {
	snap := r.snap
	packs := r.lasting(snap.State)
	if snap.Collecting() {
		return nil
	}
	files, err := snap.Files(ctx, packs)
	if err != nil || jobs.CountObjects(files) < MinGraphObjects {
		return err
	}
	covered := make([]bool, len(snap.Packs)+1)
	var outgrown []wal.Derived
	for _, d := range snap.DerivedOf(wal.KindGraph) {
		if d.IsPartial() && d.Packs <= len(files) && !r.isYoung(d) {
			outgrown = append(outgrown, d)
		}
		for i := d.From; i < d.Packs; i++ {
			covered[i] = true
		}
	}
	if len(outgrown) > 0 {
		return cmp.Or(r.drop(ctx, outgrown), errMore)
	}
	var layers []wal.Derived
	for first := 0; first < len(files) && len(layers) < min(max(r.Processors, 1), maxLayersAtOnce); first++ {
		if covered[first] || jobs.CountObjects(files[first:]) < MinLayerObjects {
			continue
		}
		end := first + 1
		for end < len(files) && !covered[end] && jobs.CountObjects(files[first:end]) < MinGraphObjects {
			end++
		}
		r.Progressf("Adding %d objects to the commit graph", jobs.CountObjects(files[first:end]))
		layers = append(layers, wal.Derived{Kind: wal.KindGraph, From: first, Packs: end})
		first = end - 1
	}
	if len(layers) == 0 {
		return nil
	}
	return r.makeLayers(ctx, files, layers)
}

// CarryGraph makes again the layers that a merge has just dropped, as far as the first packs that lasting returns.
// It reads no tree: the snapshot from before the merge has what each commit changed.
func CarryGraph(ctx context.Context, j *jobs.Job, before *replica.Snapshot, lasting func(*wal.State) []*wal.Pack) error {
	files, err := before.Files(ctx, before.Packs)
	if err != nil {
		return err
	}
	// Each change is looked up in the old indexes and in the new.
	var indexBytes int64
	for _, f := range files {
		if err := f.Open(ctx); err != nil {
			return err
		}
		indexBytes += f.IndexBytes()
	}
	defer j.Replica.LendDisk(2 * indexBytes)()
	whole := !j.Unasked || !slices.ContainsFunc(before.Derived, wal.Derived.IsPartial)
	err = errMore
	for steps := 0; steps <= len(before.Packs) && (errors.Is(err, errMore) || errors.Is(err, replica.ErrOvertaken)); steps++ {
		err = j.Confirmed(ctx, func(ctx context.Context, snap *replica.Snapshot) error {
			if !snap.Continues(before.State) || snap.Life != wal.Alive {
				return nil
			}
			return deriver{Job: j, snap: snap, quiet: whole, lasting: lasting, earlier: before}.updateGraph(ctx)
		})
	}
	return err
}

// isYoung reports whether a layer's packs may be mostly commits that are about to become garbage.
func (r deriver) isYoung(layer wal.Derived) bool {
	return !r.quiet && r.snap.Packs[layer.Packs-1].Newest > r.snap.Expired
}

func (r deriver) makeLayers(ctx context.Context, files []*pack.File, layers []wal.Derived) error {
	defer r.lend()()
	var known history.Layers
	if r.earlier != nil {
		known = r.earlier.LayersForUpkeep(ctx)
	}
	walked := cmp.Or(r.earlier, r.snap)
	objects := forScan(walked.Objects(ctx))
	tip, err := defaultTip(walked, objects)
	var commits [][]git.ID
	for i, layer := range layers {
		isLarge := jobs.CountObjects(files[layer.From:layer.Packs]) >= MinTrunkObjects
		if err == nil && !tip.ID.IsZero() && isLarge && r.isYoung(layer) {
			layers[i].Note = []byte(wal.PartialLayer)
			if commits == nil {
				commits, err = commitsByPack(ctx, history.NewGraph(ctx, objects, known), tip.ID, files, layer.From)
			}
		}
	}
	if err != nil {
		return err
	}
	space := r.NewSpace()
	defer space.Close()
	contents := make([]*scratch.Spool, len(layers))
	var sizes []int64
	for _, d := range layers {
		sizes = append(sizes, jobs.WalkedBytes(r.snap.Packs[d.From:d.Packs]...))
	}
	err = r.InParallelWithin(ctx, r.BytesAtOnce(1), sizes, func(ctx context.Context, i int) (err error) {
		contents[i] = space.Spool()
		var earlier *history.Graph
		if r.earlier != nil {
			earlier = history.NewGraph(ctx, r.earlier.Objects(ctx), r.earlier.LayersForUpkeep(ctx))
		}
		d := layers[i]
		source, bases := scanOf(files[:d.Packs]), r.NewSpace()
		defer bases.Close()
		if earlier == nil {
			source = r.WithBases(ctx, bases, source, files[d.From:d.Packs], git.TypeTree)
		}
		if d.IsPartial() {
			err = packer.WritePartialLayer(ctx, contents[i], source, d.From, earlier, slices.Concat(commits[d.From:d.Packs]...))
		} else {
			err = packer.RewriteLayer(ctx, contents[i], source, d.From, earlier)
		}
		if err == nil {
			_, err = contents[i].Finish()
		}
		return err
	})
	for i := 0; i < len(layers) && err == nil; i++ {
		err = r.publishLayer(ctx, layers[i], contents[i], i)
	}
	return cmp.Or(err, errMore)
}

// commitsByPack returns, for each of some packs, the commits that a tip reaches and that it is the first to hold.
// It stops at the highest commit that lies before the first'th pack, and so can miss some of a merged branch.
func commitsByPack(ctx context.Context, graph *history.Graph, tip git.ID, files []*pack.File, first int) ([][]git.ID, error) {
	commits, packs := make([][]git.ID, len(files)), pack.NewSet(nil, files...).For(ctx, nil)
	return commits, graph.Walk(history.Span{Wants: []git.ID{tip}}, func(s history.Step) error {
		o, found, err := packs.First(s.ID)
		if !found {
			return err
		}
		i := slices.Index(files, o.File)
		if i < first {
			return history.ErrStop
		}
		commits[i] = append(commits[i], s.ID)
		return nil
	})
}

// publishLayer adds one that was made from the snapshot, after so many others.
func (r deriver) publishLayer(ctx context.Context, layer wal.Derived, content *scratch.Spool, earlier int) error {
	if earlier == 0 {
		return Publish(ctx, r.Job, r.snap.State, nil, layer, content)
	}
	return r.Confirmed(ctx, func(ctx context.Context, now *replica.Snapshot) error {
		names := wal.PackNames(r.snap.Packs[:layer.Packs])
		samePacks := now.Born == r.snap.Born && slices.Equal(wal.PackNames(now.Packs[:min(len(names), len(now.Packs))]), names)
		overlaps := func(d wal.Derived) bool { return d.From < layer.Packs && layer.From < d.Packs }
		if !samePacks || slices.ContainsFunc(now.DerivedOf(wal.KindGraph), overlaps) {
			return replica.ErrOvertaken
		}
		return Publish(ctx, r.Job, now.State, nil, layer, content)
	})
}

// IsTooSmall reports whether a repository has no derived files, and too few objects for a graph.
func IsTooSmall(ctx context.Context, j *jobs.Job) (small bool, err error) {
	err = j.Step(ctx, jobs.TaskDerive, func(ctx context.Context, snap *replica.Snapshot) error {
		files, err := snap.Files(ctx, snap.Packs)
		small = len(snap.Derived) == 0 && jobs.CountObjects(files) < MinGraphObjects
		return err
	})
	return small, err
}

func scanOf(files []*pack.File) *pack.Set { return forScan(pack.NewSet(nil, files...)) }

// checkLayer makes a whole layer again. If that differs, the stored one may still be right.
func checkLayer(ctx context.Context, j *jobs.Job, snap *replica.Snapshot, d wal.Derived, data []byte) error {
	files, err := snap.Files(ctx, snap.Packs[:d.Packs])
	if err != nil {
		return err
	}
	bases := j.NewSpace()
	defer bases.Close()
	source := j.WithBases(ctx, bases, scanOf(files), files[d.From:], git.TypeTree)
	if !d.IsPartial() {
		var again bytes.Buffer
		if err := packer.WriteLayer(ctx, &again, source, d.From); err != nil || bytes.Equal(again.Bytes(), data) {
			return err
		}
	}
	right, err := packer.CheckLayer(ctx, source, d.From, d.IsPartial(), data)
	if err == nil && !right {
		return fmt.Errorf("%w: it does not match the stored commits", jobs.ErrDamaged)
	}
	return err
}
