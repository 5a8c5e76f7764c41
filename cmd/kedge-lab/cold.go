package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"kedge.dev/kedge/internal/base/clock"
	"kedge.dev/kedge/lab/bench"
	"kedge.dev/kedge/lab/upkeep"
)

// gitReadRate is about the most that real git reads, in bytes a second.
const gitReadRate = 35e6

type coldCommand struct {
	Subject   subjectFlags  `embed:""`
	Rounds    int           `default:"3" help:"How often to measure each."`
	Settle    time.Duration `default:"30s" help:"How long upkeep has, after loading."`
	FullClone string        `default:"checked" enum:"checked,unchecked,none" help:"Whether to time a full clone. One of over 1 GiB is checked as it arrives, which slows it."`
	Empty     []string      `placeholder:"URL" help:"With --url: servers that have just joined with empty disks, one for each round of each request."`
}

func (*coldCommand) Help() string {
	return `Each request goes to a new server with an empty disk and no peers, and then to the same server again. Example:

    kedge-lab cold --field --start bin/kedge --servers 1 --scale reference --commits 20000 --bulk-mib 2000`
}

func (c *coldCommand) Validate() error {
	need := 3 * c.Rounds
	if c.FullClone == "none" {
		need -= c.Rounds
	}
	switch len(c.Empty) {
	case 0:
		return c.Subject.needStart()
	case need:
		return nil
	}
	return fmt.Errorf("--empty must name %d servers", need)
}

func (c *coldCommand) Run(ctx context.Context) error {
	type request func(*upkeep.Loner) (upkeep.Cost, error)
	names, requests := []string{"push and fetch", "depth-1 clone", "full clone"}, []request{
		func(l *upkeep.Loner) (upkeep.Cost, error) { return l.Loop(ctx) },
		func(l *upkeep.Loner) (upkeep.Cost, error) { return l.Clone(ctx, 1, gitReadRate, true) },
		func(l *upkeep.Loner) (upkeep.Cost, error) { return l.Clone(ctx, 0, 0, c.FullClone == "checked") },
	}
	if c.FullClone == "none" {
		requests = requests[:len(requests)-1]
	}
	return c.Subject.each(ctx, func(s bench.Subject) error {
		clock.Sleep(ctx, c.Settle)
		for n := range c.Rounds * len(requests) {
			cold, warm, err := c.coldAndWarm(ctx, n, upkeep.Subject{Subject: s, Binary: c.Subject.Target.Start}, requests[n/c.Rounds])
			if err != nil {
				return fmt.Errorf("%s: %w", names[n/c.Rounds], err)
			}
			fmt.Printf("%-14s  cold: %v;  warm: %v\n", names[n/c.Rounds], cold, warm)
		}
		return nil
	})
}

func (c *coldCommand) coldAndWarm(ctx context.Context, n int, s upkeep.Subject, request func(*upkeep.Loner) (upkeep.Cost, error)) (cold, warm upkeep.Cost, err error) {
	dir, err := os.MkdirTemp(s.Dir, "cold")
	if err != nil {
		return cold, warm, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	var loner *upkeep.Loner
	if len(c.Empty) > 0 {
		loner = s.Adopt(c.Empty[n])
	} else if loner, err = s.StartLoner(ctx, dir); err != nil {
		return cold, warm, err
	}
	defer loner.Stop()
	if cold, err = request(loner); err == nil {
		warm, err = request(loner)
	}
	return cold, warm, err
}
