package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
)

// loopsPerLane is the rate that one lane is given, low enough that its loops
// seldom wait for each other even in a burst.
const loopsPerLane = 0.25

// A lane is an agent and a CI job that run the real git program, each in a
// repository of its own. All lanes borrow the objects of one full clone.
type lane struct {
	*branch
	agent, ci client.Git
	// head is the agent's last commit, pushed or not.
	head *gen.Commit
}

func (w *workspace) newLanes(ctx context.Context) ([]*lane, error) {
	if w.load.GitLoops == 0 || !w.leads() {
		return nil, nil
	}
	w.Progress("cloning with real git")
	dir, err := os.MkdirTemp(w.Dir, "git")
	if err != nil {
		return nil, err
	}
	remote := w.remote(0, w.main.view)
	if _, err := (client.Git{Dir: dir, Trust: remote.Trust}).Run(ctx, "clone", "--quiet", "--bare", "--single-branch", "--no-tags", remote.WithPassword(), "base"); err != nil {
		return nil, err
	}
	lanes := make([]*lane, int(math.Ceil(w.load.GitLoops/loopsPerLane)))
	for i := range lanes {
		l := &lane{branch: w.branches.addLane(i), head: w.main.tip}
		l.agent.Dir, l.ci.Dir = filepath.Join(dir, fmt.Sprint("agent", i)), filepath.Join(dir, fmt.Sprint("ci", i))
		l.agent.Trust, l.ci.Trust = remote.Trust, remote.Trust
		for _, git := range []client.Git{l.agent, l.ci} {
			if _, err := (client.Git{Dir: dir}).Run(ctx, "clone", "--quiet", "--bare", "--shared", "base", git.Dir); err != nil {
				return nil, err
			}
		}
		// The first push comes while the default branch is still where the
		// clone has it, as for an agent that has just fetched.
		if err := w.commitWithGit(ctx, l); err != nil {
			return nil, err
		}
		if o := w.pushWithGit(ctx, 0, l); o.err != nil {
			return nil, o.err
		}
		lanes[i] = l
	}
	return lanes, nil
}

// runLane runs one loop at a time. One that falls due meanwhile waits, with
// the clock running. The next commit is made between loops.
func (r *run) runLane(ctx context.Context, l *lane, perSecond float64) {
	r.blame("real git", r.commitWithGit(ctx, l))
	for due := range follow(ctx, poisson(newRandom(), perSecond), r.begin, r.end) {
		r.perform(ctx, due, func(ctx context.Context, due time.Time, random *rand.Rand) {
			through, other := r.servers.drawPair(random)
			o := r.pushWithGit(ctx, through, l)
			r.record(due, o, report.GitPush)
			if pushed := o.at; o.err == nil {
				o = r.fetchWithGit(ctx, other, l)
				r.record(pushed, o, report.GitFetch)
			}
			r.record(due, o, report.GitLoop)
			r.blame(report.GitLoop, o.err)
		})
		if l.tip == l.head {
			r.blame("real git", r.commitWithGit(ctx, l))
		}
	}
}

func (w *workspace) commitWithGit(ctx context.Context, l *lane) error {
	c := w.Model.Edit(newRandom(), l.head, 0)
	err := l.agent.Feed(ctx, func(out io.Writer) error { return gen.WriteThinPack(out, c) }, "unpack-objects", "-q")
	if err == nil {
		l.head = c
	}
	return err
}

func (w *workspace) pushWithGit(ctx context.Context, server int, l *lane) outcome {
	_, err := l.agent.Run(ctx, "push", "--quiet", w.remote(server, l.view).WithPassword(), l.head.ID.String()+":"+l.ref)
	if err == nil {
		l.tip = l.head
	}
	w.branches.allow(l.ref, l.tip, l.head)
	return ended(err)
}

// fetchWithGit leaves checking the pack to git.
func (w *workspace) fetchWithGit(ctx context.Context, server int, l *lane) outcome {
	args := []string{"fetch", "--quiet", w.remote(server, l.view).WithPassword(), l.ref}
	if w.load.NoTags {
		args = append(args, "--no-tags")
	}
	_, err := l.ci.Run(ctx, args...)
	o := ended(err)
	if err != nil {
		return o
	}
	fetched, err := os.ReadFile(filepath.Join(l.ci.Dir, "FETCH_HEAD"))
	if err == nil && !strings.HasPrefix(string(fetched), l.tip.ID.String()) {
		err = wrong("git fetched %.40s after %s was acknowledged for %s", fetched, l.tip.ID, l.ref)
	}
	if err == nil {
		// The next fetch offers what this one brought.
		_, err = l.ci.Run(ctx, "update-ref", l.ref, l.tip.ID.String())
	}
	return outcome{o.at, err}
}
