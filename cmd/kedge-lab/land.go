package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/report"
)

type landCommand struct {
	Bench    benchCommand `embed:""`
	Agents   int          `group:"Landing" default:"1000" help:"How many agents land changes."`
	Landings float64      `group:"Landing" default:"200" help:"Changes that fall due each second."`
	By       []string     `group:"Landing" default:"merge,retry" enum:"merge,rebase,squash,gated,retry" help:"How, in a run each: merge, rebase or squash on the server; gated: merge once a check has passed; or retry: rebase, push, and try again."`
	Waiting  uint         `group:"Landing" default:"10000" help:"How many gated landings wait throughout."`
	// Beside shows what landings cost other clients. It only measures, and no gain was measured. It is off because it
	// runs the benchmark's load twice more. Turn it on after a change to landing. No journal entry covers the flag;
	// journal/decisions/landing.md has the design.
	Beside bool `group:"Landing" help:"Run the benchmark's load, without landings and then beside them, and compare its loop's p99."`
}

func (c *landCommand) Validate() error {
	if c.Bench.Subject.Stock || c.Bench.Subject.Target.Field || c.Agents < 1 {
		return errors.New("landings need an agent, and go with neither --stock nor --field")
	}
	return nil
}

func (c *landCommand) Run(ctx context.Context) error {
	debug.SetGCPercent(gcPercent)
	var summary strings.Builder
	defer func() { fmt.Print(summary.String()) }()
	return c.Bench.Subject.each(ctx, func(s bench.Subject) error {
		for _, by := range c.By {
			l := &bench.Landings{Subject: s, Agents: c.Agents, PerSecond: c.Landings, By: by, Waiting: int(c.Waiting), Timeout: c.Bench.Timeout}
			s.Progress("landing by " + by)
			if err := l.SetUp(ctx); err != nil {
				return err
			}
			if err := c.land(ctx, l, &summary); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *landCommand) land(ctx context.Context, l *bench.Landings, summary *strings.Builder) error {
	if c.Beside {
		s := l.Subject
		alone, err := c.loopP99(ctx, s)
		if err != nil {
			return err
		}
		s.Beside = func(end time.Time) { l.Run(ctx, time.Now(), end) }
		beside, err := c.loopP99(ctx, s)
		if err != nil {
			return err
		}
		fmt.Fprintf(summary, "loop_p99_alone_ms=%.0f loop_p99_ms=%.0f ratio=%.2f ", alone, beside, beside/alone)
	} else {
		start := time.Now().Add(c.Bench.WarmUp)
		l.Run(ctx, start, start.Add(c.Bench.Duration))
	}
	text, err := l.Report(ctx, c.Bench.Duration)
	summary.WriteString(text)
	return err
}

// loopP99 runs the benchmark's load, but leaves the default branch to the landings.
func (c *landCommand) loopP99(ctx context.Context, s bench.Subject) (float64, error) {
	load, err := c.Bench.load()
	if err != nil {
		return 0, err
	}
	load.LeavesMain = true
	result, err := bench.Run(ctx, s, load)
	if err != nil {
		return 0, err
	}
	result.Print(os.Stdout)
	return result.Latency.Millis(report.Loop, 0.99), result.Err()
}
