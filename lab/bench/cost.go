package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/report"
)

const (
	// settleTime lets the work that a request leaves behind, such as copies
	// following a push, be counted with it.
	settleTime = 500 * time.Millisecond
	// A server that uses over quietCores is not idle, but repacking what was
	// loaded. That is waited for, for up to quietPatience.
	quietCores    = 0.05
	quietPatience = 30 * time.Minute
)

var costKinds = []report.Kind{
	report.Push, report.Fetch, report.FetchByID, report.Shallow, report.Blobless, report.FullClone,
}

// Cost sends one kind of request at a time, from so many clients in a closed
// loop for load.Duration, and returns what each request cost the servers above
// what they use when idle. No branch is cloned twice. Any failure ends it.
func Cost(ctx context.Context, subject Subject, load Load, clients int) ([]report.Cost, error) {
	if err := load.Validate(); err != nil {
		return nil, err
	}
	w, err := setUp(ctx, subject, load)
	if err != nil {
		return nil, err
	}
	// Clone through every server once, so that none is measured cold.
	first := w.branches.all[0]
	if err := w.onEveryServer(func(server int) error { return w.read(ctx, server, first, report.Shallow, func() {}).err }); err != nil {
		return nil, fmt.Errorf("warm up: %w", err)
	}
	sleepUntil(ctx, time.Now().Add(load.WarmUp))
	idle, err := w.awaitQuiet(ctx)
	if err != nil {
		return nil, err
	}
	var costs []report.Cost
	for _, kind := range costKinds {
		w.Progress(fmt.Sprint("measuring ", kind))
		cost, err := w.costOf(ctx, kind, clients, idle)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", kind, err)
		}
		costs = append(costs, cost)
	}
	return costs, w.tearDown(ctx)
}

// A reading is what the servers used over so many seconds.
type reading struct {
	report.Usage
	seconds float64
	// busiestCores is the most CPU that any one server used, per second.
	busiestCores float64
}

// awaitQuiet returns the first reading in which every server was idle.
func (w *workspace) awaitQuiet(ctx context.Context) (reading, error) {
	for end := time.Now().Add(quietPatience); time.Now().Before(end); {
		r := w.metered(ctx, func() { sleepUntil(ctx, time.Now().Add(w.load.Duration)) })
		if r.busiestCores <= quietCores || ctx.Err() != nil {
			return r, ctx.Err()
		}
		w.Progress(fmt.Sprintf("waiting for quiet: a server is using %.2f cores", r.busiestCores))
	}
	return reading{}, fmt.Errorf("the servers were never idle in %v", quietPatience)
}

func (w *workspace) metered(ctx context.Context, do func()) reading {
	meter, start := w.Cluster.NewPatientMeter(ctx), time.Now()
	do()
	sleepUntil(ctx, time.Now().Add(settleTime))
	usage, seconds := meter.Read(ctx), time.Since(start).Seconds()
	return reading{usage, seconds, slices.Max(meter.CPUSeconds) / seconds}
}

func (w *workspace) costOf(ctx context.Context, kind report.Kind, clients int, idle reading) (cost report.Cost, err error) {
	w.sent.Store(0)
	w.received.Store(0)
	cost = report.Cost{Label: w.Label, Kind: kind}
	busy := w.metered(ctx, func() { cost.Latency, err = w.repeat(ctx, kind, clients) })
	if err != nil {
		return cost, err
	}
	count, idleShare := cost.Latency.Count(), busy.seconds/idle.seconds
	cost.CPUMillis = (busy.CPUSeconds - idle.CPUSeconds*idleShare) * 1000 / float64(count)
	if cost.CPUMillis < 0 {
		return cost, errors.New("the servers used less CPU than when idle; measure for longer, or with more branches")
	}
	// A chore that fell into the idle reading can outweigh requests that need no storage.
	cost.StorageRequests = max(0, busy.StorageRequests-idle.StorageRequests*idleShare) / float64(count)
	cost.SentBytes, cost.ReceivedBytes = w.sent.Load()/count, w.received.Load()/count
	return cost, nil
}

// repeat goes through the branches, each once, until the time is up. It leaves
// out the first, which warming up has cloned.
func (w *workspace) repeat(ctx context.Context, kind report.Kind, clients int) (*report.Histogram, error) {
	var (
		mu      sync.Mutex
		latency report.Histogram
		taken   atomic.Int64
	)
	end := time.Now().Add(w.load.Duration)
	group, ctx := errgroup.WithContext(ctx)
	for range clients {
		group.Go(func() error {
			for i := int(taken.Add(1)); i < len(w.branches.all); i = int(taken.Add(1)) {
				took, err := w.once(ctx, i%len(w.Cluster.Servers), w.branches.all[i], kind)
				mu.Lock()
				latency.Record(took, err)
				mu.Unlock()
				if err != nil || time.Now().After(end) {
					return err
				}
			}
			return nil
		})
	}
	return &latency, group.Wait()
}

func (w *workspace) once(ctx context.Context, server int, b *branch, kind report.Kind) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	if kind != report.Push {
		start := time.Now()
		o := w.read(ctx, server, b, kind, func() {})
		return o.at.Sub(start), o.err
	}
	commit, start := w.Model.Edit(newRandom(), b.tip, 0), time.Now()
	o := w.push(ctx, server, b, commit, false)
	b.base, b.tip = b.tip, commit // so that a fetch brings one commit
	return o.at.Sub(start), o.err
}
