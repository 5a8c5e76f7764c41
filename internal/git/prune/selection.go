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
type Selection struct {
	files []*pack.File
	rows  []*roaring.Bitmap
}

// Slice returns the share of the packs from start up to end.
func (s Selection) Slice(start, end int) Selection {
	return Selection{files: s.files[start:end], rows: s.rows[start:end]}
}

// Without returns the objects that are not in other, which is of the same packs.
func (s Selection) Without(other Selection) Selection {
	return s.mapRows(func(i int, rows *roaring.Bitmap) *roaring.Bitmap { return roaring.AndNot(rows, other.rows[i]) })
}

// Within returns the objects that are in other too, which is of the same packs.
func (s Selection) Within(other Selection) Selection { return s.Without(s.Without(other)) }

// Only returns the objects that pass a test.
func (s Selection) Only(passes func(pack.Object) bool) (Selection, error) {
	only := s.mapRows(func(int, *roaring.Bitmap) *roaring.Bitmap { return roaring.New() })
	for i, rows := range only.rows {
		for o, err := range s.Slice(i, i+1).All() {
			if err != nil {
				return Selection{}, err
			}
			if passes(o) {
				rows.Add(o.Row)
			}
		}
	}
	return only, nil
}

func (s Selection) mapRows(fn func(int, *roaring.Bitmap) *roaring.Bitmap) Selection {
	mapped := Selection{files: s.files}
	for i, rows := range s.rows {
		mapped.rows = append(mapped.rows, fn(i, rows))
	}
	return mapped
}

// Has reports whether an object is selected.
func (s Selection) Has(id git.ID) (bool, error) {
	for i, f := range s.files {
		if o, found, err := f.Find(id); found || err != nil {
			return found && s.rows[i].Contains(o.Row), err
		}
	}
	return false, nil
}

// Len returns the number of objects.
func (s Selection) Len() (n int) {
	for _, rows := range s.rows {
		n += int(rows.GetCardinality())
	}
	return n
}

// Bytes returns how much of their packs the objects take up, with their share
// of the indexes. It is a pack's whole size only if all of it is selected.
func (s Selection) Bytes() (total int64, err error) {
	for i, f := range s.files {
		share := s.Slice(i, i+1)
		if share.Len() == f.Len() {
			total += f.Size()
			continue
		}
		total += f.IndexBytes() / int64(f.Len()) * int64(share.Len())
		for o, err := range share.All() {
			if err != nil {
				return 0, err
			}
			total += o.Length
		}
	}
	return total, nil
}

// Split cuts s into parts that are not empty, and have at most limitBytes
// unless one pack's share alone has more.
func (s Selection) Split(limitBytes int64) ([]Selection, error) {
	var parts []Selection
	start, total := 0, int64(0)
	for i := range s.files {
		size, err := s.Slice(i, i+1).Bytes()
		if err != nil {
			return nil, err
		}
		if total > 0 && size > 0 && total+size > limitBytes {
			parts, start, total = append(parts, s.Slice(start, i)), i, 0
		}
		total += size
	}
	if total > 0 {
		parts = append(parts, s.Slice(start, len(s.files)))
	}
	return parts, nil
}

// All yields the objects in the order in which they are stored.
func (s Selection) All() iter.Seq2[pack.Object, error] {
	return func(yield func(pack.Object, error) bool) {
		for i, f := range s.files {
			for rows := s.rows[i].Iterator(); rows.HasNext(); {
				first := rows.Next()
				end := first + 1
				for rows.HasNext() && rows.PeekNext() == end {
					end = rows.Next() + 1
				}
				for o, err := range f.Rows(context.Background(), int(first), int(end)) {
					if !yield(o, err) || err != nil {
						return
					}
				}
			}
		}
	}
}
