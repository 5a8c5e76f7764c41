package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/report"
)

const (
	// readyEvery is how often the load balancer asks a server whether it is ready.
	readyEvery = 250 * time.Millisecond
	// greedyClients clone at once to fill a link.
	greedyClients = 16
)

// An EventKind is something that happens to a cluster on an ordinary day.
type EventKind string

// The kinds of event. Restart and Wipe are left to the operator unless the
// servers were started by this process.
const (
	Restart    EventKind = "restart"  // one server after another is drained and started again
	Wipe       EventKind = "wipe"     // all are killed at once, and start with empty caches
	Repack     EventKind = "repack"   // kedge repo gc
	FullLink   EventKind = "link"     // clients that read at once clone from the committer
	SlowClones EventKind = "slow"     // clients that read slowly clone from every server
	Overload   EventKind = "overload" // the load is multiplied
)

// An Event comes with the first burst After some time of the measured run. Each
// of its phases lasts For a while. One without phases takes as long as it takes.
type Event struct {
	Kind  EventKind     `json:"kind,omitempty"`
	After time.Duration `json:"after_ns,omitempty"`
	For   time.Duration `json:"for_ns,omitempty"`
	// Each server gets so many slow Clones, which read ReadRate bytes a second.
	Clones   int     `json:"clones,omitempty"`
	ReadRate float64 `json:"read_rate,omitempty"`
	// Times has the multiple of the load in each phase of an Overload.
	Times []float64 `json:"times,omitempty"`
}

func (e Event) phases() (names []string) {
	switch e.Kind {
	case FullLink:
		return []string{"full"}
	case SlowClones:
		return []string{"arriving", "reading"}
	case Overload:
		for _, times := range e.Times {
			names = append(names, fmt.Sprint("x", times))
		}
	}
	return names
}

// eventAt returns when the event comes, from the start of measuring.
func (l Load) eventAt() time.Duration { return nextBurst(l.WarmUp+l.Event.After) - l.WarmUp }

func (l Load) eventEnd() time.Duration {
	return l.eventAt() + time.Duration(len(l.Event.phases()))*l.Event.For
}

// launchEvent starts what the event needs of this shard.
func (r *run) launchEvent(ctx context.Context) {
	e, at := r.load.Event, r.start.Add(r.load.eventAt())
	kind := e.Kind
	if kind == Overload {
		for i, times := range e.Times {
			from := at.Add(time.Duration(i) * e.For)
			r.offer(ctx, window{from: from, to: from.Add(e.For)}, times-1)
		}
	}
	f := r.load.Fault
	if f.Action == External && r.leads() {
		r.result.Event = &report.Event{Name: "faults from outside", AtSeconds: f.At.Seconds(), Outcome: "loops through victims are not judged"}
		r.Progress(fmt.Sprintf("faults may come from Unix time %d", r.start.Add(f.At).Unix()))
	}
	if kind == Restart || kind == Wipe || f.Action == External {
		for server := range r.Cluster.Servers {
			r.work.Go(func() { r.watchReady(ctx, server) })
		}
	}
	if shared := kind == FullLink || kind == SlowClones; kind == "" || (!shared && !r.leads()) {
		return
	}
	r.result.Event = &report.Event{
		Name: string(kind), AtSeconds: r.load.eventAt().Seconds(), Phases: e.phases(), PhaseSeconds: e.For.Seconds(), Overload: kind == Overload,
	}
	r.Progress(fmt.Sprintf("the %s is at Unix time %d", kind, at.Unix()))
	r.work.Go(func() {
		happen := map[EventKind]func(context.Context, time.Time) (string, error){
			Restart: r.restart, Wipe: r.restart, Repack: r.repack, FullLink: r.fillLink, SlowClones: r.cloneSlowly,
			Overload: func(context.Context, time.Time) (string, error) {
				return fmt.Sprintf("each multiple of the load lasted %v", e.For), nil
			},
		}[kind]
		outcome, err := happen(ctx, at)
		r.result.Event.Outcome = outcome // nothing else touches it until the run has ended
		r.blame("event", err)
	})
}

