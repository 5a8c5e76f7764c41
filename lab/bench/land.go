package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/wire"
)

// Retry is the way to land that needs no help from the server: rebase, push, and try again if another was first.
const Retry = "retry"

var errAllAgentsBusy = errors.New("every agent is busy")

// Landings is agents that get changes onto the default branch, each with its own token and view. Changes fall due
// at Poisson times, and go to the agent that has been idle longest. All are made on the commit at which the run
// began, so the way back to the merge base grows for as long as it lasts.
type Landings struct {
	Subject
	Agents    int
	PerSecond float64
	// By is a strategy of refs/for/BRANCH, [Retry] or [Gated].
	By string
	// Waiting is how many gated landings wait throughout.
	Waiting int
	Timeout time.Duration

	tokens []string
	apart  *gen.Apart
	gate   *gate

	mu sync.Mutex
	// made has the commits that have been offered as the branch's value, when retrying.
	made            map[wire.ID]*gen.Commit
	landed          []*gen.Commit
	latency         report.Histogram
	asked, answered []int // by agent
	pushes, inTime  int
	unknown         int
	firstFailure    error
}

// SetUp mints the agents' tokens, and puts the default branch back where it was loaded.
func (l *Landings) SetUp(ctx context.Context) error {
	l.apart, l.made = l.Model.NewApart(), map[wire.ID]*gen.Commit{l.Model.Tip().ID: l.Model.Tip()}
	l.asked, l.answered = make([]int, l.Agents), make([]int, l.Agents)
	for agent := range l.Agents {
		token, err := l.Cluster.AgentToken(ctx, fmt.Sprint("lander-", agent))
		if err != nil {
			return err
		}
		l.tokens = append(l.tokens, token)
	}
	err := (&workspace{Subject: l.Subject}).setMain(ctx, l.Model.Tip())
	if err == nil && l.By == Gated {
		err = l.closeGate(ctx)
	}
	return err
}

// Run starts changes until end, and waits for them. It measures those that fall due from start on.
func (l *Landings) Run(ctx context.Context, start, end time.Time) {
	idle := make(chan int, l.Agents)
	for agent := range l.Agents {
		idle <- agent
	}
	if l.gate != nil {
		following, stop := context.WithCancel(ctx)
		defer stop()
		go l.followOutcomes(following)
	}
	var work sync.WaitGroup
	defer work.Wait()
	for due := range follow(ctx, poisson(newRandom(), l.PerSecond, false), time.Now(), end) {
		work.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, due.Add(l.Timeout))
			defer cancel()
			agent, c, err := -1, (*gen.Commit)(nil), errAllAgentsBusy
			select {
			case agent = <-idle:
				defer func() { idle <- agent }()
				c, err = l.land(ctx, agent)
			default:
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			if !due.Before(start) {
				l.latency.Record(time.Since(due), err)
			}
			if now := time.Now(); err == nil && now.After(start) && now.Before(end) {
				l.inTime++
			}
			l.noteLocked(agent, c, err)
		})
	}
}

func (l *Landings) noteLocked(agent int, c *gen.Commit, err error) {
	if agent >= 0 {
		l.asked[agent]++
	}
	switch {
	case err == nil:
		l.answered[agent]++
		l.landed = append(l.landed, c)
	case l.firstFailure == nil:
		l.firstFailure = err
	}
	if errors.Is(err, errUnanswered) {
		l.unknown++
	}
}

func (l *Landings) remoteOf(agent int) client.Remote {
	remote := l.Cluster.Remote(agent%len(l.Cluster.Servers), l.Repository).View(fmt.Sprint("lander/", agent))
	remote.Token = l.tokens[agent]
	return remote
}

func (l *Landings) land(ctx context.Context, agent int) (*gen.Commit, error) {
	if l.gate != nil {
		return l.landGated(ctx, agent)
	}
	random, remote := newRandom(), l.remoteOf(agent)
	if l.By != Retry {
		c := l.apart.Edit(random)
		return l.push(ctx, remote, []string{"strategy=" + l.By}, func(wire.ID) (client.Update, *gen.Commit) {
			return client.Update{Ref: "refs/for/" + strings.TrimPrefix(gen.Main, "refs/heads/"), New: c.ID}, c
		})
	}
	for {
		c, err := l.push(ctx, remote, nil, func(tip wire.ID) (client.Update, *gen.Commit) { return l.rebase(random, tip) })
		if _, refused := errors.AsType[*client.RefusedError](err); !refused {
			return c, err
		}
	}
}

