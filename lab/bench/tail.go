package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
	"kedge.dev/kedge/lab/wire"
)

const (
	repositoriesPerOwner = 1000
	// meterEvery is how often the long tail's meters and progress are read.
	meterEvery = 5 * time.Second
)

// A Tail is many small repositories. Each follows from the seed and its number,
// so that one run can clone what others created.
type Tail struct {
	Label    string          `json:"-"`
	Cluster  *target.Cluster `json:"-"`
	Progress func(string)    `json:"-"`

	Seed  uint64 `json:"seed"`
	First int    `json:"first"`
	Count int    `json:"count"`
	// Files and Commits are the size of each.
	Files   int `json:"files"`
	Commits int `json:"commits"`
	// Clients is the most requests under way at once.
	Clients int           `json:"clients"`
	Timeout time.Duration `json:"timeout_ns"`
}

// Create pushes every repository for the first time: perSecond in an open
// loop, or as fast as the clients can if that is zero.
func (t Tail) Create(ctx context.Context, perSecond float64) (*report.Result, error) {
	return t.measure(ctx, report.Create, t.Count, perSecond, func(ctx context.Context, i int) outcome {
		remote, model := t.repository(i, 0)
		s := remote.Open(ctx)
		defer s.Close()
		update := client.Update{Ref: gen.Main, New: model.Tip().ID}
		if err := s.ListForPush(client.Find(gen.Main, &update.Old)); err != nil {
			return ended(err)
		}
		if update.Old != (wire.ID{}) {
			return ended(fmt.Errorf("%s exists already", remote.URL))
		}
		var pack bytes.Buffer
		_ = model.WritePack(&pack) // writing to memory cannot fail
		return ended(s.Push([]client.Update{update}, pack.Bytes()))
	})
}

// Clone clones a sample of the repositories, none twice, each through another
// server than created it.
func (t Tail) Clone(ctx context.Context, sample int, perSecond float64) (*report.Result, error) {
	drawn := rand.Perm(t.Count)[:min(sample, t.Count)]
	return t.measure(ctx, report.ColdClone, len(drawn), perSecond, func(ctx context.Context, i int) outcome {
		remote, model := t.repository(drawn[i], 1+rand.IntN(max(1, len(t.Cluster.Servers)-1)))
		tip := model.Tip()
		s := remote.Open(ctx)
		defer s.Close()
		if err := confirm(s, client.ClonePrefixes("", true), &branch{ref: gen.Main, tip: tip}); err != nil {
			return ended(fmt.Errorf("%s: %w", remote.URL, err))
		}
		pack, err := s.Fetch(nil, client.Want{ID: tip.ID})
		return ended(err).checked(tip, func() error { return model.Check(gen.Fetch{Want: tip}, gen.Answer{Pack: pack}) })
	})
}

// repository returns the i-th repository, on the server so many after its own.
func (t Tail) repository(i, serverShift int) (client.Remote, *gen.Repository) {
	number := t.First + i
	name := fmt.Sprintf("tail%d-%d/r%d", t.Seed, number/repositoriesPerOwner, number)
	model := gen.New(gen.Spec{Seed: t.Seed<<32 + uint64(number), Files: t.Files, Commits: t.Commits})
	return t.Cluster.Remote((number+serverShift)%len(t.Cluster.Servers), name), model
}

// measure runs count requests, and meters the servers until they have ended.
func (t Tail) measure(ctx context.Context, kind report.Kind, count int, perSecond float64, request func(context.Context, int) outcome) (*report.Result, error) {
	if min(t.Count, t.Files, t.Commits, t.Clients) < 1 {
		return nil, errors.New("the long tail needs a repository, a file, a commit and a client")
	}
	// How long it will take is not known, so the timeline has one step.
	const forever = time.Duration(math.MaxInt64 / 2)
	meter, cpu := t.Cluster.NewMeter(ctx), ownCPU()
	r := newRecorder(time.Now(), forever, forever)
	done := make(chan struct{})
	go func() {
		defer close(done)
		t.dispatch(ctx, count, perSecond, func(ctx context.Context, i int, due time.Time) {
			o := request(ctx, i)
			r.record(due, o, kind)
			r.blame(kind, o.err)
		})
	}()
	for running := true; running; {
		select {
		case <-done:
			running, r.result.Seconds = false, time.Since(r.start).Seconds()
		case <-time.After(meterEvery):
			t.Progress(fmt.Sprintf("%s: %d of %d", kind, r.finished(kind), count))
		}
		r.result.Usage.Add(meter.Read(ctx))
	}
	return t.complete(r, count, ownCPU()-cpu), ctx.Err()
}

// dispatch starts count requests at Poisson times, or each as soon as a client
// is free if perSecond is zero, and waits for them.
func (t Tail) dispatch(ctx context.Context, count int, perSecond float64, request func(context.Context, int, time.Time)) {
	var group errgroup.Group
	group.SetLimit(t.Clients)
	for i, next := 0, time.Now(); i < count && sleepUntil(ctx, next); i++ {
		var scheduled time.Time
		if perSecond > 0 {
			scheduled, next = next, next.Add(time.Duration(rand.ExpFloat64()/perSecond*float64(time.Second)))
		}
		group.Go(func() error {
			due := cmp.Or(scheduled, time.Now())
			ctx, cancel := context.WithDeadline(ctx, due.Add(t.Timeout))
			defer cancel()
			request(ctx, i, due)
			return nil
		})
	}
	_ = group.Wait()
}

func (t Tail) complete(r *recorder, count int, ownCPU time.Duration) *report.Result {
	result := &r.result
	result.Label, result.Servers, result.Settings = t.Label, len(t.Cluster.Servers), t
	result.GeneratorCores, result.IntervalSeconds = ownCPU.Seconds()/result.Seconds, result.Seconds
	r.note("each took %.2f storage requests and %.2f ms of server CPU, the cluster's background work included",
		result.Usage.StorageRequests/float64(count), result.Usage.CPUSeconds*1000/float64(count))
	return result
}

// Idle sends nothing for so long, and describes what the servers still use in
// the last part of that time.
func (t Tail) Idle(ctx context.Context, wait time.Duration) string {
	watched := min(wait/2, meterEvery)
	sleepUntil(ctx, time.Now().Add(wait-watched))
	meter := t.Cluster.NewMeter(ctx)
	sleepUntil(ctx, time.Now().Add(watched))
	usage := meter.Read(ctx)
	return fmt.Sprintf("after %v idle: %.1f storage requests/s and %.3f cores in all; at most %.1f MiB of heap and %.0f goroutines a server",
		wait, usage.StorageRequests/watched.Seconds(), usage.CPUSeconds/watched.Seconds(), usage.HeapBytes/(1<<20), usage.Goroutines)
}
