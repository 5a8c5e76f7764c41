package derive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/git/upload/packer"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/repo/jobs"
)

// This file derives the [packer.Trunk]. A default branch that is too large for one is tried again when the repository has doubled.

// MinTrunkObjects is the size of the smallest repository that gets a trunk. It is a variable for tests.
var MinTrunkObjects = 1 << 19

const (
	// A branch gets none unless the repository has objectsPerLevel for each of its commits in a line, and trunkShare
	// times its bytes. A clone of a larger one reads little else.
	objectsPerLevel = 64
	trunkShare      = 4
	maxTrunkBytes   = 512 << 20
	// A file is added when they lack trunkCommits. One is enough once the pushes stop, or if it may be anywhere in trunkLagBytes
	// of packs, since a cold clone then reads megabytes for it. The file takes in those under trunkRatio times as large.
	trunkCommits  = 16
	trunkLagBytes = 32 << 20
	trunkRatio    = 4
)

func (r deriver) updateTrunk(ctx context.Context) error {
	snap := r.snap
	old, oldTip := snap.TrunkFiles()
	if len(old) == 0 && snap.Bytes() < int64(MinTrunkObjects)*git.IDBytes {
		return nil
	}
	objects := withoutTrunk(ctx, snap)
	tip, err := defaultTip(snap, objects)
	if err != nil {
		return err
	}
	if tip.ID.IsZero() {
		return r.drop(ctx, old)
	}
	defer r.LendForWalk(snap)()
	if len(old) > 0 {
		if tried := int64(old[0].TrunkNote().TriedMiB); tried > 0 && snap.Bytes()>>20 <= 2*tried {
			return nil
		}
		lacking, continues, err := packer.Beyond(ctx, objects, []git.ID{tip.ID}, oldTip)
		if err != nil {
			return err
		}
		if continues && (lacking == 0 || (lacking < trunkCommits && !r.quiet && bytesSince(objects, oldTip) < trunkLagBytes)) {
			return nil
		}
		if continues {
			if files := snap.OpenTrunk(ctx, old); files != nil {
				return r.extendTrunk(ctx, objects, tip.ID, old, files)
			}
		}
	}
	files, err := snap.Files(ctx, snap.Packs)
	if err != nil {
		return err
	}
	if jobs.CountObjects(files) < max(MinTrunkObjects, objectsPerLevel*int(tip.Level)) {
		return r.drop(ctx, old)
	}
	return r.extendTrunk(ctx, objects, tip.ID, old, nil)
}

// bytesSince returns the size of the packs from the first that has an object on.
func bytesSince(objects *pack.Set, id git.ID) (total int64) {
	o, _ := objects.Preferring(pack.Tails{}).Oldest(id) // The extension will meet any error.
	for _, f := range slices.Backward(objects.Files()) {
		total += f.Size()
		if f == o.File {
			break
		}
	}
	return total
}

func withoutTrunk(ctx context.Context, snap *replica.Snapshot) *pack.Set {
	return forScan(snap.Objects(ctx)).PreferringFiles(nil)
}

// missingFrom is [packer.Missing] for a trunk's open files.
func missingFrom(ctx context.Context, snap *replica.Snapshot, objects *pack.Set, tip git.ID, old []wal.Derived, files []*pack.File, limitBytes int64) ([]pack.Object, error) {
	var since git.ID
	for _, d := range old {
		since = d.TrunkNote().Tip
		limitBytes -= d.Link.Size
	}
	return packer.Missing(ctx, objects, snap.GraphLayers(ctx), tip, since, pack.NewSet(nil, files...), limitBytes)
}

