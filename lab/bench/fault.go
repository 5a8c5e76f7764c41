package bench

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

// Swaps are counted for committerWatch to find the committer, and folds for primaryWatch to find the primary.
const (
	committerWatch = time.Second
	primaryWatch   = 5 * time.Second
)

// An Action is a way to take servers out.
type Action string

// The actions. With External, someone else strikes, at the given time or later, which serves for clusters on
// other machines. The balancer then learns of it from the servers' readiness, and there need be no victims.
const (
	Kill     Action = "kill"
	Pause    Action = "pause"
	External Action = "external"
)

// A Fault takes servers out At some time into the measured run, For a while.
type Fault struct {
	Action    Action        `json:"action,omitempty"`
	Servers   []int         `json:"servers,omitempty"`
	Committer bool          `json:"committer,omitempty"`
	Primary   bool          `json:"primary,omitempty"`
	At        time.Duration `json:"at_ns,omitempty"`
	For       time.Duration `json:"for_ns,omitempty"`
}

// strike carries out the load's fault.
func (r *run) strike(ctx context.Context) {
	f := r.load.Fault
	if f.Action == "" {
		return
	}
	victims, err := r.awaitVictims(ctx)
	if err != nil {
		r.blame("fault", err)
		return
	}
	r.servers.strike(victims)
	if f.Action == External {
		return
	}
	r.servers.setDown(victims, true)
	if r.leads() {
		r.note("%s: servers %v at %.1f s, for %v", f.Action, victims, time.Since(r.start).Seconds(), f.For)
		switch f.Action {
		case Kill:
			r.signal(victims, syscall.SIGKILL)
		case Pause:
			r.signal(victims, syscall.SIGSTOP)
			defer r.signal(victims, syscall.SIGCONT)
		}
	}
	sleepUntil(ctx, r.start.Add(f.At+f.For))
	r.servers.setDown(victims, false)
}

// through returns the outcome of a request to a server. A victim may fail, but not give a wrong answer.
func (r *run) through(server int, o outcome) outcome {
	if o.err != nil && r.servers.struck[server].Load() {
		o.err = fmt.Errorf("%w: %w", errVictim, o.err)
	}
	return o
}

func (r *run) push(ctx context.Context, server int, b *branch, next *gen.Commit, retried bool) outcome {
	return r.through(server, r.workspace.push(ctx, server, b, next, retried))
}

func (r *run) ask(ctx context.Context, server int, q query) outcome {
	return r.through(server, r.workspace.ask(ctx, server, q))
}

// awaitVictims returns the servers to strike, when it is time.
func (r *run) awaitVictims(ctx context.Context) ([]int, error) {
	f := r.load.Fault
	at, victims := r.start.Add(f.At), slices.Clone(f.Servers)
	var folds *target.Meter
	if f.Primary {
		sleepUntil(ctx, at.Add(-primaryWatch))
		folds = r.Cluster.NewMeter(ctx)
	}
	if f.Committer {
		committer, err := r.committerAt(ctx, at)
		if err != nil {
			return nil, err
		}
		victims = append(victims, committer)
	}
	sleepUntil(ctx, at)
	if f.Primary {
		primary, err := folds.Primary(ctx)
		if err != nil {
			return nil, err
		}
		victims = append(victims, primary)
	}
	slices.Sort(victims)
	return slices.Compact(victims), ctx.Err()
}

// committerAt waits until t, and returns the server that is committing then.
// If none is, it goes on watching until the run ends.
func (r *run) committerAt(ctx context.Context, t time.Time) (int, error) {
	sleepUntil(ctx, t.Add(-committerWatch))
	meter := r.Cluster.NewMeter(ctx)
	sleepUntil(ctx, t)
	for {
		committer, err := meter.Committer(ctx)
		if next := time.Now().Add(committerWatch); err == nil || next.After(r.end) || !sleepUntil(ctx, next) {
			return committer, err
		}
	}
}

func (r *run) signal(victims []int, signal syscall.Signal) {
	for _, server := range victims {
		if err := syscall.Kill(r.Cluster.Servers[server].PID, signal); err != nil {
			r.blame("fault", fmt.Errorf("signal server %d: %w", server, err))
		}
	}
}
