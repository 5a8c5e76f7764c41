package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

// A run is one pass of a load over a subject.
type run struct {
	*workspace
	*recorder
	// ctx is the whole run's, for jobs that outlive the one that started them.
	ctx     context.Context
	servers *servers
	begin   time.Time // of the warm-up
	work    sync.WaitGroup
	// turns holds a value for each job of a stream that is under way, if the load is closed.
	turns chan struct{}
	// pools has one for each server.
	pools []client.Pool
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
	if load.Meet != "" {
		subject.Progress("waiting for the other shards")
		if load.StartAt, err = w.meet(ctx); err != nil {
			return nil, fmt.Errorf("meet the other shards: %w", err)
		}
	}
	r := &run{workspace: w, ctx: ctx, servers: newServers(len(subject.Cluster.Servers), load.Followers, load.EvenServers), begin: time.Now()}
	r.servers.light = load.LightServers
	if !load.StartAt.IsZero() {
		if r.begin.After(load.StartAt) {
			return nil, fmt.Errorf("setting up ended %v after the start time", r.begin.Sub(load.StartAt).Round(time.Second))
		}
		r.begin = r.begin.Add(time.Until(load.StartAt))
	}
	r.recorder = newRecorder(r.begin.Add(load.WarmUp), load.Duration, load.Interval)
	r.turns, r.closed = make(chan struct{}, load.atOnce), load.atOnce > 0
	r.result.Generators = []report.Generator{{Shard: load.Shard, Cores: runtime.NumCPU()}}
	subject.Progress(fmt.Sprintf("running for %v, after %v of warm-up; measuring from Unix time %d", load.Duration, load.WarmUp, r.start.Unix()))
	r.pools = make([]client.Pool, len(subject.Cluster.Servers))
	r.launch(ctx)
	r.work.Wait()
	for server := range r.pools {
		r.pools[server].Close()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return r.finish(ctx), nil
}

// launch starts every stream of work.
func (r *run) launch(ctx context.Context) {
	whole := window{r.begin, r.end, !r.load.Steady}
	r.offer(ctx, whole, 1)
	r.work.Go(func() { r.meterSelf(ctx) })
	if r.load.Field.Probe && r.load.part() > 0 {
		r.work.Go(func() { r.probeLink(ctx) })
	}
	r.launchEvent(ctx)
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
	if !r.load.Quiet {
		r.longReads(ctx, report.FullClone, r.load.FullCloneEvery, 1.0/2)
		r.longReads(ctx, report.Unshallow, r.load.Field.UnshallowEvery, 1.0/4)
	}
	r.stream(ctx, whole, r.load.gitLoops(), r.gitLoop)
	if !r.leads() {
		return
	}
	r.work.Go(func() { r.meterServers(ctx, r.Cluster) })
	r.work.Go(func() { r.moveMain(ctx) })
	if r.load.Rate != nil {
		r.work.Go(func() { r.keepFollowing(ctx) })
	}
	r.stream(ctx, whole, r.load.latePushes(), r.pushLate)
}

// A window is when a stream's jobs fall due, and whether in bursts.
type window struct {
	from, to time.Time
	bursts   bool
}

// offer starts this shard's part of a multiple of the agents' pushes and the reads.
func (r *run) offer(ctx context.Context, in window, times float64) {
	part := times * r.load.part()
	push := r.agentPush
	if r.load.Rate != nil {
		push = r.ratePush
	}
	r.stream(ctx, in, (r.load.branchPushes()-r.load.latePushes())*part, push)
	r.stream(ctx, window{from: in.from, to: in.to}, r.load.Forks*part, r.fork)
	r.stream(ctx, in, r.load.Sparse*part, r.checkOutSparsely)
	rates, _ := r.load.readRates()
	_, inFans := r.load.fans()
	for _, rate := range rates {
		r.stream(ctx, in, rate.perSecond*(1-inFans)*part, r.withBranch(rate.kind, r.askAny))
	}
}

// A job is one request, or one loop. Its context ends at its timeout.
type job func(ctx context.Context, due time.Time, random *rand.Rand)

// stream starts so many jobs a second, each on time whatever became of the ones
// before.
func (r *run) stream(ctx context.Context, in window, perSecond float64, j job) {
	r.work.Go(func() {
		for due := range follow(ctx, poisson(newRandom(), perSecond, in.bursts), in.from, in.to) {
			if r.closed {
				r.turns <- struct{}{}
			}
			r.work.Go(func() {
				if r.closed {
					defer func() { <-r.turns }()
				}
				r.record(due, ended(nil), report.Lag)
				r.perform(ctx, due, j)
			})
		}
	})
}

func (r *run) perform(ctx context.Context, due time.Time, j job) {
	from := due
	if r.closed {
		from = time.Now()
	}
	ctx, cancel := context.WithDeadline(ctx, from.Add(r.load.Timeout))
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
		r.record(due, ended(errAllBusy), report.Push, report.Loop, report.SmallLoop)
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
	if c.commit != nil {
		c.fan = r.load.drawFan(random)
	}
	if err := r.loop(ctx, due, random, b, c); errors.Is(err, errUnanswered) {
		r.branches.allow(b.ref, b.tip, c.commit)
		b.tip = nil // the push may yet land, so the name is given up
	}
}

// A change is what one push does to its branch.
type change struct {
	commit               *gen.Commit // nil to delete
	amended              *gen.Commit // the tip that is replaced, if it is
	large, late, retried bool
	// fan has the CI jobs that the push starts, besides the loop's own.
	fan []report.Kind
}

// kind returns the class of the change's loop.
func (c change) kind() report.Kind {
	switch {
	case c.large:
		return report.LargeLoop
	case c.late:
		return report.LateLoop
	}
	return report.SmallLoop
}

func (r *run) commitOn(random *rand.Rand, parent *gen.Commit) change {
	assetBytes := 0
	if random.Float64() < r.load.LargeShare {
		assetBytes = int(float64(r.load.LargeBytes) * (0.5 + random.Float64()))
	}
	return change{commit: r.Model.Edit(random, parent, assetBytes), large: assetBytes > 0}
}

// loop pushes through one server and fetches through another. It returns the
// push's error, once nothing needs b any more.
func (r *run) loop(ctx context.Context, due time.Time, random *rand.Rand, b *branch, c change) error {
	through, other := r.servers.drawPair(random)
	var pushed outcome
	if c.late {
		var uploaded int64
		pushed, uploaded = r.late.push(ctx, r.remote(through, b.view), b, c.commit)
		r.recordLateUpload(due, uploaded)
	} else {
		pushed = r.push(ctx, through, b, c.commit, c.retried)
	}
	r.record(due, pushed, r.servers.withOthers(report.Push, report.OthersPush, through)...)
	r.recordPush(through, due, pushed)
	r.blame(report.Push, pushed.err)

	looped := pushed
	if pushed.err == nil {
		b.tip = c.commit
		if b == r.main {
			r.acknowledged.Store(b.tip)
		}
		defer r.startFan(pushed.at, b, c.fan).Wait()
		q := query{kind: report.ListGone, view: b.view, ref: b.ref}
		if c.commit != nil {
			q.kind, q.Want, q.Have = report.Fetch, c.commit, cmp.Or(c.amended, c.commit.Parent)
		}
		if r.servers.unready[other].Load() {
			other = r.servers.drawExcept(random, through)
		}
		looped = r.ask(ctx, other, q)
		r.record(pushed.at, looped, q.kind)
		r.blame(q.kind, looped.err)
	}
	if c.commit != nil {
		kinds := append(r.servers.withOthers(report.Loop, report.OthersLoop, through, other), c.kind())
		if slices.Contains(kinds, report.OthersLoop) && c.kind() == report.SmallLoop {
			kinds = append(kinds, report.OthersSmall)
		}
		r.record(due, looped, kinds...)
	}
	return pushed.err
}

// startFan starts CI jobs that read b. The group ends when b may move again.
func (r *run) startFan(due time.Time, b *branch, kinds []report.Kind) *sync.WaitGroup {
	listing := new(sync.WaitGroup)
	listing.Add(len(kinds))
	for _, kind := range kinds {
		r.work.Go(func() {
			r.perform(r.ctx, due, func(ctx context.Context, due time.Time, random *rand.Rand) {
				r.timeRead(ctx, due, random, r.newQuery(random, kind, b), listing.Done, r.askAny)
			})
		})
	}
	return listing
}

// moveMain pushes to the default branch once a second. A commit that was not
// acknowledged is sent again.
func (r *run) moveMain(ctx context.Context) {
	if r.load.Pushes == 0 || r.load.LeavesMain {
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

// An asker sends a query to a server of its choice.
type asker func(context.Context, *rand.Rand, query) outcome

func (r *run) askAny(ctx context.Context, random *rand.Rand, q query) outcome {
	return r.ask(ctx, r.servers.draw(random), q)
}

// withBranch returns a job that draws a branch, and reads it in the way that
// kind names.
func (r *run) withBranch(kind report.Kind, ask asker) job {
	return func(ctx context.Context, due time.Time, random *rand.Rand) {
		b := r.branches.take(random)
		if b == nil {
			r.record(due, ended(errAllBusy), kind)
			r.blame(kind, errAllBusy)
			return
		}
		r.timeRead(ctx, due, random, r.newQuery(random, kind, b), func() { r.branches.release(b) }, ask)
	}
}

// timeRead records a query, and calls release once its branch may move.
func (r *run) timeRead(ctx context.Context, due time.Time, random *rand.Rand, q query, release func(), ask asker) {
	q.listed = sync.OnceFunc(release)
	o := ask(ctx, random, q)
	q.listed()
	if q.kind == report.FullClone {
		r.recordFullClone(due, o)
	}
	if o.err != nil && !errors.Is(o.err, errWrong) && errors.Is(context.Cause(ctx), errOutlasted) {
		r.note("a %s was given up after %.0f s, when the run ended; all that had come was sound", q.kind, o.at.Sub(due).Seconds())
		return
	}
	r.record(due, o, q.kind)
	r.blame(q.kind, o.err)
	if q.kind == report.Shallow && (o.err != nil || !o.began.IsZero()) {
		r.record(due, outcome{at: o.began, err: o.err}, report.FirstByte)
	}
}

// recordFullClone records the wait for the first byte, whatever became of the rest.
func (r *run) recordFullClone(due time.Time, o outcome) {
	switch {
	case !o.began.IsZero():
		r.record(due, outcome{at: o.began}, report.FullFirstByte)
		if r.Model.Huge {
			r.note("the %s due at %.0f s had its first byte after %.2f s, and %.0f MB after %.0f s", report.FullClone,
				due.Sub(r.start).Seconds(), o.began.Sub(due).Seconds(), float64(o.receivedBytes)/1e6, o.at.Sub(due).Seconds())
		}
	case o.err != nil:
		r.record(due, o, report.FullFirstByte)
	}
}

// longReads starts a read of the whole history once in each period. The first
// comes after a part of the period, or of the run if that is shorter.
func (r *run) longReads(ctx context.Context, kind report.Kind, period time.Duration, part float64) {
	first := time.Duration(part * float64(min(period, r.load.Duration)))
	r.work.Go(func() {
		number := 0
		for due := range follow(ctx, periodic(first, period), r.start, r.end) {
			if r.load.makesLongRead(number) {
				r.work.Go(func() { r.longRead(ctx, kind, due) })
			}
			number++
		}
	})
}

// longRead of a huge history is given up when the run ends, unless it is awaited. Hundreds of servers would wait a quarter of an hour for it.
func (r *run) longRead(ctx context.Context, kind report.Kind, due time.Time) {
	_ = gen.Interruptible(ctx, func() error { // Run reports the interruption.
		ctx, cancel := context.WithTimeout(ctx, r.patience())
		defer cancel()
		if r.Model.Huge && !r.closed && !r.load.AwaitClones {
			ctx, cancel = context.WithDeadlineCause(ctx, r.end, errOutlasted)
			defer cancel()
		}
		r.withBranch(kind, r.askAny)(ctx, due, newRandom())
		return nil
	})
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
	if r.leads() {
		r.blame("final check", r.checkTags(ctx, r.servers.draw(newRandom())))
		r.result.StoreWrites = r.Cluster.SlowWrites(ctx, r.start, r.end)
	}
	if keep := r.load.Rate != nil && r.load.Rate.Keep; !keep && r.result.Err() == nil { // else keep the evidence
		if err := r.tearDown(ctx); err != nil {
			r.note("could not delete %s*: %v", r.branches.prefix, err)
		}
	}
	result := &r.result
	if r.alone != nil {
		result.Latency.Of(report.AloneClone).Merge(r.alone)
	}
	result.Label, result.Servers, result.Followers = r.Label, len(r.Cluster.Servers), r.load.Followers
	for kind, p99 := range map[report.Kind]*float64{report.Lag: &result.Generators[0].LagMillis, report.Probe: &result.Generators[0].ProbeMillis} {
		if h := result.Latency[kind]; h != nil {
			*p99 = h.Millis(0.99)
		}
	}
	result.Settings = map[string]any{"data": r.Model.Spec, "load": r.load}
	result.OfferedPushes = r.load.Pushes * r.load.part()
	result.Redirected = r.redirected.Load()
	median, p99 := r.Cluster.Floor(ctx, !result.Redirected)
	result.MedianFloorMillis = median.Seconds() * 1000
	result.FloorMillis = p99.Seconds() * 1000
	return result
}
