package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/lab/report"
)

// settleTime lets the work that a request leaves behind, such as copies
// following a push, be counted with it.
const settleTime = 500 * time.Millisecond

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
	if err := w.onEveryServer(func(server int) error { return w.cloneShallow(ctx, server, first, report.Shallow, func() {}).err }); err != nil {
		return nil, fmt.Errorf("warm up: %w", err)
	}
	sleepUntil(ctx, time.Now().Add(load.WarmUp))
	idle := w.metered(ctx, func() { sleepUntil(ctx, time.Now().Add(load.Duration)) })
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
}

func (w *workspace) metered(ctx context.Context, do func()) reading {
	meter, start := w.Cluster.NewMeter(ctx), time.Now()
	do()
	sleepUntil(ctx, time.Now().Add(settleTime))
	return reading{meter.Read(ctx), time.Since(start).Seconds()}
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
	cost.StorageRequests = (busy.StorageRequests - idle.StorageRequests*idleShare) / float64(count)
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
