// Package day builds a repository that has had a day of pushes, and times what could grow with those.
//
// The pushes are injected: they enter the log of a server in this process as ready-made stored
// packs, with no HTTP and no checks. So unlike the rest of the lab, this uses the server's own code.
package day

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/internal/bucket/retry"
	"kedge.dev/kedge/internal/bucket/s3"
	"kedge.dev/kedge/internal/log/wal"
	"kedge.dev/kedge/internal/propose"
	"kedge.dev/kedge/internal/replica"
	"kedge.dev/kedge/internal/server"
	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/gen"
)

const (
	// agents is the live branches, each of which has one push in flight.
	agents = 2000
	// Of keptShare branches, one is never deleted.
	keptShare = 20
	// maxUnstored is how far the log may run ahead of its checkpoint.
	maxUnstored = 50_000
)

// A Day is some pushes to short-lived branches, among which the default branch gets some commits.
type Day struct {
	Pushes, MainCommits int64
	// MemoryBytes and CacheBytes are the budgets of the server that builds it.
	MemoryBytes, CacheBytes int64
	// Settle is how long upkeep then has.
	Settle time.Duration
	// ExpireHalf makes the first half of the pushes older than any retention.
	ExpireHalf bool
}

// An injector is the state that its agents share.
type injector struct {
	Day
	bench.Subject
	log  *propose.Proposer
	main atomic.Pointer[start]
	sent atomic.Int64
}

// Build adds the day to a loaded repository, unless that has had so many pushes.
func (d Day) Build(ctx context.Context, s bench.Subject) error {
	driver, err := s3.Open(ctx, s3.Config{URL: s.Cluster.Bucket})
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(s.Dir, "injector")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	server.LimitProcess(d.MemoryBytes)
	log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	local, err := server.StartLocalWith(ctx, server.Config{Bucket: retry.Wrap(driver), CacheDir: dir, MemoryBytes: d.MemoryBytes, CacheBytes: d.CacheBytes, Log: log}, "agent")
	if err != nil {
		return err
	}
	defer local.Close()
	in := &injector{Day: d, Subject: s, log: local.Open(wal.Repo(s.Repository))}
	defer in.log.Close()
	head, err := in.log.ConfirmHead(ctx)
	if err == nil && int64(head.Index.Position) < d.Pushes {
		err = in.inject(ctx, client.Remote{URL: local.URL + "/" + s.Repository + ".git", Token: local.Token})
	}
	if err == nil && d.ExpireHalf {
		err = in.expireHalf(ctx)
	}
	return err
}

// expireHalf dates the first half of the pushes before the bucket's first tick.
func (in *injector) expireHalf(ctx context.Context) error {
	snap, err := in.log.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	verdict, err := in.log.Propose(ctx, snap.State, wal.Entry{Revoke: &wal.Revoke{}, Dates: wal.Dates{{Position: wal.Position(in.Pushes / 2), Tick: -1}}})
	if err == nil && verdict.Code != wal.Accepted {
		err = fmt.Errorf("date half of the day: verdict %v", verdict.Code)
	}
	return err
}

func (in *injector) inject(ctx context.Context, remote client.Remote) error {
	if err := in.noteMain(ctx); err != nil {
		return err
	}
	group, running := errgroup.WithContext(ctx)
	for n := range agents {
		group.Go(func() error { return in.runAgent(running, n) })
	}
	group.Go(func() error { return in.moveMain(running, remote) })
	if err := group.Wait(); err != nil {
		return err
	}
	clock.Sleep(ctx, in.Settle)
	return ctx.Err()
}

// Branch returns the name of an agent's n'th branch.
func Branch(agent, n int) string { return fmt.Sprintf("refs/heads/agent/%d/task-%d", agent, n) }

