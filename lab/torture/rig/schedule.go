package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
)

// kind is one entry of the catalogue. Its weight is its number of cards in the
// deck. Faults that excuse every server are rare, or liveness would go unchecked.
type kind struct {
	name   string
	weight int
	strike func(*strike) error
}

var catalogue = []kind{
	{"kill", 4, holding(anyServer, kill)},
	{"kill-committer", 4, holding(committer, kill)},
	{"kill-in-mid-swap", 4, holding(committer, inMidSwap(kill))},
	{"pause", 3, holding(anyServer, pause)},
	{"pause-committer", 3, holding(committer, pause)},
	{"pause-in-mid-swap", 2, holding(committer, inMidSwap(pause))},
	{"stutter-committer", 5, holding(committer, stutter)},
	{"rolling-restart", 1, rollingRestart()},
	{"lose-every-server", 1, loseEveryServer},

	{"wipe-stopped", 3, holding(anyServer, wipeStopped)},
	{"wipe-running", 3, holding(anyServer, wipeRunning)},
	{"old-disk", 4, holding(anyServer, restoreOld)},
	{"torn-disk", 3, holding(anyServer, tear)},
	{"corrupt-stopped", 3, holding(anyServer, corruptStopped)},
	{"corrupt-running", 4, holding(anyServer, corruptRunning)},
	{"full-disk", 3, holding(anyServer, fillDisk)},
	{"tiny-cache", 2, holding(anyServer, restartWith("--cache-limit=1000000"))},

	{"skew-clock", 4, holding(anyServer, restartWith("--clock-skew=30s", "--clock-skew=-30s", "--clock-skew=26h", "--clock-skew=-26h"))},
	{"lose-gossip", 3, holding(anyServer, restartWith("--gossip-loss=1"))},
	{"garble-gossip", 3, holding(anyServer, restartWith("--gossip-duplicate=0.5 --gossip-delay=200ms", "--gossip-loss=0.3 --gossip-duplicate=0.5 --gossip-delay=3s"))},
	{"lose-all-gossip", 1, rollingRestart("--gossip-loss=1")},

	{"isolate", 5, on(anyServer, isolate)},
	{"isolate-committer", 5, on(committer, isolate)},
	{"mute", 5, on(anyServer, mute)},
	{"deafen-committer", 5, on(committer, deafen)},
	{"lose-committer-answers", 8, on(committer, loseAnswers)},
	{"split", 5, split},
	{"isolate-all", 3, isolateAll},

	{"cut-off", 3, on(anyServer, cutOff)},
	{"cut-off-committer", 3, on(committer, cutOff)},
	{"cut-off-all", 1, cutOffAll},
	{"restart-store", 1, restartStore},
	{"lost-replies", 5, on(committer, flaky(control.LoseReply))},
	{"late-writes", 5, on(committer, flaky(control.Late))},
	{"slow-storage", 3, on(anyServer, flaky(control.Slow))},
	{"storage-errors", 2, on(anyServer, flaky(control.Error))},
	{"conflicts", 3, on(committer, flaky(control.Conflict))},
	{"throttling", 3, on(committer, flaky(control.Throttle))},
	{"delay-one-write", 3, on(committer, delayOne)},
	{"flaky-storage-for-all", 1, flakyForAll},
}

// named are the faults that strike only if they are asked for, so that each seed keeps its deck.
var named = []kind{
	{"damage-scratch", 1, holding(anyServer, damageScratch)},
	{"hang-in-mid-request", 1, hangInMidRequest},
	{"freeze-store", 1, freezeStore},
	{"hold-all", 1, outageOf(control.Hold)},
	{"reset-all", 1, outageOf(control.Cut)},
	{"errors-for-losers", 1, errorsForLosers},
	{"full-store", 1, fullStore},
}

// Schedule says which faults strike when. The seed fixes their kinds, order,
// gaps and sizes. Which server is the committer, and what the servers are doing
// at the time, varies from run to run.
type Schedule struct {
	Seed uint64
	// Gap is the mean time between the starts of faults, which overlap.
	Gap time.Duration
	// Pause is how long a pause lasts. Other faults' lengths are in proportion.
	Pause time.Duration
	// Only narrows the catalogue to these names.
	Only []string
}

func lookUp(names []string) ([]kind, error) {
	var known []string
	all := slices.Concat(catalogue, named)
	for _, k := range all {
		known = append(known, k.name)
	}
	var kinds []kind
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return nil, fmt.Errorf("fault %q is not one of %v", name, known)
		}
		kinds = append(kinds, all[i])
	}
	return kinds, nil
}

// Torment injects faults and collects the repositories until the context ends.
// It returns when all faults are healed, with the number of collections that finished.
func (r *Rig) Torment(ctx context.Context, s Schedule, repos []string) (collections int64, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var collectors sync.WaitGroup
	collectors.Go(func() { collections = r.KeepCollecting(ctx, repos) })
	err = r.Deal(ctx, s)
	cancel()
	collectors.Wait()
	return collections, err
}

// Deal draws faults from a shuffled deck, so that a run of a few minutes has
// every kind. It returns when the context has ended and all are healed.
func (r *Rig) Deal(ctx context.Context, s Schedule) error {
	kinds, err := lookUp(s.Only)
	if err != nil {
		return err
	}
	if kinds == nil {
		kinds = catalogue
	}
	var deck []kind
	for _, k := range kinds {
		deck = append(deck, slices.Repeat([]kind{k}, k.weight)...)
	}
	var strikes sync.WaitGroup
	defer strikes.Wait()
	random := rand.New(rand.NewPCG(s.Seed, 0))
	for n := 0; ; n++ {
		if n%len(deck) == 0 {
			random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		sleep(ctx, time.Duration(random.Int64N(int64(2*s.Gap))))
		if ctx.Err() != nil {
			return nil
		}
		card, seed := deck[n%len(deck)], random.Uint64()
		strikes.Go(func() { r.fail(card.strike(r.newStrike(ctx, card.name, seed, s.Pause))) })
	}
}

// Strike injects the named fault, and returns when it is healed.
func (r *Rig) Strike(ctx context.Context, name string, seed uint64, pause time.Duration) error {
	kinds, err := lookUp([]string{name})
	if err != nil {
		return err
	}
	return kinds[0].strike(r.newStrike(ctx, name, seed, pause))
}

func (r *Rig) newStrike(ctx context.Context, name string, seed uint64, pause time.Duration) *strike {
	return &strike{Rig: r, name: name, random: rand.New(rand.NewPCG(seed, 0)), long: pause, run: ctx, lasting: context.WithoutCancel(ctx)}
}
