package maintain

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
)

// Merging freight would cost every full copy a download, and save no lookup. The
// first repack that meets enough of it sets it apart in a pack of its own, and later
// merges go around that.
const (
	minFreightPackBytes = 16 << 20
	// Every checkpoint lists every pack, so beyond this even freight is merged.
	crowdedFreightPacks = 1024
)

func isOrdinary(o pack.Object) bool { return !o.IsLargeBlob() }

func withoutFreight(packs []*wal.Pack) []*wal.Pack {
	return slices.DeleteFunc(slices.Clone(packs), func(p *wal.Pack) bool { return p.LargeBlobs })
}

// divide returns, for each pack that a merge is to write, what that pack leaves out.
// It only counts, so damage to its scratch space, which it closes, can lose no object.
func (r *repack) divide(ctx context.Context, files []*pack.File, space *scratch.Space) (omissions []func(pack.Object) bool, err error) {
	defer space.Close()
	m, err := pack.NewMerger(ctx, files, space)
	if err != nil {
		return nil, err
	}
	var freightBytes, others int64
	for o, err := range m.All() {
		switch {
		case err != nil:
			return nil, err
		case o.IsLargeBlob():
			freightBytes += o.Length
		default:
			others++
		}
	}
	if freightBytes < minFreightPackBytes {
		return append(omissions, nil), nil
	}
	r.freight = 1
	omissions = append(omissions, isOrdinary)
	if others > 0 {
		omissions = append(omissions, pack.Object.IsLargeBlob)
	}
	return omissions, nil
}
