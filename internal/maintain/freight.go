package maintain

import (
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
	"kedge.dev/kedge/internal/wal"
)

// Freight is large whole blobs. They are most of the bytes that are pushed and
// next to none of the objects, so merging them would cost every copy a download
// and save no lookup. The first repack that meets enough of them sets them apart
// in a pack of their own, and later merges go around that.
const (
	minFreightBlobBytes = 256 << 10
	minFreightPackBytes = 16 << 20
	// Every checkpoint lists every pack, so beyond this even freight is merged.
	crowdedFreightPacks = 1024
)

func isFreight(o pack.Object) bool {
	return o.Type == git.TypeBlob && o.Depth == 0 && o.Length >= minFreightBlobBytes
}

func isOrdinary(o pack.Object) bool { return !isFreight(o) }

func withoutFreight(packs []*wal.Pack) []*wal.Pack {
	return slices.DeleteFunc(slices.Clone(packs), func(p *wal.Pack) bool { return p.Freight })
}

// divide returns, for each pack that a merge is to write, what that pack leaves out.
func (r *repack) divide(m *pack.Merger) (omissions []func(pack.Object) bool, err error) {
	var freightBytes, others int64
	for o, err := range m.All() {
		switch {
		case err != nil:
			return nil, err
		case isFreight(o):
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
		omissions = append(omissions, isFreight)
	}
	return omissions, nil
}