// watchReady keeps requests from a server that refuses connections or says that
// it is not ready. One that is only slow to answer keeps getting them.
func (r *run) watchReady(ctx context.Context, server int) {
	ctx, cancel := context.WithDeadline(ctx, r.end)
	defer cancel()
	for sleepUntil(ctx, time.Now().Add(readyEvery)) {
		ready := r.Cluster.Ready(ctx, server)
		if ctx.Err() == nil {
			r.servers.unready[server].Store(!ready)
		}
	}
}

func (r *run) restart(ctx context.Context, at time.Time) (string, error) {
	if !r.Cluster.Supervised() {
		return r.confirmRestarts(ctx)
	}
	do := r.Cluster.RestartInTurn
	if r.load.Event.Kind == Wipe {
		do = r.Cluster.WipeAll
	}
	sleepUntil(ctx, at)
	if err := do(ctx); err != nil {
		return "", err
	}
	return fmt.Sprintf("all servers were ready again after %.1f s", time.Since(at).Seconds()), nil
}

// confirmRestarts checks that the operator restarted every server during the run.
func (r *run) confirmRestarts(ctx context.Context) (string, error) {
	sleepUntil(ctx, r.end)
	first, last := r.load.Duration.Seconds(), 0.0
	for server := range r.Cluster.Servers {
		began, err := r.Cluster.StartTime(ctx, server)
		if err != nil {
			return "", fmt.Errorf("server %d: %w", server, err)
		}
		began -= float64(r.start.Unix())
		if began < 0 {
			return "", fmt.Errorf("server %d was not restarted during the run", server)
		}
		first, last = min(first, began), max(last, began)
	}
	return fmt.Sprintf("the servers started again from %.0f to %.0f s into the run", first, last), nil
}

func (r *run) repack(ctx context.Context, at time.Time) (string, error) {
	ctx, cancel := context.WithDeadline(ctx, at.Add(slowTimeout))
	defer cancel()
	sleepUntil(ctx, at)
	summary, err := r.Cluster.Repack(ctx, r.Repository)
	return fmt.Sprintf("it took %.1f s: %s", time.Since(at).Seconds(), summary), err
}

func (r *run) fillLink(ctx context.Context, at time.Time) (string, error) {
	count := len(r.load.eventClients(greedyClients))
	if count == 0 {
		return "", nil
	}
	committer, err := r.committerAt(ctx, at)
	if err != nil {
		return "", err
	}
	var (
		took    traffic
		clients sync.WaitGroup
	)
	// Finding the committer may have taken long, and every client clones at least once.
	began := time.Now()
	greedy, end := newGenerator(r.workspace, &took), began.Add(r.load.Event.For)
	for range count {
		clients.Go(func() {
			for more := true; more && ctx.Err() == nil; more = time.Now().Before(end) {
				due := time.Now()
				r.perform(ctx, due, r.greedyClone(greedy, committer))
				sleepUntil(ctx, due.Add(readyEvery)) // a refusal is not tried again at once
			}
		})
	}
	clients.Wait()
	if took.received.Load() == 0 {
		return "", errors.New("no clone got a byte")
	}
	seconds := time.Since(began).Seconds()
	return fmt.Sprintf("%d clients took %.0f MB/s from server %d for %.0f s",
		count, float64(took.received.Load())/1e6/seconds, committer, seconds), nil
}

func (r *run) greedyClone(greedy *generator, server int) job {
	return r.withBranch(report.GreedyClone, func(ctx context.Context, _ *rand.Rand, q query) outcome {
		remote := r.remote(server, q.view)
		remote.Network = client.Network{Trust: remote.Trust}
		return greedy.read(ctx, remote, q)
	})
}
