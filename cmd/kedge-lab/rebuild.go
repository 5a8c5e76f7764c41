package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/upkeep"
)

type rebuildCommand struct {
	Bench        benchCommand  `embed:""`
	Retain       time.Duration `group:"Target" default:"20s" help:"The servers' retention."`
	ColdDir      string        `group:"Rebuild" type:"existingdir" help:"Where the cold server and the download write. Default: beside the rest."`
	CollectEvery time.Duration `group:"Rebuild" default:"10s" help:"The pause between runs of kedge repo gc; 0 for none."`
}

func (*rebuildCommand) Help() string {
	return `While the load runs on the cluster, a download and a rebuild take turns. Once, the rebuild is also killed halfway and started again. Example:

    kedge-lab rebuild --start bin/kedge --servers 1 --refs 2000000 --bulk-mib 2000 --duration 1m`
}

func (c *rebuildCommand) Validate() error { return c.Bench.Subject.needStart() }

func (c *rebuildCommand) Run(ctx context.Context) error {
	target := &c.Bench.Subject.Target
	target.DevArg = append(target.DevArg, "--retain="+c.Retain.String())
	var (
		rounds rebuildRounds
		failed error
	)
	err := c.Bench.around(ctx, func(s bench.Subject, run func(bench.Subject) error) error {
		rounds = rebuildRounds{Subject: upkeep.Subject{Subject: s, Binary: target.Start}, parent: cmp.Or(c.ColdDir, s.Dir)}
		s.Beside = func(end time.Time) {
			var group errgroup.Group
			group.Go(func() error { return rounds.collectUntil(ctx, end, c.CollectEvery) })
			group.Go(func() error { return rounds.alternateUntil(ctx, end) })
			failed = group.Wait()
		}
		return run(s)
	})
	rounds.printSummary()
	return errors.Join(err, failed)
}

// rebuildRounds is downloads and rebuilds, in pairs.
type rebuildRounds struct {
	upkeep.Subject
	parent    string
	downloads []upkeep.Transfer
	rebuilds  []upkeep.Rebuild
}

func (r *rebuildRounds) collectUntil(ctx context.Context, end time.Time, pause time.Duration) error {
	for ; pause > 0 && time.Now().Before(end); time.Sleep(pause) {
		began := time.Now()
		report, err := r.Collect(ctx)
		if err != nil {
			return err
		}
		r.Progress(fmt.Sprintf("gc, %.1f s: %s", time.Since(began).Seconds(), report))
	}
	return nil
}

// alternateUntil begins a round only if one like the last would end under load.
func (r *rebuildRounds) alternateUntil(ctx context.Context, end time.Time) error {
	for last := time.Duration(0); time.Until(end) > last; {
		began := time.Now()
		if err := errors.Join(r.inEmptyDir(ctx, r.download), r.inEmptyDir(ctx, r.rebuild)); err != nil {
			return err
		}
		if last = time.Since(began); len(r.rebuilds) == 1 {
			if err := r.inEmptyDir(ctx, r.resume); err != nil {
				return err
			}
		}
	}
	return nil
}

// inEmptyDir syncs first, so that no writer pays for the one before.
func (r *rebuildRounds) inEmptyDir(ctx context.Context, do func(context.Context, string) error) error {
	dir, err := os.MkdirTemp(r.parent, "cold")
	if err != nil {
		return err
	}
	syscall.Sync()
	return errors.Join(do(ctx, dir), os.RemoveAll(dir))
}

func (r *rebuildRounds) download(ctx context.Context, dir string) error {
	download, err := r.Download(ctx, dir)
	if err != nil {
		return fmt.Errorf("download: %w", err)
	}
	r.downloads = append(r.downloads, download)
	r.Progress(fmt.Sprint("download: ", download))
	return nil
}

func (r *rebuildRounds) rebuild(ctx context.Context, dir string) error {
	rebuild, err := r.Rebuild(ctx, dir)
	if err != nil {
		return fmt.Errorf("rebuild: %w", err)
	}
	r.rebuilds = append(r.rebuilds, rebuild)
	r.Progress(fmt.Sprint("rebuild: ", rebuild))
	return nil
}

func (r *rebuildRounds) resume(ctx context.Context, dir string) error {
	first, err := r.Interrupt(ctx, dir, r.downloads[0].Bytes/2)
	if err != nil {
		return fmt.Errorf("interrupt a rebuild: %w", err)
	}
	rest, err := r.Rebuild(ctx, dir)
	if err != nil {
		return fmt.Errorf("resume a rebuild: %w", err)
	}
	r.Progress(fmt.Sprintf("killed after %v; then %v", first, rest))
	return nil
}

func (r *rebuildRounds) printSummary() {
	var (
		ratios []float64
		worst  upkeep.Rebuild
	)
	for i, rebuild := range r.rebuilds[:min(len(r.rebuilds), len(r.downloads))] {
		ratios = append(ratios, rebuild.Took.Seconds()/r.downloads[i].Took.Seconds())
		worst.Listed, worst.HeapBytes = max(worst.Listed, rebuild.Listed), max(worst.HeapBytes, rebuild.HeapBytes)
	}
	slices.Sort(ratios)
	if len(ratios) > 0 {
		fmt.Printf("rounds=%d median_ratio=%.2f worst_ratio=%.2f worst_refs_ms=%d worst_heap_mib=%d\n",
			len(ratios), ratios[len(ratios)/2], slices.Max(ratios), worst.Listed.Milliseconds(), worst.HeapBytes>>20)
	}
}