// rebase favours retrying: it takes no fetch and hardly any time, and never conflicts.
func (l *Landings) rebase(random *rand.Rand, tip wire.ID) (client.Update, *gen.Commit) {
	l.mu.Lock()
	parent := l.made[tip]
	l.mu.Unlock()
	if parent == nil {
		parent = l.Model.Tip() // The push will be refused.
	}
	c := l.Model.Edit(random, parent, 0)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.made[c.ID] = c
	return client.Update{Ref: gen.Main, Old: parent.ID, New: c.ID}, c
}

// push is one git push, of the commit that next makes from the listed value of the default branch.
func (l *Landings) push(ctx context.Context, remote client.Remote, options []string, next func(wire.ID) (client.Update, *gen.Commit)) (*gen.Commit, error) {
	s := remote.Open(ctx)
	defer s.Close()
	s.PushOptions = options
	var tip wire.ID
	if err := s.ListForPush(client.Find(gen.Main, &tip)); err != nil {
		return nil, fmt.Errorf("list: %w", err)
	}
	update, c := next(tip)
	var pack bytes.Buffer
	_ = gen.WriteThinPack(&pack, c) // writing to memory cannot fail
	l.mu.Lock()
	l.pushes++
	l.mu.Unlock()
	err := s.Push([]client.Update{update}, pack.Bytes())
	if refused, ok := errors.AsType[*client.RefusedError](err); err != nil && !(ok && refused.Reported) {
		err = fmt.Errorf("%w: %v", errUnanswered, err) //nolint:errorlint // It must not pass for a refusal.
	}
	return c, err
}

// Report checks the branch against what was acknowledged, and describes a run that was measured for so long.
func (l *Landings) Report(ctx context.Context, measured time.Duration) (string, error) {
	starved := 0
	for agent, asked := range l.asked {
		if asked > 0 && l.answered[agent] == 0 {
			starved++
		}
	}
	verdict, err := l.check(ctx)
	text := fmt.Sprintf("by=%s agents=%d offered_per_s=%g landed_per_s=%.1f p50_ms=%.0f p99_ms=%.0f longest_ms=%d failed=%d starved=%d pushes_per_landing=%.1f branch=%s\n",
		l.By, l.Agents, l.PerSecond, float64(l.inTime)/measured.Seconds(), l.latency.Millis(0.5), l.latency.Millis(0.99), l.latency.Longest.Milliseconds(),
		l.latency.Failed, starved, float64(l.pushes)/float64(max(1, len(l.landed))), verdict)
	if l.gate != nil {
		text += fmt.Sprintf("  waiting=%d after_check_p50_ms=%.0f after_check_p99_ms=%.0f\n",
			len(l.gate.queue), l.gate.afterCheck.Millis(0.5), l.gate.afterCheck.Millis(0.99))
		err = errors.Join(err, l.openGate(ctx))
	}
	if l.firstFailure != nil {
		text += fmt.Sprintf("  the first failure: %v\n", l.firstFailure)
	}
	return text, err
}

// check requires the branch to have every change that was acknowledged. If all were answered, it may have no other.
func (l *Landings) check(ctx context.Context) (string, error) {
	tip, tree, err := l.Cluster.Head(ctx, l.Repository, gen.Main)
	switch {
	case err != nil:
		return "unread", err
	case l.By == Retry:
		history := map[*gen.Commit]bool{}
		for c := l.made[tip]; c != nil && c != l.Model.Tip(); c = c.Parent {
			history[c] = true
		}
		if slices.ContainsFunc(l.landed, func(c *gen.Commit) bool { return !history[c] }) {
			return "wrong", wrong("%s lacks a commit that was acknowledged", gen.Main)
		}
	case l.unknown > 0:
		return "unchecked", fmt.Errorf("%d landings had no answer, so what %s should have is not known", l.unknown, gen.Main)
	case tree != l.apart.Merged(l.landed):
		return "wrong", wrong("%s does not have just the changes that were acknowledged", gen.Main)
	}
	return "right", nil
}
