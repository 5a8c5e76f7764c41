package main

import (
	"context"
	"errors"
	"os"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/report"
)

type costCommand struct {
	Subject subjectFlags `embed:""`
	Client  clientFlags  `embed:""`

	Duration time.Duration `group:"Load" default:"5s" help:"How long to send each kind of request."`
	Settle   time.Duration `group:"Load" default:"3s" help:"How long to let the servers settle after loading."`
	Clients  int           `group:"Load" default:"4" help:"Requests under way at once."`
	JSON     string        `group:"Output" type:"path" help:"Write the results to this file." placeholder:"FILE"`
}

func (c *costCommand) Run(ctx context.Context) error {
	load := c.Client.load(scales[c.Subject.Scale])
	load.Duration, load.Interval, load.WarmUp = c.Duration, c.Duration, c.Settle
	if c.Clients < 1 || load.Branches < 2 {
		return errors.New("measuring needs a client and two branches")
	}
	var costs []report.Cost
	err := c.Subject.each(ctx, func(s bench.Subject) error {
		more, err := bench.Cost(ctx, s, load, c.Clients)
		costs = append(costs, more...)
		return err
	})
	if len(costs) == 0 {
		return err
	}
	report.PrintCosts(os.Stdout, costs)
	if c.JSON != "" {
		err = errors.Join(err, report.WriteFile(c.JSON, costs))
	}
	return err
}
