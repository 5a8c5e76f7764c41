package derive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

const (
	// A tree of up to minSnapshotObjects gets no snapshot pack. One of a single layer is
	// replaced when it lacks a share of the tree, or leastLacking objects if that is more.
	minSnapshotObjects = 256
	lackingShare       = 64

	// MinLayeredObjects is the size from which a layer is added instead, when leastLacking objects are lacking. It takes in
	// the layers that are under layerRatio times as large, and the first once that lacks one part in layeredShare. Until
	// then, each server makes again the deltas whose bases the tree has lost.
	MinLayeredObjects = leastLacking * lackingShare
	layerRatio        = 4
	layeredShare      = 16

	// TreesFirstObjects is the size above which a tree first gets a blobless snapshot pack.
	// Until it has one, each sparse or blobless checkout reads all its trees.
	TreesFirstObjects = 1 << 15

	// maxSnapshotGrowth bounds a tree's bytes before compression, as a multiple of all the
	// stored ones. A few deltas can stand for terabytes.
	maxSnapshotGrowth = 32
	// Writing a layer may take one part in memoryShare of the server's memory, or else what sureObjects need.
	memoryShare = 4
	sureObjects = 1 << 20
)

// SnapshotPack brings the snapshot pack nearer to the default branch if that is worthwhile, and drops any trunk.
// Quiet means that the pushes have stopped, or that gc was asked for.
func SnapshotPack(ctx context.Context, j *jobs.Job, quiet bool) error {
	step := func(treesFirst bool) (tookTrees bool, err error) {
		err = j.Step(ctx, jobs.TaskSnapshot, func(ctx context.Context, snap *replica.Snapshot) (err error) {
			if snap.Life != wal.Alive {
				return nil
			}
			r := deriver{Job: j, snap: snap, quiet: quiet}
			tookTrees, err = r.updateSnapshotPack(ctx, treesFirst)
			return errors.Join(err, r.drop(ctx, snap.DerivedOf(wal.KindTrunk)))
		})
		return tookTrees, err
	}
	tookTrees, err := step(j.Replica.Format() >= wal.Format10)
	if tookTrees && err == nil {
		_, err = step(false)
	}
	return err
}

// updateSnapshotPack reports whether it has gone no further than a blobless one, which treesFirst allows.
func (r deriver) updateSnapshotPack(ctx context.Context, treesFirst bool) (tookTrees bool, _ error) {
	objects, old := r.snap.Objects(ctx), r.snap.DerivedOf(wal.KindSnapshot)
	tree, err := defaultTree(r.snap, objects)
	if err != nil {
		return false, err
	} else if tree.IsZero() {
		return false, r.drop(ctx, old)
	}
	isBlobless := len(old) > 0 && noteOf(old[0]).Blobless
	stored := slices.IndexFunc(old, func(d wal.Derived) bool { return isCollected(objects, d) })
	if stored < 0 {
		if stored = len(old); stored > 0 && noteOf(old[stored-1]).Root == tree && !isBlobless {
			return false, nil
		}
	}
	previous := r.snap.SnapshotPack(ctx)
	have, _ := previous.First(min(stored, len(previous.Layers))).Usable()
	whole := have
	if isBlobless {
		whole = packer.Snapshot{}
	}
	keep, due, err := r.planLayer(ctx, objects, tree, whole, old)
	if err == nil && due && keep == 0 && treesFirst {
		tookTrees, err = r.areTreesDue(ctx, objects, tree, have, old)
	}
	if err = cmp.Or(previous.Err(), err); err != nil {
		return false, err
	}
	if !due {
		return false, r.drop(ctx, old[keep:])
	}
	write := func(w io.Writer) (wal.Derived, error) {
		count, err := packer.WriteLayer(ctx, w, packer.LayerSpec{
			Objects: forScan(objects), Tree: tree, Previous: previous.Snapshot, Keep: keep, Parallel: r.InParallel, Blobless: tookTrees,
			MaxBytes: maxSnapshotGrowth * r.snap.Bytes(), MaxFileBytes: r.roomBytes(), MaxObjects: r.maxLayerObjects(), Format8: r.isAtLevel8(),
		})
		if count == 0 {
			return wal.Derived{}, err
		}
		return wal.Derived{Kind: wal.KindSnapshot, Note: tipNote{tree, uint32(count), tookTrees}.encode()}, err
	}
	if isBlobless && len(have.Layers) > 0 && !tookTrees {
		_, err = r.tryToReplace(ctx, old, write) // If the blobs find no room, the trees stay.
		return false, err
	}
	return tookTrees, r.replace(ctx, old[keep:], write)
}

// areTreesDue reports whether a blobless snapshot pack should come before the whole one. It replaces
// one that has blobs only if that lacks more than it has, as when a large tree has just been imported.
func (r deriver) areTreesDue(ctx context.Context, objects *pack.Set, tree git.ID, have packer.Snapshot, old []wal.Derived) (bool, error) {
	count := 0
	for _, d := range old[:len(have.Layers)] {
		count += int(Count(d))
	}
	allowed := max(TreesFirstObjects, count)
	if count > 0 && noteOf(old[0]).Blobless {
		allowed = max(leastLacking, count/lackingShare)
	}
	lacking, err := have.Lacking(ctx, objects, tree, allowed)
	return lacking > allowed, err
}

func (r deriver) isAtLevel8() bool { return r.Replica.Format() < wal.Format9 }

func (r deriver) maxLayerObjects() int {
	if r.MemoryBytes == 0 {
		return packer.MaxLayerObjects
	}
	return int(min(max(r.MemoryBytes/memoryShare/packer.LayerHeapBytes, sureObjects), packer.MaxLayerObjects))
}

// planLayer returns how many layers stay, and whether a new one is due.
func (r deriver) planLayer(ctx context.Context, objects *pack.Set, tree git.ID, have packer.Snapshot, old []wal.Derived) (keep int, due bool, _ error) {
	have, stacks := have.Usable()
	keep, allowed, first := len(have.Layers), minSnapshotObjects, 0
	if keep > 0 {
		first = int(Count(old[0]))
		allowed = patience(max(leastLacking, first/lackingShare), r.quiet)
	}
	if !stacks || first < MinLayeredObjects || r.isAtLevel8() {
		if lacking, err := have.Lacking(ctx, objects, tree, allowed); err != nil || lacking <= allowed {
			return keep, false, err
		}
		return 0, true, nil
	}
	most := first / layeredShare
	count, err := have.Lacking(ctx, objects, tree, most)
	if err != nil || count <= patience(leastLacking, r.quiet) {
		return keep, false, err
	}
	for keep > 1 && int(Count(old[keep-1])) < layerRatio*count && err == nil {
		keep--
		count, err = have.First(keep).Lacking(ctx, objects, tree, most) // The tree has lost much of a young layer since.
	}
	if count > most {
		keep = 0
	}
	return keep, true, err
}

func checkSnapshotPack(ctx context.Context, _ *jobs.Job, snap *replica.Snapshot, d wal.Derived) error {
	at := slices.Index(wal.DerivedKeys(snap.DerivedOf(wal.KindSnapshot)), d.Link.Key)
	p := snap.SnapshotPack(ctx)
	if len(p.Layers) <= at {
		return p.Err() // A file has just failed to be read, which Matches reports if it lasts.
	}
	err := checkAgainst(snap.Objects(ctx), d, func(objects *pack.Set) error { return p.First(at+1).CheckLastLayer(ctx, objects, noteOf(d).Root) })
	return cmp.Or(p.Err(), err)
}
