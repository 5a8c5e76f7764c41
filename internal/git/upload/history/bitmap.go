package history

import (
	"iter"
	"math/bits"
)

// A Bitmap is a set of places, with one bit for each.
type Bitmap []uint64

// NewBitmap returns an empty one.
func NewBitmap(places int) Bitmap { return make(Bitmap, (places+63)/64) }

func (m Bitmap) Has(at Place) bool { return m[at/64]&(1<<(at%64)) != 0 }
func (m Bitmap) Set(at Place)      { m[at/64] |= 1 << (at % 64) }
func (m Bitmap) Clear(at Place)    { m[at/64] &^= 1 << (at % 64) }

// Mark sets a bit, and reports whether it was clear.
func (m Bitmap) Mark(at Place) bool {
	had := m.Has(at)
	m.Set(at)
	return !had
}

// Add sets the bits of another.
func (m Bitmap) Add(other Bitmap) {
	for i := range m {
		m[i] |= other[i]
	}
}

// Subtract clears the bits of another.
func (m Bitmap) Subtract(other Bitmap) {
	for i := range m {
		m[i] &^= other[i]
	}
}

// All yields the places in order. The one just yielded may be cleared.
func (m Bitmap) All() iter.Seq[Place] {
	return func(yield func(Place) bool) {
		for i, word := range m {
			for ; word != 0; word &= word - 1 {
				if !yield(Place(i*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
