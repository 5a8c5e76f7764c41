package segment

import (
	"context"
	"iter"

	"github.com/RoaringBitmap/roaring/v2"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A Section is a kind of object. A segment keeps them apart, so that a filter only has to stop reading.
type Section int

// The sections. Blobs leaves out LargeBlobs.
const (
	Commits Section = iota
	Trees
	Blobs
	LargeBlobs
	sections
)

// indexedBytes is about what an object takes in its pack's index.
const indexedBytes = 50

// Contents is some objects, each by its first form.
type Contents map[*pack.File]*Share

// A Share is what a Contents has of one pack.
type Share struct {
	rows [sections]roaring.Bitmap
	// OrdinaryBytes and LargeBytes are about what its objects take in a pack.
	OrdinaryBytes, LargeBytes int64
}

// Len returns the number of objects.
func (s *Share) Len() (n int) {
	for i := range s.rows {
		n += int(s.rows[i].GetCardinality())
	}
	return n
}

// Bytes returns about what they take in a pack.
func (s *Share) Bytes() int64 { return s.OrdinaryBytes + s.LargeBytes }

// Add adds a commit, a tree or a blob, unless it has been added.
func (c Contents) Add(o pack.Object) {
	s := c.shareOf(o.File)
	section, bytes := Blobs, &s.OrdinaryBytes
	switch {
	case o.Type == git.TypeCommit:
		section = Commits
	case o.Type == git.TypeTree:
		section = Trees
	case o.IsLargeBlob():
		section, bytes = LargeBlobs, &s.LargeBytes
	}
	if s.rows[section].CheckedAdd(o.Row) {
		*bytes += o.Length + indexedBytes
	}
}

// AddAsDelta is Add for an object that is to become a short delta, whatever its entry is now.
func (c Contents) AddAsDelta(o pack.Object) {
	o.Length = 0
	c.Add(o)
}

// AddFiles adds all the objects of some packs.
func (c Contents) AddFiles(files []*pack.File) error {
	for _, f := range files {
		for o, err := range f.All() {
			if err != nil {
				return err
			}
			c.Add(o)
		}
	}
	return nil
}

func (c Contents) shareOf(f *pack.File) *Share {
	if c[f] == nil {
		c[f] = new(Share)
	}
	return c[f]
}

// AddAll adds the objects of another. The bytes of those that both have are counted twice.
func (c Contents) AddAll(other Contents) {
	for f, added := range other {
		s := c[f]
		if s == nil {
			c[f] = added
			continue
		}
		for i := range s.rows {
			s.rows[i].Or(&added.rows[i])
		}
		s.OrdinaryBytes += added.OrdinaryBytes
		s.LargeBytes += added.LargeBytes
	}
}

// HasAllOf reports whether it has every object of an open pack.
func (c Contents) HasAllOf(f *pack.File) bool { return c[f] != nil && c[f].Len() == f.Len() }

// Bytes returns the sums of the shares'.
func (c Contents) Bytes() (ordinary, large int64) {
	for _, s := range c {
		ordinary += s.OrdinaryBytes
		large += s.LargeBytes
	}
	return ordinary, large
}

// A Listing is objects in an order in which they can be copied.
type Listing struct{ runs []run }

type run struct {
	file *pack.File
	rows *roaring.Bitmap
}

// List returns the objects of some sections that are in some packs, in the order of storage. If
// the packs are in the order of the list, then each delta's base comes before it, if at all.
func (c Contents) List(files []*pack.File, chosen ...Section) (l Listing) {
	for _, f := range files {
		if s := c[f]; s != nil {
			rows := roaring.New()
			for _, section := range chosen {
				rows.Or(&s.rows[section])
			}
			l.runs = append(l.runs, run{f, rows})
		}
	}
	return l
}

// Without lists the objects of a pack that a Set lacks.
func Without(f *pack.File, sealed *pack.Set, step func() error) (Listing, error) {
	rows := roaring.New()
	for o, err := range f.All() {
		isSealed := false
		if err == nil {
			_, isSealed, err = sealed.Find(o.ID)
		}
		if err == nil {
			err = step()
		}
		if err != nil {
			return Listing{}, err
		}
		if !isSealed {
			rows.Add(o.Row)
		}
	}
	return Listing{[]run{{f, rows}}}, nil
}

// Then returns l followed by another.
func (l Listing) Then(next Listing) Listing {
	return Listing{append(l.runs[:len(l.runs):len(l.runs)], next.runs...)}
}

// Len returns the number of objects.
func (l Listing) Len() (n int) {
	for _, r := range l.runs {
		n += int(r.rows.GetCardinality())
	}
	return n
}

// All yields the objects.
func (l Listing) All(ctx context.Context) iter.Seq2[pack.Object, error] {
	return func(yield func(pack.Object, error) bool) {
		for _, r := range l.runs {
			for o, err := range r.file.Some(ctx, r.rows) {
				if !yield(o, err) || err != nil {
					return
				}
			}
		}
	}
}
