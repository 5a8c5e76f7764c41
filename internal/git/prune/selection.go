package prune

import (
	"context"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/base/cost"
	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Selection is some of the objects of some packs, each counted in the first pack
// that holds it. So if a Selection is closed, it can be cut between any two packs.
type Selection struct{ shares []share }

// A share is what a Selection has of one pack.
type share struct {
	file *pack.File
	rows *roaring.Bitmap
	// bytes is the length of their entries, unless they are all the pack's.
	bytes int64
}

func newShare(ctx context.Context, f *pack.File, rows *roaring.Bitmap) (share, error) {
	h := share{file: f, rows: rows}
	if count := int(rows.GetCardinality()); count == 0 || count == f.Len() {
		return h, nil
	}
	for o, err := range cost.Each(ctx, f.Rows(ctx, 0, f.Len())) {
		if err != nil {
			return h, err
		}
		if rows.Contains(o.Row) {
			h.bytes += o.Length
		}
	}
	return h, nil
}

// Slice returns the share of the packs from start up to end.
func (s Selection) Slice(start, end int) Selection { return Selection{s.shares[start:end]} }

// BlobsApart cuts it into pieces that can follow each other as packs: its blobs in their order, about
// limitBytes at a time, and last all else. A blob names nothing, and rests only on an earlier blob.
func (s Selection) BlobsApart(ctx context.Context, limitBytes int64) (pieces []Selection, _ error) {
	var blobs, rest Selection
	var blobBytes int64
	add := func(to *Selection, o pack.Object) {
		if len(to.shares) == 0 || to.shares[len(to.shares)-1].file != o.File {
			to.shares = append(to.shares, share{file: o.File, rows: roaring.New()})
		}
		h := &to.shares[len(to.shares)-1]
		h.rows.Add(o.Row)
		h.bytes += o.Length
	}
	for o, err := range cost.Each(ctx, s.All()) {
		if err != nil {
			return nil, err
		}
		if o.Type != git.TypeBlob {
			add(&rest, o)
			continue
		}
		bytes := o.Length + o.File.IndexBytes()/int64(o.File.Len())
		if blobBytes > 0 && blobBytes+bytes > limitBytes {
			pieces, blobs, blobBytes = append(pieces, blobs), Selection{}, 0
		}
		add(&blobs, o)
		blobBytes += bytes
	}
	return append(pieces, blobs, rest), nil
}

// Has reports whether an object is selected.
func (s Selection) Has(id git.ID) (bool, error) {
	for _, h := range s.shares {
		if o, found, err := h.file.Find(id); found || err != nil {
			return found && h.rows.Contains(o.Row), err
		}
	}
	return false, nil
}

// Len returns the number of objects.
func (s Selection) Len() (n int) {
	for _, h := range s.shares {
		n += int(h.rows.GetCardinality())
	}
	return n
}

// Bytes returns how much of their packs the objects take up, with their share
// of the indexes. It is a pack's whole size only if all of it is selected.
func (s Selection) Bytes() (total int64) {
	for _, h := range s.shares {
		if count, all := int64(h.rows.GetCardinality()), int64(h.file.Len()); count == all {
			total += h.file.Size()
		} else {
			total += h.file.IndexBytes()/all*count + h.bytes
		}
	}
	return total
}

// All yields the objects in the order in which they are stored.
func (s Selection) All() iter.Seq2[pack.Object, error] {
	return func(yield func(pack.Object, error) bool) {
		for _, h := range s.shares {
			for rows := h.rows.Iterator(); rows.HasNext(); {
				first := rows.Next()
				end := first + 1
				for rows.HasNext() && rows.PeekNext() == end {
					end = rows.Next() + 1
				}
				for o, err := range h.file.Rows(context.Background(), int(first), int(end)) {
					if !yield(o, err) || err != nil {
						return
					}
				}
			}
		}
	}
}
