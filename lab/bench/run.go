package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

// A run is one pass of a load over a subject.
type run struct {
	*workspace
	*recorder
	servers *servers
	begin   time.Time // of the warm-up
	work    sync.WaitGroup
}

// Run sends the load and returns what it measured. Failed requests are part of
// the result; an error means that there is none.
func Run(ctx context.Context, subject Subject, load Load) (*report.Result, error) {
	if err := errors.Join(load.Validate(), load.fits(subject.Cluster)); err != nil {
		return nil, err
	}
	w, err := setUp(ctx, subject, load)
	if err != nil {
		return nil, err
	}
	lanes, err := w.newLanes(ctx)
	if err != nil {
		return nil, fmt.Errorf("set up real git: %w", err)
	}
	r := &run{workspace: w, servers: newServers(len(subject.Cluster.Servers), load.Followers, load.EvenServers), begin: time.Now()}
	if !load.StartAt.IsZero() {
		if r.begin.After(load.StartAt) {
			return nil, fmt.Errorf("setting up ended %v after the start time", r.begin.Sub(load.StartAt).Round(time.Second))
		}
		r.begin = r.begin.Add(time.Until(load.StartAt))
	}
	r.recorder = newRecorder(r.begin.Add(load.WarmUp), load.Duration, load.Interval)
	subject.Progress(fmt.Sprintf("running for %v, after %v of warm-up", load.Duration, load.WarmUp))
	r.launch(ctx, lanes)
	r.work.Wait()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return r.finish(ctx), nil
}

// launch starts every stream of work.
func (r *run) launch(ctx context.Context, lanes []*lane) {
	r.stream(ctx, r.load.branchPushes(), r.agentPush)
	r.stream(ctx, r.load.extraFetches(), r.reader(report.Fetch))
	r.stream(ctx, r.load.Reads*byIDShare, r.reader(report.FetchByID))
	r.stream(ctx, r.load.Reads*cloneShare/2, r.reader(report.Shallow))
	r.stream(ctx, r.load.Reads*cloneShare/2, r.reader(report.Blobless))
	r.work.Go(func() { r.meterSelf(ctx, &r.pushed) })
	r.work.Go(func() { r.strike(ctx) })
	r.work.Go(func() {
		// A server that is never asked builds no copy.
		sleepUntil(ctx, r.start.Add(-r.load.WarmUp/4))
		r.servers.leaveFollowers()
	})
	if r.Beside != nil {
		r.work.Go(func() {
			if sleepUntil(ctx, r.start) {
				r.Beside(r.end)
			}
		})
	}
	if !r.leads() {
		return
	}
	r.work.Go(func() { r.meterServers(ctx, r.Cluster) })
	r.work.Go(func() { r.moveMain(ctx) })
	r.work.Go(func() { r.fullClones(ctx) })
	for _, l := range lanes {
		r.work.Go(func() { r.runLane(ctx, l, r.load.GitLoops/float64(len(lanes))) })
	}
}

// A job is one request, or one loop. Its context ends at its timeout.
type job func(ctx context.Context, due time.Time, random *rand.Rand)

// stream starts this shard's part of perSecond jobs a second, each on time
// whatever became of the ones before.
func (r *run) stream(ctx context.Context, perSecond float64, j job) {
	r.work.Go(func() {
		for due := range follow(ctx, poisson(newRandom(), perSecond/float64(r.load.Shards)), r.begin, r.end) {
			r.work.Go(func() {
				r.record(due, ended(nil), report.Lag)
				r.perform(ctx, due, j)
			})
		}
	})
}

func (r *run) perform(ctx context.Context, due time.Time, j job) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(r.load.Timeout))
	defer cancel()
	j(ctx, due, newRandom())
}

// agentPush creates, extends, amends or deletes a branch.
func (r *run) agentPush(ctx context.Context, due time.Time, random *rand.Rand) {
	var b *branch
	draw := random.Float64()
	if draw < createOrDeleteShare {
		b = r.branches.takeVacant()
	}
	if b == nil {
		b = r.branches.take(random)
	}
	if b == nil {
		r.record(due, ended(errAllBusy), report.Push, report.Loop)
		r.blame(report.Push, errAllBusy)
		return
	}
	defer r.branches.release(b)

	var c change
	switch {
	case b.tip == nil:
		b.base = r.acknowledged.Load()
		c = r.commitOn(random, b.base)
	case draw < createOrDeleteShare: // no commit: a deletion
	case draw < createOrDeleteShare+amendShare:
		c = r.commitOn(random, b.tip.Parent)
		c.amended = b.tip
	default:
		c = r.commitOn(random, b.tip)
	}
	if err := r.loop(ctx, due, random, b, c); errors.Is(err, errUnanswered) {
		r.branches.allow(b.ref, b.tip, c.commit)
		b.tip = nil // the push may yet land, so the name is given up
	}
}

