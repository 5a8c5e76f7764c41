package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"kedge.dev/kedge/lab/many"
	"kedge.dev/kedge/lab/report"
	"kedge.dev/kedge/lab/target"
)

type manyCommand struct {
	Target targetFlags `embed:""`

	Repos   int `group:"Data" default:"2000" help:"How many repositories are in use. They are created first, with no storage latency."`
	Clients int `group:"Data" default:"32" help:"How many create them at once."`

	Loops     []float64       `group:"Load" help:"Pushes a second, each fetched through another server. Each of these flags has a value for each phase, and its last value repeats."`
	Creations []float64       `group:"Load" help:"New repositories a second."`
	Forks     []float64       `group:"Load" help:"Forks of one template a second. Each is then cloned."`
	Clones    []float64       `group:"Load" help:"Clones a second, of repositories drawn evenly."`
	For       []time.Duration `group:"Load" default:"20s" help:"How long a phase lasts."`
	S3Limits  bool            `group:"Load" name:"s3-limits" help:"Give the stand-in store S3's limits."`

	BySecond bool   `group:"Output" help:"Show each second's successes and p99."`
	JSON     string `group:"Output" type:"path" help:"Write the results to this file." placeholder:"FILE"`
}

func (c *manyCommand) Validate() error {
	if min(c.Repos, c.Clients) < 1 {
		return errors.New("--repos and --clients must be at least 1")
	}
	return nil
}

func (c *manyCommand) Run(ctx context.Context) error {
	remove, err := c.Target.makeDir()
	if err != nil {
		return err
	}
	defer remove()
	var results []*many.Result
	err = c.Target.use(ctx, func(cluster *target.Cluster) error {
		return c.measure(ctx, cluster, func(r *many.Result) {
			results = append(results, r)
			r.Print(os.Stdout)
			if c.BySecond {
				r.PrintSeconds(os.Stdout)
			}
		})
	})
	if c.JSON != "" {
		err = errors.Join(err, report.WriteFile(c.JSON, results))
	}
	for _, r := range results {
		if r.Wrong > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %d wrong answers", r.Name, r.Wrong))
		}
	}
	return err
}

func (c *manyCommand) measure(ctx context.Context, cluster *target.Cluster, show func(*many.Result)) error {
	load := many.New(cluster, c.Repos)
	err := cluster.WithoutLatency(ctx, func() error {
		show(load.Fill(ctx, c.Clients))
		return ctx.Err()
	})
	if err == nil && c.S3Limits {
		err = cluster.SetS3Limits(ctx)
	}
	phases := max(len(c.Loops), len(c.Creations), len(c.Forks), len(c.Clones), len(c.For))
	for i := 0; i < phases && err == nil; i++ {
		show(load.Run(ctx, many.Phase{
			Loops: inPhase(c.Loops, i), Creations: inPhase(c.Creations, i), Forks: inPhase(c.Forks, i),
			Clones: inPhase(c.Clones, i), Length: inPhase(c.For, i),
		}))
		err = ctx.Err()
	}
	return err
}

func inPhase[T any](values []T, phase int) (value T) {
	if len(values) > 0 {
		value = values[min(phase, len(values)-1)]
	}
	return value
}
