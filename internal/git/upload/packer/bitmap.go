package packer

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"kedge.dev/kedge/internal/git"
	"kedge.dev/kedge/internal/git/pack"
)

// A place is a row of one of a packList's files.
type place struct{ file, row uint32 }

func (p place) before(other place) bool {
	return p.file < other.file || (p.file == other.file && p.row < other.row)
}

// A packList gives each object one place: its row in the oldest pack that holds it.
// Whatever an object names then has its place in the same pack or an older one,
// and no place depends on a younger pack.
type packList struct {
	objects *pack.Set
	files   []*pack.File
	numbers map[*pack.File]uint32
}

func newPackList(objects *pack.Set) *packList {
	s := &packList{objects: objects, files: objects.Files()}
	s.numbers = make(map[*pack.File]uint32, len(s.files))
	for i, file := range s.files {
		s.numbers[file] = uint32(i)
	}
	return s
}

func (s *packList) find(id git.ID) (place, error) {
	object, err := s.objects.Oldest(id)
	number, ok := s.numbers[object.File]
	if err == nil && !ok {
		err = fmt.Errorf("object %s is outside the snapshot's packs", id)
	}
	return place{number, object.Row}, err
}

func (s *packList) at(p place) (pack.Object, error) { return s.files[p.file].At(int(p.row)) }

// A bitmap is a set of places: one bit for each row of each file of a packList.
type bitmap [][]uint64

func (s *packList) newBitmap() bitmap {
	m := make(bitmap, len(s.files))
	for i, file := range s.files {
		m[i] = make([]uint64, (file.Len()+63)/64)
	}
	return m
}

func (m bitmap) has(p place) bool { return m[p.file][p.row/64]&(1<<(p.row%64)) != 0 }
func (m bitmap) set(p place)      { m[p.file][p.row/64] |= 1 << (p.row % 64) }
func (m bitmap) clear(p place)    { m[p.file][p.row/64] &^= 1 << (p.row % 64) }

func (m bitmap) clone() bitmap {
	c := make(bitmap, len(m))
	for i := range m {
		c[i] = slices.Clone(m[i])
	}
	return c
}

func (m bitmap) subtract(other bitmap) {
	for i, words := range m {
		for w := range words {
			words[w] &^= other[i][w]
		}
	}
}

func (m bitmap) count() (n int) {
	for _, words := range m {
		for _, word := range words {
			n += bits.OnesCount64(word)
		}
	}
	return n
}

// all yields the places in order. The one just yielded may be cleared.
func (m bitmap) all() iter.Seq[place] {
	return func(yield func(place) bool) {
		for i, words := range m {
			for w, word := range words {
				for ; word != 0; word &= word - 1 {
					if !yield(place{uint32(i), uint32(w*64 + bits.TrailingZeros64(word))}) {
						return
					}
				}
			}
		}
	}
}
