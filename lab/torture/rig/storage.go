package rig

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"kedge.dev/kedge/internal/dev/standin/control"
	"kedge.dev/kedge/lab/torture/history"
)

// catchTimeout is how long a fault waits for a server to begin a swap.
const catchTimeout = time.Second

var swaps = []control.Op{control.Swap}

// disturb puts a fault of the store's in force for one server, or for all if
// the victim is nil. The caller holds storage.
func (k *strike) disturb(victim *server, effect history.Effect, d time.Duration, fault control.Fault) error {
	if victim != nil {
		fault.Client = victim.name
	}
	k.note += fmt.Sprintf("%s %v p=%v delay=%v", fault.Kind, fault.Ops, fault.Probability, time.Duration(fault.Delay))
	var id control.FaultID
	return k.during(victim, effect, d,
		func() (err error) { id, err = k.control.AddFault(k.lasting, fault); return err },
		func() error { return k.control.RemoveFault(k.lasting, id) })
}

func (k *strike) outage() control.Fault {
	return control.Fault{Kind: oneOf(k, control.Hang, control.Hang, control.Cut, control.Error)}
}

func cutOff(k *strike, s *server) error {
	k.storage.RLock()
	defer k.storage.RUnlock()
	return k.disturb(s, history.CutOff, k.briefOrLong(), k.outage())
}

func cutOffAll(k *strike) error {
	k.storage.Lock()
	defer k.storage.Unlock()
	return k.disturb(nil, history.CutOff, oneOf(k, k.brief(), k.long), k.outage())
}

func restartStore(k *strike) error {
	k.storage.Lock()
	defer k.storage.Unlock()
	return k.during(nil, history.CutOff, k.brief(),
		func() error { k.store.stop(syscall.SIGKILL); return nil },
		func() error { return k.store.start(k.lasting) })
}

// flaky strikes some of a server's requests in one way.
func flaky(kind control.Kind) func(*strike, *server) error {
	return func(k *strike, s *server) error {
		k.storage.RLock()
		defer k.storage.RUnlock()
		fault := control.Fault{Kind: kind, Probability: oneOf(k, 0.05, 0.3, 0.8), Delay: control.Duration(k.brief() / oneOf[time.Duration](k, 1, 50))}
		if kind == control.Late {
			fault.Ops = oneOf(k, swaps, control.Writes)
		} else if kind != control.Conflict {
			fault.Ops = oneOf(k, swaps, control.Writes, control.Reads, nil)
		}
		return k.disturb(s, history.Impaired, k.brief(), fault)
	}
}

func flakyForAll(k *strike) error {
	return flaky(oneOf(k, control.LoseReply, control.Late, control.Conflict, control.Throttle, control.Error))(k, nil)
}

// errorsForLosers leaves the loser of a race in doubt, as Ceph does. That excuses no server.
func errorsForLosers(k *strike) error {
	k.storage.RLock()
	defer k.storage.RUnlock()
	return k.disturb(nil, history.Harmless, k.long, control.Fault{Kind: control.LoserError})
}

// fullStore holds or refuses all writes, as a full Ceph does, while reads go on.
func fullStore(k *strike) error {
	k.storage.RLock()
	defer k.storage.RUnlock()
	return k.disturb(nil, history.Impaired, k.long, control.Fault{Kind: oneOf(k, control.Hold, control.Quota), Ops: control.Writes})
}

// delayOne keeps one write, or its reply, for longer than a collection takes.
func delayOne(k *strike, s *server) error {
	k.storage.RLock()
	defer k.storage.RUnlock()
	ops := oneOf(k, swaps, []control.Op{control.Put}, []control.Op{control.Delete})
	return k.disturb(s, history.Impaired, k.briefOrLong(), control.Fault{Kind: oneOf(k, control.Hold, control.HoldReply), Ops: ops, Count: 1})
}

// inMidSwap does something to a server just before or just after a swap of its
// takes effect, which chance alone would seldom hit.
func inMidSwap(fault func(*strike, *server) error) func(*strike, *server) error {
	return func(k *strike, s *server) error {
		k.storage.RLock()
		id, err := k.control.AddFault(k.lasting, control.Fault{Kind: oneOf(k, control.Hold, control.HoldReply), Client: s.name, Ops: swaps, Count: 1})
		if err != nil {
			k.storage.RUnlock()
			return err
		}
		wait, cancel := context.WithTimeout(k.run, catchTimeout)
		defer cancel()
		if _, err := k.control.AwaitFault(wait, id, 1); err != nil {
			k.note += "(no swap came)"
		}
		// The swap is let go while the server is still down.
		released, held := make(chan error, 1), k.brief()/4
		go func() {
			defer k.storage.RUnlock()
			sleep(k.run, held)
			released <- k.control.RemoveFault(k.lasting, id)
		}()
		return errors.Join(fault(k, s), <-released)
	}
}
