package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
)

// lateAgents push from a depth-1 clone that the default branch has long left
// behind. What they upload depends on what the server lists, and on what it
// remembers of the clone. So the clone, the moves and git are all real.
type lateAgents struct {
	view  string
	base  *gen.Commit
	clone client.Git
	named atomic.Int64
}

// newLateAgents puts the default branch back, and moves it forward again one
// commit at a time. The clone comes some way into those moves, since a server may
// well remember the first value after a rewind for longer than others.
func (w *workspace) newLateAgents(ctx context.Context) (*lateAgents, error) {
	const mostMovesBefore = 100
	var moves []*gen.Commit
	c, count := w.Model.Tip(), w.load.Field.LateMoves+1+rand.IntN(mostMovesBefore)
	for ; len(moves) < count && c.Parent != nil; c = c.Parent {
		moves = append(moves, c)
	}
	slices.Reverse(moves)
	before := max(0, len(moves)-w.load.Field.LateMoves)
	a := &lateAgents{view: w.branches.addView("late"), base: c}
	if before > 0 {
		a.base = moves[before-1]
	}
	w.Progress(fmt.Sprintf("cloning for the late agents, and then moving the default branch %d times", len(moves)-before))
	dir, err := os.MkdirTemp(w.Dir, "late")
	if err != nil {
		return nil, err
	}
	// An agent that shares both its URL and its token cannot be told from the others.
	if err := w.mintActive(ctx, a.view); err != nil {
		return nil, err
	}
	remote := w.remote(0, a.view)
	a.clone = client.Git{Dir: dir, Trust: remote.Trust}
	if err := w.setMain(ctx, c); err != nil {
		return nil, err
	}
	if err := w.stepMain(ctx, moves[:before]); err != nil {
		return nil, err
	}
	if _, err := a.clone.Run(ctx, "clone", "--quiet", "--bare", "--template=", "--depth=1", remote.WithPassword(), "."); err != nil {
		return nil, err
	}
	return a, w.stepMain(ctx, moves[before:])
}

func (w *workspace) stepMain(ctx context.Context, commits []*gen.Commit) error {
	return w.Cluster.WithoutLatency(ctx, func() error {
		for _, c := range commits {
			if err := w.pushMain(ctx, c.Parent.ID, c); err != nil {
				return err
			}
		}
		return nil
	})
}

// pushLate is the first push of one agent, and its loop.
func (r *run) pushLate(ctx context.Context, due time.Time, random *rand.Rand) {
	a := r.late
	b := &branch{view: a.view, ref: fmt.Sprintf("refs/heads/%s/task-%d", a.view, a.named.Add(1)), base: a.base}
	c := change{commit: r.Model.Edit(random, a.base, 0), late: true}
	if err := r.loop(ctx, due, random, b, c); errors.Is(err, errUnanswered) {
		r.branches.allow(b.ref, nil, c.commit)
	} else {
		r.branches.allow(b.ref, b.tip, b.tip)
	}
}

// push returns how many bytes git uploaded. Each agent has a repository of its
// own, so that it knows no other's commit.
func (a *lateAgents) push(ctx context.Context, remote client.Remote, b *branch, c *gen.Commit) (outcome, int64) {
	agent, err := newRepository(filepath.Dir(a.clone.Dir), remote, a.clone)
	if err != nil {
		return ended(err), 0
	}
	defer os.RemoveAll(agent.Dir)
	if err := errors.Join(writeLine(agent, "shallow", a.base.ID.String()), addCommits(ctx, agent, c)); err != nil {
		return ended(err), 0
	}
	var progress bytes.Buffer
	agent.Messages = &progress
	o := ended(forcePush(ctx, agent, remote, b, c, false))
	return o, uploadedBytes(progress.String())
}

var (
	uploadLine  = regexp.MustCompile(`Writing objects: 100% \S+ ([\d.]+) (\w+) .*done`)
	uploadUnits = map[string]float64{"bytes": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}
)

// uploadedBytes reads git's progress. It is zero if the upload did not end.
func uploadedBytes(progress string) int64 {
	for line := range strings.SplitSeq(progress, "\r") {
		if match := uploadLine.FindStringSubmatch(line); match != nil {
			count, _ := strconv.ParseFloat(match[1], 64)
			return int64(count * uploadUnits[match[2]])
		}
	}
	return 0
}
