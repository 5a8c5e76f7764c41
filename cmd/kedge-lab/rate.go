package main

import (
	"context"
	"errors"
	"os"
	"runtime/debug"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/report"
)

type rateCommand struct {
	Bench      benchCommand `embed:""`
	By         bench.Sender `group:"Rate" default:"git" enum:"git,library,post,api" help:"How a change is sent: as by git; as by a library, which keeps its connection; by that with no listing (post); or by the api, with an idempotency key."`
	NoiseBytes uint         `group:"Rate" help:"Each push carries so many bytes that do not compress. Default: it edits one file."`
	FetchShare float64      `group:"Rate" default:"0.1" help:"Share of the pushes that are fetched through another server."`
	NewShare   float64      `group:"Rate" help:"Share of the pushes that leave their branch as it is, and create another."`
	Keep       bool         `group:"Rate" help:"Leave the run's branches in the repository."`
}

func (c *rateCommand) Run(ctx context.Context) error {
	load, err := c.Bench.load()
	if err != nil {
		return err
	}
	load.Rate = &bench.Rate{By: c.By, NoiseBytes: int(c.NoiseBytes), FetchShare: c.FetchShare, NewShare: c.NewShare, Keep: c.Keep}
	load.Reads, load.GitLoops, load.CompareShare, load.LargeShare = 0, 0, 0, 0
	load.Steady, load.Quiet, load.EvenServers = true, true, true
	debug.SetGCPercent(gcPercent)
	return c.Bench.Subject.each(ctx, func(s bench.Subject) error {
		result, err := bench.Run(ctx, s, load)
		if err != nil {
			return err
		}
		return publishRate(result, c.Bench.JSON)
	})
}

func publishRate(result *report.Result, file string) (err error) {
	bench.PrintRate(os.Stdout, result)
	if file != "" {
		err = report.WriteFile(file, []*report.Result{result})
	}
	return errors.Join(err, result.Err())
}
