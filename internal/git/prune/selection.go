package prune

import (
	"context"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Selection is some of the objects of a run of packs, each counted in the
// oldest pack that holds it. So if a Selection is closed, then so is its share
// of any prefix of the run, and it can be cut between any two packs.
type Selection struct{ shares []share }

// A share is what a Selection has of one pack. It knows its size, since a run's rows may not fit in the cache.
type share struct {
	file *pack.File
	// all includes largeBlobs.
	all, largeBlobs rowSet
}

// A rowSet is some rows of a pack, and the length of their entries.
type rowSet struct {
	rows  *roaring.Bitmap
	bytes int64
}

func (r rowSet) without(subset rowSet) rowSet {
	return rowSet{roaring.AndNot(r.rows, subset.rows), r.bytes - subset.bytes}
}

// Slice returns the share of the packs from start up to end.
func (s Selection) Slice(start, end int) Selection { return Selection{s.shares[start:end]} }

// Packs yields each pack of the run, and its share.
func (s Selection) Packs() iter.Seq2[*pack.File, Selection] {
	return func(yield func(*pack.File, Selection) bool) {
		for i, h := range s.shares {
			if !yield(h.file, s.Slice(i, i+1)) {
				return
			}
		}
	}
}

// Without returns the objects that are not in a subset of s, which is of the same packs.
func (s Selection) Without(subset Selection) (rest Selection) {
	for i, h := range s.shares {
		other := subset.shares[i]
		rest.shares = append(rest.shares, share{h.file, h.all.without(other.all), h.largeBlobs.without(other.largeBlobs)})
	}
	return rest
}

// LargeBlobs returns those among the objects.
func (s Selection) LargeBlobs() (large Selection) {
	for _, h := range s.shares {
		large.shares = append(large.shares, share{h.file, h.largeBlobs, h.largeBlobs})
	}
	return large
}

// Has reports whether an object is selected.
func (s Selection) Has(id git.ID) (bool, error) {
	for _, h := range s.shares {
		if o, found, err := h.file.Find(id); found || err != nil {
			return found && h.all.rows.Contains(o.Row), err
		}
	}
	return false, nil
}

// Len returns the number of objects.
func (s Selection) Len() (n int) {
	for _, h := range s.shares {
		n += int(h.all.rows.GetCardinality())
	}
	return n
}

// Bytes returns how much of their packs the objects take up, with their share
// of the indexes. It is a pack's whole size only if all of it is selected.
func (s Selection) Bytes() (total int64) {
	for _, h := range s.shares {
		if count, all := int64(h.all.rows.GetCardinality()), int64(h.file.Len()); count == all {
			total += h.file.Size()
		} else {
			total += h.file.IndexBytes()/all*count + h.all.bytes
		}
	}
	return total
}

// Split cuts s into parts that are not empty, and have at most limitBytes
// unless one pack's share alone has more.
func (s Selection) Split(limitBytes int64) (parts []Selection) {
	start, total := 0, int64(0)
	for i := range s.shares {
		size := s.Slice(i, i+1).Bytes()
		if total > 0 && size > 0 && total+size > limitBytes {
			parts, start, total = append(parts, s.Slice(start, i)), i, 0
		}
		total += size
	}
	if total > 0 {
		parts = append(parts, s.Slice(start, len(s.shares)))
	}
	return parts
}

// All yields the objects in the order in which they are stored.
func (s Selection) All() iter.Seq2[pack.Object, error] {
	return func(yield func(pack.Object, error) bool) {
		for _, h := range s.shares {
			for rows := h.all.rows.Iterator(); rows.HasNext(); {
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
