// Package credit turns a backlog into the share of new pushes that a server may begin.
//
// A push passes several stages that can be short: its server's processors and memory, the store, the committer, the replica that follows the log, and
// the folds and checkpoints. Each measures its own backlog, and the least of their credits holds. Waiting for a store that is merely
// slow, or silent, is no backlog, since refusing would not shorten it, and Git never repeats a 503.
package credit

import "math"

// A Credit is what one arriving push earns. It takes [Full] to begin one.
type Credit float64

// Full lets every push begin.
const Full Credit = 1

// Of returns the credit for a backlog. It is full up to allowed, and halves with each further step.
// So the backlog settles where just as many begin as the stage can take, and how fast it does that does not depend on the load.
func Of[T ~int64](backlog, allowed, step T) Credit {
	if backlog <= allowed {
		return Full
	}
	return Credit(math.Exp2(float64(allowed-backlog) / float64(step)))
}
