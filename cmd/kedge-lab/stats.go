package main

import (
	"context"
	"os"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/client"
	"kedge.dev/kedge/lab/stats"
)

type statsCommand struct {
	dataFlags `embed:""`
	Dir       string `type:"path" help:"Keep stock Git's repository here, and use it again. Default: a temporary folder."`
}

func (c *statsCommand) Run(ctx context.Context) error {
	subject := c.alone(c.Dir)
	return subject.prepare(ctx, func(s bench.Subject) error {
		dir, err := subject.writeStock(ctx, s)
		if err != nil {
			return err
		}
		figures, err := stats.Describe(ctx, client.Git{Dir: dir})
		if err != nil {
			return err
		}
		return stats.Print(os.Stdout, figures)
	})
}
