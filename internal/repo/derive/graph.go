package derive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// The commit graph is kept in layers, each for a run of packs. A repack drops the layers from
// its inputs on, and they are made again, so their cost follows that of the repacks.
const (
	// MinGraphObjects is the size of the smallest repository that gets a graph. A layer ends with
	// the pack that brings it to that size, so that a large one is not made again for a small repack.
	MinGraphObjects = 4096
	// MinLayerObjects must lie beyond those that are covered, for a layer to be added.
	MinLayerObjects = 256

	// scanCacheBytes bounds the resolved objects of the making of one derived file.
	scanCacheBytes = 64 << 20
)

// updateGraph adds a layer for the first packs that have none.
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
	for _, d := range snap.DerivedOf(wal.KindGraph) {
		for i := d.From; i < d.Packs; i++ {
			covered[i] = true
		}
	}
	first := slices.Index(covered, false)
	if first >= len(files) || jobs.CountObjects(files[first:]) < MinLayerObjects {
		return nil
	}
	end := first + 1
	for end < len(files) && !covered[end] && jobs.CountObjects(files[first:end]) < MinGraphObjects {
		end++
	}
	r.Progressf("Adding %d objects to the commit graph", jobs.CountObjects(files[first:end]))
	return cmp.Or(r.replace(ctx, nil, func(w io.Writer) (wal.Derived, error) {
		return wal.Derived{Kind: wal.KindGraph, From: first, Packs: end}, writeLayer(ctx, w, files[:end], first)
	}), errMore)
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

func writeLayer(ctx context.Context, w io.Writer, files []*pack.File, first int) error {
	return packer.WriteLayer(ctx, w, pack.NewSet(pack.NewCache(scanCacheBytes), files...), first)
}

// checkLayer makes the layer again. If that differs, the stored one may still be right.
func checkLayer(ctx context.Context, snap *replica.Snapshot, d wal.Derived, data []byte) error {
	files, err := snap.Files(ctx, snap.Packs[:d.Packs])
	if err != nil {
		return err
	}
	var again bytes.Buffer
	if err := writeLayer(ctx, &again, files, d.From); err != nil {
		return err
	}
	if bytes.Equal(again.Bytes(), data) {
		return nil
	}
	right, err := packer.CheckLayer(ctx, pack.NewSet(pack.NewCache(scanCacheBytes), files...), d.From, data)
	if err == nil && !right {
		return fmt.Errorf("%w: it does not match the stored commits", jobs.ErrDamaged)
	}
	return err
}