// extendTrunk builds on the old files if it is given them open, and otherwise replaces them.
func (r deriver) extendTrunk(ctx context.Context, objects *pack.Set, tip git.ID, old []wal.Derived, files []*pack.File) error {
	r.Progressf("Copying the default branch")
	objects = objects.PreferringFiles(files) // The versions that the new commits replace lie far apart in old packs.
	note := wal.TrunkNote{Tip: tip}
	added, err := missingFrom(ctx, r.snap, objects, tip, old[:len(files)], files, min(r.snap.Bytes()/trunkShare, maxTrunkBytes))
	keep, count := len(files), len(added)
	if errors.Is(err, packer.ErrOver) {
		note = wal.TrunkNote{TriedMiB: uint32(r.snap.Bytes()>>20 + 1)}
		added, files = nil, nil
		keep, count = 0, 0
	} else if err != nil {
		return err
	}
	for ; keep > 0 && files[keep-1].Len() < trunkRatio*count; keep-- {
		count += files[keep-1].Len()
	}
	if keep > 0 {
		note.Since = old[keep-1].TrunkNote().Tip
	}
	space := r.NewSpace()
	defer space.Close()
	content, err := space.Produce(func(out io.Writer, work *scratch.Space) error {
		w, err := pack.NewWriter(out, count, work)
		if err != nil {
			return err
		}
		return copyToTrunk(ctx, w, files[:keep], files[keep:], objects, added)
	})
	if err != nil {
		return err
	}
	if err := noteTail(&note, content); err != nil {
		return err
	}
	return Publish(ctx, r.Job, r.snap.State, old[keep:], wal.Derived{Kind: wal.KindTrunk, Note: note.Encode()}, content)
}

// copyToTrunk writes the file that follows some kept ones: the objects of those that it absorbs, and then more.
func copyToTrunk(ctx context.Context, w *pack.Writer, kept, absorbed []*pack.File, objects *pack.Set, added []pack.Object) error {
	before := pack.NewSet(objects.Cache(), kept...).For(ctx, nil)
	trunk := before.With(absorbed...)
	for _, f := range absorbed {
		for o, err := range cost.Each(ctx, f.All()) {
			if err == nil {
				err = w.Copy(o, trunk, before)
			}
			if err != nil {
				return err
			}
		}
	}
	for _, o := range added {
		if err := cmp.Or(w.Copy(o, objects, before), cost.Check(ctx)); err != nil {
			return err
		}
	}
	return w.Close()
}

func noteTail(note *wal.TrunkNote, content *scratch.Spool) error {
	file, err := pack.Open(content.Bytes())
	if err != nil {
		return err
	}
	tail := make([]byte, file.TailBytes(0))
	if len(tail) > 0 {
		_, err = content.ReadAt(tail, content.Len()-int64(len(tail)))
		note.TailBytes, note.TailSum = uint32(len(tail)), sha256.Sum256(tail)
	}
	return err
}

// checkTrunk checks one file, given those before it. It passes if one of those is bad, since a trunk is used only whole.
func checkTrunk(ctx context.Context, _ *jobs.Job, snap *replica.Snapshot, d wal.Derived, _ []byte) error {
	all, tip := snap.TrunkFiles()
	n := slices.IndexFunc(all, func(other wal.Derived) bool { return other.Link.Key == d.Link.Key })
	objects := withoutTrunk(ctx, snap)
	if n < 0 || tip.IsZero() || isCollected(objects, d) {
		return nil
	}
	files := snap.OpenTrunk(ctx, all[:n+1])
	if files == nil && snap.FailedToRead(d) {
		return fmt.Errorf("%w: its note does not fit it", jobs.ErrDamaged)
	}
	if files == nil {
		return nil
	}
	wanted, err := missingFrom(ctx, snap, objects, d.TrunkNote().Tip, all[:n], files[:n], math.MaxInt64)
	if err != nil {
		return err
	}
	lacks := func(o pack.Object) bool {
		_, found, _ := files[n].Find(o.ID)
		return !found
	}
	if len(wanted) != files[n].Len() || slices.ContainsFunc(wanted, lacks) {
		return fmt.Errorf("%w: it does not have the objects that its commit reaches", jobs.ErrDamaged)
	}
	err = forScan(pack.NewSet(nil, files...)).Verify(ctx, pack.NewSet(nil, files[:n]...), files[n], nil)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w: %w", jobs.ErrDamaged, err)
	}
	return err
}
