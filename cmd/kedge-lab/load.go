package main

import (
	"context"

	"kedge.dev/kedge/lab/bench"
)

type loadCommand struct {
	Subject subjectFlags `embed:""`
}

func (c *loadCommand) Run(ctx context.Context) error {
	if s := &c.Subject; !s.Target.given() && !s.Stock && s.Target.Dir != "" && s.Seed != 0 {
		return s.prepare(ctx, func(bench.Subject) error {
			progressOf("data")("kept in " + s.Target.Dir)
			return nil
		})
	}
	return c.Subject.each(ctx, func(s bench.Subject) error {
		s.Progress("holds " + s.Repository)
		return nil
	})
}
