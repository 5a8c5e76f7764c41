package maintain

import (
	"context"
	"errors"
	"slices"

	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/replica"
)

// Merges follow each other until none is planned. So that this ends whatever the plans say, each has to lessen the debt of its packs.

// errNoProgress means that a merge would be planned again on its own output. Nothing of it has been uploaded.
var errNoProgress = errors.New("a merge would leave its packs no better, and is discarded; this is a bug in Kedge")

// A debt counts some packs: the ordinary ones, those of them that are not searched, those that are not reversed, and all. Each count outweighs the later ones.
type debt [4]int

func debtOf(packs []*wal.Pack) (d debt) {
	for _, p := range packs {
		isOrdinary := !p.LargeBlobs
		for i, counts := range []bool{isOrdinary, isOrdinary && (p.Verbatim || !p.Repacked), isOrdinary && !p.Reversed, true} {
			if counts {
				d[i]++
			}
		}
	}
	return d
}

func (d debt) isBelow(other debt) bool { return slices.Compare(d[:], other[:]) < 0 }

// advances reports whether a merge lessens the debt. One that takes in packs of large blobs is planned because packs are too many,
// and need only make them fewer: it mostly copies, and so leaves an ordinary pack among them to be searched again.
func advances(inputs, outputs []*wal.Pack) bool {
	takesLargeBlobs := len(withoutLargeBlobPacks(inputs)) < len(inputs)
	return debtOf(outputs).isBelow(debtOf(inputs)) || (takesLargeBlobs && len(outputs) < len(inputs))
}

// advance makes a merge that was planned, unless it turns out not to lessen the debt.
func (m merger) advance(ctx context.Context, snap *replica.Snapshot, r *repack) error {
	r.mustAdvance = true
	return m.merge(ctx, snap, r)
}
