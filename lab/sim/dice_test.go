package sim

import (
	"hash/fnv"
	"math/rand/v2"
	"time"
)

// Dice make random choices. They are for one goroutine.
type dice struct{ *rand.Rand }

// dice returns dice that depend only on the seed, the time and the purpose. If
// all drew from one stream, two goroutines that swapped places within an instant
// would change everything after it.
func (w *world) dice(purpose ...string) dice {
	h := fnv.New64a()
	for _, word := range purpose {
		h.Write([]byte(word + "\x00"))
	}
	return dice{rand.New(rand.NewPCG(h.Sum64()+uint64(w.now()), w.seed*0x9e3779b97f4a7c15))}
}

func (d dice) percent(p int) bool { return d.IntN(100) < p }

func (d dice) between(least, most time.Duration) time.Duration {
	return least + time.Duration(d.Int64N(int64(most-least)+1))
}

// upTo favours short times: each order of magnitude is as likely as the next.
func (d dice) upTo(most time.Duration) time.Duration {
	most >>= d.IntN(8)
	return d.between(most/2, most)
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