// runAgent creates a branch, extends or amends it a few times, and mostly deletes it.
func (in *injector) runAgent(ctx context.Context, agent int) error {
	random := newSource()
	for n := 0; ; n++ {
		base := in.main.Load()
		parent, tip := base.commit, commit{}
		steps := 2 + rand.IntN(12)
		for step := range steps {
			if in.sent.Add(1) > in.Pushes {
				return nil
			}
			u := wal.Update{Name: Branch(agent, n), Old: tip.id}
			var data []byte
			if step < steps-1 || n%keptShare == 0 {
				if u.Forced = step > 0 && rand.IntN(4) == 0; step > 0 && !u.Forced {
					parent = tip
				}
				tip, data = base.edit(random, parent)
				u.New = tip.id
			}
			if err := in.push(ctx, u, data); err != nil {
				return err
			}
		}
	}
}

func (in *injector) push(ctx context.Context, u wal.Update, data []byte) error {
	const maxTries = 600
	for tries := 0; ; tries++ {
		snap, err := in.log.Recent(ctx)
		if err != nil {
			return err
		}
		verdict := wal.Verdict{Code: wal.Stale}
		if snap.Position < snap.Base+maxUnstored {
			verdict, err = in.log.Propose(ctx, snap.State, wal.Entry{Actor: "agent", Inline: data, Push: &wal.Push{Updates: []wal.Update{u}}})
		}
		snap.Release()
		switch {
		case err == nil && verdict.Code == wal.Accepted:
			return nil
		case !isPassing(verdict, err) || tries == maxTries || !clock.Sleep(ctx, 200*time.Millisecond):
			return errors.Join(fmt.Errorf("inject a push to %s: verdict %v", u.Name, verdict.Code), err)
		}
	}
}

// moveMain pushes ordinary commits, evenly among the others.
func (in *injector) moveMain(ctx context.Context, remote client.Remote) error {
	tip, began := in.Model.Tip(), time.Now()
	random := rand.New(rand.NewPCG(in.Model.Seed, 0))
	for moved := int64(0); moved < in.MainCommits; {
		due := min(in.sent.Load(), in.Pushes) * in.MainCommits / in.Pushes
		if due == moved {
			if !clock.Sleep(ctx, 10*time.Millisecond) {
				return ctx.Err()
			}
			continue
		}
		update := client.Update{Ref: gen.Main, Old: tip.ID}
		var commits []*gen.Commit
		for ; moved < due; moved++ {
			tip = in.Model.Edit(random, tip, 0)
			commits = append(commits, tip)
			if (moved+1)%max(1, in.MainCommits/10) == 0 {
				in.report(began)
			}
		}
		update.New = tip.ID
		if err := pushCommits(ctx, remote, update, commits); err != nil {
			return err
		}
		if err := in.noteMain(ctx); err != nil {
			return err
		}
	}
	return nil
}

// report says how far the day has come, and what this process has used so far, the making of packs included.
func (in *injector) report(began time.Time) {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for a wrong argument.
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	_, state := in.log.Latest()
	in.Progress(fmt.Sprintf("%d pushes after %.0f s and %.0f s of CPU; heap %d MiB; %d packs of upkeep's", min(in.sent.Load(), in.Pushes),
		time.Since(began).Seconds(), time.Duration(used.Utime.Nano()+used.Stime.Nano()).Seconds(), heap.HeapInuse>>20, len(state.Mergeable())))
}

// noteMain has new branches start from the default branch as it is now.
func (in *injector) noteMain(ctx context.Context) error {
	snap, err := in.log.Confirm(ctx)
	if err != nil {
		return err
	}
	defer snap.Release()
	ref, _, err := snap.Refs.Get(gen.Main)
	if err != nil {
		return err
	}
	base, err := startAt(snap.Objects(ctx), ref.ID)
	in.main.Store(base)
	return err
}

// isPassing reports whether a push has changed nothing, and may succeed later.
func isPassing(verdict wal.Verdict, err error) bool {
	if err != nil {
		return !errors.Is(err, replica.ErrUnknown)
	}
	return verdict.Code == wal.Stale
}

// pushCommits tries again while the server is too busy to begin.
func pushCommits(ctx context.Context, remote client.Remote, update client.Update, commits []*gen.Commit) (err error) {
	for range 60 {
		err = remote.PushOnArrival(ctx, []client.Update{update}, func(w io.Writer) error { return gen.WriteThinPack(w, commits...) })
		if err == nil || !clock.Sleep(ctx, time.Second) {
			break
		}
	}
	return err
}
