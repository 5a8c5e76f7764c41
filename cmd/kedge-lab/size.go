package main

import (
	"context"
	"fmt"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/upkeep"
)

// clockGrain covers the rounding of the bucket's times to whole seconds.
const clockGrain = 2 * time.Second

type sizeCommand struct {
	Bench  benchCommand  `embed:""`
	Retain time.Duration `group:"Target" default:"20s" help:"The servers' retention."`
}

func (c *sizeCommand) Validate() error { return c.Bench.Subject.needStart() }

func (c *sizeCommand) Run(ctx context.Context) error {
	target := &c.Bench.Subject.Target
	target.DevArg = append(target.DevArg, "--retain="+c.Retain.String())
	var summary string
	err := c.Bench.around(ctx, func(s bench.Subject, run func(bench.Subject) error) (err error) {
		if err = run(s); err == nil {
			summary, err = c.compare(ctx, upkeep.Subject{Subject: s, Binary: target.Start})
		}
		return err
	})
	fmt.Print(summary)
	return err
}

// compare follows a run, which has deleted its branches.
func (c *sizeCommand) compare(ctx context.Context, s upkeep.Subject) (string, error) {
	s.Progress("waiting for the retention to pass")
	select {
	case <-time.After(c.Retain + clockGrain):
	case <-ctx.Done():
	}
	before, err := s.BucketBytes(ctx)
	if err != nil {
		return "", err
	}
	report, err := s.Collect(ctx)
	if err != nil {
		return "", err
	}
	s.Progress(report)
	after, err := s.BucketBytes(ctx)
	if err != nil {
		return "", err
	}
	collected, repacked, err := s.StockBytes(ctx)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("bytes_before_gc=%d bytes_after_gc=%d git_gc_bytes=%d git_repack_bytes=%d ratio=%.2f ratio_to_repack=%.2f\n",
		before, after, collected, repacked, float64(after)/float64(collected), float64(after)/float64(repacked)), nil
}
