package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/gen"
	"kedge.dev/kedge/lab/upkeep"
)

// gitReadRate is about the most that real git reads, in bytes a second.
const gitReadRate = 35e6

type coldCommand struct {
	Subject   subjectFlags  `embed:""`
	Rounds    int           `default:"3" help:"How often to measure each."`
	Settle    time.Duration `default:"30s" help:"How long upkeep has, after loading."`
	FullClone string        `default:"checked" enum:"checked,unchecked,none" help:"Whether to time a full clone, a blobless one and a far fetch. One of over 1 GiB is checked as it arrives, which slows it."`
	Behind    int           `default:"3400" help:"How many commits the far fetch lacks."`
	ColdArg   []string      `sep:"none" help:"One more argument for the new servers, as in --cold-arg=--cache-limit=3GiB."`
	GC        bool          `help:"Then run gc on a new server, and measure again beside it and after it."`
	Empty     []string      `placeholder:"URL" help:"With --url: servers that have just joined with empty disks, one for each round of each request."`
}

func (*coldCommand) Help() string {
	return `Each request goes to a new server with an empty disk and no peers, and then to the same server again. Example:

    kedge-lab cold --field --start bin/kedge --servers 1 --scale reference --commits 20000 --bulk-mib 2000`
}

func (c *coldCommand) Validate() error {
	need := len(c.requests(context.Background(), nil)) * c.Rounds
	switch {
	case len(c.Empty) == 0:
		return c.Subject.needStart()
	case c.GC:
		return errors.New("--gc needs --start")
	case len(c.Empty) == need:
		return nil
	}
	return fmt.Errorf("--empty must name %d servers", need)
}

type coldRequest struct {
	name string
	send func(*upkeep.Loner) (upkeep.Cost, error)
}

func (c *coldCommand) requests(ctx context.Context, model *gen.Repository) []coldRequest {
	requests := []coldRequest{
		{"push and fetch", func(l *upkeep.Loner) (upkeep.Cost, error) { return l.Loop(ctx) }},
		{"depth-1 clone", func(l *upkeep.Loner) (upkeep.Cost, error) { return l.Clone(ctx, 1, gitReadRate, true) }},
	}
	if c.FullClone == "none" {
		return requests
	}
	checked := c.FullClone == "checked"
	return append(requests,
		coldRequest{"far fetch", func(l *upkeep.Loner) (upkeep.Cost, error) {
			return l.Fetch(ctx, gen.Fetch{Have: model.Behind(c.Behind)}, 0, checked)
		}},
		coldRequest{"blobless clone", func(l *upkeep.Loner) (upkeep.Cost, error) {
			return l.Fetch(ctx, gen.Fetch{Filter: "blob:none"}, 0, checked)
		}},
		coldRequest{"full clone", func(l *upkeep.Loner) (upkeep.Cost, error) { return l.Clone(ctx, 0, 0, checked) }},
	)
}

func (c *coldCommand) Run(ctx context.Context) error {
	return c.Subject.each(ctx, func(loaded bench.Subject) error {
		s := upkeep.Subject{Subject: loaded, Binary: c.Subject.Target.Start}
		clock.Sleep(ctx, c.Settle)
		if err := c.measureEach(ctx, s, c.Rounds); err != nil || !c.GC {
			return err
		}
		fmt.Println("From the start of a gc:")
		var gc errgroup.Group
		gc.Go(func() error {
			return c.withLoner(ctx, s, 0, func(l *upkeep.Loner) error {
				cost, report, err := l.Collect(ctx)
				fmt.Printf("gc              %.1f s, %.1f MB read, cache %.0f MB: %s\n", cost.Took.Seconds(), float64(cost.ReadBytes)/1e6, float64(cost.CacheBytes)/1e6, report)
				return err
			})
		})
		if err := errors.Join(c.measureEach(ctx, s, 1), gc.Wait()); err != nil {
			return err
		}
		fmt.Println("After it:")
		return c.measureEach(ctx, s, c.Rounds)
	})
}

func (c *coldCommand) measureEach(ctx context.Context, s upkeep.Subject, rounds int) error {
	requests := c.requests(ctx, s.Model)
	for n := range rounds * len(requests) {
		request := requests[n/rounds]
		err := c.withLoner(ctx, s, n, func(l *upkeep.Loner) error {
			cold, err := request.send(l)
			if err != nil {
				return err
			}
			warm, err := request.send(l)
			fmt.Printf("%-14s  cold: %v;  warm: %v\n", request.name, cold, warm)
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", request.name, err)
		}
	}
	return nil
}

// withLoner calls do with the n'th new server.
func (c *coldCommand) withLoner(ctx context.Context, s upkeep.Subject, n int, do func(*upkeep.Loner) error) (err error) {
	if len(c.Empty) > 0 {
		return do(s.Adopt(c.Empty[n]))
	}
	dir, err := os.MkdirTemp(s.Dir, "cold")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	loner, err := s.StartLoner(ctx, dir, append([]string{"--name=" + filepath.Base(dir)}, c.ColdArg...)...)
	if err != nil {
		return err
	}
	defer loner.Stop()
	return do(loner)
}
