package main

import (
	"cmp"
	"context"
	"os"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/day"
)

type dayCommand struct {
	Subject     subjectFlags  `embed:""`
	Pushes      uint          `default:"7000000" help:"Pushes to short-lived branches. Each takes about 6 KB in the bucket, until it is swept."`
	MainCommits uint          `default:"2000" help:"Commits that the default branch gets among them."`
	Settle      time.Duration `default:"60s" help:"How long upkeep has afterwards."`
	Rounds      int           `default:"3" help:"How often to measure each."`
	// ExpireHalf gives a collection its daily work. It is off because that half's history can then no longer be timed.
	// Turn it on before a load that is to run beside a collection. See journal/decisions/a-day-collected.md.
	ExpireHalf bool   `help:"Make the first half of the day older than any retention. Use it with --rounds 0."`
	Kedge      string `help:"The kedge program. Default: that of --start." placeholder:"BINARY"`
}

func (*dayCommand) Help() string {
	return `The pushes are injected past HTTP, into a store with no latency. With the same --seed and --dir, a day is built only once. Example:

    kedge-lab day --start bin/kedge --servers 1 --scale reference --files 5000 --commits 10 --seed 1 --dir day`
}

func (c *dayCommand) Run(ctx context.Context) error {
	const memoryBytes, cacheBytes = 8 << 30, 3 << 30
	return c.Subject.each(ctx, func(s bench.Subject) error {
		if err := s.Cluster.SetTier(ctx, "none"); err != nil {
			return err
		}
		d := day.Day{Pushes: int64(c.Pushes), MainCommits: int64(c.MainCommits), MemoryBytes: memoryBytes, CacheBytes: cacheBytes, Settle: c.Settle, ExpireHalf: c.ExpireHalf}
		if err := d.Build(ctx, s); err != nil {
			return err
		}
		err := s.Cluster.SetTier(ctx, "standard")
		check := day.Check{Subject: s, Binary: cmp.Or(c.Kedge, c.Subject.Target.Start, "kedge"), Pushes: d.Pushes, Out: os.Stdout}
		for round := 0; round < c.Rounds && err == nil; round++ {
			if err = check.History(ctx); err == nil {
				err = check.Cold(ctx)
			}
		}
		return err
	})
}
