package gen

import (
	"math/rand/v2"
	"slices"
)

// Zipf draws ranks from 0 to n-1, rank k in proportion to 1/(k+1). The standard
// library's needs an exponent above one.
type Zipf struct{ cumulative []float64 }

// NewZipf returns the distribution over n ranks.
func NewZipf(n int) Zipf {
	cumulative, sum := make([]float64, n), 0.0
	for k := range cumulative {
		sum += 1 / float64(k+1)
		cumulative[k] = sum
	}
	return Zipf{cumulative}
}

// Draw returns a rank.
func (z Zipf) Draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulative, random.Float64()*z.cumulative[len(z.cumulative)-1])
	return rank
}
