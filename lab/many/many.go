// Package many is the load on many small repositories. Agents push to them through one server and fetch through
// another, while repositories are created and forked. Every answer is checked.
package many

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/target"
)

const (
	repositoriesPerOwner = 100
	// maxDraws bounds the search for a repository whose agent is free.
	maxDraws = 1000
	// maxUnderWay bounds the requests of each kind in an open loop. Later ones wait, and that counts in their latency.
	maxUnderWay = 4000
	timeout     = 30 * time.Second
)

// A Load is a set of repositories on a cluster.
type Load struct {
	cluster *target.Cluster
	run     uint32
	named   atomic.Int64
	// inUse are drawn by Zipf. The template is forked, and never changes.
	inUse    []*repository
	zipf     gen.Zipf
	template *repository
}

// New returns a load on so many repositories, with new names. Call [Load.Fill] first.
func New(cluster *target.Cluster, repositories int) *Load {
	l := &Load{cluster: cluster, run: rand.Uint32(), zipf: gen.NewZipf(repositories)}
	l.template = l.newRepository()
	for range repositories {
		l.inUse = append(l.inUse, l.newRepository())
	}
	return l
}

func (l *Load) newRepository() *repository {
	n := l.named.Add(1)
	return &repository{name: fmt.Sprintf("many%x-%d/r%d", l.run, n/repositoriesPerOwner, n)}
}

// remotes returns a repository on two servers, which differ if the cluster has two.
func (l *Load) remotes(r *repository) (first, second client.Remote) {
	n := len(l.cluster.Servers)
	i := rand.IntN(n)
	return l.cluster.Remote(i, r.name), l.cluster.Remote((i+1+rand.IntN(max(1, n-1)))%n, r.name)
}

// Fill creates the repositories, as fast as so many clients can.
func (l *Load) Fill(ctx context.Context, clients int) *Result {
	return l.measure(ctx, "fill", func(result *Result) {
		var group errgroup.Group
		group.SetLimit(clients)
		for _, r := range append([]*repository{l.template}, l.inUse...) {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				l.create(ctx, r, time.Now(), result)
				return nil
			})
		}
		_ = group.Wait()
	})
}

// A Phase is an open loop with Poisson arrivals. Its rates are for each second.
type Phase struct {
	Loops, Creations, Forks float64
	// Clones are of any repository in use, drawn evenly. They are cold after the servers' --idle-after.
	Clones float64
	Length time.Duration
}

// Run offers a phase's load, and returns when all of it has ended. With no rates it measures the idle cluster.
func (l *Load) Run(ctx context.Context, p Phase) *Result {
	name := fmt.Sprintf("%v loops, %v creations, %v forks and %v clones a second", p.Loops, p.Creations, p.Forks, p.Clones)
	return l.measure(ctx, name, func(result *Result) {
		var wg sync.WaitGroup
		offer := func(perSecond float64, request func(context.Context, time.Time, *Result)) {
			wg.Go(func() {
				arrive(ctx, perSecond, p.Length, func(ctx context.Context, due time.Time) { request(ctx, due, result) })
			})
		}
		offer(p.Loops, l.loop)
		offer(p.Forks, l.fork)
		offer(p.Clones, l.clone)
		offer(p.Creations, func(ctx context.Context, due time.Time, result *Result) {
			l.create(ctx, l.newRepository(), due, result)
		})
		clock.Sleep(ctx, p.Length)
		wg.Wait()
	})
}

func arrive(ctx context.Context, perSecond float64, length time.Duration, request func(context.Context, time.Time)) {
	var group errgroup.Group
	group.SetLimit(maxUnderWay)
	gap := func() float64 { return rand.ExpFloat64() / perSecond }
	for start, at := time.Now(), gap(); at < length.Seconds(); at += gap() {
		due := start.Add(time.Duration(at * float64(time.Second)))
		if !clock.Sleep(ctx, time.Until(due)) {
			break
		}
		group.Go(func() error {
			ctx, cancel := context.WithDeadline(ctx, due.Add(timeout))
			defer cancel()
			request(ctx, due)
			return nil
		})
	}
	_ = group.Wait()
}

func (l *Load) create(ctx context.Context, r *repository, due time.Time, result *Result) {
	remote, _ := l.remotes(r)
	_, err := r.push(ctx, remote)
	r.taken.Store(err != nil)
	result.record(Creation, due, err)
}

// take returns a repository whose agent is free. The busiest ones seldom are, which flattens the head of Zipf's law.
func (l *Load) take(draw func(*rand.Rand) int) (*repository, error) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for range maxDraws {
		if r := l.inUse[draw(random)]; r.taken.CompareAndSwap(false, true) {
			return r, nil
		}
	}
	return nil, errors.New("every repository is busy")
}

func (l *Load) loop(ctx context.Context, due time.Time, result *Result) {
	r, err := l.take(l.zipf.Draw)
	if err != nil {
		result.record(Loop, due, err)
		return
	}
	first, second := l.remotes(r)
	before := r.version
	added, err := r.push(ctx, first)
	if err == nil {
		result.record(Push, due, nil)
		err = r.fetch(ctx, second, before, added)
	}
	r.taken.Store(errors.Is(err, errUnknown))
	result.record(Loop, due, err)
}

func (l *Load) clone(ctx context.Context, due time.Time, result *Result) {
	r, err := l.take(func(random *rand.Rand) int { return random.IntN(len(l.inUse)) })
	if err == nil {
		remote, _ := l.remotes(r)
		err = r.clone(ctx, remote)
		r.taken.Store(false)
	}
	result.record(Clone, due, err)
}

// fork forks the template, and clones the fork through any server.
func (l *Load) fork(ctx context.Context, due time.Time, result *Result) {
	r := l.newRepository()
	r.version = l.template.version
	err := l.cluster.Fork(ctx, rand.IntN(len(l.cluster.Servers)), l.template.name, r.name)
	if err == nil {
		result.record(Fork, due, nil)
		remote, _ := l.remotes(r)
		err = r.clone(ctx, remote)
	}
	result.record(ForkAndClone, due, err)
}
