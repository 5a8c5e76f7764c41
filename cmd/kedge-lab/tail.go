package main

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
)

type tailCommand struct {
	Target targetFlags `embed:""`

	Count   int    `group:"Data" default:"1000" help:"How many repositories."`
	First   int    `group:"Data" help:"The number of the first, to continue a run or share it among machines."`
	Files   int    `group:"Data" default:"8" help:"Files in each, about 1 KB apiece when packed."`
	Commits int    `group:"Data" default:"3" help:"Commits in each."`
	Seed    uint32 `group:"Data" help:"Seed of their names and content. Default: new."`

	Create  bool    `group:"Load" default:"true" negatable:"" help:"Create them. Without, clone those of an earlier run with this seed."`
	Rate    float64 `group:"Load" help:"Repositories created a second. Default: as fast as the clients can."`
	Clients int     `group:"Load" default:"512" help:"The most requests under way at once."`
	// Idle makes the clones cold. The gain was not measured. It is off because it lengthens the run. Set it to measure
	// idle repositories. No journal entry covers the flag; journal/measurements/long-tail.md has what they cost.
	Idle      time.Duration `group:"Load" help:"Wait so long before cloning. The clones are cold if this exceeds the servers' --idle-after."`
	Sample    uint          `group:"Load" default:"500" help:"How many to clone."`
	CloneRate float64       `group:"Load" default:"100" help:"Clones a second."`
	Timeout   time.Duration `group:"Load" default:"30s" help:"How long after it was due a request has failed."`

	JSON string `group:"Output" type:"path" help:"Write the results to this file." placeholder:"FILE"`
}

func (c *tailCommand) Run(ctx context.Context) error {
	remove, err := c.Target.makeDir()
	if err != nil {
		return err
	}
	defer remove()
	var results []*report.Result
	err = c.Target.use(ctx, func(cluster *target.Cluster) (err error) {
		results, err = c.measure(ctx, bench.Tail{
			Label: c.Target.Label, Cluster: cluster, Progress: progressOf(c.Target.Label),
			Seed: uint64(cmp.Or(c.Seed, rand.Uint32())), First: c.First, Count: c.Count,
			Files: c.Files, Commits: c.Commits, Clients: c.Clients, Timeout: c.Timeout,
		})
		return err
	})
	return errors.Join(err, publish(results, c.JSON))
}

func (c *tailCommand) measure(ctx context.Context, tail bench.Tail) (results []*report.Result, err error) {
	if c.Create {
		created, err := tail.Create(ctx, c.Rate)
		if err != nil {
			return nil, err
		}
		results = append(results, created)
	}
	if c.Idle > 0 {
		idle := tail.Idle(ctx, c.Idle)
		tail.Progress(idle)
		for _, created := range results {
			created.Notes = append(created.Notes, idle)
		}
	}
	if c.Sample == 0 {
		return results, nil
	}
	cloned, err := tail.Clone(ctx, int(c.Sample), c.CloneRate)
	if err != nil {
		return results, err
	}
	return append(results, cloned), nil
}