// A change is what one push does to its branch.
type change struct {
	commit  *gen.Commit // nil to delete
	amended *gen.Commit // the tip that is replaced, if it is
	large   bool
	retried bool
}

func (r *run) commitOn(random *rand.Rand, parent *gen.Commit) change {
	assetBytes := 0
	if random.Float64() < r.load.LargeShare {
		assetBytes = int(float64(r.load.LargeBytes) * (0.5 + random.Float64()))
	}
	return change{commit: r.Model.Edit(random, parent, assetBytes), large: assetBytes > 0}
}

// loop pushes through one server and fetches through another. It returns the
// push's error.
func (r *run) loop(ctx context.Context, due time.Time, random *rand.Rand, b *branch, c change) error {
	through, other := r.servers.drawPair(random)
	pushed := r.push(ctx, through, b, c.commit, c.retried)
	r.record(due, pushed, r.servers.withOthers(report.Push, report.OthersPush, through)...)
	r.recordPush(through, due, pushed)
	r.blame(report.Push, pushed.err)

	looped := pushed
	if pushed.err == nil {
		b.tip = c.commit
		if b == r.main {
			r.acknowledged.Store(b.tip)
		}
		kind, since := report.ListGone, (*gen.Commit)(nil)
		if c.commit != nil {
			kind, since = report.Fetch, c.commit.Parent
		}
		looped = r.fetch(ctx, other, b, since, c.amended)
		r.record(pushed.at, looped, kind)
		r.blame(kind, looped.err)
	}
	if c.commit != nil {
		r.record(due, looped, r.servers.withOthers(report.Loop, report.OthersLoop, through, other)...)
	}
	if c.large {
		r.record(due, looped, report.LargeLoop)
	}
	return pushed.err
}

// moveMain pushes to the default branch once a second. A commit that was not
// acknowledged is sent again.
func (r *run) moveMain(ctx context.Context) {
	if r.load.Pushes == 0 {
		return
	}
	for due := range follow(ctx, periodic(mainInterval/2, mainInterval), r.begin, r.end) {
		r.perform(ctx, due, func(ctx context.Context, due time.Time, random *rand.Rand) {
			c := change{commit: r.attempted.Load(), retried: true}
			if c.commit == r.main.tip {
				c = change{commit: r.Model.Edit(random, r.main.tip, 0)}
				r.attempted.Store(c.commit)
			}
			_ = r.loop(ctx, due, random, r.main, c) // recorded there
		})
	}
}

// reader returns a job that reads a branch in the way that kind names.
func (r *run) reader(kind report.Kind) job {
	return func(ctx context.Context, due time.Time, random *rand.Rand) {
		o := ended(errAllBusy)
		if b := r.branches.take(random); b != nil {
			release := sync.OnceFunc(func() { r.branches.release(b) })
			o = r.read(ctx, r.servers.draw(random), b, kind, release)
			release()
		}
		r.record(due, o, kind)
		r.blame(kind, o.err)
	}
}

// read may call release once it no longer needs b.
func (w *workspace) read(ctx context.Context, server int, b *branch, kind report.Kind, release func()) outcome {
	switch kind {
	case report.Fetch:
		return w.fetch(ctx, server, b, b.base, nil)
	case report.FetchByID:
		return w.fetchByID(ctx, server, b)
	case report.FullClone:
		return w.cloneFull(ctx, server)
	default:
		return w.cloneShallow(ctx, server, b, kind, release)
	}
}

// fullClones has its first fall inside even a short run.
func (r *run) fullClones(ctx context.Context) {
	first := min(r.load.FullCloneEvery, r.load.Duration) / 2
	for due := range follow(ctx, periodic(first, r.load.FullCloneEvery), r.start, r.end) {
		r.work.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, slowTimeout)
			defer cancel()
			o := r.cloneFull(ctx, r.servers.draw(newRandom()))
			r.record(due, o, report.FullClone)
			r.blame(report.FullClone, o.err)
		})
	}
}

// finish checks every server's refs, cleans up, and completes the result.
func (r *run) finish(ctx context.Context) *report.Result {
	ctx, cancel := context.WithTimeout(ctx, slowTimeout)
	defer cancel()
	r.Progress("checking the refs")
	_ = r.onEveryServer(func(server int) error {
		if err := r.checkRefs(ctx, server); err != nil {
			r.blame("final check", fmt.Errorf("server %d: %w", server, err))
		}
		return nil
	})
	if r.result.Err() == nil { // else keep the evidence
		if err := r.tearDown(ctx); err != nil {
			r.note("could not delete %s*: %v", r.branches.prefix, err)
		}
	}
	result := &r.result
	result.Label, result.Servers, result.Followers = r.Label, len(r.Cluster.Servers), r.load.Followers
	result.Settings = map[string]any{"data": r.Model.Spec, "load": r.load}
	result.OfferedPushes = r.load.Pushes / float64(r.load.Shards)
	result.FloorMillis = r.Cluster.Floor(ctx).Seconds() * 1000
	return result
}
