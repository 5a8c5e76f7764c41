package rig

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"kedge.dev/kedge/lab/torture/history"
)

// strike is one fault on its way through the cluster.
type strike struct {
	*Rig
	name   string
	random *rand.Rand
	// long is how long a pause lasts.
	long time.Duration
	// run ends when faults should end. Healing goes on under lasting.
	run, lasting context.Context
	// These go into the history with the fault.
	note, repo string
	backup     *history.Span
	// drains says that it only asks servers to stop.
	drains bool
}

// during injects a fault, keeps it for d and heals it, and records that for
// the victim, or for everyone if the victim is nil.
func (k *strike) during(victim *server, effect history.Effect, d time.Duration, inject, heal func() error) error {
	e := &history.Event{Kind: history.Fault, How: k.name, Effect: effect, Repo: k.repo, Backup: k.backup, Start: history.Now()}
	if victim != nil {
		e.Server = victim.url
		k.note = victim.name + " " + k.note
	}
	if !k.drains {
		k.faultsBegun.Add(1)
		defer k.faultsHealed.Add(1)
	}
	if effect != history.Harmless {
		k.impairmentsBegun.Add(1)
		defer k.impairmentsHealed.Add(1)
	}
	if err := inject(); err != nil {
		return fmt.Errorf("inject %s: %w", k.name, err)
	}
	e.Active = history.Now()
	sleep(k.run, d)
	e.Healing = history.Now()
	err := heal()
	e.End, e.Message, k.note = history.Now(), k.note, ""
	k.faults.Add(e)
	if err != nil {
		return fmt.Errorf("heal %s: %w", k.name, err)
	}
	return nil
}

// brief draws the length of a fault that is over before most timeouts.
func (k *strike) brief() time.Duration {
	return time.Duration(k.random.Int64N(int64(k.long / 5)))
}

// briefOrLong draws a length that sometimes outlasts every timeout.
func (k *strike) briefOrLong() time.Duration {
	if k.random.IntN(4) == 0 {
		return k.long
	}
	return k.brief()
}

func oneOf[T any](k *strike, choices ...T) T { return choices[k.random.IntN(len(choices))] }

func nothing() error { return nil }

// WatchImpairments returns a function that says whether a fault that is not harmless has been under way since this call.
func (r *Rig) WatchImpairments() (impaired func() bool) {
	healed := r.impairmentsHealed.Load()
	return func() bool { return r.impairmentsBegun.Load() > healed }
}
