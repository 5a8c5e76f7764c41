package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

const (
	// loopsPerAgent is the rate for which the sample has one agent, low enough that
	// its loops seldom wait for each other even in a burst.
	loopsPerAgent = 0.25
	aloneClones   = 20
)

// newSample returns the branches of the agents that run real git beside the
// generator. Each has pushed once while the default branch is still where it was
// loaded, as an agent that has just fetched would.
func (w *workspace) newSample(ctx context.Context) (chan *branch, error) {
	idle := make(chan *branch, int(math.Ceil(w.load.gitLoops()/loopsPerAgent)))
	for i := range cap(idle) {
		b := &branch{view: w.branches.addView(fmt.Sprintf("git%03d", i)), base: w.main.tip}
		if o := w.pushWithGit(ctx, 0, b); o.err != nil {
			return nil, o.err
		}
		idle <- b
	}
	return idle, nil
}

// pushWithGit extends one of the sample's branches, or gives it a name.
func (w *workspace) pushWithGit(ctx context.Context, server int, b *branch) outcome {
	random, parent := newRandom(), b.tip
	if parent == nil {
		parent = b.base
		b.ref = fmt.Sprintf("refs/heads/%s/task-%08x", b.view, random.Uint32())
	}
	commit := w.Model.Edit(random, parent, 0)
	o := w.git.push(ctx, w.remote(server, b.view), b, commit, false)
	switch {
	case o.err == nil:
		b.tip = commit
		w.branches.allow(b.ref, commit, commit)
	case errors.Is(o.err, errUnanswered):
		w.branches.allow(b.ref, b.tip, commit)
		b.tip = nil // the push may yet land, so the name is given up
	}
	return o
}

// gitLoop is a loop of the sample. If all its agents are busy it waits, with the
// clock running.
func (r *run) gitLoop(ctx context.Context, due time.Time, random *rand.Rand) {
	b := <-r.sample
	defer func() { r.sample <- b }()
	through, other := r.servers.drawPair(random)
	o := r.through(through, r.pushWithGit(ctx, through, b))
	r.record(due, o, report.GitPush)
	if pushed := o.at; o.err == nil {
		q := query{kind: report.Fetch, view: b.view, ref: b.ref, Fetch: gen.Fetch{Want: b.tip, Have: b.tip.Parent}}
		o = r.through(other, r.git.read(ctx, r.remote(other, b.view), q))
		r.record(pushed, o, report.GitFetch)
	}
	r.record(due, o, report.GitLoop)
	r.blame(report.GitLoop, o.err)
}

// cloneAlone times depth-1 clones, one after another, before there is any load.
func (w *workspace) cloneAlone(ctx context.Context) (*report.Histogram, error) {
	alone := new(report.Histogram)
	for i := range aloneClones {
		began := time.Now()
		o := w.read(ctx, 0, w.branches.all[(i+1)%len(w.branches.all)], report.Shallow, func() {})
		if o.err != nil {
			return nil, o.err
		}
		alone.Record(o.at.Sub(began), nil)
	}
	return alone, nil
}
