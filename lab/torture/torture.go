// Package torture checks Kedge's promises while machines fail under load. It
// was written from the documents alone and shares no code with the server.
//
// Its parts work apart, and meet only in history files: record drives any URLs,
// rig runs and breaks a local cluster, and check judges. This package puts them
// together on one machine.
package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kedge.dev/kedge/lab/torture/check"
	"kedge.dev/kedge/lab/torture/history"
	"kedge.dev/kedge/lab/torture/record"
	"kedge.dev/kedge/lab/torture/rig"
)

// Trial is a run on one machine. It leaves its histories, logs and report in
// Cluster.Dir, and if it fails the bucket and the caches too.
type Trial struct {
	Cluster rig.Config
	// Load needs no URLs, token, retention or use of the API: they are the cluster's.
	Load  record.Config
	Check check.Options
	// GitOnly leaves the API out of the mixed load.
	GitOnly bool
	// Out takes progress and the report.
	Out io.Writer
}

// Mixed runs the mixed load under a schedule of faults, with collection running.
func (t Trial) Mixed(ctx context.Context, schedule rig.Schedule, duration time.Duration) error {
	return t.run(ctx, func(cluster *rig.Rig, recorder *record.Recorder) error {
		ctx, cancel := context.WithTimeout(ctx, duration)
		var load sync.WaitGroup
		load.Go(func() { recorder.Run(ctx) })
		load.Go(func() { fmt.Fprintln(t.Out, rig.WatchRangeReads(ctx, cluster.URLs())) })
		var (
			sharing string
			shared  bool
		)
		load.Go(func() { sharing, shared = rig.WatchSharedReads(ctx, cluster.URLs()) })
		collections, err := cluster.Torment(ctx, schedule, t.Load.Repos)
		cancel()
		load.Wait()
		fmt.Fprintf(t.Out, "%s\n%d requested collections finished\n", sharing, collections)
		if t.Cluster.DirectReads != 0 && !shared {
			return errors.Join(err, errors.New("no server has read an index for another, so the run shows nothing of that"))
		}
		return err
	})
}

// Failover kills the committer and then pauses it, under a steady rate of
// pushes. Check.MaxWait is then the limit for every push through another server.
func (t Trial) Failover(ctx context.Context, pushesPerSecond float64, pause time.Duration, rounds int) error {
	return t.run(ctx, func(cluster *rig.Rig, recorder *record.Recorder) error {
		ctx, cancel := context.WithCancel(ctx)
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		load.Go(func() { recorder.RunSteady(ctx, pushesPerSecond) })
		for i := range 2 * rounds {
			settle(ctx)
			fault := []string{"kill-committer", "pause-committer"}[i%2]
			if err := cluster.Strike(ctx, fault, t.Load.Seed+uint64(i), pause); err != nil {
				return err
			}
		}
		settle(ctx)
		return nil
	})
}

// settle waits until no server has an excuse.
func settle(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(check.Recovery):
	}
}

func (t Trial) run(ctx context.Context, scenario func(*rig.Rig, *record.Recorder) error) error {
	cluster, err := rig.Start(ctx, t.Cluster)
	if err != nil {
		return err
	}
	fmt.Fprintf(t.Out, "seed %d, %d servers, in %s\n", t.Load.Seed, t.Cluster.Servers, t.Cluster.Dir)
	t.Load.URLs, t.Load.Token = cluster.URLs(), cluster.Token
	t.Load.Retain, t.Check.Retain = t.Cluster.Retain, t.Cluster.Retain
	t.Load.API, t.Load.HookAddress = !t.GitOnly, "127.0.0.1:0"
	stalls := watchStalls()
	err = t.record("clients.jsonl", func(recorder *record.Recorder) error { return scenario(cluster, recorder) })
	fmt.Fprintln(t.Out, stalls())
	if err == nil {
		err = t.audit(context.WithoutCancel(ctx), cluster)
	}
	// What was recorded is worth judging even if the run went wrong.
	if err = errors.Join(err, cluster.Close(), t.judge()); err != nil {
		return fmt.Errorf("seed %d failed, see %s: %w", t.Load.Seed, t.Cluster.Dir, err)
	}
	return os.RemoveAll(t.path("data"))
}

func (t Trial) path(name string) string { return filepath.Join(t.Cluster.Dir, name) }

func (t Trial) record(name string, f func(*record.Recorder) error) error {
	out, err := history.Create(t.path(name))
	if err != nil {
		return err
	}
	return errors.Join(f(record.New(t.Load, out)), out.Close())
}

// audit collects and verifies, loses every server and cache, and reads everything back from the bucket.
func (t Trial) audit(ctx context.Context, cluster *rig.Rig) error {
	settle(ctx)
	var errs []error
	for _, repo := range t.Load.Repos {
		errs = append(errs, cluster.Collect(ctx, repo), cluster.Verify(ctx, repo))
	}
	events, err := history.Read(t.path("clients.jsonl"))
	if err != nil {
		return err
	}
	if err := cluster.Strike(ctx, "lose-every-server", t.Load.Seed, 0); err != nil {
		return err
	}
	return errors.Join(append(errs, t.record("audit.jsonl", func(recorder *record.Recorder) error { return recorder.Audit(events) }))...)
}

func (t Trial) judge() error {
	paths, err := filepath.Glob(t.path("*.jsonl"))
	if err != nil {
		return err
	}
	events, err := history.Read(paths...)
	if err != nil {
		return err
	}
	report := check.Run(events, t.Check)
	fmt.Fprint(t.Out, report)
	text := fmt.Sprintf("seed %d, command %q\n\n%v", t.Load.Seed, os.Args, report)
	return errors.Join(report.Err(), os.WriteFile(t.path("report.txt"), []byte(text), 0o644))
}
