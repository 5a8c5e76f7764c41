package maintain

import (
	"context"
	"slices"

	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/git/scratch"
	"kedge.dev/kedge/internal/log/wal"
)

// Merging large blobs would cost every full replica a download, and save no lookup.
// The first repack that finds enough of them puts them in a pack of their own, which
// later merges skip.
const (
	minLargeBlobPackBytes = 16 << 20
	// Every checkpoint lists every pack, so beyond this many even these are merged.
	maxLargeBlobPacks = 1024
)

func isOrdinary(o pack.Object) bool { return !o.IsLargeBlob() }

func withoutLargeBlobPacks(packs []*wal.Pack) []*wal.Pack {
	return slices.DeleteFunc(slices.Clone(packs), func(p *wal.Pack) bool { return p.LargeBlobs })
}

// divide returns, for each pack that a merge is to write, what that pack leaves out.
// It closes space. It only counts objects, so damage to that space can lose none.
func (r *repack) divide(ctx context.Context, files []*pack.File, space *scratch.Space) (omissions []func(pack.Object) bool, err error) {
	defer space.Close()
	m, err := pack.NewMerger(ctx, files, space)
	if err != nil {
		return nil, err
	}
	var largeBlobBytes, others int64
	for o, err := range m.All() {
		switch {
		case err != nil:
			return nil, err
		case o.IsLargeBlob():
			largeBlobBytes += o.Length
		default:
			others++
		}
	}
	if largeBlobBytes < minLargeBlobPackBytes {
		return append(omissions, nil), nil
	}
	r.largeBlobDrafts = 1
	omissions = append(omissions, isOrdinary)
	if others > 0 {
		omissions = append(omissions, pack.Object.IsLargeBlob)
	}
	return omissions, nil
}
