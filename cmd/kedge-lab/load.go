package main

import (
	"context"

	"kedge.dev/kedge/lab/bench"
)

type loadCommand struct {
	Subject subjectFlags `embed:""`
}

func (c *loadCommand) Run(ctx context.Context) error {
	return c.Subject.each(ctx, func(s bench.Subject) error {
		s.Progress("holds " + s.Repository)
		return nil
	})
}
