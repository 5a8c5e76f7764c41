package maintain

import (
	"iter"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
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

// largeBlobBytes returns what a pack's large blobs take, and whether it has nothing else.
func largeBlobBytes(f *pack.File) (total int64, only bool, err error) {
	only = true
	for o, err := range f.All() {
		switch {
		case err != nil:
			return 0, false, err
		case o.IsLargeBlob():
			total += o.Length
		default:
			only = false
		}
	}
	return total, only, nil
}

// Every server previews a fast log's folds, but few requests need the files in them again. So those come
// first in the pack, and a preview reads at most previewBytesPerObject from its end.
const (
	minBulkBytes          = 2 << 10
	previewBytesPerObject = 256
)

// bulkFirst moves the whole blobs of minBulkBytes or more to the front. They rest on nothing, so each base still precedes its deltas.
func bulkFirst(forms iter.Seq2[pack.Object, error]) iter.Seq2[pack.Object, error] {
	return func(yield func(pack.Object, error) bool) {
		for _, wanted := range []bool{true, false} {
			for o, err := range forms {
				isBulk := o.Type == git.TypeBlob && o.Depth == 0 && o.Length >= minBulkBytes
				if (err != nil || isBulk == wanted) && !yield(o, err) {
					return
				}
			}
		}
	}
}
